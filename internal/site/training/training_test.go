package training

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/state"
)

// newAnonymousDataset returns patients without IDs, who share only four distinct rows.
func newAnonymousDataset(rowCount int) *dataset.Dataset {
	data := &dataset.Dataset{PatientCount: rowCount, Columns: make([][]byte, 2), Schema: schema.MustParse(
		`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [{name: x, type: category, values: [a, b]}, {name: y, type: category, values: [a, b]}]}`,
	)}
	for row := range rowCount {
		data.Patients = append(data.Patients, uint32(row))
		data.Columns[0], data.Columns[1] = append(data.Columns[0], byte(row%2)), append(data.Columns[1], byte(row/2%2))
	}
	return data
}

func TestSplitFollowsPatientIDsAcrossExtracts(t *testing.T) {
	isHeldOutByID := map[string]bool{}
	for seed := range 2 {
		data := simulator.Simulate(simulator.LabSchema(), uint64(seed), 0, 2000+seed)
		if seed == 1 {
			slices.Reverse(data.PatientIDs)
		}
		split := findHeldOutRows(data, [32]byte{1})
		for row, isHeldOut := range split {
			id := data.PatientIDs[data.Patients[row]]
			if expected, exists := isHeldOutByID[id]; exists {
				require.Equal(t, expected, isHeldOut)
			}
			isHeldOutByID[id] = isHeldOut
		}
		require.NotEqual(t, split, findHeldOutRows(data, [32]byte{2}))
	}
}

func TestSplitWithoutIDsChangesByOneRow(t *testing.T) {
	countHeldOut := func(data *dataset.Dataset) (counts [4]int) {
		for row, isHeldOut := range findHeldOutRows(data, [32]byte{1}) {
			if isHeldOut {
				counts[data.Columns[0][row]+2*data.Columns[1][row]]++
			}
		}
		return counts
	}
	data := newAnonymousDataset(4000)
	expected := countHeldOut(data)
	require.InDeltaSlice(t, []int{200, 200, 200, 200}, expected[:], 57) // 4.5 standard deviations.
	for removed := range 40 {
		isKept := slices.Repeat([]bool{true}, data.RowCount())
		isKept[removed] = false
		actual := countHeldOut(data.CopyRows(isKept))
		if actual != expected {
			actual[removed%4]++
		}
		require.Equal(t, expected, actual)
	}
}

func TestTrainChargesAndKeepsHeldOutPatientsFromTheGenerator(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, err := state.Create(t.TempDir(), state.GetDefaultCap())
	require.NoError(t, err)
	data := newAnonymousDataset(5000)
	data.PatientIDs = simulator.Simulate(simulator.LabSchema(), 1, 0, data.PatientCount).PatientIDs
	for row, isHeldOut := range findHeldOutRows(data, site.SplitKey()) {
		data.Columns[0][row] = 0
		if isHeldOut {
			data.Columns[0][row] = 1
		}
	}
	cost := budget.Budget{MicroEpsilon: 3e6, PicoDelta: 1000}
	artifacts, err := Train(site, data, Options{cost, cost})
	require.NoError(t, err)

	stored, err := site.LoadArtifact(artifacts[0].ID)
	require.NoError(t, err)
	model, err := kind.LoadGenerator(data.Schema, stored.Model)
	require.NoError(t, err)
	require.Less(t, bytes.Count(model.Sample([32]byte{}, 1000).Columns[0], []byte{1}), 50)
	stored, err = site.LoadArtifact(artifacts[1].ID)
	require.NoError(t, err)
	_, err = kind.LoadReference(data.Schema, stored.Model)
	require.NoError(t, err)

	_, err = Train(site, data, Options{cost, cost})
	require.ErrorIs(t, err, state.ErrOverBudget)
	artifacts, err = Train(site, data, Options{GeneratorCost: cost})
	require.NoError(t, err)
	require.Len(t, artifacts, 1)
}

// No later fit could pay for a draw that the last fit within the cap overlooks.
func TestLastFitPaysForConcurrentDraws(t *testing.T) {
	cost := budget.Budget{MicroEpsilon: 10e6, PicoDelta: 1000}
	site, err := state.Create(t.TempDir(), cost)
	require.NoError(t, err)
	data := newAnonymousDataset(200_000)
	var draws sync.WaitGroup
	draws.Go(func() {
		for recordAttempt(site, Options{GeneratorCost: budget.DefaultCost}) == nil {
			time.Sleep(5 * time.Millisecond) // This lets Train take the ledger's lock.
		}
	})
	_, err = Train(site, data, Options{ReferenceCost: cost})
	draws.Wait()
	require.NoError(t, err)
	status, err := site.GetBudget()
	require.NoError(t, err)
	require.Empty(t, status.InputChecks.CountUnpaid())
}

func TestDegenerateRecordsDoNotStopAFit(t *testing.T) {
	site, err := state.Create(t.TempDir(), state.GetDefaultCap())
	require.NoError(t, err)
	womensHospital := simulator.Simulate(simulator.LabSchema(), 1, 13, 500)
	womensHospital.Columns[5] = bytes.Repeat(
		[]byte{womensHospital.Schema.Columns[5].MissingCode()},
		womensHospital.RowCount(),
	)
	cost := budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}
	for _, data := range []*dataset.Dataset{womensHospital, newAnonymousDataset(1), simulator.Simulate(simulator.ScanSchema(), 1, 0, 1)} {
		artifacts, err := Train(site, data, Options{cost, cost})
		require.NoError(t, err)
		require.Len(t, artifacts, 2)
	}
}

func TestSmallScanClassesAreNamed(t *testing.T) {
	cost := budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}
	options := Options{GeneratorCost: cost}
	data := simulator.Simulate(simulator.ScanSchema(), 1, 0, 5000)
	clear(data.Labels())
	copy(data.Labels(), slices.Concat(slices.Repeat([]byte{1}, 150), slices.Repeat([]byte{2}, 600)))
	findings := ListSmallClasses(data, options)
	require.Len(t, findings, 1)
	require.Regexp(t, `class "pneumonia" has 150 usable rows, .* fewer than 3\d\d `, findings[0].Message)
	require.False(t, findings[0].IsFailure)
	require.Regexp(t, `fewer than 3\d\d rows`, options.DescribeClassLimit(data.Schema))

	require.Empty(t, ListSmallClasses(data, Options{GeneratorCost: budget.Budget{MicroEpsilon: 4e6, PicoDelta: 1000}}))
	require.Empty(t, ListSmallClasses(data, Options{ReferenceCost: cost}))
	require.Empty(t, options.DescribeClassLimit(simulator.LabSchema()))

	for row := 150; row < 750; row++ {
		data.Patients[row] = data.Patients[150+row%10]
	}
	require.Contains(t, ListSmallClasses(data, options)[1].Message, `class "effusion" has 10 usable rows`)
}
