package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/screen"
	"cirrus.example/cirrus/internal/simulator"
)

func TestNewGeneratorIDsDoNotKeepTheWindowEmpty(t *testing.T) {
	cache, rows := newInspectionCache(), batch.New(simulator.LabSchema(), 100)
	var inspectors []screen.Inspector
	for index := range byte(50) {
		manifest := &protocol.Manifest{Site: "site", Table: "labs", GeneratorID: digest.Digest{index}, ContentDigest: digest.Digest{index}}
		cache.inspectBatch(manifest, rows)
		for _, site := range cache.sites {
			if inspector, _ := site.inspectors.Peek(manifest.GeneratorID); !slices.Contains(inspectors, inspector) {
				inspectors = append(inspectors, inspector)
			}
		}
	}
	require.Equal(t, maxInspectorCount, len(inspectors))
}
