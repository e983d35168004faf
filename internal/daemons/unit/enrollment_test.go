package unit

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// The unit that it replaces trains until then, so the earlier hours may have a noisy count.
func TestUnitStartsItsNoiseLogOnlyAfterItsEnrollment(t *testing.T) {
	runInVirtualTime(t, notEnrolledOptions, func(t *testing.T, u *testUnit) {
		directory, now := t.TempDir(), time.Date(2025, 6, 16, 0, 0, 0, 0, time.UTC)
		readHours := func(clock trainer.Clock) (*privacy.Readings, error) {
			if !clock.Now.Equal(now) { // Only the calls of the test reach the log.
				return nil, trainer.ErrNoData
			}
			exact := &series.Series{StartHour: now.Unix()/series.SecondsPerHour - 2*series.HoursPerWeek}
			for index := range 2*series.HoursPerWeek - 1 {
				exact.Counts = append(exact.Counts, float32(index%17))
			}
			return &privacy.Readings{Series: exact, ModificationTime: now}, nil
		}
		u.config.Key = testchain.DeriveKey("new unit", 0)
		source := &privacy.LogSource{
			Read: readHours, Logger: slog.New(slog.DiscardHandler),
			FS: vfs.Default, Directory: directory, DeviceDirectory: t.TempDir(), MayUseEarlierHours: func(trainer.Clock) bool { return false },
			LoadKey: func() (*protocol.PrivateKey, error) { return u.config.Key, nil },
		}
		u.config.Source, u.config.Trainer = source, crowding.NewTrainer(source)
		requireRecord := func(expectedCause string, expected bool) {
			t.Helper()
			_, err := source.LoadTrainingSeries(trainer.Clock{Now: now})
			_, statErr := os.Stat(filepath.Join(directory, "noisy-hours.bin"))
			if !strings.Contains(fmt.Sprint(err), expectedCause) || (statErr == nil) != expected {
				t.Fatalf("error is %v, expected %q; the record has the status %v", err, expectedCause, statErr)
			}
		}
		u.startDaemon()
		u.waitForLog(`"unit report ended" round=1 `)
		u.runUntil(4)
		requireRecord("have not confirmed its enrollment", false)
		u.commitAction(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: u.config.Key.GetPublicKey(), Name: "new"}}}})
		u.setFaults(mockstore.Fault(func(http.ResponseWriter, *http.Request, http.Handler) {}).RestrictTo(httpapi.PathUnitReports))
		u.runRounds(2)
		requireRecord(privacy.ErrWithheldHistory.Error(), true)
	})
}
