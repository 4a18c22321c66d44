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
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/pki"
)

const siteUserID = 61001

// joinSiteOfAnotherUser returns an alliance with the stopped site "general", whose files belong to siteUserID.
func joinSiteOfAnotherUser(t *testing.T, editProfile func(*pki.Profile)) alliance {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAtSite("general", "join", "--invitation", a.inviteSite(t, "general")).requireExitStatus(t, 0)
	directory := a.getPath("general")
	profile, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	editProfile(&profile)
	require.NoError(t, pki.SaveProfile(directory, profile))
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
	a := joinSiteOfAnotherUser(t, func(*pki.Profile) {})
	a.runAtSite("general", "budget").requireExitStatus(t, 0)
	ownerID := getOwnerID(t, a.getPath("general/budget.ledger"))
	require.Equal(t, siteUserID, ownerID)
}

func TestSavedCoordinatorListKeepsTheOwnerOfTheProfile(t *testing.T) {
	t.Parallel()
	// A repeated address makes the list differ from the leader's, as after add-node.
	a := joinSiteOfAnotherUser(t, func(profile *pki.Profile) {
		profile.Coordinators = append(profile.Coordinators, profile.Coordinators[0])
	})
	a.runAs("general", "pool", "versions").requireExitStatus(t, 0)
	ownerID := getOwnerID(t, a.getPath("general/profile.json"))
	require.Equal(t, siteUserID, ownerID)
}

func TestMirrorThatRootCreatesBelongsToTheUserOfTheSite(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*pki.Profile) {})
	require.NoError(t, os.Mkdir(a.getPath("mirror"), 0o700))
	require.NoError(t, os.Chown(a.getPath("mirror"), siteUserID, siteUserID))
	a.runAtSite("general", "configure", "--mirror", a.getPath("mirror/ledger")).requireExitStatus(t, 0)
	require.Equal(t, siteUserID, getOwnerID(t, a.getPath("mirror/ledger")))
	require.Empty(t, listFilesOfOtherUsers(t, a.getPath("mirror")))
}

func TestEveryFileThatRootCreatesInASiteBelongsToItsUser(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*pki.Profile) {})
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
	a := joinSiteOfAnotherUser(t, func(*pki.Profile) {})
	require.NoError(t, os.Mkdir(a.getPath("second"), 0o700))
	require.NoError(t, os.Chown(a.getPath("second"), siteUserID, siteUserID))
	a.runAtSite("second", "join", "--invitation", a.inviteSite(t, "second")).requireExitStatus(t, 0)
	require.Empty(t, listFilesOfOtherUsers(t, a.getPath("second")))
}
