package cmdutil

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestGetExitCode(t *testing.T) {
	for err, expected := range map[error]int{
		errors.New("untyped"): ExitFailure,
		protocol.Errorf(protocol.CodeHashMismatch, "hash differs"): ExitFailure,
		NewUsageError("flag is missing"):                           ExitUsage,
		protocol.Errorf(protocol.CodeNotYetAvailable, "too early"): ExitUnavailable,
		context.Canceled: ExitUnavailable,
		protocol.Errorf(protocol.CodeExpired, "round expired"): ExitExpired,
	} {
		if actual := GetExitCode(fmt.Errorf("wrapped: %w", err)); actual != expected {
			t.Errorf("exit code of %q is %d, expected %d", err, actual, expected)
		}
	}
}
