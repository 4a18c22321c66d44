package training

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records"
)

// sharedImageOptions has a high epsilon, so that a few hundred patients pass the input check.
var sharedImageOptions = Options{GeneratorCost: budget.Budget{MicroEpsilon: 8e6, PicoDelta: 1000}}

// writeImageFiles writes 0.png and its successors to a new working directory.
func writeImageFiles(t *testing.T, fileCount int) {
	t.Chdir(t.TempDir())
	for index := range fileCount {
		writeImage(t, fmt.Sprint(index, ".png"), 10)
	}
}

func newScanRecord(patient, file int) exportRecord {
	return exportRecord{Patient: fmt.Sprint("P", patient), Encounter: "1", X: fmt.Sprint(file, ".png"), Label: "a"}
}

func listScanRecords(patientCount int, listFiles func(patient int) []int) (rows []exportRecord) {
	for patient := range patientCount {
		for _, file := range listFiles(patient) {
			rows = append(rows, newScanRecord(patient, file))
		}
	}
	return rows
}

func readManifest(t *testing.T, tableSchema *schema.Schema, rows []exportRecord) *records.Report {
	require.NoError(t, os.WriteFile("input.csv", encodeCSV(t, rows), 0o600))
	mapping := records.Mapping{Columns: map[string]records.ColumnMapping{"image": {Source: "x"}}}
	_, report, err := records.Read(tableSchema, "input.csv", records.Options{Mapping: mapping})
	require.NoError(t, err)
	return report
}

func scoreReport(report *records.Report) int {
	return scoreLosses(report.Losses, sharedImageOptions.newGate().Scale)
}

func requireLocalFailure(t *testing.T, report *records.Report, expectedText string) {
	findings := listLocalFindings(report)
	require.Len(t, findings, 1)
	require.True(t, findings[0].IsFailure)
	require.Contains(t, findings[0].Message, expectedText)
}

func TestSharedImageFileFailsSiteCheck(t *testing.T) {
	writeImageFiles(t, 1)
	absolutePath, err := filepath.Abs("0.png")
	require.NoError(t, err)
	require.NoError(t, os.Symlink("0.png", "link.png"))
	for _, path := range []string{"0.png", "./0.png", absolutePath, "link.png"} {
		report := readManifest(
			t,
			isolationScans,
			[]exportRecord{newScanRecord(0, 0), {Patient: "P1", X: path, Label: "a"}},
		)
		require.Equal(t, 2, report.RowCount)
		requireLocalFailure(t, report, "1 rows have the image of another patient, first at line 3")
	}
}

func TestSharedImageOfOnePatientOrADroppedRowPassesSiteCheck(t *testing.T) {
	writeImageFiles(t, 2)
	rows := []exportRecord{{Patient: "P2", X: "0.png"}, newScanRecord(0, 0), newScanRecord(1, 1), newScanRecord(0, 0)}
	require.Empty(t, listLocalFindings(readManifest(t, isolationScans, rows)))
}

func TestSharedImageOfAJoinedRowFailsSiteCheck(t *testing.T) {
	writeImageFiles(t, 1)
	content, err := os.ReadFile("0.png")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("input.csv", []byte("patient,visit,label\nP1,1,a\nP2,2,a\nP3,1,b\n"), 0o600))
	mapping := records.Mapping{Joins: []records.Join{{File: "scans.parquet", Key: "visit"}}}
	type joinedScan struct {
		Visit int64
		Image []byte
	}
	for _, image := range [][]byte{content, make([]byte, schema.ImageSize)} {
		scans := []joinedScan{{1, image}, {2, slices.Repeat([]byte{9}, schema.ImageSize)}}
		require.NoError(t, parquet.WriteFile("scans.parquet", scans))
		_, report, err := records.Read(isolationScans, "input.csv", records.Options{Mapping: mapping})
		require.NoError(t, err)
		requireLocalFailure(t, report, "1 rows have the image of another patient, first at line 4")
	}
}

func TestSharedImageWithoutPatientIDsIsReportedAsARepeatedLine(t *testing.T) {
	writeImageFiles(t, 2)
	tableSchema := schema.MustParse(`{name: t, kind: scan, one_row_per_patient: true, label: label,
		columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [a, b]}]}`)
	report := readManifest(
		t,
		tableSchema,
		[]exportRecord{newScanRecord(0, 0), newScanRecord(1, 1), newScanRecord(0, 0)},
	)
	requireLocalFailure(t, report, "remove the repeated lines")
}

func TestWidelySharedImagesAreRefused(t *testing.T) {
	const patientCount = 1000
	writeImageFiles(t, patientCount)
	for name, export := range map[string]struct {
		patientCount int
		listFiles    func(patient int) []int
		isRefused    bool
	}{
		"own files":              {patientCount, func(p int) []int { return []int{p, p} }, false},
		"also an absent file":    {patientCount, func(p int) []int { return []int{-1, p} }, false},
		"one file":               {patientCount, func(int) []int { return []int{0} }, true},
		"one file, few patients": {120, func(int) []int { return []int{0} }, true},
		"placeholder for 40%":    {patientCount, func(p int) []int { return []int{max(p, 400)} }, true},
		"shared second scan":     {patientCount, func(p int) []int { return []int{p, 0} }, true},
		"rounded names":          {patientCount, func(p int) []int { return []int{p / 10 * 10} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			score := scoreReport(
				readManifest(t, isolationScans, listScanRecords(export.patientCount, export.listFiles)),
			)
			require.Equal(t, export.isRefused, score > 0, "score %d", score)
		})
	}
}

func TestPatientWithSharedImagesChangesEachScoreByAtMostOne(t *testing.T) {
	const fileCount, patientCount = 30, 20
	writeImageFiles(t, fileCount)
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		usedFileCount := 1 + random.IntN(fileCount)
		drawFile := func() int { return random.IntN(usedFileCount+1) - 1 } // -1.png is absent.
		var rows []exportRecord
		for range random.IntN(40) {
			rows = append(rows, newScanRecord(random.IntN(patientCount), drawFile()))
		}
		neighbor := slices.Clone(rows)
		for range 1 + random.IntN(2*fileCount) {
			index := random.IntN(len(neighbor)+1) * random.IntN(2)
			neighbor = slices.Insert(neighbor, index, newScanRecord(patientCount, drawFile()))
		}
		losses, neighborLosses := readManifest(
			t,
			isolationScans,
			rows,
		).Losses, readManifest(
			t,
			isolationScans,
			neighbor,
		).Losses
		for _, scale := range []int{0, 71} {
			neighborLimits := listLimits(neighborLosses, scale)
			for index, limit := range listLimits(losses, scale) {
				require.InDelta(t, limit.score, neighborLimits[index].score, 1, "%s: %v", limit.message, neighbor)
			}
		}
	}
}
