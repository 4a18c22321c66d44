package ledger

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// SetZones accepts any balance, because zones describe where the nodes are. It also forgets the removed nodes.
type SetZones protocol.Zones

func (c SetZones) apply(tx *transaction) (empty protocol.Empty, _ error) {
	if err := protocol.Zones(c).Validate(); err != nil {
		return empty, err
	}
	isNode := func(name string) bool { return slices.Contains(protocol.NodeRoles, GetMember(tx, name).Role) }
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if !isNode(name) {
			return empty, protocol.NewError(
				protocol.CodeNotFound,
				"%s is not a node; 'cirrus alliance status' lists them",
				name,
			)
		}
	}
	previous := alliance.get(tx).Zones
	zones := protocol.Zones{}
	maps.Copy(zones, previous)
	maps.Copy(zones, c)
	maps.DeleteFunc(zones, func(name, zone string) bool { return zone == "" || !isNode(name) })
	if !maps.Equal(zones, previous) {
		tx.updateAlliance(func(record *allianceRecord) { record.Zones = zones })
		tx.recordAction(protocol.Event{}, "changed the zones of nodes: %q", map[string]string(c))
	}
	return empty, nil
}
