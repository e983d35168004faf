package scenario

import (
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// roundRecord accumulates the events of one round.
type roundRecord struct {
	*RoundEvent
	audit  *AuditEvent
	report RoundReport
	// These fields cover the saved updates.
	receiptSeconds, delaySeconds []Seconds
	savedBytes                   uint64
	// These fields cover the sampled units that took part.
	unitCount, requestCount, connectionCount uint64
	units                                    []unitRecord
	// requiredDownloadBytes sums the patches or copies that those units need, and unitSentBytes covers all units.
	// openingDownloadBytes replaces the first if they prefetch.
	requiredDownloadBytes, openingDownloadBytes, unitSentBytes uint64
	// prefetchSeconds holds the times of the finished prefetches since the opening, which are negative.
	prefetchSeconds []Seconds
}

// newRoundRecord expects an update from every sampled unit until an event exempts it, so
// that a unit which never learned of the round counts as not saved.
func newRoundRecord(event *RoundEvent) *roundRecord {
	report := RoundReport{Round: event.Summary.Round, Outcome: event.Summary.Outcome, MedianLoss: event.Summary.MedianLoss}
	for _, task := range event.listTasks() {
		report.CommittedCount += task.Summary.CommittedCount
		report.ExcludedCount += len(task.Manifest.Exclusions)
		report.ExpectedCount += len(task.Manifest.Sample)
		report.PublicationSeconds = max(report.PublicationSeconds, measureSeconds(event.Opening.Round.Deadline.ToTime(), task.ModelTime))
	}
	return &roundRecord{RoundEvent: event, report: report}
}

func (r *roundRecord) addPrefetch(prefetch *fleet.Prefetch) {
	report := &r.report.Prefetch
	report.UnitCount++
	report.Bytes += prefetch.ReceivedBytes
	report.ConnectionCount += prefetch.ConnectionCount
	report.FailedRequestCount += prefetch.FailoverCount
	if prefetch.IsSkipped {
		report.SkippedCount++
	} else if openTime, _ := r.getPeriod(); !prefetch.EndTime.IsZero() {
		report.FinishedCount++
		r.prefetchSeconds = append(r.prefetchSeconds, measureSeconds(openTime, prefetch.EndTime))
	}
}

func (r *roundRecord) finishReport() *RoundReport {
	r.report.Prefetch.Finish = summarizeCompletion(r.prefetchSeconds)
	r.report.RoundSeconds = r.report.TransferSeconds + r.report.PublicationSeconds
	r.report.ReceiptSecondsP50 = computePercentile(r.receiptSeconds, 50)
	r.report.ReceiptSecondsP99 = computePercentile(r.receiptSeconds, 99)
	r.report.UploadDelaySecondsP99 = computePercentile(r.delaySeconds, 99)
	r.report.SavedBytesMean = r.savedBytes / uint64(max(1, len(r.delaySeconds)))
	r.report.RequestsPerUnit = float64(r.requestCount) / float64(max(1, r.unitCount))
	r.report.ConnectionsPerUnit = float64(r.connectionCount) / float64(max(1, r.unitCount))
	if r.audit != nil {
		r.report.AuditSeconds = r.audit.Duration
	}
	return &r.report
}

func (m *merger) addUnitEvent(record *roundRecord, event *fleet.Event) {
	report, round := &record.report, &record.Opening.Round
	byteCount := event.SentBytes + event.ReceivedBytes
	report.UnitBytes += byteCount
	record.unitSentBytes += event.SentBytes
	// A revoked unit may have the score of a sampled one.
	manifest := record.findManifest(event.Unit)
	if manifest == nil {
		if event.Outcome == fleet.OutcomeUnsampled {
			report.CheckInCount++
			report.UnsampledBytes += byteCount
			report.UnsampledBytesMax = max(report.UnsampledBytesMax, byteCount)
		}
		return
	}
	err := checkUnitEvent(m.network, manifest, event)
	if err != nil {
		m.report.addViolation("round %d, unit %d: %v", event.Round, event.UnitIndex, err)
	}
	if m.scenario.isUnitOffline(event.UnitIndex, record.Ordinal) {
		return // The unit was still busy with an earlier round, and reports this one as skipped.
	}
	record.unitCount++
	record.requestCount += event.RequestCount
	record.connectionCount += event.ConnectionCount
	report.SampledBytesMax = max(report.SampledBytesMax, byteCount)
	report.FailedRequestCount += event.FailoverCount
	report.RefusedRequestCount += event.RefusalCount
	report.DownloadSeconds = max(report.DownloadSeconds, measureSeconds(round.OpenTime.ToTime(), event.ModelTime))
	if event.Outcome == fleet.OutcomeClosed {
		report.ClosedCount++
	}
	fleetConfig, schema := m.scenario.buildFleetConfig(), &m.scenario.buildTaskConfig(manifest.Task).Schema
	plan := fleetConfig.DrawPlan(event.UnitIndex, event.Round)
	uploadDuration := plan.Link.ComputeUploadDuration(schema.GetBlobSize())
	isSaved := event.Outcome == fleet.OutcomeSaved && err == nil
	if isSaved {
		report.TransferSeconds = max(report.TransferSeconds, measureSeconds(round.OpenTime.ToTime(), event.EndTime))
		record.receiptSeconds = append(record.receiptSeconds, measureSeconds(event.LastByteTime, event.EndTime))
		record.delaySeconds = append(record.delaySeconds, measureSeconds(event.SubmitTime.Add(uploadDuration), event.EndTime))
		record.savedBytes += byteCount
	}
	downloadSize := m.listDownloadSizes()[fleetConfig.DrawPastCopyIndex(event.UnitIndex, event.Round, len(m.listDownloadSizes()))]
	record.units = append(record.units, newUnitRecord(event, isSaved, m.currentHost, plan.PreferredDepot))
	if plan.DropStage != fleet.StageBeforeDownload {
		requiredBytes, openingBytes := uint64(downloadSize), uint64(downloadSize)
		if fleetConfig.KeepsCopies { // The size of its patch depends on the training.
			requiredBytes = min(requiredBytes, event.ReceivedBytes)
			openingBytes = min(openingBytes, event.ReceivedBytes-event.Prefetch.ReceivedBytes)
		} else if record.Ordinal > 1-m.scenario.Rounds.WarmupCount && record.Opening.HasNextSample() {
			openingBytes = uint64(m.listDownloadSizes()[0])
		}
		record.requiredDownloadBytes += requiredBytes
		record.openingDownloadBytes += openingBytes
	}
	record.addPrefetch(&event.Prefetch)
	checks, roundDuration := &m.scenario.Checks, round.Deadline.ToTime().Sub(round.OpenTime.ToTime())
	timeLeft := roundDuration - plan.ComputeSubmitTime(downloadSize, roundDuration)
	isLate := timeLeft < checks.TimelyMargin.ToDuration() || timeLeft-uploadDuration < checks.SpareTime.ToDuration()
	if plan.DropStage != "" || event.IsOutOfBound || isLate {
		report.ExpectedCount--
	} else if isSaved {
		report.SavedCount++
	}
}

// checkUnitEvent compares what a sampled unit was told with the manifest of the round.
func checkUnitEvent(network *protocol.Network, manifest *protocol.Manifest, event *fleet.Event) error {
	update, exclusion := manifest.FindUpdate(event.Unit), manifest.FindExclusion(event.Unit)
	switch {
	case exclusion != nil && !event.IsOutOfBound:
		return fmt.Errorf("an honest update was excluded by rule %s", exclusion.Rule)
	case update != nil && exclusion == nil && event.IsOutOfBound:
		return errors.New("an out-of-bound update was included")
	case update != nil && event.Outcome == fleet.OutcomeClosed:
		return errors.New("the unit was told that it missed the round, but the manifest holds its update")
	case event.Outcome == fleet.OutcomeRefused:
		return fmt.Errorf("a valid update was refused: %s", event.Error)
	case event.Outcome == fleet.OutcomeFailed && !event.SubmitTime.IsZero():
		return fmt.Errorf("an upload ended with neither a receipt nor f + 1 denials: %s", event.Error)
	case event.Outcome != fleet.OutcomeSaved:
		return nil
	case event.Receipt == nil:
		return errors.New("the unit reports a saved update without a receipt")
	}
	envelope := &event.Receipt.Certificate.Envelope.Envelope
	if envelope.Round != manifest.Round || envelope.Task != manifest.Task || envelope.Unit != event.Unit || envelope.Blob != event.Blob {
		return errors.New("the receipt is for another update")
	}
	if update == nil || update.Blob != event.Blob {
		return fmt.Errorf("the unit has a receipt for blob %s, which is not in the manifest", event.Blob)
	}
	return checkpoint.VerifyReceiptOffline(network, event.Receipt)
}
