package ingest

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/screening/fifth-generator-inherits-window.md.
func TestGeneratorIsNotBlockedForTheRowsOfASharedWindow(t *testing.T) {
	// The last generator uploads only unmarked batches, before and after the previous one fails a window.
	isLastGeneratorBlocked := func(generatorCount byte) bool {
		cryptotest.SetGlobalRandom(t, 3)
		f := newWindowFixture(t)
		for generator := range generatorCount {
			_, err := f.registerUpload(f.inspectUpload(generator, 0))
			require.NoError(t, err)
		}
		f.uploadUntilBlocked(generatorCount - 2)
		isBlocked, err := f.registerUpload(f.inspectUpload(generatorCount-1, 0))
		if protocol.GetCode(err) != protocol.CodeOverQuota {
			require.NoError(t, err)
		}
		return isBlocked
	}
	require.False(t, isLastGeneratorBlocked(maxInspectorCount))
	isBlocked := isLastGeneratorBlocked(maxInspectorCount + 1)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isBlocked) })
}
