// Command noiselog fits both generators and both references over a grid of budgets and dataset
// sizes, and prints the noise record that the site saves for each fit as one line of JSON. Further
// lines hold the records of whole sequences of fits, with their total under Rényi accounting.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

func main() {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		if err := printSequence(random); err != nil {
			log.Fatal(err)
		}
	}
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), simulator.ScanSchema()} {
		for _, patientCount := range []int{10, 5000} {
			data := simulator.Simulate(tableSchema, 1, 0, patientCount)
			for _, cost := range listBudgets() {
				// The first artifact also pays for the patient counts, so the reference runs in both positions.
				for _, options := range []training.Options{{GeneratorCost: cost, ReferenceCost: cost}, {ReferenceCost: cost}} {
					if err := printNoiseLogs(data, options); err != nil {
						log.Fatal(err)
					}
				}
			}
		}
	}
}

// printSequence adds random fits, each after some refusals, until the next would exceed a random cap.
func printSequence(random *rand.Rand) error {
	drawBudget := func(minMicroEpsilon float64) budget.Budget {
		return budget.Budget{
			MicroEpsilon: int64(minMicroEpsilon * math.Pow(10, random.Float64())),
			PicoDelta:    int64(math.Pow(10, 6*random.Float64())),
		}
	}
	limit := budget.Cap{Budget: drawBudget(3e6), Accounting: budget.AccountingRenyi}
	var total budget.Total
	var records []dp.Record
	for cost := drawBudget(2e5); !total.Add(budget.NewTotal(cost)).Exceeds(limit); cost = drawBudget(2e5) {
		accountant, err := dp.NewGatedAccountant(cost, dp.GateDraws{dp.NewGate(cost).Scale: 1 + random.IntN(50)})
		if err != nil {
			return err
		}
		accountant.ReleaseVector("sum", []int64{0}, 1<<20, 1)
		total, records = total.Add(budget.NewTotal(cost)), append(records, accountant.Records()...)
	}
	spent := limit.ComputeSpent(total)
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"target": "sequence", "records": records, "epsilon": spent.Epsilon(), "delta": spent.Delta(),
	})
}

func listBudgets() (budgets []budget.Budget) {
	for _, microEpsilon := range []int64{1000, 100_000, 1_000_000, 3_000_000, 10_000_000} {
		for _, picoDelta := range []int64{1, 1000, 10_000_000} {
			budgets = append(budgets, budget.Budget{MicroEpsilon: microEpsilon, PicoDelta: picoDelta})
		}
	}
	return budgets
}

func printNoiseLogs(data *dataset.Dataset, options training.Options) error {
	directory, err := os.MkdirTemp("", "site")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	site, err := state.Create(directory, options.ComputeTotalCost())
	if err != nil {
		return err
	}
	artifacts, err := training.Train(site, data, options)
	if err != nil {
		return err
	}
	for _, artifact := range artifacts {
		if err := printNoiseLog(directory, artifact); err != nil {
			return err
		}
	}
	return nil
}

func printNoiseLog(siteDirectory string, artifact state.ArtifactInfo) error {
	name := fmt.Sprintf("%s-%s-%d-%.8s.noise.json", artifact.Table, artifact.Kind, artifact.Sequence, artifact.ID)
	content, err := os.ReadFile(filepath.Join(siteDirectory, "private-reports", name))
	if err != nil {
		return err
	}
	var saved struct{ Records json.RawMessage }
	if err := json.Unmarshal(content, &saved); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"target": fmt.Sprint(artifact.Table, " ", artifact.Kind), "records": saved.Records,
		"epsilon": artifact.Cost.Epsilon(), "delta": artifact.Cost.Delta(),
	})
}
