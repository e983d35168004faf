package devnet

import "syscall"

// newProcessAttributes gives a child its own process group, so that Ctrl-C reaches only
// the launcher, and makes the kernel kill it when the thread that started it exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
