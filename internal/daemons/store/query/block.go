package query

import (
	"github.com/ciderlane/fedledger/internal/ledger/governance"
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
	DepotNames protocol.SlotArray[string] `json:"depot_names"`
	// Round is the current round after the block.
	Round   protocol.Round     `json:"round"`
	Entries Page[EntryDetails] `json:"entries"`
}

// EntryDetails is an entry without its signatures. Exactly one of Update, Model, Proposal and
// Evaluation is set.
type EntryDetails struct {
	Update     *UpdateEntry             `json:"update,omitempty"`
	Model      *protocol.ModelStatement `json:"model,omitempty"`
	Proposal   *protocol.Proposal       `json:"proposal,omitempty"`
	Evaluation *protocol.Evaluation     `json:"evaluation,omitempty"`
	// Record describes Proposal and names its signers.
	Record *governance.ProposalRecord `json:"record,omitempty"`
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
	_, roster, err := loadParentRoster(l.db, height)
	if err != nil {
		return nil, err
	}
	for depotIndex := range roster {
		details.DepotNames[depotIndex] = roster[depotIndex].Name
	}
	page := protocol.Block{Header: *header, Entries: committed.Block.Entries[details.Entries.Offset:][:len(details.Entries.Items)]}
	records, err := loadProposalRecords(l.db, &page)
	for index := 0; len(records) > 0; index++ {
		if entry := &details.Entries.Items[index]; entry.Proposal != nil {
			entry.Record, records = l.findLatestRecord(&records[0]), records[1:]
		}
	}
	return details, err
}

// findLatestRecord returns record with the effect of later proposals, if the store has all blocks.
func (l *Ledger) findLatestRecord(record *governance.ProposalRecord) *governance.ProposalRecord {
	if indexed, err := l.getHistory(); err == nil {
		for _, event := range indexed.selectEvents(record.Round, record.Round) {
			if event.record != nil && event.record.Hash == record.Hash && event.record.ReplacedHeight != 0 {
				return event.record
			}
		}
	}
	return record
}

func (l *Ledger) describeEntry(entry protocol.Entry) EntryDetails {
	switch {
	case entry.Update != nil:
		envelope := entry.Update.Envelope.Envelope
		return EntryDetails{Update: &UpdateEntry{envelope, l.getUnit(envelope.Unit).Name}, Attesters: entry.Update.Attestations.Signers}
	case entry.Model != nil:
		return EntryDetails{Model: &entry.Model.Statement, Attesters: entry.Model.Attestations.Signers}
	case entry.Evaluation != nil:
		return EntryDetails{Evaluation: &entry.Evaluation.Evaluation}
	default:
		return EntryDetails{Proposal: &entry.Proposal.Proposal}
	}
}
