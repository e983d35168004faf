// Package cmdutil holds what all commands share: exit codes, arguments, files, output and the client of a reader.
package cmdutil

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// Exit codes. They are part of the public interface.
const (
	ExitSuccess     = 0
	ExitFailure     = 1
	ExitUsage       = 2
	ExitUnavailable = 3
	ExitExpired     = 4
)

// usageError is an error in the flags or arguments of a command.
type usageError struct{ error }

func (e *usageError) Unwrap() error { return e.error }

// NewUsageError returns a formatted error that results in ExitUsage.
func NewUsageError(format string, arguments ...any) error {
	return &usageError{fmt.Errorf(format, arguments...)}
}

// MarkUsageError makes err, which may be nil, result in ExitUsage.
func MarkUsageError(err error) error {
	if err == nil {
		return nil
	}
	return &usageError{err}
}

// GetExitCode returns the exit code of a command that failed with err. The classes of the
// client come before protocol codes, because a hostile source chooses the codes that it sends.
func GetExitCode(err error) int {
	_, isUsage := errors.AsType[*usageError](err)
	switch code := protocol.GetErrorCode(err); {
	case isUsage, errors.Is(err, audit.ErrInvalidOptions), errors.Is(err, devnet.ErrInvalidDirectory),
		errors.Is(err, archive.ErrUnusable):
		return ExitUsage
	case errors.Is(err, client.ErrVerification):
		return ExitFailure
	case errors.Is(err, client.ErrExpired):
		return ExitExpired
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded),
		errors.Is(err, archive.ErrUnreachable):
		return ExitUnavailable
	case code == protocol.CodeNotFound: // A flag names a task that the verified ledger lacks.
		return ExitUsage
	case code == protocol.CodeExpired:
		return ExitExpired
	case code.IsRetryable():
		return ExitUnavailable
	default:
		return ExitFailure
	}
}
