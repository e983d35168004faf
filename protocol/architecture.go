package protocol

import (
	"fmt"
	"regexp"
	"strings"
)

// Architecture identifies the tensor names and shapes of a model. It is the first 16 hexadecimal
// digits of the SHA-256 of one line for each tensor, such as "hidden.weight [56,16]\n", in name order.
type Architecture string

var architecturePattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// Validate checks the form of a.
func (a Architecture) Validate() error {
	if !architecturePattern.MatchString(string(a)) {
		return Errorf(CodeInvalidValue, "architecture is not 16 hexadecimal digits in lower case")
	}
	return nil
}

// GetArchitecture returns the architecture of the models that have schema s.
func (s *Schema) GetArchitecture() Architecture {
	if s.FrozenBase != nil {
		return s.FrozenBase.Architecture
	}
	var lines []byte
	for _, tensor := range s.Tensors {
		lines = fmt.Appendf(lines, "%s %s\n", tensor.Name, strings.ReplaceAll(fmt.Sprint(tensor.Shape), " ", ","))
	}
	return Architecture(HashBytes(lines).String()[:16])
}
