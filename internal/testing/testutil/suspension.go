package testutil

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// PrepareSuspension returns a function, for one call, that stops the whole test process for about
// duration, as a busy host does. Virtual time cannot do this, because it runs every timer when it is due.
func PrepareSuspension(t testing.TB, duration time.Duration) (suspendProcess func()) {
	const script = `read -r _ && sleep "$0" && while kill -CONT "$PPID"; do sleep 0.1; done`
	resumer := exec.CommandContext(t.Context(), "sh", "-c", script, fmt.Sprint(duration.Seconds()))
	input := RequireValue(resumer.StdinPipe())
	RequireNoError(t, resumer.Start())
	t.Cleanup(func() { _ = resumer.Wait() }) // The end of the test context has killed it.
	return func() {
		runtime.LockOSThread() // A signal to the own thread takes effect before the call returns.
		defer runtime.UnlockOSThread()
		RequireValue(fmt.Fprintln(input))
		if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP); err != nil {
			t.Errorf("suspend the test process: %v", err)
		}
	}
}
