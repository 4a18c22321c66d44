package poolbackup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxImportCount bounds how often one file is sent. A layout is not committed if its write took too long.
	maxImportCount = 3
	// tileCallCount is for each pack. The leader commits each tile by its own command.
	tileCallCount = 8
)

// DownloadLedger writes the ledger of the newest backup in store to output. It also returns the names of the packs
// of tiles that store lacks.
func DownloadLedger(ctx context.Context, store objectstore.Store, output io.Writer) (missingNames []string, _ error) {
	newest, err := loadManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	for _, kind := range protocol.TileKinds {
		s := getTileStream(kind)
		sizes, err := store.ListObjects(ctx, s.getDirectory())
		if err != nil {
			return nil, err
		}
		for _, stored := range newest.Packs[s] {
			if sizes[stored.getName(s)] != stored.Size {
				missingNames = append(missingNames, stored.getName(s))
			}
		}
	}
	return missingNames, readLedger(ctx, store, newest, func(input io.Reader) error {
		_, err := io.Copy(output, input)
		return err
	})
}

type restorer struct {
	tally
	store objectstore.Store
	nodes *nodeSet
}

// RestoreFiles stores each file of the newest backup that the running exchange cannot read. It keeps no state, so
// a repeat continues it. Damage is in the report, not an error, and does not stop the other files.
func RestoreFiles(
	ctx context.Context, operator *rpc.Client, store objectstore.Store, progress Progress,
) (*Report, error) {
	newest, err := loadManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	r := &restorer{store: store, tally: newTally(newest, progress)}
	if r.nodes, err = newNodeSet(ctx, operator); err != nil {
		return nil, err
	}
	// A node stores a file by its catalog, and copies an empty catalog from these tiles.
	if err := restoreStreams(ctx, newest, streams[:catalogStreamCount], r.restoreTilePack); err != nil {
		return nil, err
	}
	if err = r.waitForCatalogs(ctx); err == nil {
		err = restoreStreams(ctx, newest, streams[catalogStreamCount:], r.restorePack)
	}
	if err != nil && len(r.report.Problems) > 0 {
		err = fmt.Errorf("%w; the first of %d problems is %s", err, r.report.ProblemCount, r.report.Problems[0])
	}
	return newest.fillReport(&r.report), err
}

func restoreStreams(
	ctx context.Context,
	backup *manifest,
	selected []stream,
	restore func(context.Context, stream, pack, *[]byte) error,
) (err error) {
	workers := newWorkerPool(ctx)
	for _, s := range selected {
		for _, stored := range backup.Packs[s] {
			if err == nil && stored.FileCount > 0 {
				err = workers.startTask(func(ctx context.Context, buffer *[]byte) error {
					return restore(ctx, s, stored, buffer)
				})
			}
		}
	}
	return workers.waitForTasks(err)
}

func (r *restorer) restoreTilePack(ctx context.Context, s stream, stored pack, buffer *[]byte) error {
	defer r.addSteps(uint64(stored.Size))
	records, err := loadPack(ctx, r.store, s, stored, buffer)
	if err != nil {
		r.addProblem("%s: %v", stored.getName(s), err)
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(tileCallCount)
	for _, record := range records {
		if record.Kind == filerecord.KindAbandoned {
			r.addFile(0, true)
			continue
		}
		calls.Go(func() error {
			file, err := record.Decode()
			if err != nil {
				r.addProblem("%s: tile %s is corrupt: %v", stored.getName(s), record.FileDigest, err)
				return nil
			}
			isRestored, err := rpc.CallLeader(ctx, r.nodes.operator, protocol.RestoreTile, file)
			if protocol.GetCode(err) == protocol.CodeNotFound {
				r.addProblem("%s: the ledger has no tile %s", stored.getName(s), record.FileDigest)
				return nil
			}
			if isRestored {
				r.addFile(len(record.Content), false)
			}
			return err
		})
	}
	return calls.Wait()
}

// waitForCatalogs returns once each node that answers has caught up with the ledger, or none has advanced for
// rpc.RetryTimeout. The copy of a long history takes longer than any retry.
func (r *restorer) waitForCatalogs(ctx context.Context) error {
	positions := map[string]protocol.CatalogPosition{}
	for advanceTime := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, idleTimeout)
		statuses := rpc.CallNodes(
			callContext,
			r.nodes.operator,
			r.nodes.listNodes(),
			protocol.GetStorageStatus,
			protocol.Empty{},
		)
		cancel()
		laggingCount := 0
		for name, status := range statuses {
			if status.IsLagging {
				laggingCount++
				if positions[name] != status.CatalogPosition {
					positions[name], advanceTime = status.CatalogPosition, time.Now()
				}
			}
		}
		isStalled := time.Since(advanceTime) > rpc.RetryTimeout
		if len(statuses) > laggingCount && (laggingCount == 0 || isStalled) {
			return nil
		}
		if isStalled {
			return errors.New("no storage node has a current catalog; start any that has its disk, and repeat the " +
				"command; if none has, tiles that are newer than the backup are lost, so the ledger must return to " +
				"the backup: stop every node, move its data directory away, start the storage nodes, and run " +
				"'cirrus alliance restore --backup LOCATION --allow-new-pool-id' (see docs/guide/recovery.md)")
		}
		if err := rpc.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

func (r *restorer) listUnreadableFiles(
	ctx context.Context, fileDigests []digest.Digest,
) (files protocol.UnreadableFiles, _ error) {
	err := r.nodes.callAnyNode(ctx, func(ctx context.Context, address string) (err error) {
		files, err = rpc.Call(
			rpc.ObserveKeepalives(ctx), r.nodes.operator, address, protocol.ListUnreadableFiles, fileDigests)
		return err
	})
	return files, err
}

// restorePack reads only the list of a pack whose files are all readable.
func (r *restorer) restorePack(ctx context.Context, s stream, stored pack, buffer *[]byte) error {
	defer r.addSteps(uint64(stored.Size))
	name := stored.getName(s)
	reader, err := openPack(ctx, r.store, s, stored)
	if err != nil {
		r.addProblem("%s: %v", name, err)
		return ctx.Err()
	}
	defer func() { _ = reader.Close() }() // It was only read.
	var records map[digest.Digest]filerecord.Record
	var recordsError error
	readRecords := func() {
		if records, recordsError = reader.readRecords(buffer); recordsError != nil {
			r.addProblem("%s: %v", name, recordsError)
		}
	}
	fileDigests := reader.fileDigests
	if fileDigests == nil {
		readRecords()
		fileDigests = slices.Collect(maps.Keys(records))
	}
	unreadable, err := r.listUnreadableFiles(ctx, fileDigests)
	for _, fileDigest := range unreadable.Unknown {
		r.addProblem("%s: the ledger has no file %s", name, fileDigest)
	}
	if err != nil || len(unreadable.Lost) == 0 {
		return err
	}
	if records == nil {
		readRecords()
	}
	lost := slices.DeleteFunc(unreadable.Lost, func(fileDigest digest.Digest) bool {
		record, isFound := records[fileDigest]
		if !isFound && !isReadError(recordsError) {
			r.addProblem("%s: file %s is missing", name, fileDigest)
		} else if record.Kind == filerecord.KindAbandoned {
			r.addFile(0, true)
		}
		return !isFound || record.Kind == filerecord.KindAbandoned
	})
	return r.importFiles(ctx, name, records, lost)
}

// importFiles counts a file as restored only once a node confirms that it is readable.
func (r *restorer) importFiles(
	ctx context.Context, name string, records map[digest.Digest]filerecord.Record, lost []digest.Digest,
) error {
	reasons := map[digest.Digest]string{}
	for importCount := 0; importCount < maxImportCount && len(lost) > 0; importCount++ {
		var failures []protocol.FileFailure
		if err := r.nodes.callAnyNode(ctx, func(ctx context.Context, address string) (err error) {
			failures, err = r.sendRecords(ctx, address, records, lost)
			return err
		}); err != nil {
			return err
		}
		for _, failure := range failures {
			reasons[failure.FileDigest] = failure.Reason
		}
		unreadable, err := r.listUnreadableFiles(ctx, lost)
		if err != nil {
			return err
		}
		isLost := map[digest.Digest]bool{}
		for _, fileDigest := range unreadable.Lost {
			isLost[fileDigest] = true
		}
		for _, fileDigest := range lost {
			if !isLost[fileDigest] {
				r.addFile(len(records[fileDigest].Content), false)
			}
		}
		lost = unreadable.Lost
	}
	for _, fileDigest := range lost {
		// Unless the copy is corrupt, the nodes are at fault, and every other pack would fail too.
		err := records[fileDigest].Verify()
		if err == nil {
			return fmt.Errorf(
				"file %s was not stored; repeat the command to continue: %s",
				fileDigest,
				reasons[fileDigest],
			)
		}
		r.addProblem("%s: file %s is corrupt: %v", name, fileDigest, err)
	}
	return nil
}

func (r *restorer) sendRecords(
	ctx context.Context, address string, records map[digest.Digest]filerecord.Record, fileDigests []digest.Digest,
) (failures []protocol.FileFailure, _ error) {
	var body net.Buffers
	for _, fileDigest := range fileDigests {
		body = append(body, records[fileDigest].AppendTo(nil), records[fileDigest].Content)
	}
	response, err := r.nodes.operator.Send(
		ctx, http.MethodPost, address, protocol.ImportFilesRoute.Path, nil, idle.NewReader(ctx, &body))
	if err != nil {
		return nil, err
	}
	err = rpc.ReadResponse(response, &failures)
	return failures, err
}
