package hedge

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// askNamedSource is silent for a name with "silent", fails for one with "fails", and otherwise answers after 10 ms.
func askNamedSource(ctx context.Context, name string) (string, error) {
	if strings.Contains(name, "silent") {
		return "", notify.WaitForChannel[any](ctx, nil)
	} else if strings.Contains(name, "fails") {
		return "", errors.New(name)
	}
	return name, notify.WaitForDuration(ctx, 10*time.Millisecond)
}

func TestQuorumAsksOnlyAsManySourcesAsItNeeds(t *testing.T) {
	getHedgeDelay := func(string, *Result[string, string]) time.Duration { return time.Second }
	for name, test := range map[string]struct {
		sources, expectedValues, expectedOpen, expectedUnasked string
		expectedDuration                                       time.Duration
	}{
		"healthy":         {"a b c", "a b", "", "c", 10 * time.Millisecond},
		"failure":         {"a-fails b c d", "b c", "", "d", 10 * time.Millisecond},
		"two silent":      {"a-silent b-silent c d e", "c d", "a-silent b-silent", "e", 1010 * time.Millisecond},
		"too few sources": {"a b-fails", "a", "", "", 10 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			result := Quorum[string, string]{
				Sources: strings.Fields(test.sources), Ask: askNamedSource, AnswerCount: 2, SpareCount: 2,
				GetHedgeDelay: getHedgeDelay,
			}.Run(t.Context())
			values, _ := result.ListValues()
			slices.Sort(values)
			actual := [3]string{strings.Join(values, " "), strings.Join(result.Open, " "), strings.Join(result.Unasked, " ")}
			expected := [3]string{test.expectedValues, test.expectedOpen, test.expectedUnasked}
			if actual != expected || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: result is %q after %v, expected %q after %v",
					name, actual, time.Since(startTime), expected, test.expectedDuration)
			}
		})
	}
}

func TestSiblingsCountAsOneAnswer(t *testing.T) {
	result := Quorum[string, string]{
		Sources: []string{"a1", "a2", "a3", "a-silent"}, Ask: askNamedSource, AnswerCount: 2, SpareCount: 2,
		AreSiblings: func(a, b string) bool { return a[0] == b[0] },
	}.Run(t.Context())
	if len(result.Answers) != 1 {
		t.Errorf("answers are %v, expected one", result.Answers)
	}
}

func TestOpenRequestToASiblingOfAnAnswerKeepsNoOtherSourceUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, _ := Quorum[string, string]{
			Sources: []string{"a-silent", "a1", "b"}, Ask: askNamedSource, AnswerCount: 2, SpareCount: 1,
			GetHedgeDelay: func(string, *Result[string, string]) time.Duration { return time.Second },
			AreSiblings:   func(a, b string) bool { return a[0] == b[0] },
		}.Run(t.Context()).ListValues()
		if expected := []string{"a1", "b"}; !slices.Equal(values, expected) {
			t.Errorf("answers are %q, expected %q", values, expected)
		}
	})
}

func TestCancelledQuorumReportsItsOpenRequestsAndStartsNoOther(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	sources := []string{"a-silent", "b-silent", "c"}
	result := Quorum[string, string]{Sources: sources, Ask: askNamedSource, AnswerCount: 2}.Run(ctx)
	if _, err := result.ListValues(); len(result.Failures) != 2 || !errors.Is(err, context.Canceled) {
		t.Errorf("failures are %v, expected two cancellations", result.Failures)
	}
}
