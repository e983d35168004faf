package client

import (
	"context"
	"io"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// stripesPerDepot requests to each of five depots fill 200 Mbit/s at 0.1% loss.
const stripesPerDepot = 6

// downloadInStripes reports whether it has completed transfer from all depots at once. It applies
// to the float32 files of a model in use or just published, whose sizes are known, and never to a unit: the
// handshakes would cost cellular data, and a fleet would multiply the connections of every store.
// After a failure, the caller's download from one source at a time finds the precise error.
func (t *Task) downloadInStripes(ctx context.Context, transfer *download, schema *protocol.Schema) bool {
	c := t.Client
	if !transfer.hasSegments || c.unitKey != nil {
		return false
	}
	view, err := t.LoadView(ctx, c.GetView())
	if err != nil {
		return false
	}
	model, limits := findModelInUse(view.GetState(), transfer.expectedHash), c.newTimeouts()
	if last := view.LastSummary; last != nil && last.Model.Model == transfer.expectedHash {
		model = &last.Model // After a replacement or rollback, the next round does not use the latest result.
	}
	if model == nil || transfer.expectedHash == model.Quantized {
		return false
	}
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	file := hedge.StripedFile[source]{
		Hash: transfer.expectedHash, Size: modelSize, RequestsPerSource: stripesPerDepot,
		ReadFrames: func(ctx context.Context, store source, query string, frames []byte) error {
			return c.streamResponse(ctx, store, limits, httpclient.Request{Path: transfer.path + query}, func(_ *http.Response, body io.Reader) error {
				_, err := io.ReadFull(body, frames)
				return err
			})
		},
		OnCorruption: func(store source, err error) { _ = c.recordFailure(store, markInvalid(err)) },
	}
	if transfer.expectedHash == model.Optimizer {
		file.Size = aggregate.GetOptimizerSize(schema, model.HasSecondMoments)
	}
	for _, store := range c.sources.listForRead() {
		if !slices.ContainsFunc(file.Sources, store.hasGroupOf) {
			file.Sources = append(file.Sources, store)
		}
	}
	if file.Size <= hedge.PieceSize || file.Download(ctx, transfer.storeData) != nil {
		return false
	}
	transfer.lastSource, transfer.size = file.Sources[0], int64(file.Size)
	return true
}
