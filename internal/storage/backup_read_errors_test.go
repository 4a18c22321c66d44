package storage_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/admin/poolbackup"
)

// interruptedStore breaks each download of an object under prefix after size bytes, or fails to open it if size is 0.
type interruptedStore struct {
	objectstore.Store
	prefix string
	size   int64
}

func (s interruptedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	isInterrupted := strings.HasPrefix(name, s.prefix)
	if isInterrupted && s.size == 0 {
		return nil, errRefusedObject
	}
	object, err := s.Store.OpenObject(ctx, name)
	if err != nil || !isInterrupted {
		return object, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(object, s.size), iotest.ErrReader(io.ErrUnexpectedEOF)), object}, nil
}

func TestFailedReadOfABackupIsNoDamage(t *testing.T) {
	c, location := startCluster(t, 1), newBackupLocation(t)
	c.publishBatches(c.Storage[0], 1)
	c.createBackup(location)
	for _, prefix := range []string{"packs/pool", "ledgers/"} {
		for _, size := range []int64{0, 10, 100} {
			store := interruptedStore{location, prefix, size}
			report, err := poolbackup.Verify(t.Context(), store, c.Reader.Identity.PoolVerifier, t.TempDir(), nil)
			require.NoError(t, err)
			require.NotRegexp(t, "missing|corrupt|delete", fmt.Sprint(report.Problems))
			require.Contains(t, fmt.Sprint(report.Problems), "repeat the command")
			require.Empty(t, report.DamagedPacks)
		}
	}

	path := location.listPaths(t, "packs/pool")[0]
	flipByte(t, path, 1)
	require.Equal(t, []string{"packs/pool/" + filepath.Base(path)}, c.verifyBackup(location).DamagedPacks)
}
