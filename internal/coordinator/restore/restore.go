// Package restore continues the ledger when no epoch change can, because too many hosts or disks are lost.
//
// It is an epoch change that runs offline on one coordinator, with the operator's word in place of the missing
// answers. It accepts no command, and ends in one synced write. If it cannot establish that the adopted log holds
// everything that was acknowledged, the pool gets a new ID and every member's key is revoked.
package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// callTimeout includes a sync on a slow disk.
const callTimeout = 5 * time.Second

var errNodesChanged = errors.New("the nodes changed during the restore, which wrote nothing; repeat it")

// Options are the operator's decisions.
type Options struct {
	// ForcesQuorum drops the votes of the silent coordinators. A BackupPath or a new pool ID implies it.
	ForcesQuorum bool
	// RemovedNames are destroyed storage nodes.
	RemovedNames []string
	// BackupPath, if not empty, adds a candidate log, whose sealed history is in TileDirectory.
	BackupPath, TileDirectory string
	AllowsMissingTiles        bool
	// Checkpoints are signed notes of members. The pool log must contain them to keep its ID.
	Checkpoints []string
	// AllowsNewPoolID needs InvitationPath, the file for the invitation of the operator named OperatorName.
	AllowsNewPoolID              bool
	InvitationPath, OperatorName string
}

// Report describes a finished restore.
type Report struct {
	// Source describes where the adopted log came from.
	Source  string `json:"source"`
	Version int64  `json:"version"`
	// SilentCoordinators get their votes back once they run.
	SilentCoordinators  []string `json:"silent_coordinators,omitempty"`
	RemovedStorageNodes []string `json:"removed_storage_nodes,omitempty"`
	// Reason is set if the pool ID has changed, and NewPoolKey is then the members' pool_key.
	Reason     string `json:"reason,omitempty"`
	NewPoolKey string `json:"new_pool_key,omitempty"`
	// RejectedReleases were undecided. Each is SITE/RELEASE_ID.
	RejectedReleases []string `json:"rejected_releases,omitempty"`
	TileCount        int      `json:"tile_count,omitempty"`
}

type restorer struct {
	Options
	client *rpc.Client
	node   replication.OfflineNode
	// nodes are the other nodes of every log that was staged.
	nodes []protocol.Node
	// staged is nil while nothing is.
	staged *candidateLog
	// backupEnd is nil without a backup, and backupTree is its pool log.
	backupEnd  *protocol.ArchivePosition
	backupTree tlog.Tree
}

// survey holds the answers to one request, the coordinator's own included.
type survey struct {
	reports recovery.Reports
	// trees holds the pool log of the catalog at each address, from before the reports.
	trees map[string]tlog.Tree
	// directories holds the directory at each address, if the pool ID may change. Nodes of 0.7.0 supply none.
	directories map[string]*protocol.Directory
	// failures holds an error for each node that runs, but has sent no report. Such a node is not destroyed.
	failures map[string]error
	// untrustedNames are the failed nodes whose certificate this coordinator refuses.
	untrustedNames []string
}

func (s survey) checkFailures(exemptNames []string) error {
	names := excludeNames(slices.Sorted(maps.Keys(s.failures)), exemptNames)
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%s runs, but does not report its log; let it start, upgrade it or stop it: %w",
		names[0], s.failures[names[0]])
}

// Run restores the ledger of the coordinator that owns client and node. A refusal changes no node.
func Run(ctx context.Context, client *rpc.Client, node replication.OfflineNode, options Options) (*Report, error) {
	r := &restorer{Options: options, client: client, node: node, nodes: node.ListKnownNodes()}
	defer node.DiscardStagedLog()
	if r.BackupPath != "" {
		if err := r.stageLog(ctx, source{isBackup: true}); err != nil {
			return nil, err
		}
		r.backupEnd = new(r.staged.End)
		// Without its root, which may be sealed, the size of the pool log is still compared.
		r.backupTree, _ = readTree(r.staged.State, poollog.GetVersion(r.staged.State))
	}
	probes, err := r.probeNodes(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := r.makePlan(ctx, probes); err != nil {
		return nil, err
	}

	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	// A backup can be from a later epoch than any node remembers.
	known := maps.Clone(probes.reports)
	known[""] = protocol.LogReport{Promise: recovery.GetEpoch(r.staged.End.Term)}
	request := protocol.PromiseRequest{Epoch: known.DrawEpoch(random), Candidate: random.Uint64()}
	promises := r.collectPromises(ctx, request)
	// A node that has answered only the probe must not be taken for a destroyed one.
	if names := listSilent(slices.Sorted(maps.Keys(probes.reports)), promises.reports); len(names) > 0 {
		return nil, fmt.Errorf("%v did not promise a new epoch; unless the exchange has recovered by itself, "+
			"see their logs, and repeat the restore", names)
	}
	nodeCount := len(r.nodes)
	if err := r.stageNewestLog(ctx, promises); err != nil {
		return nil, err
	}
	if len(r.nodes) > nodeCount || recovery.GetEpoch(r.staged.End.Term) >= request.Epoch {
		return nil, errNodesChanged
	}
	final, err := r.makePlan(ctx, promises)
	if err != nil {
		return nil, err
	}
	return &final.report, r.commitPlan(final, request.Epoch)
}

// probeNodes stages the newest log. It repeats while a log names nodes that were not asked.
func (r *restorer) probeNodes(ctx context.Context) (survey, error) {
	for {
		nodeCount := len(r.nodes)
		probes := r.surveyNodes(ctx, protocol.PromiseRequest{})
		if err := probes.checkFailures(probes.untrustedNames); err != nil {
			return probes, err
		}
		if err := r.stageNewestLog(ctx, probes); err != nil {
			return probes, errors.Join(probes.checkFailures(nil), err)
		}
		r.addLaterStorageNodes(probes)
		if len(r.nodes) == nodeCount {
			return probes, probes.checkFailures(r.listUntrustedStorageNames(probes))
		}
	}
}

// collectPromises returns the second answers of the incarnations that grant request twice; see recovery.Candidate.
func (r *restorer) collectPromises(ctx context.Context, request protocol.PromiseRequest) survey {
	first, second := r.surveyNodes(ctx, request), r.surveyNodes(ctx, request)
	for name, report := range second.reports {
		if earlier := first.reports[name]; !earlier.IsGranted || !report.IsGranted ||
			earlier.Incarnation != report.Incarnation {
			delete(second.reports, name)
		}
	}
	return second
}

func (r *restorer) surveyNodes(ctx context.Context, request protocol.PromiseRequest) survey {
	answers := survey{reports: recovery.Reports{}, trees: map[string]tlog.Tree{}, failures: map[string]error{}}
	answers.directories = map[string]*protocol.Directory{}
	var mutex sync.Mutex
	r.callNodes(ctx, func(ctx context.Context, node protocol.Node) {
		// A coordinator refuses this call, and so does a storage node that has lost its catalog and directory.
		tree, err := rpc.CallNode(ctx, r.client, node, protocol.GetCatalogTree, protocol.Empty{})
		if err != nil {
			return
		}
		var directory protocol.Directory
		if r.AllowsNewPoolID {
			// recoverCatalog fails if it needs a directory that is absent.
			directory, _ = rpc.CallNode(ctx, r.client, node, protocol.CopyDirectory, protocol.DirectoryRequest{})
		}
		mutex.Lock()
		defer mutex.Unlock()
		answers.trees[node.Address] = tree
		if directory.Revision > 0 {
			answers.directories[node.Address] = &directory
		}
	})
	r.callNodes(ctx, func(ctx context.Context, node protocol.Node) {
		report, err := rpc.CallNode(ctx, r.client, node, protocol.Promise, request)
		var isRunning, isTrusted bool
		if err != nil {
			isRunning, isTrusted = r.client.ProbeNode(ctx, node)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			report.Node.Address = node.Address
			answers.reports[report.Node.Name] = report
		} else if isRunning {
			answers.failures[node.Name] = err
			if !isTrusted {
				answers.untrustedNames = append(answers.untrustedNames, node.Name)
			}
		}
	})
	own := r.node.AnswerPromise(request)
	if r.node.HasUnfinishedRestore() {
		own.End, own.IsBlank = r.node.GetRestoreOrigin(), true
	}
	answers.reports[own.Node.Name] = own
	return answers
}

func (r *restorer) callNodes(ctx context.Context, call func(context.Context, protocol.Node)) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range r.nodes {
		calls.Go(func() { call(ctx, node) })
	}
}

func (r *restorer) addNodes(nodes []protocol.Node) {
	for _, node := range nodes {
		if node.Name != r.client.Identity.Name && !slices.Contains(r.nodes, node) {
			r.nodes = append(r.nodes, node)
		}
	}
}

// commitPlan writes the invitation first, because the new pool has no other way in.
func (r *restorer) commitPlan(final *plan, epoch uint64) error {
	if final.invitation != nil {
		if err := pki.SaveInvitation(r.InvitationPath, *final.invitation); err != nil {
			return fmt.Errorf("write the invitation: %w", err)
		}
	}
	final.next.Epoch = epoch
	final.next.UpdateState = func(state kv.ReadWriter) {
		_ = final.updateState(state) // makePlan has run it on the same state.
	}
	err := r.node.CommitRestore(r.staged.StagedLog, final.next)
	if err != nil && final.invitation != nil {
		err = errors.Join(err, os.Remove(r.InvitationPath))
	}
	return err
}
