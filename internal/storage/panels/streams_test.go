package panels_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// hijackableWriter passes connection to rpc.AcceptStream.
type hijackableWriter struct {
	http.ResponseWriter
	connection net.Conn
}

func (w hijackableWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.connection, bufio.NewReadWriter(bufio.NewReader(w.connection), bufio.NewWriter(w.connection)), nil
}

// The test calls ServeStream directly, because a router also closes the connection of a suspended member.
func TestStreamReauthorizesWithoutTheRouter(t *testing.T) {
	t.Parallel()
	site := protocol.Peer{Name: "site", Role: protocol.RoleSite}
	alliance := rpctest.StartAlliance(t, 1)
	var directory atomic.Pointer[protocol.Directory]
	rpc.Handle(alliance.Coordinators[0].Router, protocol.GetDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return *directory.Load(), nil
		})
	client, err := rpc.OpenClient(filepath.Join(filepath.Dir(alliance.Operator.Identity.Directory), "storage-1"))
	require.NoError(t, err)
	defer client.Close()
	members := membership.NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	setSuspension := func(isSuspended bool) {
		member := protocol.Member{IsSuspended: isSuspended}
		member.Name, member.Role = site.Name, site.Role
		revision := members.GetSnapshot().Revision + 1
		directory.Store(&protocol.Directory{Revision: revision, Members: []protocol.Member{member}})
		_, err := rpc.RetryTransient(
			t.Context(),
			func(ctx context.Context) (any, error) { return nil, members.Refresh(ctx) },
		)
		require.NoError(t, err)
	}
	setSuspension(false)

	runner := panels.NewRunner(client, members, client.Identity.GetExchangeKey())
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, protocol.ScoreStream.Path, nil)
	request.Header.Set("Upgrade", "cirrus-stream")
	request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}}
	siteConnection, nodeConnection := net.Pipe()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer func() { assert.NoError(t, siteConnection.Close()) }()
	tasks.Go(func() {
		assert.NoError(t, runner.ServeStream(hijackableWriter{httptest.NewRecorder(), nodeConnection}, request, site))
	})
	ping := codec.Marshal(protocol.ScoreFrame{})
	pingFrame := append(binary.BigEndian.AppendUint32(nil, uint32(len(ping))), ping...)
	// exchangePings resets the node's silence timeout, and reads one frame.
	exchangePings := func() error {
		if _, err := siteConnection.Write(pingFrame); err != nil {
			return err
		}
		var size uint32
		if err := binary.Read(siteConnection, binary.BigEndian, &size); err != nil {
			return err
		}
		_, err := io.CopyN(io.Discard, siteConnection, int64(size))
		return err
	}
	require.NoError(t, exchangePings())

	setSuspension(true)
	// net.Pipe is unbuffered, so at most one unread frame was authorized before the suspension.
	_ = exchangePings()
	require.Error(t, exchangePings(), "the node sent a second frame to a suspended site")
}
