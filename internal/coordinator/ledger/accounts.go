package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// DefaultQuotaBytes holds about a million scan batches.
	DefaultQuotaBytes = 16 << 40
	// MaxArtifactCount bounds the state that one site can create by charges of a negligible cost. It
	// allows a generator and a reference every day for over five years.
	MaxArtifactCount = 4096
	// accountPageSize bounds the charges in one answer.
	accountPageSize = 512
)

var (
	accounts = newCollection[accountRecord]("account")
	// artifacts is grouped by site.
	artifacts = newCollection[artifactRecord]("artifact")
)

type accountRecord struct {
	protocol.Balance
	protocol.ReleaseCounts
	QuotaBytes  int64
	StoredBytes int64
	Penalty     penalty
	// RestoreID is not zero from a restore until ConfirmCharges.
	RestoreID int64 `cbor:",omitempty"`
	// ArtifactCount counts the charges since cluster version 2.
	ArtifactCount int `cbor:",omitempty"`
	// HasFailedWindow lasts until a lift, since storage nodes keep the window after a recall of its generator.
	HasFailedWindow bool `cbor:",omitempty"`
}

type artifactRecord struct {
	protocol.Charge
	// BlockReason, if not empty, is the reason for which the generator's releases are rejected.
	BlockReason string
	IsRecalled  bool
}

func getAccountRecord(store kv.Reader, site string) (accountRecord, error) {
	account, isFound := accounts.get(store, site)
	if !isFound {
		return account, protocol.NewError(protocol.CodeNotFound, "site %.80q has not joined the alliance", site)
	}
	return account, nil
}

func getArtifact(store kv.Reader, site string, id digest.Digest) (artifactRecord, bool) {
	return artifacts.selectGroup(site).getShared(store, string(id[:]))
}

func (tx *transaction) setArtifact(site string, artifact artifactRecord) {
	artifacts.selectGroup(site).set(tx, string(artifact.ArtifactID[:]), artifact)
}

// GetAccountPage returns the balance of a site, its sanctions, and a page of its charges ordered by
// artifact ID.
func GetAccountPage(store kv.Reader, request protocol.AccountPageRequest) (protocol.Account, error) {
	site := request.Site
	record, err := getAccountRecord(store, site)
	account := protocol.Account{
		Balance: record.Balance, RestoreID: record.RestoreID,
		MinReleaseIntervalMs: record.Penalty.getMinInterval().Milliseconds(), BlockedGenerators: map[string]string{},
	}
	for _, artifact := range artifacts.selectGroup(site).scan(store, string(request.StartArtifactID[:])) {
		if len(account.Charges) == accountPageSize {
			account.NextArtifactID = artifact.ArtifactID
			break
		}
		account.Charges = append(account.Charges, artifact.Charge)
		if artifact.BlockReason != "" {
			account.BlockedGenerators[artifact.ArtifactID.String()] = artifact.describeBlock()
		}
	}
	account.Recalls = listSiteRecalls(store, site)
	return account, err
}

// describeBlock adds the advice at each read, because BlockReason is replicated state.
func (a *artifactRecord) describeBlock() string {
	description := strings.TrimSuffix(a.BlockReason, ".") + ". Replace the generator with 'cirrus site train'"
	if !a.IsRecalled {
		description += ", or ask the operator to unblock it with 'cirrus alliance suspend --lift'"
	}
	return description
}

// ChargeArtifact charges an artifact to the actor once, and returns the balance.
type ChargeArtifact protocol.Charge

func (c ChargeArtifact) apply(tx *transaction) (protocol.Balance, error) {
	site := tx.actor.Name
	charge := protocol.Charge(c)
	account, _ := accounts.get(tx, site)
	if existing, isCharged := getArtifact(tx, site, c.ArtifactID); isCharged && existing.Charge == charge {
		return account.Balance, nil
	} else if isCharged {
		return protocol.Balance{}, protocol.NewError(
			protocol.CodeConflict,
			"artifact %s is already charged as a %s of table %s, at %s",
			c.ArtifactID,
			existing.Kind,
			existing.Table,
			existing.Cost,
		)
	}
	// After a restore, a site sends its lost charges again, also for a table that it has left since.
	restoreID := account.RestoreID
	if !HasClusterVersion(tx, protocol.ClusterVersion4) {
		restoreID = alliance.get(tx).RestoreID
	}
	if err := tx.checkChargeMembership(charge); err != nil && restoreID == 0 {
		return protocol.Balance{}, err
	}
	if err := c.validateCharge(tx, account.Balance); err != nil {
		return protocol.Balance{}, err
	}
	if HasClusterVersion(tx, protocol.ClusterVersion2) {
		if account.ArtifactCount >= MaxArtifactCount {
			return protocol.Balance{}, protocol.NewError(
				protocol.CodeOverQuota,
				"%s has charged %d artifacts, which is the limit; keep publishing from the existing generators",
				site,
				MaxArtifactCount,
			)
		}
		account.ArtifactCount++
	}
	account.Spent = addCharge(tx, account.Spent, charge)
	accounts.set(tx, site, account)
	artifact := artifactRecord{Charge: charge}
	if reason, isRecalled := unchargedRecalls.selectGroup(site).get(tx, string(c.ArtifactID[:])); isRecalled {
		unchargedRecalls.selectGroup(site).delete(tx, string(c.ArtifactID[:]))
		artifact.BlockReason, artifact.IsRecalled = reason, true
	}
	tx.setArtifact(site, artifact)
	tx.appendEvent(&protocol.Event{Charge: &charge})
	if c.Kind == protocol.ArtifactReference {
		tx.addValidator(c.Table, c.Revision, site)
	}
	return account.Balance, nil
}

func (c ChargeArtifact) validateCharge(store kv.Reader, balance protocol.Balance) error {
	if c.ArtifactID.IsZero() || (c.Kind != protocol.ArtifactGenerator && c.Kind != protocol.ArtifactReference) {
		return protocol.NewError(
			protocol.CodeInvalid,
			"a charge needs an artifact_id and the kind %q or %q",
			protocol.ArtifactGenerator,
			protocol.ArtifactReference,
		)
	}
	if err := c.Cost.Validate(); err != nil {
		return protocol.NewError(protocol.CodeInvalid, "cost: %v", err)
	}
	if _, err := getTableState(store, c.Table); err != nil {
		return err
	}
	table, _ := tables.getShared(store, c.Table)
	if _, err := table.SelectRevision(c.Revision); err != nil {
		return err
	}
	if addCharge(store, balance.Spent, protocol.Charge(c)).Exceeds(balance.Cap) {
		advice := ""
		if HasClusterVersion(store, protocol.ClusterVersion5) {
			advice = balance.Cap.SuggestRenyi(balance.Spent, c.Cost, "cirrus alliance set-cap")
		}
		return protocol.NewError(
			protocol.CodeOverBudget,
			"the cost (%s) and the amount spent (%s) exceed the cap (%s); only the alliance operator can raise it%s",
			c.Cost,
			balance.Cap.ComputeSpent(balance.Spent),
			balance.Cap,
			advice,
		)
	}
	return nil
}

// addCharge returns spent plus charge, whose cost must be valid.
func addCharge(store kv.Reader, spent budget.Total, charge protocol.Charge) budget.Total {
	if !HasClusterVersion(store, protocol.ClusterVersion5) {
		return budget.Total{Budget: spent.Budget.Add(charge.Cost)}
	}
	return spent.Add(protocol.SumCharges(charge))
}

// recomputeTotals adds to each account what a newly raised cluster version keeps of its charges.
func (tx *transaction) recomputeTotals() {
	if !HasClusterVersion(tx, protocol.ClusterVersion5) {
		return
	}
	totals := map[string]budget.Total{}
	for site := range accounts.scan(tx, "") {
		for _, artifact := range artifacts.selectGroup(site).scan(tx, "") {
			totals[site] = addCharge(tx, totals[site], artifact.Charge)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(totals)) {
		accounts.update(tx, site, func(account *accountRecord) { account.Spent = totals[site] })
	}
}

// SetLimits changes the limits that are not zero, and returns all of them.
type SetLimits protocol.Limits

func (c SetLimits) apply(tx *transaction) (protocol.Limits, error) {
	account, err := getAccountRecord(tx, c.Site)
	if err != nil {
		return protocol.Limits{}, err
	}
	limits := protocol.Limits{
		Site: c.Site, QuotaBytes: cmp.Or(c.QuotaBytes, account.QuotaBytes), Cap: account.Cap.Replace(c.Cap),
	}
	switch err := limits.Cap.Validate(); {
	case err != nil:
		return limits, protocol.NewError(protocol.CodeInvalid, "cap: %v", err)
	case limits.QuotaBytes < 0:
		return limits, protocol.NewError(protocol.CodeInvalid, "quota_bytes %d is negative", limits.QuotaBytes)
	case account.Spent.Exceeds(limits.Cap):
		return limits, protocol.NewError(
			protocol.CodeInvalid,
			"the cap (%s) is below what %s has already spent (%s)",
			limits.Cap,
			c.Site,
			limits.Cap.ComputeSpent(account.Spent),
		)
	case limits.Cap != account.Cap || limits.QuotaBytes != account.QuotaBytes:
		tx.setLimits(limits)
	}
	tx.recordLimitsRequest(c)
	return limits, nil
}

func (tx *transaction) setLimits(limits protocol.Limits) {
	accounts.update(
		tx,
		limits.Site,
		func(account *accountRecord) { account.Cap, account.QuotaBytes = limits.Cap, limits.QuotaBytes },
	)
	tx.recordAction(
		protocol.Event{Limits: &limits},
		"limits of %s: %s, %d bytes",
		limits.Site,
		limits.Cap,
		limits.QuotaBytes,
	)
}
