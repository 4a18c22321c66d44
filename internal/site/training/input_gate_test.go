package training

import (
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/records"
)

func TestOnePatientChangesTheGateScoreByAtMostOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	scale := dp.NewGate(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}).Scale
	for range 50_000 {
		patientCount := random.IntN(4000<<random.IntN(8)) >> random.IntN(4)
		drawCount := func() int { return random.IntN(patientCount+1) >> random.IntN(12) }
		losses := records.Losses{
			PatientCount:            patientCount,
			RecordCount:             patientCount,
			UnusablePatientCount:    drawCount(),
			InformativePatientCount: patientCount - drawCount(),
			Columns: []records.ColumnLosses{
				{
					FirstRowMisreadCount: drawCount(),
					ReadCount:            drawCount(),
					MisreadCount:         drawCount(),
					ErasedCount:          drawCount(),
				},
			},
			Joins: []records.JoinLosses{
				{
					MatchedPatientCount:   drawCount(),
					UnmatchedPatientCount: drawCount(),
					HasPatientIDs:         random.IntN(2) == 0,
				},
			},
		}
		neighbor := losses
		column := losses.Columns[0]
		join := losses.Joins[0]
		neighbor.PatientCount++
		neighbor.RecordCount += 1 + random.IntN(9000)
		neighbor.UnidentifiedRecordCount += neighbor.RecordCount - losses.RecordCount
		neighbor.UnusablePatientCount += random.IntN(2)
		neighbor.InformativePatientCount += random.IntN(2)
		column.FirstRowMisreadCount += random.IntN(2)
		*[]*int{&column.ReadCount, &column.MisreadCount, &column.ErasedCount, new(0)}[random.IntN(4)]++
		join.MatchedPatientCount += random.IntN(2)
		join.UnmatchedPatientCount += random.IntN(2)
		neighbor.Columns = []records.ColumnLosses{column}
		neighbor.Joins = []records.JoinLosses{join}
		neighborLimits := listLimits(neighbor, scale)
		for index, limit := range listLimits(losses, scale) {
			require.InDelta(
				t,
				limit.score,
				neighborLimits[index].score,
				1,
				"%s: %+v and %+v",
				limit.message,
				losses,
				neighbor,
			)
		}
	}
}

func TestSmallFileWithoutAUsableRowPassesAsOftenAsItsNeighbor(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	options := Options{GeneratorCost: budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}}
	countPasses := func(rowCount, unusableCount int) (passCount int) {
		patientCount := rowCount + unusableCount
		input := &records.Report{RowCount: rowCount, Losses: records.Losses{
			PatientCount: patientCount, RecordCount: patientCount,
			InformativePatientCount: rowCount, UnusablePatientCount: unusableCount,
		}}
		for range 20_000 {
			if CheckInput(input, options, false) == nil {
				passCount++
			}
		}
		return passCount
	}
	// About 15 passes are expected of each.
	require.InDelta(t, 15, countPasses(1, 300), 12)
	require.InDelta(t, 15, countPasses(0, 300), 12)
	require.InDelta(t, 15, countPasses(0, 0), 12)
}
