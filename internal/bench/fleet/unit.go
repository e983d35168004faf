package fleet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

type simulatedUnit struct {
	simulator *simulator
	index     int
	key       *protocol.PrivateKey
	client    *client.Client
	link      *unitLink
	trainer   trainer.Trainer
	// unitTask is the element of tasks on which the unit works.
	*unitTask
	tasks []*unitTask
	// prefetch describes the latest prefetch.
	prefetch Prefetch
	// reportedTraffic is the traffic that earlier events have covered.
	reportedTraffic client.Traffic

	// mutex guards the fields that the client's observer uses.
	mutex         sync.Mutex
	lastByteTime  time.Time
	noticeTime    time.Time
	depotIndex    int
	failoverCount int
	refusalCount  int
	onLastByte    func()
}

func newSimulatedUnit(s *simulator, unitIndex int) (*simulatedUnit, error) {
	config := &s.config
	u := &simulatedUnit{simulator: s, index: unitIndex, key: devnet.DeriveUnitKey(config.Seed, unitIndex), depotIndex: -1}
	if config.NewTrainer != nil {
		u.trainer = config.NewTrainer(unitIndex)
	} else {
		u.trainer = crowding.NewSyntheticTrainer(config.Seed, unitIndex)
	}
	preferredDepot, link := config.drawUnit(unitIndex)
	u.link = newUnitLink(config, unitIndex, link)
	var err error
	u.client, err = client.Open(config.Network, client.Options{
		UnitKey:         u.key,
		PreferredDepots: []int{preferredDepot},
		DialContext:     u.link.openConnection,
		DialDatagram:    u.link.openDatagramSocket,
		Observer:        u.observeEvent,
		SignatureCache:  &s.signatures,
		Predecessor:     s.watcher,
	})
	return u, err
}

func (u *simulatedUnit) observeEvent(event client.Event) {
	if observer := u.simulator.config.Observer; observer != nil {
		observer(u.index, event)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch event.Kind {
	case client.EventLastByte:
		if u.lastByteTime.IsZero() {
			u.lastByteTime = event.Time
		}
		if u.onLastByte != nil {
			time.AfterFunc(disconnectDelay, u.onLastByte)
		}
	case client.EventNotice:
		u.noticeTime = event.Time
	case client.EventReceipt, client.EventClosed:
		u.depotIndex = event.DepotIndex
	case client.EventFailure:
		u.failoverCount++
		if _, isRefusal := errors.AsType[*httpclient.ResponseError](event.Err); isRefusal {
			u.refusalCount++
		}
	}
}

// runRounds takes part in each round until the last one.
func (u *simulatedUnit) runRounds(ctx context.Context) {
	config := &u.simulator.config
	isAfterLastRound := func(round uint64) bool { return config.LastRound > 0 && round > config.LastRound }
	isOffline := func(afterRound uint64) bool { return config.IsOffline != nil && config.IsOffline(u.index, afterRound) }
	afterRound := u.client.GetView().GetRound().Number - 1
	for !isAfterLastRound(afterRound + 1) {
		isCheckingIn := newRandom("check-in", config.Seed, u.index, afterRound).Float64() < config.CheckInFraction
		isAbsent := isOffline(afterRound)
		if isAbsent {
			u.client.CloseIdleConnections()
		}
		if isAbsent || !isCheckingIn {
			next := u.waitOffline(ctx, afterRound)
			if next == nil || isAfterLastRound(next.GetRound().Number) {
				return
			}
			if isAbsent || !u.isSampled(next) {
				afterRound = next.GetRound().Number
				u.client.CloseIdleConnections()
				continue
			}
		}
		view := u.simulator.waitForView(ctx, u.client.WaitForCheckIn, afterRound)
		if view == nil {
			u.reportMissedRounds(afterRound, u.simulator.watcher.GetView().GetRound().Number)
			return
		}
		u.reportMissedRounds(afterRound, view.GetRound().Number)
		afterRound = view.GetRound().Number
		if !isAfterLastRound(afterRound) && !isOffline(afterRound-1) {
			u.runRound(ctx, view)
		}
	}
}

// reportMissedRounds reports the rounds between afterRound and openRound in which the unit was sampled. The
// first gets the traffic of the unit's attempts, which its next event would otherwise count for another round.
func (u *simulatedUnit) reportMissedRounds(afterRound, openRound uint64) {
	lastRound := min(openRound-1, cmp.Or(u.simulator.config.LastRound, openRound))
	for _, view := range u.simulator.listRounds(afterRound) {
		if view.GetRound().Number <= lastRound && u.isSampled(view) {
			event := u.newEvent(view.GetRound(), OutcomeSkipped)
			u.recordTraffic(event)
			u.reportEvent(event)
		}
	}
}

// waitOffline returns the first round after afterRound that the watcher has seen, or nil.
func (u *simulatedUnit) waitOffline(ctx context.Context, afterRound uint64) *client.View {
	var rounds []*client.View
	if u.simulator.roundOpened.WaitUntil(ctx, func() bool {
		rounds = u.simulator.listRounds(afterRound)
		return len(rounds) > 0
	}) != nil {
		return nil
	}
	return rounds[0]
}

func (u *simulatedUnit) newEvent(round *protocol.Round, outcome Outcome) *Event {
	var prefetch Prefetch
	if u.prefetch.round == round.Number {
		prefetch = u.prefetch
	}
	return &Event{
		Prefetch:  prefetch,
		UnitIndex: u.index, Unit: u.key.GetPublicKey(), Round: round.Number, Outcome: outcome,
		IsOutOfBound: u.index < u.simulator.config.OutOfBoundCount, OpenTime: round.OpenTime.ToTime(), Deadline: round.Deadline.ToTime(),
	}
}

// recordTraffic moves the traffic since the previous call into event.
func (u *simulatedUnit) recordTraffic(event *Event) {
	total := u.client.GetTraffic()
	traffic := total.Subtract(u.reportedTraffic)
	u.reportedTraffic = total
	event.SentBytes, event.ReceivedBytes, event.RequestCount = traffic.SentBytes, traffic.ReceivedBytes, traffic.RequestCount
	event.ConnectionCount = u.link.dialCount.Swap(0)
}

func (u *simulatedUnit) reportEvent(event *Event) {
	u.mutex.Lock()
	event.EndTime, event.LastByteTime, event.DepotIndex, event.FailoverCount = time.Now(), u.lastByteTime, u.depotIndex, u.failoverCount
	event.RefusalCount, u.refusalCount = u.refusalCount, 0
	u.lastByteTime, u.depotIndex, u.failoverCount, u.onLastByte = time.Time{}, -1, 0, nil
	u.mutex.Unlock()
	if onEvent := u.simulator.config.OnEvent; onEvent != nil {
		onEvent(*event)
	}
}

func (u *simulatedUnit) runRound(ctx context.Context, view *client.View) {
	event := u.newEvent(view.GetRound(), OutcomeUnsampled)
	event.SeenTime, event.Height = time.Now(), view.GetHeight()
	var name protocol.TaskName
	var isSampled bool
	err := client.RetryWhileUnavailable(ctx, func() (err error) {
		name, isSampled, err = u.client.FindSampledTask(ctx, view)
		return err
	})
	if isSampled || err != nil {
		if err == nil {
			err = u.contributeUpdate(ctx, name, view, event)
		}
		if err != nil && ctx.Err() != nil {
			return
		}
		if event.Outcome = classifyError(err); event.Outcome != OutcomeDropped {
			event.DropStage = ""
			if err != nil {
				event.Error = err.Error()
			}
		}
	}
	u.recordTraffic(event)
	u.reportEvent(event)
	u.client.RunUntilSampled(ctx, event.Round, func(preemptible context.Context) {
		u.keepLastCopy(ctx)
		if taskView, err := u.selectTask(preemptible, protocol.DefaultTask, view); err == nil {
			u.scoreCandidate(preemptible, taskView)
			u.keepLastCopy(ctx)
		}
		u.prefetchCopy(preemptible)
	})
	u.keepLastCopy(ctx)
}

func classifyError(err error) Outcome {
	switch {
	case err == nil:
		return OutcomeSaved
	case errors.Is(err, errDroppedOut):
		return OutcomeDropped
	case errors.Is(err, client.ErrRoundClosed):
		return OutcomeClosed
	case errors.Is(err, client.ErrRefused):
		return OutcomeRefused
	case errors.Is(err, context.DeadlineExceeded):
		return OutcomeSkipped
	default:
		return OutcomeFailed
	}
}

// contributeUpdate performs the round of a sampled unit, and records its stages in event.
func (u *simulatedUnit) contributeUpdate(ctx context.Context, name protocol.TaskName, view *client.View, event *Event) error {
	plan := u.simulator.config.DrawPlan(u.index, event.Round)
	event.DropStage = plan.DropStage
	view, err := u.selectTask(ctx, name, view)
	if err != nil {
		return err
	}
	update, err := u.prepareUpdate(ctx, view, event, plan)
	if err != nil {
		return err
	}
	if plan.isLate {
		// An abandoned round ends before its deadline.
		delayContext, cancel := context.WithTimeout(ctx, u.client.GetTimeLeft()-plan.lateDuration)
		u.waitOffline(delayContext, event.Round)
		cancel()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	u.link.scheduleUploadFault(plan, update.Size, cancel)
	defer u.link.fault.Store(nil)
	if event.DropStage == StageBeforeReceipt {
		u.mutex.Lock()
		u.onLastByte = func() { cancel(errDroppedOut) }
		u.mutex.Unlock()
	}
	event.SubmitTime, event.Blob = time.Now(), update.Envelope.Envelope.Blob
	u.link.upload.reset()
	event.Receipt, err = u.client.Submit(ctx, u.key, update)
	event.SendTime = u.link.upload.getStartTime()
	return err
}

// prepareUpdate downloads the model and returns the signed update, unless the deadline passes.
func (u *simulatedUnit) prepareUpdate(ctx context.Context, view *client.View, event *Event, plan *Plan) (*client.Update, error) {
	config := &u.simulator.config
	if event.DropStage == StageBeforeDownload {
		return nil, errDroppedOut
	}
	ctx, cancel := context.WithTimeout(ctx, u.client.GetTimeLeft())
	defer cancel()
	if notify.WaitForDuration(ctx, plan.arrivalDelay) != nil {
		return nil, ctx.Err()
	}
	event.ArrivalTime = time.Now()
	u.link.download.reset()
	isPrefetched := !event.Prefetch.EndTime.IsZero()
	err := client.RetryWhileUnavailable(ctx, func() error { return u.downloadTrainingCopy(ctx, view, isPrefetched) })
	if event.ReceiveTime = u.link.download.getStartTime(); err != nil {
		return nil, err
	}
	if event.ModelTime = time.Now(); event.DropStage == StageAfterDownload {
		return nil, errDroppedOut
	}
	if notify.WaitForDuration(ctx, plan.trainingDuration) != nil {
		return nil, ctx.Err()
	}
	taskConfig, err := u.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return nil, err
	}
	random := newRandom("blob", config.Seed, u.index, event.Round)
	blob, loss, err := u.produceBlob(ctx, view, taskConfig, random)
	if err != nil {
		return nil, err
	}
	if event.IsOutOfBound {
		blob.exceedBound()
	}
	envelope := view.NewEnvelope(event.Unit, loss)
	envelope.ExampleCount = random.Uint32N(2*taskConfig.Parameters.MaxExampleCount + 1)
	envelope.Metrics = drawMetrics(taskConfig.Parameters.Metrics, random)
	if view.GetState().Release.IsScoring() {
		// A unit that skips check-ins may have missed the download phase, and scores the simulator's copy.
		// It always does so for the other tasks.
		if config.CheckInFraction < 1 || envelope.Task != protocol.DefaultTask {
			_ = u.computeScore(ctx, view) // After a failure it abstains.
		}
		envelope.Score = u.scorer.GetScore(view)
	}
	return client.SignUpdate(config.Network.ID, u.key, envelope, blob, blob.getSize())
}

// drawMetrics returns a uniform value in the range of each of specs, and omits an eighth of them.
func drawMetrics(specs []protocol.MetricSpec, random *rand.Rand) protocol.MetricValues {
	values := make([]protocol.Float32, len(specs))
	for index, spec := range specs {
		low, high := float64(spec.Min.ToFloat()), float64(spec.Max.ToFloat())
		if values[index] = protocol.NewFloat32(float32(low + (high-low)*random.Float64())); random.IntN(8) == 0 {
			values[index] = protocol.AbsentMetricValue
		}
	}
	return protocol.NewMetricValues(values)
}
