package unit

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// narrowForecaster trains and evaluates both architectures, but predicts with the wide one only once it is repaired.
type narrowForecaster struct {
	configuredTrainer
	isRepaired   atomic.Bool
	failureCount atomic.Int32
}

func (n *narrowForecaster) Forecast(ctx context.Context, request *trainer.Request, timeSeries *series.Series, hourCount int) ([]float32, error) {
	if request.Config == "wide" && !n.isRepaired.Load() {
		n.failureCount.Add(1)
		return nil, errors.New("size mismatch")
	}
	return n.configuredTrainer.Forecast(ctx, request, timeSeries, hourCount)
}

func (u *testUnit) countInstalledWeights() int {
	return len(testutil.RequireValue(tensor.Parse(testutil.RequireValue(vfs.ReadFile(u.fs, "/unit/"+modelFileName)))).Tensors[0].Floats)
}

func TestStopKeepsItsModelUntilItCanRunTheReleasedOne(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		forecaster := &narrowForecaster{}
		u.config.Source, u.config.Trainer = &laggingSource{}, forecaster
		u.startDaemon()
		u.runUntil(0)
		u.network.ReplaceModel(mockstore.NewModel(400), "wide")
		testutil.RequireEqual(t, "released round", u.runUntil(7).Released.Round, 5)
		u.runUntil(13)
		u.waitForLog("size mismatch")
		testutil.RequireEqual(t, "installed weights", u.countInstalledWeights(), 300)
		testutil.RequireEqual(t, "attempts, in rounds 8, 9 and 11", forecaster.failureCount.Load(), 3)
		u.waitForForecast("^ok,$")

		forecaster.isRepaired.Store(true)
		u.runUntil(16)
		testutil.RequireEqual(t, "installed weights after the repair", u.countInstalledWeights(), 400)
	})
}

// declaringTrainer declares an architecture that no model of the tests has, and fails on every model.
type declaringTrainer struct{}

func (declaringTrainer) Train(context.Context, *trainer.Request) (*trainer.Result, error) {
	return nil, errors.New("size mismatch")
}

func (declaringTrainer) ListArchitectures() []protocol.Architecture {
	return []protocol.Architecture{"0123456789abcdef"}
}

func TestFirstModelOfAnotherArchitectureIsNotInstalled(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.LatestVersion} {
		t.Run("", func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{Version: version}, func(t *testing.T, u *testUnit) {
				u.config.Trainer = declaringTrainer{}
				u.startDaemon()
				u.runUntil(0)
				u.waitForLog("model not installed")
				testutil.RequireEqual(t, "a model is installed", strings.Contains(u.getLog(), "model installed"), false)
			})
		})
	}
}

func TestReportOmitsArchitecturesOnlyForDepotsThatRefuseThem(t *testing.T) {
	for name, expected := range map[string]protocol.Architecture{"current depots": "0123456789abcdef", "depots of release 0.2": ""} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				var mutex sync.Mutex
				var accepted []protocol.Architecture
				u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
					signed := testutil.RequireValue(protocol.Decode[protocol.SignedUnitReport](testutil.RequireValue(io.ReadAll(request.Body))))
					mutex.Lock()
					defer mutex.Unlock()
					if architecture := signed.Report.Architectures[0]; expected == "" && architecture != "" {
						httpserver.WriteError(writer, protocol.Errorf(protocol.CodeMalformed, "decode protocol.SignedUnitReport"))
					} else if signed.Verify(u.network.Network.ID) == nil {
						accepted = append(accepted, architecture)
					}
				}).RestrictTo(httpapi.PathUnitReports))
				u.config.Trainer = declaringTrainer{}
				u.startDaemon()
				u.runUntil(0)
				u.stop()
				testutil.RequireEqual(t, "accepted reports", accepted, slices.Repeat([]protocol.Architecture{expected}, testcommittee.WeakQuorum))
			})
		})
	}
}
