package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
