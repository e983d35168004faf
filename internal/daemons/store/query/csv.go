package query

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// byteOrderMark makes spreadsheets read stop names as UTF-8.
const byteOrderMark = "\ufeff"

// A spreadsheet may start a formula, number or date at a first character that is no letter, and a
// formula after a semicolon, which some locales take as the separator.
var (
	nonLetterPattern = regexp.MustCompile(`^\PL`)
	separatorPattern = regexp.MustCompile(`;([\s"]*[=+\-@])`)
)

// protectCell inserts the apostrophes that keep untrusted text as text. The explorer's names.js does
// the same for private names.
func protectCell(text string) string {
	text = separatorPattern.ReplaceAllString(text, ";'$1")
	if nonLetterPattern.MatchString(text) {
		return "'" + text
	}
	return text
}

func formatNumber[T uint32 | uint64](number T) string { return strconv.FormatUint(uint64(number), 10) }

func formatTime(wallTime protocol.Timestamp) string {
	return wallTime.ToTime().UTC().Format(time.RFC3339)
}

// formatIf returns text, or the empty cell.
func formatIf(isPresent bool, text string) string {
	if isPresent {
		return text
	}
	return ""
}

// writeRows encodes the rows that listRows adds within one query, and writes them after it, so that a slow
// writer delays no other query and holds only the encoded bytes.
func (s *Service) writeRows(ctx context.Context, task protocol.TaskName, writer io.Writer,
	listRows func(ledger *Ledger, addRow func(...string)) error,
) error {
	encoded, err := Execute(ctx, s, task, func(ledger *Ledger) ([]byte, error) {
		var buffer bytes.Buffer
		rows := csv.NewWriter(&buffer)
		err := listRows(ledger, func(cells ...string) { _ = rows.Write(cells) }) // A bytes.Buffer does not fail.
		rows.Flush()
		return buffer.Bytes(), err
	})
	if err == nil {
		_, err = writer.Write(encoded)
	}
	return err
}

// WriteFaultyUnits writes all of ListFaultyUnits as CSV.
func (s *Service) WriteFaultyUnits(ctx context.Context, task protocol.TaskName, writer io.Writer, minMissedCount uint64) error {
	return s.writeRows(ctx, task, writer, func(ledger *Ledger, addRow func(...string)) error {
		units, err := ledger.listFaultyUnits(minMissedCount)
		addRow(byteOrderMark+"key", "name", "condition", "cause", "missed_rounds", "release", "last_update_round", "last_update_time", "last_report_round")
		for index := range units {
			unit := &units[index]
			addRow(
				unit.Unit.Key.String(), protectCell(unit.Unit.Name), string(unit.Condition), unit.Cause, formatNumber(unit.MissedCount), protectCell(unit.Release),
				formatIf(unit.LastUpdateRound > 0, formatNumber(unit.LastUpdateRound)), formatIf(unit.LastUpdateRound > 0, formatTime(unit.LastUpdateTime)),
				formatIf(unit.LastReportRound > 0, formatNumber(unit.LastReportRound)),
			)
		}
		return err
	})
}

var roundColumns = []string{
	"first_round", "round", "time", "outcome", "reason", "sampled_count", "saved_count", "included_count", "participation", "median_loss", "model",
	"candidate_round", "verdict", "effect", "score_count", "held_out_loss_ratio", "released_round", "discarded",
}

// WriteRounds writes the last length summaries as CSV, oldest first. Each batch is a separate query,
// so a long ledger delays no other reader.
func (s *Service) WriteRounds(ctx context.Context, task protocol.TaskName, writer io.Writer, length uint64) (err error) {
	if s.ledger.GetDB().GetGap() != nil {
		return ledgerdb.ErrIncomplete
	}
	current, err := s.GetLedger(task)
	if err != nil {
		return err
	}
	count := current.snapshot.State.SummaryCount
	firstIndex := count - min(count, length)
	for start := firstIndex; err == nil && (start == firstIndex || start < count); start += summaryBatchLength {
		err = s.writeRows(ctx, task, writer, func(ledger *Ledger, addRow func(...string)) error {
			if start == firstIndex {
				addRow(roundColumns...)
			}
			indexed, err := ledger.getHistory()
			if err != nil {
				return err
			}
			summaries, err := ledger.summaries.ListSummaries(start, min(count, start+summaryBatchLength))
			for index := range summaries {
				summary := &summaries[index]
				isDiscarded := summary.Outcome == protocol.OutcomeAggregated && indexed.findDiscardingEvent(summary.Round) != nil
				addRow(append(formatSummaryRow(summary), strconv.FormatBool(isDiscarded))...)
			}
			return err
		})
	}
	return err
}

func formatSummaryRow(summary *protocol.Summary) []string {
	formatRatio := func(ratio float64) string { return strconv.FormatFloat(ratio, 'f', 4, 64) }
	scoreCells := make([]string, 5)
	if score := summarizeDecision(&summary.Decision); score != nil {
		scoreCells = []string{
			formatNumber(score.CandidateRound), string(score.Verdict), string(summary.Decision.Effect), formatNumber(score.ScoreCount),
			formatIf(score.ScoreCount > 0, formatRatio(score.MedianLossRatio)),
		}
	}
	row := append([]string{
		formatNumber(summary.FirstRound), formatNumber(summary.Round), formatTime(summary.GetWallTime()), string(summary.Outcome), string(summary.Reason),
		formatNumber(summary.SampledCount), formatNumber(summary.CommittedCount), formatNumber(summary.IncludedCount),
		formatIf(summary.SampledCount > 0, formatRatio(computeParticipation(summary))), formatIf(summary.IncludedCount > 0, summary.MedianLoss.String()),
		summary.Model.Model.String(),
	}, scoreCells...)
	return append(row, formatIf(summary.Released != protocol.RoundModel{}, formatNumber(summary.Released.Round)))
}

// computeParticipation returns the share of the sampled units whose update counted.
func computeParticipation(summary *protocol.Summary) float64 {
	return float64(summary.IncludedCount) / float64(max(1, summary.SampledCount))
}
