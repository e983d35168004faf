package sensor

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/internal/csvtable"
)

// gapMarkers holds the lower-case spellings of a missing reading.
var gapMarkers = []string{"", "-", "–", "—", "na", "n/a", "#n/a", "nan", "null", "none"}

// numberFormat is one convention for the decimal and the thousands separator.
type numberFormat struct {
	pattern    *regexp.Regexp
	normalizer *strings.Replacer
}

func newNumberFormat(decimalSeparator, thousandsSeparator string) numberFormat {
	integer := `(?:\d+|[1-9]\d{0,2}(?:[ '’` + thousandsSeparator + `]\d{3})+)`
	separator := regexp.QuoteMeta(decimalSeparator)
	return numberFormat{
		pattern:    regexp.MustCompile(`^[+-]?(?:` + integer + `(?:` + separator + `\d*)?|` + separator + `\d+)(?:[eE][+-]?\d+)?$`),
		normalizer: strings.NewReplacer(decimalSeparator, ".", thousandsSeparator, "", " ", "", "'", "", "’", ""),
	}
}

var decimalPoint, decimalComma = newNumberFormat(".", ","), newNumberFormat(",", ".")

func (f numberFormat) parseCount(current row) (float64, error) {
	if slices.Contains(gapMarkers, strings.ToLower(current.count)) {
		return math.NaN(), nil
	}
	count, err := strconv.ParseFloat(f.normalizer.Replace(current.count), 64)
	if err != nil || !f.pattern.MatchString(current.count) {
		return 0, csvtable.NewLineError(current.line, "count is not a number with the separators of the lines above; leave it empty for a gap")
	}
	return count, nil
}

// parseCounts returns the count of each row, or NaN for a gap.
func parseCounts(rows []row, delimiter rune) ([]float64, error) {
	parsers := []fieldParser[float64]{decimalPoint.parseCount, decimalComma.parseCount}
	// A decimal comma in a comma-separated file needs quotes, so without a comma in any
	// count the file has decimal points.
	if delimiter == ',' && !slices.ContainsFunc(rows, func(current row) bool { return strings.Contains(current.count, ",") }) {
		parsers = parsers[:1]
	}
	counts, err := parseColumn(rows, parsers,
		"count has a separator that may mark decimals or thousands; write counts without thousands separators, and not with exactly three decimals")
	for index, count := range counts {
		if count < 0 || count > maxCount {
			return nil, csvtable.NewLineError(rows[index].line, "count is out of range, expected 0 to %d; leave it empty for a gap", int(maxCount))
		}
	}
	return counts, err
}
