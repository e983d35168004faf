package ledgersync

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// findBootstrapStores asks the bootstrap validators for one store of their own depots. Without those, a
// validator whose roster is outdated finds no sync point, and peers serve old blocks only slowly.
func (s *sources) findBootstrapStores(ctx context.Context) {
	if time.Now().Before(s.nextBootstrapTime) {
		return
	}
	defer func() { s.nextBootstrapTime = time.Now().Add(bootstrapInterval) }()
	fetchStore := func(ctx context.Context, target transport.Target) (remoteSource, error) {
		endpoints, err := fetchProof[protocol.Endpoints](ctx, s.client, target, httpapi.PathValidatorEndpoints)
		if err == nil {
			err = endpoints.Validate()
		}
		if err != nil {
			return remoteSource{}, err
		}
		return remoteSource{target.Key, selectStore(endpoints)}, nil
	}
	// A later step asks again after a failure.
	s.bootstrapStores, _ = hedge.AskAll(ctx, s.options.BootstrapValidators, fetchStore).ListValues()
}

func selectStore(endpoints *protocol.Endpoints) transport.Target {
	return transport.Target{URL: "https://" + endpoints.Stores[rand.IntN(len(endpoints.Stores))].Address}
}
