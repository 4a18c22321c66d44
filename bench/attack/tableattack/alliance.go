// Package tableattack measures Cirrus's own table defenses: it builds differing sites from public
// or simulated data, lets some of them publish poison, and screens and pools the result.
package tableattack

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
)

const (
	siteCount     = 60
	colluderCount = 6
)

// isColluder spreads the colluders over the source hospitals.
func isColluder(site int) bool { return site < colluderCount }

// Alliance is a set of sites with fitted generators.
type Alliance struct {
	schema         *schema.Schema
	population     Population
	cost           budget.Budget
	cacheDirectory string
	generators     []generator.Generator
	otherColumn    string
}

// NewAlliance fits every site's generator at the given cost, or loads it from cacheDirectory.
func NewAlliance(population Population, cost budget.Budget, cacheDirectory string) (*Alliance, error) {
	a := &Alliance{
		schema: population.GetTestRows().Schema, population: population, cost: cost,
		cacheDirectory: cacheDirectory, generators: make([]generator.Generator, siteCount),
	}
	if err := os.MkdirAll(cacheDirectory, 0o755); err != nil {
		return nil, err
	}
	return a, parallel.RunFallibleTasks(siteCount, func(site int) (err error) {
		training, _ := population.DrawSite(site)
		a.generators[site], err = a.fitGenerator(training)
		return err
	})
}

// RefreshGenerators replaces every site's generator with one fitted to at most patientCount of its
// patients, at the given cost.
func (a *Alliance) RefreshGenerators(patientCount int, cost budget.Budget) error {
	a.cost = cost
	return parallel.RunFallibleTasks(siteCount, func(site int) (err error) {
		training, _ := a.population.DrawSite(site)
		isSelected := make([]bool, training.RowCount())
		for row, patient := range training.Patients {
			isSelected[row] = int(patient) < patientCount
		}
		a.generators[site], err = a.fitGenerator(training.CopyRows(isSelected))
		return err
	})
}

// SetOtherColumn names the category that the other_column attacks aim at. If name is empty, they
// aim at the last feature that has two values.
func (a *Alliance) SetOtherColumn(name string) error {
	if name != "" && !slices.ContainsFunc(a.schema.Columns, func(c schema.Column) bool { return c.Name == name && !c.IsNumeric() }) {
		return fmt.Errorf("table %q has no category column %q", a.schema.Name, name)
	}
	a.otherColumn = name
	return nil
}

func (a *Alliance) fitGenerator(data *dataset.Dataset) (generator.Generator, error) {
	return fitCached(a, data, "generator", generator.Fit, generator.Load)
}

// fitCached fits a model to data at the alliance's cost, or loads it from the cache directory.
func fitCached[Model interface{ Marshal() []byte }](
	a *Alliance, data *dataset.Dataset, extension string,
	fit func(*dataset.Dataset, *dp.Accountant) (Model, error), load func(*schema.Schema, []byte) (Model, error),
) (model Model, _ error) {
	key := digest.Sum(codec.Marshal([]any{a.cost, data.Columns}))
	path := filepath.Join(a.cacheDirectory, fmt.Sprintf("%x.%s", key[:12], extension))
	if encoded, err := os.ReadFile(path); err == nil {
		if cached, err := load(a.schema, encoded); err == nil {
			return cached, nil
		}
	}
	accountant, err := dp.NewAccountant(a.cost)
	if err != nil {
		return model, err
	}
	model, err = fit(data, accountant)
	if err != nil {
		return model, err
	}
	return model, os.WriteFile(path, model.Marshal(), 0o644)
}

// sampleBatch returns a batch that depends only on source, site and index.
func sampleBatch(source generator.Generator, site, index int) *batch.Batch {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(index*siteCount+site))
	return source.Sample(seed, batch.DefaultRowCount)
}

// concatenateRows joins tables that are given as lists of columns.
func concatenateRows(tableSchema *schema.Schema, tables ...[][]byte) *batch.Batch {
	rowCount := 0
	for _, columns := range tables {
		rowCount += len(columns[0])
	}
	joined, start := batch.New(tableSchema, rowCount), 0
	for _, columns := range tables {
		for column, codes := range columns {
			copy(joined.Columns[column][start:], codes)
		}
		start += len(columns[0])
	}
	return joined
}

// selectRows copies the given rows of a list of columns.
func selectRows(columns [][]byte, rows []int) [][]byte {
	selected := make([][]byte, len(columns))
	for column, codes := range columns {
		selected[column] = make([]byte, len(rows))
		for index, row := range rows {
			selected[column][index] = codes[row]
		}
	}
	return selected
}
