package scan

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	scangenerator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

func TestSwappedTexturesAreRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 32)
	reference, err := FitReference(drawTextures(1, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	fitted, err := scangenerator.Fit(drawTextures(2, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
	mapCodes(rows.Labels(), func(label byte) byte { return label ^ label>>1 })
	failedChecks := listFailedChecks(t, NewInspector(), reference, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
}
