package ledgersync

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// verifiedHead is a validly signed head with the validator changes from the genesis to its epoch.
type verifiedHead struct {
	*protocol.Head
	transitions []protocol.Transition
	history     checkpoint.ValidatorHistory
}

// fetchLargestHead compares the heads of three stores, of which one is honest, or of all that answer.
func (s *sources) fetchLargestHead(ctx context.Context, stores []remoteSource) (*verifiedHead, error) {
	heads, err := collectResults(ctx, s, stores, s.getCommittee().GetWeakQuorum(), s.fetchHead)
	if len(heads) == 0 {
		return nil, fmt.Errorf("no store returned a valid head; last error: %w", err)
	}
	return slices.MaxFunc(heads, func(a, b *verifiedHead) int { return cmp.Compare(a.Last.Header.Height, b.Last.Header.Height) }), nil
}

func (s *sources) fetchHead(ctx context.Context, target transport.Target) (*verifiedHead, error) {
	head, err := fetchProof[protocol.Head](ctx, s.client, target, httpapi.PathHead)
	if err != nil {
		return nil, err
	}
	network := s.options.Network
	verified := &verifiedHead{Head: head, history: checkpoint.NewValidatorHistory(network)}
	for epoch := range head.Last.Header.Epoch {
		transition, err := fetchProof[protocol.Transition](ctx, s.client, target, httpapi.FormatTransitionPath(epoch+1))
		if err != nil {
			return nil, err
		}
		if verified.history, err = verified.history.Extend(network.ID, transition); err != nil {
			return nil, err
		}
		verified.transitions = append(verified.transitions, *transition)
	}
	// Keys that the database knows to be retired may have leaked.
	if stored := s.options.DB.GetValidatorHistory(); len(verified.history) < len(stored) || !slices.Equal(verified.history[:len(stored)], stored) {
		return nil, protocol.Errorf(protocol.CodeInvalidProof, "head at height %d lacks the stored validator set of epoch %d", head.Last.Header.Height, len(stored)-1)
	}
	return verified, verified.history.VerifyHead(network.ID, head)
}

func fetchProof[T any](ctx context.Context, client *httpclient.Client, target transport.Target, path string) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return httpclient.FetchValue[T](ctx, client, target, httpclient.Request{Path: path}, httpapi.MaxProofSize)
}
