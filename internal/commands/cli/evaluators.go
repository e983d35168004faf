package cli

import (
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

type evaluatorsValue []protocol.Evaluator

func (*evaluatorsValue) Type() string { return "evaluators" }

func (v *evaluatorsValue) String() string {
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

func (v *evaluatorsValue) Set(text string) error {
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

// bindEvaluators gives each evaluator of --evaluators the operator key of its depot.
func bindEvaluators(parameters *protocol.Parameters, roster *protocol.Roster) {
	for index, evaluator := range parameters.Evaluators {
		for _, depot := range roster.All() {
			if depot.Name == evaluator.Depot && evaluator.OperatorKey == (protocol.PublicKey{}) {
				parameters.Evaluators[index].OperatorKey = depot.OperatorKey
			}
		}
	}
}

// evaluatorsOutput describes the evaluators of a task. Release.Review has their verdicts.
type evaluatorsOutput struct {
	// Depots holds those of the roster that have an evaluator.
	Depots            protocol.DepotSet `json:"depots"`
	RequiredApprovals int               `json:"required_approvals"`
	roster            *protocol.Roster
}

func newEvaluatorsOutput(parameters *protocol.Parameters, roster *protocol.Roster) *evaluatorsOutput {
	if len(parameters.Evaluators) == 0 {
		return nil
	}
	depots := parameters.GetEvaluatorKeys(roster).GetCommittee().GetMembers()
	return &evaluatorsOutput{depots, roster.GetCommittee().GetWeakQuorum(), roster}
}

func (o *evaluatorsOutput) printEvaluators(writer io.Writer, state *protocol.Release) {
	printLine(writer, "evaluators: a release needs %d approvals of %d", o.RequiredApprovals, o.Depots.Len())
	if expected := o.roster.GetCommittee().GetWriteQuorum(); o.Depots.Len() < expected {
		printLine(writer, "warning: fewer than %d depots have an evaluator, so faulty ones can block releases; "+
			"propose parameters --evaluators", expected)
	}
	switch description := release.DescribeReview(state.Review, o.roster); {
	case description == "":
	case state.HasCandidate():
		printLine(writer, "the candidate so far: %s", description)
	case release.IsApproved(state.Review, o.roster.GetCommittee()):
		printLine(writer, "the last candidate: %s", description)
	default:
		printLine(writer, "warning: the last candidate had too few approvals: %s", description)
	}
}
