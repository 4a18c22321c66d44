package client

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// sharedProfile is a profile whose only storage node serves a replaceable log. See journal/bugs/readers/gateway-forgets-versions.md.
type sharedProfile struct {
	t        *testing.T
	alliance rpctest.Alliance
	// sites has one character for each entry of the log.
	sites atomic.Pointer[string]
	// editResponse, if set, is called with each answer of the node.
	editResponse atomic.Pointer[func(*protocol.CheckpointResponse)]
}

func startSharedProfile(t *testing.T) *sharedProfile {
	profile := &sharedProfile{t: t, alliance: rpctest.StartAlliance(t, 1)}
	getCheckpoint := func(
		_ context.Context, _ protocol.Peer, request protocol.CheckpointRequest,
	) (protocol.CheckpointResponse, error) {
		store := kv.NewMemory()
		for _, site := range *profile.sites.Load() {
			poollog.AppendEntry(store, &Entry{Kind: EntryBatch, Site: string(site)})
		}
		response, err := poollog.GetCheckpoint(store, profile.alliance.Operator.Identity.GetExchangeKey(), request)
		if edit := profile.editResponse.Load(); edit != nil {
			(*edit)(&response)
		}
		return response, err
	}
	router := profile.alliance.StorageNodes[0].Router
	rpc.Handle(router, protocol.GetCheckpoint, getCheckpoint)
	rpc.Handle(router, protocol.GetLatest, func(
		ctx context.Context, peer protocol.Peer, request protocol.LatestRequest,
	) (protocol.CheckpointResponse, error) {
		number := int64(len(*profile.sites.Load()))
		return getCheckpoint(ctx, peer, protocol.CheckpointRequest{Version: number, KnownVersion: request.KnownVersion})
	})
	return profile
}

func (p *sharedProfile) openClient() *Client {
	pool := openWithoutState(p.t, p.alliance.Operator.Identity.Directory)
	require.NoError(p.t, pool.loadState())
	nodes := []protocol.Node{{Address: p.alliance.StorageNodes[0].Address}}
	pool.installDirectory(protocol.Directory{Revision: 1, StorageNodes: nodes})
	return pool
}

// readLog replaces the node's log by sites, and has pool verify its latest version.
func (p *sharedProfile) readLog(pool *Client, sites string) tlog.Tree {
	p.sites.Store(&sites)
	version, err := pool.GetLatest(p.t.Context())
	require.NoError(p.t, err)
	return version.tree
}

// saveLog is readLog and SaveState with a new client.
func (p *sharedProfile) saveLog(sites string) tlog.Tree {
	pool := p.openClient()
	defer pool.SaveState()
	return p.readLog(pool, sites)
}

func (p *sharedProfile) loadSavedTree() tlog.Tree { return p.openClient().getTrustedTree() }

func TestOpenClientDoesNotReplaceTheSavedCheckpointByAFork(t *testing.T) {
	for name, test := range map[string]struct{ fork, servedLog string }{
		"same version":                  {"ax", "ax"},
		"later version":                 {"axy", "axy"},
		"node with the original branch": {"axy", "abc"},
	} {
		t.Run(name, func(t *testing.T) {
			profile := startSharedProfile(t)
			pool := profile.openClient()
			expected := profile.saveLog("ab")
			profile.readLog(pool, test.fork)
			profile.sites.Store(&test.servedLog)
			pool.SaveState()

			require.Equal(t, expected, profile.loadSavedTree())
			profile.sites.Store(&test.fork)
			_, err := pool.OpenVersion(t.Context(), 2)
			require.ErrorIs(t, err, ErrVerification)
		})
	}
}

func TestInvalidProofNeitherReplacesTheSavedCheckpointNorProvesAFork(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	older := profile.saveLog("ab")
	profile.readLog(pool, "abc")
	profile.editResponse.Store(new(func(response *protocol.CheckpointResponse) { response.Proof = nil }))
	pool.SaveState()
	require.Equal(t, older, profile.loadSavedTree())

	profile.editResponse.Store(nil)
	newer := profile.readLog(pool, "abcd")
	pool.synchronizeState(t.Context())
	require.Equal(t, newer, profile.loadSavedTree())
}

func TestSaveStateKeepsAVersionThatIsSavedDuringItsProof(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.saveLog("a")
	profile.readLog(pool, "ab")
	other := profile.openClient()
	expected := profile.readLog(other, "abc")
	profile.editResponse.Store(new(func(*protocol.CheckpointResponse) { other.SaveState() }))
	pool.saveState(t.Context(), backgroundProofTimeout)
	require.Equal(t, expected, profile.loadSavedTree())
}

func TestOnlyClientOfAProfileSavesWithoutAProof(t *testing.T) {
	profile := startSharedProfile(t)
	profile.saveLog("a")
	pool := profile.openClient()
	for _, sites := range []string{"ab", "abc"} {
		expected := profile.readLog(pool, sites)
		profile.sites.Store(new(""))
		pool.SaveState()
		require.Equal(t, expected, profile.loadSavedTree())
	}
}

func TestSaveStateKeepsACheckpointOfAnUnknownKeyAndANewerDirectory(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.readLog(pool, "a")
	document := `{"format_version": 1, "checkpoint": "unverifiable", "directory": {"revision": 2}}`
	require.NoError(t, os.WriteFile(pool.getStatePath(), []byte(document), 0o600))
	pool.SaveState()

	state := pool.readStateFile().state
	require.Equal(t, "unverifiable", state.Checkpoint)
	require.EqualValues(t, 2, state.Directory.Revision)
}

func TestSynchronizedClientRefusesAForkOfAnotherClientsVersion(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.readLog(pool, "a")
	profile.saveLog("ab")
	pool.synchronizeState(t.Context())

	for _, fork := range []string{"ax", "axy"} {
		profile.sites.Store(&fork)
		_, err := pool.GetLatest(t.Context())
		require.ErrorIs(t, err, ErrVerification)
		_, err = pool.OpenVersion(t.Context(), 2)
		require.ErrorIs(t, err, ErrVerification)
	}
	profile.readLog(pool, "abc")
}

func TestSynchronizedClientReadsAtANodeWithoutAnotherClientsVersion(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.readLog(pool, "a")
	profile.saveLog("abc")
	pool.synchronizeState(t.Context())

	profile.sites.Store(new("ab"))
	for _, number := range []int64{1, 2} {
		_, err := pool.openKnownVersion(t.Context(), number)
		require.NoError(t, err)
	}
}

func TestForkBelowTheSavedVersionIsDetectedOnceItGrows(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	expected := profile.saveLog("abc")
	pool.synchronizeState(t.Context())
	profile.sites.Store(new("ax"))
	_, err := pool.openKnownVersion(t.Context(), 2)
	require.NoError(t, err)
	profile.readLog(pool, "axyz")
	pool.synchronizeState(t.Context())

	require.Equal(t, expected, profile.loadSavedTree())
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, ErrVerification)
}
