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
	"strconv"
	"strings"
	"syscall"
	"testing"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/simulator"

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
			// The ID fixes the rows, so that no chance rejection fails the test.
			releaseID := fmt.Sprint("during-", expectedCount)
			result := a.runAtSite("site-1", "publish", "--table", "labs", "--release-id", releaseID)
			if result.exitStatus != 0 {
				return errors.New(result.stdout + result.stderr)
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

func TestMembersAreListedAndInvitationsCancelled(t *testing.T) {
	a := alliance{startCluster(t, "--sites", "1", "--coordinators", "1", "--storage-nodes", "1")}
	listMembers := func() string { return a.runAs("auditor", "alliance", "members").requireExitStatus(t, 0).stdout }
	cancelInvitation := func(name string) commandResult {
		return a.runAs("operator", "alliance", "cancel-invitation", "--name", name)
	}
	invitationPath := a.inviteSite(t, "newcomer")
	for _, expected := range []string{`coordinator-1 +coordinator`, `reader +reader +active`, `site-1 +site`, `newcomer +site +invited until`} {
		require.Regexp(t, expected, listMembers())
	}
	a.runAs("reader", "alliance", "members").requireExitStatus(t, 1)

	cancelInvitation("newcomer").requireExitStatus(t, 0)
	require.NotContains(t, listMembers(), "newcomer")
	runCommand("cirrus", "site", "join", "--dir", t.TempDir(), "--invitation", invitationPath).requireExitStatus(t, 1)
	require.Contains(t, cancelInvitation("site-1").requireExitStatus(t, 1).stderr, "already joined")

	runCommand(
		"cirrus",
		"site",
		"join",
		"--dir",
		t.TempDir(),
		"--invitation",
		a.inviteSite(t, "newcomer"),
	).requireExitStatus(
		t,
		0,
	)
	require.Regexp(t, `newcomer +site +active`, listMembers())
}

func TestListedTableWorksWhileIdleSitesJoin(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	runAsOperator := func(arguments ...string) commandResult {
		return a.runAs("operator", append([]string{"alliance"}, arguments...)...)
	}
	setTable := func(arguments ...string) commandResult {
		return runAsOperator(append([]string{"set-table", "--table", "labs"}, arguments...)...)
	}
	founders := localcluster.ListSiteNames(siteCount)
	for _, site := range founders {
		a.publishBatch(t, site, "first")
	}
	original := a.waitForConsensus(t)
	originalFiles := a.pullVersion(t, original.Version, "consensus")

	// The eleventh site raises the alliance's colluder count to 2, at which a view needs ten publishers.
	runCommand("cirrus", "cluster", "up", "--dir", a.directory, "--sites", "7").requireExitStatus(t, 0)
	for _, site := range []string{"idle-1", "idle-2", "idle-3", "idle-4"} {
		invitation := a.getPath(site + ".invitation")
		warning := runAsOperator("invite", "--name", site, "--output", invitation).requireExitStatus(t, 0).stderr
		require.Equal(t, site == "idle-4", strings.Contains(warning, "table labs has no consensus view"), warning)
		a.runAtSite(site, "join", "--invitation", invitation).requireExitStatus(t, 0)
	}
	require.Contains(t, runAsOperator("status").requireExitStatus(t, 1).stdout, "colluder count rose from 1 to 2")

	memberList := strings.Join(founders, ",")
	require.Contains(t, setTable("--members", memberList).requireExitStatus(t, 0).stdout, "no consensus view")
	const claim = "6 members include at most 1 of the 2 colluders"
	require.Contains(t, setTable("--colluders", "1").requireExitStatus(t, 0).stdout, claim)
	a.publishBatch(t, "site-1", "second")
	listed := a.waitForConsensus(t)
	require.Equal(t, 1, listed.ColluderCount)
	require.Contains(t, a.runAs("reader", "pool", "show").requireExitStatus(t, 0).stdout, claim)
	require.Regexp(t, `labs +true +6 +7 +0 +6 +1\n`, runAsOperator("status").requireExitStatus(t, 0).stdout)
	require.Contains(t, a.runAtSite("site-1", "status").requireExitStatus(t, 0).stdout, "6 sites, at a colluder count")

	t.Run("non-member spends nothing", func(t *testing.T) {
		require.Contains(
			t,
			a.runAtSite("site-7", "status").requireExitStatus(t, 0).stdout,
			"not a member of table labs",
		)
		refusal := a.runAtSite("site-7", "train", "--table", "labs", "--input", a.simulateRecords(t, "site-7"))
		require.Contains(t, refusal.requireExitStatus(t, 1).stderr, "not a member")
		require.Regexp(t, `local budget +spent epsilon 0 of`, a.runAtSite("site-7", "status").stdout)
	})

	t.Run("replaced member", func(t *testing.T) {
		require.Contains(t, setTable("--add", "site-7").requireExitStatus(t, 1).stderr, "state it again")
		setTable("--add", "site-7", "--colluders", "1").requireExitStatus(t, 0)
		require.Eventually(t, func() bool {
			return a.runAtSite("site-7", "train", "--table", "labs", "--input", a.getPath("site-7.csv")).exitStatus == 0
		}, waitTimeout, pollInterval)
		a.publishBatch(t, "site-7", "first")
		setTable("--remove", "site-2").requireExitStatus(t, 0)
		refusal := a.runAtSite("site-2", "publish", "--table", "labs")
		require.Contains(t, refusal.requireExitStatus(t, 1).stderr, "not a member")
		a.publishBatch(t, "site-1", "third")
		card := a.waitForConsensus(t)
		require.Equal(t, siteCount, card.ConsensusSiteCount)
		require.Len(t, card.Sites, siteCount+1, "the published view keeps the batches of a removed member")
		require.NotContains(t, card.CurrentMembership.Members, "site-2")
		require.Contains(t, setTable("--remove", "site-3").requireExitStatus(t, 1).stderr, "at least 6")
	})

	t.Run("pinned versions", func(t *testing.T) {
		require.Equal(t, originalFiles, a.pullVersion(t, original.Version, "consensus"))
		expectedClaims := map[int64]string{original.Version: "", listed.Version: listed.ColluderClaim}
		for version, expectedClaim := range expectedClaims {
			result := a.runAs("reader", "pool", "show", "--json", "--version", strconv.FormatInt(version, 10))
			require.Equal(t, expectedClaim, decodeOutput[[]client.Card](t, result, 0)[0].ColluderClaim)
		}
		require.Contains(t, listed.ColluderClaim, claim)
	})

	t.Run("new table", func(t *testing.T) {
		schemaPath := a.getPath("scans.json")
		require.NoError(t, os.WriteFile(schemaPath, []byte(simulator.ScanSchema().Document()), 0o600))
		runAsOperator("add-table", "--schema", schemaPath, "--members", "").requireExitStatus(t, 2)
		runAsOperator("add-table", "--schema", schemaPath, "--colluders", "1").requireExitStatus(t, 2)
		added := runAsOperator("add-table", "--schema", schemaPath, "--members", memberList, "--colluders", "1")
		require.Contains(t, added.requireExitStatus(t, 0).stdout, claim)
	})

	exportPath := a.getPath("ledger.jsonl")
	a.runAs("auditor", "audit", "export", "--output", exportPath).requireExitStatus(t, 0)
	report := a.runAs("auditor", "audit", "report", exportPath).requireExitStatus(t, 0).stdout
	require.Contains(t, report, "changed table labs to the members site-1, site-3")
}
