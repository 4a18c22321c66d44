package audit

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/format/trailhead"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// ErrRetiredKey reports a trail head that only a later export can authenticate.
var ErrRetiredKey = errors.New("only a retired key signed it, as a thief of that key could have; add a part with " +
	"'cirrus audit export --dir', or pass a new export as --confirm-with")

var errEditedSignatures = errors.New("the signatures of the trail head were edited")

// Head is what a verified export commits to.
type Head = trailhead.Head

// OpenHead verifies and parses the output of trailhead.Sign.
func OpenHead(signed protocol.SignedTrailHead, verifier *pki.PoolVerifier) (Head, error) {
	head, _, err := openHead(signed, verifier)
	return head, err
}

func openHead(signed protocol.SignedTrailHead, verifier *pki.PoolVerifier) (_ Head, hasPoolID bool, _ error) {
	opened, err := openNote(signed.Note, verifier)
	if err != nil {
		return Head{}, false, err
	}
	head, extension, err := trailhead.Parse(opened.Text)
	if err != nil || extension == nil {
		return head, false, err
	}
	if err := checkPoolID(extension.PoolID, verifier); err != nil {
		return head, true, err
	}
	if extension.SignatureCount != len(opened.Sigs)+len(opened.UnverifiedSigs) {
		return head, true, errEditedSignatures
	}
	return head, true, nil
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
