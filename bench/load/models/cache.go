// Package models trains the generators and references of simulated sites, and caches them
// between runs.
package models

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// Each site has the 200,000 patients of the alliance's smallest hospital.
	trainingPatientCount = 160_000
	heldOutPatientCount  = 40_000
	trainingSeed         = 1
	heldOutSeed          = 2
	// Only a part of the patients has a stay in intensive care.
	coursePatientDivisor = 5

	directoryPrefix = "models-"
	maxUnusedAge    = 7 * 24 * time.Hour
)

// Key identifies a model.
type Key struct {
	Schema    *schema.Schema
	Kind      protocol.ArtifactKind
	SiteIndex int
	Cost      budget.Budget
	// FitIndex distinguishes independent fits to the same patients.
	FitIndex int
}

// Cache is a directory of encoded models. Concurrent runs may share one.
type Cache struct {
	Directory string

	// subdirectories maps a package name to the subdirectory for its current source code.
	subdirectories sync.Map
}

// LoadModel returns the encoded model for key, and trains it if it is not cached.
func (c *Cache) LoadModel(key Key) ([]byte, error) {
	packageName := "privacy/generator"
	seed := uint64(trainingSeed)
	patientCount := trainingPatientCount
	if key.Kind == protocol.ArtifactReference {
		packageName = "defense/screen"
		seed = heldOutSeed
		patientCount = heldOutPatientCount
	}
	if key.Schema.Course() != nil {
		patientCount /= coursePatientDivisor
	}
	directory, err := c.prepareSubdirectory(packageName + "/" + string(key.Schema.Kind))
	if err != nil {
		return nil, fmt.Errorf("open the model cache: %w", err)
	}
	path := filepath.Join(directory, fmt.Sprintf("site%d-patients%d-epsilon%g-delta%g-fit%d.%s",
		key.SiteIndex, patientCount, key.Cost.Epsilon(), key.Cost.Delta(), key.FitIndex, key.Kind))
	model, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return model, err
	}
	if model, err = fitModel(key, seed, patientCount); err != nil {
		return nil, fmt.Errorf("train the %s %s of site index %d: %w", key.Schema.Name, key.Kind, key.SiteIndex, err)
	}
	return model, durable.WriteFile(path, model)
}

func fitModel(key Key, seed uint64, patientCount int) ([]byte, error) {
	accountant, err := dp.NewAccountant(key.Cost)
	if err != nil {
		return nil, err
	}
	data := simulator.Simulate(key.Schema, seed, key.SiteIndex, patientCount)
	var model interface{ Marshal() []byte }
	if key.Kind == protocol.ArtifactReference {
		model, err = kind.FitReference(data, accountant)
	} else {
		model, err = kind.FitGenerator(data, accountant)
	}
	if err != nil {
		return nil, err
	}
	return model.Marshal(), nil
}

func (c *Cache) prepareSubdirectory(packageName string) (string, error) {
	if directory, isKnown := c.subdirectories.Load(packageName); isKnown {
		return directory.(string), nil
	}
	fingerprint, err := computeFingerprint(internal.Sources, packageName, "admin/simulator")
	if err != nil {
		return "", err
	}
	directory := filepath.Join(c.Directory, directoryPrefix+fingerprint.String())
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.Chtimes(directory, time.Now(), time.Now())); err != nil {
		return "", err
	}
	c.subdirectories.Store(packageName, directory)
	return directory, nil
}

// RemoveUnusedModels deletes the models of source code that no run has used for a week.
func (c *Cache) RemoveUnusedModels() error {
	entries, err := os.ReadDir(c.Directory)
	for _, entry := range entries {
		fingerprint, hasPrefix := strings.CutPrefix(entry.Name(), directoryPrefix)
		_, parseError := digest.Parse(fingerprint)
		info, infoError := entry.Info()
		if hasPrefix && parseError == nil && infoError == nil && time.Since(info.ModTime()) > maxUnusedAge {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.Directory, entry.Name())))
		}
	}
	return err
}
