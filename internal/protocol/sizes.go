package protocol

// These limits depend on each other: whatever the ledger accepts must fit in its snapshots and its tiles.
const (
	// MaxCommandSize limits one command of the ledger.
	MaxCommandSize = 8 << 20
	// MaxTablesSize keeps the directory, which holds every table, within one response. It also bounds the largest
	// record, which is a table with all its revisions.
	MaxTablesSize = 48 << 20
	// MaxLedgerFrameSize holds a chunk of a snapshot or of the log, which ends with one record or command of any size.
	MaxLedgerFrameSize = MaxTablesSize + 2*MaxCommandSize
	// MaxTileFileSize holds the leaf of the largest model, whose JSON takes up to three times the bytes of its command.
	MaxTileFileSize = 4 * MaxCommandSize
)
