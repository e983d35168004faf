package httpclient

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// NewNotFoundError returns the error of a response with status 404, for a layer that answers in place of a server.
func NewNotFoundError(message string) *ResponseError {
	cause := protocol.Error{Code: protocol.CodeNotFound, Message: transport.SanitizeText(message)}
	return &ResponseError{Status: http.StatusNotFound, cause: cause}
}
