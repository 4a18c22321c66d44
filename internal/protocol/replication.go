package protocol

// ReplicationStream is a long-lived POST that carries one coordinator's messages to another.
var ReplicationStream = newRoute("/v1/replication-stream", RoleCoordinator)

// Changes of the coordinators, served by the leader.
var (
	// AddCoordinator adds a learner, which need not be running yet. It becomes a voter by itself
	// once it has caught up. The name of a removed coordinator cannot be reused; its address can.
	AddCoordinator = newOrderedEndpoint[Node, Empty]("add-coordinator")
	// RemoveCoordinator removes the coordinator with the request's Name, running or not.
	RemoveCoordinator = newOrderedEndpoint[Node, Empty]("remove-coordinator")
	// GetCoordinators returns the current coordinators.
	GetCoordinators = newEndpoint[Empty, Coordinators]("get-coordinators", RoleOperator, RoleCoordinator)
)

// Coordinators is the membership of the replication group.
type Coordinators struct {
	Leader  Node   `json:"leader"`
	Term    uint64 `json:"term"`
	Members []Node `json:"members"`
	// Learners names the Members that do not vote yet.
	Learners []string `json:"learners"`
}

// Attribution gives the audit trail the actor and the time of a change of the coordinators.
// It is zero in the log entries of releases before 0.6.0.
type Attribution struct {
	// Operator is empty if no operator's request caused the change.
	Operator string `cbor:",omitempty"`
	TimeMs   int64  `cbor:",omitempty"`
}
