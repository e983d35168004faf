package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// source is the auditor's access to the network. Everything that it returns is verified
// against the client's log, and is copied to the archive of an export.
type source struct {
	client *client.Client
	task   *client.Task
	// directory is that of view.
	directory *protocol.TaskDirectory
	// view is the head that the audit covers, with the state of task, and networkView the same with that of the
	// network. The client's own view may advance past it.
	view, networkView *client.View
	// viewTime is the local time at the arrival of view.
	viewTime time.Time
	// writerTime is zero, unless the head of the archive that client reads was ahead of this time of its writer.
	writerTime protocol.Timestamp
	// summaries holds the summaries of view.
	summaries *summaryLog
	// archive is nil except in an export.
	archive *archiveWriter
	// isArchive is true if client reads an archive.
	isArchive bool
	// archiveMirrorURL is empty unless the first view of an audit without isArchive came from an archive.
	archiveMirrorURL string
	// isContinuous is true if the archive that is read or written is a continuous one.
	isContinuous bool
	// archivedIndexes holds the summaries of the continuous archive that client reads.
	archivedIndexes indexSet
	// verifiedBases has the hash of each protocol.FrozenBase that fetchFrozenBase has verified as a key.
	verifiedBases sync.Map
}

// recordFile handles a file of an archive that the audit has derived instead of reading it. An
// export writes data, and the audit of an archive compares it, because other readers need the file.
func (s *source) recordFile(ctx context.Context, path string, data []byte) error {
	if s.isArchive {
		_, err := s.client.Fetch(ctx, path, int64(len(data)), func(body []byte) error {
			if len(body) < len(data) && bytes.HasPrefix(data, body) {
				return fmt.Errorf("the file is truncated after %d of %d bytes", len(body), len(data))
			} else if !bytes.Equal(body, data) {
				return errors.New("the file differs from the verified ledger")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.archive.writeFile(path, data)
}

func (s *source) recordValue(ctx context.Context, path string, value any) error {
	return s.recordFile(ctx, path, protocol.Encode(value))
}

func (s *source) recordObjects(ctx context.Context, at location, objects []chain.Object) error {
	for _, object := range objects {
		if err := s.recordFile(ctx, httpapi.FormatObjectPath(object.Hash), object.Data); err != nil {
			return at.wrapFetchError("ledger object", err)
		}
	}
	return nil
}

func (s *source) fetchHeader(ctx context.Context, height uint64) (*protocol.HeaderProof, error) {
	proof, err := s.client.GetHeader(ctx, height)
	if err == nil && s.isArchive && height == s.view.GetHeight() { // The client takes this proof from its head.
		return proof, s.recordValue(ctx, httpapi.FormatHeaderProofPath(height, height+1), proof)
	}
	if err != nil || !s.archive.holdsResponses() {
		return proof, err
	}
	return proof, s.archive.writeHeaderProof(proof, s.view.Head.Checkpoint.Checkpoint)
}

// fetchBlocks returns the blocks at heights start to end-1, with verified commit
// certificates and entry roots.
func (s *source) fetchBlocks(ctx context.Context, start, end uint64) ([]*protocol.CommittedBlock, error) {
	blocks, err := s.client.GetBlocks(ctx, start, end)
	if err != nil || !s.archive.holdsResponses() {
		return blocks, err
	}
	// The client verifies a range through its last header.
	if _, err := s.fetchHeader(ctx, end-1); err != nil {
		return nil, err
	}
	return blocks, s.archive.writeFile(httpapi.FormatBlocksPath(start, end), encodeBlocks(blocks))
}

func encodeBlocks(blocks []*protocol.CommittedBlock) (frames []byte) {
	for _, block := range blocks {
		frames = protocol.AppendFrame(frames, protocol.Encode(block))
	}
	return frames
}

func (s *source) fetchObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	data, err := s.client.GetObject(ctx, hash)
	if err != nil {
		return nil, err
	}
	return data, s.archive.writeFile(httpapi.FormatObjectPath(hash), data)
}

func (s *source) newObjectSource(ctx context.Context) protocol.ObjectSource {
	return func(hash protocol.Hash) ([]byte, error) { return s.fetchObject(ctx, hash) }
}

// getTaskSpec returns the element of the directory for s.task.
func (s *source) getTaskSpec() *protocol.TaskSpec {
	index, _ := s.directory.FindTask(s.task.GetName()) // setView has loaded that task.
	return &s.directory.Tasks[index]
}

// hasExpiredAtLatestHead reports whether a new verified head shows that the blobs of summary have expired.
func (s *source) hasExpiredAtLatestHead(ctx context.Context, summary *protocol.Summary) bool {
	result, err := s.client.Sync(ctx)
	if err != nil {
		return false
	}
	view, err := s.task.LoadView(ctx, result.View)
	return err == nil && view.GetState().HasExpiredBlobs(summary)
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
	if err := s.task.GetBlob(ctx, round, update, buffer); err != nil {
		return err
	}
	return s.archive.writeFile(path, buffer)
}
