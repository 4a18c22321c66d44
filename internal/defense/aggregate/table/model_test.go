package table

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
)

func loadStoredModel(t *testing.T, version int) *Model {
	encoded, err := os.ReadFile(fmt.Sprintf("testdata/version%d.model", version))
	require.NoError(t, err)
	model, err := Load(testSchema, encoded)
	require.NoError(t, err)
	require.Equal(t, encoded, model.Marshal())
	return model
}

// A pinned version's view must never change. If this fails, add a format version; do not edit the digest.
func TestStoredModelsRenderTheSameBytes(t *testing.T) {
	for version, expected := range map[int]string{
		1: "56757200a122dae0a50494fb468dda42598364a9b72a40bb269399bf1824c445",
		2: "e47f56a714abbe7aa8cd06c1f1bd2078fe2fec6cd3a5115f3bc8513afd322dbb",
		3: "35b8ada562f7f82e6dc8b7e2a2df54baa27af94d47465dad34381681103a3565",
	} {
		rows, probabilities := loadStoredModel(t, version).Render(nil, [32]byte{7}, 20_001)
		hash := sha256.New()
		hash.Write(rows.Bytes())
		require.NoError(t, binary.Write(hash, binary.LittleEndian, probabilities))
		require.Equal(t, expected, fmt.Sprintf("%x", hash.Sum(nil)), "version %d", version)
	}
}

func TestLoadRefusesMismatchedModels(t *testing.T) {
	_, err := Load(simulator.LabSchema(), loadStoredModel(t, 2).Marshal())
	require.ErrorContains(t, err, "another schema")
	_, err = Load(testSchema, codec.Format{Name: modelFormat.Name, Version: 5}.Marshal(loadStoredModel(t, 2).stored))
	require.ErrorContains(t, err, "version 5")
	for name, test := range map[string]struct {
		version int
		corrupt func(*storedModel)
	}{
		"output":     {1, func(m *storedModel) { m.Outputs[0] = len(m.Network) }},
		"intercepts": {1, func(m *storedModel) { m.Intercepts = nil }},
		"column":     {1, func(m *storedModel) { m.Terms[0].Cells.Columns[0] = -1 }},
		"table":      {1, func(m *storedModel) { m.Network[4].Table = nil }},
		"labels":     {2, func(m *storedModel) { m.Labels = nil }},
		"chain":      {3, func(m *storedModel) { m.Chain.Steps = m.Chain.Steps[1:] }},
		"logits":     {2, func(m *storedModel) { m.Labels.Logits = m.Labels.Logits[1:] }},
	} {
		model := loadStoredModel(t, test.version)
		test.corrupt(&model.stored)
		_, err := Load(testSchema, model.Marshal())
		require.Error(t, err, name)
	}
}

func TestAllowedClassesKeepTheirOdds(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: visit, columns: [
		{name: died, type: category, values: ["no", "yes"]}, {name: visit, type: category, values: [none, a, b]}],
		constraints: ["died = 'no' OR visit <> 'a'"]}`)
	const pairCount = 10_000
	columns := [][]byte{slices.Repeat([]byte{0, 1}, pairCount), make([]byte, 2*pairCount)}
	probabilities := slices.Repeat([]float32{0.5, 0.25, 0.25}, 2*pairCount)
	filter := newLevelFilter(tableSchema, 1, 2*pairCount)
	drawAllowedLevels(columns, filter, probabilities, newOutcomeRandom([32]byte{}, 1))
	expected := []float32{0.5, 0.25, 0.25, 2.0 / 3, 0, 1.0 / 3}
	require.Equal(t, slices.Repeat(expected, pairCount), probabilities)
	shares := make([]float32, len(expected))
	for row, died := range columns[0] {
		shares[3*died+columns[1][row]] += 1.0 / pairCount
	}
	require.InDeltaSlice(t, expected, shares, 0.02)
}

func TestLevelFilterIsExactUntilItsTrialsRunOut(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, outcomes: [a, b, c], columns: [
		{name: x, type: integer, min: 0, max: 9}, {name: a, type: integer, min: 0, max: 9},
		{name: b, type: integer, min: 0, max: 9}, {name: c, type: integer, min: 0, max: 9}],
		constraints: ["b > a", "c > b", "c <= x"]}`)
	xs := []byte{7, 0, 7, 9, 2, 0, 4}
	columns := [][]byte{xs, make([]byte, len(xs)), nil, nil}
	filter := newLevelFilter(tableSchema, 1, len(xs))
	for level := range 10 {
		for row, isAllowed := range filter.checkLevel(0, columns, len(xs), level) {
			require.Equal(t, level+2 <= int(xs[row]), isAllowed, "x = %d, a = %d", xs[row], level)
		}
	}
	filter = newLevelFilter(tableSchema, 1, len(xs))
	filter.remainingTrialCount = 10
	require.NotContains(t, filter.checkLevel(0, columns, len(xs), 8), false)
}
