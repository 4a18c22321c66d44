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

// Key signs for the pool. During a rotation it has two signers.
type Key interface {
	// ListSigners returns at least one signer for newPoolID or, if that is empty, for the founding pool ID.
	ListSigners(newPoolID string) ([]note.Signer, error)
}

// Verifier holds the trusted keys of the pool ID that Name returns.
type Verifier interface {
	note.Verifiers
	Name() string
}

// GetNewPoolID returns the ID in the last protocol.EntryPool, or "" if there is none.
func GetNewPoolID(store kv.Reader) string { return string(store.Get([]byte(poolIDKey))) }

// SelectSigners returns the signers of the log's pool ID. The ID is part of the log, so no copy can
// sign a later entry under an earlier ID.
func SelectSigners(store kv.Reader, key Key) ([]note.Signer, error) {
	return key.ListSigners(GetNewPoolID(store))
}

// GetCheckpoint answers protocol.GetCheckpoint.
func GetCheckpoint(
	store kv.Reader, key Key, request protocol.CheckpointRequest,
) (response protocol.CheckpointResponse, _ error) {
	tree, proof, err := proveRequest(store, request)
	if err != nil {
		return response, err
	}
	signers, err := SelectSigners(store, key)
	if err != nil {
		return response, err
	}
	text := fmt.Sprintf(checkpointFormat, signers[0].Name(), tree.N, tree.Hash)
	signed, err := note.Sign(&note.Note{Text: text}, signers...)
	return protocol.CheckpointResponse{Note: string(signed), Proof: proof}, err
}

// RelayCheckpoint answers protocol.GetCheckpoint without a key, from the signed checkpoint of the
// requested version or a later one.
func RelayCheckpoint(
	store kv.Reader, signedNote string, request protocol.CheckpointRequest,
) (response protocol.CheckpointResponse, _ error) {
	tree, proof, err := proveRequest(store, request)
	if err != nil {
		return response, err
	}
	signed, err := ParseCheckpoint(signedNote)
	if err != nil || signed.N < tree.N {
		return response, protocol.NewError(protocol.CodeUnavailable,
			"this node has no signed checkpoint of version %d or later yet", tree.N)
	}
	response = protocol.CheckpointResponse{Note: signedNote, Proof: proof}
	if signed.N > tree.N {
		response.Prefix = &protocol.PrefixProof{Version: tree.N, RootHash: tree.Hash}
		response.Prefix.Proof, err = proveConsistency(store, tree.N, signed.N)
	}
	return response, err
}

func proveRequest(store kv.Reader, request protocol.CheckpointRequest) (tlog.Tree, tlog.TreeProof, error) {
	if err := requireVersion(store, request.KnownVersion); err != nil {
		return tlog.Tree{}, nil, err
	}
	tree, err := GetTree(store, request.Version)
	if err != nil {
		return tree, nil, err
	}
	proof, err := proveConsistency(store, request.Version, request.KnownVersion)
	return tree, proof, err
}

// proveConsistency takes the versions in either order.
func proveConsistency(store kv.Reader, version, otherVersion int64) (tlog.TreeProof, error) {
	older := min(version, otherVersion)
	if older == 0 {
		return nil, nil
	}
	return tlog.ProveTree(max(version, otherVersion), older, newHashReader(store))
}

// OpenCheckpoint verifies the signature of a checkpoint and returns its version and root hash.
func OpenCheckpoint(signedNote string, verifier Verifier) (tlog.Tree, error) {
	opened, err := note.Open([]byte(signedNote), verifier)
	if err != nil {
		return tlog.Tree{}, fmt.Errorf("checkpoint is not signed by pool %s with a key that is still trusted; if the "+
			"exchange was restored under a new pool ID, ask its operator for the new pool_key: %w",
			verifier.Name(), err)
	}
	// A signature does not cover its key's name, and one key may sign for several pool IDs.
	poolID, tree, err := parseCheckpoint(opened.Text)
	if err == nil && poolID != verifier.Name() {
		return tlog.Tree{}, fmt.Errorf("checkpoint has pool ID %.80q; expected %s", poolID, verifier.Name())
	}
	return tree, err
}

// OpenVersion is OpenCheckpoint for a response, whose prefix may be nil. It returns the requested version.
func OpenVersion(signedNote string, prefix *protocol.PrefixProof, verifier Verifier) (tlog.Tree, error) {
	signed, err := OpenCheckpoint(signedNote, verifier)
	if err != nil || prefix == nil {
		return signed, err
	}
	if prefix.Version < 0 || prefix.Version >= signed.N {
		return tlog.Tree{}, fmt.Errorf("prefix has version %d; expected 0 to %d", prefix.Version, signed.N-1)
	}
	tree := tlog.Tree{N: prefix.Version, Hash: prefix.RootHash}
	if tree.N == 0 {
		// No proof covers the root of the empty log.
		tree.Hash, err = tlog.TreeHash(0, nil)
		return tree, err
	}
	return tree, VerifyConsistency(tree, signed, prefix.Proof)
}

// ParseCheckpoint is OpenCheckpoint without the signature check, for a checkpoint that the leader has just sent.
func ParseCheckpoint(text string) (tlog.Tree, error) {
	_, tree, err := parseCheckpoint(text)
	return tree, err
}

func parseCheckpoint(text string) (poolID string, tree tlog.Tree, err error) {
	var root string
	if _, err := fmt.Sscanf(text, checkpointFormat, &poolID, &tree.N, &root); err != nil {
		return "", tree, fmt.Errorf("parse checkpoint: %w", err)
	}
	tree.Hash, err = tlog.ParseHash(root)
	return poolID, tree, err
}
