package protocol

// ShardStreamRoute is a stream on which a storage node of 0.6.0 sends ShardFrame messages to another,
// and gets a ShardReceipt for each. Receipts may come in any order.
var ShardStreamRoute = newRoute("/v1/shard-stream", RoleStorage)

// MaxStreamedShardSize bounds ShardFrame.Size.
const MaxStreamedShardSize = 1 << 20

// ShardFrame precedes the Size bytes of a shard. The zero value is a ping.
type ShardFrame struct {
	ID      uint64  `cbor:"1,keyasint,omitempty"`
	Attempt Attempt `cbor:"2,keyasint,omitzero"`
	Size    int     `cbor:"3,keyasint,omitempty"`
	// Header has the value of ShardHeader.
	Header string `cbor:"4,keyasint,omitempty"`
}

// ShardReceipt reports that the shard of a ShardFrame is durable, unless it has a Failure.
type ShardReceipt struct {
	ID      uint64 `cbor:"1,keyasint,omitempty"`
	Failure string `cbor:"2,keyasint,omitempty"`
}
