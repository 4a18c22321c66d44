package protocol

import (
	"fmt"
	"maps"
	"slices"
)

// SetZones changes the zones of the nodes that the request names. An empty zone removes a node's. It needs
// ClusterVersion5.
var SetZones = newOrderedEndpoint[Zones, Empty]("set-zones")

// minBalancedZoneCount is the least number of zones of which each can hold a minority.
const minBalancedZoneCount = 3

// Zones maps a node's name to its zone: a group of nodes that can fail together. It may list former nodes.
type Zones map[string]string

// Validate checks the syntax of the names.
func (z Zones) Validate() error {
	for _, name := range slices.Sorted(maps.Keys(z)) {
		if err := ValidateIdentifier("node name", name); err != nil {
			return err
		}
		if err := ValidateIdentifier("zone", z[name]); err != nil && z[name] != "" {
			return err
		}
	}
	return nil
}

// ListZones returns the sorted zones of nodes, without the empty one.
func (z Zones) ListZones(nodes []Node) (zones []string) {
	for _, node := range nodes {
		if zone := z[node.Name]; zone != "" {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// CheckBalance refuses a zone with at least half of tier, if tier and otherTier have three zones or more together.
func (z Zones) CheckBalance(zone string, role Role, tier, otherTier []Node) error {
	count := 0
	for _, node := range tier {
		if z[node.Name] == zone {
			count++
		}
	}
	if 2*count < len(tier) || len(z.ListZones(slices.Concat(tier, otherTier))) < minBalancedZoneCount {
		return nil
	}
	return fmt.Errorf("the loss of zone %s, with %d of %d %s nodes, would stop the exchange; expected fewer than half",
		zone, count, len(tier), role)
}

// ListImbalances applies CheckBalance to each zone of both tiers.
func (z Zones) ListImbalances(coordinators, storageNodes []Node) (imbalances []error) {
	for _, zone := range z.ListZones(slices.Concat(coordinators, storageNodes)) {
		imbalances = append(imbalances, z.CheckBalance(zone, RoleCoordinator, coordinators, storageNodes),
			z.CheckBalance(zone, RoleStorage, storageNodes, coordinators))
	}
	return slices.DeleteFunc(imbalances, func(err error) bool { return err == nil })
}
