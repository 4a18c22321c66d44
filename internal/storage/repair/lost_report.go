package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxReportedLostFileCount bounds a status response.
	maxReportedLostFileCount = 10
	abandonAdvice            = "bring back a lost disk, or run 'cirrus alliance restore-files' with a backup, " +
		"and only then 'cirrus alliance abandon-lost-files'"
)

// listLostFiles serves protocol.ListLostFiles.
func (s *Service) listLostFiles(ctx context.Context, _ protocol.Peer, _ protocol.Empty) ([]protocol.LostFile, error) {
	// Without the ledger, the checks have stopped, and their results may be outdated.
	if err := s.catalog.Synchronize(ctx); err != nil {
		return nil, err
	}
	var files []protocol.LostFile
	for _, file := range s.lostFiles.listFiles() {
		if !file.isConfirmed || len(s.listAwaitedHolders(file)) > 0 || len(files) == layoutPageSize {
			continue
		}
		// The file may have been moved or abandoned since its check.
		current, err := s.catalog.GetLocalLayout(file.layout.FileDigest)
		if err != nil {
			return nil, err
		}
		if current == nil || current.Revision != file.layout.Revision {
			continue
		}
		files = append(files, file.describe())
	}
	return files, nil
}

// listVerifiedLostFiles serves protocol.ListVerifiedLostFiles.
func (s *Service) listVerifiedLostFiles(
	ctx context.Context, _ protocol.Peer, attempts []protocol.Attempt,
) (verified []protocol.LostFile, _ error) {
	if s.isImporting() {
		return nil, protocol.NewError(protocol.CodeUnavailable,
			"'cirrus alliance restore-files' is sending files to %s; wait until it has finished", s.name)
	}
	var layouts []*protocol.Layout
	for _, attempt := range attempts {
		layout, err := s.catalog.GetLocalLayout(attempt.FileDigest)
		if err != nil {
			return nil, err
		}
		if layout != nil && layout.Attempt == attempt {
			layouts = append(layouts, layout)
		}
	}
	files, _, err := s.assessFiles(ctx, layouts, s.verifyShards)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		s.lostFiles.updateFile(file)
		if file.isConfirmed && len(s.listAwaitedHolders(file)) == 0 {
			verified = append(verified, file.describe())
		}
	}
	return verified, nil
}

func (f lostFile) describe() protocol.LostFile {
	listed := protocol.LostFile{Attempt: f.layout.Attempt, Batches: f.listUnsettledBatches()}
	var descriptions []string
	for _, content := range f.contents {
		descriptions = append(descriptions, content.describe())
	}
	listed.Description = cmp.Or(strings.Join(descriptions, ", "), "a stripe whose batches are stored elsewhere")
	if !f.isCertain() {
		listed.SilentHolders = f.unknownHolders
	}
	return listed
}

func (c lostContent) describe() string {
	switch {
	case c.isRecalled:
		return fmt.Sprintf("the recalled release %s of %s", c.entry.ReleaseID, c.entry.Site)
	case c.isBatch():
		return fmt.Sprintf("release %s of %s", c.entry.ReleaseID, c.entry.Site)
	case c.pending != nil:
		return fmt.Sprintf("the pending release %s of %s", c.pending.ReleaseID, c.pending.Site)
	case c.entry != nil:
		return fmt.Sprintf("the model of table %s in version %d", c.entry.Table, c.entry.Index+1)
	}
	return fmt.Sprintf("file %s outside the pool", c.fileDigest)
}

// fillLostFiles sets the fields of status that describe unreadable files.
func (s *Service) fillLostFiles(ctx context.Context, status *protocol.StorageStatus) {
	var lostFiles []lostFile
	var awaitedHolders []string
	for _, file := range s.lostFiles.listFiles() {
		if file.isUnavailable {
			status.UnavailableFileCount++
			status.FailingHolders = append(status.FailingHolders, file.failingHolders...)
		} else if names := s.listAwaitedHolders(file); len(names) > 0 {
			awaitedHolders = append(awaitedHolders, names...)
		} else if file.isConfirmed {
			lostFiles = append(lostFiles, file)
		}
	}
	status.FailingHolders = slices.Compact(slices.Sorted(slices.Values(status.FailingHolders)))
	status.LostBatches = describeLostFiles(lostFiles)
	status.LostTileCount = s.countLostTiles(ctx, lostFiles)
	if slices.Sort(awaitedHolders); len(awaitedHolders) > 0 {
		status.MigrationProblems = append(status.MigrationProblems, fmt.Sprintf(
			"some files need shards that %s cannot read from %v; start those nodes, repair the links, or remove them",
			s.name, slices.Compact(awaitedHolders)))
	}
	if shortage := s.spaceShortage.Load(); shortage != nil {
		status.MigrationProblems = append(status.MigrationProblems, *shortage)
	}
}

// describeLostFiles names the first pending or unrecalled batches, and counts the other files.
func describeLostFiles(files []lostFile) (descriptions []string) {
	otherCount := 0
	for _, file := range files {
		if len(file.contents) == 0 {
			otherCount++
		}
		for _, content := range file.contents {
			switch {
			case content.getUnsettledBatch() == nil:
				otherCount++
			case file.isCertain():
				descriptions = append(descriptions,
					fmt.Sprintf("%s has too few intact shards; %s", content.describe(), abandonAdvice))
			default:
				descriptions = append(descriptions, fmt.Sprintf("%s has too few intact shards without the leaving "+
					"nodes %v; %s", content.describe(), file.unknownHolders, abandonAdvice))
			}
		}
	}
	slices.Sort(descriptions)
	if omittedCount := len(descriptions) - maxReportedLostFileCount; omittedCount > 0 {
		descriptions = append(descriptions[:maxReportedLostFileCount],
			fmt.Sprintf("%d more batches have too few intact shards; %s", omittedCount, abandonAdvice))
	}
	if otherCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf(
			"%d models, tiles, or recalled, rejected or calibration batches are unreadable; %s",
			otherCount, abandonAdvice))
	}
	return descriptions
}

// countLostTiles asks the ledger which of files are tiles, which a catalog cannot tell.
func (s *Service) countLostTiles(ctx context.Context, files []lostFile) int {
	var fileDigests []digest.Digest
	for _, file := range files {
		if !file.layout.IsStripe() && file.contents[0].entry == nil {
			fileDigests = append(fileDigests, file.layout.FileDigest)
		}
	}
	if len(fileDigests) == 0 {
		return 0
	}
	// Without a leader, the node does not report full redundancy either.
	count, _ := rpc.CallLeader(ctx, s.client, protocol.CountTiles, fileDigests)
	return count
}
