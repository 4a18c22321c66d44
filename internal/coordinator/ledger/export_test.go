package ledger

import "cirrus.example/cirrus/internal/protocol"

// HasKnownEnvelope reports whether Apply would decode encoded, instead of stopping the replica.
func HasKnownEnvelope(encoded []byte) bool {
	decoded := parseCommand(encoded)
	raise, isRaise := decoded.value.(RaiseClusterVersion)
	return decoded.err == nil && (!isRaise || raise.Version <= protocol.LatestClusterVersion)
}
