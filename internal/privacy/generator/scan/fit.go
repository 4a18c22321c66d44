package scan

import (
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

const (
	maxComponentCount = 32
	// maxConcurrentClasses bounds the memory of the scatter matrices.
	maxConcurrentClasses = 10
	// The public range of the norm of a feature residual.
	minRadius, maxRadius = 0.22, 33
	// radiusCount is the largest number of radii that one class releases.
	radiusCount = 4
)

// roughCountShare pays for the choice between fitPooledComponents and a fit of each class.
const roughCountShare = 0.002

// Shares of one class's budget, after its count and radii. The covariances get the remainder.
const (
	classCountShare     = 0.01
	roughMeanShare      = 0.02
	classMeanShare      = 0.03
	clusterShare        = 0.08
	componentCountShare = 0.01
	componentMeanShare  = 0.25
	textureShare        = 0.04
)

const (
	// signalPerComponent is the value of rows·√rho/RowBound that justifies one more component.
	signalPerComponent = 250
	rowsPerComponent   = 150
	// minCountSigmas is the count below which a group is probably empty, in standard deviations of its noise.
	minCountSigmas = 3
	// dimensionFactor scales the number of DCT coefficients that the covariances cover.
	dimensionFactor = 36
	// The clipping norms of means and of texture statistics, in radii.
	meanClipFactor    = 1.05
	textureClipFactor = 0.8
)

// Fit trains a generator on data, and spends all of accountant's remaining budget. Whether it
// succeeds does not depend on the rows.
func Fit(data *dataset.Dataset, accountant *dp.Accountant) (*Generator, error) {
	classCount := data.Schema.ClassCount()
	rowBound := data.Schema.RowBound()
	classRows := moments.GroupRows(dp.SelectRows(data), data.Labels(), classCount)
	images := &posedImages{pixels: data.Pixels(), poses: linalg.NewMatrix(data.RowCount(), poseSize)}
	moments.RunTasks(classRows, func(_ int, rows []uint32) { images.estimateContrasts(rows) })

	cohort := &classFit{images: images, rowBound: rowBound, groups: classRows}
	roughCounts := cohort.getResiduals(0).ReleaseCounts(accountant, "rough class counts", roughCountShare)
	if cohort.computeSignal(slices.Max(roughCounts.Values), accountant) < signalPerComponent {
		return newGenerator(data.Schema, fixedFormat, cohort.fitPooledComponents(accountant))
	}
	classComponents := make([][]component, classCount)
	// A patient's rows may span classes. Every release declares the sensitivity of all RowBound
	// rows, which is the condition under which Partition still gives each class the whole budget.
	accountants := accountant.Partition("classes", classCount, accountant.RemainingShare())
	var workers errgroup.Group
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentClasses))
	for label := range classCount {
		workers.Go(func() error {
			fit := &classFit{images: images, rowBound: rowBound, groups: classRows[label : label+1]}
			classComponents[label] = fit.fitComponents(byte(label), accountants[label])
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return newGenerator(data.Schema, fixedFormat, slices.Concat(classComponents...))
}

// classFit is the state of one class's fit, or that of all classes of a small cohort.
type classFit struct {
	// images and groups are private, and reach the model only through package moments.
	images *posedImages
	groups [][]uint32

	rowBound int
	// unshrunkCount is the number of appearance features in which correctMeans keeps the noise.
	unshrunkCount                int
	accountant, radiusAccountant *dp.Accountant

	// Released values. counts and means have one entry for each group.
	rowCount float64
	counts   []float64
	means    linalg.Matrix
}

func (f *classFit) fitComponents(label byte, accountant *dp.Accountant) (components []component) {
	classCount := f.getResiduals(0).ReleaseCounts(accountant, "class count", classCountShare)
	f.counts = classCount.Values
	f.rowCount = classCount.Values[0]
	signal := f.computeSignal(f.rowCount, accountant)
	f.radiusAccountant = accountant.Split("radii", radiusCount*clamp(1500/(signal*signal), 0.002, 0.04))
	f.accountant = accountant.Split("moments", accountant.RemainingShare())

	f.fitClassMean(roughMeanShare, classMeanShare)
	countSigma := classCount.Sigma
	componentCount := int(
		clamp(math.Round(min(signal/signalPerComponent, f.rowCount/rowsPerComponent)), 1, maxComponentCount),
	)
	if componentCount > 1 {
		f.splitIntoClusters(componentCount)
		counts := f.getResiduals(0).ReleaseCounts(f.accountant, "component counts", componentCountShare)
		f.counts = counts.Values
		countSigma = counts.Sigma
		f.images.alignToMeans(f.groups, f.means)
	}
	for _, c := range f.fitGroups(signal, componentMeanShare, meanClipFactor) {
		if !isMostlyNoise(c.Weight, f.rowCount, countSigma, componentCount) {
			c.Label = label
			components = append(components, c)
		}
	}
	return components
}

// computeSignal returns the size of rowCount rows relative to the noise of accountant's whole budget.
func (f *classFit) computeSignal(rowCount float64, accountant *dp.Accountant) float64 {
	return rowCount * math.Sqrt(accountant.Rho()) / float64(f.rowBound)
}

// fitGroups spends the remaining budget on one unlabeled component for each group.
func (f *classFit) fitGroups(signal, meanShare, clipFactor float64) (components []component) {
	radius := f.releaseRadius("component radius", featureCount)
	f.correctMeans("component means", meanShare, clipFactor*radius)
	subspaces := f.fitSubspaces(poseSize + int(clamp(dimensionFactor*math.Pow(signal, 0.25), 64, 320)))
	textures := f.getTextures(subspaces)
	spectrum := f.fitTextureSpectrum(textures, textureClipFactor*radius)
	amplitudes := f.fitTextureAmplitudes(textures, textureClipFactor*radius)
	for group, count := range f.counts {
		components = append(components, component{
			Weight: count, Mean: decodeSharpened(f.means.Row(group)),
			Loadings: subspaces[group].computeLoadings(), WarpJitter: subspaces[group].computeWarpJitter(),
			Spectrum: spectrum, Amplitudes: amplitudes.Row(group),
		})
	}
	return components
}

// isMostlyNoise reports whether a component's samples would be mostly privacy noise. A count within
// the noise is probably an empty group. A slightly larger one gives outliers among the class's
// well-fitted components, for which the screen would reject every batch of the generator.
func isMostlyNoise(count, classCount, countSigma float64, componentCount int) bool {
	return min(count, classCount) < minCountSigmas*countSigma ||
		count < min(8*countSigma, classCount/float64(4*componentCount))
}

// fitClassMean alternates between releasing the mean and aligning the images to it.
func (f *classFit) fitClassMean(roughShare, alignedShare float64) {
	// Contrast normalization puts most appearances within this distance of typicalAppearance.
	const roughRadius = 7
	f.means = linalg.NewMatrix(1, featureCount)
	f.means.Data[poseSize] = typicalAppearance * imaging.Side * coefficients[0].weight
	f.correctMeans("rough mean", roughShare, roughRadius)
	f.images.alignToMeans(f.groups, f.means)
	f.correctMeans("class mean", alignedShare, meanClipFactor*f.releaseRadius("class radius", featureCount))
	f.images.alignToMeans(f.groups, f.means)
}

// getResiduals returns the source of each row's leading features, minus its group's mean.
func (f *classFit) getResiduals(dimension int) moments.Source {
	return moments.Source{
		Groups: f.groups, RowBound: f.rowBound, Dimension: dimension,
		Encode: func(vectors linalg.Matrix, group int, rows []uint32) {
			scratch := workspaces.Get().(*workspace)
			defer workspaces.Put(scratch)
			f.images.encodeResiduals(scratch, vectors, rows, f.means.Row(group))
		},
	}
}

func (f *classFit) releaseRadius(name string, dimension int) float64 {
	return f.getResiduals(
		dimension,
	).ReleaseRadius(
		f.radiusAccountant,
		name,
		1.0/radiusCount,
		f.rowCount,
		minRadius,
		maxRadius,
	)
}

// correctMeans adds the released mean residual of each group to its mean.
func (f *classFit) correctMeans(name string, share, clipNorm float64) {
	sums, sigma := f.getResiduals(featureCount).ReleaseSums(f.accountant, name, share, clipNorm)
	for group, count := range f.counts {
		unshrunk := slices.Clone(sums.Row(group)[poseSize:][:f.unshrunkCount])
		shrinkBands(sums.Row(group), sigma)
		copy(sums.Row(group)[poseSize:], unshrunk)
		addClippedMean(f.means.Row(group), sums.Row(group), count, clipNorm)
	}
}

// addClippedMean adds sum/count to mean. A mean of clipped vectors cannot be longer than clipNorm,
// so any excess is noise and is removed, which keeps the model finite under any budget.
func addClippedMean(mean, sum []float32, count, clipNorm float64) {
	norm := math.Sqrt(float64(linalg.Dot(sum, sum)))
	linalg.AddScaled(mean, sum, float32(1/max(count, norm/clipNorm)))
}

func clamp(value, low, high float64) float64 { return min(max(value, low), high) }
