// Package store assembles the store daemon: the local ledger, the write path for updates,
// publication, repair and the HTTP handlers.
//
// Call New, then Run once. The data directory holds:
//
//	ledger/   the ledger database
//	blobs/    update blobs, by round
//	models/   model files, by hash
//	ballast   disk space for leaving an exhausted disk
//	unit-reports.json
//	successors-1   only if the store was removed while the disk had no space for the ledger
//
// All disk and network access passes through Config.FS and Config.Stack, so a test can
// crash a store or make it misbehave. GetStatus is safe for concurrent use during Run.
package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/explorer"
	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/publication"
	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/daemons/store/repair"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/daemons/store/saturation"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/daemons/store/unitreports"
	"github.com/ciderlane/fedledger/internal/daemons/store/upload"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Names within the data directory.
const (
	LedgerDirectoryName = "ledger"
	BlobDirectoryName   = "blobs"
	ModelDirectoryName  = "models"
	UnitReportFileName  = "unit-reports.json"
	BallastFileName     = "ballast"
	// segmentFileName is unlinked as soon as it is open.
	segmentFileName = "segments.tmp"
)

// Store is one store process of a depot.
type Store struct {
	config     Config
	instanceID string
	// closers holds what New opened, in that order.
	closers []io.Closer

	ballast    ballast
	blobs      *blobfiles.Store
	models     *modelfiles.Store
	ledger     *localledger.Ledger
	submitter  *localledger.Submitter
	peers      *peers.Pool
	pacer      *pacing.Pacer
	admission  *admission.Scheduler
	holder     *replication.Holder
	replicator *replication.Replicator
	uploads    *upload.Service
	publisher  *publication.Publisher
	repairer   *repair.Repairer
	reports    *unitreports.Registry
	queries    server.QueryHandlers
	saturation *saturation.Monitor
	notices    *notices.Service

	modelHandlers *server.ModelHandlers
	nextModelSize atomic.Pointer[modelSize]
}

// New opens the data directory. After a success, Run releases it and closes the listeners.
func New(config Config) (*Store, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	s := &Store{config: config, instanceID: rand.Text()}
	for _, step := range []func() error{s.openLedger, s.openWritePath, s.openUnitReports, s.openPublication, s.openQueries, s.openSaturationMonitor, s.openNotices} {
		if err := step(); err != nil {
			return nil, errors.Join(err, s.closeStorage())
		}
	}
	s.warnIfUnlisted()
	return s, nil
}

func (s *Store) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

func (s *Store) openLedger() error {
	c := &s.config
	lock, err := vfs.OpenDataDirectory(c.FS, c.Directory, "store", c.Network.ID)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, lock)
	s.ballast.config, s.ballast.path = c, s.getPath(BallastFileName)
	s.ballast.deleteIfExhausted(false)
	defer s.ballast.allocate()
	db, err := ledgerdb.Open(c.FS, s.getPath(LedgerDirectoryName), c.Network, c.Logger)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, db)
	s.ledger, err = localledger.New(localledger.Options{
		Network: c.Network, DB: db, Key: c.Key, Stack: c.Stack, MirrorURLs: c.MirrorURLs, IsDiskFull: s.isLedgerDiskFull,
		OnValidProposal: s.deleteBallastForProposal, SuccessorTargets: s.loadSuccessorTargets(),
		WriteEvidence: func(name string, data []byte) error { return vfs.WriteFileAtomic(c.FS, s.getPath(name), data) },
		Now:           c.Now, Logger: c.Logger, Registerer: c.Registerer,
	})
	if err == nil {
		s.submitter = localledger.NewSubmitter(s.ledger)
	}
	return err
}

// isLedgerDiskFull leaves the database enough space to flush and to reopen. A filesystem that
// cannot report its usage is not full.
func (s *Store) isLedgerDiskFull() bool {
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	return err == nil && usage.AvailBytes < s.config.DiskReserveBytes/ledgerFloorRatio
}

func (s *Store) openWritePath() (err error) {
	c := &s.config
	// Rounds continue while two stores are full. Their models must not displace the ledger, which
	// has yet to receive the retention proposal that frees the disk.
	ledgerReserveBytes := c.DiskReserveBytes / 2
	if s.models, err = modelfiles.Open(c.FS, s.getPath(ModelDirectoryName), ledgerReserveBytes, c.Logger); err != nil {
		return err
	}
	s.blobs, err = blobfiles.Open(blobfiles.Options{
		FS: c.FS, Directory: s.getPath(BlobDirectoryName), ReserveBytes: c.DiskReserveBytes, Registerer: c.Registerer,
		GetModelBytes: s.getNextModelSize,
	})
	if err != nil {
		return err
	}
	s.peers = peers.NewPool(peers.Options{
		Key: c.Key, Name: c.Name, GetRoster: func() *protocol.Roster { return s.ledger.GetLatestSnapshot().Roster },
		GetPeerRoster:    func() *protocol.Roster { return s.ledger.GetLatestSnapshot().GetPeerRoster() },
		ListFormerStores: s.listFormerStores, Stack: c.Stack, Logger: c.Logger, Registerer: c.Registerer,
	})
	s.ledger.Subscribe(s.recordAttesters)
	s.pacer = pacing.NewPacer(s.peers.GetQueueingDelay, c.Registerer)
	s.admission = httpserver.NewScheduler(c.Listener)
	s.registerAdmissionMetrics()
	s.holder = replication.NewHolder(replication.HolderOptions{
		Key: c.Key, Ledger: s.ledger, Blobs: s.blobs, FS: c.FS, TemporaryPath: s.getPath(segmentFileName), Logger: c.Logger,
	})
	s.replicator = replication.NewReplicator(replication.ReplicatorOptions{
		Ledger: s.ledger, Submitter: s.submitter, Pacer: s.pacer, Admission: s.admission, Peers: s.peers, Logger: c.Logger, Registerer: c.Registerer,
	})
	s.uploads = upload.NewService(upload.Options{
		NetworkID: c.Network.ID, StoreKey: c.Key.GetPublicKey(), Holder: s.holder, Replicator: s.replicator, Registerer: c.Registerer,
		OnDurations: func(envelope *protocol.Envelope, durations httpapi.UnitDurations) {
			s.queries.Service.RecordDurations(envelope, durations)
		},
	})
	return nil
}

// recordAttesters ignores the old blocks of a local ledger that is catching up.
func (s *Store) recordAttesters(result *chain.Result) {
	var signers protocol.DepotSet
	for _, update := range result.Updates {
		signers |= update.Certificate.Attestations.Signers
	}
	if signers != 0 && !s.ledger.GetStatus().IsCatchingUp {
		s.peers.RecordAttesters(signers, 2*result.Snapshot.Config.Parameters.RoundPeriod.ToDuration())
	}
}

func (s *Store) listFormerStores() (stores []peers.Peer) {
	for _, former := range s.ledger.GetDB().ListFormerStores() {
		stores = append(stores, peers.Peer{DepotIndex: former.DepotIndex, Address: former.Address, Key: former.Key})
	}
	return stores
}

func (s *Store) openUnitReports() (err error) {
	s.reports, err = unitreports.Open(unitreports.Options{
		Ledger: s.ledger, Peers: s.peers, FS: s.config.FS, Path: s.getPath(UnitReportFileName), Logger: s.config.Logger,
	})
	return err
}

func (s *Store) openPublication() (err error) {
	c := &s.config
	var initialModel tensor.Content
	if c.InitialModelPath != "" {
		switch file, err := (&vfs.SharedFiles{FS: c.FS}).Open(c.InitialModelPath); {
		case errors.Is(err, fs.ErrNotExist):
			// A depot that joins later has no such file, and the model may have expired.
			c.Logger.Warn("initial model file does not exist; other stores supply the model", "path", c.InitialModelPath)
		case err != nil:
			return fmt.Errorf("read the initial model: %w", err)
		default:
			defer file.Close()
			initialModel = file
		}
	}
	s.publisher, err = publication.New(publication.Config{
		Key: c.Key, Ledger: s.ledger, Peers: s.peers, Blobs: s.blobs, Models: s.models, SubmitEntry: s.submitter.Submit,
		OnDamagedBlob: func(key blobfiles.Key) { s.repairer.ReportDamagedBlob(key) },
		OnModelComputed: func(snapshot *chain.Snapshot, files *modelfiles.ModelDraft) {
			s.modelHandlers.AnnounceModel(snapshot, files)
		},
		InitialModel: initialModel, Logger: c.Logger, Registerer: c.Registerer,
	})
	if err != nil {
		return err
	}
	s.repairer = repair.New(repair.Config{
		Ledger: s.ledger, Peers: s.peers, Blobs: s.blobs, Models: s.models, ModelSyncer: s.publisher.ModelSyncer, InstanceID: s.instanceID,
		FS: c.FS, BlobDirectory: s.getPath(BlobDirectoryName), ReserveBytes: c.DiskReserveBytes,
		BytesPerSecond: c.RepairBytesPerSecond, Now: c.Now, Logger: c.Logger, Registerer: c.Registerer,
	})
	if err := s.storeInitialFrozenBase(); err != nil {
		return err
	}
	s.modelHandlers = &server.ModelHandlers{
		Ledger: s.ledger, Models: s.models, ModelSyncer: s.publisher.ModelSyncer, Repairer: s.repairer, SampledUnits: &server.SampledUnits{StoreKey: c.Key.GetPublicKey()},
	}
	return nil
}

func (s *Store) openQueries() error {
	s.queries = server.QueryHandlers{
		Service: query.NewService(s.ledger, s.reports), Health: query.NewHealthCollector(s.ledger, query.NewStatusFetcher(s.peers), s.config.Now),
	}
	if s.config.Registerer == nil {
		return nil
	}
	return s.config.Registerer.Register(query.Metrics(s.queries))
}

// warnIfUnlisted reports a likely mistake in the configuration. It is no error: a proposal
// that adds this store may follow, or may be in blocks that the local ledger has yet to fetch.
func (s *Store) warnIfUnlisted() {
	if self, _ := s.peers.GetSelf(); self.Address == "" {
		s.config.Logger.Warn("stored roster has no store with this key and name; the store gets no uploads until it does",
			"key", self.Key, "name", self.Name, "height", s.ledger.GetSnapshot().Header.Height)
	}
}

func (s *Store) closeStorage() error {
	var errs []error
	for _, closer := range slices.Backward(s.closers) {
		errs = append(errs, closer.Close())
	}
	return errors.Join(errs...)
}

// Run serves until ctx is done, and then returns nil. It returns an error if a listener or
// the ledger database fails.
func (s *Store) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{
		s.ledger.Run, s.submitter.Run, s.peers.Run, s.holder.Run, s.replicator.Run, s.publisher.Run, s.publisher.ModelSyncer.Run, s.repairer.Run, s.reports.Run,
		s.queries.Service.Run, s.saturation.Run, s.modelHandlers.Run,
		s.renewAllowances, s.ballast.maintain, s.saveSuccessors, s.serveDatagrams, s.announceSamples,
	} {
		group.Go(func() error { return run(ctx) })
	}
	c, handler := &s.config, server.NewRouter(s.peers, s.pacer, s.admission, s.buildRouteGroups()...)
	group.Go(func() error {
		return httpserver.Serve(ctx, c.Stack, c.Listener, httpserver.Options{
			Handler: handler, Key: c.Key, PlainPaths: httpapi.PlainPaths, WebCertificate: c.WebCertificate, IsPeerKey: s.peers.IsStoreKey, Logger: c.Logger,
			Admission: s.admission, RedeemToken: s.notices.RedeemToken,
		})
	})
	if c.PlainListener != nil {
		group.Go(func() error {
			return httpserver.Serve(ctx, c.Stack, c.PlainListener, httpserver.Options{
				Handler: handler, MaxConnections: maxPlainConnections, Admission: s.admission, Logger: c.Logger,
			})
		})
	}
	err := group.Wait()
	s.peers.Close()
	return errors.Join(err, s.closeStorage())
}

func (s *Store) buildRouteGroups() []server.RouteGroup {
	return []server.RouteGroup{
		forwardingRoutes{store: s, routes: server.NewLedgerHandlers(s.ledger, s.submitter, &server.Openings{StoreKey: s.config.Key.GetPublicKey(), Admission: s.admission})},
		server.StatusHandlers{GetStatus: s.GetStatus},
		server.UnitReportHandlers{Registry: s.reports},
		explorer.Handlers{},
		s.notices,
		s.queries,
		server.UploadHandlers{Service: s.uploads},
		server.ReplicaHandlers{Holder: s.holder, Blobs: s.blobs, OnDamagedBlob: s.repairer.ReportDamagedBlob},
		server.NewBlobHandlers(server.BlobOptions{
			Ledger: s.ledger, Blobs: s.blobs, Peers: s.peers, OnDamagedBlob: s.repairer.ReportDamagedBlob,
		}),
		s.modelHandlers,
		&server.SumHandlers{Publisher: s.publisher, Peers: s.peers},
		&server.RepairHandlers{Ledger: s.ledger, ModelSyncer: s.publisher.ModelSyncer, Repairer: s.repairer, Peers: s.peers},
	}
}

// renewAllowances tells the pacer when rounds open and close, until ctx is done.
func (s *Store) renewAllowances(ctx context.Context) error {
	for ctx.Err() == nil {
		snapshot := s.ledger.GetSnapshot()
		var maxModelSize, sampledCount int
		var hasExpiry bool
		for _, task := range snapshot.ListTasks() {
			if modelSize, _, _ := aggregate.GetFileSizes(&task.Config.Schema); task.GetTaskSpec().Status != protocol.TaskRemoved {
				maxModelSize, hasExpiry = max(maxModelSize, modelSize), hasExpiry || task.State.Retention != protocol.Retention{}
			}
			if task.State.Round.Number == snapshot.State.Round.Number {
				sampledCount += len(task.Sample)
			}
		}
		s.pacer.StartRound(maxModelSize)
		s.pacer.SetRoundParameters(flow.RoundParameters{
			Period: snapshot.Config.Parameters.RoundPeriod.ToDuration(), SampleSize: sampledCount,
			StoreCount: len(peers.ConvertRoster(snapshot.Roster)), HasExpiry: hasExpiry,
		})
		round := snapshot.State.Round.Number
		// The waits fail only with ctx.
		_, _ = s.ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return next.State.Round.IsClosed(round) })
		s.admission.CloseRound()
		s.pacer.CloseRound()
		_, _ = s.ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return next.State.Round.Number != round })
	}
	return nil
}

// GetStatus returns what the store serves at httpapi.PathStatus. DepotIndex is -1 while the
// roster lacks the store's key.
func (s *Store) GetStatus() httpapi.Status {
	snapshot, ledger, content := s.ledger.GetSnapshot(), s.ledger.GetStatus(), s.repairer.GetStatus()
	database := s.ledger.GetDB().GetHealth()
	self, _ := s.peers.GetSelf()
	usage, _ := s.config.FS.GetDiskUsage(s.config.Directory) // Zero if the filesystem cannot report it.
	var unstored *httpapi.UnstoredLedger
	if latest := s.ledger.GetLatestSnapshot(); latest.Header.Height > s.ledger.GetSnapshot().Header.Height {
		unstored = &httpapi.UnstoredLedger{Round: latest.State.Round.Number, Sequence: latest.Governance.Sequence}
		unstored.RoundPeriod = min(latest.Config.Parameters.RoundPeriod, latest.GetNextSettings().Config.Parameters.RoundPeriod)
		for depotIndex := range latest.GetCommittee().All() {
			sequence := latest.Governance.DepotSequences[depotIndex]
			depot := &httpapi.UnstoredDepot{Sequence: sequence, Endpoints: latest.Roster[depotIndex].Endpoints, HasPendingReplacement: latest.IsDepotReplaced(depotIndex)}
			if sequence > snapshot.Governance.DepotSequences[depotIndex] || depot.HasPendingReplacement ||
				protocol.HashValue(&depot.Endpoints) != protocol.HashValue(&snapshot.Roster[depotIndex].Endpoints) {
				unstored.Depots[depotIndex] = depot
			}
		}
	}
	return httpapi.Status{
		NetworkID: snapshot.NetworkID, Version: s.config.Version, DepotIndex: self.DepotIndex, StoreName: s.config.Name, InstanceID: s.instanceID,
		LatestVersion: protocol.LatestVersion, Validator: ledger.Validator, ValidatorFault: ledger.ValidatorFault,
		Time: protocol.NewTimestamp(s.config.Now()), Height: snapshot.Header.Height, BlockTime: snapshot.Header.Time,
		CheckpointSize: ledger.CheckpointSize, Round: snapshot.State.Round, UpdateCount: snapshot.Header.UpdateCount,
		MissingBlockCount: database.MissingBlockCount, DamagedDatabaseCount: database.CountDamagedDatabases(),
		ValidatorDamagedDatabaseCount: ledger.ValidatorDamagedDatabaseCount,
		IsCatchingUp:                  database.MissingBlockCount > 0 || ledger.IsCatchingUp || content.IsCatchingUp, IsValidatorReachable: ledger.IsValidatorReachable,
		MissingBlobCount: content.MissingBlobCount, MissingModelFileCount: content.MissingModelFileCount, UncheckedRoundCount: content.UncheckedRoundCount,
		LostBlobCount: content.LostBlobCount, LostModelFileCount: content.LostModelFileCount, ListedStoreName: content.ListedName, AwaitedStoreName: content.AwaitedName,
		LiveDepots: s.peers.GetLiveDepots(), ActiveDepots: s.peers.GetActiveDepots(), Unstored: unstored, IgnoredClockStep: ledger.IgnoredClockStep,
		DiskDaysLeft: content.DiskDaysLeft, Handover: content.Handover,
		DiskReserveBytes: s.config.DiskReserveBytes,
		DiskFreeBytes:    usage.AvailBytes, DiskTotalBytes: usage.TotalBytes,
		SaturatedResources: s.saturation.ListSaturatedResources(),
		IsDiskFull:         s.blobs.CheckSpace(localledger.GetMaxBlobSize(snapshot)) != nil,
		ReplicationDelay:   protocol.NewMilliseconds(s.replicator.EstimateDelay()),
	}
}
