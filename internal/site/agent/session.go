package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// session owns all network activity of an active site, so ending it stops all egress.
type session struct {
	site      *state.Site
	exchange  *exchangeclient.Client
	charges   *chargeRegistry
	publisher *publisher
	validator *validator
	// savedCoordinators is the list that applyProfile last read from the profile.
	savedCoordinators []string

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func startSession(
	ctx context.Context, site *state.Site, options Options, chargeLock *semaphore.Weighted,
) (*session, error) {
	client, err := exchangeclient.OpenActive(site)
	if err != nil {
		return nil, err
	}
	client.Guard.ExpectNotifications()
	charges := &chargeRegistry{site: site, exchange: client, lock: chargeLock}
	s := &session{site: site, exchange: client, charges: charges}
	s.savedCoordinators = client.RPC.Identity.Coordinators
	s.ctx, s.cancel = client.Guard.BindContext(ctx)
	s.publisher = &publisher{
		exchange:   client,
		generators: newModelCache(s.ctx, s.charges, protocol.ArtifactGenerator, loadValidGenerator),
	}
	s.publisher.generators.isOpen = s.isRevisionOpen
	s.validator = &validator{
		exchange:   client,
		references: newModelCache(s.ctx, s.charges, protocol.ArtifactReference, kind.LoadReference),
		memory:     semaphore.NewWeighted(memoryLimit),
		cores:      semaphore.NewWeighted(int64(max(1, options.ValidatorCoreCount))),
	}
	for _, task := range []func(context.Context){
		func(ctx context.Context) { enrollment.MaintainCertificate(ctx, client.RPC) }, s.followDirectory, s.maintainCharges, s.maintainArtifacts, s.validator.serveAssignments,
	} {
		s.tasks.Go(func() { task(s.ctx) })
	}
	for _, schedule := range options.Schedules {
		s.tasks.Go(func() { s.publisher.runSchedule(s.ctx, schedule) })
	}
	return s, nil
}

// applyProfile adopts an edited coordinator list. It returns false if only a new session can use the saved
// profile, which is the one that GetStatus checks. An unreadable profile changes nothing.
func (s *session) applyProfile() bool {
	identity := s.exchange.RPC.Identity
	saved, err := profilestore.Load(identity.Directory)
	if err != nil {
		return true
	}
	if saved.Proxy != identity.Proxy || saved.Router != identity.Router || identity.HasReplacedCredentials() {
		slog.Info("the profile or its credentials changed, so the site reconnects")
		return false
	}
	if len(saved.Coordinators) > 0 && !slices.Equal(saved.Coordinators, s.savedCoordinators) {
		s.savedCoordinators = saved.Coordinators
		s.exchange.RPC.SetCoordinators(saved.Coordinators)
	}
	return true
}

// stop closes every connection. It waits for no task, because one may be blocked on the mirror's disk.
func (s *session) stop() {
	s.cancel()
	s.exchange.Close()
}

func (s *session) followDirectory(ctx context.Context) {
	var restoreID int64
	directories := make(chan *protocol.Directory)
	s.tasks.Go(func() { s.maintainSchemas(ctx, directories) })
	s.exchange.WatchDirectory(ctx, func(directory *protocol.Directory) {
		s.validator.hasVersion5Rules.Store(!directory.HasClusterVersion(protocol.ClusterVersion6))
		if directory.RestoreID != restoreID {
			restoreID = directory.RestoreID
			_ = s.charges.reconcileLedgers(ctx) // maintainCharges retries it and reports a failure.
		}
		select {
		case directories <- directory:
		case <-ctx.Done():
		}
	})
}

// maintainSchemas saves the schemas of each directory, and retries the last, because no other may follow it.
func (s *session) maintainSchemas(ctx context.Context, directories <-chan *protocol.Directory) {
	var directory *protocol.Directory
	var retry <-chan time.Time
	logLimit := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case directory = <-directories:
		case <-retry:
		case <-ctx.Done():
			return
		}
		retry = nil
		if err := saveSchemas(s.site, s.exchange.RPC.Identity.Name, directory); err != nil {
			logLimit.Do(func() { slog.Warn("saving schemas failed and will be retried", "error", err) })
			retry = time.After(schemaRetryInterval)
		}
	}
}

func (s *session) isRevisionOpen(key tableRevision) bool {
	directory, err := s.exchange.GetDirectory(s.ctx)
	return err == nil && key.isOpenIn(directory)
}
