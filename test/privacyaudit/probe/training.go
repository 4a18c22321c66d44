//go:build privacyaudit

package main

import (
	"os"
	"path/filepath"
	"sync"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

// getSite returns the site of all fits, so that neighbors have the same split key.
var getSite = sync.OnceValue(func() *state.Site {
	return must(state.Create(must(os.MkdirTemp("", "site")), must(budget.New(1e6, 0.1))))
})

// trainingOutput is both models of training.Train, and the counts on which the next input check depends.
type trainingOutput []byte

func (o trainingOutput) Marshal() []byte { return o }

func runTraining(data *dataset.Dataset, cost budget.Budget) trainingOutput {
	site := getSite()
	artifacts := must(training.Train(site, data, training.Options{GeneratorCost: cost, ReferenceCost: cost}))
	output := must(os.ReadFile(filepath.Join(site.Directory(), "fit-counts", data.Schema.Name+".json")))
	for _, stored := range artifacts {
		output = append(output, must(site.LoadArtifact(stored.ID)).Model...)
	}
	return output
}
