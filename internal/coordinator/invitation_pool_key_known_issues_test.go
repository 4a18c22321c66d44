package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/invitation-reverts-the-pool-key.md.
func TestEarlierInvitationKeepsTheKeyOfAThirdPoolID(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	secondKey, thirdKey := generatePoolKey(), generatePoolKey()
	actual := e.getRenewedPoolKey("reader", thirdKey, secondKey)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, thirdKey, actual) })
}
