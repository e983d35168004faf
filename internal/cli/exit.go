package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// Exit codes. They are part of the public interface.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitUnavailable = 3
	exitExpired     = 4
)

// usageError is an error in the flags or arguments of a command.
type usageError struct{ error }

func (e *usageError) Unwrap() error { return e.error }

// newUsageError returns a formatted error that results in exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &usageError{fmt.Errorf(format, arguments...)}
}

// getExitCode returns the exit code of a command that failed with err.
func getExitCode(err error) int {
	if _, isUsage := errors.AsType[*usageError](err); isUsage {
		return exitUsage
	}
	code := protocol.GetErrorCode(err)
	switch {
	case code == protocol.CodeExpired:
		return exitExpired
	case code.IsRetryable(), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	default:
		return exitFailure
	}
}
