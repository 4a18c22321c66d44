package replication

import (
	"context"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// This file performs the calls and the file operations of an epoch change.

const (
	probeTimeout = 3 * time.Second
	// promiseTimeout includes a sync on a slow disk.
	promiseTimeout = 12 * time.Second
)

// promiseCall identifies a call in progress.
type promiseCall struct {
	receiver protocol.Node
	request  protocol.PromiseRequest
}

// sendPromise drops a repeat of a call in progress, so that a silent node costs one connection.
func (r *Replica) sendPromise(receiver protocol.Node, request protocol.PromiseRequest) {
	call := promiseCall{receiver, request}
	if _, isInProgress := r.promiseCalls.LoadOrStore(call, true); isInProgress {
		return
	}
	r.transport.group.Go(func() {
		defer r.promiseCalls.Delete(call)
		timeout := promiseTimeout
		if request.Epoch == 0 {
			timeout = probeTimeout
		}
		ctx, cancel := context.WithTimeout(r.transport.ctx, timeout)
		defer cancel()
		report, err := rpc.CallNode(ctx, r.transport.client, receiver, protocol.Promise, request)
		if err != nil && ctx.Err() == nil && request.Epoch == 0 && receiver.Name != "" {
			// The log may predate another node's reuse of the address. A report counts for the name that it carries.
			report, err = rpc.Call(ctx, r.transport.client, receiver.Address, protocol.Promise, request)
		}
		if err == nil {
			_ = r.runOnNode(ctx, func() error { // The candidate repeats a request whose answer is lost.
				r.node.ReceiveReport(request, report)
				return nil
			})
		}
	})
}

// ProbeNode gives a waiting epoch change the report of a node that the log does not list.
func (r *Replica) ProbeNode(ctx context.Context, node protocol.Node) error {
	return r.runOnNode(ctx, func() error {
		r.sendPromise(node, protocol.PromiseRequest{})
		return nil
	})
}

func (r *Replica) servePromise(
	ctx context.Context, _ protocol.Peer, request protocol.PromiseRequest,
) (protocol.LogReport, error) {
	return queryNode(ctx, r, func() (protocol.LogReport, error) { return r.node.AnswerPromise(request), nil })
}

func (r *Replica) fetchArchive(source protocol.Node, installID uint64) {
	r.transport.group.Go(func() {
		ctx, client := r.transport.ctx, r.transport.client.ForNode(source.Name)
		fetchError := client.ReadStream(ctx, source.Address, protocol.ArchiveRoute, func(input io.Reader) error {
			for chunk, err := range readArchive(input) {
				if err == nil {
					err = r.runOnNode(ctx, func() error { return r.node.StageChunk(installID, chunk) })
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err := r.runOnNode(ctx, func() error { return r.node.FinishInstall(installID, fetchError) }); err != nil {
			slog.Warn("an archive was not adopted", "source", source.Name, "error", err)
		}
	})
}

// saveDiscardedLog writes chunks as the frames of an archive, unless an interrupted copy already has.
func saveDiscardedLog(dataDirectory string, end protocol.ArchivePosition, chunks iter.Seq[*core.ArchiveChunk]) error {
	path := archive.GetDiscardedPath(dataDirectory, end)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	slog.Warn("moving entries aside that a newer log lacks", "path", path)
	if err := durable.WriteStream(
		path,
		func(output io.Writer) error { return writeArchive(output, chunks) },
	); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// voterRecordName is a file in the profile directory, which a rollback of the data directory spares.
const voterRecordName = "replica-voters"

var voterRecordFormat = codec.Format{Name: "replica-voters", Version: 1}

// loadVoterRecord takes an unreadable file for none. The record is only evidence, and the next group replaces it.
func loadVoterRecord(profileDirectory string) (record core.VoterRecord) {
	encoded, err := os.ReadFile(filepath.Join(profileDirectory, voterRecordName))
	if err != nil || voterRecordFormat.Unmarshal(encoded, &record) != nil {
		return core.VoterRecord{}
	}
	return record
}

func saveVoterRecord(profileDirectory string, record core.VoterRecord) {
	path := filepath.Join(profileDirectory, voterRecordName)
	if err := durable.WriteFile(path, voterRecordFormat.Marshal(record)); err != nil {
		slog.Warn("the change of the voters was not recorded", "path", path, "error", err)
	}
}

// SetSilentNodeTimeout sets the silence after which an epoch change continues without a voter. Zero means never. It
// must precede Run.
func (r *Replica) SetSilentNodeTimeout(timeout time.Duration) { r.node.SetSilentNodeTimeout(timeout) }

// EndEpoch makes a leader start an epoch change.
func (r *Replica) EndEpoch(ctx context.Context) error {
	return r.runOnNode(ctx, func() error {
		r.node.EndEpoch()
		return nil
	})
}

// ListRemovedMembers names the former coordinators, as of the end of this replica's log.
func (r *Replica) ListRemovedMembers(ctx context.Context) ([]string, error) {
	return queryNode(ctx, r, func() ([]string, error) { return r.node.GetLastMembership().Removed, nil })
}

// DeclareLost serves protocol.DeclareLost. authorize receives the state after the last entry of the newest log.
func (r *Replica) DeclareLost(
	ctx context.Context, request protocol.Declaration, authorize func(kv.Reader) error,
) (protocol.Declaration, error) {
	return queryNode(ctx, r, func() (protocol.Declaration, error) { return r.node.DeclareLost(request, authorize) })
}

// ViewNewest calls read with the newest state that a leader or a waiting epoch change knows. That may never be
// acknowledged, so it serves only to readmit the storage nodes for which acknowledgments wait.
func (r *Replica) ViewNewest(ctx context.Context, read func(kv.Reader) error) error {
	if status, _ := r.GetStatus(); status.Obstacle != "" {
		return r.runOnNode(ctx, func() error { return r.node.ViewNewestLog(read) })
	}
	err := r.WaitForReadIndex(ctx)
	if err == nil {
		r.View(func(state kv.Reader) { err = read(state) })
	}
	return err
}
