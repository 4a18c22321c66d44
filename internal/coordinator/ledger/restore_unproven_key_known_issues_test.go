package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/repeated-restore-locks-out-a-join-of-release-5.md.
func TestRepeatedRestoreAdmitsTheKeyOfAJoinOfRelease5(t *testing.T) {
	member := repeatReplacementJoins(t, []replacementJoin{{"deputy", "x", ""}}, false)
	err := member.CheckKey(ledgertest.MakeDigest("x"))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
