package unit

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
)

// The unit runs in a synctest bubble, whose clock starts in 2000 and cannot be set back. The
// stores run outside it, and their blocks are from 2027.
func TestUnitWithAWrongWallClockSavesUpdates(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, clockAdvance := range map[string]time.Duration{"decades behind": 0, "decades ahead": 90 * year} {
		t.Run(name, func(t *testing.T) {
			u := newTestUnit(t, mockstore.Options{})
			u.config.FS = u.fs
			isDone := make(chan struct{})
			go func() {
				defer close(isDone)
				hasSaved := func(round string) bool { return strings.Contains(u.getLog(), `"update saved" round=`+round) }
				for _, round := range []string{"1", "2"} {
					for deadline := time.Now().Add(time.Minute); !hasSaved(round) && time.Now().Before(deadline); {
						time.Sleep(2 * time.Millisecond)
					}
					if round == "1" {
						u.network.FinishRounds(1)
					}
				}
			}()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(clockAdvance)
				daemon, err := New(u.config)
				if err != nil {
					t.Fatal(err)
				}
				ctx, cancel := context.WithCancel(t.Context())
				go func() {
					<-isDone
					cancel()
				}()
				if err := daemon.Run(ctx); err != nil {
					t.Fatal(err)
				}
			})
			u.waitForLog(`"update saved" round=1`)
			u.waitForLog(`"update saved" round=2`)
		})
	}
}
