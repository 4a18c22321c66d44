package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/imagefile"
	"cirrus.example/cirrus/internal/site/records/source"
)

var errMissingImagePath = errors.New("the path is listed under missing")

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
	encoded.imageKeys = make([]string, len(cells))
	isMissingPath := map[string]bool{}
	for _, token := range slices.Concat(e.mapping.Missing, encoder.rule.Missing) {
		isMissingPath[foldImagePath(token)] = true
	}
	var loads sync.WaitGroup
	for row, cell := range cells {
		file := e.getCellFile(encoded, encoder.rule.Source, row)
		pixels := encoded.columns[columnIndex][row*schema.ImageSize:][:schema.ImageSize]
		if !file.isManifest() && len(cell.Text) == schema.ImageSize && !imagefile.HasSignature(cell.Text) {
			copy(pixels, cell.Text)
			encoded.imageKeys[row] = e.computeEmbeddedImageKey(file, cell)
			continue
		}
		if file.isImagePath(cell) && isMissingPath[foldImagePath(cell.String())] {
			images[row] = loadedImage{name: strings.TrimSpace(cell.String()), err: errMissingImagePath}
			continue
		}
		e.decoderSlots <- struct{}{}
		loads.Go(func() {
			images[row] = file.loadImage(cell)
			copy(pixels, images[row].Pixels)
			if images[row].err == nil {
				encoded.imageKeys[row] = e.computeImageKey(file, cell)
			}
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

// foldImagePath is foldText for either path separator. It keeps every digit, because 7 and 007 are different files.
func foldImagePath(path string) string { return foldText(strings.ReplaceAll(path, `\`, "/")) }

// isImagePath reports whether an image cell holds a path, and not the image itself.
func (f *inputFile) isImagePath(cell source.Cell) bool {
	isText := cell.Text != "" && utf8.ValidString(cell.Text) && !strings.ContainsFunc(cell.Text, unicode.IsControl)
	return f.isManifest() || (isText && !imagefile.HasSignature(cell.Text))
}

// resolveImagePath returns the path of the file that an image cell names, if it names one.
func (f *inputFile) resolveImagePath(cell source.Cell) (_ string, isPath bool) {
	if !f.isImagePath(cell) {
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
