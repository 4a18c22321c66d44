package protocol

// ClusterVersion selects the behavior of the replicated commands. It is replicated state, which the
// leader raises once every node runs a release that supports the new version.
type ClusterVersion int

// The cluster versions.
const (
	// ClusterVersion1 is the behavior of releases 0.1.0 to 0.3.0.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is the behavior of release 0.4.0.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is the behavior of release 0.5.0.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 is the behavior of release 0.6.0.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 is the behavior of release 0.7.0.
	ClusterVersion5 ClusterVersion = 5
	// ClusterVersion6 is the behavior of release 0.8.0.
	ClusterVersion6 ClusterVersion = 6

	// MinClusterVersion is the lowest version at which this release serves. A leader raises a lower one at once.
	MinClusterVersion = ClusterVersion4
	// LatestClusterVersion is the highest version that this release supports.
	LatestClusterVersion = ClusterVersion6
)

// GetReplicaReport is answered by any coordinator, from its own state.
var GetReplicaReport = newEndpoint[Empty, ReplicaReport]("get-replica-report", RoleCoordinator)

// ReplicaReport is what one coordinator tells the leader about itself.
type ReplicaReport struct {
	Name          string         `json:"name"`
	LatestVersion ClusterVersion `json:"latest_version"`
}

// HasClusterVersion reports whether the cluster version is at least version.
func (d *Directory) HasClusterVersion(version ClusterVersion) bool {
	return max(d.ClusterVersion, ClusterVersion1) >= version
}

// NewUpgradeError returns the refusal of an operation that needs a higher cluster version.
func NewUpgradeError(operation string, required ClusterVersion) *Error {
	return NewError(CodeNotReady, "%s needs cluster version %d, which starts once every node runs the new release; "+
		"upgrade the nodes that 'cirrus alliance status' names", operation, required)
}
