package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	reachabilityInterval = time.Second
	// storageSilenceTimeout exceeds two long polls, of which a storage node always has one open.
	storageSilenceTimeout = 2*protocol.PollTimeout + time.Second
	// minUnreachableCount skips storage nodes that have just started, and are still looking for the leader.
	minUnreachableCount = 3
)

// monitorReachability transfers the leadership if the storage nodes reach only the other coordinators,
// until ctx ends. Raft cannot notice that fault.
func (s *Server) monitorReachability(ctx context.Context) {
	for unreachableCount := 0; rpc.Sleep(ctx, reachabilityInterval) == nil; {
		if !s.isUnreachableLeader(ctx) {
			unreachableCount = 0
		} else if unreachableCount++; unreachableCount == minUnreachableCount {
			unreachableCount = 0
			slog.Warn("transferring the leadership, because the storage nodes reach only the other coordinators")
			_ = s.replica.TransferLeadership() // It fails only when the server stops.
		}
	}
}

// isUnreachableLeader reports that a majority of the storage nodes call the coordinators, but not this leader.
func (s *Server) isUnreachableLeader(ctx context.Context) bool {
	status, _ := s.replica.GetStatus()
	// A refused call is not recorded as a contact.
	if !status.IsLeader || status.Origin != nil || s.history.loss.Load() != nil {
		return false
	}
	nodes := s.loadDirectory().GetTargetNodes()
	isMajority := func(names []string) bool {
		isSilent := func(name string) bool { return !slices.Contains(names, name) }
		return 2*len(slices.DeleteFunc(protocol.ListNames(nodes), isSilent)) > len(nodes)
	}
	callers := s.listCallingStorageNodes()
	if isMajority(callers) {
		return false
	}
	reports, _ := callNodes(ctx, s.client, status.Members, protocol.GetReplicaReport, protocol.Empty{})
	for _, report := range reports {
		callers = append(callers, report.CallingStorageNodes...)
	}
	return isMajority(callers) && !isMajority(s.listCallingStorageNodes())
}

// listCallingStorageNodes names the storage nodes that called within storageSilenceTimeout.
func (s *Server) listCallingStorageNodes() (names []string) {
	for name, contactTime := range s.storageContacts.Range {
		if time.Since(contactTime.(time.Time)) < storageSilenceTimeout {
			names = append(names, name.(string))
		}
	}
	return names
}
