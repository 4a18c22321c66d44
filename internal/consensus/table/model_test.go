package table

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/simulator"
)

func loadStoredModel(t *testing.T) *Model {
	encoded, err := os.ReadFile("testdata/version1.model")
	require.NoError(t, err)
	model, err := Load(testSchema, encoded)
	require.NoError(t, err)
	return model
}

// A pinned version's view must never change. If this fails, add a format version; do not edit the digest.
func TestStoredModelRendersTheSameBytes(t *testing.T) {
	rows, probabilities := loadStoredModel(t).Render(nil, [32]byte{7}, 20_001)
	hash := sha256.New()
	hash.Write(rows.Bytes())
	require.NoError(t, binary.Write(hash, binary.LittleEndian, probabilities))
	require.Equal(t, "56757200a122dae0a50494fb468dda42598364a9b72a40bb269399bf1824c445", fmt.Sprintf("%x", hash.Sum(nil)))
}

func TestLoadRefusesMismatchedModels(t *testing.T) {
	_, err := Load(simulator.LabSchema(), loadStoredModel(t).Marshal())
	require.ErrorContains(t, err, "another schema")
	for name, corrupt := range map[string]func(*storedModel){
		"output":     func(m *storedModel) { m.Outputs[0] = len(m.Network) },
		"intercepts": func(m *storedModel) { m.Intercepts = nil },
		"column":     func(m *storedModel) { m.Terms[0].Cells.Columns[0] = -1 },
		"table":      func(m *storedModel) { m.Network[4].Table = nil },
	} {
		model := loadStoredModel(t)
		corrupt(&model.stored)
		_, err := Load(testSchema, model.Marshal())
		require.Error(t, err, name)
	}
}
