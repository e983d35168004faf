package sensorfile

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	mantissa := `(?:` + integer + `(?:` + separator + `\d*)?|` + separator + `\d+)`
	return numberFormat{
		pattern:    regexp.MustCompile(`^[+-]?` + mantissa + `(?:[eE][+-]?\d+)?$`),
		normalizer: strings.NewReplacer(decimalSeparator, ".", thousandsSeparator, "", " ", "", "'", "", "’", ""),
	}
}

var decimalPoint, decimalComma = newNumberFormat(".", ","), newNumberFormat(",", ".")

func (f numberFormat) parseCount(text string) parsedValue[float64] {
	count, err := strconv.ParseFloat(f.normalizer.Replace(text), 64)
	return parsedValue[float64]{count, err == nil && f.pattern.MatchString(text)}
}

// parseCount returns the value of text with a decimal point and with a decimal comma.
func parseCount(text string) [2]parsedValue[float64] {
	if count, err := strconv.Atoi(text); err == nil {
		return [2]parsedValue[float64]{{float64(count), true}, {float64(count), true}}
	}
	return [2]parsedValue[float64]{decimalPoint.parseCount(text), decimalComma.parseCount(text)}
}

func isGapMarker(text string) bool { return slices.Contains(gapMarkers, strings.ToLower(text)) }
