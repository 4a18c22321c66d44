package poollog

import (
	"fmt"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// checkpointFormat is the C2SP tlog-checkpoint body. The origin is the key's name, the pool ID.
const checkpointFormat = "%s\n%d\n%s\n"

// Key signs for the founding pool ID, and derives the keys of later ones.
type Key interface {
	note.Signer
	DerivePoolKey(poolID string) (signer note.Signer, poolKey string)
}

// GetNewPoolID returns the ID in the last protocol.EntryPool, or "" if there is none.
func GetNewPoolID(store kv.Reader) string { return string(store.Get([]byte(poolIDKey))) }

// SelectSigner returns the signer of the log's pool ID. The ID is part of the log, so no copy can
// sign a later entry under an earlier ID.
func SelectSigner(store kv.Reader, key Key) note.Signer {
	if poolID := GetNewPoolID(store); poolID != "" {
		signer, _ := key.DerivePoolKey(poolID)
		return signer
	}
	return key
}

// GetCheckpoint answers protocol.GetCheckpoint.
func GetCheckpoint(store kv.Reader, key Key, request protocol.CheckpointRequest) (protocol.CheckpointResponse, error) {
	var response protocol.CheckpointResponse
	if err := requireVersion(store, request.KnownVersion); err != nil {
		return response, err
	}
	tree, err := GetTree(store, request.Version)
	if err != nil {
		return response, err
	}
	signer := SelectSigner(store, key)
	signed, err := note.Sign(&note.Note{Text: fmt.Sprintf(checkpointFormat, signer.Name(), tree.N, tree.Hash)}, signer)
	if err != nil {
		return response, err
	}
	response.Note = string(signed)
	if older := min(request.Version, request.KnownVersion); older > 0 {
		response.Proof, err = tlog.ProveTree(max(request.Version, request.KnownVersion), older, newHashReader(store))
	}
	return response, err
}

// OpenCheckpoint verifies the signature of a checkpoint and returns its version and root hash.
func OpenCheckpoint(signedNote string, verifier note.Verifier) (tlog.Tree, error) {
	opened, err := note.Open([]byte(signedNote), note.VerifierList(verifier))
	if err != nil {
		return tlog.Tree{}, fmt.Errorf("checkpoint is not signed by pool %s; if the exchange was restored "+
			"under a new pool ID, ask its operator for the new pool_key: %w", verifier.Name(), err)
	}
	return ParseCheckpoint(opened.Text)
}

// ParseCheckpoint is OpenCheckpoint without the signature check, for a checkpoint that the leader has just sent.
func ParseCheckpoint(text string) (tree tlog.Tree, err error) {
	var poolID, root string
	if _, err := fmt.Sscanf(text, checkpointFormat, &poolID, &tree.N, &root); err != nil {
		return tree, fmt.Errorf("parse checkpoint: %w", err)
	}
	tree.Hash, err = tlog.ParseHash(root)
	return tree, err
}
