package audit_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// derivePoolKey returns the same key pair for every poolID, as a generation of keys does.
func derivePoolKey(t *testing.T, poolID string) (key poolKey) {
	private, public, err := note.GenerateKey(bytes.NewReader(make([]byte, ed25519.SeedSize)), poolID)
	require.NoError(t, err)
	key.signer, err = note.NewSigner(private)
	require.NoError(t, err)
	key.verifier, err = pki.NewPoolVerifier(public)
	require.NoError(t, err)
	return key
}

func editNote(t *testing.T, export []byte, edit func(text, signatures string) string) []byte {
	var header protocol.SignedTrailHead
	require.NoError(t, json.NewDecoder(bytes.NewReader(export)).Decode(&header))
	text, signatures, _ := strings.Cut(header.Note, "\n\n")
	original, err := json.Marshal(header.Note)
	require.NoError(t, err)
	edited, err := json.Marshal(edit(text+"\n", signatures))
	require.NoError(t, err)
	return bytes.Replace(export, original, edited, 1)
}

// relabelExport replaces the key name and the key hash of the signature, which needs no secret.
func relabelExport(t *testing.T, export []byte, name string, keyHash uint32) []byte {
	return editNote(t, export, func(text, signatures string) string {
		signature, err := base64.StdEncoding.DecodeString(strings.Fields(signatures)[2])
		require.NoError(t, err)
		binary.BigEndian.PutUint32(signature, keyHash)
		return text + "\n— " + name + " " + base64.StdEncoding.EncodeToString(signature) + "\n"
	})
}

// signLegacyExport signs the head of releases before 0.6.0, which ends with the root hash.
func signLegacyExport(t *testing.T, key poolKey, events []protocol.Event) []byte {
	return editNote(t, key.signExport(t, getSmallHistory(), events), func(text, _ string) string {
		signed, err := note.Sign(&note.Note{Text: strings.Join(strings.SplitAfter(text, "\n")[:5], "")}, key.signer)
		require.NoError(t, err)
		return string(signed)
	})
}

func appendAction(events []protocol.Event, action string) []protocol.Event {
	return append(events, protocol.Event{Index: uint64(len(events)), Action: action})
}

func TestExportDoesNotVerifyUnderAnotherPoolID(t *testing.T) {
	original, renamed := derivePoolKey(t, "original"), derivePoolKey(t, "renamed")
	events := listEvents(getSmallHistory())
	restored := appendAction(events, "changed the pool ID to original, because versions after 3 may be lost")
	for _, export := range [][]byte{
		original.signExport(t, getSmallHistory(), events), signLegacyExport(t, original, restored),
	} {
		require.NoError(t, original.verifyExport(export))
		relabeled := relabelExport(t, export, "renamed", renamed.signer.KeyHash())
		require.ErrorContains(t, renamed.verifyExport(relabeled), `belongs to pool "original"`)
	}
}

func TestLegacyExportOfTheFoundingPoolDoesNotVerifyUnderAnotherPoolID(t *testing.T) {
	directory := t.TempDir()
	_, err := pki.CreateAlliance(directory, []string{"coordinator.invalid:1"}, []string{"storage.invalid:1"})
	require.NoError(t, err)
	operator, err := pki.LoadIdentity(filepath.Join(directory, pki.OperatorName))
	require.NoError(t, err)
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	signers, err := operator.GetExchangeKey().ListSigners("")
	require.NoError(t, err)
	original := poolKey{signers[1], operator.PoolVerifier}
	events := appendAction(listEvents(getSmallHistory()), "introduced the authority and pool key of generation 2")
	export := signLegacyExport(t, original, events)
	require.NoError(t, original.verifyExport(export))

	signers, err = operator.GetExchangeKey().ListSigners("renamed")
	require.NoError(t, err)
	relabeled := relabelExport(t, export, "renamed", signers[1].KeyHash())
	fromProfile := poolKey{verifier: operator.PoolVerifier.WithPoolID("renamed")}
	require.ErrorContains(t, fromProfile.verifyExport(relabeled), "belongs to pool")

	// Neither this export nor a pool key alone records the founding pool ID.
	verifier, err := pki.NewPoolVerifier(pki.FormatPoolKey("renamed", generation.Introduction))
	require.NoError(t, err)
	require.ErrorContains(t, poolKey{verifier: verifier}.verifyExport(relabeled), "--profile")

	unrotated := newPoolKey(t)
	require.NoError(t, unrotated.verifyExport(signLegacyExport(t, unrotated, listEvents(getSmallHistory()))))
	require.NoError(t, unrotated.verifyExport(unrotated.signExport(t, getSmallHistory(), events)))
}

func TestEditedHeaderOrLineEndingFails(t *testing.T) {
	key := newPoolKey(t)
	export := key.signExport(t, getSmallHistory(), listEvents(getSmallHistory()))
	addSignature := func(format func(signatures string) string) []byte {
		return editNote(t, export, func(text, signatures string) string {
			return text + "\n" + signatures + format(signatures)
		})
	}
	for name, edited := range map[string][]byte{
		"unknown key":        bytes.Replace(export, []byte(`{"format"`), []byte(`{"comment":"forged","format"`), 1),
		"repeated key":       bytes.Replace(export, []byte(`{"format"`), []byte(`{"note":"forged","format"`), 1),
		"no final newline":   export[:len(export)-1],
		"carriage returns":   bytes.ReplaceAll(export, []byte("\n"), []byte("\r\n")),
		"repeated signature": addSignature(func(signatures string) string { return signatures }),
		"added signature":    addSignature(func(string) string { return "— pool Zm9yZ2VkIQ==\n" }),
		"padding bits": editNote(t, export, func(text, signatures string) string {
			edited := []byte(signatures)
			edited[len(edited)-len("x=\n")]++
			return text + "\n" + string(edited)
		}),
	} {
		t.Run(name, func(t *testing.T) { require.Error(t, key.verifyExport(edited)) })
	}
}

func TestCurrentPoolKeyAloneVerifiesExportsFromBeforeARotation(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(2)
	a.key = newPoolKey(t)
	result, err := a.writePart(
		appendAction(listEvents(a.store), "retired the authority and pool key of generation 1"))
	require.NoError(t, err)
	require.NoError(t, a.verifyParts())

	require.ErrorContains(t, a.key.verifyExport(a.readPart(0)), "not signed")
	report, err := audit.Verify(bytes.NewReader(a.readPart(0)), a.key.verifier.WithRetiredKeys(), nil)
	require.NoError(t, err)
	require.NoError(t, audit.ConfirmPrefix(report.Head, a.directory, a.key.verifier))

	require.NoError(t, os.Remove(result.Path))
	require.ErrorContains(t, a.verifyParts(), "not signed")
	require.ErrorContains(t, audit.ConfirmPrefix(report.Head, a.directory, a.key.verifier), "not signed")
}

func TestPartAfterTheLastKeyChangeNeedsASignature(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(2)
	a.replacePart(0, relabelExport(t, a.readPart(0), "pool", a.key.signer.KeyHash()+1))
	require.ErrorContains(t, a.verifyParts(), "not signed")
}

func TestCheckpointDetectsAnEditWithTheOriginalSizeAndTime(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(2)
	require.NoError(t, a.verifyParts())
	info, err := os.Stat(a.partPaths[0])
	require.NoError(t, err)
	a.replacePart(0, bytes.Replace(a.readPart(0), []byte(`"time_ms":18`), []byte(`"time_ms":17`), 1))
	require.NoError(t, os.Chtimes(a.partPaths[0], time.Time{}, info.ModTime()))
	require.ErrorContains(t, a.verifyParts(), "modified after")
}

func TestExportAfterANewPoolIDNamesTheEarlierPool(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(1)
	a.applyCommands(30)
	_, err := a.writeTrail(derivePoolKey(t, "renamed").signTrail(t, a.store, listEvents(a.store)))
	require.ErrorContains(t, err, `belongs to pool "pool"`)
	require.ErrorContains(t, err, "new directory")
}
