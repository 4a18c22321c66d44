package audit

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// headFormat cannot be mistaken for a pool checkpoint, whose first line has no space.
const headFormat = "cirrus audit trail v1\n%d\n%s\n%d\n%s\n"

// Head is the exchange's commitment to its audit trail and to the pool log at the same moment.
type Head struct {
	EventCount uint64        `json:"event_count"`
	TrailHash  digest.Digest `json:"trail_hash"`
	Version    int64         `json:"version"`
	RootHash   tlog.Hash     `json:"root_hash"`
}

// SignHead signs head with the exchange key.
func SignHead(head Head, signer note.Signer) (protocol.SignedTrailHead, error) {
	signed, err := note.Sign(&note.Note{Text: fmt.Sprintf(headFormat, head.EventCount, head.TrailHash, head.Version, head.RootHash)}, signer)
	return protocol.SignedTrailHead{Note: string(signed)}, err
}

// OpenHead verifies and parses the output of SignHead.
func OpenHead(signed protocol.SignedTrailHead, verifier note.Verifier) (Head, error) {
	var head Head
	opened, err := note.Open([]byte(signed.Note), note.VerifierList(verifier))
	if err != nil {
		return head, fmt.Errorf("the trail head is not signed by pool %s: %w", verifier.Name(), err)
	}
	var trailHash, rootHash string
	if _, err := fmt.Sscanf(opened.Text, headFormat, &head.EventCount, &trailHash, &head.Version, &rootHash); err != nil {
		return head, fmt.Errorf("parse the trail head: %w", err)
	}
	var trailError, rootError error
	head.TrailHash, trailError = digest.Parse(trailHash)
	head.RootHash, rootError = tlog.ParseHash(rootHash)
	return head, errors.Join(trailError, rootError)
}
