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

func (s *Server) listOutdatedCoordinators(ctx context.Context) (names []string) {
	nodes := s.loadDirectory().Coordinators
	for index, report := range s.collectReplicaReports(ctx, nodes) {
		if report.LatestVersion < protocol.LatestClusterVersion {
			names = append(names, nodes[index].Name)
		}
	}
	return names
}

// upgradeLedger runs on the leader until the ledger has this release's cluster version and checks.
func (s *Server) upgradeLedger(ctx context.Context) {
	for !s.raiseClusterVersion(ctx) || !s.updateChecks(ctx) {
		if rpc.Sleep(ctx, versionPollInterval) != nil {
			return
		}
	}
}

// raiseClusterVersion makes one attempt, and reports whether the ledger has the latest version.
func (s *Server) raiseClusterVersion(ctx context.Context) (isLatest bool) {
	current := readLocal(s, ledger.GetClusterVersion)
	if current == protocol.LatestClusterVersion {
		return true
	}
	command := ledger.RaiseClusterVersion{Version: protocol.LatestClusterVersion}
	for _, report := range s.collectReplicaReports(ctx, s.loadDirectory().Coordinators) {
		command.Version = min(command.Version, report.LatestVersion)
		command.Coordinators = append(command.Coordinators, report.Name)
	}
	if command.Version <= current {
		return false
	}
	_, err := proposeCommand(ctx, s, s.client.Identity.Peer, command)
	slog.Info("proposed a cluster version", "version", command.Version, "error", err)
	return err == nil && command.Version == protocol.LatestClusterVersion
}
