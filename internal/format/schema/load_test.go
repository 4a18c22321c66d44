package schema

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadWithCategory(t *testing.T, category string) (*Schema, error) {
	path := filepath.Join(t.TempDir(), "schema.yaml")
	require.NoError(
		t,
		os.WriteFile(path, []byte(`{name: scans, kind: scan, one_row_per_patient: true, label: y, columns: [
  {name: image, type: image, height: 28, width: 28}, {name: y, type: category, values: [a, "`+category+`"]}]}`), 0o600),
	)
	return Load(path)
}

func TestLoadRefusesSchemaThatRegistrationWouldAlter(t *testing.T) {
	for _, character := range []string{"0085", "007F", "009C", "FFFE"} {
		_, err := loadWithCategory(t, `other\u`+character+"unknown")
		require.ErrorContains(t, err, "U+"+character)
	}
	loaded, err := loadWithCategory(t, `\u2026\u2028\ufeff\t\u00a0\U0001F600`)
	require.NoError(t, err)
	require.Equal(t, loaded.Digest(), MustParse(string(loaded.Document())).Digest())
}

func TestLoadRefusesSchemaWithoutRoomForEncoding(t *testing.T) {
	small, err := loadWithCategory(t, "b")
	require.NoError(t, err)
	_, err = loadWithCategory(t, strings.Repeat("b", maxDocumentSize-len(small.Document())-5))
	require.ErrorContains(t, err, "when registered")
}
