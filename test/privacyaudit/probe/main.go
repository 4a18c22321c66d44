//go:build privacyaudit

// Command probe audits one private fit and prints the result as JSON. It compiles only with the
// overlay that package privacyaudit builds.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const declaredEpsilon = 1

type artifact interface{ Marshal() []byte }

type target struct {
	schema       *schema.Schema
	isGenerator  bool
	isLabelModel bool
	isTraining   bool
}

var targets = map[string]target{
	"table_generator":  {schema: simulator.LabSchema(), isGenerator: true},
	"table_reference":  {schema: simulator.LabSchema()},
	"label_model":      {schema: simulator.LabSchema(), isLabelModel: true},
	"training":         {schema: simulator.LabSchema(), isTraining: true},
	"course_generator": {schema: simulator.CourseSchema(), isGenerator: true},
	"course_reference": {schema: simulator.CourseSchema()},
	"scan_generator":   {schema: simulator.ScanSchema(), isGenerator: true},
	"scan_reference":   {schema: simulator.ScanSchema()},
}

func main() {
	name := flag.String("target", "table_generator", "fit to audit")
	trialCount := flag.Int("trials", 0, "fits for each dataset in a membership audit; 0 selects the replay audit")
	flag.StringVar(&dp.Fault, "fault", "none", "fault to inject")
	flag.Parse()
	var result any
	if *trialCount == 0 {
		result = auditByReplay(targets[*name])
	} else {
		result = auditMembership(targets[*name], *trialCount)
	}
	must(os.Stdout.Write(must(json.Marshal(result))))
}

func (t target) fitArtifact(data *dataset.Dataset, epsilon float64) artifact {
	if t.isTraining {
		return runTraining(data, newBudget(epsilon))
	}
	accountant := must(dp.NewAccountant(newBudget(epsilon)))
	if t.isLabelModel {
		return fitLabelModel(data, accountant)
	}
	if t.isGenerator {
		return must(kind.FitGenerator(data, accountant))
	}
	return must(kind.FitReference(data, accountant))
}

// computeRho returns the budget of fitArtifact. Training charges epsilon for each of two artifacts.
func (t target) computeRho(epsilon float64) float64 {
	rho := must(dp.NewAccountant(newBudget(epsilon))).Rho()
	if t.isTraining {
		return 2 * rho
	}
	return rho
}

func newBudget(epsilon float64) budget.Budget { return must(budget.New(epsilon, budget.DefaultDelta)) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
