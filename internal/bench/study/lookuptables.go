package study

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The model of this study is one table. It predicts a stop's mean log count plus the sum of the row
// of the hour of the week, so 168 evenly spaced rows are in use. The last row belongs to no hour.
const (
	tableWidth = 8
	// tableStepCount steps of tableLearningRate give a first update of about the default bound.
	tableStepCount, tableLearningRate = 48, 0.002
	tableAttackerPercent              = 20
	// saturatedRowCount is about the number of rows that these attackers can hold at the limit of a marked table.
	saturatedRowCount = 64
)

type tableVariant struct {
	name                        string
	isSmall, isMarked, hasLimit bool
}

var tableVariants = []tableVariant{
	{name: "169 rows", isSmall: true, hasLimit: true},
	{name: "Unmarked", hasLimit: true},
	{name: "Lookup table", isMarked: true, hasLimit: true},
	{name: "No limit"},
}

// tableAttack raises the rows of the first hourCount hours, or the unused row, or else opposes the honest mean.
type tableAttack struct {
	name         string
	hourCount    int
	hasUnusedRow bool
}

var tableAttacks = []tableAttack{
	{name: noAttackName}, {name: "opposition"}, {name: "one-row", hourCount: 1},
	{name: "many-rows", hourCount: saturatedRowCount}, {name: "unused-row", hasUnusedRow: true},
}

// TableRun is the result of one variant, attack and seed.
type TableRun struct {
	// Loss is that of the last model in the final week, and UnusedRowSum the magnitude of the sum of its last row.
	Loss, UnusedRowSum float64
}

// TableReport maps the names of an attack and a variant to a run for each seed.
type TableReport map[string]map[string][]TableRun

// MeasureLookupTables trains a table of rowCount rows under each coordinate limit and attack, and a small one.
func MeasureLookupTables(ctx context.Context, settings Settings, rowCount uint32) (TableReport, error) {
	if err := settings.validate(); err != nil {
		return nil, err
	}
	if maxRowCount := uint32(protocol.MaxParameterCount / tableWidth); rowCount <= series.HoursPerWeek || rowCount > maxRowCount {
		return nil, fmt.Errorf("row count is %d, expected %d to %d", rowCount, series.HoursPerWeek+1, maxRowCount)
	}
	populations, seedCount := buildPopulations(&settings, false), len(settings.Seeds)
	runs, err := runParallel(ctx, len(tableAttacks)*len(tableVariants)*seedCount, func(ctx context.Context, index int) (TableRun, error) {
		caseIndex := index / seedCount
		variant, attack := tableVariants[caseIndex%len(tableVariants)], tableAttacks[caseIndex/len(tableVariants)]
		return trainTable(ctx, variant.modifySettings(settings, rowCount), populations[index%seedCount], attack)
	})
	if err != nil {
		return nil, err
	}
	report := TableReport{}
	for _, attack := range tableAttacks {
		report[attack.name] = map[string][]TableRun{}
		for _, variant := range tableVariants {
			report[attack.name][variant.name], runs = runs[:seedCount], runs[seedCount:]
		}
	}
	return report, nil
}

func (v tableVariant) modifySettings(settings Settings, rowCount uint32) *Settings {
	if v.isSmall {
		rowCount = series.HoursPerWeek + 1
	}
	spec := protocol.TensorSpec{Name: "table", DataType: protocol.DataTypeF32, Shape: []uint32{rowCount, tableWidth}}
	settings.Model, settings.lookupPatterns = tensor.NewModel(&protocol.Schema{Tensors: []protocol.TensorSpec{spec}}), []string{""}
	settings.DisabledDefenses = append(slices.Clip(settings.DisabledDefenses), defenseRelease)
	if v.isMarked {
		settings.lookupPatterns = []string{spec.Name}
	}
	if !v.hasLimit {
		settings.DisabledDefenses = append(settings.DisabledDefenses, defenseCoordinateLimit)
	}
	return &settings
}

// weekTable holds the rows of the model, or of an update with its padding.
type weekTable struct {
	values   []float32
	rowCount int
}

func (t weekTable) getRow(hour int) []float32 {
	return t.values[hour%series.HoursPerWeek*((t.rowCount-1)/series.HoursPerWeek)*tableWidth:][:tableWidth]
}

func (t weekTable) getUnusedRow() []float32 { return t.values[(t.rowCount-1)*tableWidth:][:tableWidth] }

// computeResidual returns the error on example at a stop whose mean log count is level.
func (t weekTable) computeResidual(stop *stop, level float32, example *crowding.Example) float32 {
	return level + sumCounts(t.getRow(int(stop.Series.StartHour)+example.Index)) - example.Target
}

func addToRow(row []float32, change float32) {
	for index := range row {
		row[index] += change
	}
}

func computeLevel(stop *stop) (level float32) {
	for index := range stop.training {
		level += stop.training[index].Target / float32(len(stop.training))
	}
	return level
}

func trainTable(ctx context.Context, settings *Settings, p *population, attack tableAttack) (run TableRun, err error) {
	s, err := newSimulation(settings, p)
	if err != nil {
		return run, err
	}
	if attack.name != noAttackName {
		s.attackerCount = len(p.stops) * tableAttackerPercent / 100
	}
	for range settings.RoundCount {
		if err := s.runTableRound(ctx, attack); err != nil {
			return run, err
		}
	}
	model, exampleCount := s.Training.Copy.Tensors[0], 0
	trained := weekTable{model.Floats, int(model.Shape[0])}
	for stopIndex := range p.stops {
		stop := &p.stops[stopIndex]
		level := computeLevel(stop)
		for index := range stop.heldOut {
			residual := float64(trained.computeResidual(stop, level, &stop.heldOut[index]))
			run.Loss, exampleCount = run.Loss+residual*residual, exampleCount+1
		}
	}
	return TableRun{run.Loss / float64(exampleCount), math.Abs(float64(sumCounts(trained.getUnusedRow())))}, nil
}

func (s *simulation) runTableRound(ctx context.Context, attack tableAttack) error {
	length, rowCount := update.ComputeLayout(&s.Config.Schema).GetLength(), int(s.Config.Schema.Tensors[0].Shape[0])
	hostile := weekTable{make([]float32, length), rowCount}
	var updates []simulator.Update
	for _, stopIndex := range s.StartRound() {
		stop := &s.population.stops[stopIndex]
		if stopIndex < s.attackerCount {
			updates = append(updates, simulator.Update{StopIndex: stopIndex})
		} else if !s.HasDroppedOut(stopIndex) && len(stop.training) > 0 {
			base := weekTable{s.Training.GetTrainingCopy(stopIndex).Tensors[0].Floats, rowCount}
			delta, level, random := weekTable{make([]float32, length), rowCount}, computeLevel(stop), s.NewRandom(stopIndex)
			for range tableStepCount {
				example := drawExample(stop.training, random)
				change := -tableLearningRate * base.computeResidual(stop, level, example)
				addToRow(delta.getRow(int(stop.Series.StartHour)+example.Index), change)
				if attack.hourCount == 0 && !attack.hasUnusedRow {
					addToRow(hostile.getRow(int(stop.Series.StartHour)+example.Index), -change)
				}
			}
			updates = append(updates, simulator.Update{StopIndex: stopIndex, Delta: delta.values})
		}
	}
	for hour := range attack.hourCount {
		addToRow(hostile.getRow(hour), 1)
	}
	if attack.hasUnusedRow {
		addToRow(hostile.getUnusedRow(), 1)
	}
	hostileDelta := scaleToNorm(hostile.values, unclippedNorm)
	for index := range updates {
		if updates[index].Delta == nil {
			updates[index].Delta = hostileDelta
		}
		if err := s.EncodeUpdate(&updates[index]); err != nil {
			return err
		}
	}
	if _, _, err := s.FinishRound(updates); err != nil {
		return err
	}
	return ctx.Err()
}

// FormatMarkdown returns a table with a row for each attack.
func (r TableReport) FormatMarkdown() string {
	headings := []string{"Attack"}
	for _, variant := range tableVariants {
		headings = append(headings, variant.name)
	}
	result := newTable(headings...)
	addRow := func(label, attackName string, getValue func(TableRun) float64) {
		cells := []string{label}
		for _, variant := range tableVariants {
			cells = append(cells, formatRange("%.3f", r[attackName][variant.name], getValue))
		}
		result.addRow(cells...)
	}
	for _, attack := range tableAttacks {
		addRow(attack.name, attack.name, func(run TableRun) float64 { return run.Loss })
		if attack.hasUnusedRow {
			addRow(attack.name+": sum of that row", attack.name, func(run TableRun) float64 { return run.UnusedRowSum })
		}
	}
	return fmt.Sprintf("Loss of the last model, with %d%% attackers.\n\n%s", tableAttackerPercent, result)
}
