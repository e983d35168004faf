package server

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// maxCachedCopies covers the copies of the base model, the released model and the candidate.
const maxCachedCopies = 3 * (1 + protocol.DitheredCopyCount)

// usedCopy is a copy that units download now. A dithered one is not on disk: the store derives it
// from source, the hash of the 8-bit copy.
type usedCopy struct {
	hash, source, config protocol.Hash
	variant              protocol.CopyVariant
}

// findUsedCopy looks hash up among the copies of the base model, the released model and the candidate.
func findUsedCopy(state *protocol.State, hash protocol.Hash) (usedCopy, bool) {
	for _, used := range slices.Backward(append(state.Release.ListModels(), protocol.RoundModel{Model: state.Round.BaseModel, Config: state.Config})) {
		if variant, isFound := used.Model.FindCopyVariant(hash); isFound {
			return usedCopy{hash: hash, source: used.Model.Quantized, config: used.Config, variant: variant}, true
		}
	}
	return usedCopy{hash: hash, source: hash}, false
}

// waitForFile returns nil once the store can serve hash. A reader may have seen the summary before
// this store, or before it has the file.
func (h *ModelHandlers) waitForFile(ctx context.Context, hash protocol.Hash) error {
	used, _ := findUsedCopy(&h.Mirror.GetSnapshot().State, hash)
	if h.Models.HasFile(used.source) {
		return nil
	} else if err := h.explainMissingFile(used.source); protocol.GetErrorCode(err) == protocol.CodeExpired {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, modelWaitTimeout)
	defer cancel()
	untilDithered, stopWaiting := context.WithCancel(ctx)
	go func() {
		defer stopWaiting()
		_, _ = h.Mirror.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool { // It fails only with ctx.
			latest, _ := findUsedCopy(&snapshot.State, hash)
			return latest.variant != protocol.PlainCopy
		})
	}()
	_ = h.Models.WaitForPresence(untilDithered, hash, true) // The next wait reports a timeout.
	used, _ = findUsedCopy(&h.Mirror.GetSnapshot().State, hash)
	if h.Models.WaitForPresence(ctx, used.source, true) != nil {
		return h.explainMissingFile(used.source)
	}
	return nil
}

// loadCopy returns the schema and the verified content of used, which all requests share.
func (h *ModelHandlers) loadCopy(ctx context.Context, used usedCopy) (loadedCopy, error) {
	loaded, err := h.copies.getValue(ctx, used, maxCachedCopies, func() (loadedCopy, error) {
		config, err := ledgerdb.LoadObject[protocol.Config](h.Mirror.GetDB(), used.config)
		if err != nil {
			return loadedCopy{}, err
		}
		content, err := h.readCopy(nil, &config.Schema, used.source, used.variant)
		return newLoadedCopy(&config.Schema, content), err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = h.explainMissingFile(used.source)
	}
	return loaded, err
}

type loadedCopy struct {
	*transport.CachedBuffer
	schema  *protocol.Schema
	content []byte
}

func newLoadedCopy(schema *protocol.Schema, content []byte) loadedCopy {
	return loadedCopy{transport.NewCachedBuffer(len(content)), schema, content}
}

// readCopy overwrites buffer with a variant of the 8-bit copy that has the hash source.
func (h *ModelHandlers) readCopy(buffer []byte, schema *protocol.Schema, source protocol.Hash, variant protocol.CopyVariant) ([]byte, error) {
	_, size, _ := aggregate.GetFileSizes(schema)
	buffer = slices.Grow(buffer[:0], size+aggregate.DitheredTrailerSize)[:size]
	if err := h.Models.ReadFileInto(source, buffer); err != nil {
		return nil, err
	}
	return aggregate.DitherCopy(schema, buffer, source, variant), nil
}
