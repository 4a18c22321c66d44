package protocol

import "cirrus.example/cirrus/internal/format/digest"

// MaxBackupFileCount limits the files of one request to the routes below.
const MaxBackupFileCount = 8192

// Storage nodes serve these to a backup and its restore, at the priority of repair.
var (
	// ExportFilesRoute takes a POST of concatenated file digests, and answers with one filerecord.Record for
	// each, in any order.
	ExportFilesRoute = newRoute("/v1/export-files", RoleOperator)
	// ImportFilesRoute takes a POST of filerecord.Records, stores each file that the ledger has, and answers with a
	// FileFailure for each other one. ListUnreadableFiles confirms the result.
	ImportFilesRoute = newRoute("/v1/import-files", RoleOperator)
	// ListUnreadableFiles needs a current catalog. It reads the shards of each file.
	ListUnreadableFiles = newEndpoint[[]digest.Digest, UnreadableFiles]("list-unreadable-files", RoleOperator)
	// GetRebuiltTile returns the file of a tile of TileLeaves or TileHashes, from the node's catalog.
	GetRebuiltTile = newEndpoint[TileDescriptor, []byte]("get-rebuilt-tile", RoleOperator)
)

// UnreadableFiles lists those of the requested files that the exchange cannot serve.
type UnreadableFiles struct {
	// Lost files are abandoned, or have too few intact shards on the nodes that answer.
	Lost []digest.Digest `json:"lost,omitempty"`
	// Unknown files are not in the ledger.
	Unknown []digest.Digest `json:"unknown,omitempty"`
}

// FileFailure says why a file was not stored.
type FileFailure struct {
	FileDigest digest.Digest `json:"file_digest"`
	Reason     string        `json:"reason"`
}
