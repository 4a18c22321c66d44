package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"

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
}

// reconcileLedgers copies missing charges in both directions. It then charges each of artifacts
// at the exchange, if the local cap covers it.
func (r *chargeRegistry) reconcileLedgers(ctx context.Context, artifacts ...state.ArtifactInfo) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	receipts, err := r.synchronizeCharges(ctx)
	if err != nil {
		return err
	}
	for _, artifact := range artifacts {
		charge := protocol.Charge{
			ArtifactID: artifact.ID,
			Kind:       artifact.Kind,
			Table:      artifact.Table,
			Cost:       artifact.Cost,
		}
		if slices.Contains(receipts, charge) {
			continue
		}
		receipts = append(receipts, charge)
		localCap, err := r.site.GetCap()
		if err != nil {
			return err
		}
		if err := checkLocalCap(receipts, localCap); err != nil {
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

// synchronizeCharges returns every charge whose artifact may have been used.
func (r *chargeRegistry) synchronizeCharges(ctx context.Context) ([]protocol.Charge, error) {
	account, err := r.exchange.GetAccount(ctx)
	if err != nil {
		return nil, err
	}
	receipts, err := r.loadReceipts(account)
	if err != nil {
		return nil, err
	}
	receiptCount := len(receipts)
	localCharges := make([]state.Charge, len(account.Charges))
	for index, charge := range account.Charges {
		localCharges[index] = state.Charge{
			ArtifactID: charge.ArtifactID,
			Kind:       charge.Kind,
			Table:      charge.Table,
			Cost:       charge.Cost,
		}
		if !slices.Contains(receipts, charge) {
			receipts = append(receipts, charge)
		}
	}
	if err = r.site.MergeCharges(localCharges); err == nil && len(receipts) > receiptCount {
		err = r.site.SaveReceipts(receipts)
	}
	for _, charge := range receipts {
		if err == nil && !slices.Contains(account.Charges, charge) {
			_, err = r.exchange.ChargeArtifact(ctx, charge)
		}
	}
	if err == nil && account.RestoreID != 0 {
		err = r.exchange.ConfirmCharges(ctx, account.RestoreID)
	}
	return receipts, err
}

// checkLocalCap refuses an artifact that was trained while an old disk hid earlier charges.
func checkLocalCap(charges []protocol.Charge, localCap budget.Budget) error {
	total := charges[0].Cost
	for _, charge := range charges[1:] {
		total = total.Add(charge.Cost)
	}
	if total.Exceeds(localCap) {
		return protocol.NewError(protocol.CodeOverBudget, "using this artifact would bring the site's total to (%v), "+
			"above its local cap (%v); publish from an earlier generator with --generator", total, localCap)
	}
	return nil
}

// loadReceipts replaces corrupt receipts. The exchange's account then holds every used artifact,
// unless it was restored too, in which case any artifact may have been used.
func (r *chargeRegistry) loadReceipts(account protocol.Account) ([]protocol.Charge, error) {
	receipts, err := r.site.LoadReceipts()
	if !errors.Is(err, state.ErrReceiptsCorrupt) {
		return receipts, err
	}
	slog.Warn("the charge receipts are corrupt and will be rebuilt", "error", err)
	if account.RestoreID != 0 {
		local, err := r.site.GetBudget()
		if err != nil {
			return nil, err
		}
		for _, charge := range local.Charges {
			if !charge.ArtifactID.IsZero() {
				receipts = append(receipts, charge.GetReceipt())
			}
		}
		return receipts, r.site.SaveReceipts(receipts)
	}
	return account.Charges, r.site.SaveReceipts(account.Charges)
}
