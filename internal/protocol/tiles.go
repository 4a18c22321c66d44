package protocol

import "cirrus.example/cirrus/internal/format/digest"

// Tile endpoints of the storage nodes. Tiles hold scores, so no other member can read them there.
var (
	// StoreTile makes a tile durable, and returns the layout that the leader must commit.
	StoreTile = newEndpoint[[]byte, Layout]("store-tile", RoleCoordinator).withMaxRequestSize(MaxTileFileSize)
	// ReadTile returns the file of a layout. It works on a node that has no catalog yet.
	ReadTile = newEndpoint[Layout, []byte]("read-tile", RoleCoordinator)
)

// Tile endpoints of the leading coordinator.
var (
	// CountTiles returns how many of the files are tiles.
	CountTiles = newEndpoint[[]digest.Digest, int]("count-tiles", RoleStorage)
	// ListTiles returns a page of the tiles of one kind, in order. The page after the last is empty.
	ListTiles = newEndpoint[TileRequest, []TileDescriptor]("list-tiles", RoleOperator)
	// GetTile returns the file of the tile with a digest.
	GetTile = newEndpoint[digest.Digest, []byte]("get-tile", RoleOperator)
	// RestoreTile stores the file of a tile again if it is unreadable, and reports whether it was.
	RestoreTile = newEndpoint[[]byte, bool]("restore-tile", RoleOperator).withMaxRequestSize(MaxTileFileSize)
)

// TileKind names a sequence of numbered ledger records, whose old part is sealed into tiles.
type TileKind string

// The tile kinds.
const (
	TileEvents   TileKind = "events"
	TileReleases TileKind = "releases"
	TileLeaves   TileKind = "leaves"
	TileHashes   TileKind = "hashes"
	TileLayouts  TileKind = "layouts"
)

// TileKinds lists every kind.
var TileKinds = []TileKind{TileEvents, TileReleases, TileLeaves, TileHashes, TileLayouts}

// TileDescriptor identifies the tile of the records with Start <= index < End.
type TileDescriptor struct {
	_      struct{}      `cbor:",toarray"`
	Kind   TileKind      `json:"kind"`
	Start  uint64        `json:"start"`
	End    uint64        `json:"end"`
	Digest digest.Digest `json:"digest"`
	Size   int64         `json:"size"`
}

// TileRequest selects the tiles from the one that holds the record at Start on.
type TileRequest struct {
	Kind  TileKind `json:"kind"`
	Start uint64   `json:"start"`
}
