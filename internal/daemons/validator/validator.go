// Package validator is the validator daemon. It executes the writes and sends of package
// engine, exchanges messages with its peers, and serves entries and feeds to stores.
//
// One goroutine owns the engine. It takes all queued input and runs one step. Other goroutines make the
// writes of that step durable, and only then are its votes sent and its blocks published. A failed write ends
// Run, so it never yields a vote. Connections decode messages and verify entry signatures
// on their own goroutines.
//
// Each validator requests pathMessages from each peer over mutual TLS. The response is an
// endless sequence of frames (protocol.AppendFrame) that each hold one engine.Message or a
// fragment of a large one; an empty frame is a keepalive.
package validator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// BootstrapPeer is the key and host:port address of a current validator.
type BootstrapPeer = engine.Peer

// Status describes a validator.
type Status = engine.Status

// Interceptor sits between the engine and the network. It must not modify a message,
// which is shared; it substitutes a copy.
type Interceptor interface {
	// InterceptSend replaces the transmission of message to recipient. It runs on the
	// engine's goroutine and must not block. It may call send any number of times, also
	// later and from other goroutines.
	InterceptSend(recipient protocol.PublicKey, message *engine.Message, send func(protocol.PublicKey, *engine.Message))
	// InterceptReceive returns the message that the engine receives instead, or nil. It
	// runs on the engine's goroutine. Entries from a store have the store key as sender.
	InterceptReceive(sender protocol.PublicKey, message *engine.Message) *engine.Message
}

// Config configures a validator.
type Config struct {
	Network *protocol.Network
	// Key is the validator key. Until the roster holds it, the validator only observes.
	Key *protocol.PrivateKey
	// Directory is the data directory on FS, which defaults to the operating system's.
	Directory string
	FS        vfs.FS
	// Listener accepts TCP connections, to which the validator adds TLS. It is closed when
	// New fails or Run returns.
	Listener net.Listener
	Stack    transport.Stack
	// BootstrapPeers lets a new validator sync when the keys or addresses of the genesis
	// are no longer in use.
	BootstrapPeers []BootstrapPeer
	// Now is the wall clock, time.Now by default. Timeouts use the monotonic clock.
	Now func() time.Time
	// GetLocalTimeOffset, which may be nil, returns the time offset for as long as the ledger has none.
	GetLocalTimeOffset func() time.Duration
	// Logger, Registerer and Interceptor may be nil.
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	Interceptor Interceptor
}

// Validator is a validator daemon. Its methods are safe for concurrent use.
type Validator struct {
	config    Config
	startTime time.Time
	lock      io.Closer
	db        *ledgerdb.DB
	votes     *votelog.Log
	syncer    *ledgersync.Syncer
	engine    *engine.Engine
	verifier  *entryVerifier
	metrics   *metrics

	inputs chan input
	depots [protocol.MaxDepotCount]depotLimits
	// links is replaced, never modified, by the engine's goroutine.
	links  atomic.Pointer[map[protocol.PublicKey]*link]
	view   atomic.Pointer[ledgerView]
	status atomic.Pointer[Status]
	// statusTime is the monotonic time, as a time.Duration, at which status was stored.
	statusTime atomic.Int64
	// ownFeedCount is the number of feeds that the stores of this depot follow.
	ownFeedCount atomic.Int64
	// hashedProposal is the latest result of hashProposal, which an Interceptor calls once per recipient.
	hashedProposal atomic.Pointer[hashedProposal]
}

// New opens the data directory. The caller must then call Run, which releases it.
func New(config Config) (*Validator, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	v := &Validator{config: config, startTime: time.Now(), inputs: make(chan input, inputQueueLength)}
	if err := v.openEngine(); err != nil {
		return nil, errors.Join(err, v.closeStorage(), config.Listener.Close())
	}
	for depotIndex := range v.depots {
		v.depots[depotIndex] = newDepotLimits()
	}
	v.links.Store(&map[protocol.PublicKey]*link{})
	v.publishLedger(v.engine.GetSnapshot())
	v.publishStatus(v.engine.GetStatus())
	registerReadiness(config.Registerer, func() bool { return v.GetStatus().IsReady })
	return v, nil
}

func (v *Validator) openEngine() (err error) {
	config := &v.config
	if v.lock, err = vfs.OpenDataDirectory(config.FS, config.Directory, "validator", config.Network.ID); err != nil {
		return err
	}
	if v.db, err = ledgerdb.Open(config.FS, config.FS.PathJoin(config.Directory, ledgerDirectoryName), config.Network, config.Logger); err != nil {
		return err
	}
	v.metrics = newMetrics(config.Registerer)
	v.verifier = newEntryVerifier(v.metrics.verifiedEntries)
	var bootstrapValidators []transport.Target
	for _, peer := range config.BootstrapPeers {
		bootstrapValidators = append(bootstrapValidators, transport.NewPinnedTarget(peer.Address, peer.Key))
	}
	v.syncer = ledgersync.New(ledgersync.Options{
		Network: config.Network, DB: v.db, Key: config.Key, Stack: config.Stack, Now: config.Now, Logger: config.Logger, Registerer: config.Registerer,
		BootstrapValidators: bootstrapValidators,
	})
	if err := v.openVoteLog(); err != nil {
		return err
	}
	return v.startEngine()
}

// startEngine creates the engine from the disk. A skip to a snapshot is therefore a restart, with a
// new nonce, and the restart rule needs no case for it. Only the clock must not restart.
func (v *Validator) startEngine() (err error) {
	write, err := v.votes.GetContent().SigningRecord.CoverLedger(v.db, v.db.GetSize()-1)
	if write != nil {
		err = v.votes.AppendChange((*votelog.Content)(write))
	}
	if err != nil {
		return err
	}
	config := &v.config
	engineConfig := engine.Config{
		Key: config.Key, Scheme: consensus.Ed25519{}, Storage: v.db, VerifyEntry: v.verifier.verifyEntry, BootstrapPeers: config.BootstrapPeers,
		GetLocalTimeOffset: config.GetLocalTimeOffset, Predecessor: v.engine,
		HasOwnStore: func() bool { return v.ownFeedCount.Load() > 0 },
	}
	engineConfig.SigningRecord, engineConfig.Records = v.votes.GetContent().SigningRecord, v.votes.GetContent().Records
	_, _ = rand.Read(engineConfig.Nonce[:]) // crypto/rand.Read never returns an error.
	if v.engine, err = engine.New(engineConfig, v.readClocks()); err != nil {
		return fmt.Errorf("data directory %s: %w", config.Directory, err)
	}
	return nil
}

func (v *Validator) closeStorage() (err error) {
	if v.db != nil {
		err = v.db.Close()
	}
	if v.votes != nil {
		err = errors.Join(err, v.votes.Close())
	}
	if v.lock != nil {
		err = errors.Join(err, v.lock.Close())
	}
	return err
}

// Run runs the validator until ctx is done, and then returns nil. It returns an error if
// the disk or the listener fails.
func (v *Validator) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	client := httpclient.New(v.config.Stack, httpclient.Options{Key: v.config.Key, StallTimeout: streamStallTimeout})
	defer client.Close()
	for _, storeKey := range v.view.Load().snapshot.StoreKeys.ListKeys() {
		group.Go(func() error {
			storeKey.PrepareTable()
			return nil
		})
	}
	group.Go(func() error {
		v.syncer.Run(ctx)
		return nil
	})
	group.Go(func() error {
		return v.runEngine(ctx, func(peerLink *link) {
			group.Go(func() error {
				v.receiveFromPeer(client, peerLink)
				return nil
			})
		})
	})
	group.Go(func() error {
		return httpserver.Serve(ctx, v.config.Stack, v.config.Listener, httpserver.Options{
			Handler:         v.newHandler(),
			Key:             v.config.Key,
			IsPeerKey:       v.isDepotKey,
			IsPeerOnly:      true,
			OnForeignClient: v.metrics.foreignRequests.Inc,
			MaxConnections:  maxConnections,
			Logger:          v.config.Logger,
		})
	})
	return errors.Join(group.Wait(), v.closeStorage())
}

// GetStatus returns the state after the last durable step. The validator is not ready if that is too long ago.
func (v *Validator) GetStatus() Status {
	status := *v.status.Load()
	status.IsReady = status.IsReady && v.getStatusAge() <= maxStatusAge
	return status
}

func (v *Validator) getStatusAge() time.Duration {
	return time.Since(v.startTime) - time.Duration(v.statusTime.Load())
}

// CheckReadiness returns an error with the reason unless Status.IsReady is true.
func (v *Validator) CheckReadiness() error {
	switch status := v.GetStatus(); {
	case status.IsReady:
		return nil
	case v.getStatusAge() > maxStatusAge:
		return protocol.Errorf(protocol.CodeNotYetAvailable,
			"validator is not ready: height %d; it has finished no step for %v, so its disk may hang", status.Height, v.getStatusAge().Round(time.Second))
	case status.Mode != engine.ModeVoting:
		return protocol.Errorf(protocol.CodeNotYetAvailable, httpapi.ValidatorModePrefix+"%s, height %d", status.Mode, status.Height)
	default:
		return protocol.Errorf(protocol.CodeNotYetAvailable,
			"validator is not ready: mode %s, height %d; it hears %d voting peers, and %d of those hear it, expected at least %d",
			status.Mode, status.Height, status.LivePeerCount, status.ReachedPeerCount, v.view.Load().snapshot.GetCommittee().GetQuorum()-1)
	}
}

func (v *Validator) readClocks() consensus.Instant {
	return consensus.Instant{Monotonic: time.Since(v.startTime), Wall: protocol.NewTimestamp(v.config.Now())}
}

// isDepotKey accepts peers and stores. It also accepts the roster itself, because the
// first links exist only after the first step.
func (v *Validator) isDepotKey(key protocol.PublicKey) bool {
	_, err := v.findKeyDepot(key)
	return err == nil || v.findLink(key) != nil
}
