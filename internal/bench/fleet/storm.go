package fleet

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Storm is a set of offline units that hold an old checkpoint and all return at once.
type Storm struct{ simulator *simulator }

// PrepareStorm syncs the units of config and disconnects them.
func PrepareStorm(ctx context.Context, config Config) (*Storm, error) {
	s, err := startSimulator(ctx, config)
	if err != nil {
		return nil, err
	}
	s.closeClients()
	return &Storm{simulator: s}, nil
}

// Run makes every unit catch up after its ArrivalSeconds, and reports one Event for each. There,
// SubmitTime is the start, SeenTime the end of the sync, and the traffic excludes the model.
func (s *Storm) Run(ctx context.Context, shouldDownloadModel bool) error {
	defer s.simulator.closeClients()
	var group sync.WaitGroup
	for _, unit := range s.simulator.units {
		group.Go(func() { unit.catchUp(ctx, shouldDownloadModel) })
	}
	group.Wait()
	return ctx.Err()
}

func (u *simulatedUnit) catchUp(ctx context.Context, shouldDownloadModel bool) {
	config := &u.simulator.config
	_ = notify.WaitForDuration(ctx, config.ArrivalSeconds.drawDuration(newRandom("storm", config.Seed, u.index, 0)))
	startTime := time.Now()
	_, err := u.client.Sync(ctx)
	view := u.client.GetView()
	event := u.newEvent(view.GetRound(), OutcomeCaughtUp)
	event.SubmitTime, event.SeenTime, event.Height = startTime, time.Now(), view.GetHeight()
	u.mutex.Lock()
	event.NoticeTime = cmp.Or(u.noticeTime, event.SeenTime)
	u.mutex.Unlock()
	u.recordTraffic(event)
	if err == nil && shouldDownloadModel {
		_, _ = u.selectTask(ctx, protocol.DefaultTask, view) // It needs no request.
		err = u.downloadCopy(ctx, view.GetQuantizedFile())
		event.ModelTime, u.reportedTraffic = time.Now(), u.client.GetTraffic()
	}
	if err != nil {
		event.Outcome, event.Error = OutcomeFailed, err.Error()
	}
	u.client.CloseIdleConnections()
	u.reportEvent(event)
}
