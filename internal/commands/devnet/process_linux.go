package devnet

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes gives a child its own process group, so that Ctrl-C reaches only
// the launcher, and makes the kernel kill it when the thread that started it exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setTimerSlack applies to the calling thread and the processes that it starts. Zero selects
// the thread's default.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // Every value is valid.
}
