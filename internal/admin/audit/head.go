package audit

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// headFormat cannot be mistaken for a pool checkpoint, whose first line has no space.
const headFormat = "cirrus audit trail v1\n%d\n%s\n%d\n%s\n"

// headExtensionFormat follows headFormat since 0.6.0, and earlier releases ignore it. It has the pool ID and
// the number of signatures, because a note's signature covers neither its key's name nor the other signatures.
const headExtensionFormat = "%s\n%d\n"

// ErrRetiredKey reports a trail head that only a later export can authenticate.
var ErrRetiredKey = errors.New("only a retired key signed it, as a thief of that key could have; add a part with " +
	"'cirrus audit export --dir', or pass a new export as --confirm-with")

var errEditedSignatures = errors.New("the signatures of the trail head were edited")

// Head is the exchange's commitment to its audit trail and to the pool log at the same moment.
type Head struct {
	EventCount uint64        `json:"event_count"`
	TrailHash  digest.Digest `json:"trail_hash"`
	Version    int64         `json:"version"`
	RootHash   tlog.Hash     `json:"root_hash"`
}

// SignHead signs head with the exchange key. It needs at least one signer.
func SignHead(head Head, signers ...note.Signer) (protocol.SignedTrailHead, error) {
	text := fmt.Sprintf(headFormat+headExtensionFormat,
		head.EventCount, head.TrailHash, head.Version, head.RootHash, signers[0].Name(), len(signers))
	signed, err := note.Sign(&note.Note{Text: text}, signers...)
	return protocol.SignedTrailHead{Note: string(signed)}, err
}

// OpenHead verifies and parses the output of SignHead.
func OpenHead(signed protocol.SignedTrailHead, verifier *pki.PoolVerifier) (Head, error) {
	var head Head
	opened, err := openNote(signed.Note, verifier)
	if err != nil {
		return head, err
	}
	var trailHash, rootHash string
	text := strings.NewReader(opened.Text)
	if _, err := fmt.Fscanf(text, headFormat, &head.EventCount, &trailHash, &head.Version, &rootHash); err != nil {
		return head, fmt.Errorf("parse the trail head: %w", err)
	}
	if text.Len() > 0 {
		var poolID string
		var signatureCount int
		if _, err := fmt.Fscanf(text, headExtensionFormat, &poolID, &signatureCount); err != nil {
			return head, fmt.Errorf("parse the trail head: %w", err)
		}
		if err := checkPoolID(poolID, verifier); err != nil {
			return head, err
		}
		if signatureCount != len(opened.Sigs)+len(opened.UnverifiedSigs) {
			return head, errEditedSignatures
		}
	}
	var trailError, rootError error
	head.TrailHash, trailError = digest.Parse(trailHash)
	head.RootHash, rootError = tlog.ParseHash(rootHash)
	return head, errors.Join(trailError, rootError)
}

func openNote(signedNote string, verifier *pki.PoolVerifier) (*note.Note, error) {
	opened, openError := note.Open([]byte(signedNote), verifier)
	if unverified := new(note.UnverifiedNoteError); errors.As(openError, &unverified) {
		opened = unverified.Note
		if verifier.LacksRetiredKeys() {
			// The caller authenticates this head with the trail hash of a later one.
			openError = nil
		}
	}
	if opened != nil {
		if err := checkSignatureLines(signedNote, opened, verifier); err != nil {
			return nil, err
		}
	}
	if openError == nil {
		return opened, nil
	}
	if _, err := note.Open([]byte(signedNote), verifier.WithRetiredKeys()); err == nil {
		return nil, ErrRetiredKey
	}
	return nil, fmt.Errorf("the trail head is not signed by pool %s: %w", verifier.Name(), openError)
}

// checkSignatureLines refuses what note.Open ignores: other names, repeated lines and base64 padding bits.
func checkSignatureLines(signedNote string, opened *note.Note, verifier *pki.PoolVerifier) error {
	signatures := slices.Concat(opened.Sigs, opened.UnverifiedSigs)
	for _, signature := range signatures {
		if err := checkPoolID(signature.Name, verifier); err != nil {
			return err
		}
		if _, err := base64.StdEncoding.Strict().DecodeString(signature.Base64); err != nil {
			return errEditedSignatures
		}
	}
	if strings.Count(signedNote[len(opened.Text)+1:], "\n") != len(signatures) {
		return errEditedSignatures
	}
	return nil
}

func checkPoolID(poolID string, verifier *pki.PoolVerifier) error {
	if poolID == verifier.Name() {
		return nil
	}
	return fmt.Errorf("by its own content, it belongs to pool %.80q, not to pool %s. If a restore changed the pool "+
		"ID, verify each export with the pool key of its own ID, and export to a new directory", poolID, verifier.Name())
}
