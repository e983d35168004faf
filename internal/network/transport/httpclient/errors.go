package httpclient

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ResponseError is a response with a status other than 2xx. It wraps a *protocol.Error,
// which is the unverified claim of the server.
type ResponseError struct {
	Status int
	cause  protocol.Error
	// RetryDelay is zero unless a refused handshake has named one.
	RetryDelay time.Duration
}

func (e *ResponseError) Error() string { return fmt.Sprintf("%s: %s", e.cause.Code, e.cause.Message) }

func (e *ResponseError) Unwrap() error { return &e.cause }

// parseResponseError takes the error from the JSON body, else from the header, which is all
// that a HEAD response has, else from the status, as for a static mirror or a proxy.
func parseResponseError(response *http.Response) *ResponseError {
	var cause protocol.Error
	if body, err := ReadLimited(response.Body, httpapi.MaxProofSize); err != nil || json.Unmarshal(body, &cause) != nil {
		cause = protocol.Error{}
	}
	code := cmp.Or(string(cause.Code), response.Header.Get(httpapi.HeaderErrorCode))
	if code == "" || len(code) > maxErrorCodeSize || strings.Trim(code, "abcdefghijklmnopqrstuvwxyz_") != "" {
		code = string(inferErrorCode(response.StatusCode))
	}
	message := cmp.Or(cause.Message, response.Header.Get(httpapi.HeaderErrorMessage), fmt.Sprintf("HTTP status %d", response.StatusCode))
	return &ResponseError{
		Status: response.StatusCode,
		cause:  protocol.Error{Code: protocol.ErrorCode(code), Message: transport.SanitizeText(message)},
	}
}

func inferErrorCode(status int) protocol.ErrorCode {
	for _, code := range []protocol.ErrorCode{
		protocol.CodeForbidden, protocol.CodeNotFound, protocol.CodeExpired, protocol.CodeTooLarge,
		protocol.CodeRateLimited, protocol.CodeOverloaded,
	} {
		if httpapi.GetHTTPStatus(code) == status {
			return code
		}
	}
	return protocol.CodeInternal
}
