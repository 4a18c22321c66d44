package client

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestCloseKeepsANewerCheckpointOfAnotherClient(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	key := cluster.OperatorClient.Identity.GetExchangeKey()
	openClient := func() *Client {
		pool, err := Open(cluster.GetProfileDirectory(pki.OperatorName))
		require.NoError(t, err)
		return pool
	}
	store := kv.NewMemory()
	older := openClient()
	newer := openClient()
	for _, pool := range []*Client{older, newer} {
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
		response, err := poollog.GetCheckpoint(
			store,
			key,
			protocol.CheckpointRequest{Version: poollog.GetVersion(store)},
		)
		require.NoError(t, err)
		_, err = pool.verifyCheckpoint(t.Context(), response, pool.getTrustedTree())
		require.NoError(t, err)
	}
	newer.Close()
	older.Close()

	reopened := openClient()
	defer reopened.Close()
	require.EqualValues(t, 2, reopened.getTrustedTree().N)
}

// sharedProfile is a profile whose only storage node serves a replaceable log.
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

// verifyLog is readLog without the save, as when a client looks for recalls.
func (p *sharedProfile) verifyLog(pool *Client, sites string) tlog.Tree {
	p.sites.Store(&sites)
	version, err := pool.fetchLatest(p.t.Context(), 0)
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

func TestSaveStateDoesNotReplaceTheSavedCheckpointByAFork(t *testing.T) {
	for name, test := range map[string]struct{ fork, servedLog string }{
		"same version":                  {"ax", "ax"},
		"later version":                 {"axy", "axy"},
		"node with the original branch": {"axy", "abc"},
	} {
		t.Run(name, func(t *testing.T) {
			profile := startSharedProfile(t)
			pool := profile.openClient()
			expected := profile.saveLog("ab")
			profile.verifyLog(pool, test.fork)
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
	profile.verifyLog(pool, "abc")
	profile.editResponse.Store(new(func(response *protocol.CheckpointResponse) { response.Proof = nil }))
	pool.SaveState()
	require.Equal(t, older, profile.loadSavedTree())

	profile.editResponse.Store(nil)
	newer := profile.verifyLog(pool, "abcd")
	pool.SaveState()
	require.Equal(t, newer, profile.loadSavedTree())
}

func TestSaveStateKeepsAVersionThatIsSavedDuringItsProof(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.saveLog("a")
	profile.verifyLog(pool, "ab")
	other := profile.openClient()
	expected := profile.verifyLog(other, "abc")
	profile.editResponse.Store(new(func(*protocol.CheckpointResponse) { other.SaveState() }))
	require.NoError(t, pool.saveState(t.Context(), time.Minute))
	require.Equal(t, expected, profile.loadSavedTree())
}

func TestOnlyClientOfAProfileSavesWithoutAProof(t *testing.T) {
	profile := startSharedProfile(t)
	profile.saveLog("a")
	pool := profile.openClient()
	for _, sites := range []string{"ab", "abc"} {
		expected := profile.verifyLog(pool, sites)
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

	state := pool.readStateFile(pool.getStatePath()).state
	require.Equal(t, "unverifiable", state.Checkpoint)
	require.EqualValues(t, 2, state.Directory.Revision)
}

func TestVersionIsSavedBeforeItIsReturned(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	require.Equal(t, profile.readLog(pool, "a"), profile.loadSavedTree())
	profile.sites.Store(new("ab"))
	pinned, err := pool.OpenVersion(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, pinned.tree, profile.loadSavedTree())
}

func TestOpenClientRefusesAForkOfAJustSavedCheckpoint(t *testing.T) {
	for _, fork := range []string{"axy", "axyz"} {
		profile := startSharedProfile(t)
		pool := profile.openClient()
		profile.readLog(pool, "a")
		expected := profile.saveLog("abc")

		profile.sites.Store(&fork)
		_, err := pool.GetLatest(t.Context())
		require.ErrorIs(t, err, ErrVerification)
		_, err = pool.OpenVersion(t.Context(), 2)
		require.ErrorIs(t, err, ErrVerification)
		pool.SaveState()
		require.Equal(t, expected, profile.loadSavedTree())
	}
}

func TestNewVersionBelowTheSavedOneNeedsAProof(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.readLog(pool, "a")
	expected := profile.saveLog("abc")

	// A node that lags cannot be told from one that was rolled back and has forked.
	profile.sites.Store(new("ab"))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := pool.OpenVersion(ctx, 2)
	require.Error(t, err)
	_, err = pool.OpenVersion(t.Context(), 1)
	require.NoError(t, err)

	profile.sites.Store(new("abc"))
	_, err = pool.OpenVersion(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, expected, profile.loadSavedTree())
}

func TestConcurrentCallsCannotAcceptTwoBranches(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	known := profile.verifyLog(pool, "a")
	profile.sites.Store(new("axy"))
	request := protocol.CheckpointRequest{Version: 3, KnownVersion: 1}
	delayed, err := callStorage(t.Context(), pool, protocol.GetCheckpoint, request)
	require.NoError(t, err)
	profile.verifyLog(pool, "ab")
	profile.sites.Store(new("axy"))
	_, err = pool.verifyCheckpoint(t.Context(), delayed, known)
	require.ErrorIs(t, err, ErrVerification)
}

// openWithoutState is the part of Open that precedes loadState. It starts no background work.
func openWithoutState(t *testing.T, directory string) *Client {
	rpcClient, err := rpc.OpenClient(directory)
	require.NoError(t, err)
	t.Cleanup(rpcClient.Close)
	pool := newClient(rpcClient)
	t.Cleanup(pool.nodes.Close)
	return pool
}

// verifyRotatedCheckpoint rotates and retires the keys, and gives pool a checkpoint that only the new key signs.
func verifyRotatedCheckpoint(t *testing.T, operator *rpc.Client, pool *Client) {
	require.NoError(t, enrollment.RotateKeys(t.Context(), operator))
	require.NoError(t, enrollment.RetireKeys(t.Context(), operator, true))
	require.NoError(t, pool.rpc.Identity.AppendKeyChanges(operator.Identity.GetKeyHistory()))
	store := kv.NewMemory()
	poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
	request := protocol.CheckpointRequest{Version: poollog.GetVersion(store)}
	response, err := poollog.GetCheckpoint(store, operator.Identity.GetExchangeKey(), request)
	require.NoError(t, err)
	_, err = pool.verifyCheckpoint(t.Context(), response, pool.getTrustedTree())
	require.NoError(t, err)
}

// See journal/bugs/keys/unsaved-key-history-locks-profile.md.
func TestProfileOpensAfterAFailedWriteOfTheKeyHistory(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory("storage-1")
	pool := openWithoutState(t, directory)
	require.NoError(t, pool.loadState())

	// A directory at historyPath fails the write, as a full disk does.
	historyPath := filepath.Join(directory, "key-history.json")
	require.NoError(t, os.Mkdir(historyPath, 0o700))
	verifyRotatedCheckpoint(t, cluster.OperatorClient, pool)
	require.NoError(t, os.Remove(historyPath))
	pool.SaveState()

	reopened := openWithoutState(t, directory)
	require.NoError(t, reopened.loadState())
}

// See journal/bugs/keys/open-races-with-rotation.md.
func TestProfileOpensWhileAnotherProcessFollowsARotation(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory("storage-1")
	opening := openWithoutState(t, directory)

	other := openWithoutState(t, directory)
	require.NoError(t, other.loadState())
	verifyRotatedCheckpoint(t, cluster.OperatorClient, other)
	other.SaveState()
	require.NoError(t, openWithoutState(t, directory).loadState())

	require.NoError(t, opening.loadState())
}

// See journal/bugs/keys/stale-client-lowers-checkpoint.md.
func TestSaveStateKeepsACheckpointOfALaterKey(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory("storage-1")
	stale, other := openWithoutState(t, directory), openWithoutState(t, directory)
	require.NoError(t, stale.loadState())
	require.NoError(t, other.loadState())
	verifyRotatedCheckpoint(t, cluster.OperatorClient, other)
	other.SaveState()
	stale.SaveState()

	reopened := openWithoutState(t, directory)
	require.NoError(t, reopened.loadState())
	require.EqualValues(t, 1, reopened.getTrustedTree().N)
}

// openKeyBranch copies an operator's profile, and rotates and retires the keys in the copy only.
func openKeyBranch(t *testing.T, operatorDirectory string) *Client {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(operatorDirectory)))
	pool := openWithoutState(t, directory)
	require.NoError(t, pool.loadState())
	identity := pool.rpc.Identity
	secrets, err := identity.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, identity.AppendKeyChanges(protocol.KeyHistory{secrets.Introduction}))
	retirement, err := identity.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, identity.AppendKeyChanges(protocol.KeyHistory{retirement}))
	return pool
}

// verifyOwnCheckpoint has pool verify a version that the current key of its operator profile signs.
func verifyOwnCheckpoint(t *testing.T, pool *Client, number int64) {
	store := kv.NewMemory()
	for range number {
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
	}
	request := protocol.CheckpointRequest{Version: number, KnownVersion: pool.getTrustedTree().N}
	response, err := poollog.GetCheckpoint(store, pool.rpc.Identity.GetExchangeKey(), request)
	require.NoError(t, err)
	_, err = pool.verifyCheckpoint(t.Context(), response, pool.getTrustedTree())
	require.NoError(t, err)
}

// replaceKeyHistory gives the profile of forked the key history of another branch, as a renewal does, and its secrets.
func replaceKeyHistory(t *testing.T, forked *Client, operatorDirectory string) {
	directory := openKeyBranch(t, operatorDirectory).rpc.Identity.Directory
	require.NoError(t, os.Rename(forked.getStatePath(), filepath.Join(directory, filepath.Base(forked.getStatePath()))))
	require.NoError(t, os.RemoveAll(forked.rpc.Identity.Directory))
	require.NoError(t, os.Rename(directory, forked.rpc.Identity.Directory))
}

func createOperatorProfile(t *testing.T) string {
	directory := t.TempDir()
	_, err := pki.CreateAlliance(directory, []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"})
	require.NoError(t, err)
	return filepath.Join(directory, pki.OperatorName)
}

func reopenProfile(t *testing.T, pool *Client) *Client {
	reopened := openWithoutState(t, pool.rpc.Identity.Directory)
	require.NoError(t, reopened.loadState())
	return reopened
}

// See journal/bugs/keys/renewal-keeps-a-forked-checkpoint.md.
func TestReplacedKeyHistoryKeepsACheckpointOfACommonKey(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	original := openWithoutState(t, operatorDirectory)
	require.NoError(t, original.loadState())
	verifyOwnCheckpoint(t, original, 2)
	original.SaveState()
	forked := openKeyBranch(t, operatorDirectory)
	forked.SaveState()
	replaceKeyHistory(t, forked, operatorDirectory)

	reopenProfile(t, forked).SaveState()
	require.Equal(t, original.getTrustedTree(), reopenProfile(t, forked).getTrustedTree())
}

func TestReplacedKeyHistoryDiscardsOnlyTheStateOfItsBranch(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	forked := openKeyBranch(t, operatorDirectory)
	verifyOwnCheckpoint(t, forked, 5)
	forked.installDirectory(protocol.Directory{Revision: 1000})
	forked.SaveState()
	replaceKeyHistory(t, forked, operatorDirectory)
	reopenProfile(t, forked).SaveState()
	forked.SaveState() // This process outlives the renewal.

	renewed := reopenProfile(t, forked)
	require.Zero(t, renewed.getTrustedTree())
	verifyOwnCheckpoint(t, renewed, 3)
	renewed.installDirectory(protocol.Directory{Revision: 7})
	renewed.SaveState()
	require.EqualValues(t, 7, reopenProfile(t, forked).getDirectory().Revision)

	forked.SaveState()
	require.Equal(t, renewed.getTrustedTree(), reopenProfile(t, forked).getTrustedTree())
}

// See journal/bugs/keys/renewal-keeps-a-forked-checkpoint-of-release-5.md.
func TestReplacedKeyHistoryDiscardsAStateWithoutAKeyHistory(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	forked := openKeyBranch(t, operatorDirectory)
	directory := forked.rpc.Identity.Directory
	saveStateWithoutHistory := func(signer *Client) {
		verifyOwnCheckpoint(t, signer, 5)
		document, err := json.Marshal(savedState{
			FormatVersion: stateFormatVersion,
			Checkpoint:    signer.saved.Checkpoint,
			Directory:     protocol.Directory{Revision: 1000},
		})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(forked.getStatePath(), document, 0o600))
	}
	saveStateWithoutHistory(forked)
	operator := openKeyBranch(t, operatorDirectory).rpc.Identity
	invitation := pki.Invitation{Profile: operator.Profile, IsRenewal: true, KeyHistory: operator.GetKeyHistory()}
	for range 2 { // A repeated join keeps the record of the replaced history.
		_, err := pki.PrepareIdentity(directory, invitation)
		require.NoError(t, err)
	}
	secretPaths, err := filepath.Glob(filepath.Join(operator.Directory, "secrets-*.json"))
	require.NoError(t, err)
	for _, path := range append(secretPaths, filepath.Join(operator.Directory, "certificate.pem")) {
		require.NoError(t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}

	renewed := reopenProfile(t, forked)
	require.Zero(t, renewed.getTrustedTree())
	require.Zero(t, renewed.getDirectory().Revision)
	verifyOwnCheckpoint(t, renewed, 3)
	renewed.SaveState()
	require.EqualValues(t, 3, reopenProfile(t, forked).getTrustedTree().N)

	saveStateWithoutHistory(renewed)
	require.EqualValues(t, 5, reopenProfile(t, forked).getTrustedTree().N)
	require.EqualValues(t, 1000, reopenProfile(t, forked).getDirectory().Revision)

	saveStateWithoutHistory(openKeyBranch(t, operatorDirectory))
	require.Error(t, openWithoutState(t, directory).loadState(), "no join replaced the checkpoint's key")
}

// openUnwritableClient returns a client whose state file is absent and cannot be written, as in a read-only profile.
// Permissions would not stop root.
func (p *sharedProfile) openUnwritableClient() *Client {
	pool := openWithoutState(p.t, p.alliance.Operator.Identity.Directory)
	nodes := []protocol.Node{{Address: p.alliance.StorageNodes[0].Address}}
	pool.installDirectory(protocol.Directory{Revision: 1, StorageNodes: nodes})
	pool.rpc.Identity.Directory = filepath.Join(p.t.TempDir(), "absent", "profile")
	p.t.Cleanup(func() { require.NoFileExists(p.t, pool.getStatePath()) })
	require.NoError(p.t, pool.loadState())
	return pool
}

func TestClientWithAnUnwritableProfileRefusesARollback(t *testing.T) {
	for _, fork := range []string{"ax", "axy"} {
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		profile := startSharedProfile(t)
		pools := map[string]*Client{
			"running":           profile.openUnwritableClient(),
			"running, writable": profile.openClient(),
		}
		expected := profile.readLog(profile.openUnwritableClient(), "ab")
		pools["restarted"], pools["restarted, writable"] = profile.openUnwritableClient(), profile.openClient()

		profile.sites.Store(&fork)
		for name, pool := range pools {
			_, err := pool.OpenVersion(t.Context(), 2)
			require.ErrorIs(t, err, ErrVerification, name)
			pool.SaveState()
		}
		require.Equal(t, expected, profile.loadSavedTree())
		profile.readLog(profile.openUnwritableClient(), "abc")
		require.EqualValues(t, 3, profile.loadSavedTree().N)
	}
}

// Another user of the profile does not read this user's fallback state file.
func TestFallbackStateRefusesAForkThatTheProfileHolds(t *testing.T) {
	profile := startSharedProfile(t)
	stateHome, otherStateHome := t.TempDir(), t.TempDir()
	t.Setenv("XDG_STATE_HOME", stateHome)
	profile.readLog(profile.openUnwritableClient(), "ab")
	t.Setenv("XDG_STATE_HOME", otherStateHome)
	profile.saveLog("axy")
	require.NoDirExists(t, filepath.Join(otherStateHome, "cirrus"))

	t.Setenv("XDG_STATE_HOME", stateHome)
	_, err := profile.openClient().OpenVersion(t.Context(), 2)
	require.ErrorIs(t, err, ErrVerification)
}

func TestVersionThatCannotBeSavedIsRefused(t *testing.T) {
	blockedPath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(blockedPath, nil, 0o600))
	t.Setenv("HOME", "")
	for _, stateHome := range []string{blockedPath, ""} {
		t.Setenv("XDG_STATE_HOME", stateHome)
		profile := startSharedProfile(t)
		profile.saveLog("ab")
		pool := profile.openClient()
		pool.rpc.Identity.Directory = filepath.Join(t.TempDir(), "absent")

		profile.sites.Store(new("abc"))
		for range 2 {
			_, err := pool.GetLatest(t.Context())
			require.ErrorContains(t, err, "XDG_STATE_HOME")
			pool.SaveState()
		}
		_, err := pool.OpenVersion(t.Context(), 2)
		require.NoError(t, err, "a saved version needs no write")
	}
}
