package training

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"cirrus.example/cirrus/internal/privacy/dataset"
)

// HeldOutFraction is the expected fraction of patients that references are fitted on.
const HeldOutFraction = 0.2

// findHeldOutRows reports for each row whether its patient is held out. The choice is a keyed hash
// of the patient's ID, so adding or removing a patient moves no other.
//
// Without IDs, it hashes the patient's first row and the number of identical rows before it.
// Identical rows are interchangeable, so one more of them adds one row to one part, wherever it is
// in the file; and a common row still appears in both parts. See journal/patient-split.md.
func findHeldOutRows(data *dataset.Dataset, splitKey [32]byte) []bool {
	keyedHash := hmac.New(sha256.New, splitKey[:])
	occurrenceCounts := map[[16]byte]uint32{}
	var buffer []byte
	assignPatient := func(row int) bool {
		keyedHash.Reset()
		buffer = appendIdentity(buffer[:0], data, row)
		keyedHash.Write(buffer)
		buffer = keyedHash.Sum(buffer[:0])
		if data.PatientIDs == nil {
			fingerprint := [16]byte(buffer)
			keyedHash.Write(binary.BigEndian.AppendUint32(buffer[:0], occurrenceCounts[fingerprint]))
			occurrenceCounts[fingerprint]++
			buffer = keyedHash.Sum(buffer[:0])
		}
		return float64(binary.BigEndian.Uint32(buffer)) < HeldOutFraction*math.MaxUint32
	}

	isRowHeldOut := make([]bool, data.RowCount())
	isAssigned := make([]bool, data.PatientCount)
	isHeldOut := make([]bool, data.PatientCount)
	for row, patient := range data.Patients {
		if !isAssigned[patient] {
			isAssigned[patient], isHeldOut[patient] = true, assignPatient(row)
		}
		isRowHeldOut[row] = isHeldOut[patient]
	}
	return isRowHeldOut
}

func appendIdentity(buffer []byte, data *dataset.Dataset, row int) []byte {
	if data.PatientIDs != nil {
		return append(buffer, data.PatientIDs[data.Patients[row]]...)
	}
	for index, cells := range data.Columns {
		size := data.Schema.Columns[index].CellSize()
		buffer = append(buffer, cells[row*size:][:size]...)
	}
	return buffer
}
