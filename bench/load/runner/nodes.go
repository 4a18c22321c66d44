package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/fault"
	"cirrus.example/cirrus/bench/load/preload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// catalogTimeout bounds the copy of a preloaded pool log.
const catalogTimeout = time.Hour

func (r *runner) connectToNodes(ctx context.Context) (err error) {
	w := r.Workload
	for _, name := range localcluster.ListSiteNames(w.Cluster.SiteCount) {
		if r.isExternal() {
			name = "bench-" + name
		}
		r.siteNames = append(r.siteNames, name)
	}
	r.injector = fault.NewInjector(w, r.cluster.Directory, r.isExternal())
	operatorProfile := r.OperatorProfile
	if !r.isExternal() {
		operatorProfile = r.cluster.GetProfileDirectory(pki.OperatorName)
		if err := r.startNodes(ctx, operatorProfile); err != nil {
			return err
		}
	}
	if r.operator, err = rpc.OpenClient(operatorProfile); err != nil {
		return err
	}
	directory, err := r.operator.GetDirectory(ctx, 0)
	if err == nil && r.isExternal() {
		r.injector.AddExternalNodes(slices.Concat(directory.Coordinators, directory.StorageNodes))
	}
	if err != nil || w.Cluster.PreloadedBatchCount == 0 {
		return err
	}
	if _, err := directory.FindTable(preload.TableName); err != nil {
		return errors.New("cluster.preloaded_batches needs a cluster that was preloaded; use 'cirrus-bench history'")
	}
	slog.Info("waiting for the storage nodes to copy the pool log")
	return localcluster.WaitUntil(ctx, catalogTimeout, "the storage nodes' catalogs", func() (bool, error) {
		statuses := listStorageStatuses(ctx, r.operator, directory.StorageNodes)
		return !slices.ContainsFunc(
			directory.StorageNodes,
			func(node protocol.Node) bool { return !statuses[node.Name].IsFullyRedundant },
		), nil
	})
}

func (r *runner) startNodes(ctx context.Context, operatorProfile string) error {
	size := r.Workload.Cluster
	slog.Info("starting nodes", "coordinators", size.CoordinatorCount, "storage_nodes", size.StorageNodeCount)
	r.cluster.Zones = size.MapNodeZones()
	if err := r.cluster.CreateAlliance(size.CoordinatorCount, size.StorageNodeCount); err != nil {
		return err
	}
	for _, role := range protocol.NodeRoles {
		for index, process := range r.cluster.ListProcesses(role) {
			if err := r.injector.AddProcess(process, index); err != nil {
				return err
			}
		}
	}
	if err := r.injector.AddClient(operatorProfile, ""); err != nil {
		return err
	}
	if size.PreloadedBatchCount > 0 {
		if err := preload.FillCluster(ctx, r.cluster, size.PreloadedBatchCount); err != nil {
			return fmt.Errorf("preload the ledger: %w", err)
		}
	}
	return r.startProcesses(ctx, r.cluster.ListProcesses(protocol.NodeRoles...))
}

func (r *runner) startProcesses(ctx context.Context, processes []*localcluster.Process) error {
	traceDirectory := filepath.Join(r.OutputDirectory, traceDirectoryName)
	err := os.MkdirAll(traceDirectory, 0o755)
	if r.IsProfiling {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(r.getProfilePath("runner")), 0o755))
	}
	if err != nil {
		return err
	}
	for _, process := range processes {
		process.CPUProfilePath = r.getProfilePath(process.Name)
		process.TracePath = filepath.Join(traceDirectory, process.Name)
	}
	return r.cluster.StartProcesses(ctx, processes)
}

// getProfilePath returns the file for the CPU profile of a process, or "" without IsProfiling.
func (r *runner) getProfilePath(processName string) string {
	if !r.IsProfiling {
		return ""
	}
	return filepath.Join(r.OutputDirectory, "profiles", processName+".pprof")
}
