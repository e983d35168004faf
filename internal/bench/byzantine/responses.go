package byzantine

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// datagramPath stands for a datagram in selectReadBehavior.
const datagramPath = "datagram"

// selectReadBehavior chooses the behavior for a GET of path, or "" for an honest response.
func (s *store) selectReadBehavior(path string) Behavior {
	choices := []Behavior{SlowSend, Throttle, CorruptResponses, EndlessResponses}
	switch {
	case strings.Contains(path, "/blobs/") && s.isEnabled(Discard):
		return Discard
	case strings.HasSuffix(path, "/attestations"):
		return s.selectBehavior(s.streamCount.Add(1), append(choices, WrongSums)...)
	case strings.HasPrefix(path, "/v1/models/") && (s.isEnabled(ThrottleBarely) || s.isEnabled(StallLast)):
		return s.selectBehavior(s.readCount.Add(1), ThrottleBarely, StallLast) // No unit avoids a timely depot.
	case strings.HasPrefix(path, "/v1/models/"):
		choices = append(choices, StallLate, EndlessQueue)
	case path == datagramPath || path == httpapi.PathHead || strings.HasPrefix(path, "/v1/receipts/"):
		choices = append(choices, StaleResponses, ForgedResponses)
	}
	// Units avoid a depot after a bad read, so one that attacks uploads answers most reads well.
	readCount, honestDivisor := s.readCount.Add(1), uint64(1+len(filterBehaviors(s.conditions.Load().Behaviors, uploadBehaviors...)))
	if readCount%honestDivisor != 0 {
		return ""
	}
	return s.selectBehavior(readCount/honestDivisor, choices...)
}

func (s *store) serveRead(inner http.Handler, writer http.ResponseWriter, request *http.Request) error {
	if request.URL.Query().Has(httpapi.QuerySegmentCount) && s.isEnabled(StallPublication) {
		return s.holdRequest(request, StallPublication)
	}
	behavior := s.selectReadBehavior(request.URL.Path)
	switch behavior {
	case Discard:
		return protocol.Errorf(protocol.CodeNotFound, "store has no replica")
	case StaleResponses, ForgedResponses:
		s.record(behavior)
		return s.serveFalseHead(inner, writer, request, behavior)
	case EndlessResponses:
		if request.Method == http.MethodHead { // net/http discards its body, so no write would ever block or fail.
			return s.holdRequest(request, behavior)
		}
		s.record(behavior)
		chunk := make([]byte, endlessChunkSize)
		for err := error(nil); err == nil; {
			_, err = writer.Write(chunk)
		}
		return nil
	case EndlessQueue:
		return s.holdRequest(request, behavior)
	case SlowSend, Throttle, CorruptResponses, WrongSums, StallLate, ThrottleBarely, StallLast:
		writer = &tamperingWriter{ResponseWriter: writer, store: s, ctx: request.Context(), behavior: behavior}
	default:
	}
	inner.ServeHTTP(writer, request)
	return nil
}

// serveFalseHead serves a stale or forged head, also as the proof that a round has closed.
func (s *store) serveFalseHead(inner http.Handler, writer http.ResponseWriter, request *http.Request, behavior Behavior) error {
	recorder := httptest.NewRecorder()
	inner.ServeHTTP(recorder, httptest.NewRequestWithContext(request.Context(), http.MethodGet, httpapi.PathHead, nil))
	head, err := protocol.Decode[protocol.Head](recorder.Body.Bytes())
	if err != nil {
		return err
	}
	if behavior == StaleResponses {
		s.oldHead.CompareAndSwap(nil, head)
		head = s.oldHead.Load()
	} else if head, err = s.forgeHead(head.Last); err != nil {
		return err
	}
	if request.URL.Path == httpapi.PathHead {
		httpserver.WriteValue(writer, httpserver.CacheNever, head)
	} else {
		httpserver.WriteValue(writer, httpserver.CacheNever, &httpapi.ReceiptResponse{Closed: head})
	}
	return nil
}

// forgeHead returns a head of another log in which the next round is open. Its proofs are valid,
// and so are the signatures of the colluders.
func (s *store) forgeHead(last protocol.HeaderProof) (_ *protocol.Head, err error) {
	last.State.Round.Number++
	last.Header.Height++
	last.Header.State = protocol.HashValue(&last.State)
	var log checkpoint.MemoryLog
	for range last.Header.Height {
		log.Append(protocol.Hash{})
	}
	log.Append(last.Header.ComputeHash())
	forged := log.GetCheckpoint()
	last.Proof, err = checkpoint.ProveInclusion(last.Header.Height, forged.Size, &log)
	signatures := s.forgeQuorum(forged.BuildMessage(s.config.Network.ID))
	return &protocol.Head{Checkpoint: protocol.SignedCheckpoint{Checkpoint: forged, Signatures: signatures}, Last: last}, err
}

// tamperingWriter applies a behavior to the body of a response.
type tamperingWriter struct {
	http.ResponseWriter
	store    *store
	ctx      context.Context
	behavior Behavior
	size     int
}

// Unwrap serves http.ResponseController.
func (w *tamperingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *tamperingWriter) Write(data []byte) (_ int, err error) {
	if len(data) == 0 {
		return w.ResponseWriter.Write(data)
	}
	w.store.record(w.behavior)
	switch w.behavior {
	case SlowSend, Throttle:
		err = w.writeSlowly(data, w.store.getChunkSize(w.behavior))
	case ThrottleBarely:
		rate := min(flow.NewRaceConfig(0).SufficientRate, float64(w.getContentLength())/acceptedDuration.Seconds())
		err = w.writeSlowly(data, computeBarelyChunkSize(rate))
	case StallLate, StallLast:
		stallSize := w.store.getStallSize()
		if w.behavior == StallLast {
			stallSize = w.getContentLength() - 1
		}
		if w.size += len(data); w.size > stallSize {
			return 0, cmp.Or(http.NewResponseController(w.ResponseWriter).Flush(), notify.WaitForChannel[any](w.ctx, nil))
		}
		_, err = w.ResponseWriter.Write(data)
	case WrongSums:
		_, err = w.ResponseWriter.Write(w.store.falsifyAttestations(data))
	default:
		corrupt := slices.Clone(data)
		corrupt[len(corrupt)/2] ^= 1
		_, err = w.ResponseWriter.Write(corrupt)
	}
	return len(data), err
}

// getContentLength returns the size of a blob if the response has no length.
func (w *tamperingWriter) getContentLength() int {
	if size, err := strconv.Atoi(w.Header().Get("Content-Length")); err == nil {
		return size
	}
	return w.store.config.Config.Schema.GetBlobSize()
}

func computeBarelyChunkSize(acceptedRate float64) int {
	return 1 + int(barelyFactor*acceptedRate*slowInterval.Seconds())
}

func (w *tamperingWriter) writeSlowly(data []byte, chunkSize int) error {
	for chunk := range slices.Chunk(data, chunkSize) {
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return err
		}
		if err := http.NewResponseController(w.ResponseWriter).Flush(); err != nil {
			return err
		}
		if err := notify.WaitForDuration(w.ctx, computeDelay(len(chunk), chunkSize)); err != nil {
			return err
		}
	}
	return nil
}

// falsifyAttestations replaces each attestation in frames with a validly signed one of a wrong
// hash. All colluders derive the same wrong hash. Other data stays as it is.
func (s *store) falsifyAttestations(frames []byte) (falsified []byte) {
	for reader := bytes.NewReader(frames); reader.Len() > 0; {
		frame, err := protocol.ReadFrame(reader, len(frames))
		if err != nil {
			return frames
		}
		attestation, err := protocol.Decode[sumexchange.Attestation](frame)
		if err != nil {
			return frames
		}
		if attestation.Sum != nil {
			attestation.Sum.Hash[0] ^= 1
		} else {
			attestation.Model.Model.Model[0] ^= 1
		}
		attestation.Signature = s.config.StoreKey.Sign(attestation.BuildMessage(s.config.Network.ID))
		falsified = protocol.AppendFrame(falsified, protocol.Encode(attestation))
	}
	return falsified
}

// getStallSize returns the bytes after which a transfer with StallLate stops.
func (s *store) getStallSize() int {
	return int(lateStallFraction * float64(s.config.Config.Schema.GetBlobSize()))
}

// getChunkSize returns the bytes that a transfer with behavior moves per slowInterval.
func (s *store) getChunkSize(behavior Behavior) int {
	if behavior != Throttle {
		return slowChunkSize
	}
	config := s.config.Config
	return 1 + int(float64(config.Schema.GetBlobSize())*throttleDivisor*slowInterval.Seconds()/config.Parameters.RoundPeriod.ToDuration().Seconds())
}

func computeDelay(size, chunkSize int) time.Duration {
	return slowInterval * time.Duration(size) / time.Duration(chunkSize)
}

// slowBody is a request body that is read at the rate of a slow transfer.
type slowBody struct {
	io.ReadCloser
	ctx       context.Context
	chunkSize int
	// fastSize bytes are read at full speed first.
	fastSize int
}

func (s *store) newSlowBody(request *http.Request, behavior Behavior) *slowBody {
	body := &slowBody{ReadCloser: request.Body, ctx: request.Context(), chunkSize: s.getChunkSize(behavior)}
	switch behavior {
	case StallLate:
		body.fastSize = s.getStallSize()
	case StallLast:
		body.fastSize = s.config.Config.Schema.GetBlobSize() - 1
	case ThrottleBarely:
		body.chunkSize = computeBarelyChunkSize(flow.SufficientUploadRate)
	default:
	}
	return body
}

func (b *slowBody) Read(buffer []byte) (int, error) {
	if b.fastSize > 0 {
		size, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.fastSize)])
		b.fastSize -= size
		return size, err
	}
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.chunkSize)])
	return size, cmp.Or(err, notify.WaitForDuration(b.ctx, computeDelay(size, b.chunkSize)))
}
