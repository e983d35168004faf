package query

import (
	"github.com/ciderlane/fedledger/internal/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// BlockDetails describes a committed block.
type BlockDetails struct {
	Hash   protocol.Hash   `json:"hash"`
	Header protocol.Header `json:"header"`
	// TimeOffset is the difference between ledger time and wall time.
	TimeOffset protocol.Milliseconds `json:"time_offset_ms,omitzero"`
	// Signers holds the depots in this store's commit certificate.
	Signers protocol.DepotSet `json:"signers"`
	// DepotNames is indexed by depot, from the roster that committed the block.
	DepotNames [protocol.DepotCount]string `json:"depot_names"`
	// Round is the current round after the block.
	Round   protocol.Round     `json:"round"`
	Entries Page[EntryDetails] `json:"entries"`
}

// EntryDetails is an entry without its signatures. Exactly one of Update, Model and Proposal
// is set.
type EntryDetails struct {
	Update   *UpdateEntry             `json:"update,omitempty"`
	Model    *protocol.ModelStatement `json:"model,omitempty"`
	Proposal *protocol.Proposal       `json:"proposal,omitempty"`
	// Attesters holds the depots that attested an update or a model.
	Attesters protocol.DepotSet `json:"attesters"`
}

// UpdateEntry is an envelope with the name of its unit.
type UpdateEntry struct {
	protocol.Envelope
	Name string `json:"name"`
}

// DescribeBlock returns the block at height with the page at offset of its entries.
func (l *Ledger) DescribeBlock(height, offset uint64) (*BlockDetails, error) {
	if last := l.snapshot.Header.Height; height > last {
		return nil, protocol.Errorf(protocol.CodeNotYetAvailable, "block %d is not committed; the height of this store is %d", height, last)
	}
	committed, err := l.db.GetBlock(height)
	if err != nil {
		return nil, err
	}
	_, state, err := l.db.GetHeaderAndState(height)
	if err != nil {
		return nil, err
	}
	header := &committed.Block.Header
	details := &BlockDetails{
		Hash: header.ComputeHash(), Header: *header, Signers: committed.Certificate.Signatures.Signers, Round: state.Round,
		TimeOffset: state.TimeOffset, Entries: buildPage(committed.Block.Entries, offset, l.describeEntry),
	}
	details.DepotNames, err = l.loadDepotNames(max(height, 1) - 1)
	return details, err
}

// loadDepotNames returns the names in the roster after the block at height.
func (l *Ledger) loadDepotNames(height uint64) (names [protocol.DepotCount]string, err error) {
	_, state, err := l.db.GetHeaderAndState(height)
	if err != nil {
		return names, err
	}
	roster, err := ledgerdb.LoadObject[protocol.Roster](l.db, state.Roster)
	if err != nil {
		return names, err
	}
	for depotIndex := range roster {
		names[depotIndex] = roster[depotIndex].Name
	}
	return names, nil
}

func (l *Ledger) describeEntry(entry protocol.Entry) EntryDetails {
	switch {
	case entry.Update != nil:
		envelope := entry.Update.Envelope.Envelope
		return EntryDetails{Update: &UpdateEntry{envelope, l.getUnit(envelope.Unit).Name}, Attesters: entry.Update.Attestations.Signers}
	case entry.Model != nil:
		return EntryDetails{Model: &entry.Model.Statement, Attesters: entry.Model.Attestations.Signers}
	default:
		return EntryDetails{Proposal: &entry.Proposal.Proposal}
	}
}
