package ingest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestNewGeneratorIDsDoNotKeepTheWindowEmpty(t *testing.T) {
	cache := newInspectionCache(fetchUnliftedSite)
	rows := batch.New(simulator.LabSchema(), 100)
	var inspectors []screen.Inspector
	for index := range byte(50) {
		manifest := &protocol.Manifest{
			Site:          "site",
			Table:         "labs",
			GeneratorID:   digest.Digest{index},
			ContentDigest: digest.Digest{index},
		}
		cache.inspectBatch(manifest, rows)
		for _, site := range cache.sites {
			if inspector, _ := site.assignInspector(
				manifest.GeneratorID,
				rows.Schema,
			); !slices.Contains(
				inspectors,
				inspector,
			) {
				inspectors = append(inspectors, inspector)
			}
		}
	}
	require.Equal(t, maxInspectorCount+1, len(inspectors))
}

// countingInspector reports its number of commits as its only statistic.
type countingInspector struct{ commitCount float64 }

func (i *countingInspector) Inspect(*batch.Batch) check.Statistics {
	return check.Statistics{i.commitCount}
}

func (i *countingInspector) Commit(*batch.Batch, check.Statistics, []float64) { i.commitCount++ }

func TestRetriedUploadSeesTheCurrentWindowAndCommitsOnce(t *testing.T) {
	cache := newInspectionCache(fetchUnliftedSite)
	rows := batch.New(simulator.LabSchema(), 100)
	inspectContent := func(index byte) inspection {
		return cache.inspectBatch(
			&protocol.Manifest{Site: "site", Table: "labs", ContentDigest: digest.Digest{index}},
			rows,
		)
	}
	inspectContent(0)
	cache.sites[[2]string{"site", "labs"}].inspectors.Add(digest.Digest{}, new(countingInspector))

	inspectContent(1) // An abandoned upload.
	for _, expected := range []float64{0, 1} {
		inspected := inspectContent(2)
		require.Equal(t, check.Statistics{expected}, inspected.statistics)
		inspected.commit(nil)
	}
	require.Equal(t, check.Statistics{1}, inspectContent(1).statistics)
}

func TestCalibrationBatchDoesNotAdvanceTheWindow(t *testing.T) {
	cache := newInspectionCache(fetchUnliftedSite)
	rows := batch.New(simulator.LabSchema(), 100)
	inspector := new(countingInspector)
	manifest := &protocol.Manifest{Site: "site", Table: "labs", IsCalibration: true}
	cache.inspectBatch(manifest, rows)
	cache.sites[[2]string{"site", "labs"}].inspectors.Add(digest.Digest{}, inspector)

	cache.inspectBatch(manifest, rows).commit(nil)
	require.Zero(t, inspector.commitCount)
}

func TestInspectionFollowsTheClusterVersion(t *testing.T) {
	rows := batch.New(windowSchema, batch.DefaultRowCount)
	// A value in half of the rows decides the label, which only cluster version 6 lists as an effect.
	for row := range rows.RowCount / 2 {
		rows.Columns[0][row], rows.Labels()[row] = rows.Schema.Columns[0].MissingCode(), 1
	}
	cache := newInspectionCache(fetchUnliftedSite)
	for _, hasVersion5Rules := range []bool{true, false} {
		cache.hasVersion5Rules = func() bool { return hasVersion5Rules }
		inspected := cache.inspectBatch(&protocol.Manifest{IsCalibration: true}, rows)
		require.Equal(t, hasVersion5Rules, len(inspected.effects) == 0)
	}
}
