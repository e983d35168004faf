package server

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// pacedMux implements transport.Mux. A handler gets no other writer than a pacedWriter, so no
// response bypasses the pacer.
type pacedMux struct {
	routes *http.ServeMux
	pacer  *pacing.Pacer
}

func (m pacedMux) Handle(pattern string, class flow.Class, handler transport.HandlerFunc) {
	m.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		paced := &pacedWriter{ResponseWriter: writer, request: request, pacer: m.pacer, class: class, status: http.StatusOK}
		defer paced.closeTransfer()
		handler.ServeHTTP(paced, request)
		if !paced.isHijacked {
			_ = paced.sendHeader(0) // The client has disconnected, or has received the error.
		}
	})
}

// setTrafficClass replaces the class of a route for one response, before its first byte.
func setTrafficClass(writer http.ResponseWriter, class flow.Class) {
	if paced, isPaced := writer.(*pacedWriter); isPaced {
		paced.class = class
	}
}

// pacedWriter holds back the header until the first bytes of the body are granted, so a client
// can tell a wait for its turn from a slow transfer.
type pacedWriter struct {
	http.ResponseWriter
	request *http.Request
	pacer   *pacing.Pacer
	class   flow.Class
	status  int
	// transfer is nil until sendHeader, whose result is headerErr.
	transfer   *pacing.Transfer
	headerErr  error
	isHijacked bool
}

func (w *pacedWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		w.ResponseWriter.WriteHeader(status)
	} else {
		w.status = status
	}
}

// sendHeader waits, once, until the header and bodySize bytes may be sent.
func (w *pacedWriter) sendHeader(bodySize int) error {
	if w.transfer != nil {
		return w.headerErr
	}
	ctx := w.request.Context()
	spec := flow.TransferSpec{Class: w.class, DepotIndex: flow.Public, Address: transport.ParseAddressPrefix(w.request.RemoteAddr)}
	if depotIndex, isDepot := peers.FindCallerDepot(ctx); isDepot {
		spec.DepotIndex = depotIndex
	}
	var err error
	if bodySize == 0 || w.status >= http.StatusMultipleChoices {
		spec.Class, spec.Size = flow.ClassControl, responseHeaderSize
	} else if spec.Size, err = strconv.Atoi(w.Header().Get("Content-Length")); err != nil {
		spec.Size = unknownResponseSize
	}
	// A sampled unit that signs its request waits at several depots, and the others at only one.
	isSampledUnit := spec.Class == flow.ClassDownload && w.request.Header.Get(httpapi.HeaderSampledUnit) != ""
	if isSampledUnit {
		firstIndex, _ := transport.ParseQueryUint(w.request, httpapi.QuerySegment, 0) // The handler has checked it.
		spec.IsResumed = firstIndex > 0
	}
	if spec.DepotIndex == flow.Public && spec.Class != flow.ClassControl && !isSampledUnit {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, queueTimeout, errQueueTimeout)
		defer cancel()
	}
	w.transfer = w.pacer.OpenTransfer(spec)
	// The error of the handler is as small as that of the wait, and says more.
	if err = w.transfer.WaitForWrite(ctx, responseHeaderSize+bodySize); err == nil || w.status >= http.StatusBadRequest {
		w.ResponseWriter.WriteHeader(w.status)
		return nil
	}
	w.headerErr = err
	w.Header().Del("Content-Range")
	w.Header().Del("Etag")
	transport.WriteError(w.ResponseWriter, w.headerErr)
	return w.headerErr
}

var errQueueTimeout = protocol.Errorf(protocol.CodeOverloaded, "link of the store was busy for %s; try another depot", queueTimeout)

func (w *pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for part := range slices.Chunk(data, flow.MaxWriteSize) {
		if w.transfer == nil || w.headerErr != nil {
			err = w.sendHeader(len(part))
		} else {
			err = w.transfer.WaitForWrite(w.request.Context(), len(part))
		}
		if err != nil {
			return writtenSize, err
		}
		size, err := w.ResponseWriter.Write(part)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// FlushError serves http.ResponseController. It sends no header without a body.
func (w *pacedWriter) FlushError() error {
	if w.transfer == nil {
		return nil
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Hijack serves transport.ParkRequest, whose later response gets a pacedWriter of its own.
func (w *pacedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	w.isHijacked = err == nil
	return connection, buffers, err
}

func (w *pacedWriter) closeTransfer() {
	if w.transfer != nil {
		w.transfer.Close()
	}
}
