package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const probeTimeout = time.Second

func (s *Server) getStatus(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (protocol.Status, error) {
	status, err := s.getLedgerStatus(ctx)
	if err != nil {
		return status, err
	}
	if status.ClusterVersion < protocol.LatestClusterVersion {
		status.OutdatedNodes = s.surveyNodes(ctx).listOutdated()
	}
	status.Nodes = append(s.probeCoordinators(ctx), s.listStorageStatuses()...)
	status.RemovedStorageNodes = readLocal(s, ledger.ListRemovedStorageNodes)
	return status, nil
}

// getLedgerStatus asks no other node.
func (s *Server) getLedgerStatus(ctx context.Context) (protocol.Status, error) {
	current, err := s.confirmLeadership(ctx)
	if err != nil {
		return protocol.Status{}, err
	}
	status := readLocal(s, ledger.GetStatus)
	status.Leader = s.client.Identity.Name
	status.Term = current.term
	status.ClusterVersion = readLocal(s, ledger.GetClusterVersion)
	status.LayoutRevision = readLocal(s, layoutlog.GetPosition).LayoutRevision
	current.AddStatus(&status)
	if replica, _ := s.replica.GetStatus(); replica.Archives != nil {
		status.ArchiveVoters, status.IdleArchiveVoters = replica.Archives.ListIdleVoters()
	}
	return status, nil
}

// probeCoordinators reports a coordinator as online if it answers and follows this leader.
func (s *Server) probeCoordinators(ctx context.Context) []protocol.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	nodes := s.loadDirectory().Coordinators
	statuses := make([]protocol.NodeStatus, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		// Behind a NAT, a host may be unable to dial its own public address.
		if node.Name == s.client.Identity.Name {
			statuses[index] = protocol.NodeStatus{Node: node, Role: protocol.RoleCoordinator, IsOnline: true}
			continue
		}
		probes.Go(func() {
			leader, err := rpc.CallNode(ctx, s.client, node, protocol.WatchLeader, protocol.Leader{})
			statuses[index] = protocol.NodeStatus{
				Node:     node,
				Role:     protocol.RoleCoordinator,
				IsOnline: err == nil && leader.Address == s.GetAddress(),
			}
		})
	}
	probes.Wait()
	return statuses
}

// listStorageStatuses relies on the long polls that every storage node keeps open.
func (s *Server) listStorageStatuses() (statuses []protocol.NodeStatus) {
	addresses := s.loadDirectory().storageAddresses
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		callTime := s.handover.GetCallTime(protocol.Peer{Name: name, Role: protocol.RoleStorage})
		statuses = append(statuses, protocol.NodeStatus{
			Node: protocol.Node{Name: name, Address: addresses[name]}, Role: protocol.RoleStorage,
			IsOnline: time.Since(callTime) <= scheduler.OfflineTimeout,
		})
	}
	return statuses
}
