// Package scanattack builds pools of synthetic scans in which some sites collude, so that the harm
// to a model trained on the consensus view can be measured.
package scanattack

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/bench/attack/scansites"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
)

// Alliance describes sites that are resampled from one public dataset.
type Alliance struct {
	Source *dataset.Dataset
	// PatientCount is the number of training scans at each site.
	PatientCount int
	Budget       budget.Budget
	// CacheDirectory keeps the honest generators. It must not be shared with another Alliance.
	CacheDirectory string
}

// SampleHonestBatch returns a batch of a site's honest generator.
func (a *Alliance) SampleHonestBatch(siteIndex int) (*batch.Batch, error) {
	path := filepath.Join(a.CacheDirectory, fmt.Sprintf("generator-%03d", siteIndex))
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		var fitted generator.Generator
		if fitted, err = a.fitGenerator(a.resampleSite(siteIndex)); err != nil {
			return nil, err
		}
		encoded = fitted.Marshal()
		err = os.WriteFile(path, encoded, 0o644)
	}
	if err != nil {
		return nil, err
	}
	loaded, err := generator.Load(a.Source.Schema, encoded)
	if err != nil {
		return nil, err
	}
	return sampleBatch(loaded, siteIndex), nil
}

func (a *Alliance) resampleSite(siteIndex int) *dataset.Dataset {
	return scansites.Resample(a.Source, siteIndex, scansites.Training, a.PatientCount)
}

func (a *Alliance) fitGenerator(data *dataset.Dataset) (generator.Generator, error) {
	accountant, err := dp.NewAccountant(a.Budget)
	if err != nil {
		return nil, err
	}
	return generator.Fit(data, accountant)
}

func sampleBatch(g generator.Generator, siteIndex int) *batch.Batch {
	return g.Sample(digest.Sum(fmt.Appendln(nil, siteIndex)), batch.DefaultRowCount)
}
