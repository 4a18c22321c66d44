// Command noiselog fits both generators and both references over a grid of budgets and dataset
// sizes, and prints the noise parameters of each fit as one line of JSON.
package main

import (
	"encoding/json"
	"log"
	"os"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

func main() {
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), simulator.ScanSchema()} {
		for _, patientCount := range []int{10, 5000} {
			data := simulator.Simulate(tableSchema, 1, 0, patientCount)
			for _, cost := range listBudgets() {
				for _, artifact := range []string{"generator", "reference"} {
					if err := printNoiseLog(data, cost, artifact); err != nil {
						log.Fatal(err)
					}
				}
			}
		}
	}
}

func listBudgets() (budgets []budget.Budget) {
	for _, microEpsilon := range []int64{1000, 100_000, 1_000_000, 3_000_000, 10_000_000} {
		for _, picoDelta := range []int64{1, 1000, 10_000_000} {
			budgets = append(budgets, budget.Budget{MicroEpsilon: microEpsilon, PicoDelta: picoDelta})
		}
	}
	return budgets
}

func printNoiseLog(data *dataset.Dataset, cost budget.Budget, artifact string) error {
	accountant, err := dp.NewAccountant(cost)
	if err != nil {
		return err
	}
	if artifact == "generator" {
		_, err = kind.FitGenerator(data, accountant)
	} else {
		_, err = kind.FitReference(data, accountant)
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"target": data.Schema.Name + " " + artifact, "epsilon": cost.Epsilon(), "delta": cost.Delta(),
		"records": accountant.Records(),
	})
}
