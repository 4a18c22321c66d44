package course

import (
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// startGroupShare is a part of the whole budget, which only a site with other starts than the most common one pays.
const startGroupShare = 0.04

// releaseStartShares corrects shares, the static generator's shares of the levels of starts. Its histogram adds other
// starts where there are none, and loses rare ones, so those are measured apart unless they are the majority.
func releaseStartShares(shares []float64, starts []byte, patientCount float64, accountant *dp.Accountant) {
	levels := shares[:len(shares)-1]
	common, otherCounts := floats.MaxIdx(levels), make([]int, len(starts))
	groupCounts := make([]int64, course.DistanceGroupCount)
	for patient, start := range starts {
		if int(start) != common {
			otherCounts[patient] = 1
			groupCounts[course.FindDistanceGroup(int(start), common)]++
		}
	}
	otherShare := releaseSignificantCount("courses with another start", otherCounts, accountant) / patientCount
	if otherShare > 0.5 {
		return
	}
	shares[len(levels)] = 0
	if otherShare == 0 {
		clear(levels)
	} else {
		counts := accountant.ReleaseVector("courses by start", groupCounts, 1, startGroupShare)
		fitStartGroups(levels, common, counts, otherShare)
	}
	levels[common] = 1 - floats.Sum(levels)
}

// fitStartGroups divides otherShare among the groups of distances from common by counts, but for the groups whose counts
// noise explains. A group keeps the shape of its levels, and what they lack is spread evenly. levels[common] becomes 0.
func fitStartGroups(levels []float64, common int, counts dp.Noisy, otherShare float64) {
	const minGroupSignalToNoise = 1.25
	var widths, current, expected [course.DistanceGroupCount]float64
	for level, share := range levels {
		group := course.FindDistanceGroup(level, common)
		widths[group]++
		current[group] += share
		if count := counts.Values[group]; level != common && count > minGroupSignalToNoise*counts.Sigma {
			expected[group] = count
		}
	}
	floats.Scale(otherShare/max(floats.Sum(expected[:]), counts.Sigma), expected[:])
	for level := range levels {
		if group := course.FindDistanceGroup(level, common); current[group] > expected[group] {
			levels[level] *= expected[group] / current[group]
		} else {
			levels[level] += (expected[group] - current[group]) / widths[group]
		}
	}
}
