package source

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"strings"

	"github.com/klauspost/compress/zip"
	"golang.org/x/text/encoding/htmlindex"
)

// invalidSharedString replaces a string that cannot be decoded, so that only its rows are skipped.
// It is not UTF-8, so no valid string equals it.
const invalidSharedString = "\xff"

var declaredEncodingPattern = regexp.MustCompile(`^<\?xml[^>]*encoding\s*=\s*["']([^"']+)`)

// workbook is the ZIP archive of an .xlsx file.
type workbook struct {
	Properties struct {
		HasEpoch1904 bool `xml:"date1904,attr"`
	} `xml:"workbookPr"`
	Sheets []struct {
		Name           string `xml:"name,attr"`
		RelationshipID string `xml:"id,attr"`
	} `xml:"sheets>sheet"`

	// parts is keyed by normalizePartName.
	parts         map[string]*zip.File
	relationships relationships
	sharedStrings []string
}

// relationships holds the names of the parts to which one part refers.
type relationships struct{ byID, byType map[string]string }

func normalizePartName(name string) string {
	return strings.ToLower(path.Join("/", strings.ReplaceAll(name, `\`, "/")))
}

func openWorkbook(file io.ReaderAt, size int64) (*workbook, error) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil, err
	}
	w := &workbook{parts: map[string]*zip.File{}}
	for _, part := range archive.File {
		w.parts[normalizePartName(part.Name)] = part
	}
	root, err := w.readRelationships("/")
	if err != nil {
		return nil, err
	}
	name := root.byType["officeDocument"]
	if err := w.decodePart(name, w); err != nil {
		return nil, err
	}
	if len(w.Sheets) == 0 {
		return nil, errors.New("it has no sheet")
	}
	if w.relationships, err = w.readRelationships(name); err != nil {
		return nil, err
	}
	return w, w.readSharedStrings()
}

// openPart returns the part as UTF-8. The reader verifies the part's checksum at its end, and holds
// nothing that needs closing.
func (w *workbook) openPart(name string) (io.Reader, error) {
	const maxPartSize, maxDeclarationSize = 4 << 30, 128
	part := w.parts[normalizePartName(name)]
	if part == nil || part.UncompressedSize64 > maxPartSize {
		return nil, fmt.Errorf("part %q is missing or exceeds %d GiB", name, maxPartSize>>30)
	}
	content, err := part.Open()
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReader(content)
	// A read error is returned again by the next read.
	prefix, _ := buffered.Peek(maxDeclarationSize)
	match := declaredEncodingPattern.FindStringSubmatch(strings.ToLower(string(prefix)))
	// A declaration that is readable as ASCII is not in UTF-16, whatever it says.
	if match == nil || strings.HasPrefix(match[1], "utf") {
		return buffered, nil
	}
	characterSet, err := htmlindex.Get(match[1])
	if err != nil {
		return nil, fmt.Errorf("part %q has the unknown encoding %q", name, match[1])
	}
	return characterSet.NewDecoder().Reader(buffered), nil
}

func (w *workbook) decodePart(name string, result any) error {
	content, err := w.openPart(name)
	if err != nil {
		return err
	}
	decoder := xml.NewDecoder(content)
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	return decoder.Decode(result)
}

func (w *workbook) readRelationships(partName string) (relationships, error) {
	var document struct {
		Items []struct {
			ID     string `xml:"Id,attr"`
			Type   string `xml:"Type,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	directory, name := path.Split(partName)
	err := w.decodePart(path.Join(directory, "_rels", name+".rels"), &document)
	found := relationships{map[string]string{}, map[string]string{}}
	for _, item := range document.Items {
		target := strings.ReplaceAll(item.Target, `\`, "/")
		if !path.IsAbs(target) {
			target = path.Join(directory, target)
		}
		found.byID[item.ID], found.byType[path.Base(item.Type)] = target, target
	}
	return found, err
}

func (w *workbook) readSharedStrings() error {
	name := cmp.Or(w.relationships.byType["sharedStrings"], "/xl/sharedStrings.xml")
	if w.parts[normalizePartName(name)] == nil {
		return nil
	}
	content, err := w.openPart(name)
	if err != nil {
		return err
	}
	scanner := newXMLScanner(content)
	var text []byte
	for isValid := false; scanner.findElement("si"); {
		if text, isValid = readExcelText(scanner, text); !isValid {
			text = []byte(invalidSharedString)
		}
		w.sharedStrings = append(w.sharedStrings, string(text))
	}
	return scanner.checkEnd()
}

func (w *workbook) listSheetNames() (names []string) {
	for _, sheet := range w.Sheets {
		names = append(names, sheet.Name)
	}
	return names
}

func (w *workbook) openSheet(index int) (*sheetReader, error) {
	content, err := w.openPart(w.relationships.byID[w.Sheets[index].RelationshipID])
	if err != nil {
		return nil, err
	}
	return &sheetReader{xmlScanner: newXMLScanner(content), sharedStrings: w.sharedStrings}, nil
}
