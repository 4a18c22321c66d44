package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const versionPollInterval = 200 * time.Millisecond

func init() {
	addRoutes(func(s *Server) { rpc.Handle(s.router, protocol.GetReplicaReport, s.getReplicaReport) })
}

func (s *Server) getReplicaReport(context.Context, protocol.Peer, protocol.Empty) (protocol.ReplicaReport, error) {
	return protocol.ReplicaReport{Name: s.client.Identity.Name, LatestVersion: protocol.LatestClusterVersion}, nil
}

// collectReplicaReports returns a report for each of nodes. That of a coordinator which is down, or
// whose release predates reports, is the zero value.
func (s *Server) collectReplicaReports(ctx context.Context, nodes []protocol.Node) []protocol.ReplicaReport {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reports := make([]protocol.ReplicaReport, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			report, err := rpc.Call(ctx, s.client, node.Address, protocol.GetReplicaReport, protocol.Empty{})
			if err == nil && report.Name == node.Name {
				reports[index] = report
			}
		})
	}
	calls.Wait()
	return reports
}

// raiseClusterVersion runs on the leader until the ledger has this release's latest version.
func (s *Server) raiseClusterVersion(ctx context.Context) {
	for readLocal(s, ledger.GetClusterVersion) < protocol.LatestClusterVersion {
		command := ledger.RaiseClusterVersion{Version: protocol.LatestClusterVersion}
		for _, report := range s.collectReplicaReports(ctx, s.loadDirectory().Coordinators) {
			command.Version = min(command.Version, report.LatestVersion)
			command.Coordinators = append(command.Coordinators, report.Name)
		}
		if command.Version > readLocal(s, ledger.GetClusterVersion) {
			_, err := proposeCommand(ctx, s, s.client.Identity.Peer, command)
			slog.Info("proposed a cluster version", "version", command.Version, "error", err)
		}
		if rpc.Sleep(ctx, versionPollInterval) != nil {
			return
		}
	}
}
