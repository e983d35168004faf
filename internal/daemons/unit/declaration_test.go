package unit

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// undeclaredSource reads a file of half hours without a declaration.
type undeclaredSource struct{}

func (undeclaredSource) LoadExactSeries(trainer.Clock) (*series.Series, error) {
	_, _, err := sensorfile.Read(strings.NewReader("time,ons\n2026-01-05 07:00,1\n2026-01-05 07:30,2\n"), sensorfile.Declaration{})
	return nil, fmt.Errorf("%w: %w", trainer.ErrNoData, err)
}

func (s undeclaredSource) LoadTrainingSeries(clock trainer.Clock) (*series.Series, error) {
	return s.LoadExactSeries(clock)
}

func TestUnitReportsAMissingSensorKeyToEachStoreThatKnowsIt(t *testing.T) {
	for _, expected := range []string{"interval", ""} {
		t.Run("accepted key "+expected, func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				var hasSentKey, isAccepted atomic.Bool
				u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
					signed := testutil.RequireValue(protocol.Decode[protocol.SignedUnitReport](testutil.RequireValue(io.ReadAll(request.Body))))
					key := signed.Report.MissingSensorKey
					if hasSentKey.CompareAndSwap(false, key != ""); key != expected && key != "" {
						httpserver.WriteError(writer, protocol.Errorf(protocol.CodeMalformed, "decode protocol.SignedUnitReport"))
					} else if hasSentKey.Load() && key == expected && signed.Verify(u.network.Network.ID) == nil {
						isAccepted.Store(true)
					}
				}).RestrictTo(httpapi.PathUnitReports))
				u.config.Source, u.config.Trainer = undeclaredSource{}, crowding.NewTrainer(undeclaredSource{})
				u.startDaemon()
				testutil.RequireEqual(t, "key in the forecast", u.waitForForecast("^no_data,.*--interval").MissingSensorKey, "interval")
				u.network.FinishRounds(1)
				u.waitUntil("an accepted report", isAccepted.Load)
			})
		})
	}
}

func TestTrainerCommandThatHasNotRunIsNotSaidToLackPredict(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()))
		source := &laggingSource{}
		u.config.Source = source
		u.config.Trainer = testutil.RequireValue(command.New(command.Config{Arguments: []string{"false"}, Source: source, WorkDirectory: t.TempDir()}))
		u.config.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		u.startDaemon()
		testutil.RequireEqual(t, "reason", u.waitForForecast("^ok,").Reason, "local model only: trainer command has not trained yet")
		u.waitForLog(`level=INFO msg="no forecast from the shared model"`)
	})
}
