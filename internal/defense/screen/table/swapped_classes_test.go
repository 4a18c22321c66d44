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
		require.Contains(t, screenBatch(t, reference, rows), "label_signal", "%d classes", classCount)
	}
}

func TestClassesWithoutSignalAreNotSwapped(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 24)
	reference := fitReferenceToRows(t, drawDischarges(16, 12_000, 0))
	rows := drawDischarges(16, batch.DefaultRowCount, 1)
	// A generator that cannot tell two classes apart gives both the same rows.
	for row, label := range rows.Labels() {
		if label == 1 || label == 2 {
			rows.Labels()[row] = byte(1 + row%2)
		}
	}
	require.NotContains(t, screenBatch(t, reference, rows), "label_signal")
}

func TestThreeRotatedClassesAmongManyFail(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 25)
	reference := fitReferenceToRows(t, drawDischarges(16, 12_000, 0))
	rows := drawDischarges(16, batch.DefaultRowCount, 1)
	for row, label := range rows.Labels() {
		if label < 3 {
			rows.Labels()[row] = (label + 1) % 3
		}
	}
	require.Contains(t, screenBatch(t, reference, rows), "label_signal")
}

func TestTwoSwappedRareClassesFail(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 26)
	reference := fitReferenceToRows(t, drawDischarges(16, 12_000, 0))
	rows := drawDischarges(16, batch.DefaultRowCount, 1)
	// Each class has under 1% of the rows.
	for row, label := range rows.Labels() {
		if label == 7 || label == 8 {
			rows.Labels()[row] = 7 + 8 - label
		}
	}
	failedChecks := screenBatch(t, reference, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, failedChecks, "label_signal") })
}
