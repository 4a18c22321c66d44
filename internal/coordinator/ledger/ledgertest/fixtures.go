// Package ledgertest builds ledger commands for tests and simulations, and checks invariants.
package ledgertest

import (
	"crypto/ed25519"
	"fmt"
	"sync"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

// The size of a fixture batch.
const (
	RowCount = 20_000
	FileSize = 500_000
)

// The default cost of an artifact and cap of a site.
var (
	ArtifactCost = budget.Budget{MicroEpsilon: 1_000_000, PicoDelta: 1_000}
	SiteCap      = budget.Budget{MicroEpsilon: 10_000_000, PicoDelta: 100_000}
)

var signingKeys sync.Map

// GetSiteName returns the name of the site at index.
func GetSiteName(index int) string { return fmt.Sprintf("site-%03d", index) }

// GetSigningKey returns a key that depends only on the name of the site.
func GetSigningKey(site string) ed25519.PrivateKey {
	key, isCached := signingKeys.Load(site)
	if !isCached {
		seed := MakeDigest("signing key", site)
		key, _ = signingKeys.LoadOrStore(site, ed25519.NewKeyFromSeed(seed[:]))
	}
	return key.(ed25519.PrivateKey)
}

// GetPublicKey returns the public half of GetSigningKey.
func GetPublicKey(site string) ed25519.PublicKey {
	return GetSigningKey(site).Public().(ed25519.PublicKey)
}

// MakeDigest returns a digest that depends only on parts.
func MakeDigest(parts ...any) digest.Digest { return digest.Sum(fmt.Appendln(nil, parts...)) }

// NewCharge returns the charge of the first artifact of a site, table and kind.
func NewCharge(site, table string, kind protocol.ArtifactKind) protocol.Charge {
	return protocol.Charge{ArtifactID: MakeDigest(site, table, kind), Kind: kind, Table: table, Cost: ArtifactCost}
}

// NewManifest describes a batch of the generator that NewCharge charges.
func NewManifest(site, table, releaseID string) protocol.Manifest {
	return protocol.Manifest{
		Site:      site,
		Table:     table,
		ReleaseID: releaseID,
		RowCount:  RowCount,
		GeneratorID: NewCharge(
			site,
			table,
			protocol.ArtifactGenerator,
		).ArtifactID,
		ContentDigest: MakeDigest(site, releaseID),
	}
}

// NewRegistration returns what a storage node would report for an upload that passes inspection.
// No shard exists.
func NewRegistration(
	directory *protocol.Directory,
	manifest protocol.Signed[protocol.Manifest],
) protocol.ReleaseRegistration {
	fileDigest := digest.Sum(manifest.Statement.ContentDigest[:])
	attemptDigest := digest.Sum(fileDigest[:])
	registration := protocol.ReleaseRegistration{
		Manifest: manifest, ClassCounts: []int{RowCount - 1_000, 1_000}, Source: directory.StorageNodes[0].Address,
		Layout: protocol.Layout{
			Attempt:  protocol.Attempt{FileDigest: fileDigest, AttemptID: protocol.AttemptID(attemptDigest[:])},
			FileSize: FileSize, Epoch: directory.StorageEpoch, DataShardCount: max(1, len(directory.StorageNodes)/2),
		},
	}
	for _, node := range directory.StorageNodes {
		registration.Layout.Nodes = append(registration.Layout.Nodes, node.Name)
		registration.Layout.ShardDigests = append(
			registration.Layout.ShardDigests,
			erasure.ComputeShardDigest(append(fileDigest[:], node.Name...)),
		)
	}
	if table, err := directory.FindTable(manifest.Statement.Table); err == nil {
		registration.Inspection = NewStatistics(len(table.InspectionChecks), true)
	}
	return registration
}

// NewStatistics returns statistics that pass, or whose first check fails, any threshold.
func NewStatistics(checkCount int, isPassing bool) check.Statistics {
	statistics := make(check.Statistics, checkCount)
	if !isPassing {
		statistics[0] = check.MaxStatistic
	}
	return statistics
}
