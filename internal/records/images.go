package records

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/records/imaging"
	"cirrus.example/cirrus/internal/records/source"
	"cirrus.example/cirrus/internal/schema"
)

func (e *blockEncoder) encodeImages(cells []source.Cell, columnIndex int, encoded *encodedBlock) {
	encoder := e.cellEncoders[columnIndex]
	file := e.fieldsByName[encoder.rule.Source].file
	failures := make([]error, len(cells))
	var loads sync.WaitGroup
	for row, cell := range cells {
		pixels := encoded.columns[columnIndex][row*schema.ImageSize:][:schema.ImageSize]
		if file.isManifest() || len(cell.Text) != schema.ImageSize {
			e.decoderSlots <- struct{}{}
			loads.Go(func() {
				failures[row] = file.loadImage(cell, pixels)
				<-e.decoderSlots
			})
		} else {
			copy(pixels, cell.Text)
		}
	}
	loads.Wait()
	for row, err := range failures {
		if err != nil {
			encoded.skipRow(row, IssueUnreadableImage, encoder.column.Name, err.Error())
		}
	}
}

// isManifest reports whether the file's image cells are paths.
func (f *inputFile) isManifest() bool {
	return f.Format == source.FormatCSV || f.Format == source.FormatExcel
}

func (f *inputFile) loadImage(cell source.Cell, pixels []byte) error {
	if !f.isManifest() {
		return fmt.Errorf("cell has %d bytes; expected %d", len(cell.Text), schema.ImageSize)
	}
	path := strings.ReplaceAll(strings.TrimSpace(cell.String()), `\`, "/")
	loaded, err := imaging.Load(resolvePath(filepath.Dir(f.path), path))
	copy(pixels, loaded)
	return err
}
