package netconfig

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

type EvaluatorsValue []protocol.Evaluator

func (*EvaluatorsValue) Type() string { return "evaluators" }

func (v *EvaluatorsValue) String() string {
	var texts []string
	for _, evaluator := range *v {
		text := evaluator.Depot + "=" + evaluator.Key.String()
		// Signers must see a change that only revives the evaluator of a former operator.
		if evaluator.OperatorKey != (protocol.PublicKey{}) {
			text += fmt.Sprintf(" (operator %s)", evaluator.OperatorKey)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ",")
}

// evaluatorPattern ends an element at its key, because the name of a depot may contain a comma.
var evaluatorPattern = regexp.MustCompile(`^(.+?)=([0-9a-fA-F]{64})(?:,\s*|$)`)

func (v *EvaluatorsValue) Set(text string) error {
	for *v = nil; text != ""; {
		match := evaluatorPattern.FindStringSubmatch(text)
		if match == nil {
			return fmt.Errorf("%.100q does not start with DEPOT=KEY, where KEY has 64 hexadecimal digits", text)
		}
		key, _ := protocol.ParsePublicKey(match[2]) // The pattern has checked it.
		*v, text = append(*v, protocol.Evaluator{Depot: match[1], Key: key}), text[len(match[0]):]
	}
	return nil
}

// BindEvaluators gives each evaluator of --evaluators the operator key of its depot.
func BindEvaluators(parameters *protocol.Parameters, roster *protocol.Roster) {
	for index, evaluator := range parameters.Evaluators {
		for _, depot := range roster.All() {
			if depot.Name == evaluator.Depot && evaluator.OperatorKey == (protocol.PublicKey{}) {
				parameters.Evaluators[index].OperatorKey = depot.OperatorKey
			}
		}
	}
}
