package pki

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// Release 0.5.0 renews without a delay while its clock is past the midpoint of the certificate's validity.
// See journal/bugs/keys/earlier-release-renews-in-a-loop.md.
func TestNewCertificateIsNotDueAtAnEarlierReleaseWithAFastClock(t *testing.T) {
	leaf := createProfileLoader(t)(t, "storage-1").current.Load().certificate.Leaf
	midpoint := leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
	memberTime := time.Now().Add(40 * 24 * time.Hour)

	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, memberTime, midpoint) })
}
