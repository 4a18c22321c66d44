package health

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
)

// Zone says whether the exchange, in its present state, would keep working without one zone.
type Zone struct {
	Name string `json:"name"`
	// Coordinators survive if a healthy majority remains, and StorageNodes if the rest can read and store every batch.
	Coordinators ZoneTier `json:"coordinators"`
	StorageNodes ZoneTier `json:"storage_nodes"`
}

// ZoneTier is one tier's part of a zone.
type ZoneTier struct {
	NodeCount      int  `json:"node_count"`
	IsLossSurvived bool `json:"is_loss_survived"`
}

// IsLossSurvived covers both tiers.
func (z Zone) IsLossSurvived() bool {
	return z.Coordinators.IsLossSurvived && z.StorageNodes.IsLossSurvived
}

// DescribeLoss says whether the loss of the zone is survived, and otherwise which tiers would stop.
func (z Zone) DescribeLoss() string {
	var tiers []string
	if !z.Coordinators.IsLossSurvived {
		tiers = append(tiers, "coordinators")
	}
	if !z.StorageNodes.IsLossSurvived {
		tiers = append(tiers, "storage nodes")
	}
	if len(tiers) == 0 {
		return "survived"
	}
	return "NOT survived: too few " + strings.Join(tiers, " and ") + " would remain"
}

// ListUnzonedNodes returns the nodes without a zone, if others have one. Zones counts on them in every case.
func (r *Report) ListUnzonedNodes() (names []string) {
	for _, node := range r.Nodes {
		if node.Zone == "" && len(r.Zones) > 0 {
			names = append(names, node.Name)
		}
	}
	return names
}

func (o *observation) assessZones() (zones []Zone) {
	var names []string
	for _, node := range o.nodes {
		if node.Zone != "" {
			names = append(names, node.Zone)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		remaining := *o
		remaining.nodes = slices.DeleteFunc(slices.Clone(o.nodes), func(node Node) bool { return node.Zone == name })
		margin := remaining.computeMargin()
		zone := Zone{Name: name}
		zone.Coordinators.IsLossSurvived = margin.CoordinatorCount >= 0
		zone.StorageNodes.IsLossSurvived = margin.StorageNodeCount >= 0
		for _, node := range o.nodes {
			switch {
			case node.Zone != name:
			case node.Role == protocol.RoleCoordinator:
				zone.Coordinators.NodeCount++
			default:
				zone.StorageNodes.NodeCount++
			}
		}
		zones = append(zones, zone)
	}
	return zones
}
