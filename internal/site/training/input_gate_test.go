package training

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/dp"
	"cirrus.example/cirrus/internal/dp/budget"
	"cirrus.example/cirrus/internal/records"
)

func TestOnePatientChangesTheGateScoreByAtMostOne(t *testing.T) {
	random, scale := rand.New(rand.NewPCG(1, 1)), dp.NewGate(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}).Scale
	for range 50_000 {
		// docs/privacy.md states the smallest size.
		patientCount := 4000<<random.IntN(8) + random.IntN(40)
		losses := records.Losses{
			PatientCount: patientCount, RecordCount: patientCount,
			UnusablePatientCount: random.IntN(patientCount + 1), MisreadPatientCount: random.IntN(patientCount) >> random.IntN(8),
		}
		neighbor := losses
		neighbor.PatientCount++
		neighbor.RecordCount += 1 + random.IntN(9000)
		neighbor.UnusablePatientCount += random.IntN(2)
		neighbor.MisreadPatientCount += random.IntN(2)
		require.InDelta(t, scoreLosses(losses, scale), scoreLosses(neighbor, scale), 1, "%+v and %+v", losses, neighbor)
	}
}
