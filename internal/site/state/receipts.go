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

const receiptsFile = "budget.receipts"

var (
	// ErrReceiptsCorrupt means that the site does not know which of its artifacts it has used.
	ErrReceiptsCorrupt = errors.New("the charge receipts are corrupt")

	receiptsFormat = codec.Format{Name: "site charge receipts", Version: 2}
	// uncheckedReceiptsFormat has no checksum.
	uncheckedReceiptsFormat = codec.Format{Name: receiptsFormat.Name, Version: 1}
)

// GetReceipt returns the charge as the exchange records it.
func (c Charge) GetReceipt() protocol.Charge {
	return protocol.Charge{ArtifactID: c.ArtifactID, Kind: c.Kind, Table: c.Table, Cost: c.Cost}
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
