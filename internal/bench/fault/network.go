package fault

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/bench/netfault"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/protocol"
)

// StartProxies writes a proxy to the profile of each process that has a connection which the
// workload limits or breaks. It takes effect when the process next starts. clientDirectories are
// the profiles that the runner itself uses.
func (i *Injector) StartProxies(nodes []protocol.Node, clientDirectories ...string) error {
	canNodesFail := false
	links := map[string]netfault.Link{}
	for name, candidate := range i.victims {
		links[name] = i.describeLink(candidate)
		candidate.host = netfault.NewHost(links[name])
		canNodesFail = canNodesFail || candidate.Role != protocol.RoleSite && links[name].CanFail
	}
	for _, node := range nodes {
		host := netfault.NewHost(netfault.Link{})
		if local := i.victims[node.Name]; local != nil {
			host = local.host
		}
		i.network.AddDestination(node.Address, host)
	}
	for name, candidate := range i.victims {
		if err := i.configureProxy(candidate.Directory, candidate.host, canNodesFail || links[name] != netfault.Link{}); err != nil {
			return err
		}
	}
	for _, directory := range clientDirectories {
		if err := i.configureProxy(directory, netfault.NewHost(netfault.Link{}), canNodesFail); err != nil {
			return err
		}
	}
	return nil
}

func (i *Injector) describeLink(candidate *victim) (link netfault.Link) {
	if candidate.Role == protocol.RoleSite {
		link.MbitS = i.workload.Cluster.SiteMbitS
		link.RoundTrip = time.Duration(i.workload.Cluster.SiteRoundTripMs * float64(time.Millisecond))
	}
	for index, fault := range i.workload.Faults {
		link.CanFail = link.CanFail || fault.IsNetworkFault() && slices.Contains(i.candidates[index], candidate)
	}
	return link
}

func (i *Injector) configureProxy(directory string, source *netfault.Host, isNeeded bool) error {
	profile, err := pki.LoadProfile(directory)
	if err != nil || !isNeeded && profile.Proxy == "" {
		return err
	}
	if profile.Proxy = ""; isNeeded {
		if profile.Proxy, err = i.network.StartProxy(source); err != nil {
			return err
		}
	}
	return pki.SaveProfile(directory, profile)
}
