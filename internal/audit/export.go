// Package audit exports the ledger's audit trail and verifies it offline.
//
// The verifier does not use the ledger's code, so it also catches a faulty ledger.
// See docs/audit.md.
package audit

import (
	"bufio"
	"context"
	"encoding/json"
	"io"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const exportFormat = "cirrus audit export v1"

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
func WriteExport(output io.Writer, head protocol.SignedTrailHead, eventCount uint64, listEvents func(protocol.EventRange) ([]protocol.Event, error)) error {
	writer := bufio.NewWriter(output)
	encoder := json.NewEncoder(writer)
	if err := encoder.Encode(header{exportFormat, head}); err != nil {
		return err
	}
	for start := uint64(0); start < eventCount; {
		events, err := listEvents(protocol.EventRange{Start: start, End: eventCount})
		if err != nil {
			return err
		}
		for index := range events {
			if err := encoder.Encode(&events[index]); err != nil {
				return err
			}
		}
		start += uint64(len(events))
	}
	return writer.Flush()
}
