package replication

import (
	"io"
	"net/http"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// OfflineNode is a replica's node for a restore.
type OfflineNode struct{ *core.Node }

// GetOfflineNode needs a replica on which Run is never called.
func (r *Replica) GetOfflineNode() OfflineNode { return OfflineNode{r.node} }

// StageArchive is StageLog for the body of protocol.ArchiveRoute.
func (n OfflineNode) StageArchive(input io.Reader) (*core.StagedLog, error) {
	return n.StageLog(readArchive(input))
}

// StageBackup is StageLog for the output of WriteBackup.
func (n OfflineNode) StageBackup(input io.Reader, allianceID string) (*core.StagedLog, error) {
	return n.StageLog(readBackup(input, allianceID))
}

// serveWholeLog serves protocol.ArchiveRoute to a restore on another coordinator.
func (r *Replica) serveWholeLog(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	if err := writeArchive(rpc.NewStreamWriter(writer), core.ReadWholeLog(snapshot, chunkSize)); err != nil {
		// A prefix is a valid archive, so the receiver must not see an orderly end.
		panic(http.ErrAbortHandler)
	}
	return nil
}
