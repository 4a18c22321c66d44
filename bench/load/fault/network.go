package fault

import (
	"slices"

	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// AddProcess makes process a possible victim; index is its position among the members of its
// role. If the workload limits or breaks any of its connections, its profile gets a proxy.
// Add nodes before sites, and each process before it starts.
func (i *Injector) AddProcess(process *localcluster.Process, index int) error {
	added := &victim{Process: process, zone: i.workload.Cluster.GetZone(process.Role, index)}
	isNode := process.Role != protocol.RoleSite
	link := i.newLink(added.zone)
	if !isNode {
		siteLink := i.workload.GetSiteLink(index)
		link.MbitS, link.RoundTrip = siteLink.MbitS, workload.ConvertMilliseconds(siteLink.RoundTripMs)
	}
	for faultIndex, victimIndexes := range i.workload.ChooseVictims() {
		fault := i.workload.Faults[faultIndex]
		isInZone := fault.Target == workload.TargetZone && (fault.Zone == "" || fault.Zone == added.zone)
		if (isInZone && i.workload.FailsWithZone(faultIndex, process.Role, index)) ||
			(fault.Target == workload.TargetLeader && process.Role == protocol.RoleCoordinator) ||
			(fault.Target == string(process.Role) && slices.Contains(victimIndexes, index)) {
			i.candidates[faultIndex] = append(i.candidates[faultIndex], added)
			link.CanFail = link.CanFail || fault.IsNetworkFault()
		}
		i.canNodeLinksFail = i.canNodeLinksFail ||
			(isNode && fault.IsNetworkFault() && fault.Target != workload.TargetSite)
	}
	added.host = netfault.NewHost(link)
	if isNode {
		i.network.AddDestination(process.Address, added.host)
	}
	i.victims = append(i.victims, added)
	return i.configureProxy(process.Directory, added.host, i.canNodeLinksFail || link.IsShaped())
}

func (i *Injector) newLink(zone string) netfault.Link {
	if i.isExternal {
		return netfault.Link{}
	}
	return netfault.Link{Zone: zone, ZoneRoundTrips: i.workload.Cluster.ListZoneRoundTrips(zone)}
}

// AddClient subjects a profile that the runner itself uses to the network faults of the nodes, and to the delays
// of zone, which may be empty.
func (i *Injector) AddClient(profileDirectory, zone string) error {
	link := i.newLink(zone)
	return i.configureProxy(profileDirectory, netfault.NewHost(link), i.canNodeLinksFail || link.IsShaped())
}

// AddExternalNodes lets the proxies of sites reach nodes that the runner did not start.
func (i *Injector) AddExternalNodes(nodes []protocol.Node) {
	for _, node := range nodes {
		i.network.AddDestination(node.Address, netfault.NewHost(netfault.Link{}))
	}
}

func (i *Injector) configureProxy(directory string, source *netfault.Host, isNeeded bool) error {
	profile, err := profilestore.Load(directory)
	if err != nil || (!isNeeded && profile.Proxy == "") {
		return err
	}
	profile.Proxy = ""
	if isNeeded {
		if profile.Proxy, err = i.network.StartProxy(source); err != nil {
			return err
		}
	}
	return profilestore.Save(directory, profile)
}
