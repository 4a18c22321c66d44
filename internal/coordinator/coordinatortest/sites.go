package coordinatortest

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/schema"
)

// Site is a joined site with a charged generator and reference for one table. It has no data.
type Site struct {
	Name, Table string
	Client      *rpc.Client
	SigningKey  ed25519.PrivateKey
	GeneratorID digest.Digest

	checkCount int
}

// AddSites registers the table of s and joins siteCount sites. Publishing needs at least six.
func (c *Cluster) AddSites(s *schema.Schema, siteCount int) []*Site {
	c.AddTable(s)
	table, err := c.GetDirectory().FindTable(s.Name)
	require.NoError(c.t, err)
	sites := make([]*Site, siteCount)
	for index := range sites {
		name := ledgertest.GetSiteName(index)
		client, generator := c.JoinMember(name, protocol.RoleSite), ledgertest.NewCharge(name, s.Name, protocol.ArtifactGenerator)
		Call(c.t, client, protocol.ChargeArtifact, generator)
		Call(c.t, client, protocol.ChargeArtifact, ledgertest.NewCharge(name, s.Name, protocol.ArtifactReference))
		sites[index] = &Site{name, s.Name, client, ledgertest.GetSigningKey(name), generator.ArtifactID, len(table.ReferenceChecks)}
	}
	return sites
}

// SignScore returns the site's passing or failing answer to assignment.
func (s *Site) SignScore(assignment protocol.Assignment, isPassing bool) protocol.Signed[protocol.Score] {
	return protocol.Sign(s.SigningKey, protocol.Score{
		Sequence: assignment.Sequence, ContentDigest: assignment.ContentDigest,
		Validator: s.Name, Statistics: ledgertest.NewStatistics(s.checkCount, isPassing),
	})
}

// WaitForVerdict returns the site's release once it is final.
func (s *Site) WaitForVerdict(ctx context.Context, releaseID string) (protocol.Release, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		release, err := rpc.CallLeader(ctx, s.Client, protocol.GetRelease, protocol.ReleaseRequest{ReleaseID: releaseID, WaitForVerdict: true})
		if err != nil || release.State != protocol.StatePending {
			return release, err
		}
	}
}

// Vote reports whether site passes the batch of assignment. Calls are concurrent.
type Vote func(site *Site, assignment protocol.Assignment) bool

// StartValidators makes sites answer their assignments, until stop is called or the test ends.
// A nil vote passes everything.
func (c *Cluster) StartValidators(sites []*Site, vote Vote) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, site := range sites {
		group.Go(func() { site.answerAssignments(ctx, vote) })
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (s *Site) answerAssignments(ctx context.Context, vote Vote) {
	var active sync.Map
	var answers sync.WaitGroup
	defer answers.Wait()
	for ctx.Err() == nil {
		request := protocol.PollRequest{MaxCount: 64}
		for sequence := range active.Range {
			request.ActiveSequences = append(request.ActiveSequences, sequence.(uint64))
		}
		assignments, err := rpc.CallLeader(ctx, s.Client, protocol.PollAssignments, request)
		if err != nil && rpc.Sleep(ctx, 50*time.Millisecond) != nil {
			return
		}
		for _, assignment := range assignments {
			active.Store(assignment.Sequence, true)
			answers.Go(func() {
				defer active.Delete(assignment.Sequence)
				// The leader assigns a release again if its score is lost.
				_, _ = rpc.CallLeader(ctx, s.Client, protocol.SubmitScore, s.SignScore(assignment, vote == nil || vote(s, assignment)))
			})
		}
	}
}

// Registrar registers releases as a storage node would, but stores no file.
type Registrar struct {
	Client    *rpc.Client
	directory *protocol.Directory
}

// NewRegistrar returns a registrar for the current tables, which calls as the first storage node.
func (c *Cluster) NewRegistrar() *Registrar {
	return &Registrar{c.OpenClient(c.StorageNodes[0].Name), c.GetDirectory()}
}

// RegisterRelease signs manifest with the key of its site, and registers it.
func (r *Registrar) RegisterRelease(ctx context.Context, manifest protocol.Manifest) (protocol.Release, error) {
	if _, err := rpc.CallLeader(ctx, r.Client, protocol.CheckUpload, manifest); err != nil {
		return protocol.Release{}, err
	}
	signed := protocol.Sign(ledgertest.GetSigningKey(manifest.Site), manifest)
	return rpc.CallLeader(ctx, r.Client, protocol.RegisterRelease, ledgertest.NewRegistration(r.directory, signed))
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
