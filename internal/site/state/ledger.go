package state

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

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
	ArtifactID digest.Digest         `json:"artifact_id"`
	Kind       protocol.ArtifactKind `json:"kind"`
	Table      string                `json:"table"`
	Cost       budget.Budget         `json:"cost"`
	Sequence   int                   `json:"sequence"`
	UnixTime   int64                 `json:"unix_time"`
}

type budgetLedger struct {
	// Owner prevents two sites from sharing one mirror.
	Owner   ed25519.PublicKey
	Charges []Charge
}

// BudgetStatus is a snapshot of the local ledger.
type BudgetStatus struct {
	Cap        budget.Budget `json:"cap"`
	Spent      budget.Budget `json:"spent"`
	Charges    []Charge      `json:"charges"`
	MirrorPath string        `json:"mirror_path,omitempty"`
}

// CheckCost returns an error that matches ErrOverBudget if cost does not fit under the cap.
func (b BudgetStatus) CheckCost(cost budget.Budget) error {
	if b.Spent.Add(cost).Exceeds(b.Cap) {
		return fmt.Errorf("%w: cost (%v) plus spent (%v) is above the local cap (%v); "+
			"lower --epsilon or --delta, or keep publishing from an existing generator, which costs nothing",
			ErrOverBudget, cost, b.Spent, b.Cap)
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
			charge.Sequence = len(b.Charges) + 1
			b.Charges, b.Spent = append(b.Charges, charge), b.Spent.Add(charge.Cost)
		} else if b.Charges[index].ArtifactID.IsZero() {
			b.Charges[index].ArtifactID = charge.ArtifactID
		}
	}
}

// GetBudget returns the cap and every charge that the ledger, its mirror or an artifact records.
func (s *Site) GetBudget() (status BudgetStatus, err error) {
	err = s.updateLedger(func(current *BudgetStatus) error {
		status = *current
		return nil
	})
	return status, err
}

// MergeCharges records the charges that the exchange knows and a rolled-back disk forgot, even
// above the cap. Each needs an ArtifactID and a Cost. No known charge is lowered or repeated.
func (s *Site) MergeCharges(charges []Charge) error {
	for _, charge := range charges {
		if charge.ArtifactID.IsZero() {
			return errors.New("merge charges: a charge has no artifact ID")
		}
		if err := charge.Cost.Validate(); err != nil {
			return fmt.Errorf("merge the charge of artifact %s: %w", charge.ArtifactID, err)
		}
	}
	return s.updateLedger(func(status *BudgetStatus) error {
		status.addCharges(charges...)
		return nil
	})
}

func newCharge(kind protocol.ArtifactKind, table string, cost budget.Budget) Charge {
	return Charge{ID: generateSecret(), Kind: kind, Table: table, Cost: cost, UnixTime: time.Now().Unix()}
}

func (s *Site) chargeFits(table string, fits []Fit) (charges []Charge, err error) {
	var total budget.Budget
	for _, fit := range fits {
		if err := fit.Cost.Validate(); err != nil {
			return nil, fmt.Errorf("invalid %s cost: %w", fit.Kind, err)
		}
		total = total.Add(fit.Cost)
	}
	err = s.updateLedger(func(status *BudgetStatus) error {
		if err := status.CheckCost(total); err != nil {
			return err
		}
		for _, fit := range fits {
			status.addCharges(newCharge(fit.Kind, table, fit.Cost))
		}
		charges = status.Charges[len(status.Charges)-len(fits):]
		return nil
	})
	return charges, err
}

// updateLedger applies update to the union of all copies of the ledger, under the lock, and then
// rewrites each copy that differs from the result.
func (s *Site) updateLedger(update func(*BudgetStatus) error) error {
	return s.runLocked(func() error {
		configured, err := s.readSettings()
		if err != nil {
			return err
		}
		copies, err := s.readLedgerCopies(configured.MirrorPath)
		if err != nil {
			return err
		}
		headers, err := s.readHeaders()
		if err != nil {
			return err
		}
		status := BudgetStatus{Cap: configured.Cap, MirrorPath: configured.MirrorPath, Charges: []Charge{}}
		for _, stored := range copies {
			status.addCharges(stored.charges...)
		}
		for _, stored := range headers {
			charge := stored.Charge
			charge.ArtifactID = stored.describeArtifact().ID
			status.addCharges(charge)
		}
		updateError := update(&status)
		for _, stored := range copies {
			if stored.isMissing || !slices.Equal(stored.charges, status.Charges) {
				if err := s.writeCharges(stored.path, status.Charges); err != nil {
					return fmt.Errorf("write budget ledger: %w", err)
				}
			}
		}
		return updateError
	})
}

type ledgerCopy struct {
	path      string
	charges   []Charge
	isMissing bool
}

// readLedgerCopies requires the mirror if one is set, because it alone survives a rollback of the
// site directory. Without a mirror, it requires the local ledger.
func (s *Site) readLedgerCopies(mirrorPath string) ([]ledgerCopy, error) {
	var copies []ledgerCopy
	if mirrorPath != "" {
		charges, err := s.readCharges(mirrorPath)
		if err != nil {
			return nil, fmt.Errorf(
				"read budget mirror: %v; mount its disk, or replace it with 'cirrus site configure --mirror'",
				err,
			)
		}
		copies = append(copies, ledgerCopy{path: mirrorPath, charges: charges})
	}
	path := s.getPath(ledgerFile)
	charges, err := s.readCharges(path)
	// The mirror is written first, so it holds every charge of a corrupt local ledger.
	isMissing := errors.Is(err, fs.ErrNotExist) || (mirrorPath != "" && errors.Is(err, errChecksum))
	if isMissing && mirrorPath == "" {
		return nil, fmt.Errorf("%w: restore %s from a backup, or from a mirror with 'cirrus site configure --mirror'",
			ErrLedgerMissing, path)
	}
	if err != nil && !isMissing {
		return nil, err
	}
	return append(copies, ledgerCopy{path: path, charges: charges, isMissing: isMissing}), nil
}

func (s *Site) readCharges(path string) ([]Charge, error) {
	var stored budgetLedger
	if err := readRecord(path, ledgerFormat, &stored); err != nil {
		return nil, err
	}
	if !stored.Owner.Equal(s.signingKey.Public()) {
		return nil, fmt.Errorf("%s is the budget ledger of another site", path)
	}
	return stored.Charges, nil
}

func (s *Site) writeCharges(path string, charges []Charge) error {
	return writeRecord(
		path,
		ledgerFormat,
		budgetLedger{Owner: s.signingKey.Public().(ed25519.PublicKey), Charges: charges},
	)
}
