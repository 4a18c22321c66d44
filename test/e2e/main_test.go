// Package e2e tests the built binaries as their users run them, but with the seeded noise of package seededbuild.
package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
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

const repositoryRoot = "../.."

// binaryDirectory holds the binaries and the model cache of all tests.
var binaryDirectory string

func TestMain(m *testing.M) {
	// Each test runs a whole alliance. A -parallel argument is parsed later, and overrides this.
	err := flag.Set("test.parallel", strconv.Itoa(1+runtime.GOMAXPROCS(0)/16))
	if err != nil {
		log.Fatal(err)
	}
	if flag.Parse(); testing.Short() {
		return
	}
	if binaryDirectory, err = os.MkdirTemp("", "cirrus-e2e-"); err != nil {
		log.Fatal(err)
	}
	if err = runGo("run", "./test/seededbuild", binaryDirectory); err == nil {
		m.Run()
	}
	if err := errors.Join(err, os.RemoveAll(binaryDirectory)); err != nil {
		log.Fatal(err)
	}
}

func runGo(arguments ...string) error {
	command := exec.Command("go", arguments...)
	command.Dir = repositoryRoot
	command.Stderr = os.Stderr
	return command.Run()
}

type commandResult struct {
	exitStatus     int
	stdout, stderr string
}

func newCommand(program string, arguments ...string) *exec.Cmd {
	if arguments[0] == "run" {
		arguments = append(arguments, "--cache", binaryDirectory)
	}
	return exec.Command(filepath.Join(binaryDirectory, program), arguments...)
}

func runCommand(program string, arguments ...string) commandResult {
	var stdout, stderr strings.Builder
	command := newCommand(program, arguments...)
	command.Stdout = &stdout
	command.Stderr = &stderr
	if err := command.Run(); err != nil {
		stderr.WriteString(err.Error())
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

func (r commandResult) requireExitStatus(t *testing.T, expected int) commandResult {
	t.Helper()
	require.Equal(t, expected, r.exitStatus, "%s\n%s", r.stdout, r.stderr)
	return r
}

func decodeOutput[Output any](t *testing.T, result commandResult, expectedExitStatus int) (output Output) {
	t.Helper()
	require.NoError(
		t,
		json.Unmarshal([]byte(result.requireExitStatus(t, expectedExitStatus).stdout), &output),
		result.stderr,
	)
	return output
}

// startCluster returns the directory of a cluster that stops when the test ends.
func startCluster(t *testing.T, arguments ...string) string {
	directory := t.TempDir()
	t.Cleanup(func() { runCommand("cirrus", "cluster", "down", "--dir", directory).requireExitStatus(t, 0) })
	runCommand("cirrus", append([]string{"cluster", "up", "--dir", directory}, arguments...)...).requireExitStatus(t, 0)
	return directory
}

func killProcess(t *testing.T, clusterDirectory, name string) {
	local, err := localcluster.Open(clusterDirectory)
	require.NoError(t, err)
	require.NoError(t, local.FindProcess(name).Kill())
}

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
	a.waitUntilCalibrated(t)
	require.Eventually(t, func() bool {
		return strings.Contains(a.runAtSite("site-1", "status").stdout, "ready to publish")
	}, waitTimeout, pollInterval)
	return a
}

// waitUntilCalibrated waits for the calibration of all siteCount sites. The table opens after three, with thresholds
// that may be lower.
func (a alliance) waitUntilCalibrated(t *testing.T) {
	t.Helper()
	require.Eventually(t, func() bool {
		var status protocol.Status
		err := json.Unmarshal([]byte(a.runAs("operator", "alliance", "status", "--json").stdout), &status)
		return err == nil && len(status.Tables) == 1 && status.Tables[0].CalibratedSiteCount == siteCount
	}, waitTimeout, pollInterval)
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
