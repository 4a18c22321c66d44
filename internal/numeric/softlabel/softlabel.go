// Package softlabel converts fixed-point logits to class probabilities and sampled labels, with
// results that are bit-for-bit equal on every CPU.
package softlabel

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
)

const (
	// LogitUnit is the fixed-point value of one unit of log-odds.
	LogitUnit = 256
	// maxLogitGap bounds how far a class's logit lies below the largest, so no probability is zero.
	maxLogitGap = 16 * LogitUnit
)

// exponentials[gap] is 2^24 exp(-gap/LogitUnit). Integer arithmetic makes it equal on every CPU.
var exponentials = func() (table [maxLogitGap + 1]uint32) {
	const ratio = 4278222805 // 2^32 exp(-1/LogitUnit)
	value := uint64(1 << 32)
	for gap := range table {
		table[gap] = uint32(value >> 8)
		value = (value*ratio + 1<<31) >> 32
	}
	return table
}()

// ComputeProbabilities returns the softmax of each row of classCount logits. Its only
// floating-point operations are conversion and division, which IEEE 754 defines exactly.
func ComputeProbabilities(logits []int32, classCount int) []float32 {
	if classCount == 2 {
		return computeBinaryProbabilities(logits)
	}
	probabilities := make([]float32, 0, len(logits))
	weights := make([]uint32, classCount)
	for row := range slices.Chunk(logits, classCount) {
		sum := float64(exponentiate(weights, row))
		for _, weight := range weights {
			probabilities = append(probabilities, float32(float64(weight)/sum))
		}
	}
	return probabilities
}

// binaryProbabilities[maxLogitGap+d] holds the probabilities of two classes whose logits differ by d.
var binaryProbabilities = func() (table [2*maxLogitGap + 1][2]float32) {
	for index := range table {
		var weights [2]uint32
		sum := float64(exponentiate(weights[:], []int32{maxLogitGap, int32(index)}))
		table[index] = [2]float32{float32(float64(weights[0]) / sum), float32(float64(weights[1]) / sum)}
	}
	return table
}()

func computeBinaryProbabilities(logits []int32) []float32 {
	probabilities := make([]float32, len(logits))
	for index := 0; index+1 < len(logits); index += 2 {
		difference := min(max(logits[index+1]-logits[index], -maxLogitGap), maxLogitGap)
		*(*[2]float32)(probabilities[index:]) = binaryProbabilities[maxLogitGap+difference]
	}
	return probabilities
}

// DeriveSeed returns an independent seed for each of a row's labels. The first has seed itself.
func DeriveSeed(seed [32]byte, labelIndex int) [32]byte {
	if labelIndex == 0 {
		return seed
	}
	return sha256.Sum256(append(seed[:], byte(labelIndex)))
}

// DrawLabels samples each element of labels from the softmax of its row of classCount logits.
func DrawLabels(labels []byte, logits []int32, classCount int, seed [32]byte) {
	random := rand.NewChaCha8(sha256.Sum256(append(seed[:], "consensus labels"...)))
	weights := make([]uint32, classCount)
	if classCount == 2 {
		drawBinaryLabels(labels, logits, random)
		return
	}
	for row := range labels {
		sum := exponentiate(weights, logits[row*classCount:][:classCount])
		draw := uint32(random.Uint64() >> 32 * uint64(sum) >> 32)
		class := 0
		for ; draw >= weights[class]; class++ {
			draw -= weights[class]
		}
		labels[row] = byte(class)
	}
}

// drawBinaryLabels gives the labels of DrawLabels' general case, without its unpredictable branches.
func drawBinaryLabels(labels []byte, logits []int32, random *rand.ChaCha8) {
	for row := range labels {
		first := logits[2*row]
		second := logits[2*row+1]
		largest := max(first, second)
		firstWeight := exponentials[min(largest-first, maxLogitGap)]
		sum := firstWeight + exponentials[min(largest-second, maxLogitGap)]
		var label byte
		if uint32(random.Uint64()>>32*uint64(sum)>>32) >= firstWeight {
			label = 1
		}
		labels[row] = label
	}
}

// exponentiate writes the unnormalized softmax of logits to weights, and returns its sum.
func exponentiate(weights []uint32, logits []int32) (sum uint32) {
	largest := slices.Max(logits)
	for class, logit := range logits {
		weights[class] = exponentials[min(largest-logit, maxLogitGap)]
		sum += weights[class]
	}
	return sum
}
