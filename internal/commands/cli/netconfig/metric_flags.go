package netconfig

import (
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/protocol"
)

// AddMetricFlags adds the flags that declare what units publish.
func AddMetricFlags(flags *pflag.FlagSet, specs *[]protocol.MetricSpec, hasUnmaskedExampleCounts *bool) {
	flags.Var((*metricsValue)(specs), "metrics",
		"all values that units publish beside their loss, as `NAME=MIN:MAX[:unmasked],...`; '' declares none")
	flags.BoolVar(hasUnmaskedExampleCounts, "unmasked-example-counts", *hasUnmaskedExampleCounts,
		"with --max-example-count, publish each unit's true count; masked counts give nearly random weights")
}

type metricsValue []protocol.MetricSpec

func (*metricsValue) Type() string { return "metrics" }

func (v *metricsValue) String() string {
	var texts []string
	for _, spec := range *v {
		text := fmt.Sprintf("%s=%s:%s", spec.Name, spec.Min, spec.Max)
		if spec.IsUnmasked {
			text += ":unmasked"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ",")
}

func (v *metricsValue) Set(text string) error {
	*v = nil
	for field := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
		name, rangeText, _ := strings.Cut(strings.TrimSpace(field), "=")
		rangeText, isUnmasked := strings.CutSuffix(rangeText, ":unmasked")
		minText, maxText, _ := strings.Cut(rangeText, ":")
		spec := protocol.MetricSpec{Name: name, IsUnmasked: isUnmasked}
		if (*float32Value)(&spec.Min).Set(minText) != nil || (*float32Value)(&spec.Max).Set(maxText) != nil {
			return fmt.Errorf("metric is %.80q, expected NAME=MIN:MAX or NAME=MIN:MAX:unmasked", field)
		}
		*v = append(*v, spec)
	}
	return protocol.CheckMetricSpecs(*v)
}
