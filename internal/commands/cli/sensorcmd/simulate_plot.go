package sensorcmd

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"math"
	"os"
	"strings"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

// The plot has the learning curve on the left, and a bar for each predictor on the right.
const (
	plotWidth, plotHeight                 = 1040, 450
	panelTop, panelHeight                 = 100.0, 290.0
	curveLeft, curveWidth                 = 70.0, 430.0
	barLeft, maxBarWidth                  = 760.0, 210.0
	federatedColor, otherColor, axisColor = "#0072b2", "#999999", "#dddddd"
)

// baselineColors marks the predictors that also have a line beside the curve.
var baselineColors = map[string]string{
	simulator.ForecastAtStops: "#009e73", simulator.EachStopAlone: "#d55e00", simulator.LocalLinearModel: "#e69f00",
	simulator.CentralTraining: "#cc79a7", "previous_week": "#444444",
}

type plot struct{ bytes.Buffer }

func (p *plot) addText(x, y float64, anchor, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (p *plot) addRule(y float64, color string) {
	fmt.Fprintf(p, `<path d="M%g %.1fh%g" stroke="%s" stroke-width="1.5"/>`+"\n", curveLeft, y, curveWidth, color)
}

func (r *simulationResult) writePlot(path string) error {
	p := &plot{}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" height="%[2]d" font-family="sans-serif" font-size="13">`+
		`<title>%s</title><rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, plotHeight, html.EscapeString(r.Summary))
	for index, clause := range strings.SplitAfter(r.Summary, "; ") {
		p.addText(plotWidth/2, float64(26+18*index), "middle", clause)
	}
	p.addCurve(r)
	p.addBars(r)
	p.WriteString("</svg>\n")
	return os.WriteFile(path, p.Bytes(), 0o644)
}

// addCurve has a logarithmic axis, because the predictors differ little beside the untrained model.
func (p *plot) addCurve(r *simulationResult) {
	const minLoss, margin, tickCount = 1e-6, 1.03, 5
	low, high := math.Inf(1), minLoss
	for _, point := range r.Curve {
		low, high = min(low, point.Loss), max(high, point.Loss)
	}
	for _, metrics := range r.CurveMetrics {
		low, high = min(low, metrics.Loss), max(high, metrics.Loss)
	}
	low, high = max(min(low, high), minLoss)/margin, high*margin
	getY := func(loss float64) float64 {
		return panelTop + panelHeight*math.Log(high/max(loss, low))/math.Log(high/low)
	}
	getX := func(round int) float64 { return curveLeft + curveWidth*float64(round)/float64(r.RoundCount) }
	for tick := range tickCount + 1 {
		loss, round := low*math.Pow(high/low, float64(tick)/tickCount), r.RoundCount*tick/tickCount
		p.addRule(getY(loss), axisColor)
		p.addText(curveLeft-8, getY(loss)+4, "end", fmt.Sprintf("%.3g", loss))
		p.addText(getX(round), panelTop+panelHeight+18, "middle", fmt.Sprint(round))
	}
	p.addText(curveLeft, panelTop-14, "start", fmt.Sprintf("Held-out loss of the training model at %s (log scale)", cmdutil.FormatCount(r.CurveStopCount, "stop")))
	p.addText(curveLeft+curveWidth/2, panelTop+panelHeight+40, "middle", "Round")
	for _, metrics := range r.CurveMetrics {
		if color, isBaseline := baselineColors[metrics.Predictor]; isBaseline {
			p.addRule(getY(metrics.Loss), color)
		}
	}
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="2.5" points="`, federatedColor)
	for _, point := range r.Curve {
		fmt.Fprintf(p, "%.1f,%.1f ", getX(int(point.Round)), getY(point.Loss))
	}
	p.WriteString(`"/>` + "\n")
}

// addBars is also the legend of the curve.
func (p *plot) addBars(r *simulationResult) {
	maxLoss, rowHeight := math.SmallestNonzeroFloat64, panelHeight/float64(len(r.Metrics))
	for _, metrics := range r.Metrics {
		maxLoss = max(maxLoss, metrics.Loss)
	}
	p.addText(barLeft, panelTop-14, "start", fmt.Sprintf("Final held-out loss at %s", cmdutil.FormatCount(r.ScoredStopCount, "stop")))
	for index, metrics := range r.Metrics {
		y, width, color := panelTop+rowHeight*(float64(index)+0.5), maxBarWidth*metrics.Loss/maxLoss, cmp.Or(baselineColors[metrics.Predictor], otherColor)
		if metrics.Predictor == simulator.TrainingModel {
			color = federatedColor
		}
		fmt.Fprintf(p, `<path d="M%g %.1fh%.1f" stroke="%s" stroke-width="18"/>`+"\n", barLeft, y, width, color)
		p.addText(barLeft-8, y+4, "end", predictorLabels[metrics.Predictor])
		p.addText(barLeft+width+6, y+4, "start", fmt.Sprintf("%.4f", metrics.Loss))
	}
}
