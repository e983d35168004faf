package protocol

import (
	"encoding/binary"
	"encoding/json"
	"regexp"
	"slices"
)

// MetricSpec declares a value that units may publish beside their loss.
type MetricSpec struct {
	_    struct{} `cbor:",toarray"`
	Name string   `json:"name"`
	// Min and Max are finite, and belong to the range.
	Min Float32 `json:"min"`
	Max Float32 `json:"max"`
	// IsUnmasked tells units to publish the true value. See docs/privacy.md.
	IsUnmasked bool `json:"unmasked"`
}

// Contains reports whether value is in the range, which NaN is not.
func (m *MetricSpec) Contains(value float32) bool {
	return value >= m.Min.ToFloat() && value <= m.Max.ToFloat()
}

var metricNamePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_./-]{0,31}$`)

// CheckMetricSpecs checks the value of Parameters.Metrics.
func CheckMetricSpecs(specs []MetricSpec) error {
	if err := checkRange("number of metrics", len(specs), 0, MaxMetricCount); err != nil {
		return err
	}
	names := []string{"loss", "example_count"} // A trainer returns these beside its metrics.
	for _, spec := range specs {
		switch {
		case !metricNamePattern.MatchString(spec.Name):
			return Errorf(CodeInvalidValue, "metric name is %.64q, expected 1 to 32 letters, digits, '_', '.', "+
				"'/' or '-', with a letter first", spec.Name)
		case slices.Contains(names, spec.Name):
			return Errorf(CodeInvalidValue, "metric name %q is reserved or declared twice", spec.Name)
		case !spec.Min.IsFinite() || !spec.Max.IsFinite() || spec.Min.ToFloat() >= spec.Max.ToFloat():
			return Errorf(CodeInvalidValue, "metric %s has the range %s to %s, expected finite ascending numbers",
				spec.Name, spec.Min, spec.Max)
		}
		names = append(names, spec.Name)
	}
	return nil
}

// MetricValues is empty, or holds a big-endian Float32 for each element of Parameters.Metrics. It is a string so that
// envelopes are comparable. It is a byte string in CBOR, and an array of numbers and nulls in JSON.
type MetricValues string

// AbsentMetricValue is the NaN that stands for a metric without a value.
const AbsentMetricValue Float32 = 0xffffffff

// NewMetricValues returns the encoding of values, which is empty if all are AbsentMetricValue.
func NewMetricValues(values []Float32) MetricValues {
	if !slices.ContainsFunc(values, Float32.IsFinite) {
		return ""
	}
	data, _ := binary.Append(nil, binary.BigEndian, values) // It fails only for a type without a fixed size.
	return MetricValues(data)
}

// GetValue returns the value of the metric with index, or AbsentMetricValue.
func (v MetricValues) GetValue(index int) Float32 {
	if len(v) < 4*index+4 {
		return AbsentMetricValue
	}
	return Float32(binary.BigEndian.Uint32([]byte(v[4*index : 4*index+4])))
}

// Check returns an error unless v is empty, or has a value in its range or an absent one for each of specs.
func (v MetricValues) Check(specs []MetricSpec) error {
	if v != "" && len(v) != 4*len(specs) {
		return Errorf(CodeInvalidValue, "metrics have %d bytes, expected 0 or %d", len(v), 4*len(specs))
	}
	for index, spec := range specs {
		if value := v.GetValue(index); value != AbsentMetricValue && !spec.Contains(value.ToFloat()) {
			return Errorf(CodeInvalidValue, "metric %s is %s, expected %s to %s", spec.Name, value, spec.Min, spec.Max)
		}
	}
	return nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (v MetricValues) MarshalBinary() ([]byte, error) { return []byte(v), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (v *MetricValues) UnmarshalBinary(data []byte) error {
	if len(data) > 4*MaxMetricCount {
		return Errorf(CodeMalformed, "metrics have %d bytes, limit is %d", len(data), 4*MaxMetricCount)
	}
	*v = MetricValues(data)
	return nil
}

// MarshalJSON implements json.Marshaler.
func (v MetricValues) MarshalJSON() ([]byte, error) {
	values := make([]*Float32, len(v)/4)
	for index := range values {
		if value := v.GetValue(index); value != AbsentMetricValue {
			values[index] = &value
		}
	}
	return json.Marshal(values)
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *MetricValues) UnmarshalJSON(text []byte) error {
	var values []*Float32
	if err := json.Unmarshal(text, &values); err != nil {
		return err
	}
	var data []byte
	for _, value := range values {
		if value == nil {
			value = new(AbsentMetricValue)
		}
		data = binary.BigEndian.AppendUint32(data, uint32(*value))
	}
	return v.UnmarshalBinary(data)
}

// MetricStatistics describes the values of one metric in the included updates of a round. The ledger object that
// Manifest.Metrics names is an array with one for each element of Parameters.Metrics.
type MetricStatistics struct {
	_     struct{}   `cbor:",toarray"`
	Spec  MetricSpec `json:"metric"`
	Count uint32     `json:"count"`
	// Mean and the quartiles are zero if Count is.
	Mean          Float32 `json:"mean"`
	LowerQuartile Float32 `json:"lower_quartile"`
	Median        Float32 `json:"median"`
	UpperQuartile Float32 `json:"upper_quartile"`
}

// StatisticNames holds the JSON names of the values of MetricStatistics.ListValues.
var StatisticNames = [...]string{"mean", "lower_quartile", "median", "upper_quartile"}

// ListValues returns the mean and the quartiles, or nil if Count is zero.
func (s *MetricStatistics) ListValues() []Float32 {
	if s.Count == 0 {
		return nil
	}
	return []Float32{s.Mean, s.LowerQuartile, s.Median, s.UpperQuartile}
}
