package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// Zone is a group of nodes, sites and readers that can fail together. Site or reader I is in zone I modulo the
// number of zones.
type Zone struct {
	Name string `json:"name"`
	// CoordinatorCount and StorageNodeCount divide a tier. If no zone gives a count, the zones take turns.
	CoordinatorCount int `json:"coordinators,omitempty"`
	StorageNodeCount int `json:"storage_nodes,omitempty"`
	// RoundTripMs overrides Cluster.ZoneRoundTripMs to and from the zones that it names.
	RoundTripMs map[string]float64 `json:"round_trip_ms,omitempty"`
}

// SiteLink replaces the links of Count honest sites. The first SiteLink takes the least active sites.
type SiteLink struct {
	Count       int     `json:"count"`
	MbitS       float64 `json:"mbit_s,omitempty"`
	RoundTripMs float64 `json:"round_trip_ms,omitempty"`
}

// ConvertMilliseconds returns milliseconds as a duration.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return Seconds(milliseconds / 1000).Duration()
}

// GetZone returns the zone of the member at index among those of role, or "" without zones.
func (c Cluster) GetZone(role protocol.Role, index int) string {
	if len(c.Zones) == 0 {
		return ""
	}
	counts := c.listNodeCounts(role)
	for round := range slices.Max(counts) {
		for zoneIndex, zone := range c.Zones {
			if round < counts[zoneIndex] {
				if index--; index < 0 {
					return zone.Name
				}
			}
		}
	}
	return c.Zones[index%len(c.Zones)].Name
}

// MapNodeZones returns the zones of the nodes that 'cirrus alliance init' names.
func (c Cluster) MapNodeZones() protocol.Zones {
	zones := protocol.Zones{}
	counts := map[protocol.Role]int{
		protocol.RoleCoordinator: c.CoordinatorCount,
		protocol.RoleStorage:     c.StorageNodeCount,
	}
	for role, count := range counts {
		for index := range count {
			if zone := c.GetZone(role, index); zone != "" {
				zones[pki.FormatNodeName(role, index)] = zone
			}
		}
	}
	return zones
}

// listNodeCounts returns the number of members of role that each zone asks for.
func (c Cluster) listNodeCounts(role protocol.Role) []int {
	counts := make([]int, len(c.Zones))
	for index, zone := range c.Zones {
		switch role {
		case protocol.RoleCoordinator:
			counts[index] = zone.CoordinatorCount
		case protocol.RoleStorage:
			counts[index] = zone.StorageNodeCount
		}
	}
	return counts
}

// ListZoneRoundTrips returns the positive round trips from the zone name to the others, by their names.
func (c Cluster) ListZoneRoundTrips(name string) map[string]time.Duration {
	roundTrips := map[string]time.Duration{}
	for _, source := range c.Zones {
		for _, other := range c.Zones {
			milliseconds := cmp.Or(source.RoundTripMs[other.Name], other.RoundTripMs[name], c.ZoneRoundTripMs)
			if source.Name == name && other.Name != name && milliseconds > 0 {
				roundTrips[other.Name] = ConvertMilliseconds(milliseconds)
			}
		}
	}
	return roundTrips
}

// FindSiteLink returns the index in Cluster.SiteLinks of the link of the site at siteIndex, or -1.
func (w *Workload) FindSiteLink(siteIndex int) int {
	end := w.CountHonestSites()
	for index, link := range w.Cluster.SiteLinks {
		if end-link.Count <= siteIndex && siteIndex < end {
			return index
		}
		end -= link.Count
	}
	return -1
}

// GetSiteLink returns the link of the honest site at siteIndex.
func (w *Workload) GetSiteLink(siteIndex int) SiteLink {
	if index := w.FindSiteLink(siteIndex); index >= 0 {
		return w.Cluster.SiteLinks[index]
	}
	return SiteLink{MbitS: w.Cluster.SiteMbitS, RoundTripMs: w.Cluster.SiteRoundTripMs}
}

// FailsWithZone reports whether the fault at faultIndex, if it falls on the zone of the member at index among
// those of role, includes that member.
func (w *Workload) FailsWithZone(faultIndex int, role protocol.Role, index int) bool {
	fraction := w.Faults[faultIndex].SiteFraction
	if role != protocol.RoleSite || fraction == nil {
		return true
	}
	zone := w.Cluster.GetZone(role, index)
	sites := slices.DeleteFunc(w.NewRandom(streamVictims, faultIndex).Perm(w.CountHonestSites()), func(other int) bool {
		return w.Cluster.GetZone(role, other) != zone
	})
	return slices.Contains(sites[:int(math.Round(*fraction*float64(len(sites))))], index)
}

func (c Cluster) listZoneNames() (names []string) {
	for _, zone := range c.Zones {
		names = append(names, zone.Name)
	}
	return names
}

func (w *Workload) validateTopology() error {
	c := w.Cluster
	err := checkRange("cluster.zone_round_trip_ms", c.ZoneRoundTripMs, 0, maxRoundTripMs)
	if c.ZoneRoundTripMs > 0 {
		err = errors.Join(err, checkRange("the length of cluster.zones", len(c.Zones), 2, maxNodeCount))
	}
	names := c.listZoneNames()
	var coordinatorCount, storageNodeCount int
	for index, zone := range c.Zones {
		prefix := fmt.Sprintf("cluster.zones[%d].", index)
		err = errors.Join(err, protocol.ValidateIdentifier(prefix+"name", zone.Name),
			checkRange(prefix+"coordinators", zone.CoordinatorCount, 0, c.CoordinatorCount),
			checkRange(prefix+"storage_nodes", zone.StorageNodeCount, 0, c.StorageNodeCount))
		if slices.Index(names, zone.Name) != index {
			err = errors.Join(err, fmt.Errorf("%sname is %q, as is that of an earlier zone", prefix, zone.Name))
		}
		for other, milliseconds := range zone.RoundTripMs {
			err = errors.Join(err, checkChoice("a key of "+prefix+"round_trip_ms", other, names...),
				checkRange(prefix+"round_trip_ms."+other, milliseconds, 0.001, maxRoundTripMs))
		}
		coordinatorCount += zone.CoordinatorCount
		storageNodeCount += zone.StorageNodeCount
	}
	if cmp.Or(coordinatorCount, c.CoordinatorCount) != c.CoordinatorCount ||
		cmp.Or(storageNodeCount, c.StorageNodeCount) != c.StorageNodeCount {
		err = errors.Join(
			err,
			fmt.Errorf("cluster.zones has %d coordinators and %d storage nodes; expected %d and %d, "+
				"or none of a tier", coordinatorCount, storageNodeCount, c.CoordinatorCount, c.StorageNodeCount),
		)
	}
	remainingCount := w.CountHonestSites()
	for index, link := range c.SiteLinks {
		prefix := fmt.Sprintf("cluster.site_links[%d].", index)
		err = errors.Join(err, checkRange(prefix+"count", link.Count, 1, remainingCount),
			checkRange(prefix+"mbit_s", link.MbitS, 0, 1e6),
			checkRange(prefix+"round_trip_ms", link.RoundTripMs, 0, maxRoundTripMs))
		remainingCount -= link.Count
	}
	return err
}

func (w *Workload) validateZoneFault(prefix string, fault Fault) error {
	if fault.Target != TargetZone {
		if fault.Zone != "" || fault.SiteFraction != nil {
			return fmt.Errorf("%szone and site_fraction require the target %q", prefix, TargetZone)
		}
		return nil
	}
	names := w.Cluster.listZoneNames()
	if len(names) == 0 {
		return fmt.Errorf("%starget is %q, but cluster.zones is empty", prefix, TargetZone)
	}
	err := checkChoice(prefix+"zone", cmp.Or(fault.Zone, names[0]), names...)
	if fault.SiteFraction != nil {
		err = errors.Join(err, checkRange(prefix+"site_fraction", *fault.SiteFraction, 0, 1))
	}
	return err
}
