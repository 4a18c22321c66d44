package compatibility

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batchfile/batchfiletest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

var exportDirectory = flag.String("export-directory", "", "save each file that is read, for tests in other languages")

// storedContent is what the release that wrote an archive read from it.
type storedContent struct {
	Pool       poolContent          `json:"pool"`
	AuditHead  audit.Head           `json:"audit_head"`
	Account    protocol.Account     `json:"account"`
	SiteBudget state.BudgetStatus   `json:"site_budget"`
	Artifacts  []state.ArtifactInfo `json:"artifacts"`
	// Releases holds the first site's accepted releases.
	Releases []protocol.Release `json:"releases"`
}

type poolContent struct {
	Version  int64  `json:"version"`
	RootHash string `json:"root_hash"`
	// FileDigests is keyed by table, view and log index.
	FileDigests map[string]digest.Digest `json:"file_digests"`
}

func (a *alliance) readPool(number int64) poolContent {
	pool, err := client.Open(a.getPath(localcluster.ReaderName))
	require.NoError(a.t, err)
	defer pool.Close()
	version, err := pool.OpenVersion(a.ctx, number)
	require.NoError(a.t, err)
	content := poolContent{version.Number, version.RootHash, map[string]digest.Digest{}}
	for table := range rowCounts {
		for _, kind := range []client.ViewKind{client.ViewPublished, client.ViewConsensus} {
			view, err := version.OpenView(a.ctx, table, kind)
			require.NoError(a.t, err)
			hasSiteRows, err := view.HasSiteRows(a.ctx)
			require.NoError(a.t, err)
			keepsImages := table == scanSchema.Name && strings.HasSuffix(a.t.Name(), "/release-1.zip")
			require.Equal(a.t, kind == client.ViewPublished || keepsImages, hasSiteRows)
			for listed, err := range view.ListBatches(a.ctx) {
				require.NoError(a.t, err)
				file, err := view.ReadBatch(a.ctx, listed, nil)
				require.NoError(a.t, err)
				batchfiletest.RequireTrueNullCounts(a.t, file)
				// The recorded digests are those of the layout of releases 0.1.0 to 0.3.0.
				original := batchfiletest.DeclareNoNulls(a.t, file)
				content.FileDigests[fmt.Sprintf("%s/%s/%d", table, kind, listed.Index)] = digest.Sum(original)
				if *exportDirectory != "" {
					name := fmt.Sprintf("%s-%s-%s", table, kind, view.GetFileName(listed))
					require.NoError(a.t, os.WriteFile(filepath.Join(*exportDirectory, name), file, 0o600))
				}
			}
		}
	}
	return content
}

// readSite fills the fields of content that describe the first site.
func (a *alliance) readSite(content *storedContent) {
	site, siteClient := a.openSite(siteNames[0])
	var accountError, budgetError, artifactError error
	content.Account, accountError = siteClient.GetAccount(a.ctx)
	content.SiteBudget, budgetError = site.GetBudget()
	content.Artifacts, artifactError = site.ListArtifacts()
	require.NoError(a.t, errors.Join(accountError, budgetError, artifactError))
	content.Releases = nil
	for _, table := range slices.Sorted(maps.Keys(rowCounts)) {
		release, err := siteClient.GetRelease(a.ctx, table)
		require.NoError(a.t, err)
		content.Releases = append(content.Releases, release)
	}
}

// loadModels decodes the first site's models of table.
func (a *alliance) loadModels(
	table string,
) (generatorID digest.Digest, source generator.Generator, reference screen.Reference) {
	site, _ := a.openSite(siteNames[0])
	tableSchema, err := site.LoadSchema(table)
	require.NoError(a.t, err)
	artifacts, err := site.ListArtifacts()
	require.NoError(a.t, err)
	for _, info := range slices.DeleteFunc(artifacts, func(info state.ArtifactInfo) bool { return info.Table != table }) {
		artifact, err := site.LoadArtifact(info.ID)
		require.NoError(a.t, err)
		if info.Kind == protocol.ArtifactGenerator {
			generatorID = info.ID
			source, err = kind.LoadGenerator(tableSchema, artifact.Model)
		} else {
			reference, err = kind.LoadReference(tableSchema, artifact.Model)
		}
		require.NoError(a.t, err)
	}
	return generatorID, source, reference
}
