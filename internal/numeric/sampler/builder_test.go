package sampler

import (
	"encoding/binary"
	"math"
)

// AppendContext appends the distribution of the next context: values[i] has probability
// proportional to weights[i]. There must be 1 to Width values. If the weights have no positive
// finite sum, the values are equally likely.
func (v *Variable) AppendContext(values []byte, weights []float64) {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	// Vose's method: each entry with a mass below 1 is filled from an entry with a mass above 1.
	masses := make([]float64, 0, 16)
	small := make([]int, 0, 16)
	large := make([]int, 0, 16)
	for index := range v.Width {
		mass := 0.0
		value := values[min(index, len(values)-1)]
		if index < len(values) {
			mass = float64(v.Width) / float64(len(values))
			if sum > 0 && sum <= math.MaxFloat64 {
				mass = weights[index] / sum * float64(v.Width)
			}
		}
		masses = append(masses, mass)
		v.Table = append(v.Table, value, value, 0, 0)
		if mass < 1 {
			small = append(small, index)
		} else {
			large = append(large, index)
		}
	}
	entries := v.Table[len(v.Table)-v.Width*entrySize:]
	for len(small) > 0 && len(large) > 0 {
		index := small[len(small)-1]
		alias := large[len(large)-1]
		small = small[:len(small)-1]
		entries[index*entrySize+1] = values[alias]
		threshold := uint16(min(masses[index]*(1<<16)+0.5, math.MaxUint16))
		binary.LittleEndian.PutUint16(entries[index*entrySize+2:], threshold)
		masses[alias] -= 1 - masses[index]
		if masses[alias] < 1 {
			small = append(small, alias)
			large = large[:len(large)-1]
		}
	}
}

// SetSummands makes the variable's value the index of the interval in which the sum of effects lies,
// where effects[i] is indexed by the value of Parents[i]. The intervals have the width step, from lowest on.
func (v *Variable) SetSummands(effects [][]float64, lowest, step float64) {
	for limit := float64(math.MaxInt16); v.Summands == nil || v.boundSum() > math.MaxInt16; limit *= 0.8 {
		v.Summands = make([][]int16, len(effects))
		for parent, values := range effects {
			for _, value := range values {
				summand := (value - lowest/float64(len(effects))) / step * sumUnit
				v.Summands[parent] = append(v.Summands[parent], int16(math.Round(min(max(summand, -limit), limit))))
			}
		}
	}
}
