package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Each of these files holds one frame, for its checksum.
const (
	stateName        = "promise"
	acknowledgedName = "acknowledged"
)

// GetDiscardedPath returns the file for the part of a log that ends at end which a newer log lacks.
func GetDiscardedPath(dataDirectory string, end protocol.ArchivePosition) string {
	return filepath.Join(dataDirectory, "discarded", fmt.Sprintf("ledger-%d-%d-%d", end.Lineage, end.Term, end.Index))
}

// HasOtherLineage reports that the archive, or a log that was moved aside, may be of another lineage than the given one.
func (a *Archive) HasOtherLineage(lineage uint64) bool {
	// A log is moved aside before it is replaced, so it is always found in one of the two locations.
	if current := a.published.Load(); current == nil || !current.end.IsZero() && current.end.Lineage != lineage {
		return true
	}
	dataDirectory := filepath.Dir(filepath.Dir(a.file.path))
	entries, err := os.ReadDir(filepath.Dir(GetDiscardedPath(dataDirectory, protocol.ArchivePosition{})))
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return !strings.HasPrefix(entry.Name(), fmt.Sprintf("ledger-%d-", lineage))
	})
}

func (a *Archive) getPath(name string) string { return filepath.Join(filepath.Dir(a.file.path), name) }

// readSmallFile returns an empty frame for a missing or damaged file, which is then like an empty disk.
func (a *Archive) readSmallFile(name string) (*Frame, error) {
	var encoded []byte
	err := diskerror.RetryRead(filepath.Dir(a.file.path), func() (err error) {
		encoded, err = os.ReadFile(a.getPath(name))
		return err
	})
	if errors.Is(err, diskerror.ErrBadSector) {
		err = os.Remove(a.getPath(name)) // A write in place would read the sector again.
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if frame, err := readFrame(bytes.NewReader(encoded)); err == nil {
		return frame, nil
	}
	return new(Frame), nil
}

// restartAcceptor begins an incarnation with what the disk holds.
func (a *Archive) restartAcceptor() error {
	state, stateError := a.readSmallFile(stateName)
	acknowledged, err := a.readSmallFile(acknowledgedName)
	if err = errors.Join(stateError, err); err != nil {
		return err
	}
	var stored recovery.AcceptorState
	if len(state.Payload) > 0 {
		if err := codec.Unmarshal(state.Payload, &stored); err != nil {
			return err
		}
	}
	return a.acceptor.Restart(stored, a.file.end, acknowledged.End)
}

func (a *Archive) saveState(state recovery.AcceptorState) error {
	frame := Frame{Payload: codec.Marshal(state)}
	return durable.WriteFile(a.getPath(stateName), frame.Encode())
}

// followAcknowledged saves the acceptor's acknowledged position until ctx ends. That is only evidence of a loss, so no
// commit waits for it.
func (a *Archive) followAcknowledged(ctx context.Context) {
	var saved protocol.ArchivePosition
	for isRunning := true; isRunning; {
		isRunning = tick.Wait(ctx, syncInterval) == nil
		if position := a.acceptor.GetAcknowledged(); position != saved {
			if err := a.saveAcknowledged(position); err != nil {
				slog.Debug("the acknowledged position was not saved", "error", err)
			} else {
				saved = position
			}
		}
	}
}

// saveAcknowledged overwrites an existing file in place, which takes one sync and no free space.
func (a *Archive) saveAcknowledged(position protocol.ArchivePosition) error {
	path, encoded := a.getPath(acknowledgedName), (&Frame{End: position}).Encode()
	output, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(path, encoded)
	} else if err != nil {
		return err
	}
	_, err = output.Write(encoded)
	return errors.Join(err, output.Sync(), output.Close())
}

func (a *Archive) answerPromise(
	ctx context.Context, _ protocol.Peer, request protocol.PromiseRequest,
) (protocol.LogReport, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return rpc.RetryTransient(ctx, func(context.Context) (protocol.LogReport, error) {
		return a.acceptor.AnswerPromise(request, func() (protocol.ArchivePosition, error) {
			current, err := a.getExtent()
			return current.end, err
		})
	})
}

// moveAside keeps the file under another name, before a snapshot replaces it.
func (a *Archive) moveAside() error {
	path, err := a.file.linkAsDiscarded(a.file.end)
	if err == nil {
		slog.Warn("moving the ledger archive aside, because the leader's log lacks its end", "path", path)
	}
	return err
}
