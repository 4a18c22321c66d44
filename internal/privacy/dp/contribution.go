package dp

import "cirrus.example/cirrus/internal/privacy/dataset"

// RowWeight is the integer weight of one full row.
const RowWeight = 4096

// SelectRows returns the increasing indexes of at most Schema.RowBound() rows of each patient.
// Each patient's subset is uniform and independent of all other patients, so removing a patient
// removes at most RowBound selected rows and changes no others. The result is private.
func SelectRows(data *dataset.Dataset) []uint32 {
	unseenCounts := make([]uint32, data.PatientCount)
	for _, patient := range data.Patients {
		unseenCounts[patient]++
	}
	selectedCounts := make([]uint32, data.PatientCount)
	source := newSampler()
	rowBound := uint32(data.Schema.RowBound())
	rows := make([]uint32, 0, data.PatientCount)
	for row, patient := range data.Patients {
		if source.drawBernoulli(uint64(rowBound-selectedCounts[patient]), uint64(unseenCounts[patient])) {
			rows = append(rows, uint32(row))
			selectedCounts[patient]++
		}
		unseenCounts[patient]--
	}
	return rows
}

// Weights bounds each patient's contribution without dropping rows. It is private.
type Weights struct {
	values      []uint32
	sensitivity int64
}

// WeighRows gives each row the weight RowWeight·classPriorities[label], or RowWeight if
// classPriorities is nil. It then scales down the rows of each patient whose total exceeds
// RowWeight·Schema.RowBound(). A weight depends on its own patient's rows alone.
func WeighRows(data *dataset.Dataset, classPriorities []uint8) *Weights {
	getPriority := func(row int) int64 {
		if classPriorities == nil {
			return 1
		}
		return max(1, int64(classPriorities[data.Labels()[row]]))
	}
	prioritySums := make([]int64, data.PatientCount)
	for row, patient := range data.Patients {
		prioritySums[patient] += getPriority(row)
	}
	rowBound := int64(data.Schema.RowBound())
	weights := &Weights{values: make([]uint32, data.RowCount()), sensitivity: rowBound * RowWeight}
	for row, patient := range data.Patients {
		weights.values[row] = uint32(weights.sensitivity * getPriority(row) / max(rowBound, prioritySums[patient]))
	}
	return weights
}

// Values returns each row's weight. The caller must not modify it.
func (w *Weights) Values() []uint32 { return w.values }

// Sensitivity returns the public bound on the sum of one patient's weights.
func (w *Weights) Sensitivity() int64 { return w.sensitivity }
