package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// A recovered site has batches that a CatalogRecovery appended, and has not joined the restored ledger. The rules
// that read these records apply from cluster version 6.

var (
	// recoveredSites holds whether each site is suspended.
	recoveredSites = newCollection[bool]("recovered-site")
	// recoveredGenerators is grouped by site, and holds one batch entry for each generator ID.
	recoveredGenerators = newCollection[*protocol.Entry]("recovered-generator")
)

// recordRecoveredSite keeps the charge of batch until its site joins, unless the site has an account.
func (tx *transaction) recordRecoveredSite(batch *protocol.Entry) {
	if _, hasJoined := accounts.get(tx, batch.Site); hasJoined {
		return
	}
	if _, isKnown := recoveredSites.get(tx, batch.Site); !isKnown {
		recoveredSites.set(tx, batch.Site, false)
	}
	recoveredGenerators.selectGroup(batch.Site).set(tx, string(batch.GeneratorID[:]), batch)
}

func isRecoveredSite(store kv.Reader, site string) bool {
	_, isFound := recoveredSites.get(store, site)
	return isFound && HasClusterVersion(store, protocol.ClusterVersion6)
}

func isSuspendedRecoveredSite(store kv.Reader, site string) bool {
	isSuspended, _ := recoveredSites.get(store, site)
	return isSuspended
}

// applyToRecoveredSite withdraws the views that have a vote of the site. A suspended one cannot be invited, or join.
func (c SetSuspension) applyToRecoveredSite(tx *transaction) error {
	if err := validateReason(c.Reason); err != nil || isSuspendedRecoveredSite(tx, c.Name) == c.IsSuspended {
		return err
	}
	recoveredSites.set(tx, c.Name, c.IsSuspended)
	if c.IsSuspended {
		tx.recordAction(protocol.Event{}, "suspended %s: %s", c.Name, c.Reason)
	} else {
		tx.recordAction(protocol.Event{}, "reinstated %s: %s", c.Name, c.Reason)
	}
	tx.reviewViews()
	return nil
}

// admitRecoveredSite follows the join of site. It charges the generators of its recovered batches, and counts the
// site as a publisher again.
func (tx *transaction) admitRecoveredSite(site string) {
	if !isRecoveredSite(tx, site) {
		return
	}
	generators := recoveredGenerators.selectGroup(site)
	for _, generatorID := range generators.listKeys(tx) {
		batch, _ := generators.get(tx, generatorID)
		tx.recoverCharge(batch)
		generators.delete(tx, generatorID)
	}
	recoveredSites.delete(tx, site)
	tx.reviewViews()
}
