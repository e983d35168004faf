// Converts numbers to text.

const LOCALE = "en-GB";
const countFormat = new Intl.NumberFormat(LOCALE);
const decimalFormat = new Intl.NumberFormat(LOCALE, { maximumSignificantDigits: 4 });
const scientificFormat = new Intl.NumberFormat(LOCALE, { maximumSignificantDigits: 3, notation: "scientific" });
const percentFormat = new Intl.NumberFormat(LOCALE, { style: "percent", maximumFractionDigits: 1 });
const changeFormat = new Intl.NumberFormat(LOCALE, { style: "percent", maximumFractionDigits: 1, signDisplay: "exceptZero" });
const timeFormat = new Intl.DateTimeFormat(LOCALE, { dateStyle: "medium", timeStyle: "long" });

export const formatCount = countFormat.format;
export const formatPercent = percentFormat.format;
export const formatChange = changeFormat.format;

/** Formats milliseconds since the Unix epoch in the reader's time zone. */
export const formatTime = timeFormat.format;
export const formatLedgerTime = (time, timeOffset = 0) => formatTime(time - timeOffset);

/** Formats any finite float32 in a few characters: a unit may report a loss of 3e38. */
export function formatDecimal(value) {
  const magnitude = Math.abs(value);
  return (magnitude >= 1e6 || (magnitude > 0 && magnitude < 1e-4) ? scientificFormat : decimalFormat).format(value);
}

/** Formats count with noun, which takes a regular plural. */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Formats a duration with its two largest units, such as "4 min 12 s". */
export function formatDuration(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  const parts = [[seconds / 86_400, "d"], [(seconds / 3600) % 24, "h"], [(seconds / 60) % 60, "min"], [seconds % 60, "s"]];
  const firstIndex = parts.findIndex(([value]) => value >= 1);
  if (firstIndex < 0) return "0 s";
  return parts.slice(firstIndex, firstIndex + 2).filter(([value]) => value >= 1)
    .map(([value, unit]) => `${Math.floor(value)} ${unit}`).join(" ");
}
