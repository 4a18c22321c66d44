package coordinator

import (
	"context"
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
)

var errForeignPoolLog = errors.New("its pool log differs from the first entry on, so either it or the restored " +
	"ledger holds another alliance's data; move that data directory elsewhere")

// rejectForeignArchives sets failures for each node with an archive whose pool log has another first entry than the
// ledger's or, if that is unknown, than most nodes'. Data from before 0.6.0 may name no alliance. A restore must
// neither adopt such an archive, nor replace the others with a ledger that came from it.
func (s *Server) rejectForeignArchives(
	ctx context.Context, nodes []protocol.Node, ends []protocol.ArchivePosition, failures []error,
) {
	if readLocal(s, poollog.GetNewPoolID) != "" {
		return // A catalog may still hold the log of the earlier pool ID.
	}
	var holders []protocol.Node
	var nodeIndexes []int
	for index, node := range nodes {
		if failures[index] == nil && !ends[index].IsZero() {
			holders, nodeIndexes = append(holders, node), append(nodeIndexes, index)
		}
	}
	// A failed call is no evidence, because a node cannot serve its catalog without its saved directory.
	responses, _ := callNodes(ctx, s.client, holders, protocol.GetPage, protocol.PageRequest{Version: 1})
	hashes, nodeCounts := map[int]tlog.Hash{}, map[tlog.Hash]int{}
	for index, response := range responses {
		if len(response.Leaves) > 0 {
			hash := tlog.RecordHash([]byte(response.Leaves[0]))
			hashes[nodeIndexes[index]] = hash
			nodeCounts[hash]++
		}
	}
	expected := readLocal(s, findFirstEntryHash)
	for index, hash := range hashes {
		if expected != nil && hash != *expected || expected == nil && 2*nodeCounts[hash] <= len(hashes) {
			failures[index] = errForeignPoolLog
		}
	}
}

// findFirstEntryHash returns nil if the pool log is empty, or if that hash is sealed.
func findFirstEntryHash(store kv.Reader) *tlog.Hash {
	tree, err := poollog.GetTree(store, 1)
	if err != nil {
		return nil
	}
	return &tree.Hash
}
