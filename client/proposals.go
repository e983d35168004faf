package client

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits of ListProposals.
const (
	// maxConcurrentProofs limits its parallel requests.
	maxConcurrentProofs = 32
	// maxHintCount limits the heights that a source may suggest, and maxHintSize the JSON of each.
	maxHintCount = 1 << 16
	maxHintSize  = 21
	// hintBatchLength is the number of hints after which it checks that they were correct.
	hintBatchLength = 256
)

// ProposalRecord describes a committed proposal and its signers.
type ProposalRecord = governance.ProposalRecord

// ListProposals returns every proposal from height start+1 to end, oldest first. No source can omit
// or invent one. Its cost depends on the number of proposals, and at most logarithmically on the
// number of blocks.
func (c *Client) ListProposals(ctx context.Context, start, end uint64) ([]ProposalRecord, error) {
	search := &proposalSearch{client: c}
	markers, err := parallel.Map(ctx, []uint64{start, end}, maxConcurrentProofs, search.fetchMarker)
	if err != nil || markers[0] == markers[1] {
		return []ProposalRecord{}, err
	}
	heights, err := search.findHeights(ctx, start, end, c.fetchProposalHints(ctx, start, end))
	if err != nil {
		return nil, err
	}
	records, err := parallel.Map(ctx, heights, maxConcurrentProofs, search.fetchRecords)
	if err != nil {
		return nil, err
	}
	return append([]ProposalRecord{}, governance.MarkReplacements(slices.Concat(records...))...), nil
}

// fetchProposalHints returns the ascending heights from start+1 to end that the first source
// suggests. An archive or a store of release 0.1 has none, so a failure is no fault.
func (c *Client) fetchProposalHints(ctx context.Context, start, end uint64) (hints []uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxFailoverTimeout)
	defer cancel()
	request := httpclient.Request{Path: httpapi.PathProposalHeights}
	body, err := c.requestBody(ctx, c.sources.listForRead()[0], &timeouts{stall: maxFailoverTimeout}, request, maxHintCount*maxHintSize)
	if err != nil || json.Unmarshal(body, &hints) != nil {
		return nil
	}
	slices.Sort(hints)
	return slices.DeleteFunc(slices.Compact(hints), func(height uint64) bool { return height <= start || height > end })
}

// proposalSearch shares the verified responses of one ListProposals call.
type proposalSearch struct {
	client *Client
	// proofs maps a height to its *protocol.HeaderProof, and rosters a hash to its *protocol.Roster.
	proofs, rosters sync.Map
}

// findHeights drops all hints after the first wrong batch, so that a hostile source wastes few requests.
func (s *proposalSearch) findHeights(ctx context.Context, start, end uint64, hints []uint64) (heights []uint64, _ error) {
	loadMarkers := func(heights []uint64) ([]governance.Marker, error) {
		return parallel.Map(ctx, heights, maxConcurrentProofs, s.fetchMarker)
	}
	for start < end {
		batch, batchEnd := hints, end
		if len(hints) > hintBatchLength {
			batch, batchEnd = hints[:hintBatchLength], hints[hintBatchLength-1]
		}
		changes, err := governance.FindMarkerChanges(start, batchEnd, batch, loadMarkers)
		if err != nil {
			return nil, err
		}
		heights, start, hints = append(heights, changes...), batchEnd, hints[len(batch):]
		if !slices.Equal(changes, batch) {
			hints = nil
		}
	}
	return heights, nil
}

func (s *proposalSearch) fetchProof(ctx context.Context, height uint64) (*protocol.HeaderProof, error) {
	return loadOnce(&s.proofs, height, func() (*protocol.HeaderProof, error) { return s.client.GetHeader(ctx, height) })
}

func (s *proposalSearch) fetchMarker(ctx context.Context, height uint64) (governance.Marker, error) {
	proof, err := s.fetchProof(ctx, height)
	if err != nil {
		return governance.Marker{}, err
	}
	return governance.NewMarker(&proof.Header, &proof.State), nil
}

func (s *proposalSearch) fetchRecords(ctx context.Context, height uint64) ([]ProposalRecord, error) {
	parent, err := s.fetchProof(ctx, height-1)
	if err != nil {
		return nil, err
	}
	proof, err := s.fetchProof(ctx, height)
	if err != nil {
		return nil, err
	}
	roster, err := loadOnce(&s.rosters, parent.State.Roster, func() (*protocol.Roster, error) {
		return fetchObject[protocol.Roster](ctx, s.client, s.client.sources.listForRead(), parent.State.Roster, maxRosterSize)
	})
	if err != nil {
		return nil, err
	}
	blocks, err := s.client.GetBlocks(ctx, height, height+1)
	if err != nil {
		return nil, err
	}
	records := governance.ListProposalRecords(&blocks[0].Block, &parent.State, &proof.State, roster)
	return records, governance.CountOverdueRounds(records, &parent.State, s.client.NewObjectSource(ctx))
}

// loadOnce calls load once for each key of cache.
func loadOnce[T any](cache *sync.Map, key any, load func() (T, error)) (T, error) {
	type result struct {
		isDone chan struct{} // Unlike the mutex of sync.Once, a channel lets virtual time advance.
		value  T
		err    error
	}
	stored, isShared := cache.LoadOrStore(key, &result{isDone: make(chan struct{})})
	loaded := stored.(*result)
	if !isShared {
		loaded.value, loaded.err = load()
		close(loaded.isDone)
	}
	<-loaded.isDone
	return loaded.value, loaded.err
}
