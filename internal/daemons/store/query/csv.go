package query

import (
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

// WriteFaultyUnits writes all of ListFaultyUnits as CSV.
func (s *Service) WriteFaultyUnits(ctx context.Context, writer io.Writer, minMissedCount uint64) error {
	units, err := Execute(ctx, s, func(ledger *Ledger) ([]UnitHealth, error) { return ledger.listFaultyUnits(minMissedCount) })
	if err != nil {
		return err
	}
	rows := csv.NewWriter(writer)
	err = rows.Write([]string{byteOrderMark + "key", "name", "condition", "cause", "missed_rounds", "release", "last_update_round", "last_update_time", "last_report_round"})
	for index := 0; err == nil && index < len(units); index++ {
		unit := &units[index]
		err = rows.Write([]string{
			unit.Unit.Key.String(), protectCell(unit.Unit.Name), string(unit.Condition), unit.Cause, formatNumber(unit.MissedCount), protectCell(unit.Release),
			formatIf(unit.LastUpdateRound > 0, formatNumber(unit.LastUpdateRound)), formatIf(unit.LastUpdateRound > 0, formatTime(unit.LastUpdateTime)),
			formatIf(unit.LastReportRound > 0, formatNumber(unit.LastReportRound)),
		})
	}
	rows.Flush()
	return rows.Error()
}

// WriteRounds writes the last length summaries as CSV, oldest first. Each batch is a separate query,
// so neither a long ledger nor a slow reader delays other readers.
func (s *Service) WriteRounds(ctx context.Context, writer io.Writer, length uint64) error {
	if s.mirror.GetDB().GetGap() != nil {
		return ledgerdb.ErrIncomplete
	}
	rows, count := csv.NewWriter(writer), s.mirror.GetSnapshot().State.SummaryCount
	err := rows.Write([]string{
		"first_round", "round", "time", "outcome", "reason", "sampled_count", "saved_count", "included_count", "participation", "median_loss", "model",
		"candidate_round", "verdict", "effect", "score_count", "held_out_loss_ratio", "released_round",
	})
	for start := count - min(count, length); err == nil && start < count; start += summaryBatchLength {
		var batch [][]string
		batch, err = Execute(ctx, s, func(ledger *Ledger) (batch [][]string, _ error) {
			summaries, err := ledger.db.ListSummaries(start, min(count, start+summaryBatchLength))
			for index := range summaries {
				batch = append(batch, formatSummaryRow(&summaries[index]))
			}
			return batch, err
		})
		if err != nil {
			return err
		}
		err = rows.WriteAll(batch)
	}
	rows.Flush()
	return rows.Error()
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
