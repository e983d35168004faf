package httpserver

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// Values of the Cache-Control header.
const (
	CacheImmutable = "public, max-age=31536000, immutable"
	CacheOneSecond = "public, max-age=1"
	CacheNever     = "no-store"
)

// Mux registers the routes of a store. Every route names the share of the link that its
// responses use.
type Mux interface {
	Handle(pattern string, class flow.Class, handler HandlerFunc)
}

// HandlerFunc is a handler that returns its error, before it has written a response.
type HandlerFunc func(http.ResponseWriter, *http.Request) error

// ServeHTTP calls f and passes its error to WriteError. It logs an error without a code.
func (f HandlerFunc) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	err := f(writer, request)
	if err == nil {
		return
	}
	if logger := getRequestState(request).logger; logger != nil && protocol.GetErrorCode(err) == "" && !isInterrupted(err) {
		logger.Error("request failed", "method", request.Method, "path", transport.SanitizeText(request.URL.Path), "error", err)
	}
	// net/http would read a chunked body first, which its client sends only once it is admitted.
	if body := getRequestState(request).body; request.ContentLength < 0 && (body == nil || !errors.Is(body.err, io.EOF)) {
		if body != nil && body.err == nil && !body.hasPayload.Load() && body.controller.EnableFullDuplex() == nil {
			// The connection survives, so the request for the receipt, or a retry, needs no handshake.
			WriteError(writer, err)
			_ = http.NewResponseController(writer).Flush() // waitForEnd reports a closed connection.
			if !body.waitForEnd(request.Context()) {
				panic(http.ErrAbortHandler)
			}
			return
		}
		writer.Header().Set("Connection", "close")
	}
	WriteError(writer, err)
}

// WriteBody writes a complete successful response.
func WriteBody(writer http.ResponseWriter, contentType, cacheControl string, body []byte) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", cacheControl)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body) // The client has disconnected if this fails.
}

// WriteValue writes the canonical encoding of value as a successful response.
func WriteValue(writer http.ResponseWriter, cacheControl string, value any) {
	WriteBody(writer, httpapi.ContentTypeCBOR, cacheControl, protocol.Encode(value))
}

// WriteJSON writes value as a successful JSON response, unless encoding it fails.
func WriteJSON(writer http.ResponseWriter, cacheControl string, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		WriteBody(writer, "application/json", cacheControl, append(body, '\n'))
	}
	return err
}

// ParsePathUint parses the path wildcard name as a decimal integer.
func ParsePathUint(request *http.Request, name string) (uint64, error) {
	return parseUint(name, request.PathValue(name))
}

// ParseQueryUint parses the query parameter name as a decimal integer, or returns
// defaultValue if it is absent.
func ParseQueryUint(request *http.Request, name string, defaultValue uint64) (uint64, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	return parseUint(name, query.Get(name))
}

func parseUint(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, protocol.Errorf(protocol.CodeMalformed, "%s is %.32q, expected an unsigned decimal integer", name, text)
	}
	return value, nil
}

// ParsePathHash parses the path wildcard name as a hash.
func ParsePathHash(request *http.Request, name string) (protocol.Hash, error) {
	return protocol.ParseHash(request.PathValue(name))
}

// ParsePathKey parses the path wildcard name as a public key.
func ParsePathKey(request *http.Request, name string) (protocol.PublicKey, error) {
	return protocol.ParsePublicKey(request.PathValue(name))
}
