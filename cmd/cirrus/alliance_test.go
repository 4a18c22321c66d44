package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

func TestBackupStartsAgainAfterAStall(t *testing.T) {
	slowtest.SkipIfShort(t)
	var backup bytes.Buffer
	require.NoError(t, ledgerbackup.DownloadBackup(t.Context(), coordinatortest.Start(t, 1, 1).OperatorClient, &backup))
	alliance := rpctest.StartAlliance(t, 1)
	leader := alliance.Coordinators[0]
	rpc.Handle(leader.Router, protocol.GetCoordinators,
		func(context.Context, protocol.Peer, protocol.Empty) (group protocol.Coordinators, _ error) {
			group.Leader.Address = leader.Address
			return group, nil
		})
	var requestCount atomic.Int32
	serve := func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		if requestCount.Add(1) > 1 {
			_, err := writer.Write(backup.Bytes())
			return err
		}
		_, _ = writer.Write(backup.Bytes()[:backup.Len()/2])
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
		return nil
	}
	leader.Router.HandleRoute(http.MethodGet, protocol.BackupRoute, serve)

	path := filepath.Join(t.TempDir(), "ledger.backup")
	require.NoError(t, writeBackup(t.Context(), alliance.Operator, path))
	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, backup.Bytes(), written)
}

// prepareDelayedChange returns a function that sends change with the order revision of the time of this call.
func prepareDelayedChange(t *testing.T, c *coordinatortest.Cluster, change protocol.StorageChange) func() error {
	order := protocol.RequestOrder{RequestID: "delayed"}
	sendChange := func() error {
		header := http.Header{protocol.OrderHeader: {rpc.EncodeHeader(order)}}
		body := bytes.NewReader(codec.Marshal(change))
		response, err := c.OperatorClient.Send(
			t.Context(), http.MethodPost, c.Coordinators[0].Address, protocol.ChangeStorageNodes.Path, header, body)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	err := sendChange()
	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err), "%v", err)
	order.Revision = protocol.ConvertError(err).OrderRevision
	return sendChange
}

func TestRefusedRemoveNodeEndsADelayedAddNode(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	added := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	require.False(t, c.GetDirectory().HasStorageNode(added.Name))
	sendAddition := prepareDelayedChange(t, c, protocol.StorageChange{Add: []protocol.Node{added}})

	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{
		"alliance", "remove-node", "--profile", c.GetProfileDirectory(c.Operator), "--name", added.Name,
	})
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "is not a node")

	err := sendAddition()
	isMember := c.GetDirectory().HasStorageNode(added.Name)
	require.False(t, isMember, "the delayed attempt returned the error %v", err)
}

func TestRefusedAddNodeEndsADelayedRemoveNode(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	node := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	addition := protocol.StorageChange{Add: []protocol.Node{node}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, addition)
	sendRemoval := prepareDelayedChange(t, c, protocol.StorageChange{Remove: []string{node.Name}})

	profile := profilestore.Profile{
		Peer:    protocol.Peer{Name: node.Name, Role: protocol.RoleStorage},
		Address: "127.0.0.1:2",
	}
	require.ErrorContains(
		t,
		operator.AddNode(t.Context(), c.OperatorClient, profile, operator.Placement{}, t.TempDir()),
		"is already the name",
	)

	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(sendRemoval()))
	require.Contains(t, c.GetDirectory().GetTargetNodes(), node)
}

func TestInitChecksTheZones(t *testing.T) {
	// Each letter is the zone of one node, and a space stands for none.
	for _, test := range []struct{ coordinators, storageNodes, flag, expectedMessage string }{
		{coordinators: "aabbc", storageNodes: "abc"},
		{coordinators: "aab", storageNodes: "aab"},
		{coordinators: "aab", storageNodes: "abc", expectedMessage: "zone a, with 2 of 3 coordinator nodes"},
		{coordinators: "abc", storageNodes: "abcc", expectedMessage: "zone c, with 2 of 4 storage nodes"},
		{coordinators: "abc", storageNodes: "abcc", flag: "--allow-unbalanced-zones"},
		{coordinators: "abc", storageNodes: "abc ", expectedMessage: "6 of 7 nodes have a zone"},
		{coordinators: "abc", storageNodes: "ab/", expectedMessage: "zone"},
	} {
		directory := filepath.Join(t.TempDir(), "alliance")
		arguments := append([]string{"alliance", "init", "--dir", directory}, strings.Fields(test.flag)...)
		for role, zones := range map[string]string{"coordinator": test.coordinators, "storage": test.storageNodes} {
			for index, zone := range zones {
				arguments = append(
					arguments,
					"--"+role,
					strings.TrimLeft(fmt.Sprintf("%c=%s.invalid:%d", zone, role, index+1), " ="),
				)
			}
		}
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(arguments)
		if err := root.ExecuteContext(t.Context()); test.expectedMessage != "" {
			require.ErrorContains(t, err, test.expectedMessage)
			require.NoDirExists(t, directory)
			continue
		}
		profile, err := profilestore.Load(filepath.Join(directory, "coordinator-1"))
		require.NoError(t, err)
		require.Equal(t, test.storageNodes[2:3], profile.Genesis.Zones["storage-3"])
		require.Equal(t, "storage.invalid:3", profile.Genesis.StorageNodes[2].Address)
	}
}

func TestZonesOfARunningAllianceGuideItsGrowth(t *testing.T) {
	c := coordinatortest.Start(t, 1, 3)
	c.GetDirectory()
	require.ErrorContains(
		t,
		executeAllianceCommand(t, c, "set-zone", "--zone", "a", "--nodes", "operator"),
		"not a node",
	)
	for zone, names := range map[string]string{"a": "coordinator-1,storage-1", "b": "storage-2", "c": "storage-3"} {
		require.NoError(t, executeAllianceCommand(t, c, "set-zone", "--zone", zone, "--nodes", names))
	}
	report, err := health.Probe(t.Context(), c.OperatorClient, 0)
	require.NoError(t, err)
	require.Len(t, report.Zones, 3)
	require.Equal(t, health.ZoneTier{NodeCount: 1}, report.Zones[0].Coordinators)

	addNode := func(number int, flags ...string) error {
		return executeAllianceCommand(t, c, "add-node", append(flags, "--role", "storage", "--output", t.TempDir(),
			"--name", fmt.Sprint("storage-", number), "--address", fmt.Sprint("127.0.0.1:", number))...)
	}
	require.ErrorContains(t, addNode(4), "give this node's with --zone")
	require.ErrorContains(t, addNode(4, "--zone", "a"), "2 of 4 storage nodes")
	require.False(t, c.GetDirectory().HasStorageNode("storage-4"))
	require.NoError(t, addNode(4, "--zone", "a", "--allow-unbalanced-zones"))
	require.NoError(t, addNode(5, "--zone", "b"))
	require.Equal(t, "b", c.GetDirectory().Zones["storage-5"])

	require.NoError(t, executeAllianceCommand(t, c, "set-zone", "--zone", "", "--nodes", "storage-5"))
	require.NotContains(t, c.GetDirectory().Zones, "storage-5")
}

// An unset shell variable must not widen a recall, which cannot be undone.
func TestRecallRefusesAnEmptySelector(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	for emptyFlag, selector := range map[string]string{"--release-id": "--table=labs", "--table": "--all"} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{
			"alliance", "recall", "--profile", c.GetProfileDirectory(c.Operator), "--site=site-1", "--reason=test",
			selector, emptyFlag, "",
		})
		require.ErrorContains(t, root.ExecuteContext(t.Context()), emptyFlag+" is empty")
	}
}

func TestRefusedRecallOfAGeneratorEndsADelayedAttempt(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	added := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	require.False(t, c.GetDirectory().HasStorageNode(added.Name))
	sendAddition := prepareDelayedChange(t, c, protocol.StorageChange{Add: []protocol.Node{added}})

	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{
		"alliance", "recall", "--profile", c.GetProfileDirectory(c.Operator),
		"--site", "unknown", "--generator", "abcdef012345", "--reason", "poison",
	})
	err := root.ExecuteContext(t.Context())
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err), "%v", err)

	err = sendAddition()
	isMember := c.GetDirectory().HasStorageNode(added.Name)
	require.False(t, isMember, "the delayed attempt returned the error %v", err)
}
