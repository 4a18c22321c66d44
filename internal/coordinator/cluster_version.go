package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	versionPollInterval = 240 * time.Millisecond
	// storageAbsenceTimeout is how long a minority of silent storage nodes delays an upgrade. Waiting
	// for them for good would let one failed node stop all verdicts.
	storageAbsenceTimeout = 5 * time.Second
)

func (s *Server) getReplicaReport(context.Context, protocol.Peer, protocol.Empty) (protocol.ReplicaReport, error) {
	return protocol.ReplicaReport{Name: s.client.Identity.Name, LatestVersion: protocol.LatestClusterVersion}, nil
}

// versionSurvey holds the latest cluster version of each node. That of a node which does not answer
// is zero.
type versionSurvey struct {
	coordinators, storageNodes           []protocol.Node
	coordinatorVersions, storageVersions []protocol.ClusterVersion
}

func (s *Server) surveyNodes(ctx context.Context) *versionSurvey {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	directory := s.loadDirectory()
	survey := &versionSurvey{
		coordinators: directory.Coordinators,
		storageNodes: protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes),
	}
	survey.coordinatorVersions = make([]protocol.ClusterVersion, len(survey.coordinators))
	survey.storageVersions = make([]protocol.ClusterVersion, len(survey.storageNodes))
	var calls sync.WaitGroup
	for index, node := range survey.coordinators {
		if node.Name == s.client.Identity.Name {
			survey.coordinatorVersions[index] = protocol.LatestClusterVersion
			continue
		}
		calls.Go(func() {
			report, err := rpc.CallNode(ctx, s.client, node, protocol.GetReplicaReport, protocol.Empty{})
			if err == nil && report.Name == node.Name {
				survey.coordinatorVersions[index] = report.LatestVersion
			}
		})
	}
	for index, node := range survey.storageNodes {
		calls.Go(func() {
			status, err := rpc.CallNode(ctx, s.client, node, protocol.GetStorageStatus, protocol.Empty{})
			if err == nil {
				survey.storageVersions[index] = status.LatestClusterVersion
			}
		})
	}
	calls.Wait()
	return survey
}

func (v *versionSurvey) listOutdated() (names []string) {
	versions := slices.Concat(v.coordinatorVersions, v.storageVersions)
	for index, node := range slices.Concat(v.coordinators, v.storageNodes) {
		if versions[index] < protocol.LatestClusterVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

// findCommonVersion returns the version that every coordinator and every answering storage node
// supports, or zero unless most storage nodes answer. isComplete reports that all of them do.
func (v *versionSurvey) findCommonVersion() (version protocol.ClusterVersion, isComplete bool) {
	answers := slices.DeleteFunc(
		slices.Clone(v.storageVersions),
		func(version protocol.ClusterVersion) bool { return version == 0 },
	)
	if 2*len(answers) <= len(v.storageNodes) {
		return 0, false
	}
	version = min(protocol.LatestClusterVersion, slices.Min(slices.Concat(v.coordinatorVersions, answers)))
	return version, len(answers) == len(v.storageNodes)
}

// upgradeLedger runs on the leader until the ledger has this release's cluster version and checks.
func (s *Server) upgradeLedger(ctx context.Context) {
	// blockedTime is the last time at which more than silent storage nodes prevented an upgrade.
	blockedTime := time.Now()
	for ; ctx.Err() == nil; _ = tick.Wait(ctx, versionPollInterval) {
		if current := readLocal(s, ledger.GetClusterVersion); current < protocol.LatestClusterVersion {
			survey := s.surveyNodes(ctx)
			version, isComplete := survey.findCommonVersion()
			status, _ := s.replica.GetStatus()
			hasEpoch := recovery.GetEpoch(status.Term) > 0
			if hasEpoch && current < protocol.MinClusterVersion {
				version, isComplete = protocol.MinClusterVersion, true // The epoch change has shown every release.
			}
			switch {
			case version <= current:
				blockedTime = time.Now()
			case !isComplete && time.Since(blockedTime) < storageAbsenceTimeout:
			case !hasEpoch && version >= protocol.ClusterVersion5:
				_ = s.replica.EndEpoch(ctx) // The leader of the first epoch raises the version.
			default:
				command := ledger.RaiseClusterVersion{
					Version:      version,
					Coordinators: protocol.ListNames(survey.coordinators),
				}
				_, err := proposeCommand(ctx, s, s.client.Identity.Peer, command)
				slog.Info("proposed a cluster version", "version", version, "error", err)
			}
		}
		if readLocal(s, ledger.GetClusterVersion) == protocol.LatestClusterVersion && s.updateChecks(ctx) {
			return
		}
	}
}
