package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
)

// chargeRegistry keeps the site's ledger and the exchange's ledger in agreement, whichever of
// them was rolled back.
type chargeRegistry struct {
	site     *state.Site
	exchange *exchangeclient.Client
	// lock is a mutex whose waiters observe their contexts.
	lock *semaphore.Weighted
	// lastAccount is the account that the last reconciliation read, or nil before the first.
	lastAccount atomic.Pointer[protocol.Account]
}

func newCharge(artifact state.ArtifactInfo) protocol.Charge {
	return protocol.Charge{
		ArtifactID: artifact.ID,
		Kind:       artifact.Kind,
		Table:      artifact.Table,
		Revision:   artifact.Revision,
		Cost:       artifact.Cost,
	}
}

func hasReceipt(site *state.Site, artifact state.ArtifactInfo) bool {
	receipts, err := site.LoadReceipts()
	return err == nil && slices.Contains(receipts, newCharge(artifact))
}

// isUnusedAndOverCap reports whether a cap prevents the first use of artifact, by the rule of 'cirrus site status'.
// It reads neither of the artifact's files, and sends no request.
func (r *chargeRegistry) isUnusedAndOverCap(artifact state.ArtifactInfo) bool {
	account := r.lastAccount.Load()
	localCap, err := r.site.GetCap()
	if account == nil || err != nil || hasReceipt(r.site, artifact) {
		return false
	}
	_, usable := selectArtifacts(
		r.site,
		[]state.ArtifactInfo{artifact},
		artifact.Table,
		artifact.Kind,
		*account,
		localCap,
	)
	return len(usable) == 0
}

// ensureCharged returns once both ledgers hold the charge of artifact. A receipt is written after the ledger and
// its mirror, so an artifact that has one needs neither.
func (r *chargeRegistry) ensureCharged(ctx context.Context, artifact state.ArtifactInfo) error {
	charge := newCharge(artifact)
	if hasReceipt(r.site, artifact) {
		account, err := r.exchange.GetAccount(ctx)
		if err != nil || (account.RestoreID == 0 && slices.Contains(account.Charges, charge)) {
			return err
		}
	}
	return r.reconcileLedgers(ctx, artifact)
}

// reconcileLedgers copies missing charges in both directions. It then charges each of artifacts
// at the exchange, if the local cap covers it.
func (r *chargeRegistry) reconcileLedgers(ctx context.Context, artifacts ...state.ArtifactInfo) error {
	for _, artifact := range artifacts {
		if err := checkAnnounced(r.site, artifact); err != nil {
			return err
		}
	}
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	account, err := r.exchange.GetAccount(ctx)
	if err != nil {
		return err
	}
	r.lastAccount.Store(&account)
	receipts, err := r.synchronizeCharges(ctx, account, artifacts...)
	if err != nil {
		return err
	}
	for _, artifact := range artifacts {
		charge := newCharge(artifact)
		if slices.Contains(receipts, charge) {
			continue
		}
		receipts = append(receipts, charge)
		localCap, err := r.site.GetCap()
		if err != nil {
			return err
		}
		if err := r.checkCaps(receipts, localCap, account.Cap); err != nil {
			return err
		}
		err = r.exchange.ChargeArtifactWithinCap(ctx, protocol.CappedCharge{Charge: charge, LocalCap: localCap})
		if protocol.GetCode(err) == protocol.CodeOverBudget {
			return protocol.NewError(
				protocol.CodeOverBudget,
				"%s; publishing from an earlier generator with --generator is free",
				protocol.ConvertError(err).Message,
			)
		} else if err != nil {
			return err
		}
		if err := r.site.SaveReceipts(receipts); err != nil {
			return err
		}
	}
	return nil
}

// synchronizeCharges returns the receipts, which are the charges whose artifacts may be used.
// If the local ledger cannot be updated, it fails unless each of artifacts has a receipt.
func (r *chargeRegistry) synchronizeCharges(
	ctx context.Context, account protocol.Account, artifacts ...state.ArtifactInfo,
) ([]protocol.Charge, error) {
	recognized, err := r.site.MergeAccount(account)
	if err != nil {
		receipts, isComplete := r.loadCompleteReceipts(account, artifacts)
		if !isComplete {
			return nil, newUnreadableError(err)
		}
		slog.Warn("updating the budget ledger failed, so only artifacts with a receipt are usable", "error", err)
		return receipts, r.resendCharges(ctx, account, receipts)
	}
	if count := len(account.Charges) - len(recognized); count > 0 {
		slog.Warn("the exchange lists charges that this site did not make; tell the operator", "count", count)
	}
	receipts, err := r.loadReceipts(account, recognized)
	if err != nil {
		return nil, err
	}
	receiptCount := len(receipts)
	for _, charge := range recognized {
		if !slices.Contains(receipts, charge) {
			receipts = append(receipts, charge)
		}
	}
	if account.RestoreID != 0 {
		if err := r.site.DetectLostReceipts(receipts); err != nil {
			return nil, err
		}
		if receipts, err = r.addUnconfirmedCharges(receipts, account.Cap); err != nil {
			return nil, err
		}
	}
	if len(receipts) > receiptCount {
		if err := r.site.SaveReceipts(receipts); err != nil {
			return nil, err
		}
	}
	return receipts, r.resendCharges(ctx, account, receipts)
}

// loadCompleteReceipts reports whether the stored receipts are intact and need no addition. An addition
// needs the mirror, because a restored site directory can have fewer charges and a higher cap.
func (r *chargeRegistry) loadCompleteReceipts(
	account protocol.Account, artifacts []state.ArtifactInfo,
) (receipts []protocol.Charge, isComplete bool) {
	receipts, err := r.site.LoadReceipts()
	lacksReceipt := func(artifact state.ArtifactInfo) bool { return !slices.Contains(receipts, newCharge(artifact)) }
	if err != nil || slices.ContainsFunc(artifacts, lacksReceipt) {
		return nil, false
	}
	if account.RestoreID == 0 {
		return receipts, true
	}
	extended, err := r.addUnconfirmedCharges(receipts, account.Cap)
	return receipts, err == nil && len(extended) == len(receipts)
}

// resendCharges sends the receipts that account lacks, and then confirms them to a restored exchange.
func (r *chargeRegistry) resendCharges(
	ctx context.Context, account protocol.Account, receipts []protocol.Charge,
) error {
	for _, charge := range receipts {
		if !slices.Contains(account.Charges, charge) {
			if _, err := r.exchange.ChargeArtifact(ctx, charge); err != nil {
				return err
			}
		}
	}
	if account.RestoreID == 0 {
		return nil
	}
	return r.exchange.ConfirmCharges(ctx, account.RestoreID)
}

// addUnconfirmedCharges adds all of them to receipts if both caps cover all, and otherwise none,
// because it is unknown which of their artifacts were used.
func (r *chargeRegistry) addUnconfirmedCharges(
	receipts []protocol.Charge, exchangeCap budget.Cap,
) ([]protocol.Charge, error) {
	unconfirmed, err := r.site.LoadUnconfirmedCharges(receipts)
	if err != nil {
		return nil, err
	}
	localCap, err := r.site.GetCap()
	if all := slices.Concat(receipts, unconfirmed); !exceedsEitherCap(all, localCap, exchangeCap) {
		return all, err
	}
	return receipts, err
}

// checkCaps counts the unconfirmed charges too. The exchange lacks those, so it cannot check its own cap.
func (r *chargeRegistry) checkCaps(receipts []protocol.Charge, localCap, exchangeCap budget.Cap) error {
	unconfirmed, err := r.site.LoadUnconfirmedCharges(receipts)
	if err != nil {
		return err
	}
	if err := checkLocalCap(receipts, localCap); err != nil {
		return err
	}
	if all := slices.Concat(
		receipts,
		unconfirmed,
	); len(unconfirmed) > 0 &&
		exceedsEitherCap(all, localCap, exchangeCap) {
		return protocol.NewError(protocol.CodeOverBudget, "this artifact and those that may have been used before "+
			"the receipts were lost sum to (%v), above the local cap (%v) or the exchange's (%v); "+
			"publish from an earlier generator with --generator", protocol.SumCharges(all...), localCap, exchangeCap)
	}
	return nil
}

func exceedsEitherCap(charges []protocol.Charge, localCap, exchangeCap budget.Cap) bool {
	total := protocol.SumCharges(charges...)
	return total.Exceeds(localCap) || total.Exceeds(exchangeCap)
}

// checkLocalCap refuses an artifact that was trained while an old disk hid earlier charges.
func checkLocalCap(charges []protocol.Charge, localCap budget.Cap) error {
	if total := protocol.SumCharges(charges...); total.Exceeds(localCap) {
		return protocol.NewError(protocol.CodeOverBudget, "using this artifact would bring the site's total to (%v), "+
			"above its local cap (%v); publish from an earlier generator with --generator", localCap.ComputeSpent(total), localCap)
	}
	return nil
}

// loadReceipts replaces corrupt receipts. The exchange's account then holds every used artifact,
// unless it was restored too, in which case any artifact may have been used.
func (r *chargeRegistry) loadReceipts(
	account protocol.Account,
	recognized []protocol.Charge,
) ([]protocol.Charge, error) {
	receipts, err := r.site.LoadReceipts()
	if !errors.Is(err, state.ErrReceiptsCorrupt) {
		return receipts, err
	}
	slog.Warn("the charge receipts are corrupt and will be rebuilt", "error", err)
	if account.RestoreID != 0 {
		if err := r.site.SaveUnconfirmedCharges(); err != nil {
			return nil, err
		}
	}
	return recognized, r.site.SaveReceipts(recognized)
}
