package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/report"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// members locates the profiles of one runner.
type members struct {
	cluster                 *localcluster.Cluster
	readerName, auditorName string
}

// GetClusterDirectory returns the directory that holds the profiles and data of a run.
func GetClusterDirectory(outputDirectory string) string {
	return filepath.Join(outputDirectory, "bench-cluster")
}

func openMembers(outputDirectory string, runnerIndex int) (members, error) {
	local, err := localcluster.Open(GetClusterDirectory(outputDirectory))
	return members{
		local,
		fmt.Sprintf("bench-reader-%d", runnerIndex),
		fmt.Sprintf("bench-auditor-%d", runnerIndex),
	}, err
}

func (m members) openAuditor() (*rpc.Client, error) {
	return rpc.OpenClient(m.cluster.GetProfileDirectory(m.auditorName))
}

// prepareOutput locks the output directory and removes the results of an earlier run.
func (r *runner) prepareOutput() (*flock.Flock, error) {
	if err := os.MkdirAll(r.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(r.OutputDirectory, ".lock"))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, errors.Join(
			fmt.Errorf("another run is writing to %s; choose another --output", r.OutputDirectory),
			err,
		)
	}
	logs, _ := fs.Glob(os.DirFS(r.OutputDirectory), "logs/*-[0-9]*.log") // The pattern is valid.
	var err error
	for _, name := range append(logs, history.FileName, report.FileName, report.TimeTableFileName, traceDirectoryName) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(r.OutputDirectory, name)))
	}
	if !r.hasJoinedExternalCluster() {
		err = errors.Join(err, os.RemoveAll(GetClusterDirectory(r.OutputDirectory)))
	}
	return lock, err
}

// hasJoinedExternalCluster reports whether an earlier run left members of the same alliance. They
// are reused, since a name can join only once.
func (r *runner) hasJoinedExternalCluster() bool {
	if !r.isExternal() {
		return false
	}
	operator, operatorError := profilestore.Load(r.OperatorProfile)
	previous, err := openMembers(r.OutputDirectory, r.RunnerIndex)
	if operatorError != nil || err != nil {
		return true // The run fails next, and must not delete keys because of a mistyped path.
	}
	reader, err := profilestore.Load(previous.cluster.GetProfileDirectory(previous.readerName))
	return err != nil || reader.PoolKey == operator.PoolKey
}
