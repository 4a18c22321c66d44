package bridge

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestVersionOpensDespiteATableOfAnUnknownKind(t *testing.T) {
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	cluster := coordinatortest.StartWithConfig(t, config)
	labs := simulator.LabSchema()
	cluster.AddTable(labs)
	isLatest := false
	identity := cluster.OperatorClient.Identity
	openVersion := func(tables ...string) (versionDescription, error) {
		pool, err := client.Open(identity.Directory)
		require.NoError(t, err)
		defer pool.Close()
		_, err = pool.ListTables(t.Context())
		require.NoError(t, err)
		return new(handler).openVersion(t.Context(), &request{pool: pool, IsLatest: isLatest, Tables: tables})
	}
	_, err := openVersion()
	require.NoError(t, err)

	// Only a later release can add such a table, so the profile gets a newer directory that lists it.
	directory := cluster.GetDirectory()
	directory.Revision += 1000
	directory.Tables = append(directory.Tables, protocol.Table{Name: "notes", Schema: `{name: notes, kind: text,
		one_row_per_patient: true, label: y, columns: [
			{name: x, type: category, values: [a, b]}, {name: y, type: category, values: [n, y]}]}`})
	document, err := json.Marshal(map[string]any{"format_version": 1, "directory": directory})
	require.NoError(t, err)
	statePaths, err := filepath.Glob(filepath.Join(identity.Directory, "*.state.json"))
	require.NoError(t, err)
	require.Len(t, statePaths, 1)
	require.NoError(t, os.WriteFile(statePaths[0], document, 0o600))

	for _, isLatest = range []bool{false, true} {
		description, err := openVersion()
		require.NoError(t, err)
		require.Equal(t, []string{labs.Name}, slices.Collect(maps.Keys(description.Schemas)))
		require.Contains(t, description.UnsupportedTables["notes"], "upgrade")
		_, err = openVersion("notes")
		require.ErrorIs(t, err, client.ErrUnsupportedSchema)
	}
}
