//go:build !linux

package vfs

import "errors"

// PunchHole is supported only on Linux.
func PunchHole(File, int64, int64) error { return errors.ErrUnsupported }
