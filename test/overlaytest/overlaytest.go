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

// EditSource is ReplaceOnce for a test.
func EditSource(t *testing.T, path, original, replacement string) string {
	edited, err := ReplaceOnce(path, original, replacement)
	require.NoError(t, err)
	return edited
}

// ReplaceOnce returns the file at path, with its only occurrence of original replaced.
func ReplaceOnce(path, original, replacement string) (string, error) {
	source, err := os.ReadFile(path)
	if count := strings.Count(string(source), original); err == nil && count != 1 {
		err = fmt.Errorf("%s has %d occurrences of %q; expected 1", path, count, original)
	}
	return strings.Replace(string(source), original, replacement, 1), err
}

// WriteOverlay is WriteOverlayTo for a test.
func WriteOverlay(t *testing.T, sources map[string]string) string {
	overlayPath, err := WriteOverlayTo(t.TempDir(), sources)
	require.NoError(t, err)
	return overlayPath
}

// WriteOverlayTo returns the value of -overlay that replaces or adds the file at each path of sources.
func WriteOverlayTo(directory string, sources map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, source := range sources {
		path, err := filepath.Abs(path)
		if err != nil {
			return "", err
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
