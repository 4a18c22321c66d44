package records

import (
	"encoding/hex"
	"strings"
	"unicode"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/site/records/source"
)

const (
	uuidSize       = 16
	uuidTextLength = 36
	// minUUIDKeyLength excludes a UUID such as 00000000-…-000000000031, whose bytes are the padded ID 1.
	minUUIDKeyLength = 10
)

// isBinaryUUID reports whether text, which is valid UTF-8, has the version and variant of an RFC 9562 UUID
// and a control character that is not padding.
func isBinaryUUID(text string) bool {
	return len(text) == uuidSize && text[6]>>4 >= 1 && text[6]>>4 <= 8 && text[8]>>6 == 0b10 &&
		strings.ContainsFunc(cleanText(text), unicode.IsControl)
}

func mayHoldBytes(file *source.Table) bool {
	return file.Format == source.FormatParquet || file.Format == source.FormatNumPy
}

// keyColumn holds one block's cells of the patient ID or of a group_by field.
type keyColumn struct {
	name  string
	cells []source.Cell
}

// listKeyColumns omits the fields of text files, and blanks their cells in a join of several files.
func (e *blockEncoder) listKeyColumns(block *source.Block, encoded *encodedBlock) (columns []keyColumn) {
	for index, name := range append([]string{e.mapping.PatientID}, e.mapping.GroupBy...) {
		isRepeated := index > 0 && name == e.mapping.PatientID
		switch located, exists := e.fieldsByName[name]; {
		case !exists || isRepeated:
		case encoded.filesByField[name] != nil:
			cells := make([]source.Cell, len(block.Lines))
			for row, file := range encoded.filesByField[name] {
				if mayHoldBytes(file.Table) {
					cells[row] = block.Columns[located.index][row]
				}
			}
			columns = append(columns, keyColumn{name, cells})
		case mayHoldBytes(located.file.Table):
			columns = append(columns, keyColumn{name, block.Columns[located.index]})
		}
	}
	return columns
}

// keyClass identifies the cells of one field that have one length in bytes.
type keyClass struct {
	name   string
	length int
}

// keyHistory describes the cells of a keyClass. They are taken for binary once both flags are set: text in a legacy
// encoding, or with stray control characters, sets only one.
type keyHistory struct {
	hasInvalidUTF8, hasControlByte bool
	bytesByKey                     map[joinKey]string
}

// binaryKeyChecker finds different binary keys that normalizeKey reads as one. One cell cannot show that: the bytes
// of the integer 65 are also a padded "A". It compares different patients, so it must change neither a row nor Losses.
type binaryKeyChecker struct {
	patientField     string
	historiesByClass map[keyClass]*keyHistory
}

// checkCollision records a cell of the field name, and reports whether an earlier one has other bytes and the same
// key. Except in the patient ID's field, it compares only cells with the same patientID.
func (c *binaryKeyChecker) checkCollision(name, patientID string, cell source.Cell) bool {
	if cell.Text == "" {
		return false
	}
	class := keyClass{name, len(cell.Text)}
	history := c.historiesByClass[class]
	isValid := utf8.ValidString(cell.Text)
	hasControlByte := strings.ContainsFunc(cell.Text, func(character rune) bool {
		return character > 0 && character < ' ' && !unicode.IsSpace(character)
	})
	if history == nil {
		if isValid && !hasControlByte {
			return false
		}
		history = &keyHistory{bytesByKey: map[joinKey]string{}}
		c.historiesByClass[class] = history
	}
	history.hasInvalidUTF8 = history.hasInvalidUTF8 || !isValid
	history.hasControlByte = history.hasControlByte || hasControlByte
	if !isValid || !history.hasInvalidUTF8 || !history.hasControlByte {
		return false
	}
	if name == c.patientField {
		patientID = ""
	}
	key := joinKey{patientID, normalizeKey(cell)}
	earlier, exists := history.bytesByKey[key]
	if !exists && key.value != "" {
		key.patientID = strings.Clone(patientID) // Releases the rest of the line.
		history.bytesByKey[key] = cell.Text
	}
	return exists && earlier != cell.Text
}

func formatBytes(cell source.Cell) string { return "0x" + hex.EncodeToString([]byte(cell.Text)) }

// reportBinaryKeys adds to block.issues.
func (c *collector) reportBinaryKeys(block *encodedBlock) {
	for _, column := range block.keyColumns {
		for record, cell := range column.cells {
			if !block.isSkipped[record] && c.binaryKeys.checkCollision(column.name, block.patientIDs[record], cell) {
				block.issues.addIssue(IssueAmbiguousBinaryID, column.name, block.lines[record], formatBytes(cell))
			}
		}
	}
}

// reportSplitUUIDs finds the patients whose UUID also occurs as 16 bytes that are read as text.
func (c *collector) reportSplitUUIDs() {
	nextPatient := uint32(0)
	for row, patient := range c.data.Patients {
		if patient != nextPatient || c.data.PatientIDs == nil {
			continue
		}
		nextPatient++ // Patients are numbered in the order of their first rows.
		id := c.data.PatientIDs[patient]
		if len(id) != uuidTextLength {
			continue
		}
		decoded, err := hex.DecodeString(strings.ReplaceAll(id, "-", ""))
		if err != nil || len(decoded) != uuidSize || !utf8.Valid(decoded) {
			continue
		}
		key := normalizeKey(source.Cell{Text: string(decoded)})
		if _, exists := c.patientsByID[key]; exists && key != id && len(key) >= minUUIDKeyLength {
			c.issues.mergeIssue(&Issue{
				Kind: IssueAmbiguousBinaryID, Column: c.binaryKeys.patientField, Count: 1, FirstLine: c.lines[row],
				FirstFile: c.findFile(row), Examples: []string{id},
			})
		}
	}
}
