package egress

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseDiscardsTheSendBuffer(t *testing.T) {
	for _, closer := range []string{"guard", "connection"} {
		t.Run(closer, func(t *testing.T) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer func() { require.NoError(t, listener.Close()) }()
			guard, err := StartGuard(t.TempDir(), ModeEgressStopped)
			require.NoError(t, err)
			defer guard.Close()
			dial := guard.WrapDialer(new(net.Dialer).DialContext)
			connection, err := dial(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			peer, err := listener.Accept()
			require.NoError(t, err)
			defer func() { require.NoError(t, peer.Close()) }()

			// The peer reads nothing, so a write times out once the buffers are full.
			writtenCount, content := 0, make([]byte, 1<<20)
			for err == nil || writtenCount == 0 {
				require.NoError(t, connection.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
				var count int
				count, err = connection.Write(content)
				writtenCount += count
			}
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			if closer == "connection" {
				require.NoError(t, connection.Close())
			}
			guard.Close()

			receivedCount, err := io.Copy(io.Discard, peer)
			require.Less(t, int(receivedCount), writtenCount)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		})
	}
}

func TestSiteDialerFollowsTheMode(t *testing.T) {
	for name, hasLockFile := range map[string]bool{"with a lock file": true, "without a lock file": false} {
		t.Run(name, func(t *testing.T) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer func() { require.NoError(t, listener.Close()) }()
			directory := t.TempDir()
			if !hasLockFile {
				// Unlike a read-only directory, this prevents the file's creation by root too.
				lockPath := newModeLock(directory, ModeEgressStopped).Path()
				require.NoError(t, os.Symlink(filepath.Join(directory, "missing", "lock"), lockPath))
			}
			dial := NewSiteDialer(directory, new(net.Dialer).DialContext)
			_, err = dial(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			peer, err := listener.Accept()
			require.NoError(t, err)
			defer func() { require.NoError(t, peer.Close()) }()

			require.NoError(t, SaveMode(directory, ModeEgressStopped))
			_, err = io.Copy(io.Discard, peer)
			require.ErrorIs(t, err, syscall.ECONNRESET)
			_, err = dial(t.Context(), "tcp", listener.Addr().String())
			require.ErrorIs(t, err, ErrEgressStopped)

			require.NoError(t, SaveMode(directory, ModePaused))
			connection, err := dial(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			require.NoError(t, connection.Close())
			if hasLockFile {
				require.NoError(t, WaitForGuards(t.Context(), directory, ModeEgressStopped))
			}
		})
	}
}

func TestSiteDialerRefusesAMissingDirectory(t *testing.T) {
	dial := NewSiteDialer(filepath.Join(t.TempDir(), "moved"), func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the dialer was called")
	})
	_, err := dial(t.Context(), "tcp", "")
	require.ErrorIs(t, err, os.ErrNotExist)
}
