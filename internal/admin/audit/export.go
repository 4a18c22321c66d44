// Package audit exports the ledger's audit trail and verifies it offline.
//
// The verifier does not use the ledger's code, so it also catches a faulty ledger.
// See docs/reference/audit.md.
package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	exportFormat = "cirrus audit export v1"
	// exportPageSize is the most events that a coordinator returns at once.
	exportPageSize = 1000
	// concurrentPageCount bounds the load that an export puts on the leader.
	concurrentPageCount = 4
)

// header is the first line of an export. Each further line is one protocol.Event.
type header struct {
	Format string `json:"format"`
	protocol.SignedTrailHead
}

// Export writes the trail up to its current head as JSON Lines. The client must be an auditor.
func Export(ctx context.Context, client *rpc.Client, output io.Writer) (Head, error) {
	signed, err := rpc.CallLeader(ctx, client, protocol.GetTrailHead, protocol.Empty{})
	if err != nil {
		return Head{}, err
	}
	head, err := OpenHead(signed, client.Identity.PoolVerifier)
	if err != nil {
		return Head{}, err
	}
	return head, WriteExport(output, signed, head.EventCount, func(selection protocol.EventRange) ([]protocol.Event, error) {
		return rpc.CallLeader(ctx, client, protocol.ListEvents, selection)
	})
}

// WriteExport writes head and the first eventCount events, which listEvents supplies in pages.
// It calls listEvents concurrently.
func WriteExport(output io.Writer, head protocol.SignedTrailHead, eventCount uint64, listEvents func(protocol.EventRange) ([]protocol.Event, error)) error {
	if err := json.NewEncoder(output).Encode(header{exportFormat, head}); err != nil {
		return err
	}
	pages := func(yield func(protocol.EventRange) bool) {
		for start := uint64(0); start < eventCount; start += exportPageSize {
			if !yield(protocol.EventRange{Start: start, End: min(start+exportPageSize, eventCount)}) {
				return
			}
		}
	}
	encodePage := func(page protocol.EventRange) ([]byte, error) { return encodeEvents(page, listEvents) }
	for lines, err := range parallel.MapInOrder(pages, concurrentPageCount, encodePage) {
		if err == nil {
			_, err = output.Write(lines)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func encodeEvents(selection protocol.EventRange, listEvents func(protocol.EventRange) ([]protocol.Event, error)) ([]byte, error) {
	var lines bytes.Buffer
	for encoder := json.NewEncoder(&lines); selection.Start < selection.End; {
		events, err := listEvents(selection)
		if err != nil {
			return nil, err
		}
		for index := range events {
			if err := encoder.Encode(&events[index]); err != nil {
				return nil, err
			}
		}
		selection.Start += uint64(len(events))
	}
	return lines.Bytes(), nil
}
