package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/slowtest"
)

func TestStalledCalibrationIsReplacedOnceAnotherSiteHasTrained(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := coordinatortest.Start(t, 1, 1)
	sites := c.AddSites(simulator.LabSchema(), 6)
	publisher, registrar := sites[1], c.NewRegistrar()
	registerCalibration := func(releaseID string) {
		manifest := ledgertest.NewManifest(publisher.Name, publisher.Table, releaseID)
		manifest.IsCalibration = true
		_, err := registrar.RegisterRelease(t.Context(), manifest)
		require.NoError(t, err)
	}
	requireVerdict := func(releaseID string, expected protocol.ReleaseState) {
		release, err := publisher.WaitForVerdict(t.Context(), releaseID)
		require.NoError(t, err)
		require.Equal(t, expected, release.State, release.Reason)
	}
	registerCalibration("first")

	name := ledgertest.GetSiteName(len(sites))
	late := &coordinatortest.Site{
		Name: name, Table: publisher.Table,
		Client: c.JoinMember(name, protocol.RoleSite), SigningKey: ledgertest.GetSigningKey(name),
	}
	coordinatortest.Call(t, late.Client, protocol.ChargeArtifact,
		ledgertest.NewCharge(name, late.Table, protocol.ArtifactReference))
	c.StartValidators(append(sites[1:], late), nil)
	requireVerdict("first", protocol.StateRejected)
	registerCalibration("second")
	requireVerdict("second", protocol.StateCalibrated)
}
