package command

import "syscall"

// newProcessAttributes also ends the program if the unit is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
