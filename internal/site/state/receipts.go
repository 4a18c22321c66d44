package state

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	receiptsFile    = "budget.receipts"
	unconfirmedFile = "budget.unconfirmed"
)

var (
	// ErrReceiptsCorrupt means that the site does not know which of its artifacts it has used.
	ErrReceiptsCorrupt = errors.New("the charge receipts are corrupt")

	receiptsFormat    = codec.Format{Name: "site charge receipts", Version: 2}
	unconfirmedFormat = codec.Format{Name: "site unconfirmed charges", Version: 1}
	// uncheckedReceiptsFormat has no checksum.
	uncheckedReceiptsFormat = codec.Format{Name: receiptsFormat.Name, Version: 1}
)

// GetReceipt returns the charge as the exchange records it.
func (c Charge) GetReceipt() protocol.Charge {
	return protocol.Charge{ArtifactID: c.ArtifactID, Kind: c.Kind, Table: c.Table, Revision: c.Revision, Cost: c.Cost}
}

// SaveReceipts stores the charges that the exchange has confirmed.
func (s *Site) SaveReceipts(receipts []protocol.Charge) error {
	return writeRecord(s.getPath(receiptsFile), receiptsFormat, receipts)
}

// LoadReceipts returns what SaveReceipts stored. The error may match ErrReceiptsCorrupt.
func (s *Site) LoadReceipts() (receipts []protocol.Charge, err error) {
	err = readRecord(s.getPath(receiptsFile), receiptsFormat, &receipts)
	if errors.Is(err, errChecksum) {
		return s.loadUncheckedReceipts()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return receipts, err
}

// SaveUnconfirmedCharges records that the artifact of every charge in the ledger may have been used.
func (s *Site) SaveUnconfirmedCharges() error {
	charges, err := s.listArtifactCharges()
	if err != nil {
		return err
	}
	return writeRecord(s.getPath(unconfirmedFile), unconfirmedFormat, charges)
}

// DetectLostReceipts calls SaveUnconfirmedCharges if the ledger holds an artifact of which the site has neither a
// receipt nor a file. Its directory then is new or from a backup, and so are its receipts.
func (s *Site) DetectLostReceipts(receipts []protocol.Charge) error {
	charges, err := s.listArtifactCharges()
	if err != nil || !slices.ContainsFunc(charges, func(charge protocol.Charge) bool {
		_, err := os.Stat(s.getPath(artifactDirectory, charge.ArtifactID.String()+headerSuffix))
		return err != nil && !slices.Contains(receipts, charge)
	}) {
		return err
	}
	return s.SaveUnconfirmedCharges()
}

// LoadUnconfirmedCharges returns the charges that SaveUnconfirmedCharges stored and receipts lacks.
func (s *Site) LoadUnconfirmedCharges(receipts []protocol.Charge) (charges []protocol.Charge, err error) {
	err = readRecord(s.getPath(unconfirmedFile), unconfirmedFormat, &charges)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if errors.Is(err, errChecksum) {
		charges, err = s.listArtifactCharges()
	}
	return slices.DeleteFunc(
		charges,
		func(charge protocol.Charge) bool { return slices.Contains(receipts, charge) },
	), err
}

func (s *Site) listArtifactCharges() (charges []protocol.Charge, _ error) {
	local, err := s.GetBudget()
	for _, charge := range local.Charges {
		if !charge.ArtifactID.IsZero() {
			charges = append(charges, charge.GetReceipt())
		}
	}
	return charges, err
}

// loadUncheckedReceipts verifies each receipt against the ledger, which is written first.
func (s *Site) loadUncheckedReceipts() (receipts []protocol.Charge, err error) {
	path := s.getPath(receiptsFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	local, err := s.GetBudget()
	if err != nil {
		return nil, err
	}
	// The encoding is deterministic, so the comparison also finds what decoding ignores.
	err = uncheckedReceiptsFormat.Unmarshal(content, &receipts)
	if err != nil || !bytes.Equal(content, uncheckedReceiptsFormat.Marshal(receipts)) {
		return nil, fmt.Errorf("%s: %w", path, ErrReceiptsCorrupt)
	}
	for _, receipt := range receipts {
		if !slices.ContainsFunc(local.Charges, func(charge Charge) bool { return charge.GetReceipt() == receipt }) {
			return nil, fmt.Errorf("%s: %w", path, ErrReceiptsCorrupt)
		}
	}
	return receipts, nil
}
