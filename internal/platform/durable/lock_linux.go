package durable

import "golang.org/x/sys/unix"

// lockCommand takes a lock that also excludes other descriptors of this process.
const lockCommand = unix.F_OFD_SETLK
