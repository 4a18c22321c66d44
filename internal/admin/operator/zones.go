package operator

import (
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// Placement is the zone of an added node.
type Placement struct {
	// Zone may be empty only if no node has a zone.
	Zone string
	// AllowsImbalance skips protocol.Zones.CheckBalance.
	AllowsImbalance bool
}

// check tests only the node's own zone, so that an addition may improve an unbalanced layout.
func (p Placement) check(directory *protocol.Directory, node protocol.Peer) error {
	tier, otherTier := directory.Coordinators, directory.GetTargetNodes()
	if node.Role == protocol.RoleStorage {
		tier, otherTier = otherTier, tier
	}
	existing := directory.Zones.ListZones(slices.Concat(tier, otherTier))
	switch {
	case p.Zone == "" && len(existing) == 0:
		return nil
	case p.Zone == "":
		return fmt.Errorf("the nodes have the zones %q; give this node's with --zone", existing)
	case !directory.HasClusterVersion(protocol.ClusterVersion5):
		return fmt.Errorf("--zone needs cluster version %d; upgrade every node first", protocol.ClusterVersion5)
	}
	zones := protocol.Zones{}
	maps.Copy(zones, directory.Zones)
	zones[node.Name] = p.Zone
	if err := zones.Validate(); err != nil || p.AllowsImbalance {
		return err
	}
	tier = protocol.MergeNodes(tier, []protocol.Node{{Name: node.Name}})
	if err := zones.CheckBalance(p.Zone, node.Role, tier, otherTier); err != nil {
		return fmt.Errorf("%w. Add to the smallest zone first. If every order passes through such a layout, "+
			"as from one node in each zone, use --allow-unbalanced-zones, and add the other zones' nodes next", err)
	}
	return nil
}
