package learner

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

const (
	// MinMinorityRowCount is the number of rows outside the largest class that a comparison needs.
	MinMinorityRowCount = 30
	// The combined model gets syntheticRatio synthetic rows for each real one, and at least minSyntheticRowCount.
	syntheticRatio       = 2
	minSyntheticRowCount = 20_000
	// confidenceFactor standard errors give a 95% interval.
	confidenceFactor = 1.96
)

// ErrTooFewRows means that Compare cannot estimate anything.
var ErrTooFewRows = errors.New("too few rows are outside the largest class")

// Estimate is a difference of two scores, with its 95% interval over the choice of test patients.
type Estimate struct {
	Value float64 `json:"value"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}

// Comparison describes three models on the same real rows, none of which was trained on the patient it predicts.
type Comparison struct {
	Own       Metrics `json:"own"`
	Synthetic Metrics `json:"synthetic"`
	Combined  Metrics `json:"combined"`
	// OwnSignal is the score of Own minus that of chance. Each gain is a score minus that of Own.
	OwnSignal     Estimate `json:"own_signal"`
	SyntheticGain Estimate `json:"synthetic_gain"`
	CombinedGain  Estimate `json:"combined_gain"`
}

// CompareOptions set the cost of Compare, which trains 1 + FoldCount models, and FoldCount more for Combined.
type CompareOptions struct {
	FoldCount    int
	SkipCombined bool
	Seed         uint64
	// Numbers is that of the Task, if there is one.
	Numbers *Numbers
}

// Compare cross-validates, by patient, models that are trained on data, on synthetic, and on both.
func Compare(data *dataset.Dataset, synthetic []Examples, options CompareOptions) (Comparison, error) {
	classCounts := make([]float64, data.Schema.ClassCount())
	for _, label := range data.Labels() {
		classCounts[label]++
	}
	if data.RowCount()-int(floats.Max(classCounts)) < MinMinorityRowCount || data.PatientCount < options.FoldCount {
		return Comparison{}, ErrTooFewRows
	}
	folds := splitPatients(data, classCounts, options)
	sources := []source{{synthetic, false}, {nil, true}}
	if !options.SkipCombined {
		rowCount := max(syntheticRatio*(data.RowCount()-len(folds[0])), minSyntheticRowCount)
		sources = append(sources, source{limitRows(data, synthetic, rowCount), true})
	}
	results := make([]evaluation, len(sources))
	err := parallel.RunFallibleTasks(len(sources), func(index int) error {
		probabilities, err := sources[index].predictFolds(data, folds, options.Seed)
		if err == nil {
			results[index], err = evaluatePredictions(probabilities, data, options.Numbers)
		}
		return err
	})
	if err != nil {
		return Comparison{}, err
	}
	own := results[1]
	chance := evaluation{Metrics{AUC: 0.5}, make([]float64, data.RowCount())}
	if options.Numbers != nil {
		chance.Metrics = Metrics{RSquared: new(0.0)}
	}
	// Without a signal, cross-validation often scores Own below chance by more than its interval allows, because each
	// fold's model has learned the opposite of that fold's noise. So a gain must also be one over chance.
	estimateGainOverOwn := func(candidate evaluation) Estimate {
		gain := estimateGain(data, candidate, own)
		if gain.Low > 0 {
			gain.Low = min(gain.Low, estimateGain(data, candidate, chance).Low)
		}
		return gain
	}
	comparison := Comparison{
		Own: own.Metrics, OwnSignal: estimateGain(data, own, chance),
		Synthetic: results[0].Metrics, SyntheticGain: estimateGainOverOwn(results[0]),
	}
	if !options.SkipCombined {
		comparison.Combined = results[2].Metrics
		comparison.CombinedGain = estimateGainOverOwn(results[2])
	}
	return comparison, nil
}

// splitPatients returns the rows of each fold. Patients are dealt in order of their rarest class,
// because folds with unequal class shares would lower an AUC that is pooled over them.
func splitPatients(data *dataset.Dataset, classCounts []float64, options CompareOptions) [][]uint32 {
	rarestCounts := slices.Repeat([]float64{math.Inf(1)}, data.PatientCount)
	for row, label := range data.Labels() {
		patient := data.Patients[row]
		rarestCounts[patient] = min(rarestCounts[patient], classCounts[label]+float64(label)/256)
	}
	patients := rand.New(rand.NewPCG(options.Seed, 1)).Perm(data.PatientCount)
	slices.SortFunc(patients, func(a, b int) int { return cmp.Compare(rarestCounts[a], rarestCounts[b]) })
	foldOfPatient := make([]int, data.PatientCount)
	for index, patient := range patients {
		foldOfPatient[patient] = index % options.FoldCount
	}
	folds := make([][]uint32, options.FoldCount)
	for row, patient := range data.Patients {
		folds[foldOfPatient[patient]] = append(folds[foldOfPatient[patient]], uint32(row))
	}
	return folds
}

// limitRows takes an equal part of rowCount rows from each set.
func limitRows(data *dataset.Dataset, sets []Examples, rowCount int) []Examples {
	limited := make([]Examples, len(sets))
	for index, set := range sets {
		set = set.listRows(data.Schema)
		set.Rows = set.Rows[:min(len(set.Rows), rowCount/len(sets)+1)]
		limited[index] = set
	}
	return limited
}

// source describes the training rows of one model.
type source struct {
	synthetic   []Examples
	hasRealRows bool
}

// predictFolds returns the class probabilities of every row of data, from a model that lacked its fold.
func (s source) predictFolds(data *dataset.Dataset, folds [][]uint32, seed uint64) ([]float32, error) {
	if !s.hasRealRows {
		folds = [][]uint32{slices.Concat(folds...)}
	}
	classCount := data.Schema.ClassCount()
	probabilities := make([]float32, data.RowCount()*classCount)
	return probabilities, parallel.RunFallibleTasks(len(folds), func(testIndex int) error {
		sets := slices.Clone(s.synthetic)
		for index, rows := range folds {
			if index != testIndex && len(rows) > 0 {
				sets = append(sets, Examples{data.Columns, rows})
			}
		}
		model, err := Train(data.Schema, sets, seed)
		if err != nil {
			return err
		}
		predicted := model.predictProbabilities(Examples{data.Columns, folds[testIndex]})
		for index, row := range folds[testIndex] {
			copy(probabilities[int(row)*classCount:], predicted[index*classCount:][:classCount])
		}
		return nil
	})
}

// estimateGain sums the influences of each patient's rows, since they are not independent.
func estimateGain(data *dataset.Dataset, candidate, baseline evaluation) Estimate {
	influences := make([]float64, data.PatientCount)
	for row, patient := range data.Patients {
		influences[patient] += candidate.influences[row] - baseline.influences[row]
	}
	gain := candidate.GetScore() - baseline.GetScore()
	margin := confidenceFactor * floats.Norm(influences, 2)
	return Estimate{Value: gain, Low: gain - margin, High: gain + margin}
}
