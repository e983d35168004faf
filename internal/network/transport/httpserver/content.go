package httpserver

import (
	"io"
	"net/http"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// ServeContent is http.ServeContent, whose failures have the form of WriteError. They keep their status.
func ServeContent(writer http.ResponseWriter, request *http.Request, name string, content io.ReadSeeker) {
	http.ServeContent(&contentWriter{ResponseWriter: writer}, request, name, time.Time{}, content)
}

type contentWriter struct {
	http.ResponseWriter
	hasFailed bool
}

func (w *contentWriter) WriteHeader(status int) {
	if w.hasFailed = status >= http.StatusBadRequest; !w.hasFailed {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	code := protocol.CodeInvalidValue
	if status >= http.StatusInternalServerError {
		code = protocol.CodeInternal
	}
	w.Header().Del("Etag")
	w.Header().Del("Content-Encoding")
	writeErrorBody(w.ResponseWriter, status, protocol.Error{Code: code, Message: http.StatusText(status)})
}

// Write drops the text of a failure.
func (w *contentWriter) Write(data []byte) (int, error) {
	if w.hasFailed {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}
