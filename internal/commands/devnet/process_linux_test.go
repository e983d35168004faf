package devnet

import (
	"os"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestChildInheritsTheTimerSlack(t *testing.T) {
	supervisor := &Supervisor{Directory: t.TempDir(), TimerSlack: time.Millisecond}
	process, err := supervisor.Start(ProcessSpec{Name: "child", Arguments: []string{"cat", "/proc/self/timerslack_ns"}})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, process.Wait(t.Context()))
	output, err := os.ReadFile(process.logPath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "timer slack in nanoseconds", string(output), "1000000\n")
}
