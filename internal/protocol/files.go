package protocol

// Bulk routes, served by storage nodes.
var (
	// UploadRoute takes a POST of batch.Batch.Bytes with ManifestHeader. It stores the file,
	// registers the release and answers with a Release, which is the acknowledgement.
	UploadRoute = newRoute("/v1/uploads", RoleSite)
	// FileRoute serves a GET of a Parquet file or a consensus model. A file outside the pool log
	// is served only to nodes, auditors and the holder of a ticket in TicketHeader.
	FileRoute = newRoute("/v1/files/{digest}", MemberRoles...)
	// ViewRoute serves a GET of the consensus view of one accepted batch, as a Parquet file with
	// DigestHeader. Both parameters are file digests from the pool log.
	ViewRoute = newRoute("/v1/views/{model}/{digest}", MemberRoles...)
	// ShardRoute serves a GET of the node's shard of an attempt, and a PUT with ShardHeader, which
	// succeeds once the shard is durable.
	ShardRoute = newRoute("/v1/shards/{digest}/{attempt}", RoleStorage)
	// RebuiltShardRoute serves a GET of the caller's own shard, computed from the other shards.
	RebuiltShardRoute = newRoute("/v1/rebuilt-shards/{digest}/{attempt}", RoleStorage)
)

// Headers of the bulk routes.
const (
	// ManifestHeader holds a Signed[Manifest], encoded by rpc.EncodeHeader.
	ManifestHeader = "Cirrus-Manifest"
	// ModelEncoding, as the whole Accept-Encoding of FileRoute, lets a server compress a consensus model,
	// and answer 102 Processing while the download waits for its turn.
	ModelEncoding = "zstd"
	// UploadEncoding, as the Content-Encoding of UploadRoute, marks the output of batch.CompressUpload. It needs
	// ClusterVersion5.
	UploadEncoding = "cirrus-huffman"
	// RateHeader holds the site's recent uploads a second, over all nodes, as package ratemeter counts them.
	RateHeader = "Cirrus-Rate"
	// LateHeader marks an upload whose request is LateUploadAge old.
	LateHeader = "Cirrus-Late"
	// QueuedHeader marks the acknowledgement of an upload that waited for its permit, from MinReportedWait on. A site of
	// 0.6.0 then prefers other nodes.
	QueuedHeader = "Cirrus-Queued"
	// OverShareHeader marks an acknowledgement as Error.IsOverShare marks a refusal.
	OverShareHeader = "Cirrus-Over-Share"
	// TicketHeader holds Assignment.Ticket.
	TicketHeader = "Cirrus-Ticket"
	// DigestHeader holds the hexadecimal SHA-256 digest of the response body.
	DigestHeader = "Cirrus-Digest"
	// ShardHeader holds the name of the node that a shard belongs on, and the shard's digest.
	ShardHeader = "Cirrus-Shard"
)
