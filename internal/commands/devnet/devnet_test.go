package devnet

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestFormatCommandLineQuotesShellSyntax(t *testing.T) {
	const expected = `/bin/fedledger --config 'my net/it'\''s $HOME.toml'`
	if actual := formatCommandLine([]string{"/bin/fedledger", "--config", "my net/it's $HOME.toml"}); actual != expected {
		t.Errorf("command line is %s, expected %s", actual, expected)
	}
}

func TestShortRunContinuesWhileAllRoundsAreVoid(t *testing.T) {
	outcomes := map[rune]protocol.Outcome{'a': protocol.OutcomeAggregated, 'v': protocol.OutcomeVoid}
	for letters, expected := range map[string]bool{"a": false, "av": true, "vv": false, "vva": true, "vvvvvvv": false, "vvvvvvvv": true} {
		var trained []protocol.Summary
		for _, letter := range letters {
			trained = append(trained, protocol.Summary{Outcome: outcomes[letter]})
		}
		testutil.RequireEqual(t, "completion of two rounds after "+letters, isTrainingComplete(trained, 2), expected)
	}
}

func TestWaitForReleasedResourcesOutlastsASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, suspension := time.Now(), time.Minute
		_, err := acquireWhenFree(t.Context(), func() (any, error) {
			time.Sleep(time.Until(startTime.Add(suspension)))
			return nil, os.ErrExist
		})
		testutil.RequireEqual(t, "error", err, os.ErrExist)
		testutil.RequireEqual(t, "duration", time.Since(startTime), suspension+acquireTimeout)
	})
}
