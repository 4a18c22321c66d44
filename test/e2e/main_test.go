// Package e2e tests the built binaries as their users run them.
package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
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
	if err = runGoBuild("-o", binaryDirectory+"/", "./cmd/cirrus", "./cmd/cirrus-bench"); err == nil {
		m.Run()
	}
	if err := errors.Join(err, os.RemoveAll(binaryDirectory)); err != nil {
		log.Fatal(err)
	}
}

func runGoBuild(arguments ...string) error {
	command := exec.Command("go", append([]string{"build"}, arguments...)...)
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
