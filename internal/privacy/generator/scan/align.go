package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

const (
	alignmentStepCount = 3
	// warpStiffness is the penalty on a squared warp parameter of frequency 1.
	warpStiffness = 2.2
	// stepDamping keeps a step small where the template has too little structure to constrain it.
	stepDamping = 1
)

// aligner registers images to one template by damped Gauss-Newton steps. With the template's
// Jacobian in place of each image's, a step is linear: warp' = warp·retention + error·correction.
type aligner struct {
	template              []float32
	retention, correction linalg.Matrix
}

func newAligner(template []float32) *aligner {
	const size = imaging.WarpParameterCount
	jacobian := imaging.ComputeWarpJacobian(template).Transpose()
	curvature := linalg.NewMatrix(size, size)
	linalg.AddTransposedProduct(curvature, jacobian, jacobian)
	penalized := linalg.WrapMatrix(slices.Clone(curvature.Data), size, size)
	for parameter := range size {
		frequency := imaging.ComputeWarpFrequency(parameter)
		penalized.Row(parameter)[parameter] += float32(warpStiffness * frequency * frequency)
		curvature.Row(parameter)[parameter] += stepDamping
	}
	inverse := linalg.InvertCovariance(penalized, stepDamping)

	a := &aligner{
		template:   template,
		retention:  linalg.NewMatrix(size, size),
		correction: linalg.NewMatrix(imaging.Size, size),
	}
	linalg.Multiply(a.retention, curvature, inverse)
	linalg.Multiply(a.correction, jacobian, inverse)
	return a
}

// alignToMeans improves the warp of every row in groups[i] toward the appearance in row i of means.
func (p *posedImages) alignToMeans(groups [][]uint32, means linalg.Matrix) {
	aligners := make([]*aligner, len(groups))
	for group := range aligners {
		aligners[group] = newAligner(decodeFeatures(means.Row(group))[poseSize:])
	}
	moments.RunTasks(groups, func(group int, rows []uint32) {
		scratch := workspaces.Get().(*workspace)
		defer workspaces.Put(scratch)
		nextWarps := linalg.NewMatrix(moments.ChunkSize, imaging.WarpParameterCount)
		for chunk := range slices.Chunk(rows, moments.ChunkSize) {
			for range alignmentStepCount {
				aligners[group].updateWarps(p, chunk, scratch, nextWarps.SliceRows(0, len(chunk)))
			}
		}
	})
}

func (a *aligner) updateWarps(images *posedImages, rows []uint32, scratch *workspace, nextWarps linalg.Matrix) {
	differences := images.computeAppearances(scratch, rows)
	for index := range rows {
		linalg.Combine(differences.Row(index), -1, a.template, 1)
	}
	linalg.Multiply(nextWarps, scratch.warps.SliceRows(0, len(rows)), a.retention)
	linalg.AddProduct(nextWarps, differences, a.correction)
	for index, row := range rows {
		copy(images.poses.Row(int(row)), nextWarps.Row(index))
	}
}
