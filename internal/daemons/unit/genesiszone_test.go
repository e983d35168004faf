package unit

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
)

// zoneCheckingSource fails the test if it is read in another time zone than expectedZone.
type zoneCheckingSource struct {
	laggingSource
	t            *testing.T
	expectedZone string
}

func (s *zoneCheckingSource) LoadExactSeries(clock trainer.Clock) (*series.Series, error) {
	if clock.TimeZone != s.expectedZone {
		s.t.Errorf("time zone is %q, expected %q", clock.TimeZone, s.expectedZone)
	}
	return s.laggingSource.LoadExactSeries(clock)
}

func TestFirstForecastHasTheTimeZoneOfTheGenesis(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()))
		source, network := &zoneCheckingSource{t: t, expectedZone: "America/Chicago"}, *u.config.Network
		network.Genesis.Config.Parameters.TimeZone = source.expectedZone
		u.config.Network, u.config.Source, u.config.Trainer = &network, source, crowding.NewTrainer(source)
		u.config.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		u.startDaemon()
		u.waitForForecast("ok")
	})
}
