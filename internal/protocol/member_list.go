package protocol

// Endpoints of the leader that show and limit who has access.
var (
	ListMembers = newEndpoint[Empty, MemberList]("list-members", RoleOperator, RoleAuditor)
	// CancelInvitation takes the invited name. It needs ClusterVersion2.
	CancelInvitation = newOrderedEndpoint[string, Empty]("cancel-invitation")
)

// MemberList names everyone who has access, or can gain it.
type MemberList struct {
	Members []Member `json:"members"`
	// Invitations holds those that can still be redeemed.
	Invitations []OpenInvitation `json:"invitations"`
}

// OpenInvitation is an invitation without its token.
type OpenInvitation struct {
	Peer
	ExpiryMs  int64 `json:"expiry_ms"`
	IsRenewal bool  `json:"is_renewal,omitempty"`
}
