package protocol

import (
	"errors"
	"fmt"
)

// ErrorCode identifies why a value or request was refused. Codes are part of the
// public HTTP API.
type ErrorCode string

// Codes of permanent errors: the same request fails again.
const (
	CodeMalformed          ErrorCode = "malformed"
	CodeUnsupportedVersion ErrorCode = "unsupported_version"
	CodeTooLarge           ErrorCode = "too_large"
	CodeInvalidSignature   ErrorCode = "invalid_signature"
	CodeInvalidProof       ErrorCode = "invalid_proof"
	CodeInvalidBlock       ErrorCode = "invalid_block"
	CodeInvalidValue       ErrorCode = "invalid_value"
	CodeUnknownUnit        ErrorCode = "unknown_unit"
	CodeRevokedUnit        ErrorCode = "revoked_unit"
	CodeNotSampled         ErrorCode = "not_sampled"
	CodeRoundClosed        ErrorCode = "round_closed"
	CodeUnknownBaseModel   ErrorCode = "unknown_base_model"
	CodeDuplicateUpdate    ErrorCode = "duplicate_update"
	CodeSizeMismatch       ErrorCode = "size_mismatch"
	CodeHashMismatch       ErrorCode = "hash_mismatch"
	CodeNoQuorum           ErrorCode = "insufficient_signatures"
	CodeProposalReplayed   ErrorCode = "proposal_replayed"
	CodeProposalExpired    ErrorCode = "proposal_expired"
	CodeProposalOutOfOrder ErrorCode = "proposal_out_of_order"
	CodeForbidden          ErrorCode = "forbidden"
	CodeNotFound           ErrorCode = "not_found"
	CodeExpired            ErrorCode = "expired"
)

// Codes of retryable errors: the request may succeed later or at another depot.
const (
	CodeRoundNotOpen    ErrorCode = "round_not_open"
	CodeNotYetAvailable ErrorCode = "not_yet_available"
	CodeOffsetMismatch  ErrorCode = "offset_mismatch"
	CodeTruncated       ErrorCode = "truncated"
	CodeOverloaded      ErrorCode = "overloaded"
	CodeRateLimited     ErrorCode = "rate_limited"
	CodeDiskFull        ErrorCode = "disk_full"
	CodeInternal        ErrorCode = "internal"
)

// IsRetryable reports whether a request that failed with code may succeed later.
func (code ErrorCode) IsRetryable() bool {
	switch code {
	case CodeRoundNotOpen, CodeNotYetAvailable, CodeOffsetMismatch, CodeTruncated,
		CodeOverloaded, CodeRateLimited, CodeDiskFull, CodeInternal:
		return true
	default:
		return false
	}
}

// Error is a refusal with a machine-readable code. It is also the JSON body of a
// failed HTTP request.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with code and a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetErrorCode returns the code of the first *Error in the tree of err, or "".
func GetErrorCode(err error) ErrorCode {
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed.Code
	}
	return ""
}
