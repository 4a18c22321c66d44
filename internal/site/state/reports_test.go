package state

import (
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestSystemdUnitHidesTheReports(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/cirrus@site.service.d/command.conf")
	require.NoError(t, err)
	require.Subset(t, strings.Split(string(unit), "\n"), []string{
		"StateDirectory=" + path.Join("cirrus/site", reportDirectory),
		"InaccessiblePaths=" + path.Join("/var/lib/cirrus/site", reportDirectory),
	})
}

func TestReportsAreOutsideTheDirectoryOfTheNetworkedProcess(t *testing.T) {
	site := createSite(t)
	reportPath, err := site.SaveReport("report.html", nil)
	require.NoError(t, err)
	relativePath, err := filepath.Rel(site.Directory(), reportPath)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, filepath.IsLocal(relativePath)) })
}
