package course

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table"
)

const (
	// staticShare is the static columns' part of the budget. The gradients get what it and releaseShares leave.
	staticShare = 0.05
	// clipCountShare of each gradient's part counts the courses that it clipped.
	clipCountShare = 0.02
	// eventGradientShare of the gradients' part goes to the event's node.
	eventGradientShare = 0.3
	// A survival table has no measurements to pay for.
	survivalStaticShare, survivalEventGradientShare = 0.3, 0.7

	// Only a course with the event has a large gradient in its node, so clippedEventShare is relative to those.
	clippedCourseShare, clippedEventShare, minClippedShare = 0.07, 0.1, 0.001
	// These bound the privacy noise in a node's log odds. Noise averages out over a pool, and shrinkage does not.
	maxStepNoise, maxEventNoise = 0.7, 0.8
	// The prior's slope is at most maxShrinkage standard deviations of a gradient's noise, which spares strong effects.
	maxShrinkage, minPriorPrecision = 2, 10
	// Validators reject a batch in which noise has tied a rare value to the event. So each weight of that node has at
	// most maxEventWeightNoise, and a slope that noise hardly ever exceeds.
	maxEventWeightNoise, maxEventShrinkage = 0.2, 4

	maxRate, initialDamping = 0.7, 6
	// The steps before firstAveragedStep only find the region of the optimum, and get earlyStepWeight of a later one's budget.
	newtonStepCount, firstAveragedStep, earlyStepWeight = 30, 13, 0.2
	// minCourseCurvature limits how far the residuals of a rare test or event are scaled up.
	minCourseCurvature = 0.5
)

// refreshSteps are the steps that draw new synthetic courses.
var refreshSteps = []int{0, 2, 4, 7, 10, 13, 19}

// Fit spends the remaining budget of accountant on a generator for data, which may be empty.
// It cannot fail, because a failure would reveal something about the data.
func Fit(data *dataset.Dataset, accountant *dp.Accountant) *Generator {
	accountant = accountant.Split("course generator", accountant.RemainingShare())
	d := course.NewDesign(data.Schema)
	// Whatever rows data has, each patient is now one course, which is the unit of every bound below.
	data = data.ArrangeCourses(data.Schema)
	courses, bounds := d.NewCourses(), batch.ListCourseBounds(data.Columns[0])
	static := &dataset.Dataset{Schema: d.StaticSchema, PatientCount: data.PatientCount}
	for patient := range data.PatientCount {
		d.AppendRows(courses, data.Columns, bounds[patient], bounds[patient+1])
		static.Patients = append(static.Patients, uint32(patient))
	}
	static.Columns = courses.Static
	share := staticShare
	if d.IsSurvival() {
		share = survivalStaticShare
	}
	g := &Generator{design: d, static: table.Fit(static, accountant.Split("static columns", share))}
	shares, patientCount := releaseShares(g, courses, accountant)
	f := &fitter{
		clipper: clipper{model: d.NewModel(shares)}, generator: g, stepCount: patientCount * shares.StepCount,
		accountant: accountant.Split("steps", accountant.RemainingShare()),
	}
	g.steps = f.model.Calibrate(f.fitWeights(courses), g.drawStatic)
	return g
}

// fitter takes damped Newton steps. Only their gradients read the real courses: Hessians and ridges
// come from the model's own samples, which cost no privacy.
type fitter struct {
	clipper

	generator  *Generator
	accountant *dp.Accountant
	// stepCount estimates the steps of the real courses.
	stepCount          float64
	hessian            *chain.Hessian
	ridges, thresholds []float32
}

func (f *fitter) fitWeights(courses *course.Courses) linalg.Matrix {
	layout := f.model.Layout
	eventShare := eventGradientShare
	if f.model.IsSurvival() {
		eventShare = survivalEventGradientShare
	}
	f.groups = []*group{
		{
			name: "event", share: eventShare, maxNoise: maxEventNoise,
			clippedShare: max(clippedEventShare*f.model.Shares.EventShare, minClippedShare),
		},
		{name: "step", share: 1 - eventShare, maxNoise: maxStepNoise, clippedShare: clippedCourseShare},
	}
	average := layout.NewWeights()
	for index := range average.Data {
		if node := index % average.ColumnCount; layout.IsRead(index/average.ColumnCount, node) {
			g := f.getGroup(node)
			g.indexes = append(g.indexes, int32(index))
		}
	}
	const averagedCount = newtonStepCount - firstAveragedStep
	const lateStepShare = 1 / (averagedCount + firstAveragedStep*earlyStepWeight)
	optimizer := layout.NewOptimizerFrom(f.model.NewPrior(), maxRate, initialDamping)
	for step := range newtonStepCount {
		if slices.Contains(refreshSteps, step) {
			f.refreshEstimates(optimizer.Weights, step, averagedCount*lateStepShare)
		}
		share := lateStepShare
		if step < firstAveragedStep {
			share *= earlyStepWeight
		}
		optimizer.TakeStep(f.releaseGradient(optimizer.Weights, courses, share), f.hessian, f.ridges, f.thresholds)
		if step >= firstAveragedStep {
			linalg.AddScaled(average.Data, optimizer.Weights.Data, 1.0/averagedCount)
		}
	}
	return average
}

func (f *fitter) getGroup(node int) *group {
	if node == course.EventColumn {
		return f.groups[0]
	}
	return f.groups[1]
}

// releaseGradient returns the mean clipped gradient of a step.
func (f *fitter) releaseGradient(weights linalg.Matrix, courses *course.Courses, share float64) linalg.Matrix {
	gradient := f.model.Layout.NewWeights()
	for groupIndex, sums := range f.sumGradients(weights, courses) {
		g := f.groups[groupIndex]
		sums, clippedCount := sums[:len(g.indexes)], sums[len(g.indexes):]
		noisy := f.accountant.ReleaseVector(g.name+" gradient", sums, courseNorm, share*g.share*(1-clipCountShare))
		for position, sum := range noisy.Values {
			index := int(g.indexes[position])
			gradient.Data[index] = float32(sum * f.getUnit(g, index%gradient.ColumnCount) / f.stepCount)
		}
		noisy = f.accountant.ReleaseVector(g.name+" clipped courses", clippedCount, 1, share*g.share*clipCountShare).
			Divide(f.stepCount / f.model.Shares.StepCount)
		g.adaptClipNorm(noisy.Values[0], noisy.Sigma)
	}
	return gradient
}

// refreshEstimates reads no real course. averagedShare is the budget of the steps that are averaged.
func (f *fitter) refreshEstimates(weights linalg.Matrix, step int, averagedShare float64) {
	m := f.model
	synthetic := m.Compile(weights).NewStream(m.Design, f.generator.drawStatic, [32]byte{byte(step)}).
		DrawCourses(m.CountSampledCourses())
	f.hessian, f.scales = m.NewHessian(weights, synthetic), f.scales[:0]
	for index, node := range m.Layout.Nodes {
		floor := minCourseCurvature / m.Shares.StepCount
		if unit := float64(f.hessian.Units[index]); node.Kind == chain.NodeLocation {
			floor *= unit * unit
		}
		f.scales = append(f.scales, float32(1/math.Sqrt(float64(f.hessian.Curvatures[index])+floor)))
	}
	if step == 0 {
		f.chooseClipNorms(weights, synthetic)
	}
	f.ridges, f.thresholds = make([]float32, len(f.scales)), make([]float32, len(f.scales))
	parallel.RunTasks(len(f.ridges), func(node int) { f.chooseRidge(node, averagedShare) })
}

// chooseRidge shrinks a node just enough that the predicted noise in its log odds is within the limit.
func (f *fitter) chooseRidge(node int, averagedShare float64) {
	const minRidgeRatio, maxRidgeRatio = 2, 3000
	g, eigenvalues := f.getGroup(node), f.hessian.ListEigenvalues(node)
	sigma := f.accountant.ComputeSigma(courseNorm, averagedShare*g.share) * f.getUnit(g, node) / f.stepCount
	predictNoise := func(ridge float64) float64 {
		variance := 0.0
		for _, value := range eigenvalues {
			variance += max(value, 0) / ((value + ridge) * (value + ridge))
		}
		return sigma * float64(f.hessian.Units[node]) * math.Sqrt(variance/float64(f.hessian.Curvatures[node]))
	}
	ridge, shrinkage := minRidgeRatio*sigma, float64(maxShrinkage)
	if node == course.EventColumn {
		ridge, shrinkage = sigma/maxEventWeightNoise, maxEventShrinkage
	}
	for ridge < maxRidgeRatio*sigma && predictNoise(ridge) > g.maxNoise {
		ridge *= 1.15
	}
	ridge += minPriorPrecision / f.stepCount
	f.ridges[node], f.thresholds[node] = float32(ridge), float32(shrinkage*sigma/ridge)
}
