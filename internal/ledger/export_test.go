package ledger

// HasKnownEnvelope reports whether Apply would decode encoded, instead of stopping the replica.
func HasKnownEnvelope(encoded []byte) bool {
	var command envelope
	return commandFormat.Unmarshal(encoded, &command) == nil && commandTypes[command.Name].apply != nil
}
