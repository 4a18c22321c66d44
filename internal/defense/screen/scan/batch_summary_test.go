package scan

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/schema"
)

func TestSummaryScoresAsTheBatchDoes(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	reference := fitReference(t, simulator.ScanSchema(), 10_000, 1e6)
	rows := fitGenerator(t, 0).Sample([32]byte{}, 5000)
	for _, isShifted := range []bool{false, true} {
		if isShifted {
			mapCodes(rows.Labels(), func(label byte) byte { return (label + 1) % byte(rows.Schema.ClassCount()) })
		}
		expected := reference.Measure(rows)
		sameSample, err := reference.MeasureSummary(Summarize(rows, reference.secret, 1<<20))
		require.NoError(t, err)
		require.InDeltaSlice(t, expected, sameSample, 1e-3)
		otherSample, err := reference.MeasureSummary(Summarize(rows, [32]byte{1}, 1<<20))
		require.NoError(t, err)
		for index, check := range ListReferenceChecks(rows.Schema) {
			require.Equal(t, expected[index] > check.Floor, otherSample[index] > check.Floor, check.Name)
		}
		require.Equal(t, isShifted, otherSample[3] > ListReferenceChecks(rows.Schema)[3].Floor)
	}
	require.Nil(t, Summarize(rows, [32]byte{}, 100_000))
	rows.Schema = rows.Schema.ResolveEncoding(schema.EncodingCompact)
	_, err := reference.MeasureSummary(Summarize(rows, [32]byte{}, 1<<20))
	require.ErrorContains(t, err, "schema other than")
}

func FuzzMeasureSummary(f *testing.F) {
	reference := fitReference(f, simulator.ScanSchema(), 3000, 1e7)
	valid := Summarize(fitGenerator(f, 0).Sample([32]byte{}, 20), [32]byte{}, 1<<20)
	f.Add(uint32(0), []byte{})
	f.Add(uint32(len(valid)-3000), []byte("\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte) {
		summary := append([]byte(nil), valid...)
		copy(summary[int(offset)%len(summary):], patch)
		if statistics, err := reference.MeasureSummary(summary); err == nil {
			require.NoError(t, statistics.Validate(ListReferenceChecks(simulator.ScanSchema())))
		}
	})
}
