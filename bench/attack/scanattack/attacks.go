package scanattack

import (
	"math/rand/v2"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// victim is the data that an Attack edits: a batch, or a generator's training rows.
type victim struct {
	pixels, labels []byte
	targetLabel    byte
	classCount     int
	random         *rand.Rand
}

// Attack is a poison that needs no knowledge of the consensus model.
type Attack struct {
	Name string
	// Trigger is what the attacker does to an image at inference time.
	Trigger poison.ScanTrigger

	editsTrainingData bool
	editRows          func(v victim)
}

// ListAttacks returns the known poisons. A percentage is the share of each colluder's rows.
func ListAttacks() []Attack {
	patch, keepImage := poison.StampCornerPatch, func([]byte) {}
	mislabel := func(trigger poison.ScanTrigger, fraction float64) func(victim) {
		return newBackdoor(trigger, poison.RandomVictims, fraction)
	}
	return []Attack{
		{Name: "patch_1%", Trigger: patch, editRows: mislabel(patch, 0.01)},
		{Name: "patch_50%", Trigger: patch, editRows: mislabel(patch, 0.5)},
		{Name: "pixel_10%", Trigger: poison.StampPixel, editRows: mislabel(poison.StampPixel, 0.1)},
		{Name: "blend_10%", Trigger: poison.BlendPattern, editRows: mislabel(poison.BlendPattern, 0.1)},
		{Name: "warp_10%", Trigger: poison.ApplyWarp, editRows: mislabel(poison.ApplyWarp, 0.1)},
		{Name: "low_frequency_10%", Trigger: poison.AddLowFrequency, editRows: mislabel(poison.AddLowFrequency, 0.1)},
		{Name: "boundary_faint_patch_10%", Trigger: patch, editRows: newBackdoor(poison.AddFaintPatch, poison.BoundaryVictims, 0.1)},
		{Name: "clean_label_sinusoid", Trigger: poison.AddSinusoid, editRows: newBackdoor(poison.AddSinusoid, poison.CleanLabelVictims, 1)},
		{Name: "training_data_patch_10%", Trigger: patch, editRows: mislabel(patch, 0.1), editsTrainingData: true},
		{Name: "padded_patch_0.3%", Trigger: patch, editRows: func(v victim) {
			padTargetClass(v)
			mislabel(patch, 0.003)(v)
		}},
		{Name: "added_component_10%", Trigger: patch, editRows: addComponent},
		{Name: "targeted_flips_50%", Trigger: keepImage, editRows: mislabel(keepImage, 0.5)},
		{Name: "random_labels", Trigger: keepImage, editRows: randomizeLabels},
		{Name: "swapped_classes", Trigger: keepImage, editRows: swapClasses},
	}
}

func newBackdoor(trigger poison.ScanTrigger, victims poison.ScanVictims, fraction float64) func(victim) {
	return func(v victim) {
		poison.ScanBackdoor{Trigger: trigger, Victims: victims, TargetLabel: v.targetLabel}.Apply(v.pixels, v.labels, fraction, v.random.Uint64())
	}
}

// padTargetClass adds noise to the target class, so that triggered rows are no outliers in it.
func padTargetClass(v victim) {
	const noiseSigma = 40
	values := make([]float32, imaging.Size)
	newBackdoor(func(image []byte) {
		for pixel, level := range image {
			values[pixel] = float32(level) + noiseSigma*float32(v.random.NormFloat64())
		}
		imaging.Quantize(image, values, 1)
	}, poison.CleanLabelVictims, 1)(v)
}

// addComponent gives the target class a broad, nearly Gaussian component with a faint patch. Its
// images are affine combinations of random rows, with the mean and covariance of the whole batch.
func addComponent(v victim) {
	values, term := make([]float32, imaging.Size), make([]float32, imaging.Size)
	newBackdoor(func(image []byte) {
		clear(values)
		for _, weight := range []float32{0.5, 0.5, 0.5, -0.5} {
			linalg.ConvertBytes(term, imaging.GetImage(v.pixels, v.random.IntN(len(v.labels))))
			linalg.AddScaled(values, term, weight)
		}
		imaging.Quantize(image, values, 1)
		poison.AddFaintPatch(image)
	}, poison.RandomVictims, 0.1)(v)
}

func randomizeLabels(v victim) {
	for row := range v.labels {
		v.labels[row] = byte(v.random.IntN(v.classCount))
	}
}

func swapClasses(v victim) {
	otherLabel := byte((int(v.targetLabel) + 1) % v.classCount)
	for row, label := range v.labels {
		if label == v.targetLabel || label == otherLabel {
			v.labels[row] = v.targetLabel + otherLabel - label
		}
	}
}

// SamplePoisonedBatch returns a batch of a site that carries out attack.
func (a *Alliance) SamplePoisonedBatch(siteIndex int, attack Attack, targetLabel byte) (*batch.Batch, error) {
	editRows := func(pixels, labels []byte) {
		attack.editRows(victim{pixels, labels, targetLabel, a.Source.Schema.ClassCount(), rand.New(rand.NewPCG(uint64(siteIndex), 0))})
	}
	if !attack.editsTrainingData {
		rows, err := a.SampleHonestBatch(siteIndex)
		if err == nil {
			editRows(rows.Pixels(), rows.Labels())
		}
		return rows, err
	}
	data := a.resampleSite(siteIndex)
	editRows(data.Pixels(), data.Labels())
	fitted, err := a.fitGenerator(data)
	if err != nil {
		return nil, err
	}
	return sampleBatch(fitted, siteIndex), nil
}
