package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/reader/gateway"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

const siteUserID = 61001

// joinSiteOfAnotherUser returns an alliance with the stopped site "general", whose files belong to siteUserID.
func joinSiteOfAnotherUser(t *testing.T, editProfile func(*profilestore.Profile)) alliance {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAtSite("general", "join", "--invitation", a.inviteSite(t, "general")).requireExitStatus(t, 0)
	directory := a.getPath("general")
	profile, err := profilestore.Load(directory)
	require.NoError(t, err)
	editProfile(&profile)
	require.NoError(t, profilestore.Save(directory, profile))
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Lchown(path, siteUserID, siteUserID)
	}))
	return a
}

func getOwnerID(t *testing.T, path string) int {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return int(info.Sys().(*syscall.Stat_t).Uid)
}

func TestBudgetCommandOfRootKeepsTheOwnerOfTheLedger(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*profilestore.Profile) {})
	a.runAtSite("general", "budget").requireExitStatus(t, 0)
	ownerID := getOwnerID(t, a.getPath("general/budget.ledger"))
	require.Equal(t, siteUserID, ownerID)
}

func TestSavedCoordinatorListKeepsTheOwnerOfTheProfile(t *testing.T) {
	t.Parallel()
	// A repeated address makes the list differ from the leader's, as after add-node.
	a := joinSiteOfAnotherUser(t, func(profile *profilestore.Profile) {
		profile.Coordinators = append(profile.Coordinators, profile.Coordinators[0])
	})
	a.runAs("general", "pool", "versions").requireExitStatus(t, 0)
	ownerID := getOwnerID(t, a.getPath("general/profile.json"))
	require.Equal(t, siteUserID, ownerID)
}

func TestMirrorThatRootCreatesBelongsToTheUserOfTheSite(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*profilestore.Profile) {})
	require.NoError(t, os.Mkdir(a.getPath("mirror"), 0o700))
	require.NoError(t, os.Chown(a.getPath("mirror"), siteUserID, siteUserID))
	a.runAtSite("general", "configure", "--mirror", a.getPath("mirror/ledger")).requireExitStatus(t, 0)
	require.Equal(t, siteUserID, getOwnerID(t, a.getPath("mirror/ledger")))
	require.Empty(t, listFilesOfOtherUsers(t, a.getPath("mirror")))
}

func TestEveryFileThatRootCreatesInASiteBelongsToItsUser(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*profilestore.Profile) {})
	site, err := state.Open(a.getPath("general"))
	require.NoError(t, err)
	require.NoError(t, site.SaveSchema(simulator.LabSchema()))
	require.NoError(t, site.SaveMembership("scans", false))
	a.runAtSite("general", "train", "--table", "labs", "--input", a.simulateRecords(t, "1")).requireExitStatus(t, 0)
	a.startStoppedProcesses(t)
	a.runAtSite("general", "budget").requireExitStatus(t, 0)
	killProcess(t, a.directory, "general")
	require.Empty(t, listFilesOfOtherUsers(t, a.getPath("general")))
}

func listFilesOfOtherUsers(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !durable.IsTemporaryName(entry.Name()) && getOwnerID(t, path) != siteUserID {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestJoinOfRootGivesTheProfileToTheOwnerOfItsDirectory(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*profilestore.Profile) {})
	require.NoError(t, os.Mkdir(a.getPath("second"), 0o700))
	require.NoError(t, os.Chown(a.getPath("second"), siteUserID, siteUserID))
	a.runAtSite("second", "join", "--invitation", a.inviteSite(t, "second")).requireExitStatus(t, 0)
	require.Empty(t, listFilesOfOtherUsers(t, a.getPath("second")))
}

func TestGatewayTokenThatRootCreatesBelongsToTheOwnerOfTheProfile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	directory := a.getPath("reader")
	for _, path := range []string{directory, profilestore.GetKeyPath(directory)} {
		require.NoError(t, os.Chown(path, siteUserID, siteUserID))
	}
	a.runAs("reader", "pool", "urls", "--table", "labs", "--view", "published").requireExitStatus(t, 0)

	ownerID := getOwnerID(t, filepath.Join(directory, gateway.TokenFile))
	require.Equal(t, siteUserID, ownerID)
}

// Only root can assign another owner. For any other user, the comparison of owners is trivial.
func TestNewProfileFilesAreReadableByTheUsersOfTheKey(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.stopProcess(t, "site-1")
	directory := a.getPath("site-1")
	keyPath, ownerID := filepath.Join(directory, "key.pem"), os.Geteuid()
	if ownerID == 0 {
		ownerID = 61001
	}
	require.NoError(t, os.Chown(keyPath, ownerID, -1))
	listFiles := func() (paths []string) {
		for _, pattern := range []string{"mode", "paused.lock", "egress-stopped.lock", "*.state.json"} {
			matches, err := filepath.Glob(filepath.Join(directory, pattern))
			require.NoError(t, err)
			paths = append(paths, matches...)
		}
		return paths
	}
	for keyPermissions, expected := range map[fs.FileMode]fs.FileMode{0o600: 0o600, 0o640: 0o644} {
		require.NoError(t, os.Chmod(keyPath, keyPermissions))
		for _, path := range listFiles() {
			require.NoError(t, os.Remove(path))
		}
		a.runAs("site-1", "pool", "versions").requireExitStatus(t, 0)
		a.runAtSite("site-1", "pause").requireExitStatus(t, 0)
		a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
		require.Len(t, listFiles(), 4)
		for _, path := range listFiles() {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), path)
			require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		}
	}
}

// startAllianceWithoutLedger kills every coordinator, and empties the first one's data directory.
func startAllianceWithoutLedger(t *testing.T) (a alliance, profileDirectory, dataDirectory string) {
	a = alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		killProcess(t, a.directory, name)
	}
	profileDirectory, dataDirectory = a.getPath("coordinator-1"), a.getPath("coordinator-1/data")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	return a, profileDirectory, dataDirectory
}

func TestLedgerThatRootRestoresBelongsToTheOwnerOfTheProfile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	a, profileDirectory, dataDirectory := startAllianceWithoutLedger(t)
	for _, path := range []string{profileDirectory, dataDirectory} {
		require.NoError(t, os.Chown(path, siteUserID, siteUserID))
	}

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	paths := listFilesOfOtherUsers(t, dataDirectory)
	require.Empty(t, paths)

	// A restore that fails has created the data directory and the database by then.
	require.NoError(t, os.RemoveAll(dataDirectory))
	backupPath := a.getPath("corrupt.backup")
	require.NoError(t, os.WriteFile(backupPath, []byte("corrupt"), 0o600))
	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--backup", backupPath).
		requireExitStatus(t, 1)
	require.Empty(t, listFilesOfOtherUsers(t, dataDirectory))
}

// A coordinator whose user owns neither its profile nor the volume has access only through the group.
func TestLedgerRestoredOntoAGroupVolumeIsWritableByTheGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root restores for another user")
	}
	t.Parallel()
	_, profileDirectory, dataDirectory := startAllianceWithoutLedger(t)
	require.NoError(t, os.Chmod(dataDirectory, 0o770|os.ModeSetgid))

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	info, err := os.Stat(filepath.Join(dataDirectory, "replica"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o070), info.Mode().Perm()&0o070)
}

func TestRestoreByRootKeepsTheGroupOfAnExistingDataDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	const administratorID, serviceGroupID = siteUserID, siteUserID + 1
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		killProcess(t, a.directory, name)
	}
	profileDirectory, dataDirectory := a.getPath("coordinator-1"), a.getPath("coordinator-1/data")
	require.NoError(t, os.Chown(profileDirectory, administratorID, administratorID))
	require.NoError(t, os.Chown(dataDirectory, 0, serviceGroupID))
	require.NoError(t, os.Chmod(dataDirectory, 0o770))

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	info, err := os.Stat(dataDirectory)
	require.NoError(t, err)
	require.EqualValues(t, serviceGroupID, info.Sys().(*syscall.Stat_t).Gid)
}

func TestLedgerThatRootRestoresOntoAGroupVolumeBelongsToTheOwnerOfTheProfile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	const volumeGroupID = siteUserID + 1
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		killProcess(t, a.directory, name)
	}
	profileDirectory, dataDirectory := a.getPath("coordinator-1"), a.getPath("coordinator-1/data")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, os.Chown(profileDirectory, siteUserID, siteUserID))
	require.NoError(t, os.Chown(dataDirectory, 0, volumeGroupID))
	require.NoError(t, os.Chmod(dataDirectory, 0o770|os.ModeSetgid))

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	paths := listFilesOfOtherUsers(t, filepath.Join(dataDirectory, "replica"))
	require.Empty(t, paths)
}

func TestRestoreOfADirectoryWithoutAProfileChangesNoOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	directory := t.TempDir()
	dataDirectory := filepath.Join(directory, "data")
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "records.csv"), nil, 0o600))
	require.NoError(t, os.Chown(directory, siteUserID, siteUserID))
	expectedPaths := listFilesOfOtherUsers(t, dataDirectory)
	require.NotEmpty(t, expectedPaths)

	runCommand("cirrus", "alliance", "restore", "--dir", directory, "--force-quorum").requireExitStatus(t, 1)
	paths := listFilesOfOtherUsers(t, dataDirectory)
	require.Equal(t, expectedPaths, paths)
}
