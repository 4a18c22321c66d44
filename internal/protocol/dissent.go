package protocol

// CountDissents returns the number of scores that opposed their panel's verdict.
func (r VotingRecord) CountDissents() int64 { return r.VouchCount + r.VetoCount }
