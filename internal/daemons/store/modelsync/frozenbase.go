package modelsync

import (
	"bufio"
	"context"
	"io"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/protocol"
)

// ListFrozenBase returns the file of the frozen base of schema, or none. No computation waits for it.
func ListFrozenBase(schema *protocol.Schema) []ModelFile {
	if base := schema.FrozenBase; base != nil {
		return []ModelFile{{Hash: base.Hash, Size: int(base.Size), IsFrozenBase: true}}
	}
	return nil
}

func getFrozenBase(snapshot *chain.Snapshot) protocol.Hash {
	return snapshot.Config.Schema.FrozenBase.GetHash()
}

// keepFrozenBase keeps the frozen base of a task on disk. Unlike keepBaseModel it outlasts rounds, as its download may.
func (s *Syncer) keepFrozenBase(ctx context.Context, snapshot *chain.Snapshot) {
	files := ListFrozenBase(&snapshot.Config.Schema)
	for ; files != nil && ctx.Err() == nil; s.waitForLostFile(ctx, files) {
		// Fails only with ctx.
		_ = hedge.RetryUntilSuccess(ctx, s.config.Logger, "fetch the frozen base", func() error {
			if err := s.baseDownloads.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.baseDownloads.Release(1)
			return s.fetchModelFiles(ctx, files, s.config.Peers.GetCommittee().GetMembers())
		})
	}
}

// StoreFrozenBase stores content as the file of base, unless that is intact. It reads no content in that case.
func (s *Syncer) StoreFrozenBase(base *protocol.FrozenBase, content io.Reader) error {
	if s.hasIntactFile(base.Hash) {
		return nil
	}
	reader := bufio.NewReader(content)
	if _, err := reader.Peek(1); err != nil {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store lacks the frozen base %s", base.Hash)
	}
	return s.config.Models.WriteFile(base.Hash, int(base.Size), func(output io.WriterAt) error {
		return base.CheckContent(io.TeeReader(reader, io.NewOffsetWriter(output, 0)))
	})
}
