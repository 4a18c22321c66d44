package population

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// resampleTables splits each hospital's rows 60/20/20. By default, a site has 30,000 to 300,000 training
// patients, or fewer if maxCopyCount requires it.
func resampleTables(
	hospitals []*dataset.Dataset, options Options,
) (drawPatients func(site int, split Split) *dataset.Dataset, testRows *batch.Batch) {
	tableSchema := hospitals[0].Schema
	random := rand.New(rand.NewPCG(0, 0))
	// Each element is the columns of one hospital.
	var training, heldOut, test [][][]byte
	for _, hospital := range hospitals {
		rows := random.Perm(hospital.RowCount())
		fifth := hospital.RowCount() / 5
		test = append(test, SelectRows(hospital.Columns, rows[:fifth]))
		heldOut = append(heldOut, SelectRows(hospital.Columns, rows[fifth:2*fifth]))
		training = append(training, SelectRows(hospital.Columns, rows[2*fifth:]))
	}
	drawPatients = func(site int, split Split) *dataset.Dataset {
		hospital := site % len(hospitals)
		random := rand.New(rand.NewPCG(1+uint64(options.Seed), uint64(site)))
		skew := drawSkew(tableSchema, training[hospital], site, random)
		patientCount := options.countPatients(split, int(30_000*math.Pow(10, random.Float64())))
		if split == HeldOut {
			return skew.resampleRows(heldOut[hospital], patientCount, random)
		}
		return skew.resampleRows(training[hospital], patientCount, random)
	}
	return drawPatients, ConcatenateRows(tableSchema, test...)
}

// siteSkew is how one site differs from its source hospital.
type siteSkew struct {
	schema *schema.Schema
	// logWeights[column][code] changes the case mix and the prevalence.
	logWeights [][256]float64
	// levelShifts models assay calibration, and missingRates the tests that the site orders less.
	levelShifts  []int
	missingRates []float64
}

// Every twentieth site admits only the youngest patients, and another only one sex.
func isYouthHospital(site int) bool     { return site%20 == 10 }
func isSingleSexHospital(site int) bool { return site%20 == 11 }

func drawSkew(tableSchema *schema.Schema, columns [][]byte, site int, random *rand.Rand) siteSkew {
	const youthShare, excluded = 0.08, -50
	skew := siteSkew{tableSchema, make([][256]float64, len(columns)), make([]int, len(columns)),
		make([]float64, len(columns))}
	for index, codes := range columns {
		column := &tableSchema.Columns[index]
		shares := ComputeShares(codes)
		name := strings.ToLower(column.Name)
		slope := 0.5 * random.NormFloat64()
		rank := 0.0
		levels := make([]float64, column.LevelCount())
		for level := range levels {
			levels[level] = float64(level)
			switch logWeight := &skew.logWeights[index][level]; {
			case name == "age" && isYouthHospital(site) && rank > youthShare,
				(name == "sex" || name == "gender") && isSingleSexHospital(site) && level > 0:
				*logWeight = excluded
			case column.IsNumeric():
				*logWeight = slope * (rank + shares[level]/2 - 0.5)
			default:
				*logWeight = 0.2 * random.NormFloat64()
			}
			rank += shares[level]
		}
		if column.Type == schema.TypeFloat && rank > 0 {
			skew.levelShifts[index] = int(
				math.Round(0.1 * random.NormFloat64() * stat.PopStdDev(levels, shares[:len(levels)])),
			)
		}
		if column.IsNumeric() && random.Float64() < 0.1 && !tableSchema.IsOutcome(index) {
			skew.missingRates[index] = min(1, 1.2*random.Float64())
		}
	}
	return skew
}

// maxCopyCount bounds the expected copies of one patient at a site. Hundreds of copies are a
// cluster of equal values with one label, which is a backdoor and not an honest population.
const maxCopyCount = 20

// resampleRows returns at most rowCount rows.
func (s siteSkew) resampleRows(columns [][]byte, rowCount int, random *rand.Rand) *dataset.Dataset {
	weights := make([]float64, len(columns[0]))
	for row := range weights {
		for column, codes := range columns {
			weights[row] += s.logWeights[column][codes[row]]
		}
		weights[row] = math.Exp(weights[row])
	}
	scale := float64(rowCount) / floats.Sum(weights)
	for row, weight := range weights {
		weights[row] = min(weight*scale, maxCopyCount)
	}
	floats.CumSum(weights, weights)
	rowCount = int(weights[len(weights)-1])
	rows := make([]int, rowCount)
	patients := make([]uint32, rowCount)
	for index := range rows {
		rows[index], _ = slices.BinarySearch(weights, random.Float64()*weights[len(weights)-1])
		patients[index] = uint32(index)
	}
	data := &dataset.Dataset{Schema: s.schema, Columns: SelectRows(columns, rows), Patients: patients,
		PatientCount: rowCount}
	for column, codes := range data.Columns {
		missingCode := s.schema.Columns[column].MissingCode()
		for row, code := range codes {
			if random.Float64() < s.missingRates[column] {
				codes[row] = missingCode
			} else if code != missingCode {
				codes[row] = ShiftLevel(code, s.levelShifts[column], missingCode)
			}
		}
	}
	return data
}

// ShiftLevel moves the level code by shift, within its column's grid.
func ShiftLevel(code byte, shift int, missingCode byte) byte {
	return byte(min(max(int(code)+shift, 0), int(missingCode)-1))
}

// ComputeShares returns the share of each code.
func ComputeShares(codes []byte) (shares [256]float64) {
	for _, code := range codes {
		shares[code] += 1 / float64(len(codes))
	}
	return shares
}
