package localledger

import (
	"fmt"

	"github.com/ciderlane/fedledger/client"
)

// saveEvidence writes the evidence of the first conflict, once the head is large enough to
// contradict it. One file per run is enough, and stolen keys cannot fill the disk.
func (l *Ledger) saveEvidence() {
	if l.conflict == nil || l.isEvidenceSaved || l.options.WriteEvidence == nil || l.GetHead().GetSize() < l.conflict.Checkpoint.Size {
		return
	}
	name := fmt.Sprintf("evidence-%d.json", l.conflict.Checkpoint.Size)
	data, err := l.formatEvidence()
	if err == nil {
		err = l.options.WriteEvidence(name, data)
	}
	l.isEvidenceSaved = err == nil
	if l.isEvidenceSaved {
		l.options.Logger.Error("saved evidence of conflicting checkpoints in the data directory", "file", name)
	} else {
		l.options.Logger.Error("saving evidence of conflicting checkpoints failed", "file", name, "error", err)
	}
}

func (l *Ledger) formatEvidence() ([]byte, error) {
	db, head := l.options.DB, l.GetHead()
	header, err := db.BuildHeaderProof(l.conflict.Checkpoint.Size-1, head.GetSize())
	if err != nil {
		return nil, err
	}
	transitions, err := db.ListTransitions(head.Value.Last.Header.Epoch)
	if err != nil {
		return nil, err
	}
	evidence := client.Evidence{
		Version: client.EvidenceVersion, NetworkID: l.options.Network.ID,
		Older: client.Statement{Checkpoint: *l.conflict, Transitions: transitions},
		Newer: client.Statement{Checkpoint: head.Value.Checkpoint, Transitions: transitions, Header: header},
	}
	return evidence.FormatFile()
}
