package state

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

var (
	// ErrOverBudget means that a fit was refused, and nothing was charged.
	ErrOverBudget = errors.New("privacy budget exceeded")
	// ErrLedgerMissing means that the site's spend is unknown, so no fit is allowed.
	ErrLedgerMissing = errors.New("budget ledger is missing")

	ledgerFormat = codec.Format{Name: "site budget ledger", Version: 1}
)

// Charge is one entry of the budget ledger.
type Charge struct {
	// ID is random. It is zero for a charge that is known only from the exchange.
	ID digest.Digest `json:"id"`
	// ArtifactID is zero while the fit runs, and stays zero if it fails.
	ArtifactID digest.Digest           `json:"artifact_id"`
	Kind       protocol.ArtifactKind   `json:"kind"`
	Table      string                  `json:"table"`
	Revision   protocol.SchemaRevision `json:"revision,omitempty"`
	Cost       budget.Budget           `json:"cost"`
	Sequence   int                     `json:"sequence"`
	UnixTime   int64                   `json:"unix_time"`
	// IsConcentrated means what protocol.ConcentratedTag does, also for a fit without an artifact.
	IsConcentrated bool `json:"is_concentrated,omitempty"`
}

func (c Charge) computeTotal() budget.Total {
	if c.IsConcentrated {
		return budget.NewTotal(c.Cost)
	}
	return protocol.SumCharges(c.GetReceipt())
}

type budgetLedger struct {
	// Owner and MemberID prevent two sites from sharing one mirror. Either identifies the site.
	Owner    ed25519.PublicKey
	MemberID string `cbor:",omitempty"`
	Charges  []Charge
	// Cap is set only in the mirror, so that a restore of the settings cannot raise the cap.
	Cap         budget.Cap  `cbor:",omitzero"`
	InputChecks InputChecks `cbor:",omitempty"`
	// ImportedJoinCount is set only in the local ledger, once it holds the exchange's charges from
	// before the last join. It is then settings.JoinCount plus 1.
	ImportedJoinCount int `cbor:",omitempty"`
}

// BudgetStatus is a snapshot of the local ledger.
type BudgetStatus struct {
	protocol.Balance
	InputChecks InputChecks `json:"-"`
	Charges     []Charge    `json:"charges"`
	MirrorPath  string      `json:"mirror_path,omitempty"`
}

// mergedLedger is the union of all copies of the ledger.
type mergedLedger struct {
	BudgetStatus
	// isImported means that every charge of this site without a valid MAC is in Charges.
	isImported          bool
	maxArtifactSequence int
}

// CheckCosts returns an error that matches ErrOverBudget unless the cap covers a new fit for each of the valid costs.
func (b BudgetStatus) CheckCosts(costs ...budget.Budget) error {
	var added budget.Total
	for _, cost := range costs {
		added = added.Add(budget.NewTotal(cost))
	}
	if len(costs) > 0 && b.Spent.Add(added).Exceeds(b.Cap) {
		return fmt.Errorf(
			"%w: cost (%v) plus spent (%v) is above the local cap (%v); "+
				"lower --epsilon or --delta, or keep publishing from an existing generator, which costs nothing%s",
			ErrOverBudget,
			added,
			b.Cap.ComputeSpent(b.Spent),
			b.Cap,
			b.Cap.SuggestRenyi(b.Spent, costs[0], "cirrus site configure"),
		)
	}
	return nil
}

// addCharges adds each charge that b lacks, and completes those that it has.
func (b *BudgetStatus) addCharges(charges ...Charge) {
	for _, charge := range charges {
		index := slices.IndexFunc(b.Charges, func(known Charge) bool {
			return (!charge.ID.IsZero() && known.ID == charge.ID) ||
				(!charge.ArtifactID.IsZero() && known.ArtifactID == charge.ArtifactID)
		})
		if index < 0 {
			index = slices.IndexFunc(b.Charges, func(known Charge) bool {
				return known.isCompletedBy(charge) || charge.isCompletedBy(known)
			})
		}
		if index < 0 {
			charge.Sequence = max(charge.Sequence, 1)
			if len(b.Charges) > 0 {
				charge.Sequence = max(charge.Sequence, b.Charges[len(b.Charges)-1].Sequence+1)
			}
			b.Charges, b.Spent = append(b.Charges, charge), b.Spent.Add(charge.computeTotal())
		} else if b.Charges[index].ArtifactID.IsZero() {
			b.Charges[index].ArtifactID = charge.ArtifactID
		}
	}
}

// GetBudget returns the cap and every charge that the ledger, its mirror or an artifact records.
func (s *Site) GetBudget() (status BudgetStatus, err error) {
	err = s.updateLedger(func(current *mergedLedger) error {
		status = current.BudgetStatus
		return nil
	})
	return status, err
}

// MergeCharges records charges even above the cap. Each needs an ArtifactID and a Cost. No known
// charge is lowered or repeated.
func (s *Site) MergeCharges(charges []Charge) error {
	if err := validateCharges(charges); err != nil {
		return err
	}
	return s.updateLedger(func(status *mergedLedger) error {
		status.addCharges(charges...)
		return nil
	})
}

func validateCharges(charges []Charge) error {
	for _, charge := range charges {
		if charge.ArtifactID.IsZero() {
			return errors.New("merge charges: a charge has no artifact ID")
		}
		if err := charge.Cost.Validate(); err != nil {
			return fmt.Errorf("merge the charge of artifact %s: %w", charge.ArtifactID, err)
		}
	}
	return nil
}

// MergeAccount records the charges that the exchange knows and a rolled-back disk forgot, and returns
// those of account that are this site's. A charge from an earlier key or release has no valid MAC,
// so the first complete account after a join or an upgrade is trusted. Later ones are not.
func (s *Site) MergeAccount(account protocol.Account) (recognized []protocol.Charge, err error) {
	charges := make([]Charge, len(account.Charges))
	for index, charge := range account.Charges {
		charges[index] = Charge{
			ArtifactID: charge.ArtifactID,
			Kind:       charge.Kind,
			Table:      charge.Table,
			Revision:   charge.Revision,
			Cost:       charge.Cost,
		}
	}
	if err := validateCharges(charges); err != nil {
		return nil, err
	}
	err = s.updateLedger(func(status *mergedLedger) error {
		for _, charge := range charges {
			if !status.isImported || s.hasValidMAC(charge) {
				status.addCharges(charge)
			}
			if slices.ContainsFunc(
				status.Charges,
				func(known Charge) bool { return known.GetReceipt() == charge.GetReceipt() },
			) {
				recognized = append(recognized, charge.GetReceipt())
			}
		}
		status.isImported = status.isImported || account.RestoreID == 0
		return nil
	})
	return recognized, err
}

func newCharge(kind protocol.ArtifactKind, table string, cost budget.Budget) Charge {
	return Charge{
		ID:             generateSecret(),
		Kind:           kind,
		Table:          table,
		Cost:           cost,
		UnixTime:       time.Now().Unix(),
		IsConcentrated: true,
	}
}

func (s *Site) chargeFits(table string, revision protocol.SchemaRevision, fits []Fit) (charges []Charge, err error) {
	var costs []budget.Budget
	for _, fit := range fits {
		if err := fit.Cost.Validate(); err != nil {
			return nil, fmt.Errorf("invalid %s cost: %w", fit.Kind, err)
		}
		costs = append(costs, fit.Cost)
	}
	err = s.updateLedger(func(status *mergedLedger) error {
		if err := status.CheckCosts(costs...); err != nil {
			return err
		}
		for _, fit := range fits {
			if fit.Prepare != nil {
				if err := fit.Prepare(status.BudgetStatus); err != nil {
					return err
				}
			}
		}
		for _, fit := range fits {
			charge := newCharge(fit.Kind, table, fit.Cost)
			charge.Revision = revision
			// A restored ledger can have fewer charges than the sequence of a stored artifact.
			charge.Sequence = status.maxArtifactSequence + 1
			status.addCharges(charge)
		}
		charges = status.Charges[len(status.Charges)-len(fits):]
		return nil
	})
	return charges, err
}

// updateLedger applies update to the union of all copies of the ledger, under their locks, and then
// rewrites each copy that differs from the result.
func (s *Site) updateLedger(update func(*mergedLedger) error) error {
	return s.runLocked(func() error {
		configured, err := s.readSettings()
		if err != nil {
			return err
		}
		return runWithMirror(configured.MirrorPath, func(mirror *lockedMirror) error {
			copies, err := s.readLedgerCopies(mirror)
			if err != nil {
				return err
			}
			status, err := s.mergeLedgerCopies(configured, copies)
			if err != nil {
				return err
			}
			updateError := update(&status)
			if err := s.writeLedgerCopies(configured, mirror, copies, status); err != nil {
				return fmt.Errorf("write budget ledger: %w", err)
			}
			return updateError
		})
	})
}

type ledgerCopy struct {
	budgetLedger
	isMirror, isMissing bool
}

// mergeLedgerCopies takes the lower cap, because either the settings or the mirror may be restored.
func (s *Site) mergeLedgerCopies(configured settings, copies []ledgerCopy) (mergedLedger, error) {
	status := mergedLedger{
		BudgetStatus: BudgetStatus{
			Balance: protocol.Balance{Cap: configured.Cap}, MirrorPath: configured.MirrorPath,
			Charges: []Charge{}, InputChecks: InputChecks{},
		},
	}
	for _, stored := range copies {
		status.addCharges(stored.Charges...)
		status.InputChecks.merge(stored.InputChecks)
		if !stored.isMirror {
			status.isImported = stored.ImportedJoinCount == configured.JoinCount+1
		} else if stored.Cap != (budget.Cap{}) {
			status.Cap = status.Cap.Min(stored.Cap)
		}
	}
	headers, unreadable, err := s.readHeaders()
	for _, stored := range headers {
		charge := stored.Charge
		charge.ArtifactID = stored.computeID()
		status.addCharges(charge)
		s.correctArtifactID(&status.BudgetStatus, charge)
		status.maxArtifactSequence = max(status.maxArtifactSequence, charge.Sequence)
	}
	for _, stored := range unreadable {
		index, err := stored.findCharge(status.Charges)
		if err != nil {
			return status, err
		}
		status.Charges[index].ArtifactID = stored.id
	}
	return status, err
}

// correctArtifactID replaces an ID that release 0.6.0 has computed for a later release's header. The exchange's record
// of that artifact then matched no charge, and may have been added as another.
func (s *Site) correctArtifactID(status *BudgetStatus, charge Charge) {
	index := slices.IndexFunc(status.Charges, func(known Charge) bool { return known.ID == charge.ID })
	if index < 0 || status.Charges[index].ArtifactID == charge.ArtifactID ||
		!s.hasValidMAC(charge) || s.hasValidMAC(status.Charges[index]) {
		return
	}
	charges := status.Charges
	charges[index].ArtifactID = charge.ArtifactID
	charges = slices.DeleteFunc(charges, func(known Charge) bool {
		return known.ID.IsZero() && known.ArtifactID == charge.ArtifactID
	})
	status.Charges, status.Spent = nil, budget.Total{}
	status.addCharges(charges...)
}

// writeLedgerCopies replaces no copy until all are written, so that a full disk fails before a charge has any effect.
func (s *Site) writeLedgerCopies(
	configured settings, mirror *lockedMirror, copies []ledgerCopy, status mergedLedger,
) error {
	if status.Cap != configured.Cap {
		configured.Cap = status.Cap
		if err := s.writeSettings(configured); err != nil {
			return err
		}
	}
	local := budgetLedger{Charges: status.Charges, InputChecks: status.InputChecks}
	mirrored := local
	mirrored.Cap = status.Cap
	if status.isImported {
		local.ImportedJoinCount = configured.JoinCount + 1
	}
	var staged *durable.StagedFile
	stageLocal := func() error {
		if !s.isOutdated(copies[len(copies)-1], local) {
			return nil
		}
		file, err := s.stageLedger(s.getPath(ledgerFile), local)
		staged = &file
		return err
	}
	var err error
	if mirror != nil && s.isOutdated(copies[0], mirrored) {
		err = s.writeMirror(mirror, mirrored, stageLocal)
	} else {
		err = stageLocal()
	}
	if staged == nil {
		return err
	} else if err != nil {
		return errors.Join(err, staged.Discard())
	}
	return staged.Commit()
}

func (s *Site) isOutdated(stored ledgerCopy, updated budgetLedger) bool {
	return stored.isMissing || !slices.Equal(stored.Charges, updated.Charges) || stored.Cap != updated.Cap ||
		stored.ImportedJoinCount != updated.ImportedJoinCount || stored.MemberID != s.readMemberID() ||
		!maps.Equal(stored.InputChecks, updated.InputChecks)
}

// readLedgerCopies requires the mirror if one is set, because it alone survives a rollback of the
// site directory. Without a mirror, it requires the local ledger.
func (s *Site) readLedgerCopies(locked *lockedMirror) ([]ledgerCopy, error) {
	var copies []ledgerCopy
	if locked != nil {
		mirror, err := s.readLedger(locked.resolvedPath)
		if err != nil {
			return nil, newMirrorError(err)
		}
		copies = append(copies, ledgerCopy{budgetLedger: mirror, isMirror: true})
	}
	path := s.getPath(ledgerFile)
	local, err := s.readLedger(path)
	// The mirror is written first, so it holds every charge of a corrupt local ledger.
	isMissing := errors.Is(err, fs.ErrNotExist) || (locked != nil && errors.Is(err, errChecksum))
	if isMissing && locked == nil {
		return nil, fmt.Errorf("%w: restore %s from a backup, or from a mirror with 'cirrus site configure --mirror'",
			ErrLedgerMissing, path)
	}
	if err != nil && !isMissing {
		return nil, err
	}
	return append(copies, ledgerCopy{budgetLedger: local, isMissing: isMissing}), nil
}

func (s *Site) readLedger(path string) (stored budgetLedger, err error) {
	if err = readRecord(path, ledgerFormat, &stored); err == nil && !s.ownsLedger(stored) {
		err = fmt.Errorf("%s is the budget ledger of another site", path)
	}
	return stored, err
}

func (s *Site) ownsLedger(stored budgetLedger) bool {
	return stored.Owner.Equal(s.signingKey.Public()) || (stored.MemberID != "" && stored.MemberID == s.readMemberID())
}

func (s *Site) writeCharges(path string, charges []Charge) error {
	return durable.WriteFileAsDirectoryOwner(path, s.encodeLedger(budgetLedger{Charges: charges}))
}

func (s *Site) stageLedger(path string, ledger budgetLedger) (durable.StagedFile, error) {
	if s.stageFile != nil {
		return s.stageFile(path, s.encodeLedger(ledger))
	}
	return durable.StageFileAsDirectoryOwner(path, s.encodeLedger(ledger))
}

func (s *Site) encodeLedger(ledger budgetLedger) []byte {
	ledger.Owner = s.signingKey.Public().(ed25519.PublicKey)
	ledger.MemberID = s.readMemberID()
	return encodeRecord(ledgerFormat, ledger)
}
