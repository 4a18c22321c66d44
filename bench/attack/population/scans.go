package population

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

const (
	// classLogSpread is the standard deviation of the log of a class's relative frequency.
	classLogSpread = 0.5
	// subpopulationTilt is the change in a row's log weight per standard deviation along a random
	// direction of the lowest tiltBlockSide² frequencies.
	subpopulationTilt = 0.5
	tiltBlockSide     = 4
	maxBrightness     = 15
	maxContrastChange = 0.2
	maxBlurSigma      = 0.8
)

// resampleScans draws rowCount rows of one site, each as a patient of its own. Sites differ in class mix,
// subpopulation, brightness, contrast and blur. Every fifth row of source is held out at all sites.
func resampleScans(source *dataset.Dataset, siteIndex int, split Split, rowCount int) *dataset.Dataset {
	siteRandom := rand.New(rand.NewPCG(uint64(siteIndex), 0x5ca25))
	scanner := drawScanner(siteRandom)
	cumulativeWeights := drawRowWeights(source, siteRandom)
	totalWeight := 0.0
	for row, weight := range cumulativeWeights {
		if (row%5 == 0) == (split == HeldOut) {
			totalWeight += weight
		}
		cumulativeWeights[row] = totalWeight
	}

	site := &dataset.Dataset{Schema: source.Schema, Patients: make([]uint32, rowCount), PatientCount: rowCount}
	for index := range source.Columns {
		site.Columns = append(site.Columns, make([]byte, rowCount*source.Schema.Columns[index].CellSize()))
	}
	for row := range rowCount {
		sourceRow, _ := slices.BinarySearch(cumulativeWeights, (1-siteRandom.Float64())*totalWeight)
		site.Patients[row], site.Labels()[row] = uint32(row), source.Labels()[sourceRow]
		scanner.acquireImage(imaging.GetImage(site.Pixels(), row), imaging.GetImage(source.Pixels(), sourceRow))
	}
	return site
}

func drawRowWeights(source *dataset.Dataset, random *rand.Rand) []float64 {
	var direction, features [tiltBlockSide * tiltBlockSide]float32
	for index := range direction {
		direction[index] = float32(random.NormFloat64())
	}
	weights := make([]float64, source.RowCount())
	dct := new(imaging.DCT)
	classProjections := make([][]float64, source.Schema.ClassCount())
	for row, label := range source.Labels() {
		dct.TransformBytes(features[:], imaging.GetImage(source.Pixels(), row), tiltBlockSide)
		weights[row] = float64(linalg.Dot(features[:], direction[:]))
		classProjections[label] = append(classProjections[label], weights[row])
	}
	for label, projections := range classProjections {
		mean, deviation := stat.PopMeanStdDev(projections, nil)
		classLogWeight := classLogSpread * random.NormFloat64()
		for row, rowLabel := range source.Labels() {
			if int(rowLabel) == label {
				standardized := min(max((weights[row]-mean)/(deviation+1), -3), 3)
				weights[row] = math.Exp(classLogWeight + subpopulationTilt*standardized)
			}
		}
	}
	return weights
}

type scanner struct {
	brightness, contrast float32
	// blur is a one-dimensional Gaussian filter as a matrix.
	blur, transposedBlur, values, partial linalg.Matrix
}

func drawScanner(random *rand.Rand) *scanner {
	s := &scanner{
		brightness: maxBrightness * (2*random.Float32() - 1),
		contrast:   1 + maxContrastChange*(2*random.Float32()-1),
		blur:       linalg.NewMatrix(imaging.Side, imaging.Side),
		values:     linalg.NewMatrix(imaging.Side, imaging.Side),
		partial:    linalg.NewMatrix(imaging.Side, imaging.Side),
	}
	sigma := max(0.1, maxBlurSigma*random.Float64())
	for row := range imaging.Side {
		var total float32
		for column := max(row-3, 0); column <= min(row+3, imaging.Side-1); column++ {
			distance := float64(column-row) / sigma
			s.blur.Row(row)[column] = float32(math.Round(1e4 * math.Exp(-distance*distance/2)))
			total += s.blur.Row(row)[column]
		}
		linalg.Scale(s.blur.Row(row), 1/total)
	}
	s.transposedBlur = s.blur.Transpose()
	return s
}

func (s *scanner) acquireImage(output, input []byte) {
	linalg.ConvertBytes(s.values.Data, input)
	linalg.Multiply(s.partial, s.blur, s.values)
	linalg.Multiply(s.values, s.partial, s.transposedBlur)
	for index, value := range s.values.Data {
		s.values.Data[index] = s.contrast*value + s.brightness
	}
	imaging.Quantize(output, s.values.Data, 1)
}
