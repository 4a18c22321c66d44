package records

import (
	"hash/crc32"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/schema"
)

// A grid of every second or third integer has many numbers that are tied between two levels. One direction for all
// patients would shift the mean at every site. So a tied cell is encoded as the upper level, and half of the patients
// then get the lower one.

// encodeTie returns the upper level if value lies midway between two, and else code, which must be its nearest level.
func encodeTie(column *schema.Column, value float64, code byte) (_ byte, isTied bool) {
	// The tolerance, in level spacings, covers the error of a decimal number that was stored as a float32.
	const tolerance = 1e-4
	levels, upper := column.Levels(), int(code)
	if upper < len(levels) && value > levels[upper] {
		upper++
	}
	if upper == 0 || upper >= len(levels) {
		return code, false
	}
	if offset := (value-levels[upper-1])/(levels[upper]-levels[upper-1]) - 0.5; max(offset, -offset) > tolerance {
		return code, false
	}
	return byte(upper), true
}

// roundsTiesDown depends on no other patient. With an ID, it is equal in all of the patient's records, so that equal
// values keep equal codes.
func roundsTiesDown(patientID string) bool {
	if patientID == "" {
		return rand.Uint32()&1 == 1
	}
	return crc32.ChecksumIEEE([]byte(patientID))&1 == 1
}

// resolveTies modifies the cells of the next record. It defers those without a patient ID, so that removeRepeatedFile
// still finds equal codes in equal files.
func (c *collector) resolveTies(patientID string, cells []encodedCell) {
	for index := range cells {
		if cell := &cells[index]; cell.isTied && patientID == "" {
			c.deferredTies = append(c.deferredTies, cellPosition{int32(c.data.RowCount()), cell.column})
		} else if cell.isTied && roundsTiesDown(patientID) {
			cell.code--
		}
	}
}

// resolveDeferredTies draws one direction for each row.
func (c *collector) resolveDeferredTies() {
	isDown, drawBits := false, rand.Uint32
	if c.hasSeededTies {
		drawBits = rand.New(rand.NewPCG(1, 1)).Uint32
	}
	for index, tie := range c.deferredTies {
		if index == 0 || tie.row != c.deferredTies[index-1].row {
			isDown = drawBits()&1 == 1
		}
		if isDown {
			c.data.Columns[tie.column][tie.row]--
		}
	}
}

// encodeDerivedNumber returns the code of value in a row.
func (c *collector) encodeDerivedNumber(column *schema.Column, value float64, row int32) byte {
	code, isTied := encodeTie(column, value, column.EncodeNumber(value))
	if isTied && roundsTiesDown(c.data.PatientIDs[c.data.Patients[row]]) {
		code--
	}
	return code
}
