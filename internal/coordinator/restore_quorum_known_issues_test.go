package coordinator_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// runTCPProxy forwards the connections of listenAddress to targetAddress until the test ends.
func runTCPProxy(t *testing.T, listenAddress, targetAddress string) {
	listener, err := net.Listen("tcp", listenAddress)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // Either side may close first.
		_ = destination.Close()
	}
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			outgoing, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = incoming.Close()
				continue
			}
			go copyStream(outgoing, incoming)
			go copyStream(incoming, outgoing)
		}
	}()
}

// See journal/bugs/recovery/removed-nodes-form-a-restore-quorum.md.
func TestRemovedNodeAtTheAddressOfItsReplacementFormsNoRestoreQuorum(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	var backup io.Reader
	stopFunctions[0]()
	t.Run("replacement", func(t *testing.T) { // The subtest's cleanup stops the new node.
		scoped := &exchange{Cluster: e.Cluster, t: t}
		scoped.replaceSoleStorageNode()
		backup = e.downloadBackup()
		e.setSuspension(e.auditor.Identity.Name, true)
		scoped.waitForReplacementArchive()
	})
	e.loseAndRestore(backup)
	e.runStorageNodeAt(0)
	fetchDirectory := func() error {
		address := e.Coordinators[0].Address
		_, err := rpc.Call(t.Context(), e.auditor, address, protocol.GetDirectory, protocol.DirectoryRequest{})
		return err
	}
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "storage node replacement")
	require.Error(t, fetchDirectory())

	runTCPProxy(t, e.OpenClient("replacement").Identity.Address, e.StorageNodes[0].Address)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isServed := false
	for !isServed && rpc.Sleep(ctx, 10*time.Millisecond) == nil {
		isServed = fetchDirectory() == nil
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.False(t, isServed, "the restore serves a member that the replacement's archive suspends")
	})
}
