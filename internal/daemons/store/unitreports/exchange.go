package unitreports

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// PathChanges, followed by a cursor, serves a Page.
const PathChanges = httpapi.PathPeerPrefix + "unit-reports/"

// SensorKeysParameter, in the query of PathChanges, includes the reports that have a MissingSensorKey or Tasks. A
// store of release 0.4 cannot decode a page with one, and would never get the reports after it.
const SensorKeysParameter = "sensor_keys"

// Page holds the reports that a store received after a cursor.
type Page struct {
	_ struct{} `cbor:",toarray"`
	// Cursor selects the next page.
	Cursor  uint64
	Reports protocol.List[protocol.SignedUnitReport]
}

// GetPage returns the changes after cursor. An unknown cursor selects the first page.
func (r *Registry) GetPage(cursor uint64, includesSensorKeys bool) *Page {
	return r.listChanges(cursor, maxPageLength, includesSensorKeys)
}

func (r *Registry) listChanges(cursor uint64, maxLength int, includesSensorKeys bool) *Page {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cursor > r.lastCursor {
		cursor = r.firstCursor
	}
	var changes []record
	for _, known := range r.records {
		extension := &known.signed.Report.UnitReportExtension
		if known.cursor > cursor &&
			(includesSensorKeys || *extension == protocol.UnitReportExtension{Architectures: extension.Architectures}) {
			changes = append(changes, known)
		}
	}
	slices.SortFunc(changes, func(a, b record) int { return cmp.Compare(a.cursor, b.cursor) })
	page := &Page{Cursor: cursor}
	for _, change := range changes[:min(len(changes), maxLength)] {
		page.Cursor, page.Reports = change.cursor, append(page.Reports, *change.signed)
	}
	return page
}

// Run exchanges and saves the reports until ctx is done.
func (r *Registry) Run(ctx context.Context) error {
	defer r.saveFile()
	for cursors := map[peers.Peer]*uint64{}; ctx.Err() == nil; {
		round := r.options.Ledger.GetSnapshot().State.Round.Number
		cursors = r.fetchFromPeers(ctx, cursors)
		r.saveFile()
		_, _ = r.options.Ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return next.State.Round.Number != round }) // Fails only with ctx.
	}
	return nil
}

// fetchFromPeers returns the new cursors. The neighbors relay what they know, so a report reaches every store
// within two rounds.
func (r *Registry) fetchFromPeers(ctx context.Context, previousCursors map[peers.Peer]*uint64) map[peers.Peer]*uint64 {
	cursors := map[peers.Peer]*uint64{}
	var group sync.WaitGroup
	for _, peer := range r.options.Peers.ListNeighbors() {
		cursor := cmp.Or(previousCursors[peer], new(uint64))
		cursors[peer] = cursor
		group.Go(func() { *cursor = r.fetchPages(ctx, peer, *cursor) })
	}
	group.Wait()
	return cursors
}

// fetchPages returns the cursor after the last page that it has applied. The next round repeats the others.
func (r *Registry) fetchPages(ctx context.Context, peer peers.Peer, cursor uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for range maxPagesPerRound {
		request := httpclient.Request{Path: fmt.Sprintf("%s%d?%s", PathChanges, cursor, SensorKeysParameter)}
		data, err := r.options.Peers.Fetch(ctx, peer, peers.Bulk, request, maxPageSize)
		if err != nil {
			break
		}
		page, err := protocol.Decode[Page](data)
		if err != nil || !r.applyPage(page) {
			break
		}
		if cursor = page.Cursor; len(page.Reports) < maxPageLength {
			break
		}
	}
	return cursor
}

// applyPage stops at a forged report, and at one of a round that the local ledger has yet to reach.
func (r *Registry) applyPage(page *Page) (isComplete bool) {
	for _, signed := range page.Reports {
		if code := protocol.GetErrorCode(r.AddReport(&signed)); code == protocol.CodeInvalidSignature || code == protocol.CodeRoundNotOpen {
			return false
		}
	}
	return true
}
