package localcluster

import (
	"context"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// The states of a process.
const (
	StateStopped = "stopped"
	// StateNotReady means that the process is running but not serving.
	StateNotReady = "not_ready"
	StateReady    = "ready"
)

// Status describes a local cluster. Without a Leader, Version and Tables are unknown.
type Status struct {
	Directory string          `json:"directory"`
	Leader    string          `json:"leader"`
	Version   int64           `json:"version"`
	Tables    []string        `json:"tables"`
	Processes []ProcessStatus `json:"processes"`
}

// ProcessStatus describes one process.
type ProcessStatus struct {
	protocol.Peer
	State   string `json:"state"`
	PID     int    `json:"pid,omitempty"`
	Address string `json:"address,omitempty"`
}

// GetStatus probes every process.
func (c *Cluster) GetStatus(ctx context.Context) Status {
	processes := c.ListProcesses(ProcessRoles...)
	status := Status{Directory: c.Directory, Tables: []string{}, Processes: make([]ProcessStatus, len(processes))}
	var probes sync.WaitGroup
	for index, process := range processes {
		probes.Go(func() { status.Processes[index] = process.getStatus(ctx) })
	}
	probes.Wait()
	if slices.ContainsFunc(
		status.Processes,
		func(p ProcessStatus) bool { return p.Role == protocol.RoleCoordinator && p.State == StateReady },
	) {
		c.addExchangeStatus(ctx, &status)
	}
	return status
}

func (p *Process) getStatus(ctx context.Context) ProcessStatus {
	status := ProcessStatus{p.Peer, StateStopped, p.GetPID(), p.Address}
	if p.IsServing(ctx) {
		status.State = StateReady
	} else if status.PID != 0 {
		status.State = StateNotReady
	}
	return status
}

func (c *Cluster) addExchangeStatus(ctx context.Context, status *Status) {
	operator, err := c.OpenOperator()
	if err != nil {
		return
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	exchange, _ := rpc.CallLeader(ctx, operator, protocol.GetStatus, protocol.Empty{}) // An error leaves Leader empty.
	status.Leader = exchange.Leader
	status.Version = exchange.Version
	for _, table := range exchange.Tables {
		status.Tables = append(status.Tables, table.Name)
	}
}
