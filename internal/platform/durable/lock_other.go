//go:build !linux

package durable

import "golang.org/x/sys/unix"

// lockCommand takes a lock that excludes other processes.
const lockCommand = unix.F_SETLK
