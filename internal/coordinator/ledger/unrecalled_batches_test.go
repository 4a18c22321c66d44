package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// The batches are sealed before and after the upgrade that introduces the indexes.
func TestHasUnrecalledBatchEqualsAListOfBatches(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newViewLedger(t, protocol.ClusterVersion5, 0)
		site := ledgertest.GetSiteName(0)
		generatorID := ledgertest.NewManifest(site, ledgertest.TableName, "").GeneratorID
		var unrecalled []protocol.Manifest
		for step, upgradeStep := 0, random.IntN(40); step < 80; step++ {
			id := fmt.Sprint("id-", step)
			recall := ledger.Recall{RequestID: id, Site: site, Reason: "test"}
			switch percentile := random.IntN(100); {
			case step == upgradeStep:
				ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, ledger.RaiseClusterVersion{
					Version: protocol.ClusterVersion6, Coordinators: []string{ledgertest.Coordinator.Name},
				})
			case percentile < 20:
				l.publishBatch(1, id)
				if seal := (ledgertest.Tiles{}).PlanSeal(l, protocol.TileLeaves, 2+random.IntN(8)); seal != nil {
					ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, *seal)
				}
			case percentile < 55:
				manifest := ledgertest.NewManifest(site, ledgertest.TableName, id)
				manifest.GeneratorID = generatorID
				l.DecideRelease(
					ledgertest.MustExecute(
						l.Ledger,
						ledgertest.StorageNode,
						l.NewRegisterCommand(manifest),
					).Sequence,
					passing,
				)
				unrecalled = append(unrecalled, manifest)
			case percentile < 57:
				ledgertest.MustExecute(l.Ledger, ledgertest.Operator, recall)
				unrecalled = nil
			case percentile < 63:
				if percentile < 60 {
					recall.GeneratorID = generatorID
					ledgertest.MustExecute(l.Ledger, ledgertest.Operator, recall)
					unrecalled = slices.DeleteFunc(
						unrecalled,
						func(m protocol.Manifest) bool { return m.GeneratorID == generatorID },
					)
				}
				generatorID = ledgertest.MakeDigest(id)
				charge := ledgertest.NewCharge(site, ledgertest.TableName, protocol.ArtifactGenerator)
				charge.ArtifactID, charge.Cost.MicroEpsilon = generatorID, 10_000
				ledgertest.MustExecute(l.Ledger, ledgertest.GetSitePeer(site), ledger.ChargeArtifact(charge))
			case len(unrecalled) > 0:
				index := random.IntN(len(unrecalled))
				recall.ReleaseID = unrecalled[index].ReleaseID
				ledgertest.MustExecute(l.Ledger, ledgertest.Operator, recall)
				unrecalled = slices.Delete(unrecalled, index, index+1)
			}
			require.Equal(t, len(unrecalled) > 0, ledger.HasUnrecalledBatch(l, ledgertest.TableName, site),
				"seed %d, step %d", seed, step)
		}
	}
}
