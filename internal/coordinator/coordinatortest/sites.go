package coordinatortest

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Site is a joined site with a charged generator and reference for one table. It has no data.
type Site struct {
	Name, Table string
	Client      *rpc.Client
	SigningKey  ed25519.PrivateKey
	GeneratorID digest.Digest
}

// AddSites registers the table of s and joins siteCount sites. Publishing needs at least six.
func (c *Cluster) AddSites(s *schema.Schema, siteCount int) []*Site {
	c.AddTable(s)
	sites := make([]*Site, siteCount)
	var joins errgroup.Group
	// A small alliance joins in order, so that its audit trail is the same in every run.
	joins.SetLimit(1 + siteCount/100)
	for index := range sites {
		joins.Go(func() error {
			name := ledgertest.GetSiteName(index)
			client := c.JoinMember(name, protocol.RoleSite)
			generator := ledgertest.NewCharge(name, s.Name, protocol.ArtifactGenerator)
			Call(c.t, client, protocol.ChargeArtifact, generator)
			Call(c.t, client, protocol.ChargeArtifact, ledgertest.NewCharge(name, s.Name, protocol.ArtifactReference))
			sites[index] = &Site{name, s.Name, client, ledgertest.GetSigningKey(name), generator.ArtifactID}
			return nil
		})
	}
	require.NoError(c.t, joins.Wait())
	return sites
}

// WaitForVerdict returns the site's release once it is final.
func (s *Site) WaitForVerdict(ctx context.Context, releaseID string) (protocol.Release, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		release, err := rpc.CallLeader(
			ctx,
			s.Client,
			protocol.GetRelease,
			protocol.ReleaseRequest{ReleaseID: releaseID, WaitForVerdict: true},
		)
		if err != nil || release.State != protocol.StatePending {
			return release, err
		}
	}
}

// Registrar registers releases as a storage node would, but stores no file and runs no panel.
type Registrar struct {
	Client    *rpc.Client
	directory *protocol.Directory
	claims    sync.WaitGroup
	// ctx ends with the test.
	ctx context.Context
}

// NewRegistrar returns a registrar for the current tables, which calls as the first storage node.
func (c *Cluster) NewRegistrar() *Registrar {
	r := &Registrar{Client: c.OpenClient(c.StorageNodes[0].Name), directory: c.GetDirectory(), ctx: c.t.Context()}
	c.t.Cleanup(r.claims.Wait)
	return r
}

// RegisterRelease signs manifest with the key of its site, and registers it.
func (r *Registrar) RegisterRelease(ctx context.Context, manifest protocol.Manifest) (protocol.Release, error) {
	if _, err := rpc.CallLeader(ctx, r.Client, protocol.CheckUpload, manifest); err != nil {
		return protocol.Release{}, err
	}
	signed := protocol.Sign(ledgertest.GetSigningKey(manifest.Site), manifest)
	return r.SubmitRegistration(ctx, ledgertest.NewRegistration(r.directory, signed))
}

// SubmitRegistration commits registration in a block, and leaves its panel to any node that claims it.
func (r *Registrar) SubmitRegistration(
	ctx context.Context,
	registration protocol.ReleaseRegistration,
) (protocol.Release, error) {
	outcomes, err := rpc.CallLeader(
		ctx,
		r.Client,
		protocol.SubmitBlock,
		[]protocol.BlockItem{{Registration: &registration}},
	)
	if err != nil {
		return protocol.Release{}, err
	}
	if refusal := outcomes[0].Refusal; refusal != nil {
		return protocol.Release{}, refusal
	}
	if panel := outcomes[0].Panel; panel != nil {
		// The claim is a long poll. If it fails, the lease expires.
		claim := protocol.PanelClaim{StalledSequences: []uint64{panel.Submission.Sequence}}
		r.claims.Go(func() { _, _ = rpc.CallLeader(r.ctx, r.Client, protocol.ClaimPanels, claim) })
	}
	return *outcomes[0].Release, nil
}

// CalibrateTable opens the table of sites for ordinary releases, with its floors as thresholds.
// Validators must be running. The calibration releases have layouts but no shards.
func (c *Cluster) CalibrateTable(sites []*Site) {
	registrar := c.NewRegistrar()
	for _, site := range sites[:2*registrar.directory.ColluderCount+1] {
		manifest := ledgertest.NewManifest(site.Name, site.Table, "calibration-"+site.Table)
		manifest.IsCalibration = true
		_, err := registrar.RegisterRelease(c.t.Context(), manifest)
		require.NoError(c.t, err)
		_, err = site.WaitForVerdict(c.t.Context(), manifest.ReleaseID)
		require.NoError(c.t, err)
	}
}
