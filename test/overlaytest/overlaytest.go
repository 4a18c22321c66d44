// Package overlaytest lets a test compile edited source files through 'go build -overlay', so
// that the source tree never holds a planted bug or a hook.
package overlaytest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// EditSource returns the file at path, with its only occurrence of original replaced.
func EditSource(t *testing.T, path, original, replacement string) string {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original), "occurrences of %q in %s", original, path)
	return strings.Replace(string(source), original, replacement, 1)
}

// WriteOverlay returns the value of -overlay that replaces or adds the file at each path of sources.
func WriteOverlay(t *testing.T, sources map[string]string) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for path, source := range sources {
		path, err := filepath.Abs(path)
		require.NoError(t, err)
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
