package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	concurrentReadCount = 16
	concurrentSiteCount = 4
	// nodeTimeout is the time that a lagging or restarting node gets to answer one read.
	nodeTimeout = 5 * time.Second
)

// verifier makes the reads that follow the load. It judges nothing: the checker does.
type verifier struct {
	members
	*recorder
	recorded    *history.History
	run         *history.Run
	auditor     *rpc.Client
	siteClients map[string]*rpc.Client
	// directory is current, since nodes may have been replaced during the run.
	directory *protocol.Directory
}

func (r *runner) verifyRun(ctx context.Context) error {
	slog.Info("reading back versions, verdicts and batches")
	if err := r.Flush(); err != nil {
		return err
	}
	recorded, err := history.Load(filepath.Join(r.OutputDirectory, history.FileName))
	if err != nil {
		return err
	}
	v := &verifier{
		members:     r.members,
		recorder:    r.recorder,
		recorded:    recorded,
		run:         r.run,
		siteClients: map[string]*rpc.Client{},
	}
	for _, local := range r.sites {
		v.siteClients[local.name] = local.exchange.RPC // A fault may have destroyed the keys on disk.
	}
	v.recordFinalReads(ctx, r.measureStorage(ctx), func() error { return r.stopStorageMinority(ctx) })
	return nil
}

// stopStorageMinority kills every storage node, so that no batch is served from memory, and
// restarts a bare majority that includes the victims of faults.
func (r *runner) stopStorageMinority(ctx context.Context) error {
	r.recordCrashes()
	nodes := r.injector.ListStorageNodes()
	err := localcluster.ApplyToProcesses(nodes, func(process *localcluster.Process) error {
		process.CPUProfilePath = ""
		return process.Kill()
	})
	return errors.Join(err, r.cluster.StartProcesses(ctx, nodes[max(0, len(nodes)-1)/2:]))
}

// RepeatFinalReads appends another round of final reads to the history of a run against an
// external cluster, whose operator may meanwhile have stopped or restarted nodes.
func RepeatFinalReads(ctx context.Context, outputDirectory string) error {
	recorded, err := history.Load(filepath.Join(outputDirectory, history.FileName))
	if err != nil {
		return err
	}
	v := &verifier{recorded: recorded, run: &recorded.Runs[0], siteClients: map[string]*rpc.Client{}}
	if !v.run.IsExternal {
		return fmt.Errorf("the run in %s had no --profile, so its cluster is no longer running", outputDirectory)
	}
	if v.members, err = openMembers(outputDirectory, v.run.Runner); err != nil {
		return err
	}
	for _, recordedSite := range recorded.Sites {
		identity, err := pki.LoadIdentity(v.cluster.GetProfileDirectory(recordedSite.Name))
		if err != nil {
			return err
		}
		identity.Proxy = "" // The proxies ended with the run.
		v.siteClients[recordedSite.Name] = rpc.NewClient(identity)
		defer v.siteClients[recordedSite.Name].Close()
	}
	if v.recorder, err = openRecorder(outputDirectory, v.run); err != nil {
		return err
	}
	for index, observed := range recorded.Entries {
		v.entries.Store(observed.Entry.Index, &recorded.Entries[index].Entry)
	}
	v.recordFinalReads(ctx, history.StorageSize{}, func() error { return nil })
	return v.Close()
}

func (v *verifier) recordFinalReads(ctx context.Context, size history.StorageSize, stopNodes func() error) {
	event := history.Verification{Runner: v.run.Runner, StorageSize: size}
	var err error
	if v.auditor, err = v.openAuditor(); err == nil {
		defer v.auditor.Close()
		v.directory, err = v.auditor.GetDirectory(ctx, 0)
	}
	if err == nil {
		ledgerError := errors.Join(v.readLedger(ctx), stopNodes())
		event.StoppedNodes, err = v.fetchBatches(ctx)
		err = errors.Join(ledgerError, err)
	}
	event.Outcome = history.NewOutcome(err)
	v.RecordEvent(event)
}

// readLedger reads undecided releases again after the log, and the audit trail last, so that each
// read accounts for the verdicts that the previous one saw.
func (v *verifier) readLedger(ctx context.Context) error {
	releaseIDs := map[string]map[string]bool{}
	for _, publish := range v.recorded.Publishes {
		if releaseIDs[publish.Site] == nil {
			releaseIDs[publish.Site] = map[string]bool{}
		}
		releaseIDs[publish.Site][publish.ReleaseID] = true
	}
	readSites := func(ctx context.Context) error {
		return applyConcurrently(
			ctx,
			v.recorded.Sites,
			concurrentSiteCount,
			func(ctx context.Context, recorded history.Site) error {
				return v.readSite(ctx, recorded.Name, releaseIDs[recorded.Name])
			},
		)
	}
	for _, step := range []func(context.Context) error{readSites, v.readVersions, readSites, v.readAuditTrail, v.runOfflineAudit} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// readSite removes from releaseIDs those whose state is final.
func (v *verifier) readSite(ctx context.Context, name string, releaseIDs map[string]bool) error {
	siteClient := v.siteClients[name]
	var mutex sync.Mutex
	err := applyConcurrently(
		ctx,
		slices.Collect(maps.Keys(releaseIDs)),
		concurrentReadCount,
		func(ctx context.Context, releaseID string) error {
			release, err := v.readStatus(ctx, siteClient, protocol.ReleaseRequest{ReleaseID: releaseID})
			if err != nil {
				return fmt.Errorf("read release %s of %s: %w", releaseID, name, err)
			}
			if release != nil && release.State != protocol.StatePending {
				mutex.Lock()
				defer mutex.Unlock()
				delete(releaseIDs, releaseID)
			}
			return nil
		},
	)
	if err != nil {
		return err
	}
	return v.readAccount(ctx, siteClient)
}

// fetchBatches downloads every acknowledged batch, rejected ones too, and stops at the first
// failure. It returns the storage nodes that were down.
func (v *verifier) fetchBatches(ctx context.Context) (stoppedNodes []string, err error) {
	statuses := listStorageStatuses(ctx, v.auditor, v.directory.StorageNodes)
	var addresses []string
	for _, node := range v.directory.StorageNodes {
		if _, isRunning := statuses[node.Name]; isRunning {
			addresses = append(addresses, node.Address)
		} else {
			stoppedNodes = append(stoppedNodes, node.Name)
		}
	}
	if len(stoppedNodes) >= len(addresses) {
		return stoppedNodes, fmt.Errorf("storage nodes %q do not answer, and are not a minority", stoppedNodes)
	}
	nodes := transfer.NewNodes(v.auditor)
	defer nodes.Close()
	nodes.SetAddresses(addresses)
	acknowledgements := slices.Collect(maps.Values(v.recorded.FindAcknowledgements()))
	// A download in progress keeps the outer context, so that another's failure is not recorded as its own.
	_ = applyConcurrently(
		ctx,
		acknowledgements,
		concurrentReadCount,
		func(_ context.Context, publish *history.Publish) error {
			file, err := nodes.DownloadFile(ctx, publish.Release.FileDigest, nil)
			v.RecordEvent(
				history.Fetch{
					ReleaseKey: publish.ReleaseKey,
					Digest:     digest.Sum(file),
					Outcome:    history.NewOutcome(err),
				},
			)
			return err
		},
	)
	return stoppedNodes, nil
}
