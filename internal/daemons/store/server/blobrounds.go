package server

import (
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// closedRound is what serving the blobs of a round requires.
type closedRound struct {
	manifest *protocol.Manifest
	blobSize int
}

// loadClosedRound returns an empty manifest for a skipped round number.
func loadClosedRound(ledger *mirror.Mirror, roundNumber uint64) (*closedRound, error) {
	if snapshot := ledger.GetSnapshot(); snapshot.Manifest != nil && snapshot.Manifest.Round == roundNumber {
		return &closedRound{manifest: snapshot.Manifest, blobSize: snapshot.Config.Schema.GetBlobSize()}, nil
	}
	emptyRound := &closedRound{manifest: &protocol.Manifest{Round: roundNumber}}
	if roundNumber == 0 {
		return emptyRound, nil
	}
	db := ledger.GetDB()
	summary, err := db.FindSummary(roundNumber)
	if err != nil || summary.Reason == protocol.ReasonSkipped {
		return emptyRound, err
	}
	manifest, err := ledgerdb.LoadObject[protocol.Manifest](db, summary.Manifest)
	if err != nil {
		return nil, err
	}
	config, err := ledgerdb.LoadObject[protocol.Config](db, manifest.Config)
	if err != nil {
		return nil, err
	}
	return &closedRound{manifest: manifest, blobSize: config.Schema.GetBlobSize()}, nil
}
