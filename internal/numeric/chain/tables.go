package chain

import "math/bits"

// These tables are computed in integers, so they are equal on every processor. They are part of the
// format of a Sampler.

const (
	// One step of a table is 2^tableShift/logitUnit, or 1/64.
	tableShift   = 2
	stepsPerUnit = logitUnit >> tableShift
	// The tables of logits cover ±16.
	logitStepCount = 32 * stepsPerUnit
	firstScaleStep = minLogScale * stepsPerUnit
	scaleBits      = 16
	quantileBits   = 10
)

// findLogitStep returns the index of logit in exponentials and sigmoids.
func findLogitStep(logit int32) int32 {
	return min(max(logit>>tableShift+logitStepCount/2, 0), logitStepCount-1)
}

// exponentialUnit leaves room for the sum of maxGroupCount exponentials below 2^63.
const exponentialUnit = 1 << 32

// exponentials holds exponentialUnit·exp(logit) at the middle of each step.
var exponentials = func() (table [logitStepCount]uint64) {
	const (
		ratio   = 18160753814917686419 // 2^64 exp(-1/64)
		largest = 37794657551012555    // 2^32 exp(16 - 2.5/256)
	)
	value := uint64(largest)
	for step := logitStepCount - 1; step >= 0; step-- {
		table[step] = value
		high, low := bits.Mul64(value, ratio)
		value = high + low>>63
	}
	return table
}()

// sigmoids holds the probability of each step.
var sigmoids = func() (table [logitStepCount]uint32) {
	for step, exponential := range exponentials {
		high, low := bits.Mul64(exponential, 1<<probabilityBits)
		probability, _ := bits.Div64(high, low, exponential+exponentialUnit)
		table[step] = uint32(probability)
	}
	return table
}()

// scales holds 2^scaleBits times the scale of each step from firstScaleStep on.
var scales = func() (table [(maxLogScale - minLogScale) * stepsPerUnit]int32) {
	for index := range table {
		table[index] = int32(exponentials[logitStepCount/2+firstScaleStep+index] / (exponentialUnit >> scaleBits))
	}
	return table
}()

// logisticQuantiles holds the start and the width, in units of 1/latentUnit, of equally likely intervals of
// the standard logistic distribution. Each outer interval has the width 2, which gives it its tail's mean.
var logisticQuantiles = func() (table [1 << quantileBits][2]int32) {
	const stepWidth, stepMiddle = latentUnit / stepsPerUnit, 3 * latentUnit / logitUnit / 2
	step := 0
	for index := 1; index < len(table); index++ {
		probability := uint32(index) << (probabilityBits - quantileBits)
		for sigmoids[step+1] <= probability {
			step++
		}
		fraction := (probability - sigmoids[step]) * stepWidth / (sigmoids[step+1] - sigmoids[step])
		table[index][0] = int32(step-logitStepCount/2)*stepWidth + stepMiddle + int32(fraction)
	}
	table[0][0] = table[1][0] - 2*latentUnit
	table[len(table)-1][1] = 2 * latentUnit
	for index := range len(table) - 1 {
		table[index][1] = table[index+1][0] - table[index][0]
	}
	return table
}()
