package byzantine

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitConfig describes the compromised units of a network.
type UnitConfig struct {
	Network *protocol.Network
	// Config is the ledger configuration of the rounds that are attacked.
	Config *protocol.Config
	// Keys holds enrolled keys, and Behaviors elements of UnitBehaviors.
	Keys      []*protocol.PrivateKey
	Behaviors []Behavior
	// Stack opens the connections, from the source addresses of honest units.
	Stack       transport.Stack
	Activations *Activations
	// OnViolation receives each attack that succeeded.
	OnViolation func(error)
}

// attacker controls all compromised units.
type attacker struct {
	UnitConfig
	reader *client.Client
	http   *transport.Client
	// attackCount rotates the behaviors among the sampled units.
	attackCount uint64
	// previous is the manifest of the latest attacked round, or nil.
	previous *protocol.Manifest
}

// attempt is what one compromised unit did in one round.
type attempt struct {
	behavior Behavior
	unit     protocol.PublicKey
	// expectedRule must exclude the update if it was committed.
	expectedRule protocol.ExclusionRule
	// isInvalid means that the update must not be committed.
	isInvalid bool
}

// RunUnits attacks every round that has config.Config and checks its manifest, until ctx ends.
func RunUnits(ctx context.Context, config UnitConfig) error {
	reader, err := client.Open(config.Network, client.Options{DialContext: config.Stack.Dial})
	if err != nil {
		return err
	}
	defer reader.Close()
	a := &attacker{UnitConfig: config, reader: reader}
	a.http = config.Stack.NewClient(transport.ClientOptions{MaxConnectionsPerHost: floodConnectionCount})
	defer a.http.Close()
	var attempts []attempt
	var attackedRound uint64
	err = devnet.FollowRounds(ctx, reader, func(result *client.SyncResult) (isDone bool, err error) {
		if attackedRound > 0 {
			err = a.checkAttempts(ctx, attackedRound, attempts)
		}
		if err == nil && result.View.GetState().Config == protocol.HashValue(config.Config) {
			attackedRound, attempts = result.View.GetRound().Number, a.attackRound(ctx, result.View)
		}
		return false, err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// attackRound returns by the deadline of the round of view.
func (a *attacker) attackRound(ctx context.Context, view *client.View) []attempt {
	ctx, cancel := context.WithTimeout(ctx, a.reader.GetTimeLeft())
	defer cancel()
	round := view.GetRound()
	keys := slices.DeleteFunc(slices.Clone(a.Keys), func(key *protocol.PrivateKey) bool { return !round.IsSampled(key.GetPublicKey()) })
	attempts := make([]attempt, len(keys))
	var group sync.WaitGroup
	for index, key := range keys {
		a.attackCount++
		behavior := selectBehavior(a.Behaviors, a.attackCount, CraftedValues, OldEnvelope, OldContent, TwoUpdates, FalseHistory)
		attempts[index] = attempt{behavior: behavior, unit: key.GetPublicKey()}
		group.Go(func() { a.submitUpdate(ctx, key, *round, &attempts[index]) })
	}
	for depotIndex := range a.Network.Genesis.Depots.All() {
		if slices.Contains(a.Behaviors, ConnectionFlood) {
			group.Go(func() { a.floodConnections(ctx, view, depotIndex) })
		}
		for _, key := range a.Keys {
			if slices.Contains(a.Behaviors, PrefetchFlood) && view.GetState().IsSampledNext(key.GetPublicKey()) {
				group.Go(func() { a.floodPrefetches(ctx, view, depotIndex, key) })
			}
		}
		if slices.Contains(a.Behaviors, RequestFlood) {
			group.Go(func() { a.floodRequests(ctx, view, depotIndex, append(slices.Clip(keys), a.Keys...)[0]) })
		}
	}
	group.Wait()
	return attempts
}

// buildBlob returns a blob within the bound that is unique to key, round and variant.
func (a *attacker) buildBlob(key *protocol.PrivateKey, round uint64, variant int) []byte {
	blob := make([]byte, a.Config.Schema.GetBlobSize())
	values := protocol.HashValue([]any{key.GetPublicKey(), round, variant})
	binary.LittleEndian.PutUint16(blob, 1)
	copy(update.NewChunk(a.Config.Schema.Groups[0].Encoding, blob).GetCodes(), values[:])
	return blob
}

// submitUpdate performs the behavior of result, and notes there what the manifest must show.
func (a *attacker) submitUpdate(ctx context.Context, key *protocol.PrivateKey, round protocol.Round, result *attempt) {
	blobs := [][]byte{a.buildBlob(key, round.Number, 0)}
	switch result.behavior {
	case CraftedValues: // The largest magnitude in every element, which overflows a naive sum.
		for elementIndex, chunk := range update.ComputeLayout(&a.Config.Schema).SplitBlob(blobs[0]) {
			// The first chunk makes the blob unique. Zero is the lowest code of a rotated chunk.
			if chunk.SetMultiplier(math.MaxUint16); elementIndex > 0 && !chunk.IsRotated() {
				copy(chunk.GetCodes(), bytes.Repeat([]byte{1 << 7}, protocol.ChunkLength))
			}
		}
		result.expectedRule = protocol.RuleL2Bound
	case OldEnvelope:
		round.Number, result.isInvalid = round.Number-1, true
	case FalseHistory:
		round.BaseModel.Model, result.isInvalid = protocol.HashValue(round.Number), true
	case OldContent:
		if !a.fetchOldBlob(ctx, blobs[0]) {
			return
		}
		result.expectedRule = protocol.RuleReplayedContent
	case TwoUpdates:
		blobs = append(blobs, a.buildBlob(key, round.Number, 1))
	default:
		return
	}
	var uploads sync.WaitGroup
	for depotIndex := range a.Network.Genesis.Depots.All() {
		blob := blobs[depotIndex%len(blobs)]
		uploads.Go(func() {
			envelope := client.NewUpdate(a.Network.ID, key, &round, blob, math.MaxFloat32).Envelope
			if a.sendRequest(ctx, depotIndex, a.buildUpload(depotIndex, key, envelope, blob)) {
				a.Activations.record(result.behavior)
			}
		})
	}
	uploads.Wait()
}

// fetchOldBlob fills buffer with an update that the previous round included.
func (a *attacker) fetchOldBlob(ctx context.Context, buffer []byte) bool {
	if a.previous == nil {
		return false
	}
	updates := a.previous.ListIncludedUpdates()
	return len(updates) > 0 && a.reader.GetBlob(ctx, a.previous.Round, &updates[0], buffer) == nil
}

func (a *attacker) getTarget(depotIndex int) transport.Target {
	depot := &a.Network.Genesis.Depots[depotIndex]
	return transport.NewPinnedTarget(depot.Endpoints.Stores[0].Address, depot.StoreKey)
}

func (a *attacker) buildUpload(depotIndex int, key *protocol.PrivateKey, envelope protocol.SignedEnvelope, blob []byte) transport.Request {
	return testupload.BuildRequest(protocol.AuthorizeUpload(a.Network.ID, key, envelope, a.getTarget(depotIndex).Key), blob)
}

// sendRequest reports whether the store answered, with any status.
func (a *attacker) sendRequest(ctx context.Context, depotIndex int, request transport.Request) bool {
	_, err := a.http.Fetch(ctx, a.getTarget(depotIndex), request, protocol.MaxBlockSize)
	_, isRefused := errors.AsType[*transport.ResponseError](err)
	return err == nil || isRefused
}

// checkAttempts compares attempts with the manifest of round.
func (a *attacker) checkAttempts(ctx context.Context, round uint64, attempts []attempt) error {
	err := client.RetryWhileUnavailable(ctx, func() (err error) {
		a.previous, err = a.reader.GetManifest(ctx, round)
		return err
	})
	if err != nil {
		return err
	}
	for _, attempt := range attempts {
		var actualRule protocol.ExclusionRule
		if exclusion := a.previous.FindExclusion(attempt.unit); exclusion != nil {
			actualRule = exclusion.Rule
		}
		if a.previous.FindUpdate(attempt.unit) != nil && (attempt.isInvalid || actualRule != attempt.expectedRule) {
			a.OnViolation(fmt.Errorf("round %d committed the %s update of unit %s with exclusion rule %q",
				round, attempt.behavior, attempt.unit, actualRule))
		}
	}
	return nil
}
