package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

var ringNames = []string{"a", "b", "c", "d"}

// listResponsibleNodes returns the nodes that select themselves, given each node's own report.
func listResponsibleNodes(
	healths map[string]*protocol.StorageHealth,
	key digest.Digest,
	minCount int,
) (names []string) {
	for _, caller := range ringNames {
		findHealth := func(name string) *protocol.StorageHealth {
			if slices.Contains(healths[caller].UnwritableNodes, name) {
				return nil
			}
			return healths[name]
		}
		if selectNode(orderByRing(ringNames, key), minCount, findHealth) == caller {
			names = append(names, caller)
		}
	}
	return names
}

// Each bit of faults breaks one direction of a link, or one node's link to the ledger.
func TestACapableNodeIsResponsibleUnderEverySetOfBrokenLinks(t *testing.T) {
	const minWritableCount = 3
	for faults := range 1 << (len(ringNames) * len(ringNames)) {
		healths := map[string]*protocol.StorageHealth{}
		var capableNodes []string
		for sourceIndex, source := range ringNames {
			health := new(protocol.StorageHealth)
			for targetIndex, target := range ringNames {
				isBroken := faults>>(sourceIndex*len(ringNames)+targetIndex)&1 == 1
				if source == target {
					health.IsLagging = isBroken
				} else if isBroken {
					health.UnwritableNodes = append(health.UnwritableNodes, target)
				}
			}
			healths[source] = health
			if !health.IsLagging && len(health.UnwritableNodes) <= 1 {
				capableNodes = append(capableNodes, source)
			}
		}
		responsibleNodes := listResponsibleNodes(healths, digest.Digest{7: byte(faults % 7)}, minWritableCount)
		require.Equal(t, len(capableNodes) > 0, len(responsibleNodes) > 0, "faults %b", faults)
		require.Subset(t, capableNodes, responsibleNodes, "faults %b", faults)
		if faults == 0 {
			require.Len(t, responsibleNodes, 1)
		}
	}
}

func TestMembershipChangeKeepsTheOrderOfTheOtherNodes(t *testing.T) {
	firstNames := map[string]bool{}
	for index := range 50 {
		key := digest.Sum(fmt.Append(nil, index))
		before := orderByRendezvous(ringNames, key)
		after := orderByRendezvous(append([]string{"added"}, ringNames...), key)
		require.Equal(t, before, slices.DeleteFunc(after, func(name string) bool { return name == "added" }))
		firstNames[before[0]] = true
	}
	require.Len(t, firstNames, len(ringNames))
}

func TestNodeWithSlowReencodingIsResponsibleOnlyWithoutAnAlternative(t *testing.T) {
	healths := map[string]*protocol.StorageHealth{"a": {HasSlowReencoding: true}, "b": {IsLagging: true}, "c": {}}
	findHealth := func(name string) *protocol.StorageHealth { return healths[name] }
	require.Equal(t, "c", selectNodeForFile(ringNames, 3, findHealth))
	healths["c"].HasSlowReencoding = true
	require.Equal(t, "a", selectNodeForFile(ringNames, 3, findHealth))
}
