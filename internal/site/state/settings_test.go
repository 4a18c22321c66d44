package state

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
)

func TestSetCapWithoutTheMirrorOnlyLowersLimits(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	require.NoError(t, site.SetCap(budget.Cap{Budget: budget.Budget{MicroEpsilon: 2000, PicoDelta: 2000}}))
	require.NoError(t, os.RemoveAll(filepath.Dir(mirrorPath)))

	setError := site.SetCap(budget.Cap{Budget: budget.Budget{MicroEpsilon: 9000, PicoDelta: 1000}})
	require.NoError(t, site.SetMirror(filepath.Join(t.TempDir(), "mirror")))
	status, err := site.GetBudget()
	require.NoError(t, err)
	expected := budget.Budget{MicroEpsilon: 2000, PicoDelta: 1000}
	require.Equal(t, expected, status.Cap.Budget)
	require.ErrorContains(t, setError, expected.String())
}

func TestAnnouncementIsAtTheNextConfiguredTimeOfDay(t *testing.T) {
	site := createSite(t)
	id := createArtifact(t, site).ID
	stored := time.Date(2027, 1, 31, 6, 0, 0, 0, time.Local)
	require.NoError(t, os.Chtimes(site.getPath(artifactDirectory, id.String()+headerSuffix), stored, stored))
	for timeOfDay, expected := range map[string]time.Time{
		"": {}, "06:01": stored.Add(time.Minute), "06:00": stored.AddDate(0, 0, 1),
	} {
		require.NoError(t, site.SetAnnounceAt(timeOfDay))
		announcement, err := site.GetAnnouncementTime(id)
		require.NoError(t, err)
		require.Equal(t, expected, announcement, timeOfDay)
	}
}
