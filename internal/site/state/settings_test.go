package state

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
)

func TestSetCapWithoutTheMirrorOnlyLowersLimits(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	require.NoError(t, site.SetCap(budget.Budget{MicroEpsilon: 2000, PicoDelta: 2000}))
	require.NoError(t, os.RemoveAll(filepath.Dir(mirrorPath)))

	setError := site.SetCap(budget.Budget{MicroEpsilon: 9000, PicoDelta: 1000})
	require.NoError(t, site.SetMirror(filepath.Join(t.TempDir(), "mirror")))
	status, err := site.GetBudget()
	require.NoError(t, err)
	expected := budget.Budget{MicroEpsilon: 2000, PicoDelta: 1000}
	require.Equal(t, expected, status.Cap)
	require.ErrorContains(t, setError, expected.String())
}
