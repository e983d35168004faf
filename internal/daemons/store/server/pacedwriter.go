package server

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// pacedMux implements httpserver.Mux. A handler gets no other writer than a pacedWriter, so no
// response bypasses the pacer.
type pacedMux struct {
	routes    *http.ServeMux
	pacer     *pacing.Pacer
	admission *admission.Scheduler
}

func (m pacedMux) Handle(pattern string, class flow.Class, handler httpserver.HandlerFunc) {
	m.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		paced := &pacedWriter{ResponseWriter: writer, request: request, mux: m, class: class, status: http.StatusOK}
		paced.queueTimeout = queueTimeout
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

// setUnitDownload gives one response flow.ClassDownload, before its first byte. Its bytes count toward unitSize.
func setUnitDownload(writer http.ResponseWriter, unitSize *atomic.Int64) {
	if paced, isPaced := writer.(*pacedWriter); isPaced {
		paced.class, paced.unitSize = flow.ClassDownload, unitSize
	}
}

// disableQueueTimeout lets a public response wait for the link as long as its client does.
func disableQueueTimeout(writer http.ResponseWriter) {
	if paced, isPaced := writer.(*pacedWriter); isPaced {
		paced.queueTimeout = 0
	}
}

// pacedWriter holds back the header until the first bytes of the body are granted, so a client
// can tell time in the queue from a slow transfer.
type pacedWriter struct {
	http.ResponseWriter
	request *http.Request
	mux     pacedMux
	class   flow.Class
	status  int
	// transfer is nil until the first write is granted, and headerErr is the result of sendHeader.
	transfer                  *pacing.Transfer
	headerErr                 error
	hasSentHeader, isHijacked bool
	// queueTimeout, unless zero, limits the wait of a public read for its first byte.
	queueTimeout time.Duration
	// unitSize, unless nil, counts the bytes of a unit's downloads. unsentSize of them are returned at the end.
	unitSize   *atomic.Int64
	unsentSize int
	// A prefetch of a unit that has maxEarlierSize bytes already gets flow.ClassBackground.
	maxEarlierSize int
}

func (w *pacedWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		w.ResponseWriter.WriteHeader(status)
	} else {
		w.status = status
	}
}

// waitForLink waits until the link would start a body of size bytes. A handler calls it before it
// spends other resources on a response that may time out in the queue.
func waitForLink(writer http.ResponseWriter, size int) error {
	if paced, isPaced := writer.(*pacedWriter); isPaced {
		return paced.waitForWrite(paced.class, size, flow.MaxWriteSize)
	}
	return nil
}

// chargePartialRead charges a request that omits parts of a body for which the handler loads all size bytes.
func chargePartialRead(request *http.Request, size int) {
	if request.Method == http.MethodHead || request.Header.Get("Range")+request.Header.Get("If-Match")+request.Header.Get("If-None-Match") != "" {
		httpserver.ChargeUnsentBytes(request, size)
	}
}

// waitForWrite waits until writeSize bytes may be sent. The first call opens a transfer of class and totalSize.
func (w *pacedWriter) waitForWrite(class flow.Class, totalSize, writeSize int) error {
	ctx := w.request.Context()
	if w.transfer != nil {
		return w.transfer.WaitForWrite(ctx, writeSize)
	}
	spec := flow.TransferSpec{Class: class, DepotIndex: flow.Public, Address: httpserver.ParseAddressPrefix(w.request.RemoteAddr), Size: totalSize}
	if depotIndex, isDepot := peers.FindCallerDepot(ctx); isDepot {
		spec.DepotIndex = depotIndex
	}
	if w.unitSize != nil && class != flow.ClassControl {
		spec.UnitSize, w.unsentSize = int(w.unitSize.Add(int64(totalSize))), w.unsentSize+totalSize
	}
	if class == flow.ClassPrefetch && spec.UnitSize-totalSize >= w.maxEarlierSize {
		spec.Class, w.class = flow.ClassBackground, flow.ClassBackground
	}
	// A sampled unit waits at several depots, and the others at only one.
	if class == flow.ClassDownload {
		work := flow.WorkDownload
		if firstIndex, _ := httpserver.ParseQueryUint(w.request, httpapi.QuerySegment, 0); firstIndex > 0 { // The handler has checked it.
			work = flow.WorkResumedDownload
		}
		spec.IsPatch = w.Header().Get(httpapi.HeaderPatchBase) != ""
		download := flow.AdmissionRequest{Work: work, Link: w.mux.pacer, Spec: spec}
		if err := w.mux.admission.Wait(ctx, download); err != nil {
			return err
		}
	} else if spec.DepotIndex == flow.Public && class != flow.ClassControl && w.queueTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, w.queueTimeout, errQueueTimeout)
		defer cancel()
	}
	transfer := w.mux.pacer.OpenTransfer(spec)
	if err := transfer.WaitForWrite(ctx, writeSize); err != nil {
		transfer.Close()
		return err
	}
	w.transfer = transfer
	return nil
}

// sendHeader waits, once, until the header and bodySize bytes may be sent.
func (w *pacedWriter) sendHeader(bodySize int) error {
	if w.hasSentHeader {
		return w.headerErr
	}
	w.hasSentHeader = true
	class := w.class
	totalSize, err := strconv.Atoi(w.Header().Get("Content-Length"))
	if bodySize == 0 || w.status >= http.StatusMultipleChoices {
		class, totalSize = flow.ClassControl, responseHeaderSize
	} else if err != nil {
		totalSize = unknownResponseSize
	}
	// The error of the handler is as small as that of the wait, and says more.
	if err = w.waitForWrite(class, totalSize, responseHeaderSize+bodySize); err == nil || w.status >= http.StatusBadRequest {
		w.ResponseWriter.WriteHeader(w.status)
		return nil
	}
	w.headerErr = err
	w.Header().Del("Content-Range")
	w.Header().Del("Etag")
	httpserver.WriteError(w.ResponseWriter, w.headerErr)
	return w.headerErr
}

var errQueueTimeout = protocol.Errorf(protocol.CodeOverloaded, "link of the store is busy; try another depot")

func (w *pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for part := range slices.Chunk(data, flow.MaxWriteSize) {
		if w.request.Method == http.MethodHead { // The link must not count bytes that net/http discards.
			err = w.sendHeader(0)
		} else if !w.hasSentHeader || w.headerErr != nil {
			err = w.sendHeader(len(part))
		} else {
			err = w.transfer.WaitForWrite(w.request.Context(), len(part))
		}
		if err != nil {
			return writtenSize, err
		}
		if w.request.Method == http.MethodHead {
			httpserver.ChargeUnsentBytes(w.request, len(part))
		}
		size, err := w.ResponseWriter.Write(part)
		writtenSize, w.unsentSize = writtenSize+size, max(0, w.unsentSize-size)
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// FlushError serves http.ResponseController. It sends no header without a body.
func (w *pacedWriter) FlushError() error {
	if !w.hasSentHeader {
		return nil
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Hijack serves httpserver.ServeStream.
func (w *pacedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	w.isHijacked = err == nil
	return connection, buffers, err
}

func (w *pacedWriter) closeTransfer() {
	if w.transfer != nil {
		w.transfer.Close()
	}
	if w.unitSize != nil {
		w.unitSize.Add(-int64(w.unsentSize))
	}
}
