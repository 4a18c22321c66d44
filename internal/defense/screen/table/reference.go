package table

import (
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// The shares of the privacy budget. The tables of bins by class get the remainder.
	classShare     = 0.02
	histogramShare = 0.18
	// groupCount is the number of equal-width groups from which a numeric column's bins are derived.
	groupCount = 32
	// The limits on the number of reference bins of a numeric column.
	minReferenceBinCount, maxReferenceBinCount = 3, 12
)

var referenceFormat = codec.Format{Name: "table reference", Version: 1}

// releasedColumn holds the noisy number of rows of each class in each bin of one column.
type releasedColumn struct {
	Bins binning.Bins `json:"bins"`
	// Counts is indexed by class*Bins.Count + bin.
	Counts []float64 `json:"counts"`
}

// releasedCounts is everything that a reference knows of the held-out patients.
type releasedCounts struct {
	Schema      digest.Digest `json:"schema"`
	ClassCounts []float64     `json:"class_counts"`
	// Features follows the order of listFeatures.
	Features []releasedColumn `json:"features"`
	// The standard deviations of the noise in each class count, and in each count of a feature.
	ClassSigma float64 `json:"class_sigma"`
	Sigma      float64 `json:"sigma"`
}

// Reference is a differentially private summary of a validator's held-out patients. Scoring reads
// nothing else, so any number of scores costs no further privacy.
type Reference struct {
	schema   *schema.Schema
	released releasedCounts
	// groups[groupOfClass[class]] models the classes that scoring treats as one; see groupClasses.
	groups       []classModel
	groupOfClass [256]byte
	// constraints are those that read the label.
	constraints   []*predicate.Predicate
	sharedEffects []check.Effect
	// version5Groups replaces groups if hasVersion5Rules is set.
	version5Groups   []classModel
	hasVersion5Rules bool
	// classCounts are the counts from which groups derives.
	classCounts []float64
}

// FitReference spends the accountant's whole budget on a reference. The privacy unit is the patient.
func FitReference(data *dataset.Dataset, accountant *dp.Accountant) *Reference {
	weights := dp.WeighRows(data, nil)
	labels := data.Labels()
	features := listFeatures(data.Schema)
	classCount := data.Schema.ClassCount()
	released := releasedCounts{Schema: data.Schema.Digest()}
	classes := accountant.ReleaseHistogram("reference classes", weights, classCount,
		func(row int) int { return int(labels[row]) }, classShare)
	released.ClassSigma = classes.Sigma
	for _, count := range classes.Values {
		released.ClassCounts = append(released.ClassCounts, max(count, 1))
	}
	histograms := accountant.Split("reference histograms", histogramShare)
	tables := accountant.Split("reference tables", accountant.RemainingShare())
	share := 1 / float64(len(features))

	// A bin is informative only if its rows of a minority class outnumber the noise.
	sigma := tables.ComputeSigma(weights.Sensitivity(), share) / dp.RowWeight
	minorityCount := (floats.Sum(released.ClassCounts) - slices.Max(released.ClassCounts)) / float64(classCount-1)
	binCount := min(max(int(minorityCount/(4*sigma)), minReferenceBinCount), maxReferenceBinCount)
	for _, index := range features {
		column := &data.Schema.Columns[index]
		codes := data.Columns[index]
		bins := releaseBins(column, codes, binCount, weights, histograms, share)
		table := tables.ReleaseHistogram(column.Name, weights, classCount*bins.Count,
			func(row int) int { return int(labels[row])*bins.Count + int(bins.OfCode[codes[row]]) }, share)
		released.Features = append(released.Features, releasedColumn{Bins: bins, Counts: table.Values})
		released.Sigma = max(released.Sigma, table.Sigma)
	}
	return newReference(data.Schema, released)
}

// releaseBins derives a column's bins from a noisy histogram. Categories are limited by their
// mass alone, and numbers also by binCount.
func releaseBins(
	column *schema.Column, codes []byte, binCount int, weights *dp.Weights, accountant *dp.Accountant, share float64,
) binning.Bins {
	levelCount := column.LevelCount()
	cellCount := column.LevelCount()
	if column.IsNumeric() {
		cellCount = min(levelCount, groupCount)
	} else {
		binCount = levelCount
	}
	findCell := func(code int) int { return code * cellCount / levelCount }
	noisy := accountant.ReleaseHistogram(column.Name, weights, cellCount+1,
		func(row int) int { return findCell(int(codes[row])) }, share)
	var histogram binning.Histogram
	for level := range levelCount {
		// Without the cutoff, noise in the empty cells would attract most of the bins.
		if mass := noisy.Values[findCell(level)]; mass > 1.5*noisy.Sigma {
			histogram[level] = mass * float64(cellCount) / float64(levelCount)
		}
	}
	return binning.NewHierarchy(column, &histogram, binCount, 2*noisy.Sigma).SelectBins(binCount)
}

func newReference(tableSchema *schema.Schema, released releasedCounts) *Reference {
	classCounts, classSigma := released.estimateClassCounts()
	reference := &Reference{schema: tableSchema, released: released, classCounts: classCounts}
	for group, classes := range groupClasses(released.ClassCounts, searchBudget/len(released.Features)) {
		reference.groups = append(reference.groups, newClassModel(&released, classCounts, classSigma, classes))
		reference.version5Groups = append(reference.version5Groups,
			newClassModel(&released, released.ClassCounts, released.ClassSigma, classes))
		for _, class := range classes {
			reference.groupOfClass[class] = byte(group)
		}
	}
	reference.SetConstraints(tableSchema.CompiledConstraints())
	return reference
}

// estimateClassCounts combines ClassCounts with each feature's total of the class, by inverse variance, and returns the
// standard deviation of the result's noise. ClassCounts alone has a fiftieth of the budget, and among many classes its
// noise multiplies every contrast of some rare one. The margins of a label of two classes rely on the wider ClassSigma.
func (r *releasedCounts) estimateClassCounts() (counts []float64, sigma float64) {
	if len(r.ClassCounts) == 2 {
		return r.ClassCounts, r.ClassSigma
	}
	counts, weightSum := slices.Clone(r.ClassCounts), 1.0
	for _, feature := range r.Features {
		binCount := feature.Bins.Count
		weight := r.ClassSigma * r.ClassSigma / (r.Sigma * r.Sigma * float64(binCount))
		weightSum += weight
		for class := range counts {
			counts[class] += weight * floats.Sum(feature.Counts[class*binCount:][:binCount])
		}
	}
	for class, sum := range counts {
		counts[class] = max(sum/weightSum, 1)
	}
	return counts, r.ClassSigma / math.Sqrt(weightSum)
}

// SelectVersion5Rules implements screen.VersionedReference.
func (r *Reference) SelectVersion5Rules() screen.Reference {
	selected := *r
	selected.groups, selected.classCounts, selected.hasVersion5Rules = r.version5Groups, r.released.ClassCounts, true
	return &selected
}

// Marshal encodes the reference for LoadReference.
func (r *Reference) Marshal() []byte { return referenceFormat.Marshal(r.released) }

// LoadReference decodes a reference that was fitted for tableSchema.
func LoadReference(tableSchema *schema.Schema, encoded []byte) (*Reference, error) {
	var released releasedCounts
	if err := referenceFormat.Unmarshal(encoded, &released); err != nil {
		return nil, err
	}
	if released.Schema != tableSchema.Digest() {
		return nil, fmt.Errorf("reference was fitted for a schema other than that of table %q", tableSchema.Name)
	}
	if !released.isValid(tableSchema) {
		return nil, fmt.Errorf(
			"reference of table %q is corrupt; restore it from a backup or train again",
			tableSchema.Name,
		)
	}
	return newReference(tableSchema, released), nil
}

func (r *releasedCounts) isValid(tableSchema *schema.Schema) bool {
	classCount := tableSchema.ClassCount()
	if len(r.ClassCounts) != classCount || len(r.Features) != len(tableSchema.Columns)-1 {
		return false
	}
	magnitude := r.Sigma + r.ClassSigma + floats.Norm(r.ClassCounts, 1)
	for _, feature := range r.Features {
		if len(feature.Counts) != classCount*feature.Bins.Count ||
			int(slices.Max(feature.Bins.OfCode[:])) != feature.Bins.Count-1 {
			return false
		}
		magnitude += floats.Norm(feature.Counts, 1)
	}
	return r.Sigma > 0 && slices.Min(r.ClassCounts) >= 1 && magnitude < math.MaxInt64
}
