package hedge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// testSource grants after grantDelay, and then takes segmentDuration for each segment.
type testSource struct {
	group                       int
	grantDelay, segmentDuration time.Duration
	err                         error
	keepsGrant                  bool
}

// runTransfer moves 50 segments in virtual time, and returns the groups that failed.
func runTransfer(t *testing.T, sources ...testSource) (duration time.Duration, failedGroups []int, err error) {
	synctest.Test(t, func(t *testing.T) {
		var activeCount atomic.Int32
		startTime, remainingCount := time.Now(), 50
		err = Run(t.Context(), Plan[testSource]{
			Race: flow.NewRace(protocol.DefaultCommittee, flow.NewRaceConfig(time.Minute)), Sources: sources, GetGroup: func(source testSource) int { return source.group },
			Try: func(ctx context.Context, source testSource, attempt *Attempt) error {
				if err := errors.Join(notify.WaitForDuration(ctx, source.grantDelay), source.err); err != nil {
					return err
				}
				if source.keepsGrant && attempt.WaitForTakeover() != nil {
					return ErrNotNeeded
				}
				if err := attempt.Activate(50 * protocol.SegmentSize); err != nil {
					return err
				}
				defer activeCount.Add(-1)
				if activeCount.Add(1) > 1 {
					t.Error("two attempts are active")
				}
				for ; remainingCount > 0; remainingCount-- {
					if err := notify.WaitForDuration(ctx, source.segmentDuration); err != nil {
						time.Sleep(time.Millisecond)
						return err
					}
					attempt.RecordProgress(protocol.SegmentSize)
				}
				return nil
			},
			OnFailure: func(source testSource, failureIndex int, _ error) (time.Duration, bool) {
				failedGroups = append(failedGroups, source.group)
				return time.Second, failureIndex == 0
			},
		})
		duration = time.Since(startTime)
	})
	return duration, failedGroups, err
}

func TestTwoHostileGroupsCostOneAttemptEach(t *testing.T) {
	honest := testSource{group: 2, segmentDuration: 10 * time.Millisecond}
	for name, hostile := range map[string]testSource{
		"silent": {grantDelay: time.Hour}, "stalled": {segmentDuration: time.Hour}, "slow": {segmentDuration: 200 * time.Millisecond},
	} {
		other := hostile
		other.group = 1
		duration, failedGroups, err := runTransfer(t, hostile, hostile, hostile, other, other, other, honest)
		if err != nil || len(failedGroups) > 0 || duration < 1500*time.Millisecond || duration > 1600*time.Millisecond {
			t.Errorf("%s: transfer took %s with the failures %v and error %v, expected 1.5 to 1.6 s", name, duration, failedGroups, err)
		}
	}
}

// The grant of the next source can arrive just after a segment has made the slow source timely again.
func TestDeclinedSourceKeepsItsRank(t *testing.T) {
	for segmentDuration := 150 * time.Millisecond; segmentDuration < 250*time.Millisecond; segmentDuration += 3 * time.Millisecond {
		slow := testSource{grantDelay: 40 * time.Millisecond, segmentDuration: segmentDuration}
		other := slow
		other.group = 1
		duration, _, err := runTransfer(t, slow, slow, other, other, testSource{group: 2, grantDelay: slow.grantDelay, segmentDuration: time.Millisecond})
		if err != nil || duration > 3*time.Second {
			t.Errorf("segment duration %s: transfer took %s with error %v, expected at most 3 s", segmentDuration, duration, err)
		}
	}
}

func TestGrantIsKeptUntilTheActiveSourceIsLate(t *testing.T) {
	stalled := testSource{grantDelay: 10400 * time.Millisecond, segmentDuration: time.Hour}
	duration, _, err := runTransfer(t, stalled, testSource{group: 1, grantDelay: 10 * time.Second, keepsGrant: true})
	if err != nil || duration < 10900*time.Millisecond || duration > 11*time.Second {
		t.Errorf("transfer took %s with error %v, expected 10.9 to 11 s", duration, err)
	}
}

func TestBusySourcesAreNotCancelled(t *testing.T) {
	duration, _, err := runTransfer(t, testSource{grantDelay: time.Minute}, testSource{group: 1, grantDelay: time.Hour})
	if err != nil || duration != time.Minute {
		t.Errorf("transfer took %s with error %v, expected 1m", duration, err)
	}
}

func TestFailedSourcesAreRetriedUntilAllAreExhausted(t *testing.T) {
	refusal := errors.New("refused")
	duration, failedGroups, err := runTransfer(t, testSource{err: refusal}, testSource{group: 1, err: refusal})
	if !errors.Is(err, ErrNoSource) || duration != time.Second || !slices.Equal(failedGroups, []int{0, 1, 0, 1}) {
		t.Errorf("transfer ended after %s with the failures %v and error %v", duration, failedGroups, err)
	}
}

func TestOnlySourcesAskedBeforeTheWinnerAreOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled, silent, winner, later = 0, 1, 2, 3
		var causes [later + 1]error
		err := Run(t.Context(), Plan[int]{
			Race: flow.NewRace(protocol.DefaultCommittee, flow.NewRaceConfig(time.Minute)), Sources: []int{stalled, silent, winner, later}, GetGroup: func(source int) int { return source },
			Try: func(ctx context.Context, source int, attempt *Attempt) error {
				switch source {
				case stalled:
					_ = attempt.Activate(protocol.SegmentSize)
				case winner:
					time.Sleep(time.Minute)
					return attempt.Activate(0)
				}
				<-ctx.Done()
				causes[source] = context.Cause(ctx)
				return ctx.Err()
			},
		})
		if expected := [...]error{stalled: ErrOvertaken, silent: ErrOvertaken, later: ErrNotNeeded}; err != nil || causes != expected {
			t.Errorf("attempts ended with %v and the transfer with %v, expected %v and no error", causes, err, expected)
		}
	})
}
