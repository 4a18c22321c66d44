// Package trailhead defines the signed note with which the exchange commits to its audit trail.
package trailhead

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
)

// headFormat cannot be mistaken for a pool checkpoint, whose first line has no space.
const headFormat = "cirrus audit trail v1\n%d\n%s\n%d\n%s\n"

// extensionFormat follows headFormat in the exports of 0.6.0 and later.
const extensionFormat = "%s\n%d\n"

// Head is the exchange's commitment to its audit trail and to the pool log at the same moment.
type Head struct {
	EventCount uint64        `json:"event_count"`
	TrailHash  digest.Digest `json:"trail_hash"`
	Version    int64         `json:"version"`
	RootHash   tlog.Hash     `json:"root_hash"`
}

// Extension is in the text because a note's signature covers neither its key's name nor the other signatures.
type Extension struct {
	PoolID         string
	SignatureCount int
}

// Sign returns the note of head. It needs at least one signer.
func Sign(head Head, signers ...note.Signer) (string, error) {
	text := fmt.Sprintf(headFormat+extensionFormat,
		head.EventCount, head.TrailHash, head.Version, head.RootHash, signers[0].Name(), len(signers))
	signed, err := note.Sign(&note.Note{Text: text}, signers...)
	return string(signed), err
}

// Parse decodes the text of a note. extension is nil if the text has none.
func Parse(text string) (head Head, extension *Extension, _ error) {
	var trailHash, rootHash string
	reader := strings.NewReader(text)
	_, err := fmt.Fscanf(reader, headFormat, &head.EventCount, &trailHash, &head.Version, &rootHash)
	if err == nil && reader.Len() > 0 {
		extension = new(Extension)
		_, err = fmt.Fscanf(reader, extensionFormat, &extension.PoolID, &extension.SignatureCount)
	}
	if err != nil {
		return head, nil, fmt.Errorf("parse the trail head: %w", err)
	}
	var trailError, rootError error
	head.TrailHash, trailError = digest.Parse(trailHash)
	head.RootHash, rootError = tlog.ParseHash(rootHash)
	return head, extension, errors.Join(trailError, rootError)
}
