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

// imageCell is the image of one encoded record.
type imageCell struct {
	source.Cell
	origin *origin
	// cellIndex locates its encodedCell, or is -1 if the record is omitted.
	cellIndex int
}

// encodeImages decodes imageCells in parallel.
func (r *recordEncoder) encodeImages() {
	if r.imageCells == nil {
		return
	}
	column, encoded := r.columns[r.schema.ImageIndex()], r.encoded
	images := make([]loadedImage, len(r.imageCells))
	size := column.column.CellSize()
	encoded.pixels = make([]byte, len(images)*size)
	isMissingPath := map[string]bool{}
	for _, token := range slices.Concat(r.mapping.Missing, column.rule.Missing) {
		isMissingPath[foldImagePath(token)] = true
	}
	var loads sync.WaitGroup
	for index, cell := range r.imageCells {
		switch pixels := encoded.pixels[index*size:][:size]; {
		case cell.cellIndex < 0:
		case cell.Doubt != 0:
			images[index].err = fmt.Errorf("%s: %s", issuesByDoubt[cell.Doubt], cell.Text)
		case !cell.origin.isManifest() && len(cell.Text) == size && !imagefile.HasSignature(cell.Text):
			copy(pixels, cell.Text)
		case cell.origin.isImagePath(cell.Cell) && isMissingPath[foldImagePath(cell.String())]:
			images[index] = loadedImage{name: strings.TrimSpace(cell.String()), err: errMissingImagePath}
		default:
			r.decoderSlots <- struct{}{}
			loads.Go(func() {
				images[index] = cell.origin.loadImage(cell.Cell, r.getChannelCount())
				copy(pixels, images[index].Pixels)
				<-r.decoderSlots
			})
		}
	}
	loads.Wait()
	for index, image := range images {
		line := encoded.records[index].line
		addIssue := func(kind IssueKind, detail string) {
			encoded.issues.addIssue(kind, column.column.Name, line,
				cmp.Or(image.name, fmt.Sprint("row ", line))+": "+detail)
		}
		if image.err != nil {
			encoded.cells[r.imageCells[index].cellIndex].state = stateLost
			addIssue(IssueUnreadableImage, image.err.Error())
		} else if image.Conversions != nil {
			addIssue(IssueConvertedImage, strings.Join(image.Conversions, ", "))
		}
	}
}

// isManifest reports whether the file's image cells can only be paths.
func (f *origin) isManifest() bool {
	return f.format == source.FormatCSV || f.format == source.FormatExcel
}

// foldImagePath is foldText for either path separator. It keeps every digit, because 7 and 007 are different files.
func foldImagePath(path string) string { return foldText(strings.ReplaceAll(path, `\`, "/")) }

// isImagePath reports whether an image cell holds a path, and not the image itself.
func (f *origin) isImagePath(cell source.Cell) bool {
	isText := cell.Text != "" && utf8.ValidString(cell.Text) && !strings.ContainsFunc(cell.Text, unicode.IsControl)
	return f.isManifest() || (isText && !imagefile.HasSignature(cell.Text))
}

// resolveImagePath returns the path of the file that an image cell names, if it names one.
func (f *origin) resolveImagePath(cell source.Cell) (_ string, isPath bool) {
	if !f.isImagePath(cell) {
		return "", false
	}
	return filepaths.ResolvePath(f.path, strings.ReplaceAll(strings.TrimSpace(cell.String()), `\`, "/")), true
}

// loadImage decodes a cell that holds an image file or its path.
func (f *origin) loadImage(cell source.Cell, channelCount int) (image loadedImage) {
	switch path, isPath := f.resolveImagePath(cell); {
	case isPath:
		image.name = strings.TrimSpace(cell.String())
		image.Scan, image.err = imagefile.Load(path, channelCount)
	case imagefile.HasSignature(cell.Text):
		image.Scan, image.err = imagefile.Decode([]byte(cell.Text), channelCount)
	default:
		image.err = fmt.Errorf("cell has %d bytes; expected %d pixels, or a PNG, JPEG or DICOM file", len(cell.Text),
			channelCount*schema.ImageSize)
	}
	return image
}
