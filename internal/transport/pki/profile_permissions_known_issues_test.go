package pki

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/keys/shared-profile-permissions.md.
func TestSavedProfileStaysReadableByItsGroup(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	member := loadMember(OperatorName)
	path := filepath.Join(member.Directory, profileFile)
	require.NoError(t, os.Chmod(GetKeyPath(member.Directory), 0o640))
	require.NoError(t, os.Chmod(path, 0o640))

	require.NoError(t, SaveProfile(member.Directory, member.Profile))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, "-rw-r-----", info.Mode().String())
}
