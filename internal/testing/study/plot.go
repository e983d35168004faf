package study

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The geometry of the plot, in pixels.
const (
	panelWidth, panelHeight = 340, 300
	panelMargin             = 56
	legendWidth             = 150
	legendLineHeight        = 20
)

// The logarithmic vertical axis.
const minPlotRatio, maxPlotRatio = 0.9, 60

var plotRatioTicks = []float64{1, 1.5, 2, 3, 5, 10, 20, 50}

// plotColors has a color for each attack.
var plotColors = []string{"#999999", "#56b4e9", "#009e73", "#cc79a7", "#0072b2", "#7b3294", "#8c6d31", "#d7191c", "#e69f00"}

// FormatSVG plots the mean loss ratio of each attack, in a panel per share of attackers.
func (r *AttackReport) FormatSVG() string {
	var svg strings.Builder
	legendLeft := len(attackerPercents)*(panelMargin+panelWidth) + panelMargin/2
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
<rect width="100%%" height="100%%" fill="white"/>
<text transform="translate(16 %d) rotate(-90)" text-anchor="middle">Held-out loss / attack-free %s</text>
`, legendLeft+legendWidth, panelHeight+2*panelMargin, panelMargin+panelHeight/2, referenceName)
	for panelIndex, percent := range attackerPercents {
		fmt.Fprintf(&svg, "<g transform=\"translate(%d %d)\">\n", panelMargin+panelIndex*(panelMargin+panelWidth), panelMargin)
		r.writeAxes(&svg, fmt.Sprintf("%d%% of the units attack", percent))
		colorIndex := 0
		for _, c := range r.Cases {
			if c.AttackerPercent != percent {
				continue
			}
			color := plotColors[colorIndex%len(plotColors)]
			r.writeCurve(&svg, &c, color)
			if colorIndex++; panelIndex == 0 {
				fmt.Fprintf(&svg, "<text x=\"%d\" y=\"%d\" fill=%q font-weight=\"bold\">%s</text>\n",
					legendLeft-panelMargin, colorIndex*legendLineHeight, color, html.EscapeString(c.Name))
			}
		}
		svg.WriteString("</g>\n")
	}
	return svg.String() + "</svg>\n"
}

func (r *AttackReport) computeX(roundNumber int) float64 {
	return panelWidth * float64(roundNumber) / float64(r.RoundCount)
}

func computeY(ratio float64) float64 {
	return panelHeight * math.Log(maxPlotRatio/min(max(ratio, minPlotRatio), maxPlotRatio)) / math.Log(maxPlotRatio/minPlotRatio)
}

func (r *AttackReport) writeAxes(svg *strings.Builder, title string) {
	const intervalCount = 5
	fmt.Fprintf(svg, `<rect width="%d" height="%d" fill="none" stroke="#444"/>
<text x="%[3]d" y="-12" text-anchor="middle" font-size="14">%[4]s</text>
<text x="%[3]d" y="%[5]d" text-anchor="middle">Round</text>
`, panelWidth, panelHeight, panelWidth/2, title, panelHeight+36)
	for _, ratio := range plotRatioTicks {
		fmt.Fprintf(svg, `<path d="M0 %.1[1]fh%[2]d" stroke="#ddd"/><text x="-6" y="%.1[1]f" dy="4" text-anchor="end">%[3]v</text>`+"\n",
			computeY(ratio), panelWidth, ratio)
	}
	for index := range intervalCount + 1 {
		roundNumber := r.RoundCount * index / intervalCount
		fmt.Fprintf(svg, "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%d</text>\n", r.computeX(roundNumber), panelHeight+16, roundNumber)
	}
}

func (r *AttackReport) writeCurve(svg *strings.Builder, c *AttackCase, color string) {
	fmt.Fprintf(svg, `<polyline fill="none" stroke=%q stroke-width="1.5" points="`, color)
	for index := range r.RoundCount / curvePeriod {
		mean, _, _ := summarizeValues(c.Runs, func(run AttackRun) float64 { return run.Ratios[index] })
		fmt.Fprintf(svg, "%.1f,%.1f ", r.computeX((index+1)*curvePeriod), computeY(mean))
	}
	svg.WriteString("\"/>\n")
}
