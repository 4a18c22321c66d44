package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func mergeAccount(t *testing.T, site *Site, restoreID int64, charges ...protocol.Charge) []protocol.Charge {
	recognized, err := site.MergeAccount(protocol.Account{RestoreID: restoreID, Charges: charges})
	require.NoError(t, err)
	return recognized
}

func TestAccountIsTrustedOnlyOnceAfterEachJoin(t *testing.T) {
	site := createSite(t)
	newChargeWithoutMAC := func() protocol.Charge {
		return protocol.Charge{ArtifactID: generateSecret(), Cost: newCost(tenth)}
	}
	first, second, third := newChargeWithoutMAC(), newChargeWithoutMAC(), newChargeWithoutMAC()
	mergeAccount(t, site, 1, first)
	mergeAccount(t, site, 0, first, second)
	require.Equal(t, []protocol.Charge{first, second}, mergeAccount(t, site, 0, first, second, third))
	requireSpent(t, site, 2*tenth)
	require.NoError(t, site.RecordJoin())
	mergeAccount(t, site, 0, first, second, third)
	requireSpent(t, site, 3*tenth)
}

func TestRestoredSiteRecognizesOnlyItsOwnCharges(t *testing.T) {
	site := createSite(t)
	mergeAccount(t, site, 0)
	restore := takeBackup(t, site)
	forgotten := newExchangeCharge(createArtifact(t, site)).GetReceipt()
	restore()
	inflated, renamed := forgotten, forgotten
	inflated.Cost = newCost(3 * tenth)
	renamed.ArtifactID[0] ^= 1
	require.Equal(t, []protocol.Charge{forgotten}, mergeAccount(t, site, 0, inflated, renamed, forgotten, inflated))
	requireSpent(t, site, tenth)
}

func TestHeaderWithoutASuffixKeepsItsID(t *testing.T) {
	stored := header{Charge: newCharge(protocol.ArtifactGenerator, "labs", newCost(tenth)), Salt: generateSecret()}
	earlier := struct {
		Charge                    Charge
		SchemaDigest, ModelDigest digest.Digest
		Salt, SamplingSecret      [32]byte
	}{Charge: stored.Charge, Salt: stored.Salt}
	require.Equal(t, digest.Sum(headerFormat.Marshal(earlier)), stored.computeID())
}

// This is a limit, which docs/design/privacy.md states.
func TestFirstAccountIsTrusted(t *testing.T) {
	recognized := mergeAccount(t, createSite(t), 0, protocol.Charge{ArtifactID: generateSecret(), Cost: newCost(tenth)})
	require.Len(t, recognized, 1)
}
