package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestLeakedConnectionsLeaveANodeItsDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 400
	a := alliance{startCluster(t, "--coordinators", "1", "--storage-nodes", "1", "--sites", "1")}
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	reader, err := pki.LoadIdentity(a.getPath("reader"))
	require.NoError(t, err)
	dialer := &net.Dialer{Timeout: 30 * time.Second}

	for _, node := range local.ListProcesses(protocol.NodeRoles...) {
		limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
		require.NoError(t, unix.Prlimit(node.GetPID(), unix.RLIMIT_NOFILE, &limit, nil))
		for index := range descriptorLimit {
			silent, err := dialer.Dial("tcp", node.Address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = silent.Close() })

			idle, err := tls.DialWithDialer(dialer, "tcp", node.Address, reader.NewClientTLSConfig(pki.NodeServerName))
			require.NoError(t, err, "connection %d to %s", index, node.Name)
			t.Cleanup(func() { _ = idle.Close() })
			request, err := http.NewRequest(
				http.MethodPost,
				"https://node"+protocol.GetLatest.Path,
				strings.NewReader("{}"),
			)
			require.NoError(t, err)
			require.NoError(t, request.Write(idle))
			_, err = http.ReadResponse(bufio.NewReader(idle), request)
			require.NoError(t, err)
		}
	}
	a.runAsOperator(t, "suspend", "--name", "reader", "--reason", "leaks connections")
	a.waitUntilHealthy(t)
}

func countOpenSockets(t *testing.T, processID int) (socketCount int) {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(t, err)
	require.NotEmpty(t, descriptors)
	for _, descriptor := range descriptors {
		// A descriptor that was closed meanwhile has no target.
		target, _ := os.Readlink(descriptor)
		if strings.HasPrefix(target, "socket:") {
			socketCount++
		}
	}
	return socketCount
}

// The input is a named pipe, so the command stops at its first open of the records.
func TestEvaluateHasNoSocketWhenItOpensRecords(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	inputPath := filepath.Join(t.TempDir(), "records.csv")
	require.NoError(t, syscall.Mkfifo(inputPath, 0o600))
	command := newCommand("cirrus", "pool", "evaluate", "--profile", a.getPath("reader"),
		"--table", "labs", "--view", "published", "--input", inputPath)
	require.NoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()

	// A nonblocking open for writing fails until the pipe has a reader.
	var input *os.File
	require.Eventually(t, func() bool {
		var err error
		input, err = os.OpenFile(inputPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	defer func() { _ = input.Close() }()
	require.Zero(t, countOpenSockets(t, command.Process.Pid))
}

// A file size limit of zero fails every write as a full disk does, and needs no privilege.
func setFileSizeLimit(t *testing.T, pid int, isFull bool) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	if isFull {
		limit.Cur = 0
	}
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil))
}

// startOnFullDisk returns the process ID, and a channel that is closed when the process exits.
func startOnFullDisk(t *testing.T, node *localcluster.Process) (int, <-chan struct{}) {
	command := exec.Command("sh", "-c", `ulimit -S -f 0; exec "$@"`, "sh",
		filepath.Join(binaryDirectory, "cirrus"), string(node.Role), "--dir", node.Directory)
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		<-exited
	})
	return command.Process.Pid, exited
}

func TestStorageNodesServeAfterARestartOnFullDisks(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	version := strconv.FormatInt(a.publishBatch(t, "site-1", "before").Version, 10)
	a.waitUntilHealthy(t)
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	var pids []int
	for _, node := range local.ListProcesses(protocol.RoleStorage) {
		require.NoError(t, node.Stop())
		pid, _ := startOnFullDisk(t, node)
		pids = append(pids, pid)
	}
	a.runAs("reader", "pool", "pull", "--table", "labs", "--view", "published", "--version", version,
		"--output", t.TempDir()).requireExitStatus(t, 0)

	// A command needs a majority of the archives. The first node's catalog cannot take the recall, so it must refuse a
	// read of the latest version.
	for _, pid := range pids[1:] {
		setFileSizeLimit(t, pid, false)
	}
	a.runAsOperator(t, "recall", "--site", "site-1", "--release-id", "before", "--reason", "test")
	reader, err := rpc.OpenClient(a.getPath("reader"))
	require.NoError(t, err)
	defer reader.Close()
	address := local.ListProcesses(protocol.RoleStorage)[0].Address
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := rpc.Call(ctx, reader, address, protocol.GetLatest, protocol.LatestRequest{})
		require.ErrorContains(collect, err, "has not caught up")
	}, time.Minute, 100*time.Millisecond)

	setFileSizeLimit(t, pids[0], false)
	a.waitUntilHealthy(t)
	a.publishBatch(t, "site-2", "after")
}

func TestNodesStopOnAFullDisk(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--coordinators", "1", "--storage-nodes", "1", "--sites", "1")}
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	nodes := local.ListProcesses(protocol.NodeRoles...)
	for _, node := range nodes {
		setFileSizeLimit(t, node.GetPID(), true)
	}
	operator, err := rpc.OpenClient(a.getPath("operator"))
	require.NoError(t, err)
	defer operator.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	recall := protocol.RecallRequest{RequestID: "blocked", Site: "site-1", Reason: "test"}
	_, err = rpc.CallLeader(ctx, operator, protocol.Recall, recall)
	require.Error(t, ctx.Err(), "the command must wait for space, but returned %v", err)

	for _, node := range nodes {
		require.NoError(t, node.SendSignal(syscall.SIGTERM))
		require.Eventually(t, func() bool { return node.GetPID() == 0 }, time.Minute, 50*time.Millisecond, node.Name)
	}

	// A coordinator listens before it opens its database, which waits for space.
	coordinator := local.ListProcesses(protocol.RoleCoordinator)[0]
	pid, exited := startOnFullDisk(t, coordinator)
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", coordinator.Address)
		return err == nil && connection.Close() == nil
	}, time.Minute, 50*time.Millisecond)
	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	select {
	case <-exited:
	case <-time.After(time.Minute):
		require.Fail(t, "the coordinator ignores SIGTERM while it starts")
	}
	a.startStoppedProcesses(t)
}
