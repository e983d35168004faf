// Package knownissue marks the tests of the open bugs that docs/known-issues.md and README.md list.
//
// A check returns an error only for the symptom of its bug. It reports a failed setup with t.Fatal,
// which fails the test as usual.
package knownissue

import "testing"

// ExpectFailure fails t if check returns nil, because the bug is then fixed or no longer shown.
func ExpectFailure(t testing.TB, title string, check func() error) {
	t.Helper()
	if !runCheck(t, title, check) {
		t.Errorf("known issue %q did not occur; if it is fixed, remove this mark and its line in the known issues", title)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on timing, so check may also return nil.
func ExpectIntermittentFailure(t testing.TB, title string, check func() error) {
	t.Helper()
	if !runCheck(t, title, check) {
		t.Logf("known issue %q did not occur in this run", title)
	}
}

func runCheck(t testing.TB, title string, check func() error) (hasFailed bool) {
	t.Helper()
	err := check()
	if err != nil {
		t.Logf("expected failure of known issue %q: %v", title, err)
	}
	return err != nil
}
