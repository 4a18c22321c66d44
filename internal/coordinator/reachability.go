package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	reachabilityInterval = time.Second
	// storageSilenceTimeout exceeds two long polls, of which a storage node always has one open.
	storageSilenceTimeout = 2*protocol.PollTimeout + time.Second
	// minUnreachableCount skips storage nodes that have just started, and are still looking for the leader.
	minUnreachableCount   = 3
	handshakeProbeTimeout = 3 * time.Second
)

// monitorReachability transfers the leadership after network faults that spare Raft's connections,
// until ctx ends.
func (s *Server) monitorReachability(ctx context.Context) {
	for unreachableCount := 0; rpc.Sleep(ctx, reachabilityInterval) == nil; {
		successors, isUnreachable := s.isUnreachableLeader(ctx)
		if !isUnreachable && !s.isLeaderWithoutHandshakes(ctx) {
			unreachableCount = 0
		} else if unreachableCount++; unreachableCount == minUnreachableCount {
			unreachableCount = 0
			slog.Warn("transferring the leadership, because other nodes cannot connect to this host")
			_ = s.replica.TransferLeadership(successors...) // It fails only when the server stops.
		}
	}
}

// isUnreachableLeader reports that a majority of the storage nodes call the coordinators, but not this leader.
// successors names the other voters that the most storage nodes call, since another may have the same fault.
func (s *Server) isUnreachableLeader(ctx context.Context) (successors []string, _ bool) {
	status, _ := s.replica.GetStatus()
	// A refused call is not recorded as a contact.
	if !status.IsLeader || status.Witness != "" {
		return nil, false
	}
	nodes := s.loadDirectory().GetTargetNodes()
	isMajority := func(names []string) bool {
		isSilent := func(name string) bool { return !slices.Contains(names, name) }
		return 2*len(slices.DeleteFunc(protocol.ListNames(nodes), isSilent)) > len(nodes)
	}
	callers := s.listCallingStorageNodes()
	if isMajority(callers) {
		return nil, false
	}
	reports, _ := callNodes(ctx, s.client, status.Members, protocol.GetReplicaReport, protocol.Empty{})
	maxCallerCount := 0
	for index, report := range reports {
		callers = append(callers, report.CallingStorageNodes...)
		name, callerCount := status.Members[index].Name, len(report.CallingStorageNodes)
		if name == s.client.Identity.Name || slices.Contains(status.Learners, name) || callerCount < maxCallerCount {
			continue
		}
		if callerCount > maxCallerCount {
			successors, maxCallerCount = nil, callerCount
		}
		successors = append(successors, name)
	}
	return successors, isMajority(callers) && !isMajority(s.listCallingStorageNodes())
}

// isLeaderWithoutHandshakes reports that this leader keeps its quorum, although a new connection to each
// other coordinator times out. A host that drops large packets does that, and still receives small calls.
func (s *Server) isLeaderWithoutHandshakes(ctx context.Context) bool {
	status, _ := s.replica.GetStatus()
	if !status.IsLeader || len(status.Members)-len(status.Learners) < 2 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, member := range status.Members {
		if member.Address != s.GetAddress() {
			probes.Go(func() {
				// Releases without key rotation complete the handshake, and then refuse the call.
				_, err := s.client.GetServerKeyDigest(ctx, member.Address)
				if err == nil || errors.Is(err, rpc.ErrUnknownRoute) {
					cancel()
				}
			})
		}
	}
	probes.Wait()
	return errors.Is(ctx.Err(), context.DeadlineExceeded)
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
