package training

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
)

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
