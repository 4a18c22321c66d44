package protocol

// ListCoordinatorAddresses is answered by storage nodes, for a member whose known coordinators were all
// replaced. It needs no certificate, because only a coordinator can replace a retired one.
var ListCoordinatorAddresses = newEndpoint[Empty, []string]("list-coordinator-addresses", RoleAnonymous)
