package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// shortFailoverTimeout is for tests in which a store never answers.
const shortFailoverTimeout = 200 * time.Millisecond

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newContext returns a context that ends a test that would otherwise hang.
func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// openClient returns a client that tries the depots in order of index.
func openClient(t *testing.T, network *mockstore.Network, options client.Options) *client.Client {
	t.Helper()
	if options.PreferredDepots == nil {
		options.PreferredDepots = []int{0, 1, 2, 3, 4, 5, 6}
	}
	if options.DialContext == nil {
		options.DialContext = network.DialContext
	}
	c, err := client.Open(network.Network, options)
	testutil.RequireNoError(t, err)
	t.Cleanup(c.CloseIdleConnections)
	return c
}

func openSyncedClient(t *testing.T, network *mockstore.Network, options client.Options) *client.Client {
	t.Helper()
	c := openClient(t, network, options)
	requireLatestHead(t, c, network)
	return c
}

// requireLatestHead syncs c and requires that it reaches the head of the honest history.
func requireLatestHead(t *testing.T, c *client.Client, network *mockstore.Network) *client.SyncResult {
	t.Helper()
	result, err := c.Sync(newContext(t))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "checkpoint", result.View.Head.Checkpoint.Checkpoint, network.GetHead().Checkpoint.Checkpoint)
	return result
}

func setFaults(stores []*mockstore.Store, fault mockstore.Fault) {
	for _, store := range stores {
		store.SetFault(fault)
	}
}

// requireClass requires that err matches expected and no other class.
func requireClass(t *testing.T, err, expected error) {
	t.Helper()
	for _, class := range []error{client.ErrVerification, client.ErrUnavailable, client.ErrExpired, client.ErrRoundClosed, client.ErrRefused} {
		if errors.Is(err, class) != errors.Is(expected, class) {
			t.Fatalf("error is %v, expected only class %q", err, expected)
		}
	}
}

// newUpdate returns an in-bound update of the current round that marker distinguishes.
func newUpdate(network *mockstore.Network, key *protocol.PrivateKey, marker byte) (*client.Update, []byte) {
	round := network.GetHead().Last.State.Round
	blob := make([]byte, network.Network.Genesis.Config.Schema.GetBlobSize())
	blob[0], blob[2], blob[3] = 1, marker, byte(round.Number)
	return client.NewUpdate(network.Network.ID, key, &round, blob, 0.5), blob
}

func commitUpdate(t *testing.T, network *mockstore.Network, key *protocol.PrivateKey, marker byte) *client.Update {
	t.Helper()
	update, blob := newUpdate(network, key, marker)
	testutil.RequireNoError(t, network.CommitUpdate(update.Envelope, blob))
	return update
}

// eventLog records the events of a client.
type eventLog struct {
	mutex  sync.Mutex
	events []client.Event
}

func (l *eventLog) recordEvent(event client.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

func (l *eventLog) listEvents(kind client.EventKind) []client.Event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.events), func(event client.Event) bool { return event.Kind != kind })
}

// listInvalidDepots returns the depots that were reported with a verification failure.
func (l *eventLog) listInvalidDepots() (depots protocol.DepotSet) {
	for _, event := range l.listEvents(client.EventFailure) {
		if errors.Is(event.Err, client.ErrVerification) {
			depots = depots.Add(event.DepotIndex)
		}
	}
	return depots
}
