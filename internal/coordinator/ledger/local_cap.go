package ledger

import "cirrus.example/cirrus/internal/protocol"

// ChargeArtifactWithinCap is ChargeArtifact under the site's own cap as well. Two running copies
// of one site can each see room under that cap, and only the ledger orders their charges.
type ChargeArtifactWithinCap protocol.CappedCharge

func (c ChargeArtifactWithinCap) apply(tx *transaction) (protocol.Balance, error) {
	if err := tx.checkChargeMembership(c.Charge); err != nil {
		return protocol.Balance{}, err
	}
	account, _ := accounts.get(tx, tx.actor.Name)
	_, isCharged := getArtifact(tx, tx.actor.Name, c.Charge.ArtifactID)
	if c.LocalCap.Accounting != "" {
		if err := c.LocalCap.Validate(); err != nil {
			return protocol.Balance{}, protocol.NewError(protocol.CodeInvalid, "local_cap: %v", err)
		}
	}
	if !isCharged && c.Charge.Cost.Validate() == nil && addCharge(tx, account.Spent, c.Charge).Exceeds(c.LocalCap) {
		return protocol.Balance{}, protocol.NewError(
			protocol.CodeOverBudget,
			"the cost (%s) and the amount spent (%s) exceed the site's local cap (%s)",
			c.Charge.Cost,
			c.LocalCap.ComputeSpent(account.Spent),
			c.LocalCap,
		)
	}
	return ChargeArtifact(c.Charge).apply(tx)
}
