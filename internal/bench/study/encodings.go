package study

import (
	"context"
	"fmt"
	"slices"
)

const referenceEncodingName = "int8"

// EncodingResult holds the runs with one encoding.
type EncodingResult struct {
	EncodingName string
	BlobSize     int
	// DownloadSize is the mean size of a patch after the last round of the first seed.
	DownloadSize int
	// Losses holds, for each seed, the mean loss in the last third of the rounds. It is that of the
	// 8-bit copy, which stops serve, and whose precision depends on the encoding.
	Losses []float64
}

// EncodingReport is the result of CompareEncodings. Its first element is that of int8.
type EncodingReport []EncodingResult

// CompareEncodings trains with equal samples, data and trainer seeds under each encoding.
func CompareEncodings(ctx context.Context, settings Settings) (EncodingReport, error) {
	defer settings.openPool()()
	if err := settings.validate(); err != nil {
		return nil, err
	}
	report := EncodingReport{{EncodingName: referenceEncodingName}, {EncodingName: "2bit"}, {EncodingName: "1bit"}}
	if settings.EncodingName != "" {
		report = append(report[:1], EncodingResult{EncodingName: settings.EncodingName})
	}
	// An automatic return would hide an encoding's harm to the training model.
	settings.DisabledDefenses = append(slices.Clone(settings.DisabledDefenses), defenseRelease)
	populations := buildPopulations(&settings, false)
	losses, err := runParallel(ctx, len(report)*len(populations), func(ctx context.Context, index int) (float64, error) {
		result, seedIndex, runSettings := &report[index/len(populations)], index%len(populations), settings
		runSettings.EncodingName = result.EncodingName
		return runSimulation(&runSettings, populations[seedIndex], func(s *simulation) (float64, error) {
			var copies copyHistory
			loss, err := s.computeLateLoss(ctx, settings.RoundCount, &copies)
			if err == nil && seedIndex == 0 {
				result.BlobSize = s.Config.Schema.GetBlobSize()
				result.DownloadSize, err = copies.computeMeanPatchSize(&s.Config.Schema, s.Training.Files.Quantized)
			}
			return loss, err
		})
	})
	for index := range report {
		report[index].Losses = losses[index*len(populations):][:len(populations)]
	}
	return report, err
}

// computeLateLoss runs the rounds up to lastRound, and returns the mean loss in their last third.
func (s *simulation) computeLateLoss(ctx context.Context, lastRound int, copies *copyHistory) (meanLoss float64, err error) {
	pointCount := 1 + lastRound/3/curvePeriod
	for remainingCount := pointCount - 1; remainingCount >= 0; remainingCount-- {
		if err := copies.runUntil(ctx, s, lastRound-remainingCount*curvePeriod); err != nil {
			return 0, err
		}
		loss, err := s.computeLoss(ctx, s.Training.Copy)
		if err != nil {
			return 0, err
		}
		meanLoss += loss / float64(pointCount)
	}
	return meanLoss, nil
}

// FormatMarkdown returns a table of sizes and losses.
func (r EncodingReport) FormatMarkdown() string {
	table := newTable("Encoding", "Bytes per update", "Bytes per download", "Loss", "Against int8")
	for _, result := range r {
		changes := make([]float64, len(result.Losses))
		for seedIndex, loss := range result.Losses {
			changes[seedIndex] = loss/r[0].Losses[seedIndex] - 1
		}
		table.addRow(result.EncodingName, fmt.Sprint(result.BlobSize), fmt.Sprint(result.DownloadSize),
			formatRange("%.4f", result.Losses, func(loss float64) float64 { return loss }),
			formatRange("%+.2f%%", changes, func(change float64) float64 { return 100 * change }))
	}
	return table.String()
}
