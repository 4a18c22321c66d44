package coordinatortest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const defaultRowCount = 2000

// Exchange is a Cluster with a calibrated table, whose sites pass every batch without reading it.
type Exchange struct {
	*Cluster
	Schema          *schema.Schema
	Sites           []*Site
	Reader, Auditor *rpc.Client
	Registrar       *Registrar
	// StopValidators stops those that StartExchange started.
	StopValidators func()
	// RowCount is that of new uploads, or zero for 2,000.
	RowCount int

	uploadCount atomic.Uint64
}

// StartExchange starts a cluster with siteCount sites, which must be at least six. The calibration releases
// have files only in the mode FullStorage.
func StartExchange(t testing.TB, config Config, tableSchema *schema.Schema, siteCount int) *Exchange {
	e := &Exchange{Cluster: StartWithConfig(t, config), Schema: tableSchema.ResolveEncoding(schema.EncodingRaw)}
	e.Sites = e.AddSites(tableSchema, siteCount)
	e.Reader, e.Auditor = e.JoinMember("reader", protocol.RoleReader), e.JoinMember("auditor", protocol.RoleAuditor)
	e.Registrar = e.NewRegistrar()
	e.StopValidators = e.StartValidators(e.Sites, nil)
	if config.StorageMode != FullStorage {
		e.CalibrateTable(e.Sites)
		return e
	}
	for _, site := range e.Sites[:2*e.GetDirectory().ColluderCount+1] {
		calibration := e.NewUpload(site)
		calibration.IsCalibration = true
		require.Equal(t, protocol.StateCalibrated, e.PublishUpload(e.Storage[0], calibration).State)
	}
	return e
}

// PublishRelease registers a release without a file, and returns it with its verdict.
func (e *Exchange) PublishRelease(site *Site, releaseID string) protocol.Release {
	e.t.Helper()
	_, err := e.Registrar.RegisterRelease(e.t.Context(), ledgertest.NewManifest(site.Name, site.Table, releaseID))
	require.NoError(e.t, err)
	release, err := site.WaitForVerdict(e.t.Context(), releaseID)
	require.NoError(e.t, err)
	return release
}

// Upload is a batch of uniformly random rows.
type Upload struct {
	protocol.Manifest
	Publisher *Site
	Content   []byte
}

// NewUpload returns a batch with a new release ID.
func (e *Exchange) NewUpload(site *Site) *Upload {
	number := e.uploadCount.Add(1)
	random := rand.New(rand.NewPCG(1, number))
	rows := batch.New(e.Schema, cmp.Or(e.RowCount, defaultRowCount))
	for index, codes := range rows.Columns {
		for row := range codes {
			codes[row] = byte(random.IntN(cmp.Or(e.Schema.Columns[index].LevelCount(), 256)))
		}
	}
	return &Upload{Publisher: site, Content: rows.Bytes(), Manifest: protocol.Manifest{
		Site: site.Name, ReleaseID: fmt.Sprint("release-", number), Table: site.Table,
		GeneratorID: site.GeneratorID, ContentDigest: digest.Sum(rows.Bytes()), RowCount: rows.RowCount,
	}}
}

// SendOnce makes one attempt to upload u to the storage node at address.
func (u *Upload) SendOnce(ctx context.Context, address string) (release protocol.Release, err error) {
	header := http.Header{
		protocol.ManifestHeader: {rpc.EncodeHeader(protocol.Sign(u.Publisher.SigningKey, u.Manifest))},
		"Expect":                {"100-continue"},
	}
	body := bytes.NewReader(u.Content)
	response, err := u.Publisher.Client.Send(ctx, http.MethodPost, address, protocol.UploadRoute.Path, header, body)
	if err == nil {
		err = rpc.ReadResponse(response, &release)
	}
	return release, err
}

// Send is SendOnce with retries.
func (u *Upload) Send(ctx context.Context, address string) (protocol.Release, error) {
	return rpc.RetryTransient(
		ctx,
		func(ctx context.Context) (protocol.Release, error) { return u.SendOnce(ctx, address) },
	)
}

// PublishUpload sends u to node, and returns the release with its verdict.
func (e *Exchange) PublishUpload(node *StorageNode, u *Upload) protocol.Release {
	e.t.Helper()
	_, err := u.Send(e.t.Context(), node.Address)
	require.NoError(e.t, err)
	release, err := u.Publisher.WaitForVerdict(e.t.Context(), u.ReleaseID)
	require.NoError(e.t, err)
	return release
}

// VerifyTrail exports and verifies the audit trail, and returns its releases by release ID.
func (e *Exchange) VerifyTrail() (*audit.Report, map[string]*audit.Release) {
	e.t.Helper()
	var export bytes.Buffer
	_, err := audit.Export(e.t.Context(), e.Auditor, &export)
	require.NoError(e.t, err)
	releases := map[string]*audit.Release{}
	addRelease := func(release *audit.Release) { releases[release.Manifest.ReleaseID] = release }
	report, err := audit.Verify(&export, e.Auditor.Identity.PoolVerifier, addRelease)
	require.NoError(e.t, err)
	return report, releases
}
