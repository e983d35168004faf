package audit

import (
	"context"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// source is the auditor's access to the network. Everything that it returns is verified
// against the client's log, and is copied to the archive of an export.
type source struct {
	client *client.Client
	// view is the head that the audit covers. The client's own view may advance past it.
	view *client.View
	// summaries holds the summaries of view.
	summaries *summaryLog
	// archive is nil except in an export.
	archive *archiveWriter
}

func (s *source) fetchHeader(ctx context.Context, height uint64) (*protocol.HeaderProof, error) {
	proof, err := s.client.GetHeader(ctx, height)
	if err != nil || s.archive == nil {
		return proof, err
	}
	return proof, s.archive.writeHeaderProof(proof, s.view.Head.Checkpoint.Checkpoint)
}

// fetchBlocks returns the blocks at heights start to end-1, with verified commit
// certificates and entry roots.
func (s *source) fetchBlocks(ctx context.Context, start, end uint64) ([]*protocol.CommittedBlock, error) {
	blocks, err := s.client.GetBlocks(ctx, start, end)
	if err != nil || s.archive == nil {
		return blocks, err
	}
	// The client verifies a range through its last header.
	if _, err := s.fetchHeader(ctx, end-1); err != nil {
		return nil, err
	}
	var frames []byte
	for _, block := range blocks {
		frames = protocol.AppendFrame(frames, protocol.Encode(block))
	}
	return blocks, s.archive.writeFile(httpapi.FormatBlocksPath(start, end), frames)
}

func (s *source) fetchObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	data, err := s.client.GetObject(ctx, hash)
	if err != nil {
		return nil, err
	}
	return data, s.archive.writeFile(httpapi.FormatObjectPath(hash), data)
}

func fetchTypedObject[T any](ctx context.Context, s *source, hash protocol.Hash) (*T, error) {
	data, err := s.fetchObject(ctx, hash)
	if err != nil {
		return nil, err
	}
	return protocol.Decode[T](data)
}

// fetchBlob fills buffer with the blob of update.
func (s *source) fetchBlob(ctx context.Context, round uint64, update *protocol.CommittedUpdate, buffer []byte) error {
	path := httpapi.FormatBlobPath(round, update.Unit)
	if s.archive.readExisting(path, update.Blob, buffer) {
		return nil
	}
	if err := s.client.GetBlob(ctx, round, update, buffer); err != nil {
		return err
	}
	return s.archive.writeFile(path, buffer)
}

func (s *source) fetchModelFile(ctx context.Context, file client.ModelFile) ([]byte, error) {
	data, err := s.client.GetModel(ctx, file)
	if err != nil {
		return nil, err
	}
	return data, s.archive.writeFile(httpapi.FormatModelPath(file.Hash), data)
}
