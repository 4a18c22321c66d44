package audit

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// headFormat cannot be mistaken for a pool checkpoint, whose first line has no space.
const headFormat = "cirrus audit trail v1\n%d\n%s\n%d\n%s\n"

// ErrRetiredKey reports a trail head that only a later export can authenticate.
var ErrRetiredKey = errors.New("only a retired key signed it, as a thief of that key could have; add a part with " +
	"'cirrus audit export --dir', or pass a new export as --confirm-with")

// Head is the exchange's commitment to its audit trail and to the pool log at the same moment.
type Head struct {
	EventCount uint64        `json:"event_count"`
	TrailHash  digest.Digest `json:"trail_hash"`
	Version    int64         `json:"version"`
	RootHash   tlog.Hash     `json:"root_hash"`
}

// SignHead signs head with the exchange key.
func SignHead(head Head, signers ...note.Signer) (protocol.SignedTrailHead, error) {
	signed, err := note.Sign(
		&note.Note{Text: fmt.Sprintf(headFormat, head.EventCount, head.TrailHash, head.Version, head.RootHash)},
		signers...)
	return protocol.SignedTrailHead{Note: string(signed)}, err
}

// OpenHead verifies and parses the output of SignHead.
func OpenHead(signed protocol.SignedTrailHead, verifier *pki.PoolVerifier) (Head, error) {
	var head Head
	opened, err := note.Open([]byte(signed.Note), verifier)
	if err != nil {
		if _, err := note.Open([]byte(signed.Note), verifier.WithRetiredKeys()); err == nil {
			return head, ErrRetiredKey
		}
		return head, fmt.Errorf("the trail head is not signed by pool %s: %w", verifier.Name(), err)
	}
	var trailHash, rootHash string
	if _, err := fmt.Sscanf(
		opened.Text,
		headFormat,
		&head.EventCount,
		&trailHash,
		&head.Version,
		&rootHash,
	); err != nil {
		return head, fmt.Errorf("parse the trail head: %w", err)
	}
	var trailError, rootError error
	head.TrailHash, trailError = digest.Parse(trailHash)
	head.RootHash, rootError = tlog.ParseHash(rootHash)
	return head, errors.Join(trailError, rootError)
}
