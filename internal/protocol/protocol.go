// Package protocol declares the messages and endpoints of the exchange. It has no network code.
package protocol

import (
	"regexp"
	"slices"
	"time"
)

// Role is the kind of member that a certificate identifies.
type Role string

// The roles.
const (
	RoleCoordinator Role = "coordinator"
	RoleStorage     Role = "storage"
	RoleSite        Role = "site"
	RoleReader      Role = "reader"
	RoleCache       Role = "cache"
	RoleAuditor     Role = "auditor"
	RoleOperator    Role = "operator"
	// RoleAnonymous is the role of a caller without a certificate.
	RoleAnonymous Role = "anonymous"
)

// Groups of roles.
var (
	NodeRoles   = []Role{RoleCoordinator, RoleStorage}
	MemberRoles = []Role{RoleCoordinator, RoleStorage, RoleSite, RoleReader, RoleCache, RoleAuditor, RoleOperator}
)

// Peer is the authenticated caller of an endpoint. Names are unique across roles.
type Peer struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
}

// PollTimeout is the longest time for which a server holds a long poll before it answers with
// the unchanged state.
const PollTimeout = 2 * time.Second

// Route is the path of an endpoint and the roles that may call it.
type Route struct {
	Path  string
	Roles []Role
	// IsOrdered marks a call that has a RequestOrder.
	IsOrdered bool
	// MaxRequestSize, if not zero, replaces the default limit of a control call.
	MaxRequestSize int64
}

// Endpoint is a typed control call. Every call is idempotent, because clients retry it.
type Endpoint[Request, Response any] struct{ Route }

// Empty is the request or response of a call that has none.
type Empty struct{}

var routes []Route

func newRoute(path string, roles ...Role) Route {
	route := Route{Path: path, Roles: roles}
	routes = append(routes, route)
	return route
}

func newEndpoint[Request, Response any](name string, roles ...Role) Endpoint[Request, Response] {
	return Endpoint[Request, Response]{newRoute("/v1/"+name, roles...)}
}

func (e Endpoint[Request, Response]) withMaxRequestSize(size int64) Endpoint[Request, Response] {
	e.MaxRequestSize = size
	return e
}

// ListRoutes returns every declared route, so that authorization tests cannot omit one.
func ListRoutes() []Route { return slices.Clone(routes) }

var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// ValidateIdentifier checks a member name or release ID. A valid one is also a safe file name.
func ValidateIdentifier(field, value string) error {
	if !identifierPattern.MatchString(value) {
		return NewError(CodeInvalid, "%s %.80q must match %s", field, value, identifierPattern)
	}
	return nil
}
