package client

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// ModelFile identifies a model, one of its copies or its optimizer state.
type ModelFile struct {
	// Hash is a field of the protocol.ModelHashes of a verified summary or state.
	Hash protocol.Hash
	// Round is the number of that summary or state, which determines when the file expires.
	Round uint64
	// Config is the hash of the Config object whose schema limits the size of the file.
	Config protocol.Hash
	// IsUrgent asks stores to serve the file before those of units that are not training.
	IsUrgent bool
	// Variant is the number of a dithered copy, and otherwise zero.
	Variant protocol.CopyVariant
	// Base, unless nil, is another copy, from which stores send a patch if they can.
	Base PatchBase
	// Partial, unless nil, lets GetModel continue an interrupted call. DownloadModel with a destination ignores it.
	Partial *PartialDownload

	// isPrefetch is set by SelectPrefetchFile.
	isPrefetch bool
	// task is set by the methods of a Task and of its views.
	task protocol.TaskName
}

// GetModel returns the verified content of file.
func (c *Client) GetModel(ctx context.Context, file ModelFile) ([]byte, error) {
	partial := cmp.Or(file.Partial, &PartialDownload{})
	size, err := c.downloadModel(ctx, file, &partial.content, partial)
	content := partial.content
	if partial.transfer == nil {
		partial.content = nil
	}
	if err != nil {
		return nil, err
	}
	return content[:size], nil
}

// DownloadModel writes file to destination and returns its size. Only after a success are the
// first size bytes verified; a corrupt source may have left more, which the caller truncates.
// If destination is nil, the content is verified and discarded.
func (c *Client) DownloadModel(ctx context.Context, file ModelFile, destination io.WriterAt) (size int64, err error) {
	if destination != nil || file.Partial == nil {
		file.Partial = &PartialDownload{}
	}
	return c.downloadModel(ctx, file, destination, file.Partial)
}

func (c *Client) downloadModel(ctx context.Context, file ModelFile, destination io.WriterAt, partial *PartialDownload) (size int64, err error) {
	config, err := c.GetConfig(ctx, file.Config)
	if err != nil {
		return 0, err
	}
	modelSize, quantizedSize, maxOptimizerSize := aggregate.GetFileSizes(&config.Schema)
	if c.unitKey != nil {
		maxOptimizerSize = 0 // A unit needs no second moments, and pays for what a hostile source sends.
	}
	file.Base = convertBase(file.Base, file.Variant)
	partial.selectFile(file, &config.Schema, c.GetView(), destination == nil)
	transfer := &download{
		client:       c,
		path:         httpapi.FormatModelPath(file.Hash),
		expectedHash: file.Hash,
		maxSize:      int64(max(modelSize, quantizedSize, maxOptimizerSize)),
		destination:  destination,
		base:         file.Base,
		prefix:       partial.prefix,
	}
	if file.Variant != protocol.PlainCopy {
		transfer.maxSize = int64(quantizedSize + aggregate.DitheredTrailerSize)
	}
	if file.IsUrgent {
		transfer.urgentRound = file.Round
	} else if file.isPrefetch {
		transfer.prefetchRound = file.Round + 1
	}
	hasBase := file.Base != nil || transfer.prefix.base != nil
	if view := c.GetView(); view != nil {
		transfer.hasPriority = file.IsUrgent || file.Hash == view.GetRound().BaseModel.Model
		// Mirrors may serve only plain files, as do the stores of release 0.1, which a reader can still audit.
		mayLackSegments := len(c.sources.mirrors) > 0 || c.unitKey == nil && view.GetState().Version == protocol.Version1
		transfer.hasSegments = !mayLackSegments || hasBase
		if model := findModelInUse(view.GetState(), file.Hash); model != nil && file.Hash == model.Quantized {
			transfer.maxSize = int64(quantizedSize) // Each hostile source can waste maxSize bytes of cellular data.
		}
	}
	if c.SelectTask(file.task).downloadInStripes(ctx, transfer, &config.Schema) {
		partial.recordTransfer(transfer, nil)
		c.emitEvent(transfer.lastSource, Event{Kind: EventModel, Round: file.Round, Hash: file.Hash})
		return transfer.size, nil
	}
	partial.resumeTransfer(transfer)
	isExpired := c.SelectTask(file.task).newExpiryCheck(ctx, file.Round, file.Hash)
	if file.isPrefetch {
		err = transfer.runPrefetch(ctx, file.Variant, isExpired)
	} else {
		err = transfer.run(ctx, c.listSourcesForRound(file.Round), isExpired)
	}
	partial.recordTransfer(transfer, err)
	// A static mirror has no patches, and a base may have been built for another schema.
	if hasBase && errors.Is(err, ErrVerification) && !isFatal(err) {
		file.Base = nil
		return c.downloadModel(ctx, file, destination, partial)
	} else if err != nil {
		return 0, err
	}
	c.emitEvent(transfer.lastSource, Event{Kind: EventModel, Round: file.Round, Hash: file.Hash})
	return transfer.size, nil
}

// newExpiryCheck returns whether a state of the network shows the file with hash, of the model after round, as expired.
func (t *Task) newExpiryCheck(ctx context.Context, round uint64, hash protocol.Hash) func(*protocol.State) bool {
	return func(state *protocol.State) bool {
		state, err := state.LoadTask(t.name, t.NewObjectSource(ctx))
		return err == nil && round < state.ModelsRetainedFrom && findModelInUse(state, hash) == nil
	}
}
