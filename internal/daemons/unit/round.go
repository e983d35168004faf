package unit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

var (
	errTooLittleTime = errors.New("too little time is left")
	errNotActive     = errors.New("unit is revoked, or was not enrolled when the sample was drawn")
	errNotConfigured = errors.New("unit has no trainer for the task that sampled it")
	errNoFrozenBase  = errors.New("download is incomplete")
	errTrainer       = errors.New("trainer failed")
)

// recordOutcome logs and counts how a sampled round ended.
func (d *Daemon) recordOutcome(round uint64, name protocol.TaskName, err error) {
	d.reporter.recordOutcome(round, err)
	logger := d.getTaskLogger(name)
	outcome, level := "failed", slog.LevelWarn
	switch {
	case err == nil:
		d.metrics.outcomes.WithLabelValues("saved").Inc()
		logger.Info("update saved", "round", round)
		return
	case errors.Is(err, context.Canceled) || errors.Is(err, client.ErrPreempted):
		return
	case errors.Is(err, errOutcomeUnknown):
		logger.Warn("no receipt yet; the unit will ask again", "round", round, "cause", err)
		return
	case errors.Is(err, trainer.ErrNoData), errors.Is(err, training.ErrZeroUpdate), errors.Is(err, errTooLittleTime), errors.Is(err, errMonthlyLimit),
		errors.Is(err, errNotConfigured), classifyFailure(err) == protocol.CauseBase:
		outcome, level = "skipped", slog.LevelInfo
	case errors.Is(err, errTrainer):
		outcome = "trainer_failed"
	case errors.Is(err, client.ErrRoundClosed):
		outcome = "closed"
	case errors.Is(err, client.ErrRefused), errors.Is(err, errNotActive):
		outcome = "refused"
	}
	d.metrics.outcomes.WithLabelValues(outcome).Inc()
	logger.Log(context.Background(), level, "no update saved", "round", round, "outcome", outcome, "cause", err)
}

// contributeIfSampled runs the task that samples the unit in the round of view, if any.
func (d *Daemon) contributeIfSampled(ctx context.Context, view *client.View) {
	// The link may be down for a moment, so reads are repeated until the deadline.
	untilDeadline, cancel := context.WithTimeout(ctx, d.client.GetTimeLeft())
	defer cancel()
	round := view.GetRound().Number
	var name protocol.TaskName
	var isSampled bool
	var sampled *task
	var taskView *client.View
	err := client.RetryWhileUnavailable(untilDeadline, func() (err error) {
		if name, isSampled, err = d.client.FindSampledTask(ctx, view); isSampled && name != protocol.DefaultTask {
			err = d.updateRunningTasks(ctx, view)
		}
		if sampled = findTask(d.runningTasks, name); err == nil && isSampled && sampled != nil {
			sampled.dueRound = 0
			taskView, err = sampled.client.LoadView(ctx, view)
		}
		return err
	})
	switch {
	case !isSampled:
		return
	case err == nil && sampled == nil:
		err = errNotConfigured
	case err == nil:
		err = sampled.contributeUpdate(ctx, untilDeadline, taskView)
	}
	d.recordOutcome(round, name, err)
	debug.FreeOSMemory()
}

// contributeUpdate downloads, trains and submits in the round of view.
func (t *task) contributeUpdate(ctx, untilDeadline context.Context, view *client.View) error {
	var config *protocol.Config
	err := client.RetryWhileUnavailable(untilDeadline, func() (err error) {
		config, err = t.client.GetConfig(ctx, view.GetState().Config)
		return err
	})
	if err != nil {
		return err
	}
	if err := t.checkFeasibility(view, config); err != nil {
		return err
	}
	downloadStartTime := time.Now()
	if err := client.RetryWhileUnavailable(untilDeadline, func() error {
		return t.fetchFrozenBase(untilDeadline, config.Schema.FrozenBase)
	}); err != nil {
		return fmt.Errorf("%w: %w", errNoFrozenBase, err)
	}
	base, err := t.downloadBaseModel(untilDeadline, view, &config.Schema)
	if err != nil {
		return err
	}
	trainingStartTime := time.Now()
	signed, err := t.trainUpdate(ctx, view, config, base)
	if err != nil {
		return err
	}
	signed.DownloadDuration = trainingStartTime.Sub(downloadStartTime)
	signed.TrainingDuration = time.Since(trainingStartTime)
	// The trainer has just run this model.
	if view.GetState().Version == protocol.Version1 && !t.config.SkipModelAfterTraining && !t.isModelExact() {
		if err := t.installModel(ctx, view, view.GetTrainingFile(), base, 0); err != nil {
			t.logger.Warn("model installation failed", "error", err)
		}
	}
	signed.SetScore(t.config.Network.ID, t.config.Key, t.scorer.GetScore(view))
	if !t.config.SkipModelAfterTraining && t.isModelExact() {
		t.state.Model.RefreshTime = 0
	}
	t.lastUpdateRound = view.GetRound().Number
	if err := t.Daemon.files.writePendingUpdate(signed); err != nil {
		return fmt.Errorf("save the update before sending it: %w", err)
	}
	startTime, timeLeft := time.Now(), t.client.GetTimeLeft()
	err = t.submitPendingUpdate(ctx, signed)
	if duration := min(time.Since(startTime), timeLeft); err == nil {
		t.state.Uploads.recordDuration(max(1, duration))
	} else if errors.Is(err, client.ErrRoundClosed) {
		t.state.Uploads.recordLateUpload(duration)
	}
	return err
}

// checkFeasibility reserves the bytes of the round, unless the unit cannot finish it.
func (t *task) checkFeasibility(view *client.View, config *protocol.Config) error {
	if state := view.GetState(); state.Units == t.refusingRegistry || cmp.Or(state.SampleUnits, state.Units) == t.refusingRegistry {
		return errNotActive
	}
	if timeLeft := t.client.GetTimeLeft(); t.getCurrentRound() != view.GetRound().Number || timeLeft <= getUploadMargin(config) {
		return fmt.Errorf("%w: %v", errTooLittleTime, timeLeft)
	}
	_, quantizedSize, _ := aggregate.GetFileSizes(&config.Schema)
	return t.reserveBytes(quantizedSize + config.Schema.GetBlobSize())
}

// reserveBytes durably charges the monthly limit before a transfer.
func (d *Daemon) reserveBytes(payloadBytes int) error {
	if err := d.quota.reserveBytes(payloadBytes); err != nil || d.config.MonthlyByteLimit == 0 {
		return err
	}
	d.defaultTask.saveState()
	return nil
}

func (t *task) downloadBaseModel(ctx context.Context, view *client.View, schema *protocol.Schema) (*tensor.Model, error) {
	var data []byte
	baseFile := view.SelectTrainingFile(t.GetPublicKey())
	t.downloadSize = 0
	err := client.RetryWhileUnavailable(ctx, func() (err error) {
		startTime, startBytes := time.Now(), t.client.GetTraffic().ReceivedBytes
		data, err = t.copies.GetCopy(ctx, baseFile, schema)
		// The short remainder of an interrupted download would understate the rate of the link.
		size := int(t.client.GetTraffic().ReceivedBytes - startBytes)
		isResumable := t.copies.Partial.HasContentOf(baseFile.Hash)
		if size >= t.downloadSize && (err == nil || isResumable) {
			t.downloadDuration, t.downloadSize = time.Since(startTime), size
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return t.decodeCopy(ctx, view, view.GetTrainingFile().Hash, schema, data, func(file client.ModelFile) (content []byte, err error) {
		file.Partial = &client.PartialDownload{}
		err = client.RetryWhileUnavailable(ctx, func() (err error) {
			content, err = t.client.GetModel(ctx, file)
			return err
		})
		return content, err
	})
}

func getUploadMargin(config *protocol.Config) time.Duration {
	return min(maxUploadMargin, config.Parameters.RoundPeriod.ToDuration()/10)
}

// trainUpdate runs the trainer for the time that the upload leaves, and signs the result.
func (t *task) trainUpdate(ctx context.Context, view *client.View, config *protocol.Config, base *tensor.Model) (_ *client.Update, err error) {
	round, availableTime := view.GetRound(), t.client.GetTimeLeft()-getUploadMargin(config)
	if availableTime <= 0 {
		return nil, fmt.Errorf("%w: the upload needs %v", errTooLittleTime, getUploadMargin(config))
	}
	request := training.NewRequest(view, config, base, 0)
	request.TimeLeft, request.GracePeriod = t.state.Uploads.getTrainingTime(availableTime,
		estimateUploadDuration(config.Schema.GetBlobSize(), t.downloadSize, t.downloadDuration))
	startTime := time.Now()
	defer func() {
		if t.state.Uploads.recordTraining(request.TimeLeft, err == nil); err == nil {
			t.state.Uploads.UsesAllTime = time.Since(startTime) > request.TimeLeft*3/4
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, request.TimeLeft+request.GracePeriod)
	defer cancel()
	// Each stage leaves garbage of the size of the model. Releasing its pages between the stages
	// keeps the peak at the live data of one stage, even if the next one cannot reuse them.
	debug.FreeOSMemory()
	result, err := t.config.Trainer.Train(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errTrainer, err)
	}
	defer result.Model.Close()
	if t.config.Source != nil {
		key := masking.DeriveKey(t.config.Key)
		result.Loss = key.PerturbLoss(key.MaskLoss(result.Loss), round)
	}
	debug.FreeOSMemory()
	blob, err := training.EncodeUpdate(config, base, result.Model, round, t.GetPublicKey())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errTrainer, err)
	}
	envelope := view.NewEnvelope(t.GetPublicKey(), result.Loss)
	if err := training.AddMetrics(&envelope, t.config.Key, config, round, result); err != nil {
		t.logger.Warn("trainer returned values that are not published", "round", round.Number, "cause", err)
	}
	return client.SignUpdate(t.config.Network.ID, t.config.Key, envelope, bytes.NewReader(blob), int64(len(blob)))
}

// submitPendingUpdate submits the saved update, and deletes it once its outcome is known.
func (d *Daemon) submitPendingUpdate(ctx context.Context, signed *client.Update) error {
	view := d.client.GetView()
	var timeLeft time.Duration
	if signed.Envelope.Envelope.Round == view.GetRound().Number {
		timeLeft = d.client.GetTimeLeft()
	}
	ctx, cancel := context.WithTimeout(ctx, 2*timeLeft+minOutcomeTimeout)
	defer cancel()
	receipt, err := d.client.Submit(ctx, d.config.Key, signed)
	if protocol.GetErrorCode(err) == protocol.CodeDuplicateUpdate { // The file of the saved update was lost.
		receipt, err = d.client.GetReceipt(ctx, signed.Envelope.Envelope.Round, d.GetPublicKey())
	}
	switch code := protocol.GetErrorCode(err); {
	case !errors.Is(err, client.ErrRoundClosed) && !errors.Is(err, client.ErrRefused):
		if err = d.storeReceipt(receipt, err); err != nil {
			return err
		}
	case code == protocol.CodeUnknownUnit || code == protocol.CodeRevokedUnit:
		d.refusingRegistry = view.GetState().Units
	}
	d.removePendingUpdate()
	return err
}

func (d *Daemon) removePendingUpdate() {
	if err := d.files.removePendingUpdate(); err != nil {
		d.logger.Warn("deleting the pending update failed", "error", err)
	}
}

// resendPendingUpdate finishes the update that a restart or an outage interrupted, and reports
// whether it belongs to currentRound. It leaves that of an earlier round to resolveOutcomes, so that the
// current round does not wait for it.
func (d *Daemon) resendPendingUpdate(ctx context.Context, currentRound uint64) bool {
	data, err := d.files.ReadFile(pendingFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	var signed *client.Update
	if err == nil {
		signed, err = parsePendingUpdate(d.config.Network.ID, data)
	}
	if err == nil && signed.Envelope.Envelope.Unit != d.GetPublicKey() {
		err = errors.New("update belongs to another key")
	}
	if err != nil {
		d.logger.Warn("discarding an unusable pending update", "error", errors.Join(err, d.addUnresolvedRound(d.lastUpdateRound), d.files.removePendingUpdate()))
		return false
	}
	round := signed.Envelope.Envelope.Round
	if d.files.hasReceipt(round) {
		return round == currentRound
	} else if round < currentRound {
		if d.addUnresolvedRound(round) == nil { // After a failure, the end of the step saves the state again.
			d.removePendingUpdate()
		}
		return false
	}
	if err = d.reserveBytes(int(signed.Size)); err == nil {
		err = d.submitPendingUpdate(ctx, signed)
	}
	d.recordOutcome(round, signed.Envelope.Envelope.Task, err)
	return round == currentRound
}
