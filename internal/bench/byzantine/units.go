package byzantine

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitConfig describes the compromised units of a network.
type UnitConfig struct {
	Network *protocol.Network
	// Configs holds, for each task, the ledger configuration of the rounds that are attacked.
	Configs map[protocol.TaskName]*protocol.Config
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
	http   *httpclient.Client
	// objects caches those that the samples of one round need.
	objects map[protocol.Hash][]byte
	// attackCount rotates the behaviors among the sampled units.
	attackCount uint64
	// views holds the tasks of the latest attacked round, and previous the last manifest of each task.
	views    []*client.View
	previous map[protocol.TaskName]*protocol.Manifest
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

// RunUnits attacks every round that has one of config.Configs and checks its manifests, until ctx ends.
func RunUnits(ctx context.Context, config UnitConfig) error {
	reader, err := client.Open(config.Network, client.Options{DialContext: config.Stack.Dial})
	if err != nil {
		return err
	}
	defer reader.Close()
	a := &attacker{UnitConfig: config, reader: reader, previous: map[protocol.TaskName]*protocol.Manifest{}}
	a.http = httpclient.New(config.Stack, httpclient.Options{MaxConnectionsPerHost: floodConnectionCount})
	defer a.http.Close()
	var attempts []attempt
	err = devnet.FollowRounds(ctx, reader, func(result *client.SyncResult) (isDone bool, err error) {
		for _, view := range a.views {
			err = errors.Join(err, a.checkAttempts(ctx, view.GetState().Task, view.GetRound().Number, attempts))
		}
		if err == nil && result.View.GetState().Config == protocol.HashValue(config.Configs[protocol.DefaultTask]) {
			attempts = a.attackRound(ctx, result.View)
		}
		return false, err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// loadViews returns the tasks that are open in view with the expected configuration.
func (a *attacker) loadViews(ctx context.Context, view *client.View) (views []*client.View) {
	for _, name := range slices.Sorted(maps.Keys(a.Configs)) {
		// A task that has not started or is unavailable is not attacked in this round.
		taskView, err := a.reader.SelectTask(name).LoadView(ctx, view)
		if err == nil && taskView.GetRound().Phase == protocol.PhaseOpen &&
			taskView.GetState().Config == protocol.HashValue(a.Configs[name]) {
			views = append(views, taskView)
		}
	}
	return views
}

// findView returns the element of a.views for which search finds key, or nil.
func (a *attacker) findView(ctx context.Context, key *protocol.PrivateKey,
	search func(*protocol.State, protocol.PublicKey, protocol.ObjectSource) (protocol.TaskName, bool, error),
) *client.View {
	for _, view := range a.views {
		name, isSampled, _ := search(&view.Head.Last.State, key.GetPublicKey(), func(hash protocol.Hash) (data []byte, err error) {
			if data = a.objects[hash]; data == nil {
				data, err = a.reader.GetObject(ctx, hash)
				a.objects[hash] = data
			}
			return data, err
		})
		if isSampled && name == view.GetState().Task {
			return view
		}
	}
	return nil
}

// attackRound returns by the deadline of the round of view.
func (a *attacker) attackRound(ctx context.Context, view *client.View) []attempt {
	ctx, cancel := context.WithTimeout(ctx, a.reader.GetTimeLeft())
	defer cancel()
	a.views, a.objects = a.loadViews(ctx, view), map[protocol.Hash][]byte{}
	keys := slices.DeleteFunc(slices.Clone(a.Keys), func(key *protocol.PrivateKey) bool {
		return a.findView(ctx, key, (*protocol.State).FindSampledTask) == nil
	})
	attempts := make([]attempt, len(keys))
	var group sync.WaitGroup
	for index, key := range keys {
		a.attackCount++
		behavior := selectBehavior(a.Behaviors, a.attackCount, CraftedValues, OldEnvelope, OldContent, TwoUpdates,
			FalseHistory, OtherTask, TwoEnvelopes, InvalidMetrics)
		attempts[index] = attempt{behavior: behavior, unit: key.GetPublicKey()}
		taskView := a.findView(ctx, key, (*protocol.State).FindSampledTask)
		group.Go(func() { a.submitUpdate(ctx, key, taskView, &attempts[index]) })
	}
	for depotIndex := range a.Network.Genesis.Depots.All() {
		if slices.Contains(a.Behaviors, ConnectionFlood) {
			group.Go(func() { a.floodConnections(ctx, view, depotIndex) })
		}
		for _, key := range a.Keys {
			if !slices.Contains(a.Behaviors, PrefetchFlood) {
				break
			} else if taskView := a.findView(ctx, key, (*protocol.State).FindNextSampledTask); taskView != nil {
				group.Go(func() { a.floodPrefetches(ctx, taskView, depotIndex, key) })
			}
		}
		if slices.Contains(a.Behaviors, RequestFlood) {
			group.Go(func() { a.floodRequests(ctx, view, depotIndex, append(slices.Clip(keys), a.Keys...)[0]) })
		}
	}
	group.Wait()
	return attempts
}

// buildBlob returns a blob within the bound that is unique to key, the round of view and variant.
func (a *attacker) buildBlob(key *protocol.PrivateKey, view *client.View, variant int) []byte {
	schema := &a.Configs[view.GetState().Task].Schema
	blob := make([]byte, schema.GetBlobSize())
	values := protocol.HashValue([]any{key.GetPublicKey(), view.GetRound().Number, variant})
	binary.LittleEndian.PutUint16(blob, 1)
	copy(update.NewChunk(schema.Groups[0].Encoding, blob).GetCodes(), values[:])
	return blob
}

// submitUpdate performs the behavior of result, and notes there what the manifest must show.
func (a *attacker) submitUpdate(ctx context.Context, key *protocol.PrivateKey, view *client.View, result *attempt) {
	blobs, name := [][]byte{a.buildBlob(key, view, 0)}, view.GetState().Task
	envelopes := []protocol.Envelope{view.NewEnvelope(key.GetPublicKey(), math.MaxFloat32)}
	parameters := &a.Configs[name].Parameters
	var minima, maxima []protocol.Float32
	for _, spec := range parameters.Metrics {
		minima, maxima = append(minima, spec.Min), append(maxima, spec.Max)
	}
	if envelopes[0].Metrics = protocol.NewMetricValues(maxima); parameters.MaxExampleCount > 0 {
		envelopes[0].ExampleCount = math.MaxUint32
	}
	switch result.behavior {
	case TwoEnvelopes:
		other := view.NewEnvelope(key.GetPublicKey(), 0)
		other.Metrics, other.ExampleCount = protocol.NewMetricValues(minima), min(1, parameters.MaxExampleCount)
		envelopes = append(envelopes, other)
	case InvalidMetrics:
		envelopes, result.isInvalid = listInvalidMetrics(envelopes[0], parameters.Metrics), true
	case CraftedValues: // The largest magnitude in every element, which overflows a naive sum.
		for elementIndex, chunk := range update.ComputeLayout(&a.Configs[name].Schema).SplitBlob(blobs[0]) {
			// The first chunk makes the blob unique. Zero is the lowest code of a rotated chunk.
			if chunk.SetMultiplier(math.MaxUint16); elementIndex > 0 && !chunk.IsRotated() {
				copy(chunk.GetCodes(), bytes.Repeat([]byte{1 << 7}, protocol.ChunkLength))
			}
		}
		result.expectedRule = protocol.RuleL2Bound
	case OldEnvelope:
		envelopes[0].Round, result.isInvalid = envelopes[0].Round-1, true
	case FalseHistory:
		envelopes[0].BaseModel, result.isInvalid = protocol.HashValue(envelopes[0].Round), true
	case OtherTask: // Its own update under another name, and one that is valid in the other task but for the sample.
		envelopes[0].Task, result.isInvalid = "unknown", true
		if other := a.views[(slices.Index(a.views, view)+1)%len(a.views)]; other != view {
			envelopes[0].Task = other.GetState().Task
			envelopes = append(envelopes, other.NewEnvelope(key.GetPublicKey(), math.MaxFloat32))
			if blobs = append(blobs, a.buildBlob(key, other, 0)); other.GetState().Release.IsScoring() {
				envelopes[1].Score = protocol.NewScore(2, 1)
			}
		}
	case OldContent:
		if !a.fetchOldBlob(ctx, name, blobs[0]) {
			return
		}
		result.expectedRule = protocol.RuleReplayedContent
	case TwoUpdates:
		blobs = append(blobs, a.buildBlob(key, view, 1))
	default:
		return
	}
	var uploads sync.WaitGroup
	for depotIndex := range a.Network.Genesis.Depots.All() {
		blob, unsigned := blobs[depotIndex%len(blobs)], envelopes[depotIndex%len(envelopes)]
		uploads.Go(func() {
			signed, _ := client.SignUpdate(a.Network.ID, key, unsigned, bytes.NewReader(blob), int64(len(blob))) // It reads memory.
			if a.sendRequest(ctx, depotIndex, a.buildUpload(depotIndex, key, signed.Envelope, blob)) {
				a.Activations.record(result.behavior)
			}
		})
	}
	uploads.Wait()
}

// listInvalidMetrics returns variants of valid, which has a value for each of specs.
func listInvalidMetrics(valid protocol.Envelope, specs []protocol.MetricSpec) (envelopes []protocol.Envelope) {
	variants := []protocol.MetricValues{valid.Metrics + "\x00\x00\x00\x00", valid.Metrics + "\x00"}
	if len(specs) > 0 {
		beyondMax := math.Nextafter32(specs[0].Max.ToFloat(), float32(math.Inf(1)))
		for _, value := range []float32{float32(math.NaN()), float32(math.Inf(-1)), beyondMax} {
			first := binary.BigEndian.AppendUint32(nil, math.Float32bits(value))
			variants = append(variants, protocol.MetricValues(first)+valid.Metrics[len(first):])
		}
	}
	for _, valid.Metrics = range variants {
		envelopes = append(envelopes, valid)
	}
	return envelopes
}

// fetchOldBlob fills buffer with an update that the previous round included.
func (a *attacker) fetchOldBlob(ctx context.Context, name protocol.TaskName, buffer []byte) bool {
	previous := a.previous[name]
	if previous == nil {
		return false
	}
	updates := previous.ListIncludedUpdates()
	return len(updates) > 0 && a.reader.SelectTask(name).GetBlob(ctx, previous.Round, &updates[0], buffer) == nil
}

func (a *attacker) getTarget(depotIndex int) transport.Target {
	depot := &a.Network.Genesis.Depots[depotIndex]
	return transport.NewPinnedTarget(depot.Endpoints.Stores[0].Address, depot.StoreKey)
}

func (a *attacker) buildUpload(depotIndex int, key *protocol.PrivateKey, envelope protocol.SignedEnvelope, blob []byte) httpclient.Request {
	return testupload.BuildRequest(protocol.AuthorizeUpload(a.Network.ID, key, envelope, a.getTarget(depotIndex).Key), blob)
}

// sendRequest reports whether the store answered, with any status.
func (a *attacker) sendRequest(ctx context.Context, depotIndex int, request httpclient.Request) bool {
	_, err := a.http.Fetch(ctx, a.getTarget(depotIndex), request, protocol.MaxBlockSize)
	_, isRefused := errors.AsType[*httpclient.ResponseError](err)
	return err == nil || isRefused
}

// checkAttempts compares attempts with the manifest of the task with name in round.
func (a *attacker) checkAttempts(ctx context.Context, name protocol.TaskName, round uint64, attempts []attempt) error {
	var manifest *protocol.Manifest
	err := client.RetryWhileUnavailable(ctx, func() (err error) {
		manifest, err = a.reader.SelectTask(name).GetManifest(ctx, round)
		return err
	})
	if err != nil {
		return err
	}
	a.previous[name] = manifest
	for _, attempt := range attempts {
		var actualRule protocol.ExclusionRule
		if exclusion := manifest.FindExclusion(attempt.unit); exclusion != nil {
			actualRule = exclusion.Rule
		}
		if manifest.FindUpdate(attempt.unit) != nil && (attempt.isInvalid || actualRule != attempt.expectedRule) {
			a.OnViolation(fmt.Errorf("round %d committed the %s update of unit %s with exclusion rule %q",
				round, attempt.behavior, attempt.unit, actualRule))
		}
	}
	return nil
}
