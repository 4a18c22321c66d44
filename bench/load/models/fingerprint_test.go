package models

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestFingerprintCoversExactlyTheImportedSources(t *testing.T) {
	sources := fstest.MapFS{
		"fit/fit.go":       {Data: []byte(`package fit; import "` + importPrefix + `noise"`)},
		"noise/noise.go":   {Data: []byte(`package noise; import "` + importPrefix + `kernel"`)},
		"kernel/kernel.go": {Data: []byte(`package kernel; import "math"`)},
	}
	for path, isCovered := range map[string]bool{
		"fit/other.go": true, "kernel/kernel_amd64.s": true, "fit/fit_test.go": false, "ledger/ledger.go": false,
	} {
		before, err := computeFingerprint(sources, "fit")
		require.NoError(t, err)
		sources[path] = &fstest.MapFile{Data: []byte("changed")}
		after, err := computeFingerprint(sources, "fit")
		require.NoError(t, err)
		require.Equal(t, isCovered, before != after, path)
	}
}
