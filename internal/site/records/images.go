package records

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/imagefile"
	"cirrus.example/cirrus/internal/site/records/source"
)

// loadedImage is the result of one image cell.
type loadedImage struct {
	imagefile.Scan
	// name is the file that the cell names, if any.
	name string
	err  error
}

func (e *blockEncoder) encodeImages(cells []source.Cell, columnIndex int, encoded *encodedBlock) {
	encoder := e.cellEncoders[columnIndex]
	images := make([]loadedImage, len(cells))
	var loads sync.WaitGroup
	for row, cell := range cells {
		file := e.getCellFile(encoded, encoder.rule.Source, row)
		pixels := encoded.columns[columnIndex][row*schema.ImageSize:][:schema.ImageSize]
		if !file.isManifest() && len(cell.Text) == schema.ImageSize && !imagefile.HasSignature(cell.Text) {
			copy(pixels, cell.Text)
			continue
		}
		e.decoderSlots <- struct{}{}
		loads.Go(func() {
			images[row] = file.loadImage(cell)
			copy(pixels, images[row].Pixels)
			<-e.decoderSlots
		})
	}
	loads.Wait()
	for row, image := range images {
		formatExample := func(detail string) string {
			return cmp.Or(image.name, fmt.Sprint("row ", encoded.lines[row])) + ": " + detail
		}
		if image.err != nil {
			encoded.skipRow(row, IssueUnreadableImage, encoder.column.Name, formatExample(image.err.Error()))
		} else if image.Conversions != nil {
			example := formatExample(strings.Join(image.Conversions, ", "))
			encoded.issues.addIssue(IssueConvertedImage, encoder.column.Name, encoded.lines[row], example)
		}
	}
}

// isManifest reports whether the file's image cells can only be paths.
func (f *inputFile) isManifest() bool {
	return f.Format == source.FormatCSV || f.Format == source.FormatExcel
}

// resolveImagePath returns the path of the file that an image cell names, if it names one.
func (f *inputFile) resolveImagePath(cell source.Cell) (_ string, isPath bool) {
	isText := cell.Text != "" && utf8.ValidString(cell.Text) && !strings.ContainsFunc(cell.Text, unicode.IsControl)
	if !f.isManifest() && (!isText || imagefile.HasSignature(cell.Text)) {
		return "", false
	}
	return filepaths.ResolvePath(f.path, strings.ReplaceAll(strings.TrimSpace(cell.String()), `\`, "/")), true
}

// loadImage decodes a cell that holds an image file or its path.
func (f *inputFile) loadImage(cell source.Cell) (image loadedImage) {
	switch path, isPath := f.resolveImagePath(cell); {
	case isPath:
		image.name = strings.TrimSpace(cell.String())
		image.Scan, image.err = imagefile.Load(path)
	case imagefile.HasSignature(cell.Text):
		image.Scan, image.err = imagefile.Decode([]byte(cell.Text))
	default:
		image.err = fmt.Errorf("cell has %d bytes; expected %d pixels, or a PNG, JPEG or DICOM file", len(cell.Text),
			schema.ImageSize)
	}
	return image
}
