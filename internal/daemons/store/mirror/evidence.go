package mirror

import (
	"fmt"

	"github.com/ciderlane/fedledger/client"
)

// saveEvidence writes the evidence of the first conflict, once the head is large enough to
// contradict it. One file per run is enough, and stolen keys cannot fill the disk.
func (m *Mirror) saveEvidence() {
	if m.conflict == nil || m.isEvidenceSaved || m.options.WriteEvidence == nil || m.GetHead().GetSize() < m.conflict.Checkpoint.Size {
		return
	}
	name := fmt.Sprintf("evidence-%d.json", m.conflict.Checkpoint.Size)
	data, err := m.formatEvidence()
	if err == nil {
		err = m.options.WriteEvidence(name, data)
	}
	m.isEvidenceSaved = err == nil
	if m.isEvidenceSaved {
		m.options.Logger.Error("saved evidence of conflicting checkpoints in the data directory", "file", name)
	} else {
		m.options.Logger.Error("saving evidence of conflicting checkpoints failed", "file", name, "error", err)
	}
}

func (m *Mirror) formatEvidence() ([]byte, error) {
	db, head := m.options.DB, m.GetHead()
	header, err := db.BuildHeaderProof(m.conflict.Checkpoint.Size-1, head.GetSize())
	if err != nil {
		return nil, err
	}
	transitions, err := db.ListTransitions(head.Value.Last.Header.Epoch)
	if err != nil {
		return nil, err
	}
	evidence := client.Evidence{
		Version: client.EvidenceVersion, NetworkID: m.options.Network.ID,
		Older: client.Statement{Checkpoint: *m.conflict, Transitions: transitions},
		Newer: client.Statement{Checkpoint: head.Value.Checkpoint, Transitions: transitions, Header: header},
	}
	return evidence.FormatFile()
}
