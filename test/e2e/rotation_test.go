package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

type keyReport struct {
	Generation      int
	IsRotating      bool            `json:"is_rotating"`
	OutdatedMembers []protocol.Peer `json:"outdated_members"`
}

// waitForOutdatedMembers returns once exactly the expected members have not moved to the newest keys.
func (a alliance) waitForOutdatedMembers(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	isExpected, _ := rpc.PollUntil(t.Context(), waitTimeout, func() bool {
		actual = nil
		for _, member := range decodeOutput[keyReport](t, a.runAsOperator(t, "keys", "--json"), 0).OutdatedMembers {
			actual = append(actual, member.Name)
		}
		return strings.Join(actual, " ") == strings.Join(expected, " ")
	})
	require.True(t, isExpected, "outdated members are %v; expected %v", actual, expected)
}

func (a alliance) inviteMember(t *testing.T, name string, role protocol.Role) {
	a.runAsOperator(t, "invite", "--name", name, "--role", string(role), "--output", a.getPath(name+".invitation"))
}

// redeemInvitation creates the profile where 'cluster up' does not start it.
func (a alliance) redeemInvitation(t *testing.T, name string, flags ...string) (profile string) {
	profile = filepath.Join("members", name)
	arguments := []string{"join", "--invitation", a.getPath(name + ".invitation"), "--dir", a.getPath(profile)}
	runCommand("cirrus", append(arguments, flags...)...).requireExitStatus(t, 0)
	return profile
}

// startServer runs a cirrus command until stop is called or the test ends.
func startServer(t *testing.T, arguments ...string) (stop func()) {
	return startProcess(t, newCommand("cirrus", arguments...))
}

func startProcess(t *testing.T, command *exec.Cmd) (stop func()) {
	command.SysProcAttr = new(syscall.SysProcAttr)
	localcluster.BindToParent(command.SysProcAttr)
	require.NoError(t, command.Start())
	stop = func() {
		if command.Process.Kill() == nil {
			_ = command.Wait() // It reports the signal.
		}
	}
	t.Cleanup(stop)
	return stop
}

// readDuring requires that one long-lived client reads without an error while action runs.
func (a alliance) readDuring(t *testing.T, profile string, pinnedNumber int64, action func()) {
	pool, err := client.Open(a.getPath(profile))
	require.NoError(t, err)
	defer pool.Close()
	pinned, err := pool.OpenVersion(t.Context(), pinnedNumber)
	require.NoError(t, err)
	readOnce := func(ctx context.Context) error {
		reopened, err := pool.OpenVersion(ctx, pinnedNumber)
		if err != nil {
			return err
		}
		if reopened.GetCitation() != pinned.GetCitation() {
			return fmt.Errorf("citation is %s; expected %s", reopened.GetCitation(), pinned.GetCitation())
		}
		latest, err := pool.GetLatest(ctx)
		if err != nil {
			return err
		}
		entry, err := latest.GetEntry(ctx, latest.Number-1)
		if err == nil && !entry.FileDigest.IsZero() {
			_, err = pool.ReadFile(ctx, entry, nil)
		}
		return err
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var reader errgroup.Group
	reader.Go(func() (err error) {
		for err == nil && rpc.Sleep(ctx, pollInterval/10) == nil {
			err = readOnce(t.Context())
		}
		return errors.Join(err, readOnce(t.Context()))
	})
	action()
	stop()
	require.NoError(t, reader.Wait())
}

func (a alliance) testKeyRotation(t *testing.T) {
	var pinned protocol.Release
	for _, site := range localcluster.ListSiteNames(siteCount) {
		pinned = a.publishBatch(t, site, "before")
	}
	pinnedNumber := max(pinned.Version, a.waitForConsensus(t).Version)
	published := a.pullVersion(t, pinnedNumber, "published")
	consensus := a.pullVersion(t, pinnedNumber, "consensus")
	a.runAsOperator(t, "backup", "--output", a.getPath("before.backup"))
	a.runAs("auditor", "audit", "export", "--output", a.getPath("before.jsonl")).requireExitStatus(t, 0)
	a.runAs("auditor", "audit", "export", "--dir", a.getPath("trail")).requireExitStatus(t, 0)

	cacheAddress := chooseAddress(t)
	gatewayAddress := chooseAddress(t)
	for name, role := range map[string]protocol.Role{
		"cache": protocol.RoleCache, "job": protocol.RoleReader, "gateway": protocol.RoleReader,
		"offline-site": protocol.RoleSite, "invited": protocol.RoleReader,
	} {
		a.inviteMember(t, name, role)
	}
	cacheArguments := []string{"cache", "--dir", a.getPath(a.redeemInvitation(t, "cache")), "--listen", cacheAddress}
	stopCache := startServer(t, cacheArguments...)
	job := a.redeemInvitation(t, "job", "--cache", cacheAddress)
	offlineSite := a.redeemInvitation(t, "offline-site")
	gateway := a.redeemInvitation(t, "gateway")
	startServer(t, "pool", "serve", "--profile", a.getPath(gateway), "--listen", gatewayAddress)

	t.Run("members move under load while others are offline", func(t *testing.T) {
		a.publishDuring(t, func() {
			a.readDuring(t, job, pinnedNumber, func() {
				a.stopProcess(t, "storage-3")
				require.True(t, decodeOutput[keyReport](t, a.runAsOperator(t, "rotate-keys", "--json"), 0).IsRotating)
				refusal := a.runAs("operator", "alliance", "retire-keys").requireExitStatus(t, 1)
				require.Contains(t, refusal.stderr, "offline-site")
				// A running reader looks for changes only once a minute, but each command does too.
				for _, profile := range []string{job, gateway} {
					a.runAs(profile, "pool", "show").requireExitStatus(t, 0)
				}
				a.waitForOutdatedMembers(t, "auditor", "offline-site", "reader", "storage-3")
				// storage-3 is stopped, so the exit status is 1.
				status := a.runAs("operator", "alliance", "status").stdout
				require.Contains(t, status, "Key rotation to generation 2 in progress")
				require.Contains(t, status, "have not moved to the new keys: 4;")
				retired := decodeOutput[keyReport](t, a.runAsOperator(t, "retire-keys", "--force", "--json"), 0)
				require.False(t, retired.IsRotating)
				// Two of the three nodes serve, so both must have followed.
				a.runAs(job, "pool", "pull", "--table", "labs", "--view", "published", "--output", t.TempDir()).
					requireExitStatus(t, 0)
				a.startStoppedProcesses(t)
			})
		})
	})

	t.Run("offline members and an invitation follow by themselves", func(t *testing.T) {
		require.Equal(t, published, a.pullVersion(t, pinnedNumber, "published"))
		a.runAs(a.redeemInvitation(t, "invited"), "pool", "show").requireExitStatus(t, 0)
		startServer(t, "site", "run", "--dir", a.getPath(offlineSite))
		a.runAs("auditor", "audit", "export", "--output", a.getPath("after.jsonl")).requireExitStatus(t, 0)
		a.waitForOutdatedMembers(t)
		status := a.runAs("operator", "alliance", "status").stdout
		require.Contains(t, status, "Leader: ")
		require.NotContains(t, status, "Key rotation")
		url := a.runAs(gateway, "pool", "urls", "--table", "labs", "--view", "published", "--max-batches", "1",
			"--gateway", "http://"+gatewayAddress).requireExitStatus(t, 0).stdout
		statusCode, _ := fetchPage(strings.TrimSpace(url))
		require.Equal(t, http.StatusOK, statusCode)
		for _, node := range []string{"storage-1", "storage-3", "coordinator-1", "operator"} {
			require.NoFileExists(t, a.getPath(node+"/pool.key"))
			require.NoFileExists(t, a.getPath(node+"/ticket.key"))
			require.NoFileExists(t, a.getPath(node+"/ca-key.pem"))
		}
	})

	t.Run("an earlier export needs a later one", func(t *testing.T) {
		before := a.getPath("before.jsonl")
		after := a.getPath("after.jsonl")
		require.Contains(
			t,
			a.runAs("auditor", "audit", "verify", before).requireExitStatus(t, 1).stderr,
			"--confirm-with",
		)
		a.runAs("auditor", "audit", "verify", before, "--confirm-with", after).requireExitStatus(t, 0)
		a.runAs("auditor", "audit", "verify", before, "--confirm-with", before).requireExitStatus(t, 1)
		trail := a.getPath("trail")
		require.Contains(t, a.runAs("auditor", "audit", "verify", trail).requireExitStatus(t, 1).stderr, "retired key")
		a.runAs("auditor", "audit", "export", "--dir", trail).requireExitStatus(t, 0)
		a.runAs("auditor", "audit", "verify", trail).requireExitStatus(t, 0)
		a.runAs("auditor", "audit", "verify", before, "--confirm-with", trail).requireExitStatus(t, 0)
		profile, err := profilestore.Load(a.getPath("auditor"))
		require.NoError(t, err)
		a.runAs("auditor", "audit", "verify", before, "--pool-key", profile.PoolKey).requireExitStatus(t, 0)
		report := a.runAs("auditor", "audit", "report", after).requireExitStatus(t, 0).stdout
		require.Contains(t, report, "introduced the authority and pool key of generation 2")
		require.Contains(t, report, "retired the authority and pool key of generation 1")
	})

	t.Run("a crash in each stage of a second rotation", func(t *testing.T) {
		crashProcesses := func(names ...string) {
			for _, name := range names {
				killProcess(t, a.directory, name)
			}
			a.startStoppedProcesses(t)
		}
		nodes := []string{"coordinator-1", "coordinator-2", "coordinator-3", "storage-1", "storage-2", "storage-3"}
		a.readDuring(t, job, pinnedNumber, func() {
			// The first two coordinators take keys that are never introduced.
			killProcess(t, a.directory, "coordinator-3")
			require.Contains(
				t,
				a.runAs("operator", "alliance", "rotate-keys").requireExitStatus(t, 1).stderr,
				"coordinator-3",
			)
			a.startStoppedProcesses(t)
			a.runAsOperator(t, "rotate-keys")
			stopCache()
			crashProcesses(append(nodes, "site-2")...)
			require.Equal(t, 3, decodeOutput[keyReport](t, a.runAsOperator(t, "rotate-keys", "--json"), 0).Generation)
			a.publishBatch(t, "site-2", "during-rotation")
			// This coordinator misses the retirement.
			killProcess(t, a.directory, "coordinator-2")
			a.runAsOperator(t, "retire-keys", "--force")
			crashProcesses("coordinator-1", "storage-1", "site-2")
			startServer(t, cacheArguments...)
			a.publishBatch(t, "site-2", "after-rotation")
		})
		a.waitUntilHealthy(t)
		a.waitForOutdatedMembers(t, "auditor", "gateway", "invited", "offline-site", "reader")
		secrets, err := filepath.Glob(a.getPath("coordinator-1/secrets-*"))
		require.NoError(t, err)
		require.Len(t, secrets, 1)
	})

	t.Run("a pinned read needs no coordinator, and the old backup restores", func(t *testing.T) {
		require.Equal(t, consensus, a.pullVersion(t, pinnedNumber, "consensus"))
		for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
			killProcess(t, a.directory, name)
			require.NoError(t, os.RemoveAll(a.getPath(name+"/data")))
		}
		require.Equal(t, published, a.pullVersion(t, pinnedNumber, "published"))

		runCommand(
			"cirrus",
			"alliance",
			"restore",
			"--dir",
			a.getPath("coordinator-1"),
			"--backup",
			a.getPath("before.backup"),
		).
			requireExitStatus(t, 0)
		local, err := localcluster.Open(a.directory)
		require.NoError(t, err)
		local.Executable = filepath.Join(binaryDirectory, "cirrus")
		local.IsDetached = true
		coordinators := local.ListProcesses(protocol.RoleCoordinator)
		require.NoError(t, localcluster.ApplyToProcesses(coordinators, (*localcluster.Process).Start))
		a.runAsOperator(t, "resume")
		a.waitUntilHealthy(t)
		require.Equal(t, 3, decodeOutput[keyReport](t, a.runAsOperator(t, "keys", "--json"), 0).Generation)
		a.publishBatch(t, "site-2", "after-restore")
		require.Equal(t, consensus, a.pullVersion(t, pinnedNumber, "consensus"))
	})
}

// See journal/bugs/keys/coordinator-added-during-rotation.md.
func TestCoordinatorAddedDuringARotationHasTheNewKeys(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	outputDirectory := t.TempDir()
	// add-node reads this file after it has loaded the operator's keys, and before it calls add-coordinator.
	pipePath := filepath.Join(outputDirectory, "profile.json")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	results := make(chan commandResult, 1)
	go func() {
		results <- a.runAs("operator", "alliance", "add-node", "--role", "coordinator", "--name", "coordinator-4",
			"--address", "127.0.0.1:1", "--output", outputDirectory)
	}()
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	a.runAsOperator(t, "rotate-keys")
	require.NoError(t, os.Remove(pipePath))
	require.NoError(t, pipe.Close())
	require.Regexp(t, "coordinator-4 is added, .*before a key rotation", (<-results).requireExitStatus(t, 1).stderr)

	// The error's advice gives the listed coordinator a profile with the new keys.
	outputDirectory = t.TempDir()
	a.runAsOperator(t, "add-node", "--role", "coordinator", "--name", "coordinator-4",
		"--address", "127.0.0.1:1", "--output", outputDirectory)
	identity, err := pki.LoadIdentity(outputDirectory)
	require.NoError(t, err)
	require.Equal(t, 2, identity.GetSecretsGeneration())
}

func TestReaderWithAForkedKeyHistoryReadsAfterARenewal(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	stopCluster := func() { runCommand("cirrus", "cluster", "down", "--dir", a.directory).requireExitStatus(t, 0) }
	replaceKeys := func() {
		a.startStoppedProcesses(t)
		a.runAsOperator(t, "rotate-keys")
		a.runAsOperator(t, "retire-keys", "--force")
		a.waitUntilHealthy(t)
	}
	snapshotDirectory := t.TempDir()
	stopCluster()
	require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(a.directory)))
	replaceKeys()
	a.runAs("reader", "pool", "versions").requireExitStatus(t, 0)
	// Every member but the reader returns to the snapshot, and follows another rotation.
	stopCluster()
	require.NoError(t, os.RemoveAll(filepath.Join(snapshotDirectory, "reader")))
	require.NoError(t, os.Rename(a.getPath("reader"), filepath.Join(snapshotDirectory, "reader")))
	require.NoError(t, os.RemoveAll(a.directory))
	require.NoError(t, os.Rename(snapshotDirectory, a.directory))
	replaceKeys()
	invitationPath := a.getPath("reader.invitation")
	a.runAsOperator(t, "invite", "--name", "reader", "--role", "reader", "--renew", "--output", invitationPath)
	runCommand("cirrus", "join", "--invitation", invitationPath, "--dir", a.getPath("reader")).requireExitStatus(t, 0)

	result := a.runAs("reader", "pool", "versions")
	require.Zero(t, result.exitStatus, result.stderr)
}

func TestRetirementWaitsForACoordinatorWhoseDiskPredatesTheRotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	profileDirectory, snapshotDirectory := a.getPath("coordinator-3"), t.TempDir()
	killProcess(t, a.directory, "coordinator-3")
	require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(profileDirectory)))
	a.startStoppedProcesses(t)
	a.runAsOperator(t, "rotate-keys")
	for _, member := range []string{"reader", "auditor"} {
		a.runAs(member, "pool", "versions").requireExitStatus(t, 0)
	}
	a.waitForOutdatedMembers(t)
	killProcess(t, a.directory, "coordinator-3")
	require.NoError(t, os.RemoveAll(profileDirectory))
	require.NoError(t, os.CopyFS(profileDirectory, os.DirFS(snapshotDirectory)))
	a.startStoppedProcesses(t)

	refusal := a.runAs("operator", "alliance", "retire-keys")
	refusal.requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "coordinator-3 lacks the private keys of generation 2")

	// An unreachable coordinator does not block the retirement.
	killProcess(t, a.directory, "coordinator-3")
	a.runAsOperator(t, "retire-keys")
}

func TestRotationAfterARemovalReplacesTheKeysOfAnUnfinishedRotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	exposed := decodeOutput[keyReport](t, a.runAsOperator(t, "rotate-keys", "--json"), 0)
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")
	killProcess(t, a.directory, "coordinator-3")

	refusal := a.runAs("operator", "alliance", "rotate-keys").requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "run 'cirrus alliance retire-keys', then 'rotate-keys' and 'retire-keys' again")
	require.True(t, decodeOutput[keyReport](t, a.runAsOperator(t, "keys", "--json"), 0).IsRotating)

	a.runAsOperator(t, "retire-keys", "--force")
	a.runAsOperator(t, "rotate-keys")
	// A repeat succeeds, because the removal precedes this rotation.
	a.runAsOperator(t, "rotate-keys")
	current := decodeOutput[keyReport](t, a.runAsOperator(t, "retire-keys", "--force", "--json"), 0)
	require.Equal(t, exposed.Generation+1, current.Generation)
}

func TestRepeatedRotationIsRefusedAfterAStorageNodeLeft(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAsOperator(t, "rotate-keys")
	a.runAsOperator(t, "remove-node", "--name", "storage-3")
	refusal := a.runAs("operator", "alliance", "rotate-keys").requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "no key was replaced")
}
