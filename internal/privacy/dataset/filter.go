package dataset

import "slices"

// CopyRows returns a new dataset of the rows for which isSelected is true, and of their patients.
func (d *Dataset) CopyRows(isSelected []bool) *Dataset {
	subset := d.selectPatients(isSelected)
	for index, cells := range d.Columns {
		size := d.Schema.Columns[index].CellSize()
		subset.Columns[index] = appendCells(make([]byte, 0, subset.RowCount()*size), cells, size, isSelected)
	}
	return subset
}

// KeepRows is CopyRows in place.
func (d *Dataset) KeepRows(isSelected []bool) {
	if !slices.Contains(isSelected, false) {
		return
	}
	subset := d.selectPatients(isSelected)
	for index, cells := range d.Columns {
		subset.Columns[index] = appendCells(cells[:0], cells, d.Schema.Columns[index].CellSize(), isSelected)
	}
	*d = *subset
}

// selectPatients renumbers the patients of the selected rows, and leaves the columns empty.
func (d *Dataset) selectPatients(isSelected []bool) *Dataset {
	subset := &Dataset{Schema: d.Schema, Columns: make([][]byte, len(d.Columns))}
	// A patient's number is its new index plus one, or zero before its first selected row.
	numbers := make([]uint32, d.PatientCount)
	for row, patient := range d.Patients {
		if !isSelected[row] {
			continue
		}
		if numbers[patient] == 0 {
			subset.PatientCount++
			numbers[patient] = uint32(subset.PatientCount)
			if d.PatientIDs != nil {
				subset.PatientIDs = append(subset.PatientIDs, d.PatientIDs[patient])
			}
		}
		subset.Patients = append(subset.Patients, numbers[patient]-1)
	}
	return subset
}

func appendCells(target, cells []byte, cellSize int, isSelected []bool) []byte {
	for row, isKept := range isSelected {
		if isKept && cellSize == 1 {
			target = append(target, cells[row])
		} else if isKept {
			target = append(target, cells[row*cellSize:][:cellSize]...)
		}
	}
	return target
}
