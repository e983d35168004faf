package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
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

// markUsageError makes err, which may be nil, result in exitUsage.
func markUsageError(err error) error {
	if err == nil {
		return nil
	}
	return &usageError{err}
}

// getExitCode returns the exit code of a command that failed with err. The classes of the
// client come before protocol codes, because a hostile source chooses the codes that it sends.
func getExitCode(err error) int {
	_, isUsage := errors.AsType[*usageError](err)
	switch code := protocol.GetErrorCode(err); {
	case isUsage, errors.Is(err, audit.ErrInvalidOptions), errors.Is(err, devnet.ErrInvalidDirectory):
		return exitUsage
	case errors.Is(err, client.ErrVerification):
		return exitFailure
	case errors.Is(err, client.ErrExpired):
		return exitExpired
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	case code == protocol.CodeNotFound: // A flag names a task that the verified ledger lacks.
		return exitUsage
	case code == protocol.CodeExpired:
		return exitExpired
	case code.IsRetryable():
		return exitUnavailable
	default:
		return exitFailure
	}
}
