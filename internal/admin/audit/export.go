// Package audit exports the ledger's audit trail and verifies it offline.
//
// The verifier does not use the ledger's code, so it also catches a faulty ledger.
// See docs/reference/audit.md.
package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// exportPageSize is the most events that a coordinator returns at once.
	exportPageSize = 1000
	// concurrentPageCount bounds the load that an export puts on the leader.
	concurrentPageCount = 4
)

var errForkedTrail = errors.New("the exchange's trail does not continue the exported one. A restore from a backup " +
	"causes that, and nothing else may: keep this directory as evidence, and export to a new one")

// Trail is the exchange's audit trail up to one signed head.
type Trail struct {
	SignedHead   protocol.SignedTrailHead
	PoolVerifier *pki.PoolVerifier
	// ListEvents returns a non-empty prefix of the range. It is called concurrently.
	ListEvents func(protocol.EventRange) ([]protocol.Event, error)
}

// OpenTrail returns the trail up to its current head. The client must be an auditor.
func OpenTrail(ctx context.Context, client *rpc.Client) (Trail, error) {
	signed, err := rpc.CallLeader(ctx, client, protocol.GetTrailHead, protocol.Empty{})
	listEvents := func(selection protocol.EventRange) ([]protocol.Event, error) {
		return rpc.CallLeader(ctx, client, protocol.ListEvents, selection)
	}
	return Trail{signed, client.Identity.PoolVerifier, listEvents}, err
}

// Export writes the whole trail as JSON Lines. The client must be an auditor.
func Export(ctx context.Context, client *rpc.Client, output io.Writer) (Head, error) {
	trail, err := OpenTrail(ctx, client)
	if err != nil {
		return Head{}, err
	}
	return trail.WriteExport(output)
}

// WriteExport writes the whole trail as JSON Lines.
func (t Trail) WriteExport(output io.Writer) (Head, error) {
	head, err := OpenHead(t.SignedHead, t.PoolVerifier)
	if err != nil {
		return head, err
	}
	return head, t.writeEvents(output, Head{}, head)
}

// ExportResult describes the file that an export wrote.
type ExportResult struct {
	Head
	// Path is empty if there was no new event.
	Path       string `json:"path,omitempty"`
	FirstIndex uint64 `json:"first_index"`
}

// WritePart adds one file to directory, with the events that its parts lack. It copies the file to progress.
//
// It calls openTrail under the directory's lock: a head that another export has overtaken looks like a restore.
func WritePart(directory string, openTrail func() (Trail, error), progress io.Writer) (result ExportResult, err error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	t, err := openTrail()
	if err != nil {
		return result, err
	}
	if result.Head, err = OpenHead(t.SignedHead, t.PoolVerifier); err != nil {
		return result, err
	}
	parts, err := listParts(directory, t.PoolVerifier.WithRetiredKeys())
	if err != nil {
		return result, err
	}
	var previous Head
	if len(parts) > 0 {
		previous = parts[len(parts)-1].head
	}
	result.FirstIndex = previous.EventCount
	if result.Head == previous {
		return result, nil
	}
	if result.EventCount <= previous.EventCount {
		return result, errForkedTrail
	}
	result.Path = filepath.Join(directory, getPartName(previous.EventCount))
	return result, durable.WriteStream(result.Path, func(output io.Writer) error {
		return t.writeEvents(io.MultiWriter(output, progress), previous, result.Head)
	})
}

// lockDirectory also removes the unfinished part of an export that was killed.
func lockDirectory(directory string) (*flock.Flock, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, ".lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another export to %s is running", directory)
	}
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if durable.IsTemporaryName(file.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, file.Name())))
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// writeEvents writes the header and the events after previous. It fails unless they lead to head.
func (t Trail) writeEvents(output io.Writer, previous, head Head) error {
	if err := json.NewEncoder(output).Encode(header{exportFormat, t.SignedHead, previous.EventCount}); err != nil {
		return err
	}
	selections := func(yield func(protocol.EventRange) bool) {
		for start := previous.EventCount; start < head.EventCount; start += exportPageSize {
			if !yield(protocol.EventRange{Start: start, End: min(start+exportPageSize, head.EventCount)}) {
				return
			}
		}
	}
	trailHash := previous.TrailHash
	for page, err := range parallel.MapInOrder(selections, concurrentPageCount, t.encodePage) {
		if err != nil {
			return err
		}
		for _, encoding := range page.encodings {
			trailHash = protocol.ExtendTrailHash(trailHash, encoding)
		}
		if _, err := page.lines.WriteTo(output); err != nil {
			return err
		}
	}
	switch {
	case trailHash == head.TrailHash:
		return nil
	case previous.EventCount > 0:
		return errForkedTrail
	}
	return errors.New("the events do not match the signed trail hash; upgrade this program if the exchange is newer")
}

// eventPage holds consecutive events as lines, and in the encoding that the trail's hash covers.
type eventPage struct {
	lines     bytes.Buffer
	encodings [][]byte
}

func (t Trail) encodePage(selection protocol.EventRange) (*eventPage, error) {
	page := new(eventPage)
	for encoder := json.NewEncoder(&page.lines); selection.Start < selection.End; {
		events, err := t.ListEvents(selection)
		if err != nil {
			return nil, err
		}
		for index := range events {
			if err := encoder.Encode(&events[index]); err != nil {
				return nil, err
			}
			page.encodings = append(page.encodings, codec.Marshal(&events[index]))
		}
		selection.Start += uint64(len(events))
	}
	return page, nil
}
