package fault

import (
	"slices"
	"time"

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
	added := &victim{Process: process}
	isNode := process.Role != protocol.RoleSite
	var link netfault.Link
	if !isNode {
		link.MbitS = i.workload.Cluster.SiteMbitS
		link.RoundTrip = time.Duration(i.workload.Cluster.SiteRoundTripMs * float64(time.Millisecond))
	}
	for faultIndex, victimIndexes := range i.workload.ChooseVictims() {
		fault := i.workload.Faults[faultIndex]
		if (fault.Target == workload.TargetLeader && process.Role == protocol.RoleCoordinator) ||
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
	return i.configureProxy(process.Directory, added.host, i.canNodeLinksFail || link != netfault.Link{})
}

// AddClient subjects a profile that the runner itself uses to the network faults of the nodes.
func (i *Injector) AddClient(profileDirectory string) error {
	return i.configureProxy(profileDirectory, netfault.NewHost(netfault.Link{}), i.canNodeLinksFail)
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
