package coordinator_test

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// The environment variables of a coordinator process.
const (
	directoryVariable = "CIRRUS_TEST_COORDINATOR"
	delayVariable     = "CIRRUS_TEST_DELAY"
)

// delayingListener delays every byte that a server receives.
type delayingListener struct {
	net.Listener
	delay time.Duration
}

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil || l.delay == 0 {
		return connection, err
	}
	serverSide, networkSide := net.Pipe()
	deliveries := make(chan func(), 4096)
	go func() {
		defer close(deliveries)
		for buffer := make([]byte, 1<<16); err == nil; {
			var size int
			size, err = connection.Read(buffer)
			data := slices.Clone(buffer[:size])
			due := time.After(l.delay)
			deliveries <- func() {
				<-due
				_, _ = networkSide.Write(data)
			}
		}
	}()
	go func() {
		for deliver := range deliveries {
			deliver()
		}
		_ = networkSide.Close()
	}()
	go func() {
		_, _ = io.Copy(connection, networkSide)
		_ = connection.Close()
	}()
	return serverSide, nil
}

// TestCoordinatorProcess is the main function of the processes of a processGroup.
func TestCoordinatorProcess(t *testing.T) {
	delay, err := time.ParseDuration(os.Getenv(delayVariable))
	if err != nil {
		t.Skip("not a child process")
	}
	ctx, stop := signal.NotifyContext(t.Context(), syscall.SIGTERM)
	defer stop()
	server, err := coordinator.Open(os.Getenv(directoryVariable), replication.RestartProcess)
	require.NoError(t, err)
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	require.NoError(t, err)
	require.NoError(t, server.Run(ctx, delayingListener{listener, delay}))
}

// processGroup is five coordinators, each in its own process.
type processGroup struct {
	b         *testing.B
	directory string
	delay     time.Duration
	operator  *rpc.Client
	addresses map[string]string
	processes map[string]*exec.Cmd
}

func startProcessGroup(b *testing.B, delay time.Duration) *processGroup {
	group := &processGroup{
		b:         b,
		directory: b.TempDir(),
		delay:     delay,
		addresses: map[string]string{},
		processes: map[string]*exec.Cmd{},
	}
	listeners := make([]net.Listener, 5)
	addresses := make([]string, 5)
	for index := range listeners {
		listeners[index] = group.openListener("127.0.0.1:0")
		addresses[index] = listeners[index].Addr().String()
	}
	genesis, err := pki.CreateAlliance(group.directory, addresses, []string{"storage.invalid:1"})
	require.NoError(b, err)
	for index, node := range genesis.Coordinators {
		group.addresses[node.Name] = node.Address
		group.startProcess(node.Name, listeners[index])
		b.Cleanup(func() { group.killProcess(node.Name) })
	}
	group.operator, err = rpc.OpenClient(filepath.Join(group.directory, genesis.Operator))
	require.NoError(b, err)
	b.Cleanup(group.operator.Close)
	return group
}

func (g *processGroup) openListener(address string) net.Listener {
	listener, err := rpc.RetryTransient(
		g.b.Context(),
		func(context.Context) (net.Listener, error) { return net.Listen("tcp", address) },
	)
	require.NoError(g.b, err)
	return listener
}

func (g *processGroup) startProcess(name string, listener net.Listener) {
	file, err := listener.(*net.TCPListener).File()
	require.NoError(g.b, err)
	process := exec.Command(os.Args[0], "-test.run=^TestCoordinatorProcess$")
	process.Env = []string{
		directoryVariable + "=" + filepath.Join(g.directory, name),
		delayVariable + "=" + g.delay.String(),
	}
	process.ExtraFiles = []*os.File{file}
	require.NoError(g.b, process.Start())
	require.NoError(g.b, file.Close())
	require.NoError(g.b, listener.Close())
	g.processes[name] = process
}

func (g *processGroup) killProcess(name string) {
	_ = g.processes[name].Process.Kill() // The process may have exited already.
	_ = g.processes[name].Wait()
}

// commitFor commits commands back to back, and returns the longest latency.
func (g *processGroup) commitFor(duration time.Duration) (maxLatency time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		start := time.Now()
		coordinatortest.Call(
			g.b,
			g.operator,
			protocol.Invite,
			protocol.InviteRequest{Peer: protocol.Peer{Name: rand.Text(), Role: protocol.RoleReader}},
		)
		maxLatency = max(maxLatency, time.Since(start))
	}
	return maxLatency
}

// BenchmarkFailover measures the stall that a client sees when the leader receives a signal.
// Each term beyond one for each fault is a split vote or a spurious election.
func BenchmarkFailover(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
		for _, fault := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
			b.Run(fault.String()+"/round_trip="+roundTrip.String(), func(b *testing.B) {
				group := startProcessGroup(b, roundTrip/2)
				getCoordinators := func() protocol.Coordinators {
					return coordinatortest.Call(b, group.operator, protocol.GetCoordinators, protocol.Empty{})
				}
				group.commitFor(2 * time.Second)
				firstTerm := getCoordinators().Term
				var stalls []time.Duration
				for b.Loop() {
					leader := getCoordinators().Leader.Name
					require.NoError(b, group.processes[leader].Process.Signal(fault))
					stalls = append(stalls, group.commitFor(500*time.Millisecond))
					group.killProcess(leader)
					group.startProcess(leader, group.openListener(group.addresses[leader]))
					group.commitFor(1500 * time.Millisecond)
				}
				slices.Sort(stalls)
				b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-stall-ms")
				b.ReportMetric(float64(slices.Max(stalls).Milliseconds()), "max-stall-ms")
				b.ReportMetric(float64(getCoordinators().Term-firstTerm)-float64(len(stalls)), "extra-terms")
			})
		}
	}
}
