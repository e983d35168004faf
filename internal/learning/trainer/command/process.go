package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// newProcess returns the program, which ends with ctx.
func (t *Trainer) newProcess(ctx context.Context) *exec.Cmd {
	process := exec.CommandContext(ctx, t.config.Arguments[0], t.config.Arguments[1:]...)
	process.Dir = t.config.ProgramDirectory
	process.Env = append(os.Environ(), requestVariable+"="+t.requestPath)
	if t.config.MayStayRunning {
		// A process with a thread pool cannot fork, and the caller runs one program per core.
		process.Env = append(process.Env, "OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1", "MKL_NUM_THREADS=1")
	}
	process.Stdout, process.Stderr = t.config.Stderr, t.config.Stderr
	return process
}

// runProcessGroup runs process, which ends with ctx, in a new process group. No process of the
// group outlives the call.
func runProcessGroup(ctx context.Context, process *exec.Cmd) error {
	// The error of a failed start would name only the program.
	if _, err := os.Stat(process.Dir); err != nil && process.Dir != "" {
		return fmt.Errorf("trainer command has no working directory: %w", err)
	}
	// Linux sends the parent death signal when the starting thread exits, so the goroutine
	// keeps that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	process.SysProcAttr = newProcessAttributes()
	process.WaitDelay = outputTimeout
	killGroup := func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	process.Cancel = killGroup
	err := process.Run()
	if process.Process != nil {
		// The usual result is ESRCH, because the group is already empty.
		_ = killGroup()
		removeOpenMPRegistrations(process.Process.Pid)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		return fmt.Errorf("trainer command failed: %w", err)
	}
	return nil
}
