package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (a alliance) runAsOperator(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	return a.runAs("operator", append([]string{"alliance"}, arguments...)...).requireExitStatus(t, 0)
}

func (a alliance) waitUntilHealthy(t *testing.T) protocol.Status {
	t.Helper()
	return decodeOutput[protocol.Status](
		t,
		a.runAsOperator(t, "status", "--nodes-only", "--json", "--wait", waitTimeout.String()),
		0,
	)
}

func (a alliance) stopProcess(t *testing.T, name string) {
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	require.NoError(t, local.FindProcess(name).Stop())
}

// publishDuring requires that every release made while action runs is accepted exactly once.
func (a alliance) publishDuring(t *testing.T, action func()) {
	expectedCount := a.waitUntilHealthy(t).Tables[0].AcceptedCount
	ctx, stop := context.WithCancel(t.Context())
	var publisher errgroup.Group
	publisher.Go(func() error {
		for ; rpc.Sleep(ctx, pollInterval) == nil; expectedCount++ {
			if result := a.runAtSite("site-1", "publish", "--table", "labs"); result.exitStatus != 0 {
				return errors.New(result.stderr)
			}
		}
		return nil
	})
	action()
	stop()
	require.NoError(t, publisher.Wait())
	require.Equal(t, expectedCount, a.waitUntilHealthy(t).Tables[0].AcceptedCount)
}

func chooseAddress(t *testing.T) string {
	addresses, err := localcluster.ChooseAddresses(1)
	require.NoError(t, err)
	return addresses[0]
}

func TestMaintenanceLosesNoRelease(t *testing.T) {
	a := startTrainedAlliance(t)

	t.Run("rolling restart", func(t *testing.T) {
		a.publishDuring(t, func() {
			for _, node := range a.waitUntilHealthy(t).Nodes {
				a.stopProcess(t, node.Name)
				require.Regexp(
					t,
					node.Name+` +\S+ +unavailable`,
					a.runAs("auditor", "alliance", "status").requireExitStatus(t, 1).stdout,
				)
				a.startStoppedProcesses(t)
				a.waitUntilHealthy(t)
			}
		})
	})

	t.Run("node replacement", func(t *testing.T) {
		a.publishDuring(t, func() {
			for _, role := range []string{"coordinator", "storage"} {
				removed := role + "-1"
				added := role + "-4"
				a.runAsOperator(
					t,
					"add-node",
					"--role",
					role,
					"--name",
					added,
					"--address",
					chooseAddress(t),
					"--output",
					a.getPath(added),
				)
				a.runAs("operator", "alliance", "status", "--nodes-only").requireExitStatus(t, 1)
				a.startStoppedProcesses(t)
				a.waitUntilHealthy(t)
				a.runAsOperator(t, "remove-node", "--name", removed)
				a.stopProcess(t, removed)
				require.NoError(t, os.RemoveAll(a.getPath(removed)))
				require.Len(t, a.waitUntilHealthy(t).Nodes, 6)
			}
		})
		a.runAs("auditor", "audit", "export", "--output", a.getPath("ledger.jsonl")).requireExitStatus(t, 0)
		auditor, err := profilestore.Load(a.getPath("auditor"))
		require.NoError(t, err)
		added, err := profilestore.Load(a.getPath("coordinator-4"))
		require.NoError(t, err)
		require.Contains(t, auditor.Coordinators, added.Address)
	})
}

// fetchPage returns status code 0 if the server does not answer.
func fetchPage(url string) (statusCode int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, ""
	}
	content, err := io.ReadAll(response.Body)
	if errors.Join(err, response.Body.Close()) != nil {
		return 0, ""
	}
	return response.StatusCode, string(content)
}

func TestServersReportHealthAndMetrics(t *testing.T) {
	a := alliance{startCluster(t, "--storage-nodes", "1", "--sites", "1")}
	runCommand("cirrus", "cluster", "down", "--dir", a.directory).requireExitStatus(t, 0)
	waitForStatusCode := func(url string, expected int) {
		require.Eventually(
			t,
			func() bool { actual, _ := fetchPage(url); return actual == expected },
			waitTimeout,
			pollInterval,
			url,
		)
	}
	startServer := func(member string, arguments ...string) string {
		address := chooseAddress(t)
		configPath := a.getPath(member + ".yaml")
		config := fmt.Appendf(nil, "dir: %s\nmonitor-listen: %s\nlog-format: json\n", a.getPath(member), address)
		require.NoError(t, os.WriteFile(configPath, config, 0o600))
		process := newCommand("cirrus", append(arguments, "--config", configPath)...)
		logs := new(bytes.Buffer)
		process.Stderr = logs
		require.NoError(t, process.Start())
		t.Cleanup(func() {
			require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()), logs)
			for line := range bytes.Lines(logs.Bytes()) {
				require.True(t, json.Valid(line), "%s", line)
			}
		})
		waitForStatusCode("http://"+address+"/healthz", http.StatusOK)
		return "http://" + address
	}

	firstURL := startServer("coordinator-1", "coordinator")
	waitForStatusCode(firstURL+"/readyz", http.StatusServiceUnavailable)
	for _, url := range []string{
		firstURL, startServer("coordinator-2", "coordinator"), startServer("coordinator-3", "coordinator"),
		startServer("storage-1", "storage"), startServer("site-1", "site", "run"),
	} {
		waitForStatusCode(url+"/readyz", http.StatusOK)
		_, metrics := fetchPage(url + "/metrics")
		require.Regexp(t, `(?m)^cirrus_certificate_expiry_timestamp_seconds [1-9]`, metrics)
	}
}

func TestInitCanBeRepeatedAfterAMistypedAddress(t *testing.T) {
	arguments := []string{"alliance", "init", "--dir", t.TempDir(), "--coordinator", "a.example:7400", "--storage"}
	for _, address := range []string{"a.example", "a.example:74010", ":7401"} {
		runCommand("cirrus", append(arguments, address)...).requireExitStatus(t, 2)
	}
	runCommand("cirrus", append(arguments, "a.example:7401")...).requireExitStatus(t, 0)
}
