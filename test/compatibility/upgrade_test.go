package compatibility

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestStoredAllianceGetsTheLatestClusterVersionAndChecks(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		a.startNodes(storageNames)
		operator := a.openClient(pki.OperatorName)
		a.waitUntil(func(t *assert.CollectT) {
			directory, err := operator.GetDirectory(a.ctx, 0)
			require.NoError(t, err)
			require.Equal(t, protocol.LatestClusterVersion, directory.ClusterVersion)
			for _, table := range directory.Tables {
				parsed := schema.MustParse(table.Schema)
				require.Equal(t, kind.ListReferenceChecks(parsed), table.ReferenceChecks)
				require.Equal(t, kind.ListInspectionChecks(parsed), table.InspectionChecks)
			}
		})
	})
}

var smallSealPolicy = tiles.SealPolicy{MinRecordCount: 4, Delay: pollInterval}

// waitForTiles returns once every kind has a tile, and at least minLeafCount leaves are sealed.
func (a *alliance) waitForTiles(operator *rpc.Client, minLeafCount int64) {
	a.waitUntil(func(t *assert.CollectT) {
		descriptors, err := ledgerbackup.ListAllTiles(a.ctx, operator)
		require.NoError(t, err)
		ends := map[protocol.TileKind]int64{}
		for _, descriptor := range descriptors {
			ends[descriptor.Kind] = int64(descriptor.End)
		}
		require.Len(t, ends, len(protocol.TileKinds))
		require.GreaterOrEqual(t, ends[protocol.TileLeaves], minLeafCount)
	})
}

func TestStoredHistoryIsSealedAndStaysReadable(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.sealPolicy = smallSealPolicy
		a.startNodes(storageNames)
		a.waitForTiles(a.openClient(pki.OperatorName), expected.Pool.Version-4)
		a.stop()

		// Without catalogs, the pool is readable only if the tiles are.
		for _, path := range a.listPaths("storage-*/data/catalog") {
			require.NoError(t, os.RemoveAll(path))
		}
		a = openAlliance(t, a.directory)
		a.startNodes(storageNames)
		require.Equal(t, expected, a.readContent(expected))
		var export bytes.Buffer
		auditor := a.openClient(localcluster.AuditorName)
		_, err := audit.Export(a.ctx, auditor, &export)
		require.NoError(t, err)
		_, err = audit.Verify(&export, auditor.Identity.PoolVerifier, nil)
		require.NoError(t, err)
	})
}

func collectPairs(store kv.Reader) map[string]string {
	pairs := map[string]string{}
	for key, value := range store.Scan(nil, []byte{0xff}) {
		pairs[string(key)] = string(value)
	}
	return pairs
}

// A coordinator with an empty disk does the same, beside replicas that applied the log as it was written.
func TestStoredLogReplaysToTheStoredLedger(t *testing.T) {
	// A stored entry is its term, its type, the number of its proposal, and its command.
	const typeOffset, commandOffset = 8, 8 + 1 + 8
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		profile, err := profilestore.Load(a.getPath(coordinatorName))
		require.NoError(t, err)
		store, err := pebblestore.Open(
			filepath.Join(a.getPath(coordinatorName), profilestore.DataDirectory),
			func(err error) { panic(err) },
		)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()

		replayed := kv.NewMemory()
		ledger.Initialize(replayed, profile.Genesis)
		for _, entry := range store.Scan([]byte("l"), []byte("m")) {
			// The stored membership entries only name the archives, which the ledger does not hold.
			if len(entry) > commandOffset && raftpb.EntryType(entry[typeOffset]) == raftpb.EntryNormal {
				ledger.Apply(replayed, entry[commandOffset:])
			}
		}
		require.Positive(t, ledger.GetLastSequence(replayed))
		require.Equal(t, collectPairs(core.NewStateReader(store)), collectPairs(replayed))
	})
}

// registerKey makes the ledger list the member's key. An archive holds no keys, so the test's are new.
func (a *alliance) registerKey(operator *rpc.Client, name string) {
	member := a.openClient(name).Identity
	invitation := operator.Identity.NewInvitation(member.Peer, operator.GetCoordinators())
	invitation.IsRenewal = true
	coordinatortest.Call(a.t, operator, protocol.Invite, invitation.NewRequest(budget.Budget{}))
	if member.Role == protocol.RoleSite {
		require.NoError(a.t, agent.JoinAlliance(a.ctx, member.Directory, invitation))
	} else {
		require.NoError(a.t, enrollment.JoinAlliance(a.ctx, member.Directory, invitation, nil))
	}
}

func TestStoredAllianceRotatesItsKeys(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		operator := a.openClient(pki.OperatorName)
		for _, name := range append([]string{localcluster.ReaderName, localcluster.AuditorName}, siteNames...) {
			a.registerKey(operator, name)
		}
		a.waitUntil(func(t *assert.CollectT) { require.NoError(t, enrollment.RotateKeys(a.ctx, operator)) })
		require.NoError(t, enrollment.RetireKeys(a.ctx, operator, true))
		require.Equal(t, expected.Pool, a.readPool(expected.Pool.Version))
		a.startValidators(siteNames)
		a.publishSamples("labs", siteNames[:1], protocol.Manifest{ReleaseID: "rotated"}, protocol.StateAccepted)

		auditor := a.openClient(localcluster.AuditorName)
		var newer bytes.Buffer
		_, err := audit.Export(a.ctx, auditor, &newer)
		require.NoError(t, err)
		newerPath := a.getPath("newer.jsonl")
		require.NoError(t, os.WriteFile(newerPath, newer.Bytes(), 0o600))
		stored, err := os.ReadFile(a.getPath(auditFile))
		require.NoError(t, err)
		verifier := auditor.Identity.PoolVerifier
		_, err = audit.Verify(bytes.NewReader(stored), verifier, nil)
		require.ErrorIs(t, err, audit.ErrRetiredKey)
		report, err := audit.Verify(bytes.NewReader(stored), verifier.WithRetiredKeys(), nil)
		require.NoError(t, err)
		require.NoError(t, audit.ConfirmPrefix(report.Head, newerPath, verifier))
		report.TrailHash[0] ^= 1
		require.ErrorContains(t, audit.ConfirmPrefix(report.Head, newerPath, verifier), "does not begin with")
	})
}

func TestRetirementDeletesTheExchangeKeyOfAnEarlierAlliance(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		// The alliance that 0.5.0 stored has already retired its founding keys.
		if len(a.listPaths(pki.OperatorName+"/key-history.json")) > 0 {
			require.Empty(t, a.listPaths("*/exchange.key"))
			return
		}
		a.startNodes(storageNames)
		operator := a.openClient(pki.OperatorName)
		a.waitUntil(func(t *assert.CollectT) { require.NoError(t, enrollment.RotateKeys(a.ctx, operator)) })
		for _, name := range storageNames {
			require.FileExists(t, a.getPath(name+"/exchange.key"))
		}
		require.NoError(t, enrollment.RetireKeys(a.ctx, operator, true))
		a.waitUntil(func(t *assert.CollectT) {
			for _, name := range append([]string{coordinatorName}, storageNames...) {
				require.NoFileExists(t, a.getPath(name+"/exchange.key"))
			}
		})
	})
}
