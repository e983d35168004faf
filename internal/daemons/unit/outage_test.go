package unit

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestUnitWithoutDepotsLogsTheCause(t *testing.T) {
	const warning = `level=WARN msg="cannot reach the depots; retrying"`
	for cause, failDial := range map[string]func(context.Context) error{
		"no such host": func(context.Context) error { return errors.New("no such host") },
		"no progress":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		for _, isOfflineAtStart := range []bool{true, false} {
			t.Run(cause, func(t *testing.T) {
				runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
					var isOffline atomic.Bool
					isOffline.Store(isOfflineAtStart)
					u.config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
						if isOffline.Load() {
							return nil, failDial(ctx)
						}
						return u.network.DialContext(ctx, network, address)
					}
					for _, store := range u.network.Stores {
						store.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
							writer.Header().Set("Connection", "close")
							honest.ServeHTTP(writer, request)
						})
					}
					u.startDaemon()
					if !isOfflineAtStart {
						u.waitForLog("round ended")
						isOffline.Store(true)
					}
					time.Sleep(3 * mockstore.RoundPeriod)
					_, line, _ := strings.Cut(u.getLog(), warning)
					if line, _, _ = strings.Cut(line, "\n"); !strings.Contains(line, cause) {
						t.Fatalf("warning is %q, expected the cause %q", line, cause)
					}
					testutil.RequireEqual(t, "at most one warning per interval", strings.Count(u.getLog(), warning) <= 2, true)
					isOffline.Store(false)
					u.network.FinishRounds(1)
					time.Sleep(mockstore.RoundPeriod)
					u.waitForLog("reached the depots again")
				})
			})
		}
	}
}
