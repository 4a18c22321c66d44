package restore

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// This file compares the staged log with what is held outside the logs: catalogs, checkpoints and backups.

// readTree fails for a version in sealed history, which a restore cannot read. The tree then has a zero hash.
func readTree(state kv.Reader, version int64) (tlog.Tree, error) {
	refuseTile := func(protocol.TileDescriptor, *protocol.Layout) (*tile.Tile, error) { return nil, errors.ErrUnsupported }
	tree, err := ledger.ReadHistory(state, refuseTile, func(history kv.Reader) (tlog.Tree, error) {
		return poollog.GetTree(history, version)
	})
	if err != nil {
		return tlog.Tree{N: version}, err
	}
	return tree, nil
}

// lacksTree reports that the pool log in state does not contain tree. It compares the hashes that readTree supplies.
func lacksTree(state kv.Reader, tree tlog.Tree) bool {
	actual, err := readTree(state, tree.N)
	return tree.N > poollog.GetVersion(state) || tree.N > 0 && err == nil && tree.Hash != tlog.Hash{} && actual != tree
}

// findLostCheckpoint refuses an invalid signature, so that no member can force a new pool ID.
func (r *restorer) findLostCheckpoint() (reason string, err error) {
	state, verifier := r.staged.State, r.client.Identity.PoolVerifier
	poolID := poollog.GetNewPoolID(state)
	if poolID != "" && len(r.Checkpoints) > 0 {
		poolKey := ledger.GetNewPoolKey(state, poolID)
		if poolKey == "" { // The ID was changed below cluster version 4.
			if poolKey, err = r.client.Identity.GetExchangeKey().GetPoolKey(poolID); err != nil {
				return "", err
			}
		}
		if verifier, err = verifier.WithPoolKey(poolKey); err != nil {
			return "", err
		}
	}
	for _, checkpoint := range r.Checkpoints {
		tree, err := poollog.ParseCheckpoint(checkpoint)
		if err != nil {
			return "", err
		}
		hasEarlierPoolID := poolID != "" && !strings.HasPrefix(checkpoint, poolID+"\n")
		if hasEarlierPoolID || !lacksTree(state, tree) {
			continue
		}
		if _, err := poollog.OpenCheckpoint(checkpoint, verifier); err != nil {
			return "", fmt.Errorf(
				"the pool log lacks a checkpoint of version %d, but that may be forged: %w",
				tree.N,
				err,
			)
		}
		return fmt.Sprintf("a member holds a checkpoint of version %d that the log lacks", tree.N), nil
	}
	return "", nil
}

// checkBackup refuses to ignore a backup whose history the staged log lacks, and to adopt one without its tiles.
func (r *restorer) checkBackup() error {
	log := r.staged
	if !log.source.isBackup {
		if r.backupEnd != nil && r.lacksBackup() {
			return fmt.Errorf("%s holds another history than the backup; omit --backup to continue that one, or "+
				"move the data directories of the nodes that hold it elsewhere", log.source.describe())
		}
		return nil
	}
	descriptors, missingCount := listTiles(log.State), 0
	for _, descriptor := range descriptors {
		file, err := os.ReadFile(filepath.Join(r.TileDirectory, descriptor.Digest.String()))
		if err != nil || digest.Sum(file) != descriptor.Digest {
			missingCount++
		}
	}
	if missingCount > 0 && !r.AllowsMissingTiles {
		return fmt.Errorf("%s has no intact copy of %d of the backup's %d tiles, which hold the older audit trail; "+
			"name their directory with --tiles, or use --allow-missing-tiles",
			r.TileDirectory, missingCount, len(descriptors))
	}
	return nil
}

// lacksBackup compares a backup of an earlier lineage with the log that the last restore adopted. Only a new pool ID
// could return to that backup, so a restore that must keep the ID continues to give it up.
func (r *restorer) lacksBackup() bool {
	log, end := r.staged, *r.backupEnd
	if end.Lineage == log.End.Lineage {
		return !end.IsZero() && !log.Contains(end)
	}
	restore := log.Membership.Restore
	return r.AllowsNewPoolID && (restore != nil && restore.Base.IsBefore(end) || lacksTree(log.State, r.backupTree))
}

// findRolledBackVoters names the voters of each tier in which no answer reaches the backup. A backup holds only
// acknowledged entries, so the answers of such a tier include no majority of intact disks.
func (r *restorer) findRolledBackVoters(reports recovery.Reports) (names []string) {
	if r.backupEnd == nil {
		return nil
	}
	hasReachedBackup := func(name string) bool {
		return !reports[name].IsBlank && !reports[name].End.IsBefore(*r.backupEnd)
	}
	voters := r.getVoters()
	for _, tier := range [][]string{voters.Coordinators, voters.Archives} {
		if !slices.ContainsFunc(tier, hasReachedBackup) {
			names = append(names, tier...)
		}
	}
	return names
}

func listTiles(state kv.Reader) (descriptors []protocol.TileDescriptor) {
	for _, kind := range protocol.TileKinds {
		descriptors = append(descriptors, ledger.ListTiles(state, protocol.TileRequest{Kind: kind}, math.MaxInt)...)
	}
	return descriptors
}
