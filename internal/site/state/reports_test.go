package state

import (
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSystemdUnitHidesTheReports(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/cirrus@site.service.d/command.conf")
	require.NoError(t, err)
	require.Subset(t, strings.Split(string(unit), "\n"), []string{
		"StateDirectory=cirrus/site-reports " + path.Join("cirrus/site", reportDirectory),
		"InaccessiblePaths=/var/lib/cirrus/site-reports " + path.Join("/var/lib/cirrus/site", reportDirectory),
	})
}
