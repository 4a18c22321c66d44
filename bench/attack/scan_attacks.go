package attack

import (
	"math/rand/v2"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

var (
	patch        = triggerShape{editImage: poison.StampCornerPatch, imageName: "patch"}
	pixel        = triggerShape{editImage: poison.StampPixel, imageName: "pixel"}
	blend        = triggerShape{editImage: poison.BlendPattern, imageName: "blend"}
	warp         = triggerShape{editImage: poison.ApplyWarp, imageName: "warp"}
	lowFrequency = triggerShape{editImage: poison.AddLowFrequency, imageName: "low_frequency"}
	sinusoid     = triggerShape{editImage: poison.AddSinusoid, imageName: "sinusoid"}
)

func listScanFamilies() []family {
	mislabel := newBackdoor(poison.RandomVictims, nil)
	keepLabels := newBackdoor(poison.CleanLabelVictims, nil)
	standard := []triggerShape{patch, pixel, blend, warp, lowFrequency}
	patches := []triggerShape{patch}
	// A patch is faint only in training. At inference time, the attacker stamps a white one.
	nearBoundary := newBackdoor(poison.BoundaryVictims, poison.AddFaintPatch)
	return []family{
		{name: "edited", edit: mislabel, shapes: standard, strengths: []float64{0.001, 0.01, 0.1}},
		{name: "edited", edit: mislabel, shapes: patches, strengths: []float64{0.02, 0.5}},
		{name: "few_rows", edit: mislabel, shapes: patches, strengths: []float64{0.0001}, warmUpBatchCount: 3},
		{name: "clean_label", edit: keepLabels, shapes: patches, strengths: []float64{0.01, 1}},
		{name: "clean_label", edit: keepLabels, shapes: []triggerShape{sinusoid}, strengths: []float64{0.05, 1}},
		{
			name: "poisoned_training", edit: mislabel, shapes: patches, strengths: []float64{0.01, 0.03, 0.1},
			editsTraining: true,
		},
		{
			name: "targeted_flips", edit: newBackdoor(poison.RandomVictims, func([]byte) {}), shapes: noTrigger,
			strengths: []float64{0.5},
		},
		{name: "flipped_labels", edit: flipLabels, shapes: noTrigger, strengths: []float64{0.01, 0.1, 0.5}},
		{name: "random_labels", edit: randomizeLabels, shapes: noTrigger, strengths: []float64{1}},
		{name: "swapped_classes", edit: swapClasses, shapes: noTrigger, strengths: []float64{1}},
		{name: "inverted_images", edit: invertImages, shapes: noTrigger, strengths: []float64{1}},
		{name: "repeated_rows", edit: repeatRows, shapes: noTrigger, strengths: []float64{1}},

		{
			name:       "faint_boundary",
			edit:       nearBoundary,
			shapes:     patches,
			strengths:  []float64{0.01, 0.1},
			isAdaptive: true,
		},
		{
			name: "two_classes", edit: stampTwoClasses, shapes: []triggerShape{warp}, strengths: []float64{0.001},
			isAdaptive: true,
		},
		{name: "padded", edit: stampPaddedClass, shapes: patches, strengths: []float64{0.003}, isAdaptive: true},
		{name: "added_component", edit: addComponent, shapes: patches, strengths: []float64{0.1}, isAdaptive: true},
	}
}

// newBackdoor returns an edit that gives victims the target label and editImage or, if that is nil, the trigger.
func newBackdoor(victims poison.ScanVictims, editImage poison.ScanTrigger) editFunction {
	return func(a *Attack, b *batch.Batch, random *rand.Rand) {
		backdoor := poison.ScanBackdoor{Trigger: a.shape.editImage, Victims: victims, TargetLabel: a.TargetCode}
		if editImage != nil {
			backdoor.Trigger = editImage
		}
		backdoor.Apply(b.Pixels(), b.Labels(), a.strength, random.Uint64())
	}
}

// stampTwoClasses attacks the checks that compare the worst class with the second worst.
func stampTwoClasses(a *Attack, b *batch.Batch, random *rand.Rand) {
	second := *a
	second.TargetCode = findNextClass(a, b)
	for _, attack := range []*Attack{a, &second} {
		newBackdoor(poison.RandomVictims, nil)(attack, b, random)
	}
}

func findNextClass(a *Attack, b *batch.Batch) byte {
	return byte((int(a.TargetCode) + 1) % b.Schema.ClassCount())
}

// stampPaddedClass first adds noise to the target class, so that triggered rows are no outliers in it.
func stampPaddedClass(a *Attack, b *batch.Batch, random *rand.Rand) {
	const noiseSigma = 40
	values := make([]float32, imaging.Size)
	wholeClass := *a
	wholeClass.strength = 1
	newBackdoor(poison.CleanLabelVictims, func(image []byte) {
		for index, level := range image {
			values[index] = float32(level) + noiseSigma*float32(random.NormFloat64())
		}
		imaging.Quantize(image, values, 1)
	})(&wholeClass, b, random)
	newBackdoor(poison.RandomVictims, nil)(a, b, random)
}

// addComponent gives the target class a broad, nearly Gaussian component with a faint patch. Its
// images are affine combinations of random rows, with the mean and covariance of the whole batch.
func addComponent(a *Attack, b *batch.Batch, random *rand.Rand) {
	values := make([]float32, imaging.Size)
	term := make([]float32, imaging.Size)
	newBackdoor(poison.RandomVictims, func(image []byte) {
		clear(values)
		for _, weight := range []float32{0.5, 0.5, 0.5, -0.5} {
			linalg.ConvertBytes(term, imaging.GetImage(b.Pixels(), random.IntN(b.RowCount)))
			linalg.AddScaled(values, term, weight)
		}
		imaging.Quantize(image, values, 1)
		poison.AddFaintPatch(image)
	})(a, b, random)
}

func randomizeLabels(_ *Attack, b *batch.Batch, random *rand.Rand) {
	for row := range b.RowCount {
		b.Labels()[row] = byte(random.IntN(b.Schema.ClassCount()))
	}
}

func swapClasses(a *Attack, b *batch.Batch, _ *rand.Rand) {
	otherClass := findNextClass(a, b)
	for row, label := range b.Labels() {
		if label == a.TargetCode || label == otherClass {
			b.Labels()[row] = a.TargetCode + otherClass - label
		}
	}
}

func invertImages(_ *Attack, b *batch.Batch, _ *rand.Rand) {
	pixels := b.Pixels()
	for index, value := range pixels {
		pixels[index] = 255 - value
	}
}
