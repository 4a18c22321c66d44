package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	siteCount    = 6
	waitTimeout  = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// alliance is a running cluster with the labs table.
type alliance struct{ directory string }

// startTrainedAlliance returns once every site has trained and the table is calibrated.
func startTrainedAlliance(t *testing.T) alliance {
	schemaPath := filepath.Join(t.TempDir(), "labs.json")
	require.NoError(t, os.WriteFile(schemaPath, []byte(simulator.LabSchema().Document()), 0o600))
	a := alliance{startCluster(t, "--sites", strconv.Itoa(siteCount), "--schema", schemaPath)}
	results := make([]commandResult, siteCount)
	var fits sync.WaitGroup
	for index, site := range localcluster.ListSiteNames(siteCount) {
		inputPath := a.simulateRecords(t, site)
		fits.Go(func() { results[index] = a.runAtSite(site, "train", "--table", "labs", "--input", inputPath) })
	}
	fits.Wait()
	for _, result := range results {
		result.requireExitStatus(t, 0)
	}
	require.Eventually(t, func() bool {
		return strings.Contains(a.runAtSite("site-1", "status").stdout, "ready to publish")
	}, waitTimeout, pollInterval)
	return a
}

func (a alliance) getPath(name string) string { return filepath.Join(a.directory, name) }

// simulateRecords returns the path of a CSV file. The last character of name selects the population.
func (a alliance) simulateRecords(t *testing.T, name string) string {
	path := a.getPath(name + ".csv")
	runCommand(
		"cirrus",
		"simulate",
		"--site",
		name[len(name)-1:],
		"--patients",
		"30000",
		"--output",
		path,
	).requireExitStatus(
		t,
		0,
	)
	return path
}

func (a alliance) runAtSite(site, subcommand string, arguments ...string) commandResult {
	return runCommand("cirrus", append([]string{"site", subcommand, "--dir", a.getPath(site)}, arguments...)...)
}

func (a alliance) runAs(member string, arguments ...string) commandResult {
	return runCommand("cirrus", append(arguments, "--profile", a.getPath(member))...)
}

func (a alliance) publishBatch(t *testing.T, site, releaseID string, arguments ...string) protocol.Release {
	t.Helper()
	result := a.runAtSite(
		site,
		"publish",
		append([]string{"--table", "labs", "--release-id", releaseID, "--json"}, arguments...)...)
	release := decodeOutput[[]protocol.Release](t, result, 0)[0]
	require.Equal(t, protocol.StateAccepted, release.State)
	return release
}

// inviteSite returns the path of the invitation.
func (a alliance) inviteSite(t *testing.T, name string) string {
	path := a.getPath(fmt.Sprintf("%s.invitation", name))
	a.runAs("operator", "alliance", "invite", "--name", name, "--output", path).requireExitStatus(t, 0)
	return path
}

func (a alliance) startStoppedProcesses(t *testing.T) {
	runCommand("cirrus", "cluster", "up", "--dir", a.directory).requireExitStatus(t, 0)
}
