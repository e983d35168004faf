package replication

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// HolderOptions configures a Holder.
type HolderOptions struct {
	// Key is the store key of the depot.
	Key    *protocol.PrivateKey
	Ledger Ledger
	Blobs  *blobfiles.Store
	// TemporaryPath on FS takes the segments that exceed the memory for incomplete blobs.
	FS            vfs.FS
	TemporaryPath string
	Logger        *slog.Logger
}

// Holder stores and attests the blobs of the open round.
type Holder struct {
	options HolderOptions
	frames  frameStore
	// offerCounts and streamCounts hold the number of open offers and streams of each depot.
	offerCounts, streamCounts [protocol.MaxDepotCount]atomic.Int64
	// messageLimiters bound the processor time that each depot can take without sending segments.
	messageLimiters [protocol.MaxDepotCount]*rate.Limiter
	tasks           sync.WaitGroup

	mutex     sync.Mutex
	round     *sharedRound
	isStopped bool
	// writingSize bytes of blobs are being written, and queuedWrites holds the others, oldest upload first.
	writingSize  int
	queuedWrites []*IncomingBlob
}

// NewHolder returns a Holder. It needs Run to notice a cutoff promptly.
func NewHolder(options HolderOptions) *Holder {
	h := &Holder{options: options, frames: frameStore{fs: options.FS, path: options.TemporaryPath, checkSpace: options.Blobs.CheckSpace}}
	for depotIndex := range h.messageLimiters {
		h.messageLimiters[depotIndex] = rate.NewLimiter(rate.Limit(baseMessageRate), baseMessageRate)
	}
	return h
}

// IsCommitted reports whether the ledger holds envelope. It fails with
// protocol.CodeDuplicateUpdate if the ledger holds another envelope of that round and unit.
func (h *Holder) IsCommitted(envelope *protocol.Envelope) (bool, error) {
	committed := h.options.Ledger.FindUpdate(envelope.Round, envelope.Unit)
	if committed != nil && committed.Certificate.Envelope.Envelope != *envelope {
		return false, protocol.Errorf(protocol.CodeDuplicateUpdate, "another update of unit %s is committed in round %d",
			envelope.Unit, envelope.Round)
	}
	return committed != nil, nil
}

// IsDiskFull reports whether the holder refuses new blobs for lack of space.
func (h *Holder) IsDiskFull() bool {
	return h.options.Blobs.CheckSpace(localledger.GetMaxBlobSize(h.options.Ledger.GetSnapshot())) != nil
}

func (h *Holder) checkUncommitted(envelope *protocol.Envelope) error {
	if h.options.Ledger.FindUpdate(envelope.Round, envelope.Unit) != nil {
		return protocol.Errorf(protocol.CodeDuplicateUpdate, "update of unit %s is already committed", envelope.Unit)
	}
	return nil
}
