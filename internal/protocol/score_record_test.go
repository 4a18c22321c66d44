package protocol

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

func drawScoreRecord(random *rand.Rand) ScoreRecord {
	drawLength := func() int { return []int{0, 1, 8, 23, 24, 64, 255, 256}[random.IntN(8)] }
	record := ScoreRecord{Validator: strings.Repeat("é", drawLength()/2)}
	if random.IntN(8) > 0 {
		record.Statistics, record.Signature = make(check.Statistics, drawLength()), make([]byte, drawLength())
	}
	for index := range record.Statistics {
		value := math.Ldexp(random.NormFloat64(), random.IntN(60)-30)
		record.Statistics[index] = []float64{
			value, float64(float32(value)), math.Ldexp(float64(random.IntN(4096)), random.IntN(40)-30), 0,
			math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN(), math.Float64frombits(random.Uint64()),
		}[random.IntN(9)]
	}
	if random.IntN(2) == 0 {
		record.SummaryDigest = digest.Sum([]byte(record.Validator))
	}
	return record
}

func encodeWithLibrary(r ScoreRecord) []byte {
	if r.SummaryDigest.IsZero() {
		return codec.Marshal([]any{r.Validator, r.Statistics, r.Signature})
	}
	return codec.Marshal([]any{r.Validator, r.Statistics, r.Signature, r.SummaryDigest})
}

// The audit trail's hash covers these bytes, so they must equal those of every earlier release.
func TestScoreRecordIsEncodedAndDecodedAsByTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		record := drawScoreRecord(random)
		encoded := record.Encode()
		require.Equal(t, encodeWithLibrary(record), encoded)
		mutated := slices.Clone(encoded)
		mutated[random.IntN(min(len(mutated), 1+random.IntN(400)))] = byte(random.Uint32())
		for _, input := range [][]byte{encoded, mutated, encoded[:1+random.IntN(len(encoded))]} {
			var expected, actual ScoreRecord
			expectedError, err := expected.decodeWithLibrary(input), actual.UnmarshalCBOR(input)
			require.Equal(t, expectedError, err, "%x", input)
			require.Equal(t, encodeWithLibrary(expected), encodeWithLibrary(actual), "%x", input)
		}
	}
}

func BenchmarkScoreRecord(b *testing.B) {
	record := ScoreRecord{"bench-site-1234", make(check.Statistics, 16), make([]byte, 64), digest.Sum(nil)}
	for index := range record.Statistics {
		record.Statistics[index] = float64(index%4) / 3
	}
	encoded := codec.Marshal(record)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			codec.Marshal(&record)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_ = codec.Unmarshal(encoded, &record) // The test checks the result.
		}
	})
}
