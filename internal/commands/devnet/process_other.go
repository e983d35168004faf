//go:build !linux

package devnet

import (
	"syscall"
	"time"
)

// newProcessAttributes gives a child its own process group, so that Ctrl-C reaches only
// the launcher. Only Linux can also kill the child when the launcher is killed.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// setTimerSlack has an effect only on Linux.
func setTimerSlack(time.Duration) {}
