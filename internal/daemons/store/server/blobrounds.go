package server

import (
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// closedRound is what serving the blobs of a round requires.
type closedRound struct {
	manifest *protocol.Manifest
	blobSize int
}

// roundCache holds the most recently loaded rounds.
type roundCache struct {
	mirror *mirror.Mirror
	// loadMutex limits requests for uncached rounds to one core. A cache hit takes no lock.
	loadMutex sync.Mutex
	rounds    [maxCachedManifests]atomic.Pointer[closedRound]
	nextIndex int
}

// getRound returns a closed round. A skipped round number has an empty manifest.
func (c *roundCache) getRound(roundNumber uint64) (*closedRound, error) {
	if round := c.findRound(roundNumber); round != nil {
		return round, nil
	}
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	if round := c.findRound(roundNumber); round != nil {
		return round, nil
	}
	round, err := c.loadRound(roundNumber)
	if err != nil {
		return nil, convertNotFound(err)
	}
	c.rounds[c.nextIndex].Store(round)
	c.nextIndex = (c.nextIndex + 1) % len(c.rounds)
	return round, nil
}

func (c *roundCache) findRound(roundNumber uint64) *closedRound {
	for index := range c.rounds {
		if round := c.rounds[index].Load(); round != nil && round.manifest.Round == roundNumber {
			return round
		}
	}
	return nil
}

func (c *roundCache) loadRound(roundNumber uint64) (*closedRound, error) {
	if snapshot := c.mirror.GetSnapshot(); snapshot.Manifest != nil && snapshot.Manifest.Round == roundNumber {
		return &closedRound{manifest: snapshot.Manifest, blobSize: snapshot.Config.Schema.GetBlobSize()}, nil
	}
	emptyRound := &closedRound{manifest: &protocol.Manifest{Round: roundNumber}}
	if roundNumber == 0 {
		return emptyRound, nil
	}
	db := c.mirror.GetDB()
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
