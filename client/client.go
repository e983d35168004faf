// Package client is the light client of a fedledger network. It needs only the genesis
// file, and verifies everything that it returns, except the depots' own claims from GetStatuses and
// GetDepotStatuses, their median counts of ready units, and the raw bytes of OpenStream.
//
// Open a Client, call Sync, WaitForRound or WaitForCheckIn to obtain a View, and then read summaries,
// manifests, blocks, blobs and models, or Submit an update. Every operation fails over
// between sources, so two hostile depots cost time but never change a result. The error
// of a failed read matches exactly one of ErrVerification, ErrUnavailable and ErrExpired,
// unless local storage failed.
//
// A Client is safe for concurrent use, and returned values are immutable. Deadlines
// follow the monotonic clock, so it works on a device whose wall clock is wrong.
//
// The state directory holds "checkpoint.cbor" and its copy "checkpoint.backup.cbor": the
// canonical CBOR array [1, View], or [2, View, position, hash of position] while the
// summaries after that position await their verification. Both are replaced atomically and fsynced before a
// View is returned, and Open repairs either from the other.
// Conflicts add files named "evidence-*.json".
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Client. The zero value reads from the depots of the roster and
// keeps its state in memory.
type Options struct {
	// StateDirectory holds the verified checkpoint across restarts. It is created if
	// missing, and locked until Close.
	StateDirectory string
	// Storage holds the state instead of StateDirectory.
	Storage Storage
	// ResetDamagedState starts from the genesis if both state files are damaged, so that a device
	// that nobody visits recovers. It is off because the client then cannot detect a rewrite of
	// the history that it had verified; see journal/unit-file-repair.md.
	ResetDamagedState bool
	// FindLastReceipt, which may be nil or return nil, is called if no state file is usable. The first head must then
	// extend the checkpoint of that receipt, if it verifies.
	FindLastReceipt func() *protocol.Receipt
	// AcceptSingleHead lets the first Sync of a client without state succeed if fewer than three depots
	// answer. It is for diagnosing an outage: that head may be arbitrarily old.
	AcceptSingleHead bool
	// Mirrors replaces the roster as the source of reads. An element is an http, https or
	// file URL, or the path of a directory. Uploads always go to the roster, and so do the reads of a
	// client with UnitKey while its mirrors fail or are behind.
	Mirrors []string
	// MirrorTransports serves the mirrors of further URL schemes, by scheme, like a static web server. The host and
	// the path of such a mirror are taken literally.
	MirrorTransports map[string]http.RoundTripper
	// InitialRoster, unless nil, names the stores that a client without a view asks, instead of the genesis.
	InitialRoster *protocol.Roster
	// PreferredDepots lists the indexes of the depots to try first. The other depots
	// follow in random order, and a depot that failed recently comes last.
	PreferredDepots []int
	// UnitKey, the key of an enrolled unit, signs the downloads that have ModelFile.IsUrgent. Stores
	// serve them first only with that signature.
	UnitKey *protocol.PrivateKey
	// DialContext opens TCP connections. The default is a net.Dialer, with the proxy that
	// HTTPS_PROXY, HTTP_PROXY and NO_PROXY select.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// DialDatagram opens connected UDP sockets, over which a client with UnitKey checks in. The default is a
	// net.Dialer. If only DialContext is set, the client sends no datagram, so that nothing bypasses that function.
	DialDatagram func(ctx context.Context, network, address string) (net.Conn, error)
	// Observer receives events, possibly from several goroutines at once. It must not block.
	Observer func(Event)
	// CheckView, if set, must accept the view of each sync before that is stored or returned. It may call
	// CompareViews of the client, and is never called concurrently.
	CheckView func(context.Context, *Client, *View) error
	// SignatureCache is shared by the clients of one process, if there are many.
	SignatureCache *SignatureCache
	// Predecessor is a client of the same network whose verified view and time estimate
	// replace the first Sync, unless this client has a stored view.
	Predecessor *Client
	// FailoverTimeout is how long a depot may make no progress, or withhold a receipt or the
	// next round. A transfer asks a further depot after a tenth of it. The default is a fifth of
	// the round period, from 250 ms to 5 s, and at most 1 s for a receipt.
	FailoverTimeout time.Duration
	// RetryDuration is how long a read repeats requests that fail with a retryable error.
	// The default is 10 s. A read continues while three depots are overloaded, and without
	// UnitKey for about five minutes while all mirrors are. Without UnitKey, a single mirror is never too slow.
	RetryDuration time.Duration
}

// Client is a light client.
type Client struct {
	network       *protocol.Network
	unitKey       *protocol.PrivateKey
	storage       Storage
	storageLock   io.Closer
	observer      func(Event)
	checkView     func(context.Context, *Client, *View) error
	signatures    *SignatureCache
	retryDuration time.Duration
	// failoverTimeout is zero if it follows the round period.
	failoverTimeout time.Duration

	transport *httpclient.Client
	archives  archive.Adapter
	// dialDatagram is nil if the client sends no datagram.
	dialDatagram dialFunc
	routes       routeSet
	sources      *sourceSet
	blobQueue    hedge.Queue[source]
	traffic      trafficCounter
	clock        networkClock
	// checkInClock is set by the opening of a round, because any other head may be as old as a short
	// period. Unlike clock, it is not set back by the old head of a stalled network.
	checkInClock networkClock
	// isCheckInClockProvisional tells that checkInClock has started from a head of unknown age instead.
	isCheckInClockProvisional atomic.Bool

	handshakeCounts handshakeCounts
	openingPolls    atomic.Pointer[pollSet]
	// deferralPauseEnd is nil until a unit has yielded to others for too long.
	deferralPauseEnd atomic.Pointer[time.Time]
	// The rates are nil until a transfer has measured them.
	downlinkRates, uplinkRates atomic.Pointer[flow.LinkRates]
	// downloadSource completed the download of the training copy. Submit clears it.
	downloadSource atomic.Pointer[source]

	// viewLock is held from reading view as the base of a change until the new view is stored.
	viewLock *semaphore.Weighted
	// view is nil until the first Sync. It is durable before it is stored here.
	view atomic.Pointer[View]
	// catchUp is the progress of an interrupted sync, under viewLock.
	catchUp summaryRange
	// backlog is nil unless the summaries of view are verified only up to it. It changes under viewLock.
	backlog atomic.Pointer[summaryPosition]
	// headMirrors is the result of ListHeadMirrors, or nil before the first sync.
	headMirrors atomic.Pointer[[]string]
	// acceptsSingleHead tells that a client without a view needs no comparison.
	acceptsSingleHead bool
	// hasLostView tells that the state files were damaged, or are missing beside a receipt.
	hasLostView bool
	// recoveredStatement is nil unless a receipt has outlasted those files.
	recoveredStatement *Statement
	// config is the most recently used Config object.
	config      atomic.Pointer[cachedConfig]
	eligibility eligibilityCache
}

// Open returns a client of network with the stored state, if any. It sends no request.
func Open(network *protocol.Network, options Options) (*Client, error) {
	if options.StateDirectory != "" && options.Storage != nil {
		return nil, errors.New("options StateDirectory and Storage are mutually exclusive")
	}
	if options.InitialRoster != nil {
		if err := options.InitialRoster.Validate(); err != nil {
			return nil, fmt.Errorf("option InitialRoster: %w", err)
		}
	}
	sources, err := newSourceSet(cmp.Or(options.InitialRoster, &network.Genesis.Depots), &options)
	if err != nil {
		return nil, err
	}
	c := &Client{
		network:         network,
		unitKey:         options.UnitKey,
		storage:         options.Storage,
		observer:        options.Observer,
		checkView:       options.CheckView,
		signatures:      options.SignatureCache,
		retryDuration:   cmp.Or(options.RetryDuration, defaultRetryDuration),
		failoverTimeout: options.FailoverTimeout,
		sources:         sources,
		blobQueue:       hedge.Queue[source]{MaxWindow: maxConnectionsPerStore},
		viewLock:        semaphore.NewWeighted(1),
	}
	if c.dialDatagram = options.DialDatagram; c.dialDatagram == nil && options.DialContext == nil {
		c.dialDatagram = new(net.Dialer).DialContext
	}
	c.acceptsSingleHead = options.AcceptSingleHead || len(options.Mirrors) > 0
	c.transport = c.newTransport(options.DialContext, options.MirrorTransports)
	c.archives = archive.Adapter{Next: c.sendToMirror, MarkInvalid: markInvalid, MarkInterrupted: markInterrupted}
	c.config.Store(&cachedConfig{hash: protocol.HashValue(&network.Genesis.Config), config: &network.Genesis.Config})
	if options.StateDirectory != "" {
		if c.storage, c.storageLock, err = openDirectoryStorage(options.StateDirectory, network.ID); err != nil {
			return nil, err
		}
	}
	if err := c.loadView(options.ResetDamagedState); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	if c.GetView() == nil && options.FindLastReceipt != nil {
		if receipt := options.FindLastReceipt(); receipt != nil && VerifyReceipt(network, receipt) == nil {
			c.hasLostView, c.recoveredStatement = true, &Statement{Checkpoint: receipt.Checkpoint, Transitions: receipt.Transitions}
		}
	}
	if options.Predecessor != nil && c.GetView() == nil {
		if err := c.inheritView(options.Predecessor); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *Client) inheritView(predecessor *Client) error {
	view := predecessor.GetView()
	if err := protocol.CheckHash("network of option Predecessor", predecessor.network.ID, c.network.ID); err != nil || view == nil {
		return err
	}
	c.clock.copyEstimate(&predecessor.clock)
	c.checkInClock.copyEstimate(&predecessor.checkInClock)
	c.isCheckInClockProvisional.Store(predecessor.isCheckInClockProvisional.Load())
	c.config.Store(predecessor.config.Load())
	return c.storeState(view, predecessor.backlog.Load())
}

// Close closes idle connections and unlocks the state directory.
func (c *Client) Close() error {
	c.CloseIdleConnections()
	if c.storageLock == nil {
		return nil
	}
	return c.storageLock.Close()
}

// GetNetwork returns the network that was passed to Open.
func (c *Client) GetNetwork() *protocol.Network { return c.network }

// GetView returns the latest verified view, or nil before the first Sync of a new client.
func (c *Client) GetView() *View { return c.view.Load() }

// requireView returns the latest view, after a Sync if there is none.
func (c *Client) requireView(ctx context.Context) (*View, error) {
	if view := c.GetView(); view != nil {
		return view, nil
	}
	result, err := c.Sync(ctx)
	if err != nil {
		return nil, err
	}
	return result.View, nil
}
