package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/objectstore/s3test"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// startPausingProxy holds the first request whose URL has each of parts, and sends the function that continues it.
func startPausingProxy(t *testing.T, endpoint string, parts ...string) (proxyURL string, _ <-chan func()) {
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy, pauses := httputil.NewSingleHostReverseProxy(target), make(chan func(), len(parts))
	var seenParts sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, part := range parts {
			if !strings.Contains(request.URL.String(), part) {
				continue
			}
			if _, isSeen := seenParts.LoadOrStore(part, true); !isSeen {
				resumed := make(chan struct{})
				pauses <- func() { close(resumed) }
				select {
				case <-resumed:
				case <-t.Context().Done():
				}
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, pauses
}

// pullEveryVersion returns the files of each version in both views.
func (a alliance) pullEveryVersion(
	t *testing.T,
	lastVersion, firstModelVersion int64,
) (pulls []map[string]digest.Digest) {
	for version := int64(1); version <= lastVersion; version++ {
		pulls = append(pulls, a.pullVersion(t, version, "published"))
		if version >= firstModelVersion {
			pulls = append(pulls, a.pullVersion(t, version, "consensus"))
		}
	}
	return pulls
}

func TestBackupInABucketSurvivesTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	server := s3test.StartServer(t)
	a := startTrainedAlliance(t)
	location := "s3://" + s3test.Bucket + "/pool"
	addFlags := func(arguments ...string) []string {
		return append(arguments, "--s3-credentials", server.CredentialsPath, "--s3-endpoint", server.Endpoint, "--json")
	}
	runBackupCommand := func(arguments ...string) poolbackup.Report {
		return decodeOutput[poolbackup.Report](t, a.runAsOperator(t, addFlags(arguments...)...), 0)
	}
	for _, site := range localcluster.ListSiteNames(siteCount) {
		a.publishBatch(t, site, "first", "--rows", "10000")
	}
	var firstModelVersion int64
	require.Eventually(t, func() bool {
		entries := decodeOutput[struct{ Entries []protocol.Entry }](
			t,
			a.runAs("reader", "pool", "versions", "--json"),
			0,
		).Entries
		index := slices.IndexFunc(entries, func(entry protocol.Entry) bool { return entry.HasModel() })
		if index >= 0 {
			firstModelVersion = entries[index].Index + 1
		}
		return index >= 0
	}, waitTimeout, pollInterval)
	first := runBackupCommand("backup", "--to", location)
	a.publishBatch(t, "site-2", "recalled")
	a.runAsOperator(t, "recall", "--site", "site-2", "--release-id", "recalled", "--reason", "test")

	var resumed poolbackup.Report
	a.publishDuring(t, func() {
		// The first pause follows the ledger's snapshot, and precedes every file. The second follows every pack.
		proxyURL, pauses := startPausingProxy(t, server.Endpoint, "tiles-layouts", "/ledgers/")
		arguments := addFlags("alliance", "backup", "--profile", a.getPath("operator"), "--to", location)
		killed := newCommand("cirrus", append(arguments, "--s3-endpoint", proxyURL)...)
		killed.Env = []string{"TMPDIR=" + t.TempDir()}
		require.NoError(t, killed.Start())
		waitForPause := func() (resume func()) {
			select {
			case resume = <-pauses:
			case <-time.After(waitTimeout):
				t.Fatal("the backup did not reach its next request")
			}
			return resume
		}
		resume := waitForPause()
		status := decodeOutput[localcluster.Status](
			t,
			runCommand("cirrus", "cluster", "status", "--dir", a.directory, "--json"),
			0,
		)
		killProcess(t, a.directory, status.Leader)
		killProcess(t, a.directory, "storage-2")
		resume()
		waitForPause()
		require.NoError(t, killed.Process.Kill())
		require.Error(t, killed.Wait())
		require.Equal(t, first.ID, runBackupCommand("verify-backup", "--from", location).ID)
		resumed = runBackupCommand("backup", "--to", location)
		a.startStoppedProcesses(t)
	})
	require.Greater(t, resumed.Version, first.Version+1)
	expectedPulls := a.pullEveryVersion(t, resumed.Version, firstModelVersion)

	coordinators := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	storageNodes := []string{"storage-1", "storage-2", "storage-3"}
	a.destroyDisks(t, slices.Concat(coordinators, storageNodes)...)
	require.Positive(t, runBackupCommand("verify-backup", "--from", location).CopiedFileCount)
	a.startProcesses(t, storageNodes...)
	invitationPath, invitations := a.getPath("operator.invitation"), a.getPath("invitations")
	// Without consent, a restore changes nothing, and names the nodes that have not started yet.
	require.Eventually(t, func() bool {
		refusal := a.runRestore("coordinator-1", addFlags("--backup", location)...)
		return strings.Contains(refusal.stdout+refusal.stderr, "no answer from coordinator-2,coordinator-3;")
	}, waitTimeout, pollInterval)
	a.runRestore("coordinator-1", addFlags("--backup", location, "--allow-new-pool-id", "--output", invitationPath)...).
		requireExitStatus(t, 0)
	a.startProcesses(t, coordinators...)
	runCommand("cirrus", "join", "--invitation", invitationPath, "--dir", a.getPath("operator")).requireExitStatus(t, 0)
	require.Positive(t, runBackupCommand("restore-files", "--from", location).CopiedFileCount)
	a.runAsOperator(t, "invite", "--all", "--output", invitations)
	getPoolReport := func() protocol.PoolReport {
		return decodeOutput[protocol.PoolReport](t, a.runAsOperator(t, "resume", "--json"), 0)
	}
	for _, name := range getPoolReport().RevokedMembers {
		path := filepath.Join(invitations, name+".invitation")
		runCommand("cirrus", "join", "--invitation", path, "--dir", a.getPath(name)).requireExitStatus(t, 0)
	}
	require.Equal(t, expectedPulls, a.pullEveryVersion(t, resumed.Version, firstModelVersion))
	require.Eventually(t, func() bool { return len(getPoolReport().UnconfirmedSites) == 0 }, waitTimeout, pollInterval)
	require.Greater(t, a.publishBatch(t, "site-3", "restored").Version, resumed.Version)
	a.waitUntilHealthy(t)
}
