//go:build privacyaudit

package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/generator"
)

const (
	// tailProbability applies to each of two error rates, so the bound has 95% confidence.
	tailProbability = 0.025
	// maxArrayLength bounds the number of features taken from one array of an artifact.
	maxArrayLength     = 256
	attackFeatureCount = 16
)

type membershipResult struct{ EpsilonLowerBound float64 }

type features map[string]float64

// auditMembership fits trialCount times without and with a planted patient. The first half of the
// trials trains a distinguisher. Its error rates on the second half bound epsilon from below,
// since differential privacy implies truePositiveRate ≤ exp(epsilon)·falsePositiveRate + delta.
func auditMembership(t target, trialCount int) membershipResult {
	background := simulateBackground(t.schema, 1000, 4)
	datasets := [2]*dataset.Dataset{background, plantPatient(background, t.listPlantedPatients()[0])}
	var training, test [2][]features
	for index, data := range datasets {
		trials := make([]features, trialCount)
		parallel.RunTasks(trialCount, func(trial int) {
			trials[trial] = extractFeatures(t.fitArtifact(data, declaredEpsilon), datasets[1])
		})
		training[index] = trials[:trialCount/2]
		test[index] = trials[trialCount/2:]
	}
	weights := trainDistinguisher(training)
	trainingScores := computeScores(weights, training)
	sorted := slices.Sorted(slices.Values(slices.Concat(trainingScores[:]...)))
	bestThreshold := 0.0
	bestBound := math.Inf(-1)
	for index := range len(sorted) - 1 {
		threshold := (sorted[index] + sorted[index+1]) / 2
		if bound := computeEpsilonBound(trainingScores, threshold); bound > bestBound {
			bestThreshold = threshold
			bestBound = bound
		}
	}
	return membershipResult{max(0, computeEpsilonBound(computeScores(weights, test), bestThreshold))}
}

// extractFeatures gives the attacker the stored parameters, which is more than leaves a site. A
// table or course generator's are opaque, so its features are the frequencies of the planted row's codes.
func extractFeatures(fitted artifact, planted *dataset.Dataset) features {
	if model, isLabelModel := fitted.(labelModel); isLabelModel {
		return model.extractFeatures(planted)
	}
	result := features{}
	if sampler, isGenerator := fitted.(generator.Generator); isGenerator && !planted.Schema.HasImages() {
		for column, codes := range sampler.Sample([32]byte{}, 100_000).Columns {
			result[fmt.Sprint(column)] = float64(bytes.Count(codes, planted.Columns[column][:1]))
		}
		return result
	}
	var decoded any
	must(0, codec.Unmarshal(fitted.Marshal(), &decoded))
	result.addNumbers("", decoded, planted)
	return result
}

func (f features) addNumbers(path string, node any, planted *dataset.Dataset) {
	switch node := node.(type) {
	case float64:
		f[path] = node
	case []any:
		f[path] = float64(len(node))
		for index, child := range node[:min(len(node), maxArrayLength)] {
			f.addNumbers(fmt.Sprint(path, "/", index), child, planted)
		}
	case map[any]any:
		if _, isComponent := node["loadings"]; isComponent {
			f.addComponent(node, planted.Pixels())
		}
		for key, child := range node {
			f.addNumbers(fmt.Sprint(path, "/", key), child, planted)
		}
	}
}

// trainDistinguisher is diagonal linear discriminant analysis on the most separated features.
func trainDistinguisher(trials [2][]features) features {
	weights := features{}
	separations := features{}
	for _, trial := range trials[1] {
		maps.Copy(weights, trial)
	}
	for name := range weights {
		var means, variances [2]float64
		for index := range trials {
			var values []float64
			for _, trial := range trials[index] {
				values = append(values, trial[name])
			}
			means[index], variances[index] = stat.MeanVariance(values, nil)
		}
		difference := means[1] - means[0]
		weights[name] = difference / (variances[0] + variances[1] + 0.01*difference*difference + 1e-30)
		separations[name] = weights[name] * difference
	}
	names := slices.SortedFunc(
		maps.Keys(weights),
		func(a, b string) int { return cmp.Compare(separations[b], separations[a]) },
	)
	for _, name := range names[min(len(names), attackFeatureCount):] {
		delete(weights, name)
	}
	return weights
}

func computeScores(weights features, trials [2][]features) (scores [2][]float64) {
	for index := range trials {
		for _, trial := range trials[index] {
			score := 0.0
			for name, weight := range weights {
				score += weight * trial[name]
			}
			scores[index] = append(scores[index], score)
		}
	}
	return scores
}

// computeEpsilonBound uses Clopper-Pearson limits on the rates of scores above threshold.
func computeEpsilonBound(scores [2][]float64, threshold float64) float64 {
	var aboveCounts [2]float64
	for index := range scores {
		for _, score := range scores[index] {
			if score > threshold {
				aboveCounts[index]++
			}
		}
	}
	trialCount := float64(len(scores[0]))
	truePositiveRate := computeRateLowerLimit(aboveCounts[1], trialCount)
	falsePositiveRate := 1 - computeRateLowerLimit(trialCount-aboveCounts[0], trialCount)
	return math.Log(max(truePositiveRate-budget.DefaultDelta, 0) / falsePositiveRate)
}

func computeRateLowerLimit(successCount, trialCount float64) float64 {
	if successCount == 0 {
		return 0
	}
	return distuv.Beta{Alpha: successCount, Beta: trialCount - successCount + 1}.Quantile(tailProbability)
}
