package filestamp

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUpdateMissesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "file")
		writeFile := func(content string, age time.Duration) {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		}
		var stamp Stamp
		require.True(t, stamp.Update(path))
		require.False(t, stamp.Update(path))
		writeFile("a", time.Hour)
		require.True(t, stamp.Update(path))
		require.False(t, stamp.Update(path))

		writeFile("b", time.Hour)
		time.Sleep(maxAge)
		require.True(t, stamp.Update(path), "a restore can keep the size and the time")
		writeFile("c", 0)
		require.True(t, stamp.Update(path))
		writeFile("d", 0)
		require.True(t, stamp.Update(path), "two writes can have one time")
	})
}
