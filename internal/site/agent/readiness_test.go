package agent

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

func checkTableStatus(site *state.Site, table string) Finding {
	var status Status
	account := protocol.Account{Balance: protocol.Balance{Cap: budget.Cap{Budget: state.GetDefaultCap()}}}
	status.checkTable(site, new(protocol.Directory), table, account, protocol.PublishingProblems{})
	return status.Findings[len(status.Findings)-1]
}

func TestDelayedFirstGeneratorIsNeitherMissingNorReady(t *testing.T) {
	registry := joinRegistry(t)
	require.NoError(t, registry.site.SetAnnounceAt(time.Now().Add(6*time.Hour).Format("15:04")))
	artifact := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
	generators := newModelCache(t.Context(), registry, protocol.ArtifactGenerator, loadValidGenerator)
	_, err := generators.getModel(artifact.Table, [32]byte{})
	require.ErrorContains(t, err, "--announce-at")
	finding := checkTableStatus(registry.site, artifact.Table)
	require.Equal(t, LevelFailure, finding.Level)
	require.Contains(t, finding.Detail, "--announce-at")
}

func TestGeneratorThatDrawsNoValidBatchIsNeitherChargedNorReady(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	pressures := schema.MustParse(`{name: pressures, kind: table, one_row_per_patient: true, columns: [
		{name: systolic, type: integer, min: 0, max: 200}, {name: diastolic, type: integer, min: 0, max: 200}],
		constraints: ["systolic > diastolic"]}`)
	swapped := &dataset.Dataset{Schema: pressures, Columns: make([][]byte, 2), PatientCount: 100_000}
	random := rand.New(rand.NewPCG(1, 2))
	for patient := range uint32(swapped.PatientCount) {
		swapped.Patients = append(swapped.Patients, patient)
		swapped.Columns[0] = append(swapped.Columns[0], byte(60+random.IntN(20)))
		swapped.Columns[1] = append(swapped.Columns[1], byte(120+random.IntN(20)))
	}
	cost, err := budget.New(1, 1e-9)
	require.NoError(t, err)
	accountant, err := dp.NewAccountant(cost)
	require.NoError(t, err)
	fitted, err := kind.FitGenerator(swapped, accountant)
	require.NoError(t, err)
	registry := joinRegistry(t)
	require.NoError(t, registry.site.SaveSchema(pressures))
	created, err := registry.site.CreateArtifacts(pressures, state.Fit{
		Kind:       protocol.ArtifactGenerator,
		Cost:       cost,
		BuildModel: func() ([]byte, error) { return fitted.Marshal(), nil },
	})
	require.NoError(t, err)

	generators := newModelCache(t.Context(), registry, protocol.ArtifactGenerator, loadValidGenerator)
	err = generators.activateModel(pressures.Name, created[0].ID)
	require.ErrorContains(t, err, "pass the constraints")
	// With this code and no receipt, the earlier generator serves, and a repeat returns its first outcome.
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
	require.False(t, hasReceipt(registry.site, created[0]))
	finding := checkTableStatus(registry.site, pressures.Name)
	require.Equal(t, LevelFailure, finding.Level)
	require.Contains(t, finding.Detail, "pass the constraints")
}

func TestSchemasAreSavedOnceTheDiskTakesThem(t *testing.T) {
	registry := joinRegistry(t)
	schemaDirectory := filepath.Join(registry.site.Directory(), "schemas")
	require.NoError(t, os.RemoveAll(schemaDirectory))
	current := &session{site: registry.site, exchange: registry.exchange}
	ctx, cancel := context.WithCancel(t.Context())
	defer current.tasks.Wait()
	defer cancel()
	directory, err := registry.exchange.GetDirectory(ctx)
	require.NoError(t, err)
	directories := make(chan *protocol.Directory)
	current.tasks.Go(func() { current.maintainSchemas(ctx, directories) })
	directories <- directory
	directories <- directory // The first attempt has now failed.
	time.AfterFunc(time.Second, func() { _ = os.Mkdir(schemaDirectory, 0o700) })
	require.Eventually(t, func() bool {
		_, err := registry.site.LoadSchema("labs")
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}
