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
