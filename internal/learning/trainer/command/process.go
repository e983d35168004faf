package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// runProcessGroup runs arguments in a new process group, with one more environment variable.
// No process of the group outlives the call.
func runProcessGroup(ctx context.Context, arguments []string, variable string, output io.Writer) error {
	// Linux sends the parent death signal when the starting thread exits, so the goroutine
	// keeps that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	process := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	process.Env = append(os.Environ(), variable)
	process.Stdout, process.Stderr = output, output
	process.SysProcAttr = newProcessAttributes()
	process.WaitDelay = outputTimeout
	killGroup := func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	process.Cancel = killGroup
	err := process.Run()
	if process.Process != nil {
		// The usual result is ESRCH, because the group is already empty.
		_ = killGroup()
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		return fmt.Errorf("trainer command failed: %w", err)
	}
	return nil
}
