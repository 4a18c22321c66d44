// Package longhistory measures what may grow with the history of an alliance: the coordinators' state,
// restarts, opening a version, the copy to an empty coordinator, and backups.
package longhistory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"cirrus.example/cirrus/bench/load/preload"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	waitTimeout        = time.Hour
	openedVersionCount = 5
)

// Options describe a measurement.
type Options struct {
	// Directory keeps the preloaded alliance for later measurements.
	Directory string
	// Executable is the cirrus binary.
	Executable string
	Cluster    workload.Cluster
	Output     io.Writer
}

func (o Options) getTemplateDirectory() string { return filepath.Join(o.Directory, "template") }

func (o Options) openCluster(directory string) (*localcluster.Cluster, error) {
	cluster, err := localcluster.Open(directory)
	if err == nil {
		cluster.Executable = o.Executable
	}
	return cluster, err
}

// PrepareTemplate preloads an alliance and lets its nodes run until they are idle, unless an earlier
// call has.
func PrepareTemplate(ctx context.Context, options Options) (err error) {
	if _, err := os.Stat(options.getTemplateDirectory()); err == nil {
		return nil
	}
	directory := filepath.Join(options.Directory, "incomplete")
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	cluster, err := options.openCluster(directory)
	if err != nil {
		return err
	}
	if err := cluster.CreateAlliance(options.Cluster.CoordinatorCount, options.Cluster.StorageNodeCount); err != nil {
		return err
	}
	if err := preload.FillCluster(ctx, cluster, options.Cluster.PreloadedBatchCount); err != nil {
		return err
	}
	slog.Info("waiting for the storage nodes' archives")
	if err := errors.Join(startNodes(ctx, cluster, cluster.ListProcesses(protocol.NodeRoles...)),
		waitForArchives(ctx, cluster), cluster.Stop()); err != nil {
		return err
	}
	return os.Rename(directory, options.getTemplateDirectory())
}

// startNodes returns once each coordinator has caught up, and each storage node has all its shards and
// has planned its fits.
func startNodes(ctx context.Context, cluster *localcluster.Cluster, processes []*localcluster.Process) error {
	operator, err := cluster.OpenOperator()
	if err != nil {
		return err
	}
	defer operator.Close()
	return localcluster.ApplyToProcesses(processes, func(process *localcluster.Process) error {
		if err := process.Start(); err != nil {
			return err
		}
		return localcluster.WaitUntil(ctx, waitTimeout, process.Name, func() (bool, error) {
			if process.Role == protocol.RoleCoordinator {
				return process.IsServing(ctx), process.RequireRunning()
			}
			status, err := rpc.Call(ctx, operator, process.Address, protocol.GetStorageStatus, protocol.Empty{})
			return err == nil && status.IsFullyRedundant && !status.IsLagging, process.RequireRunning()
		})
	})
}

func waitForArchives(ctx context.Context, cluster *localcluster.Cluster) error {
	caller, err := rpc.OpenClient(cluster.ListProcesses(protocol.RoleCoordinator)[0].Directory)
	if err != nil {
		return err
	}
	defer caller.Close()
	return localcluster.ApplyToProcesses(cluster.ListProcesses(protocol.RoleStorage),
		func(process *localcluster.Process) error {
			return localcluster.WaitUntil(ctx, waitTimeout, "the archive of "+process.Name, func() (bool, error) {
				end, err := rpc.Call(ctx, caller, process.Address, protocol.GetArchivePosition, protocol.Empty{})
				return err == nil && !end.IsZero(), process.RequireRunning()
			})
		})
}

// Measure starts a copy of the template, calls applyLoad with its operator's profile, and then times
// the operations.
func Measure(ctx context.Context, options Options, applyLoad func(operatorProfile string) error) (err error) {
	directory := filepath.Join(options.Directory, "copy")
	if err := errors.Join(
		os.RemoveAll(directory),
		preload.CloneDirectory(options.getTemplateDirectory(), directory),
	); err != nil {
		return err
	}
	cluster, err := options.openCluster(directory)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, cluster.Stop()); err == nil {
			err = os.RemoveAll(directory)
		}
	}()
	m := &measurement{Options: options, cluster: cluster}
	m.addSizes()
	m.addTime("Start of all nodes", func() error {
		return startNodes(ctx, cluster, cluster.ListProcesses(protocol.NodeRoles...))
	})
	if m.err == nil {
		m.err = errors.Join(waitForArchives(ctx, cluster), applyLoad(cluster.GetProfileDirectory(pki.OperatorName)))
		m.addProcessorTimes()
	}
	m.addOperations(ctx)
	_, err = io.WriteString(options.Output, m.report)
	return errors.Join(m.err, err)
}

// measurement skips every step after the first failure.
type measurement struct {
	Options
	cluster *localcluster.Cluster
	report  string
	err     error
}

func (m *measurement) addTime(name string, action func() error) {
	if m.err != nil {
		return
	}
	startTime := time.Now()
	m.err = action()
	if m.err == nil {
		m.report += fmt.Sprintf("%-22s %.2f s\n", name, time.Since(startTime).Seconds())
	}
}

// addProcessorTimes adds nothing on a system without /proc.
func (m *measurement) addProcessorTimes() {
	for _, role := range protocol.NodeRoles {
		var seconds float64
		for _, process := range m.cluster.ListProcesses(role) {
			handle, err := procfs.NewProc(process.GetPID())
			if err != nil {
				return
			}
			stat, err := handle.Stat()
			m.err = errors.Join(m.err, err)
			seconds += stat.CPUTime()
		}
		m.report += fmt.Sprintf("%-22s %.1f s\n", "CPU, "+role, seconds)
	}
}

func (m *measurement) addSize(name, path string) {
	var size int64
	m.err = errors.Join(m.err, filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	m.report += fmt.Sprintf("%-22s %.0f MB, %.1f bytes a release\n",
		name, float64(size)/1e6, float64(size)/float64(m.Cluster.PreloadedBatchCount))
}

func (m *measurement) addSizes() {
	getDataPath := func(role protocol.Role, part string) string {
		return filepath.Join(m.cluster.ListProcesses(role)[0].Directory, profilestore.DataDirectory, part)
	}
	m.addSize("Coordinator state", getDataPath(protocol.RoleCoordinator, ""))
	m.addSize("Archive of a node", getDataPath(protocol.RoleStorage, "archive"))
	m.addSize("Catalog of a node", getDataPath(protocol.RoleStorage, "catalog"))
	m.addSize("Tile shards of a node", getDataPath(protocol.RoleStorage, "shards"))
}

func (m *measurement) addOperations(ctx context.Context) {
	coordinators := m.cluster.ListProcesses(protocol.RoleCoordinator)
	restart := func(process *localcluster.Process, prepare func() error) func() error {
		return func() error {
			if err := errors.Join(process.Kill(), prepare()); err != nil {
				return err
			}
			return startNodes(ctx, m.cluster, []*localcluster.Process{process})
		}
	}
	keepData := func() error { return nil }
	m.addTime("Storage restart", restart(m.cluster.ListProcesses(protocol.RoleStorage)[0], keepData))
	for range openedVersionCount {
		m.addTime("Opening a version", func() error { return m.openRandomVersion(ctx) })
	}
	m.addTime("Coordinator restart", restart(coordinators[0], keepData))
	if len(coordinators) >= 3 {
		m.addTime("Empty coordinator", restart(coordinators[1], func() error {
			return os.RemoveAll(filepath.Join(coordinators[1].Directory, profilestore.DataDirectory))
		}))
	}
	backupPath := filepath.Join(m.cluster.Directory, "ledger.backup")
	m.addTime("Backup of the state", func() error { return m.writeBackup(ctx, backupPath) })
	if m.err == nil {
		m.addSize("Backup file", backupPath)
	}
}

// openRandomVersion does what a new reader does before it downloads a batch of a pinned version.
func (m *measurement) openRandomVersion(ctx context.Context) error {
	pool, err := client.Open(m.cluster.GetProfileDirectory(pki.OperatorName))
	if err != nil {
		return err
	}
	defer pool.Close()
	number := 1 + rand.Int64N(int64(m.Cluster.PreloadedBatchCount))
	version, err := pool.OpenVersion(ctx, number)
	if err != nil {
		return err
	}
	view, err := version.OpenView(ctx, preload.TableName, client.ViewPublished)
	if err == nil {
		_, err = view.GetBatches(ctx, []int64{rand.Int64N(number)})
	}
	return err
}

func (m *measurement) writeBackup(ctx context.Context, path string) error {
	operator, err := m.cluster.OpenOperator()
	if err != nil {
		return err
	}
	defer operator.Close()
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(ledgerbackup.DownloadBackup(ctx, operator, output), output.Close())
}
