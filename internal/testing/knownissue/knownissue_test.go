package knownissue

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAnUnexpectedPassFails(t *testing.T) {
	for _, checkError := range []error{nil, errors.New("symptom")} {
		check := func() error { return checkError }
		strict, intermittent := &failureRecorder{TB: t}, &failureRecorder{TB: t}
		ExpectFailure(strict, "example", check)
		ExpectIntermittentFailure(intermittent, "example", check)
		if strict.hasFailed != (checkError == nil) || intermittent.hasFailed {
			t.Errorf("check returned %v: strict failure is %t, intermittent failure is %t", checkError, strict.hasFailed, intermittent.hasFailed)
		}
	}
}
