package table

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/test/knownissue"
)

func TestTwoSwappedClassesAmongManyFail(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 23)
	for _, classCount := range []int{16, 20} {
		reference := fitReferenceToRows(t, drawDischarges(classCount, 12_000, 0))
		rows := drawDischarges(classCount, batch.DefaultRowCount, 1)
		require.NotContains(t, screenBatch(t, reference, rows), "label_signal", "%d classes", classCount)
		for row, label := range rows.Labels() {
			if label < 2 {
				rows.Labels()[row] = 1 - label
			}
		}
		failedChecks := screenBatch(t, reference, rows)
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, failedChecks, "label_signal") })
	}
}
