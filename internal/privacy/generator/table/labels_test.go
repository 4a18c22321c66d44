package table

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/test/slowtest"
)

// newRiskSchema has the label, a flag and three numbers, in that order.
func newRiskSchema(classCount, rowBound int) *schema.Schema {
	document := fmt.Sprintf("name: risk\nkind: table\npatient_id: id\nmax_rows_per_patient: %d\nlabel: y\ncolumns:\n"+
		"- {name: y, type: category, values: [%s]}\n- {name: flag, type: category, values: [a, b]}\n",
		rowBound, strings.Join(strings.Split("abcd"[:classCount], ""), ","))
	for index := range 3 {
		document += fmt.Sprintf("- {name: n%d, type: integer, min: 0, max: 100}\n", index)
	}
	return schema.MustParse(document)
}

// computeRiskLogit has a flag in 1% of the rows, two slopes and an interaction.
func computeRiskLogit(row []byte, class int) float64 {
	if class == 0 {
		return 0
	}
	standardize := func(column int) float64 { return (float64(row[column]) - 50) / 21 }
	return -2.5 + float64(row[1]) + 0.5*standardize(1+class) - 0.3*standardize(3) + 0.25*standardize(2)*standardize(4)
}

func drawRiskRow(random *rand.Rand, classCount int) []byte {
	row := []byte{0, byte(random.IntN(100) / 99)}
	shared := random.IntN(51)
	for range 3 {
		row = append(row, byte(shared+random.IntN(51)))
	}
	bestScore := math.Inf(-1)
	for class := range classCount {
		score := computeRiskLogit(row, class) - math.Log(random.ExpFloat64())
		if score > bestScore {
			bestScore = score
			row[0] = byte(class)
		}
	}
	return row
}

func TestLabelModelRecoversTrueLogits(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, setting := range []struct{ classCount, rowBound int }{{2, 1}, {4, 1}, {2, 16}} {
		cryptotest.SetGlobalRandom(t, 1)
		classCount := setting.classCount
		tableSchema := newRiskSchema(classCount, setting.rowBound)
		data := buildDataset(
			tableSchema,
			100_000,
			func(random *rand.Rand) []byte { return drawRiskRow(random, classCount) },
		)
		fitted, err := Load(tableSchema, fitGenerator(t, data, 2*float64(setting.rowBound)).Marshal())
		require.NoError(t, err)
		require.NotNil(t, fitted.stored.LabelModel)

		logits := fitted.stored.LabelModel.ComputeLogits(data.Columns)
		var squaredError, flagError, flagCount, caseCount float64
		cells := make([]byte, len(data.Columns))
		for row := range data.RowCount() {
			for column, codes := range data.Columns {
				cells[column] = codes[row]
			}
			logitError := float64(
				logits[row*classCount+1]-logits[row*classCount],
			)/softlabel.LogitUnit - computeRiskLogit(
				cells,
				1,
			)
			squaredError += logitError * logitError
			flagError += float64(cells[1]) * logitError
			flagCount += float64(cells[1])
			if cells[0] == 1 {
				caseCount++
			}
		}
		rowCount := float64(data.RowCount())
		require.Less(t, math.Sqrt(squaredError/rowCount), 0.25, "%+v", setting)
		require.InDelta(t, 0, flagError/flagCount, 0.3, "%+v", setting)
		require.InDelta(
			t,
			caseCount/rowCount,
			computeFrequency(fitted.Sample([32]byte{}, 100_000), 0, 1),
			0.006,
			"%+v",
			setting,
		)
	}
}

func TestChainDrawsALabelOfSeveralClassesWithFewEvents(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	weak := buildDataset(newRiskSchema(4, 1), 500, func(random *rand.Rand) []byte { return drawRiskRow(random, 4) })
	require.Nil(t, fitGenerator(t, weak, 1).stored.LabelModel)
}

func TestLabelThatIsAThresholdStaysSharp(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	sharp := buildDataset(newRiskSchema(2, 1), 50_000, func(random *rand.Rand) []byte {
		row := drawRiskRow(random, 2)
		row[0] = row[2] / 70
		return row
	})
	rows := fitGenerator(t, sharp, 1).Sample([32]byte{}, 10_000)
	errorCount := 0
	for row, label := range rows.Labels() {
		if label != rows.Columns[2][row]/70 {
			errorCount++
		}
	}
	require.Less(t, errorCount, 200)
}

func TestStepInTheTailOfANumberStaysSharp(t *testing.T) {
	for _, classCount := range []int{2, 3} {
		cryptotest.SetGlobalRandom(t, 1)
		isInTail := func(code byte) bool { return code > 97 }
		data := buildDataset(newRiskSchema(classCount, 1), 30_000, func(random *rand.Rand) []byte {
			row := []byte{
				0,
				byte(random.IntN(2)),
				byte(random.IntN(101)),
				byte(random.IntN(101)),
				byte(random.IntN(101)),
			}
			if isInTail(row[3]) {
				row[0] = byte(classCount - 1)
			} else if random.IntN(5) == 0 {
				row[0] = byte(1 + random.IntN(classCount-1))
			}
			return row
		})
		rows := fitGenerator(t, data, 8).Sample([32]byte{}, 40_000)
		var counts, eventCounts [101]float64
		for row, code := range rows.Columns[3] {
			counts[min(code, 100)]++
			if int(rows.Labels()[row]) == classCount-1 {
				eventCounts[min(code, 100)]++
			}
		}
		require.Greater(t, eventCounts[98]/counts[98], 0.85)
		require.Less(t, eventCounts[97]/counts[97], 0.35)
	}
}

// No follow-up is censored within a year, so every row with at most 12 months is a death. As a table of kind course,
// the same patients give the true mortality, so the privacy noise does not hide it.
func TestSmallSiteKeepsTheDeathsOfTheFirstYear(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: died, columns: [
		{name: age, type: integer, min: 20, max: 85}, {name: months, type: integer, min: 0, max: 250},
		{name: died, type: category, values: ["0", "1"]}]}`)
	data := buildDataset(tableSchema, 30_000, func(random *rand.Rand) []byte {
		age, censoringMonth := random.IntN(66), float64(13+random.IntN(238))
		if deathMonth := random.ExpFloat64() / (2e-5 * math.Exp(0.08*float64(age))); deathMonth < censoringMonth {
			return []byte{byte(age), byte(deathMonth), 1}
		}
		return []byte{byte(age), byte(censoringMonth), 0}
	})
	computeMortality := func(columns [][]byte) (share float64) {
		for row, months := range columns[1] {
			if months <= 12 {
				share += float64(columns[2][row]) / float64(len(columns[1]))
			}
		}
		return share
	}
	mortality := computeMortality(fitGenerator(t, data, 1).Sample([32]byte{}, 100_000).Columns)
	require.InEpsilon(t, computeMortality(data.Columns), mortality, 0.25)
}

func TestGeneratorWithLabelModelIsRepeatable(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := newRiskSchema(2, 1)
	data := buildDataset(tableSchema, 60_000, func(random *rand.Rand) []byte { return drawRiskRow(random, 2) })
	fitted := fitGenerator(t, data, 1)
	require.NotEmpty(t, fitted.stored.LabelModel.PositiveCounts)
	encoded := fitted.Marshal()
	require.ErrorContains(t, labelModelFormat.Unmarshal(encoded, &storedGenerator{}), "version 3")
	loaded, err := Load(tableSchema, encoded)
	require.NoError(t, err)
	expected := fitted.Sample([32]byte{1}, 3001).Bytes()
	parallel.RunTasks(8, func(int) { assert.Equal(t, expected, loaded.Sample([32]byte{1}, 3001).Bytes()) })
}

func TestCorruptStoredGeneratorsAreRefusedOrDrawValidCodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range []string{"version2", "version3"} {
		encoded, err := os.ReadFile("testdata/" + name + ".generator")
		require.NoError(t, err)
		for range 1500 {
			corrupt := bytes.Clone(encoded)
			corrupt[random.IntN(len(corrupt))] ^= 1 << random.IntN(8)
			if loaded, err := Load(newRiskSchema(2, 1), corrupt); err == nil {
				require.NoError(t, loaded.Sample([32]byte{}, 200).ValidateCodes())
			}
		}
	}
}

// A retried release must have the same bytes after an upgrade. Release 0.3.0 wrote version 1 and
// computed its digest. Version 2 has a transport and a label model with pairs, and version 3 a chain.
func TestStoredGeneratorsSampleTheSameBytes(t *testing.T) {
	for _, stored := range []struct {
		name, digest string
		schema       *schema.Schema
	}{
		{"version1", "e8fca54fd8f6733428222b93ff84eb3894d78f613f2381f6e97128d53509e9b9", testSchema},
		{"version2", "7b70331638b7570f3958cfb8dc83029e1f30eafc018da56c80ff6959e86c4804", newRiskSchema(2, 1)},
		{"version3", "7beaf590b7582c457855bbed6dce7dbf9b7f5aa0ded51aa5f801ce3391935f2a", newRiskSchema(2, 1)},
	} {
		encoded, err := os.ReadFile("testdata/" + stored.name + ".generator")
		require.NoError(t, err)
		loaded, err := Load(stored.schema, encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, loaded.Marshal())
		require.Equal(t, stored.digest, fmt.Sprintf("%x", sha256.Sum256(loaded.Sample([32]byte{7}, 45_001).Bytes())))
	}
}
