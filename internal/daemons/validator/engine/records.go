package engine

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// SigningRecord, with the consensus records of height AbstainThrough + 1, accounts for everything
// that a key has signed. It does not depend on Storage, which may therefore be rebuilt from peers
// or from a snapshot. The zero value describes a lost disk.
type SigningRecord struct {
	_ struct{} `cbor:",toarray"`
	// IsComplete is true if the records hold every vote above IncompleteThrough and AbstainThrough.
	IsComplete        bool
	IncompleteThrough uint64
	// AbstainThrough is a committed height. The key never votes at or below it again.
	AbstainThrough uint64
}

// CoverLedger returns the write that must replace r, and its consensus records, before storage, which
// ends at height, is served or passed to New. It returns nil if r suffices. After a crash between the
// writes of the ledger and the vote log, the last commit certificate may hold a vote that r does not cover.
func (r SigningRecord) CoverLedger(storage Storage, height uint64) (*VoteChange, error) {
	if !r.IsComplete || r.AbstainThrough >= height {
		return nil, nil
	}
	committed, err := readBlock(storage, height)
	if err != nil {
		return nil, err
	}
	r.AbstainThrough = height
	return &VoteChange{SigningRecord: r, Records: encodeCommitRecords(&committed.Block, &committed.Certificate)}, nil
}

// encodeCommitRecords returns the records that accompany a new AbstainThrough. The key no longer votes
// at that height, and may be the only honest one that has committed it. Without the block, four honest
// validators would then wait forever for the vote of one that has lost its ledger.
func encodeCommitRecords(block *protocol.Block, certificate *protocol.VoteCertificate) [][]byte {
	return [][]byte{protocol.Encode(&consensus.Message{Certificate: certificate}), protocol.Encode(&consensus.Message{Block: block})}
}

// storeSigningRecord requires that record is zero, or that its AbstainThrough is the current height.
func (e *Engine) storeSigningRecord(record SigningRecord) {
	if !record.IsComplete {
		e.restart.commitRecords = nil
	} else if record.AbstainThrough != e.restart.record.AbstainThrough {
		e.restart.commitRecords = encodeCommitRecords(e.lastBlock, &e.lastCommit)
	}
	e.restart.record, e.ready.SigningRecord = record, &record
}

func (e *Engine) decodeStoredRecords() error {
	for _, data := range e.config.Records {
		record, err := protocol.Decode[consensus.Message](data)
		if err != nil {
			return err
		}
		e.restart.storedRecords = append(e.restart.storedRecords, record)
	}
	return nil
}

func (e *Engine) isStoredVote(vote *protocol.Vote) bool {
	return slices.ContainsFunc(e.restart.storedRecords, func(record *consensus.Message) bool {
		return record.GetSignedVote() != nil && record.GetSignedVote().Vote == *vote
	})
}

// restoreRecords passes the stored records to a new instance of their height. A ledger that is
// being rebuilt reaches that height long after the start.
func (e *Engine) restoreRecords() {
	for _, record := range e.restart.storedRecords {
		if record.GetHeight() != e.getHeight()+1 {
			continue
		}
		if err := e.instance.Restore(record); err != nil {
			e.recordFailure(fmt.Errorf("restore consensus records: %w", err))
		}
	}
}

// hasIntactRecord reports whether the key has signed nothing above the next height, and nothing
// at that height that the instance lacks.
func (e *Engine) hasIntactRecord() bool {
	return e.restart.record.IsComplete && e.getHeight() >= e.restart.record.AbstainThrough
}

// advanceSigningRecord moves an intact signing record to the current height.
func (e *Engine) advanceSigningRecord() {
	if record := e.restart.record; e.hasIntactRecord() {
		record.AbstainThrough = e.getHeight()
		e.storeSigningRecord(record)
	}
}

// discardRecords drops the unwritten records of the height that result has committed. The signing
// record then has to cover their votes, which are still sent. It also covers every validator
// change, so that a rebuilt validator never forms a quorum with retired keys.
func (e *Engine) discardRecords(result *chain.Result) {
	if e.restart.hasUnwrittenVote || result.HasChangedValidators {
		e.advanceSigningRecord()
	}
	e.ready.Records, e.restart.hasUnwrittenVote = nil, false
}

// queueRecordWrite ends a step. Without an intact record, the instance has signed nothing, and
// its certificates need not be stored.
func (e *Engine) queueRecordWrite() {
	if !e.hasIntactRecord() {
		e.ready.Records = nil
	} else if len(e.ready.Records) > 0 {
		e.advanceSigningRecord()
	}
	e.ready.Records = append(e.restart.commitRecords, e.ready.Records...)
	e.restart.commitRecords, e.restart.hasUnwrittenVote = nil, false
}
