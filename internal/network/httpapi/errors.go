package httpapi

import "github.com/ciderlane/fedledger/protocol"

// GetHTTPStatus returns the HTTP status of a response that fails with code. The numbers
// are literal because this package does not import net/http.
func GetHTTPStatus(code protocol.ErrorCode) int {
	switch code {
	case protocol.CodeInvalidSignature, protocol.CodeNoQuorum, protocol.CodeUnknownUnit,
		protocol.CodeRevokedUnit, protocol.CodeNotSampled, protocol.CodeForbidden:
		return 403
	case protocol.CodeNotFound:
		return 404
	case protocol.CodeRoundClosed, protocol.CodeUnknownBaseModel, protocol.CodeDuplicateUpdate,
		protocol.CodeOffsetMismatch, protocol.CodeProposalReplayed, protocol.CodeProposalExpired,
		protocol.CodeProposalOutOfOrder:
		return 409
	case protocol.CodeExpired:
		return 410
	case protocol.CodeTooLarge:
		return 413
	case protocol.CodeRateLimited:
		return 429
	case protocol.CodeInternal, "":
		return 500
	case protocol.CodeRoundNotOpen, protocol.CodeNotYetAvailable, protocol.CodeOverloaded:
		return 503
	case protocol.CodeDiskFull:
		return 507
	default:
		return 400
	}
}
