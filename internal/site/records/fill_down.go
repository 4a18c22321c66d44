package records

import "cirrus.example/cirrus/internal/site/records/source"

// cellFiller implements fill_down. It carries no cell to another patient, or past a malformed
// record, which may have started one.
type cellFiller struct {
	*input
	carried   []source.Cell
	patientID string
}

func (f *cellFiller) fillBlock(block *source.Block) {
	malformed := block.Malformed
	patientField := f.fieldsByName[f.mapping.PatientID]
	for row, line := range block.Lines {
		for ; len(malformed) > 0 && malformed[0].Line < line; malformed = malformed[1:] {
			clear(f.carried)
		}
		if cell := block.Columns[patientField.index][row]; !cell.IsBlank() {
			if patientID, _ := f.parseKey(patientField.name, &cell, f.files[0].origin); patientID != f.patientID {
				f.patientID = patientID
				clear(f.carried)
			}
		}
		for index, name := range f.mapping.FillDown {
			cell := &block.Columns[f.getField(name).index][row]
			if cell.IsBlank() {
				*cell = f.carried[index]
			}
			f.carried[index] = *cell
		}
	}
	if len(malformed) > 0 {
		clear(f.carried)
	}
}
