package sensorcmd

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
)

// showProgress draws a bar for getFraction until the caller calls the result. A terminal gets one
// line that is redrawn, and any other writer a line for each tenth.
func showProgress(writer io.Writer, getFraction func() float64) (stop func(isComplete bool)) {
	const barWidth, redrawInterval = 30, 200 * time.Millisecond
	prefix, suffix, stepCount := "", "\n", 10.0
	if file, isFile := writer.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			prefix, suffix, stepCount = "\r", "\x1b[K", 1000
		}
	}
	startTime, drawnStep := time.Now(), 0
	drawBar := func(fraction float64) {
		if step := int(fraction * stepCount); step > drawnStep {
			drawnStep = step
			elapsed := time.Since(startTime)
			timing := fmt.Sprint(elapsed.Round(time.Second))
			if fraction < 1 {
				timing += fmt.Sprintf(", about %v left", time.Duration(float64(elapsed)*(1-fraction)/fraction).Round(time.Second))
			}
			_, _ = fmt.Fprintf(writer, "%s[%-*s] %3d%%  %s%s", prefix, barWidth, strings.Repeat("#", int(fraction*barWidth)), int(100*fraction), timing, suffix)
		}
	}
	stopDrawing := parallel.StartTask(context.Background(), func(ctx context.Context) {
		for notify.WaitForDuration(ctx, redrawInterval) == nil {
			drawBar(getFraction())
		}
	})
	return func(isComplete bool) {
		stopDrawing()
		if isComplete {
			drawBar(1)
		}
		if prefix != "" {
			cmdutil.PrintLine(writer, "")
		}
	}
}
