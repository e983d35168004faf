package httpserver

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// WriteError writes the response of a failed request. An error without a code is reported
// as protocol.CodeInternal without its text, which may name local paths.
func WriteError(writer http.ResponseWriter, err error) {
	body := protocol.Error{Code: protocol.GetErrorCode(err), Message: transport.SanitizeText(err.Error())}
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
	return isNetworkError || errors.Is(err, transport.ErrStalled) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}
