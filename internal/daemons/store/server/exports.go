package server

import (
	"io"
	"math"
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

func (h QueryHandlers) serveRoundsCSV(writer http.ResponseWriter, request *http.Request, task protocol.TaskName) error {
	length, err := httpserver.ParseQueryUint(request, "length", math.MaxUint64)
	if err != nil {
		return err
	}
	return serveCSV(writer, request, func(body io.Writer) error { return h.Service.WriteRounds(request.Context(), task, body, length) })
}

func (h QueryHandlers) serveFaultsCSV(writer http.ResponseWriter, request *http.Request, task protocol.TaskName) error {
	minMissedCount, err := httpserver.ParseQueryUint(request, "min_missed", query.DefaultMinMissedCount)
	if err != nil {
		return err
	}
	return serveCSV(writer, request, func(body io.Writer) error {
		return h.Service.WriteFaultyUnits(request.Context(), task, body, minMissedCount)
	})
}

// serveCSV aborts the connection if writeRows fails after its first byte, so that a truncated file
// never looks complete.
func serveCSV(writer http.ResponseWriter, request *http.Request, writeRows func(io.Writer) error) error {
	body := &csvBody{writer: writer, request: request}
	err := writeRows(body)
	if err != nil && body.hasStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}

// csvBody sets the headers of a download at its first write.
type csvBody struct {
	writer     http.ResponseWriter
	request    *http.Request
	hasStarted bool
}

func (b *csvBody) Write(data []byte) (int, error) {
	if header := b.writer.Header(); !b.hasStarted {
		b.hasStarted = true
		header.Set("Content-Type", "text/csv; charset=utf-8")
		header.Set("Content-Disposition", "attachment")
		header.Set("Cache-Control", httpserver.CacheOneSecond)
	}
	defer httpserver.TrackResponseBuffer(b.request, data)()
	return b.writer.Write(data)
}
