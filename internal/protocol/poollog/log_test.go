package poollog

import (
	"crypto/rand"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

func buildLog(site string, entryCount int) *kv.Memory {
	store := kv.NewMemory()
	for range entryCount {
		AppendEntry(store, &protocol.Entry{Kind: protocol.EntryBatch, Site: site})
	}
	return store
}

type fixedKey []note.Signer

func (k fixedKey) ListSigners(string) ([]note.Signer, error) { return k, nil }

func generateKeys(t *testing.T) (Key, Verifier) {
	privateKey, publicKey, err := note.GenerateKey(rand.Reader, "pool")
	require.NoError(t, err)
	signer, err := note.NewSigner(privateKey)
	require.NoError(t, err)
	verifier, err := pki.NewPoolVerifier(publicKey)
	require.NoError(t, err)
	return fixedKey{signer}, verifier
}

func TestEveryPageOfEveryVersionVerifiesUntilItIsAltered(t *testing.T) {
	const entryCount = 5*protocol.PageSize + 3
	store := buildLog("a", entryCount)
	for version := int64(1); version <= entryCount; version++ {
		tree, err := GetTree(store, version)
		require.NoError(t, err)
		for pageIndex := int64(0); pageIndex*protocol.PageSize < version; pageIndex++ {
			page, err := GetPage(store, protocol.PageRequest{Version: version, Start: pageIndex * protocol.PageSize})
			require.NoError(t, err)
			hashes := make([]tlog.Hash, len(page.Leaves))
			for index, leaf := range page.Leaves {
				hashes[index] = tlog.RecordHash([]byte(leaf))
			}
			require.NoError(t, VerifyPage(tree, pageIndex, hashes, page.Proof))
			require.Error(t, VerifyPage(tree, pageIndex, hashes[1:], page.Proof))
			hashes[len(hashes)-1][0] ^= 1
			require.Error(t, VerifyPage(tree, pageIndex, hashes, page.Proof))
		}
	}
}

func TestCheckpointsExposeForksAndForgeries(t *testing.T) {
	signer, verifier := generateKeys(t)
	store := buildLog("a", 9)
	fork := buildLog("b", 9)
	trusted, err := GetTree(store, 5)
	require.NoError(t, err)
	for version := int64(1); version <= 9; version++ {
		for _, source := range []*kv.Memory{store, fork} {
			response, err := GetCheckpoint(
				source,
				signer,
				protocol.CheckpointRequest{Version: version, KnownVersion: 5},
			)
			require.NoError(t, err)
			tree, err := OpenCheckpoint(response.Note, verifier)
			require.NoError(t, err)
			require.Equal(t, source == store, VerifyConsistency(trusted, tree, response.Proof) == nil)
		}
	}

	response, err := GetCheckpoint(store, signer, protocol.CheckpointRequest{Version: 3})
	require.NoError(t, err)
	_, err = OpenCheckpoint(strings.Replace(response.Note, "\n3\n", "\n4\n", 1), verifier)
	require.Error(t, err)
	_, foreignVerifier := generateKeys(t)
	_, err = OpenCheckpoint(response.Note, foreignVerifier)
	require.ErrorContains(t, err, "not signed by pool")
	_, err = GetCheckpoint(store, signer, protocol.CheckpointRequest{Version: 10})
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
}

func TestLogIndexFindsTheLastModelOfTheVersion(t *testing.T) {
	store := kv.NewMemory()
	for _, entry := range []protocol.Entry{
		{Kind: protocol.EntryModel, Table: "labs"},
		{Kind: protocol.EntryModel, Table: "labs2"},
		{Kind: protocol.EntryRecall, Site: "a"},
		{Kind: protocol.EntryModel, Table: "labs"},
	} {
		AppendEntry(store, &entry)
	}
	for version, expected := range []int64{-1, 0, 0, 0, 3} {
		logIndex, err := GetLogIndex(store, protocol.LogIndexRequest{Table: "labs", Version: int64(version)})
		require.NoError(t, err)
		require.Equal(t, expected < 0, logIndex.Refusal != "")
		require.Equal(
			t,
			protocol.LogIndex{ModelIndex: expected, Refusal: logIndex.Refusal, RecallIndexes: []int64{2}},
			logIndex,
		)
	}
}

func TestRelayedCheckpointProvesOnlyItsPrefixes(t *testing.T) {
	signer, verifier := generateKeys(t)
	store := buildLog("a", 9)
	fork := buildLog("b", 9)
	signed, err := GetCheckpoint(store, signer, protocol.CheckpointRequest{Version: 8})
	require.NoError(t, err)
	for version := range int64(8) {
		request := protocol.CheckpointRequest{Version: version}
		response, err := RelayCheckpoint(store, signed.Note, request)
		require.NoError(t, err)
		actual, err := OpenVersion(response.Note, response.Prefix, verifier)
		require.NoError(t, err)
		expected, err := GetTree(store, version)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		response, err = RelayCheckpoint(fork, signed.Note, request)
		require.NoError(t, err)
		_, err = OpenVersion(response.Note, response.Prefix, verifier)
		require.Equal(t, version > 0, err != nil)
	}
	_, err = RelayCheckpoint(store, signed.Note, protocol.CheckpointRequest{Version: 9})
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	_, err = OpenVersion(signed.Note, &protocol.PrefixProof{Version: 9}, verifier)
	require.ErrorContains(t, err, "prefix has version 9")

	// The right key signs the text of another pool ID.
	signers, _ := signer.ListSigners("")
	relabeled, err := note.Sign(&note.Note{Text: "other\n0\n" + tlog.Hash{}.String() + "\n"}, signers...)
	require.NoError(t, err)
	_, err = OpenCheckpoint(string(relabeled), verifier)
	require.ErrorContains(t, err, `pool ID "other"`)
}

func TestRepeatedParseSharesNothingAndChecksTheLeaf(t *testing.T) {
	const leaf = `{"index":7,"kind":"batch","site":"a","class_counts":[1,2]}`
	for range 3 {
		entry, err := ParseLeaf(leaf, 7)
		require.NoError(t, err)
		require.Equal(
			t,
			&protocol.Entry{Index: 7, Kind: protocol.EntryBatch, Site: "a", ClassCounts: []int{1, 2}},
			entry,
		)
		entry.Site, entry.ClassCounts[0] = "changed", 0
	}
	_, err := ParseLeaf(leaf, 7+int64(len(recentBatches)))
	require.ErrorContains(t, err, "has index 7")
	other, err := ParseLeaf(strings.Replace(leaf, `"a"`, `"b"`, 1), 7)
	require.NoError(t, err)
	require.Equal(t, "b", other.Site)
}

// visitSlices calls visit for each slice in value, and then for those in its first element.
func visitSlices(value reflect.Value, visit func(reflect.Value)) {
	switch value.Kind() {
	case reflect.Slice:
		visit(value)
		visitSlices(value.Index(0), visit)
	case reflect.Struct:
		for _, field := range value.Fields() {
			visitSlices(field, visit)
		}
	case reflect.Pointer, reflect.Map, reflect.Interface:
		panic("copyEntry does not copy a " + value.Type().String())
	default:
	}
}

func TestRepeatedParseOfAModelSharesNoSlice(t *testing.T) {
	model := protocol.Entry{Index: 9, Kind: protocol.EntryModel}
	visitSlices(reflect.ValueOf(&model).Elem(), func(slice reflect.Value) {
		slice.Set(reflect.MakeSlice(slice.Type(), 1, 1))
	})
	model.SourceIndexes = make([]int64, minLargeLeafSize)
	leaf, err := json.Marshal(model)
	require.NoError(t, err)
	isUsed := map[unsafe.Pointer]bool{}
	for range 3 {
		entry, err := ParseLeaf(string(leaf), model.Index)
		require.NoError(t, err)
		require.Equal(t, model, *entry)
		visitSlices(reflect.ValueOf(*entry), func(slice reflect.Value) {
			require.False(t, isUsed[slice.UnsafePointer()], slice.Type())
			isUsed[slice.UnsafePointer()] = true
		})
	}
	require.Equal(t, string(leaf), recentLargeLeaves[model.Index].Load().leaf)
}
