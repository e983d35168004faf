package store

import (
	"bytes"
	"context"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// successorFileName holds an encoded successorFile. The name carries the version of the format.
const successorFileName = "successors-1"

// successorFile names the stores that replace those with RetiredKey. Validators refuse that key, so a restarted
// store without space for the ledger may have no other source for the block that replaced it.
type successorFile struct {
	_          struct{} `cbor:",toarray"`
	RetiredKey protocol.PublicKey
	Stores     []protocol.Store
}

// loadSuccessorTargets returns nil if the file is missing or damaged, or if the store has another key by now.
func (s *Store) loadSuccessorTargets() (targets []transport.Target) {
	data, _ := vfs.ReadFile(s.config.FS, s.getPath(successorFileName)) // No data fails to decode.
	file, err := protocol.Decode[successorFile](data)
	if err != nil || file.RetiredKey != s.config.Key.GetPublicKey() {
		return nil
	}
	for _, store := range file.Stores {
		targets = append(targets, transport.Target{URL: "https://" + store.Address})
	}
	return targets
}

// saveSuccessors writes the file while blocks that are not stored replace the depot, until ctx is done.
func (s *Store) saveSuccessors(ctx context.Context) error {
	key := s.config.Key.GetPublicKey()
	for saved := []byte(nil); notify.WaitForDuration(ctx, successorCheckInterval) == nil; {
		unstored := s.mirror.GetUnstoredLedger()
		depotIndex, wasMember := s.mirror.GetSnapshot().StoreKeys.FindDepot(key)
		if unstored == nil || !wasMember {
			continue
		}
		depot := &unstored.Snapshot.GetNextSettings().Roster[depotIndex]
		data := protocol.Encode(&successorFile{RetiredKey: key, Stores: depot.Endpoints.Stores})
		if depot.StoreKey != key && !bytes.Equal(data, saved) && vfs.WriteFileAtomic(s.config.FS, s.getPath(successorFileName), data) == nil {
			saved = data
		}
	}
	return nil
}
