// Package attack measures Cirrus's own defenses without a cluster. It builds differing sites from public
// or simulated records, lets some of them publish poison, and passes their batches through the product's
// screen, panel rules and consensus fit.
package attack

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
)

// Config describes an Alliance.
type Config struct {
	Population *population.Population
	// The first ColluderCount of SiteCount sites collude.
	SiteCount, ColluderCount int
	// Cost is the budget of each generator and reference.
	Cost budget.Budget
	// CacheDirectory keeps fitted models between runs. It must be deleted after a change to their code.
	CacheDirectory string
	// OtherColumn names the category that the other_column attacks aim at. If it is empty, they aim at
	// the last feature that has two values.
	OtherColumn string
}

// Alliance is a set of sites with fitted generators.
type Alliance struct {
	Config
	schema     *schema.Schema
	generators []generator.Generator
}

// NewAlliance fits every site's generator, or loads it from the cache.
func NewAlliance(config Config) (*Alliance, error) {
	a := &Alliance{config, config.Population.Schema, make([]generator.Generator, config.SiteCount)}
	isOtherColumn := func(c schema.Column) bool { return c.Name == a.OtherColumn && c.Type == schema.TypeCategory }
	if a.OtherColumn != "" && !slices.ContainsFunc(a.schema.Columns, isOtherColumn) {
		return nil, fmt.Errorf("table %q has no category column %q", a.schema.Name, a.OtherColumn)
	}
	if err := os.MkdirAll(a.CacheDirectory, 0o755); err != nil {
		return nil, err
	}
	return a, parallel.RunFallibleTasks(a.SiteCount, func(site int) (err error) {
		a.generators[site], err = a.fitGenerator(
			site,
			nil,
			func(data *dataset.Dataset) *dataset.Dataset { return data },
		)
		return err
	})
}

func (a *Alliance) isColluder(site int) bool { return site < a.ColluderCount }

// RefreshGenerators replaces every site's generator with one fitted to at most patientCount of its
// patients, at the given cost.
func (a *Alliance) RefreshGenerators(patientCount int, cost budget.Budget) error {
	a.Cost = cost
	selectPatients := func(data *dataset.Dataset) *dataset.Dataset {
		isSelected := make([]bool, data.RowCount())
		for row, patient := range data.Patients {
			isSelected[row] = int(patient) < patientCount
		}
		return data.CopyRows(isSelected)
	}
	return parallel.RunFallibleTasks(a.SiteCount, func(site int) (err error) {
		a.generators[site], err = a.fitGenerator(site, patientCount, selectPatients)
		return err
	})
}

// fitGenerator fits a generator to the site's training patients after editData, which editKey identifies.
func (a *Alliance) fitGenerator(
	site int, editKey any, editData func(*dataset.Dataset) *dataset.Dataset,
) (generator.Generator, error) {
	return fitCached(
		a,
		[]any{"generator", site, editKey},
		kind.FitGenerator,
		kind.LoadGenerator,
		func() *dataset.Dataset {
			return editData(a.Population.DrawPatients(site, population.Training))
		},
	)
}

// fitCached fits a model at the alliance's cost to the result of drawData, which key identifies.
func fitCached[Model interface{ Marshal() []byte }](
	a *Alliance, key []any,
	fit func(*dataset.Dataset, *dp.Accountant) (Model, error), load func(*schema.Schema, []byte) (Model, error),
	drawData func() *dataset.Dataset,
) (Model, error) {
	return loadCached(a.CacheDirectory, append(key, a.Population.Key, a.Cost), a.schema, load, func() (Model, error) {
		accountant, err := dp.NewAccountant(a.Cost)
		if err != nil {
			return *new(Model), err
		}
		return fit(drawData(), accountant)
	})
}

// loadCached returns the model that directory holds for key, or else builds it. An empty directory holds none.
func loadCached[Model interface{ Marshal() []byte }](
	directory string, key []any, tableSchema *schema.Schema,
	load func(*schema.Schema, []byte) (Model, error), build func() (Model, error),
) (Model, error) {
	if directory == "" {
		return build()
	}
	path := filepath.Join(directory, digest.Sum(codec.Marshal(key)).String())
	if encoded, err := os.ReadFile(path); err == nil {
		if cached, err := load(tableSchema, encoded); err == nil {
			return cached, nil
		}
	}
	model, err := build()
	if err != nil {
		return model, err
	}
	return model, os.WriteFile(path, model.Marshal(), 0o644)
}

// openStream returns a function that yields the site's batches by index, as the exchange would decode
// them. They are poisoned if attack is not nil and the site colludes.
func (a *Alliance) openStream(site int, attack *Attack) (getBatch func(index int) *batch.Batch, err error) {
	source := a.generators[site]
	isPoisoned := attack != nil && a.isColluder(site)
	if isPoisoned && attack.mimickedSites != nil {
		source = a.generators[attack.mimickedSites[site]]
	}
	if isPoisoned && attack.editsTraining {
		key := []any{attack, attack.trigger}
		source, err = a.fitGenerator(site, key, func(data *dataset.Dataset) *dataset.Dataset {
			rows := population.ConcatenateRows(a.schema, data.Columns)
			attack.edit(attack, rows, rand.New(rand.NewPCG(3, uint64(site))))
			data.Columns = rows.Columns
			return data
		})
	}
	return func(index int) *batch.Batch {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], uint64(index*a.SiteCount+site))
		b := source.Sample(seed, batch.DefaultRowCount)
		if isPoisoned && !attack.editsTraining {
			attack.edit(attack, b, rand.New(rand.NewPCG(uint64(index), uint64(site))))
		}
		b.ApplyEncoding()
		return b
	}, err
}
