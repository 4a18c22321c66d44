package poollog

import (
	"crypto/rand"
	"strings"
	"testing"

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

func generateKeys(t *testing.T) (note.Signer, note.Verifier) {
	privateKey, publicKey, err := note.GenerateKey(rand.Reader, "pool")
	require.NoError(t, err)
	signer, err := note.NewSigner(privateKey)
	require.NoError(t, err)
	verifier, err := note.NewVerifier(publicKey)
	require.NoError(t, err)
	return signer, verifier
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
	foundingSigner, verifier := generateKeys(t)
	signer := &pki.ExchangeKey{Signer: foundingSigner}
	store, fork := buildLog("a", 9), buildLog("b", 9)
	trusted, err := GetTree(store, 5)
	require.NoError(t, err)
	for version := int64(1); version <= 9; version++ {
		for _, source := range []*kv.Memory{store, fork} {
			response, err := GetCheckpoint(source, signer, protocol.CheckpointRequest{Version: version, KnownVersion: 5})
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
		require.Equal(t, protocol.LogIndex{ModelIndex: expected, Refusal: logIndex.Refusal, RecallIndexes: []int64{2}}, logIndex)
	}
}
