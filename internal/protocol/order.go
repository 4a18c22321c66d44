package protocol

// OrderHeader carries the RequestOrder of a call to an ordered route.
const OrderHeader = "Cirrus-Order"

// RequestOrder makes an operator's request take effect at most once, and never after a later one.
//
// The ledger decides each request only at the Revision that it names. Its decision, even a refusal, ends that
// revision, and so does that of any request which may have started later. So no copy that is still in the network can take effect afterwards.
type RequestOrder struct {
	// RequestID is the same in every attempt. It is empty if the caller sent no OrderHeader; such a
	// request ends the revision, but is decided at any.
	RequestID string `json:"request_id,omitempty"`
	// Revision is empty in a first attempt, and then the OrderRevision of a CodeOutdatedRequest refusal.
	Revision string `json:"revision,omitempty"`
}

// newOrderedEndpoint declares an operator's call that changes state.
func newOrderedEndpoint[Request, Response any](name string) Endpoint[Request, Response] {
	route := Route{Path: "/v1/" + name, Roles: []Role{RoleOperator}, IsOrdered: true}
	routes = append(routes, route)
	return Endpoint[Request, Response]{route}
}
