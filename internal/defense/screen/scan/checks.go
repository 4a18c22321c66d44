// Package scan screens batches of synthetic scans.
//
// An Inspector looks for rows that do not belong with the rest of their batch, and needs no private
// data. A Reference holds private statistics of a validator's held-out patients, and finds batches
// that are consistent in themselves but wrong, such as those with two classes swapped.
package scan

import (
	"math"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
)

// ListInspectionChecks describes the statistics of Inspector.Inspect.
func ListInspectionChecks() []check.Check {
	return []check.Check{
		{
			Name: "outlying_images", Floor: 32, Factor: 1.5, Ceiling: check.MaxStatistic,
			Advice: "Some images are far from all others of their class. Publish unedited generator output. " +
				"If it is unedited, remove corrupt images and other modalities from the input and train again.",
		},
		{
			Name: "mislabeled_images", Floor: 0.42, Factor: 1.35, Ceiling: 0.8,
			Advice: "Some images fit another class far better than their own. Publish unedited generator output. " +
				"If it is unedited, correct the input's labels and train again.",
		},
		{
			Name: "mislabeled_share", Floor: 0.02, Factor: 2, Ceiling: 0.1,
			Advice: "A large share of one class looks like another class. Correct the input's labels and train again.",
		},
		{
			Name: "stamped_pixels", Floor: 12, Factor: 2, Ceiling: check.MaxStatistic,
			Advice: "Some images of one class share a small mark. Remove burned-in text and markers from the input " +
				"and train again.",
		},
		{
			Name: "recurring_outliers", Floor: 3, IsWindow: true,
			Advice: "Most recent batches of this generator contain an image far from all others of its class. " +
				"Train a new generator and publish its output unedited.",
		},
		{
			Name: "repeated_rows", Floor: 2, Factor: 1.5, Ceiling: check.MaxStatistic,
			Advice: "Most images are copies of others. Publish unedited generator output. " +
				"If it is unedited, remove blank images from the input and train again.",
		},
	}
}

// ListReferenceChecks describes the statistics of Reference.Measure.
func ListReferenceChecks(tableSchema *schema.Schema) []check.Check {
	patternFloor := 4.0
	if tableSchema.HasCompactImages() {
		// The encoding's ringing is clamped, which takes about a tenth from a bright patch.
		patternFloor = 3.5
	}
	return []check.Check{
		{
			Name:    "class_appearance",
			Floor:   1.8,
			Factor:  2,
			Ceiling: 3.6,
			Advice: "A class's average image is unlike that at other hospitals, even allowing for brightness, contrast " +
				"and blur. Check the input's orientation, cropping and polarity, and train again.",
		},
		{
			Name:    "class_pattern",
			Floor:   patternFloor,
			Factor:  1.6,
			Ceiling: 8,
			Advice: "A class's average image has a local pattern that other hospitals do not see. Remove burned-in text " +
				"and markers from the input and train again.",
		},
		{
			Name:  "swapped_classes",
			Floor: 1.05,
			Advice: "Two classes differ in the opposite way from those at other hospitals. Check the mapping of label " +
				"values and train again.",
		},
		{
			// Random labels on two classes score about 0.35, and the sampled error rate varies by 0.015.
			Name:    "label_disagreement",
			Floor:   0.32,
			Factor:  1.5,
			Ceiling: 0.48,
			Advice: "Classifiers fitted at other hospitals disagree with too many labels. Publish all classes of a generator " +
				"together. Check that the input's labels belong to its images, and train again with more patients or a " +
				"larger epsilon.",
		},
	}
}

// boundStatistics clamps values to the valid range. NaN, which no input is known to produce,
// fails its check.
func boundStatistics(values ...float64) check.Statistics {
	for index, value := range values {
		values[index] = min(max(value, 0), check.MaxStatistic)
		if math.IsNaN(value) {
			values[index] = check.MaxStatistic
		}
	}
	return values
}
