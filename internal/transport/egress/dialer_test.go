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

	"github.com/stretchr/testify/require"
)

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
