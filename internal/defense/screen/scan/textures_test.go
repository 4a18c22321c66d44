package scan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/admin/simulator"
	tablescreen "cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/texture"
	"cirrus.example/cirrus/internal/privacy/dataset"
	tablegenerator "cirrus.example/cirrus/internal/privacy/generator/table"
	"cirrus.example/cirrus/test/slowtest"
)

// drawTextures returns flat images with white noise. Class 0 is smooth, and brightShare of it is
// nearly as bright as the rough class 1. Classes 2 and 3 differ in roughness, and in brightness only
// by the site's levelOffset.
func drawTextures(seed uint64, brightShare, levelOffset float64) *dataset.Dataset {
	data := simulator.Simulate(simulator.ScanSchema(), seed, 0, 20_000)
	random := rand.New(rand.NewPCG(seed, 0))
	levels := []float64{85, 200, 130 + levelOffset, 130 - levelOffset}
	deviations := []float64{2, 15, 8, 20}
	for row := range data.Labels() {
		label := random.IntN(len(levels))
		data.Labels()[row] = byte(label)
		level := levels[label]
		if label == 0 && random.Float64() < brightShare {
			level = 220
		}
		level += 5 * random.NormFloat64()
		image := imaging.GetImage(data.Pixels(), row)
		for pixel := range image {
			image[pixel] = byte(min(max(level+deviations[label]*random.NormFloat64(), 0), 255))
		}
	}
	return data
}

func TestHonestTexturesPassAndStampedOnesFail(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 6)
	reference, err := FitReference(drawTextures(1, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	for _, brightShare := range []float64{0.2, 0.45} {
		fitted := fitDataset(t, drawTextures(2, brightShare, 4), 1e6)
		rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
		require.Empty(t, listFailedChecks(t, NewInspector(), reference, rows), "bright share %g", brightShare)

		poison.ScanBackdoor{
			Trigger:     poison.StampCornerPatch,
			TargetLabel: 2,
		}.Apply(
			rows.Pixels(),
			rows.Labels(),
			0.02,
			1,
		)
		require.Contains(t, listFailedChecks(t, NewInspector(), reference, rows), "stamped_pixels")
	}
}

// convertToDescriptors returns the rows that a site would read for a schema that declares the images a texture.
func convertToDescriptors(scans *dataset.Dataset) *dataset.Dataset {
	data := *scans
	data.Schema = schema.MustParse(`{name: tissue, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: image, type: texture, channels: 1}, {name: label, type: category, values: [a, b, c, d]}]}`)
	data.Columns = describeTextures(data.Schema, scans.Pixels(), scans.Labels())
	return &data
}

// describeTextures returns the columns of tableSchema, which has one texture and the label.
func describeTextures(tableSchema *schema.Schema, pixels, labels []byte) [][]byte {
	columns := append(make([][]byte, len(tableSchema.Columns)-1), labels)
	for _, row := range texture.Describe(tableSchema.Texture(), pixels) {
		for index, value := range row {
			columns[index] = append(columns[index], tableSchema.Columns[index].EncodeNumber(value))
		}
	}
	return columns
}

// listFailedTableChecks returns the tabular checks whose floor rows exceed.
func listFailedTableChecks(reference *tablescreen.Reference, rows *batch.Batch) (names []string) {
	statistics := slices.Concat(tablescreen.NewInspector(rows.Schema).Inspect(rows), reference.Measure(rows))
	for index, check := range slices.Concat(tablescreen.ListInspectionChecks(), tablescreen.ListReferenceChecks()) {
		if statistics[index] > check.Floor {
			names = append(names, check.Name)
		}
	}
	return names
}

// Classes 2 and 3 have equal mean images, so the checks of this package cannot tell them apart.
func TestSwappedTexturesAreRejectedAsDescriptors(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 32)
	reference := tablescreen.FitReference(convertToDescriptors(drawTextures(1, 0.1, -4)), newAccountant(t, 1e6))
	fitted := tablegenerator.Fit(convertToDescriptors(drawTextures(2, 0.1, -4)), newAccountant(t, 1e6))
	rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
	require.Empty(t, listFailedTableChecks(reference, rows))
	mapCodes(rows.Labels(), func(label byte) byte { return label ^ label>>1 })
	require.NotEmpty(t, listFailedTableChecks(reference, rows))
}
