package coordinator_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestCoordinatorCopiesItsDirectoryWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	node := cluster.OpenClient(cluster.StorageNodes[0].Name)
	address := cluster.Coordinators[0].Address
	cluster.JoinMember("reader", protocol.RoleReader)
	expected := cluster.GetDirectory()
	copyDirectory := func(knownRevision uint64) (protocol.Directory, error) {
		return rpc.Call(
			t.Context(),
			node,
			address,
			protocol.CopyDirectory,
			protocol.DirectoryRequest{KnownRevision: knownRevision},
		)
	}
	require.Eventually(t, func() bool {
		actual, _ := copyDirectory(0)
		return actual.Revision == expected.Revision
	}, time.Minute, 10*time.Millisecond)
	cluster.StopCoordinator(1)
	cluster.StopCoordinator(2)

	actual, err := copyDirectory(expected.Revision - 1)
	require.NoError(t, err)
	require.Equal(t, *expected, actual)
	actual, err = copyDirectory(expected.Revision)
	require.NoError(t, err)
	require.Zero(t, actual)
}

func TestLeaderSignsTheDirectory(t *testing.T) {
	e := startExchange(t, 1, 7)
	identity := e.OperatorClient.Identity
	require.NoError(t, identity.VerifyDirectory(e.GetDirectory()))
	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
	require.NoError(t, identity.VerifyDirectory(e.GetDirectory()))
	require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
	require.NoError(t, identity.VerifyDirectory(e.GetDirectory()))
}

func TestDirectoryOmitsWhatTheCallerDoesNotNeed(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	site := cluster.JoinMember("site", protocol.RoleSite)
	known, err := site.GetSiteDirectory(t.Context())
	require.NoError(t, err)
	full := cluster.GetDirectory()
	require.Equal(t, full.SelectSiteFields(), *known)
	siteRequest := protocol.DirectoryRequest{
		KnownRevision: known.Revision, SelectsSiteFields: true, KnownSiteDigest: known.ComputeSiteDigest(),
	}
	nodeRequest := protocol.DirectoryRequest{
		KnownRevision: full.Revision, KnownMembersDigest: protocol.EncodeMembers(full.Members).Digest,
	}
	node := cluster.OpenClient(cluster.StorageNodes[0].Name)

	cluster.AddTable(simulator.LabSchema())
	changed := coordinatortest.Call(t, node, protocol.GetDirectory, nodeRequest)
	require.Nil(t, changed.Members)
	changed.Members = full.Members
	require.NoError(t, node.Identity.VerifyDirectory(&changed))
	*known = coordinatortest.Call(t, site, protocol.GetDirectory, siteRequest)
	require.Equal(t, changed.SelectSiteFields(), *known)

	cluster.JoinMember("reader", protocol.RoleReader)
	require.Len(t, coordinatortest.Call(t, node, protocol.GetDirectory, nodeRequest).Members, len(full.Members)+1)
	siteRequest.KnownRevision, siteRequest.KnownSiteDigest = known.Revision, known.ComputeSiteDigest()
	require.Equal(t, protocol.Directory{Revision: known.Revision},
		coordinatortest.Call(t, site, protocol.GetDirectory, siteRequest))
}

// A node verifies the directory that it decoded, so decoding must lose nothing, such as an empty list.
func TestDirectoryKeepsItsDigestWhenDecoded(t *testing.T) {
	for seed := range uint64(3) {
		workload, store := ledgertest.NewSignedWorkload(seed, 12), kv.NewMemory()
		workload.Initialize(store)
		for range 200 {
			workload.Apply(store, workload.NextCommand(store))
			var decoded protocol.Directory
			directory := ledger.GetDirectory(store)
			require.NoError(t, codec.Unmarshal(codec.Marshal(directory), &decoded))
			require.Equal(t, directory.ComputeDigest(), decoded.ComputeDigest())
			encoded := protocol.EncodedDirectory{
				Directory: *directory,
				Members:   protocol.EncodeMembers(directory.Members),
			}
			require.Equal(t, codec.Marshal(directory), codec.Marshal(encoded))
			expectedJSON, _ := json.Marshal(directory)
			actualJSON, _ := json.Marshal(encoded)
			require.JSONEq(t, string(expectedJSON), string(actualJSON))
		}
	}
}
