package transport

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// ResponseError is a response with a status other than 2xx. It wraps a *protocol.Error,
// which is the unverified claim of the server.
type ResponseError struct {
	Status int
	cause  protocol.Error
	// retryDelay is zero unless a refused handshake has named one.
	retryDelay time.Duration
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
		cause:  protocol.Error{Code: protocol.ErrorCode(code), Message: SanitizeText(message)},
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

// SanitizeText makes remote text safe for a terminal, a log line or a header: it truncates
// the text, and replaces invalid UTF-8 and each unprintable character with a question mark.
func SanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if character == unicode.ReplacementChar || !unicode.IsPrint(character) {
			return '?'
		}
		return character
	}, text[:min(len(text), maxErrorMessageSize)])
}

// WriteError writes the response of a failed request. An error without a code is reported
// as protocol.CodeInternal without its text, which may name local paths.
func WriteError(writer http.ResponseWriter, err error) {
	body := protocol.Error{Code: protocol.GetErrorCode(err), Message: SanitizeText(err.Error())}
	switch {
	case body.Code != "":
	case isInterrupted(err):
		body = protocol.Error{Code: protocol.CodeNotYetAvailable, Message: "request was interrupted"}
	default:
		body = protocol.Error{Code: protocol.CodeInternal, Message: "internal error; see the log of the server"}
	}
	writeErrorBody(writer, httpapi.GetHTTPStatus(body.Code), body)
}

func writeErrorBody(writer http.ResponseWriter, status int, body protocol.Error) {
	encoded, _ := json.Marshal(body) // Two strings always encode.
	header := writer.Header()
	header.Set("Content-Length", strconv.Itoa(len(encoded)+1))
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", CacheNever)
	header.Set(httpapi.HeaderErrorCode, string(body.Code))
	header.Set(httpapi.HeaderErrorMessage, body.Message)
	writer.WriteHeader(status)
	_, _ = writer.Write(append(encoded, '\n')) // The client has disconnected if this fails.
}

// isInterrupted reports whether err is caused by the client's connection or by shutdown.
func isInterrupted(err error) bool {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError || errors.Is(err, ErrStalled) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}
