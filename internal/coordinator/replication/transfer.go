package replication

// TransferLeadership asks the most up-to-date active voter to take over, if this replica leads.
func (r *Replica) TransferLeadership() error {
	return r.runOnNode(func() error {
		r.node.TransferLeadership()
		return nil
	})
}
