package mockstore

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Fault answers a request in place of the honest handler, which it may call.
type Fault func(writer http.ResponseWriter, request *http.Request, honest http.Handler)

// RestrictTo applies f only to the paths with prefix.
func (f Fault) RestrictTo(prefix string) Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasPrefix(request.URL.Path, prefix) {
			f(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}
}

// RefuseWith answers every request with code.
func RefuseWith(code protocol.ErrorCode) Fault {
	return func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		httpserver.HandlerFunc(func(http.ResponseWriter, *http.Request) error { return protocol.Errorf(code, "mock refusal") }).ServeHTTP(writer, request)
	}
}

// NeverRespond holds every request until the client cancels it.
func NeverRespond() Fault {
	return func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body) // The server detects a disconnect only after the body.
		<-request.Context().Done()
	}
}

// rewriteResponse passes the body of each honest success to write.
func rewriteResponse(write func(writer http.ResponseWriter, request *http.Request, status int, body []byte)) Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		maps.Copy(writer.Header(), recorder.Header())
		if recorder.Code/100 != 2 || recorder.Body.Len() == 0 {
			writer.WriteHeader(recorder.Code)
			return
		}
		write(writer, request, recorder.Code, recorder.Body.Bytes())
	}
}

// RewriteBody replaces each honest body by the result of change.
func RewriteBody(change func(body []byte) []byte) Fault {
	return rewriteResponse(func(writer http.ResponseWriter, _ *http.Request, status int, body []byte) {
		body = change(body)
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		writer.WriteHeader(status)
		_, _ = writer.Write(body)
	})
}

// RewriteValue lets change modify each honest body, which is a T.
func RewriteValue[T any](change func(*T)) Fault {
	return RewriteBody(func(body []byte) []byte {
		value := testutil.RequireValue(protocol.Decode[T](body))
		change(value)
		return protocol.Encode(value)
	})
}

// CorruptBody flips a bit of the last byte of each body.
func CorruptBody() Fault {
	return RewriteBody(func(body []byte) []byte {
		body[len(body)-1] ^= 1
		return body
	})
}

// InterruptBody sends half of each body, with its first byte XORed with mask, and disconnects.
func InterruptBody(mask byte) Fault {
	return rewriteResponse(func(writer http.ResponseWriter, _ *http.Request, status int, body []byte) {
		body[0] ^= mask
		writer.WriteHeader(status)
		_, _ = writer.Write(body[:len(body)/2])
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
}

// SendEndlessBody answers with status and sends chunkSize bytes every pause, without end.
func SendEndlessBody(status, chunkSize int, pause time.Duration) Fault {
	return func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		writer.WriteHeader(status)
		for err := error(nil); err == nil; err = notify.WaitForDuration(request.Context(), pause) {
			_, _ = writer.Write(make([]byte, chunkSize))
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

// SendSlowly sends each honest body at 100 bytes per second.
func SendSlowly() Fault {
	return rewriteResponse(func(writer http.ResponseWriter, request *http.Request, status int, body []byte) {
		writer.WriteHeader(status)
		for index := 0; index < len(body) && notify.WaitForDuration(request.Context(), 10*time.Millisecond) == nil; index++ {
			_, _ = writer.Write(body[index : index+1])
			_ = http.NewResponseController(writer).Flush()
		}
	})
}

// DiscardUploads acknowledges uploads and keeps nothing.
func DiscardUploads() Fault {
	return Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		httpserver.WriteProgress(writer, &httpapi.UploadProgress{})
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusNoContent)
	}).RestrictTo("/v1/uploads/")
}
