package scenario

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
)

// writePhaseTable writes the phases of rounds as tab-separated cells, with one column per round. Of a long run, it
// shows the slowest rounds.
func writePhaseTable(output io.Writer, rounds []*RoundReport) {
	const megabyte, percent = 1e6, 100
	rounds = selectSlowestRounds(rounds)
	writeRoundRow := func(title, format string, listValues func(*RoundReport) []any) {
		fmt.Fprint(output, title)
		for _, round := range rounds {
			fmt.Fprintf(output, "\t"+format, listValues(round)...)
		}
		fmt.Fprintln(output)
	}
	writeRow := func(title string, formatCell func(*PhaseReport) any) {
		writeRoundRow(title, "%v", func(round *RoundReport) []any { return []any{formatCell(round.Phases)} })
	}
	writeHeading := func(title string) { writeRow(title, func(*PhaseReport) any { return "" }) }
	writeGroupRow := func(title, format string, getValue func(*UnitGroup) float64) {
		writeRoundRow("  "+title, format+" / "+format+" / "+format, func(round *RoundReport) []any {
			return []any{getValue(&round.Phases.First), getValue(&round.Phases.Last), getValue(&round.Phases.Slowest)}
		})
	}
	formatShare := func(share float64) string { return fmt.Sprintf("%.0f", percent*share) }
	formatMachines := func(usage MachineUsage) string {
		return usage.BusyShare.formatScaled(percent) + " / " + usage.StolenShare.formatScaled(percent)
	}
	formatStage := strings.NewReplacer("_", " ").Replace

	writeRoundRow("where the time goes", "round %d", func(r *RoundReport) []any { return []any{r.Round} })
	writeRoundRow("round time = transfer + publication, s", "%.2f = %.2f + %.2f", func(r *RoundReport) []any {
		return []any{r.RoundSeconds, r.TransferSeconds, r.PublicationSeconds}
	})
	writeRoundRow("limit of the links / without prefetch, s", "%.2f / %.2f", func(r *RoundReport) []any {
		return []any{r.Phases.Limit.Seconds, r.Phases.Limit.NoPrefetchSeconds}
	})
	writeRoundRow("  downloads + replicas, MB", "%.0f + %.0f", func(r *RoundReport) []any {
		return []any{float64(r.Phases.Limit.DownloadBytes) / megabyte, float64(r.Phases.Limit.ReplicaBytes) / megabyte}
	})
	writeRoundRow("  honest links x measured MB/s", "%d x %.1f", func(r *RoundReport) []any {
		return []any{r.Phases.Limit.LinkCount, r.Phases.Limit.LinkBytesPerSecond / megabyte}
	})
	writeRoundRow("whole period: MB / depot CPU s", "%.0f / %.1f", func(r *RoundReport) []any {
		return []any{float64(r.BytesPerPeriod) / megabyte, r.DepotCPUSeconds}
	})
	writeRoundRow("units with a prefetched / recent / old copy", "%d / %d / %d", func(r *RoundReport) []any {
		prefetch := &r.Prefetch
		return []any{
			prefetch.FinishedCount, prefetch.SkippedCount, prefetch.UnitCount - prefetch.FinishedCount - prefetch.SkippedCount,
		}
	})
	writeRoundRow("  prefetch finished, s: 50% / 90% / last", "%v", func(r *RoundReport) []any {
		return []any{r.Prefetch.Finish}
	})
	writeRoundRow("  MB / connections / failed requests", "%.0f / %d / %d", func(r *RoundReport) []any {
		return []any{float64(r.Prefetch.Bytes) / megabyte, r.Prefetch.ConnectionCount, r.Prefetch.FailedRequestCount}
	})

	writeHeading("units that have finished, s: 50% / 90% / last")
	writeRow("  know of the round", func(p *PhaseReport) any { return p.Notice })
	writeRow("  hold the model", func(p *PhaseReport) any { return p.Model })
	writeRow("  have sent the last byte", func(p *PhaseReport) any { return p.LastByte })
	writeRow("  hold a receipt", func(p *PhaseReport) any { return p.Receipt })

	writeHeading("single requests, s: median / p99")
	writeRow("  download", func(p *PhaseReport) any { return p.Download })
	writeRow("  upload to its last byte", func(p *PhaseReport) any { return p.Upload })
	writeRow("  last byte to receipt", func(p *PhaseReport) any { return p.ReceiptWait })

	writeHeading("time of the units up to 90% of the receipts, %")
	for _, stage := range stageNames {
		writeRow("  "+formatStage(stage), func(p *PhaseReport) any { return formatShare(p.UnitShares[stage]) })
	}
	writeRow("  their machines: cores busy / stolen", func(p *PhaseReport) any { return formatMachines(p.LoadMachines) })

	writeHeading("time of the honest depots up to the same 90%, %")
	writeRow("  computing", func(p *PhaseReport) any { return formatShare(p.Depots.ComputingShare) })
	writeRow("  sending", func(p *PhaseReport) any { return formatShare(p.Depots.SendingShare) })
	writeRow("  on disk", func(p *PhaseReport) any { return formatShare(p.Depots.DiskShare) })
	for _, stage := range stageNames {
		writeRow("  idle while units are "+formatStage(stage), func(p *PhaseReport) any {
			return formatShare(p.Depots.WaitingShares[stage])
		})
	}
	writeRow("  their machines: cores busy / stolen", func(p *PhaseReport) any {
		return formatMachines(p.Depots.MachineUsage)
	})
	writeRow("  in fsync", func(p *PhaseReport) any { return p.Depots.SyncShare.formatScaled(percent) })
	writeRow("  MB/s sent", func(p *PhaseReport) any { return p.Depots.SentBytesPerSecond.formatScaled(1 / megabyte) })

	writeHeading("why the last were last: first 90% / last 10% / last unit")
	for _, stage := range stageNames {
		writeGroupRow(formatStage(stage)+", s", "%.2f", func(g *UnitGroup) float64 { return g.StageSeconds[stage] })
	}
	writeGroupRow("traffic, MB", "%.2f", func(g *UnitGroup) float64 { return g.Bytes / megabyte })
	writeGroupRow("connections", "%.1f", func(g *UnitGroup) float64 { return g.ConnectionCount })
	writeGroupRow("failed requests", "%.1f", func(g *UnitGroup) float64 { return g.FailedRequestCount })
	writeShareRow := func(title string, getShare func(*UnitGroup) float64) {
		writeGroupRow(title+", %", "%.0f", func(g *UnitGroup) float64 { return percent * getShare(g) })
	}
	writeShareRow("prefer a faulty depot", func(g *UnitGroup) float64 { return g.FaultyPreferenceShare })
	writeShareRow("receipt from a faulty depot", func(g *UnitGroup) float64 { return g.FaultyReceiptShare })
	writeShareRow("receipt from the most frequent depot", func(g *UnitGroup) float64 { return g.TopDepotShare })
	writeShareRow("on the most frequent machine", func(g *UnitGroup) float64 { return g.TopMachineShare })
	fmt.Fprintln(output)
}

// selectSlowestRounds returns at most maxTableColumnCount of rounds, in their order.
func selectSlowestRounds(rounds []*RoundReport) []*RoundReport {
	rounds = slices.Clone(rounds)
	slices.SortStableFunc(rounds, func(a, b *RoundReport) int { return cmp.Compare(b.RoundSeconds, a.RoundSeconds) })
	rounds = rounds[:min(len(rounds), maxTableColumnCount)]
	slices.SortFunc(rounds, func(a, b *RoundReport) int { return cmp.Compare(a.Round, b.Round) })
	return rounds
}
