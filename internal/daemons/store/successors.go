package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// successorFileName holds an encoded successorFile. The name carries the version of the format.
const successorFileName = "successors-1"

// successorFile names the stores that replace this one, which has Key. Validators may refuse that key or have moved,
// so a restarted store without space for the ledger may have no other source for the block that removed it.
type successorFile struct {
	_      struct{} `cbor:",toarray"`
	Key    protocol.PublicKey
	Stores []protocol.Store
}

// loadSuccessorTargets returns nil if the file is missing or damaged, or if the store has another key by now.
func (s *Store) loadSuccessorTargets() (targets []transport.Target) {
	data, _ := vfs.ReadFile(s.config.FS, s.getPath(successorFileName)) // No data fails to decode.
	file, err := protocol.Decode[successorFile](data)
	if err != nil || file.Key != s.config.Key.GetPublicKey() {
		return nil
	}
	for _, store := range file.Stores {
		targets = append(targets, transport.Target{URL: "https://" + store.Address})
	}
	return targets
}

// saveSuccessors writes the file while blocks that are not stored remove or replace this store, until ctx is done.
func (s *Store) saveSuccessors(ctx context.Context) error {
	for saved := []byte(nil); notify.WaitForDuration(ctx, successorCheckInterval) == nil; {
		unstored := s.ledger.GetUnstoredLedger()
		if unstored == nil {
			continue
		}
		stored, next := peers.ConvertRoster(s.ledger.GetSnapshot().Roster), unstored.Snapshot.GetNextSettings().Roster
		index := slices.IndexFunc(stored, s.peers.IsSelf)
		if index < 0 || slices.Contains(peers.ConvertRoster(next), stored[index]) {
			continue
		}
		data := protocol.Encode(&successorFile{Key: stored[index].Key, Stores: next[stored[index].DepotIndex].Endpoints.Stores})
		if !bytes.Equal(data, saved) && s.writeSuccessorFile(data) == nil {
			saved = data
		}
	}
	return nil
}

// writeSuccessorFile takes its space from the ballast if the disk has no free byte.
func (s *Store) writeSuccessorFile(data []byte) error {
	err := vfs.WriteFileAtomic(s.config.FS, s.getPath(successorFileName), data)
	if vfs.IsNoSpaceError(err) {
		s.ballast.deleteIfExhausted(false)
		defer s.ballast.allocate()
		err = vfs.WriteFileAtomic(s.config.FS, s.getPath(successorFileName), data)
	}
	return err
}
