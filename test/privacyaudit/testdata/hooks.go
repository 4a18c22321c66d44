package dp

import (
	"fmt"
	"sync"

	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Fault names the deliberate privacy fault to inject.
var Fault string

// Intercept, if set, observes each release and chooses its output. key identifies the release by
// its position in the tree of accountants.
var Intercept func(key string, input []int64, sensitivity int64, output Noisy) Noisy

var accountantKeys sync.Map

func (a *Accountant) formatKey(name string) string {
	prefix, _ := accountantKeys.LoadOrStore(a, "")
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return fmt.Sprintf("%s/%d:%s", prefix, len(a.records), name)
}

func (a *Accountant) Partition(name string, partCount int, share float64) []*Accountant {
	children := a.originalPartition(name, partCount, share)
	if Intercept != nil {
		for index, child := range children {
			accountantKeys.Store(child, fmt.Sprintf("%s[%d]", a.formatKey(name), index))
		}
	}
	return children
}

func (a *Accountant) ReleaseVector(name string, values []int64, sensitivity int64, share float64) Noisy {
	if Fault == "halved_sensitivity" {
		sensitivity = (sensitivity + 1) / 2
	}
	noisy := a.originalReleaseVector(name, values, sensitivity, share)
	if Fault == "weak_noise" {
		noisy.Sigma /= 100
		for index, value := range values {
			noisy.Values[index] = float64(value) + (noisy.Values[index]-float64(value))/100
		}
	}
	if Intercept == nil {
		return noisy
	}
	return Intercept(a.formatKey(name), values, sensitivity, noisy)
}

func SelectRows(data *dataset.Dataset) []uint32 { return originalSelectRows(injectRowFault(data)) }

func WeighRows(data *dataset.Dataset, classPriorities []uint8) *Weights {
	return originalWeighRows(injectRowFault(data), classPriorities)
}

// injectRowFault treats every row as a separate patient.
func injectRowFault(data *dataset.Dataset) *dataset.Dataset {
	if Fault != "unbounded_rows" {
		return data
	}
	unbounded := *data
	unbounded.Patients, unbounded.PatientCount = make([]uint32, data.RowCount()), data.RowCount()
	for row := range unbounded.Patients {
		unbounded.Patients[row] = uint32(row)
	}
	return &unbounded
}
