package replication

import "context"

// TransferLeadership asks the most up-to-date active voter to take over, if this replica leads.
// It prefers those in preferredNames.
func (r *Replica) TransferLeadership(preferredNames ...string) error {
	return r.runOnNode(context.Background(), func() error {
		r.node.TransferLeadership(preferredNames...)
		return nil
	})
}
