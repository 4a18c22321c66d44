package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// source is a node or the backup.
type source struct {
	node     protocol.Node
	role     protocol.Role
	isBackup bool
	end      protocol.ArchivePosition
	// unusedRestore is set if the log follows a restore that has not served. end is then that of the log it adopted.
	unusedRestore *protocol.RestoreRecord
}

// getPreference orders equal logs. An archive holds no unfinished restore, and more checksums than another
// coordinator's copy or a backup. An unused restore is needed only if it alone still knows of a loss.
func (s source) getPreference() int {
	switch {
	case s.unusedRestore == nil:
		return slices.Index([]protocol.Role{protocol.RoleStorage, protocol.RoleCoordinator, ""}, s.role)
	case s.unusedRestore.IsLossProven:
		return math.MinInt
	}
	return math.MaxInt
}

func (s source) describe() string {
	switch {
	case s.isBackup:
		return "a backup"
	case s.role == protocol.RoleStorage:
		return "the archive of " + s.node.Name
	}
	return "the disk of " + s.node.Name
}

type candidateLog struct {
	*core.StagedLog
	source source
}

// listSources returns the newest log first.
func (r *restorer) listSources(reports recovery.Reports) (sources []source) {
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report := reports[name]
		next := source{node: report.Node, role: report.Role, end: report.End}
		if reports.IsUnusedRestore(report) {
			next.end, next.unusedRestore = report.Restore.Base, report.Restore
		}
		// A coordinator with an empty disk holds the genesis.
		if report.End.Lineage > 0 || report.End.Index > 1 {
			sources = append(sources, next)
		}
	}
	if r.backupEnd != nil {
		sources = append(sources, source{isBackup: true, end: *r.backupEnd})
	}
	slices.SortStableFunc(sources, func(first, second source) int {
		switch {
		case second.end.IsBefore(first.end):
			return -1
		case first.end.IsBefore(second.end):
			return 1
		}
		return cmp.Compare(first.getPreference(), second.getPreference())
	})
	return sources
}

// stageNewestLog skips a log of epoch 0 that most archives contradict. Nothing has fenced such a log, so it may be a
// fork of old disks, or another alliance's.
func (r *restorer) stageNewestLog(ctx context.Context, answers survey) error {
	sources := r.listSources(answers.reports)
	for index, next := range sources {
		isStaged := r.staged != nil && r.staged.source.node == next.node && !r.staged.End.IsBefore(next.end)
		if !isStaged {
			if err := r.stageLog(ctx, next); err != nil {
				return err
			}
		}
		r.staged.source = next
		if name := r.findUnrecoveredCatalog(answers); name != "" {
			if index+1 < len(sources) && !sources[index+1].end.IsBefore(next.end) {
				continue // That source is the log which the unused restore adopted, or another copy of the restore.
			}
			return fmt.Errorf("the catalog of %s has versions that the last restore did not recover; repeat it with "+
				"the same --backup and nodes, or move that data/catalog elsewhere to give them up", name)
		}
		if recovery.GetEpoch(r.staged.End.Term) > 0 {
			return nil
		}
		var balance, earlierLineageCount int
		for _, report := range answers.reports {
			switch {
			case report.Role != protocol.RoleStorage || report.End.IsZero():
			case report.End.Lineage != r.staged.End.Lineage:
				earlierLineageCount++
			case r.isContradictedBy(report, answers):
				balance--
			default:
				balance++
			}
		}
		if balance >= earlierLineageCount {
			return nil
		}
		if balance >= 0 {
			return fmt.Errorf(
				"%s follows a restore that most storage nodes have not seen; if it is another alliance's, "+
					"start that node with an empty disk, and otherwise stop those storage nodes",
				next.describe(),
			)
		}
		slog.Warn("skipping a log that most storage nodes contradict", "source", next.describe())
	}
	return errors.New("no node that answers holds a ledger; start the other nodes, or use --backup")
}

// isContradictedBy reports that a storage node holds another history than the staged log.
func (r *restorer) isContradictedBy(report protocol.LogReport, answers survey) bool {
	return !r.staged.Contains(report.End) || lacksTree(r.staged.State, answers.trees[report.Node.Address])
}

func (r *restorer) stageLog(ctx context.Context, next source) (err error) {
	slog.Info("reading a ledger", "source", next.describe())
	r.staged = nil
	var log *core.StagedLog
	switch {
	case next.isBackup:
		log, err = r.stageBackup()
	case next.node.Name == r.client.Identity.Name:
		log, err = r.node.StageOwnLog()
	default:
		stageArchive := func(input io.Reader) (err error) {
			log, err = r.node.StageArchive(input)
			return err
		}
		err = r.client.ForNode(next.node.Name).ReadStream(ctx, next.node.Address, protocol.ArchiveRoute, stageArchive)
	}
	if err == nil && log.End.IsBefore(next.end) {
		err = errNodesChanged
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", next.describe(), err)
	}
	r.staged = &candidateLog{log, next}
	directory := ledger.GetDirectory(log.State)
	if log.Membership.Members == nil {
		log.Membership.Members = directory.Coordinators
	}
	if log.Membership.Archives == nil {
		log.Membership.Archives = directory.StorageNodes
	}
	r.addNodes(slices.Concat(
		log.Membership.Members, log.Membership.Archives, directory.StorageNodes, directory.NextStorageNodes))
	return nil
}

func (r *restorer) stageBackup() (*core.StagedLog, error) {
	backup, err := os.Open(r.BackupPath)
	if err != nil {
		return nil, err
	}
	log, err := r.node.StageBackup(backup, r.client.Identity.GetExchangeKey().GetFoundingPoolID())
	return log, errors.Join(err, backup.Close())
}
