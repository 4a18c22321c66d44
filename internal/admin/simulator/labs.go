package simulator

import (
	"math"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// failedTestProbability is the probability that an ordered test has no result.
const failedTestProbability = 0.015

// labSite holds a site's case mix, ordering practice and assay calibration.
type labSite struct {
	minAge, maxAge, meanAge, ageSpread float64
	femaleFraction, meanSeverity       float64
	factorMeans                        factors
	panelLogOdds                       [panelCount]float64
	assayBiases, noiseSpreads          []float64
}

func newLabSite(siteIndex int) *labSite {
	random := newSiteRandom(siteIndex)
	site := &labSite{
		minAge: 18, maxAge: 102, meanAge: drawUniform(random, 50, 66), ageSpread: 18,
		femaleFraction: drawUniform(random, 0.44, 0.56),
		meanSeverity:   drawUniform(random, -0.35, 0.35),
	}
	switch {
	case isChildrensHospital(siteIndex):
		site.minAge = 0
		site.maxAge = 17
		site.meanAge = 6
		site.ageSpread = 7
	case isWomensHospital(siteIndex):
		site.femaleFraction = 1
		site.meanAge = 36
		site.ageSpread = 13
	}
	for factor := range site.factorMeans {
		site.factorMeans[factor] = 0.12 * random.NormFloat64()
	}
	for panel, logOdds := range panelLogOdds {
		site.panelLogOdds[panel] = logOdds + 0.6*random.NormFloat64()
	}
	for _, test := range analytes {
		site.assayBiases = append(site.assayBiases, 0.08*random.NormFloat64())
		site.noiseSpreads = append(site.noiseSpreads, math.Sqrt(1-test.weights.computeDotProduct(&test.weights)))
	}
	return site
}

func (f *factors) computeDotProduct(other *factors) float64 {
	sum := 0.0
	for index, value := range f {
		sum += value * other[index]
	}
	return sum
}

func (s *labSite) writePatient(random *rand.Rand, data *dataset.Dataset, firstRow, endRow int) {
	age := -1.0
	for age < s.minAge || age > s.maxAge {
		age = math.Round(s.meanAge + s.ageSpread*random.NormFloat64())
	}
	sexCode := byte(1)
	sexScore := 1.0
	if random.Float64() < s.femaleFraction {
		sexCode = 0
		sexScore = -1
	}
	ageScore := (age - 55) / 22
	chronic := factors{renal: .35*ageScore + .2*sexScore, anemia: .2*ageScore - .3*sexScore, metabolic: .3 * ageScore}
	for factor := range chronic {
		chronic[factor] += s.factorMeans[factor] + 0.6*random.NormFloat64()
	}
	for row := firstRow; row < endRow; row++ {
		data.Columns[ageColumn][row] = data.Schema.Columns[ageColumn].EncodeNumber(age)
		data.Columns[sexColumn][row] = sexCode
		s.writeEncounter(random, data, row, chronic, ageScore)
	}
}

var (
	severityWeights = factors{inflammation: .6, hypoperfusion: .6, renal: .3, hepatic: .3, anemia: .2, metabolic: .1}
	sepsisWeights   = factors{inflammation: 1.1, hypoperfusion: .7, renal: .3, hepatic: .15}
)

// writeEncounter adds an acute illness to the patient's chronic factors, and writes its
// measurements and label.
func (s *labSite) writeEncounter(random *rand.Rand, data *dataset.Dataset, row int, state factors, ageScore float64) {
	severity := s.meanSeverity + random.NormFloat64()
	for factor := range state {
		state[factor] += severityWeights[factor]*severity + 0.55*random.NormFloat64()
	}
	var isOrdered [panelCount]bool
	for panel, logOdds := range s.panelLogOdds {
		isOrdered[panel] = drawEvent(random, logOdds+0.6*severity)
	}
	for index := range analytes {
		test := &analytes[index]
		value := math.NaN()
		if isOrdered[test.panel] && random.Float64() >= failedTestProbability {
			score := state.computeDotProduct(
				&test.weights,
			) + s.assayBiases[index] + s.noiseSpreads[index]*random.NormFloat64()
			value = test.median + test.spread*score
			if test.scale == schema.ScaleLog {
				value = test.median * math.Exp(test.spread*score)
			}
		}
		column := firstAnalyteColumn + index
		data.Columns[column][row] = data.Schema.Columns[column].EncodeNumber(value)
	}
	// The interaction gives tree models an advantage over linear ones, as in real data.
	interaction := 0.4 * max(state[inflammation], 0) * max(state[hypoperfusion], 0)
	if drawEvent(random, -2.7+state.computeDotProduct(&sepsisWeights)+interaction+0.15*ageScore) {
		data.Labels()[row] = 1
	}
}

func drawEvent(random *rand.Rand, logOdds float64) bool {
	return random.Float64()*(1+math.Exp(-logOdds)) < 1
}
