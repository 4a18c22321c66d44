package kind

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/test/slowtest"
)

// conformanceCase is what the suite needs to know about one kind.
type conformanceCase struct {
	// typical is a schema that users would register, for the simulator.
	typical *schema.Schema
	// maxRowCount bounds the random batches, for speed.
	maxRowCount int
}

var conformanceCases = map[schema.Kind]conformanceCase{
	schema.KindTable:  {simulator.LabSchema(), batch.MaxRowCount},
	schema.KindScan:   {simulator.ScanSchema(), batch.DefaultRowCount + 1},
	schema.KindCourse: {simulator.CourseSchema(), batch.MaxRowCount},
	"toy": {
		schema.MustParse(strings.Replace(simulator.LabSchema().Document(), `"table"`, `"toy"`, 1)),
		1000,
	},
}

func runForEachKind(t *testing.T, test func(t *testing.T, c conformanceCase)) {
	require.ElementsMatch(t, slices.Collect(maps.Keys(registry)), slices.Collect(maps.Keys(conformanceCases)))
	for name, c := range conformanceCases {
		t.Run(string(name), func(t *testing.T) { test(t, c) })
	}
}

// addSeeds gives each kind seedCount inputs.
func addSeeds(f *testing.F, seedCount uint64) {
	for _, name := range slices.Sorted(maps.Keys(registry)) {
		for seed := range seedCount {
			f.Add(string(name), seed)
		}
	}
}

func drawSchema(t *testing.T, random *rand.Rand, name string, maxClassCount int) *schema.Schema {
	if registry[schema.Kind(name)] == nil {
		t.Skip("the fuzzer changed the kind's name")
	}
	drawn := batchtest.DrawSchema(random, schema.Kind(name), maxClassCount)
	require.NoError(t, validateSchema(drawn))
	return drawn
}

func newAccountant(t *testing.T) *dp.Accountant {
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e7, PicoDelta: 1000})
	require.NoError(t, err)
	return accountant
}

func convertToDataset(rows *batch.Batch) *dataset.Dataset {
	data := &dataset.Dataset{Schema: rows.Schema, Columns: rows.Columns, PatientCount: rows.RowCount}
	for patient := range uint32(rows.RowCount) {
		data.Patients = append(data.Patients, patient)
	}
	return data
}

func TestParseSchemaRefusesWhatTheKindCannotHandle(t *testing.T) {
	labs, scans := simulator.LabSchema().Document(), simulator.ScanSchema().Document()
	var values []string
	for value := range 65 {
		values = append(values, fmt.Sprintf(`"%d"`, value))
	}
	wideStays := strings.Replace(simulator.CourseSchema().Document(), `"0","1"`, strings.Join(values, ","), 1)
	for document, expected := range map[string]string{
		strings.Replace(labs, `"table"`, `"graph"`, 1): `kind is "graph"; expected one of ["course" "scan" "table"`,
		strings.Replace(labs, `"table"`, `"scan"`, 1):  "exactly one image column",
		wideStays: "have 69 series",
		strings.Replace(scans, `"scan"`, `"table"`, 1): "an image column requires kind scan",
	} {
		_, err := ParseSchema([]byte(document))
		require.ErrorContains(t, err, expected)
	}
}

func TestChecksHaveDistinctNamesAndAdvice(t *testing.T) {
	runForEachKind(t, func(t *testing.T, c conformanceCase) {
		names := map[string]bool{}
		for _, described := range slices.Concat(ListReferenceChecks(c.typical), ListInspectionChecks(c.typical)) {
			require.NotContains(t, names, described.Name)
			names[described.Name] = true
			require.NotEmpty(t, described.Advice, described.Name)
			require.Positive(t, described.Floor, described.Name)
		}
	})
}

func TestStoredGeneratorRepeatsItsRowsThroughUploadAndFile(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachKind(t, func(t *testing.T, c conformanceCase) {
		fitted, err := FitGenerator(simulator.Simulate(c.typical, 1, 0, 3000), newAccountant(t))
		require.NoError(t, err)
		loaded, err := LoadGenerator(c.typical, fitted.Marshal())
		require.NoError(t, err)
		rows := loaded.Sample([32]byte{1}, 300)
		require.Equal(t, fitted.Sample([32]byte{1}, 300).Bytes(), rows.Bytes())
		require.NotEqual(t, rows.Bytes(), loaded.Sample([32]byte{2}, 300).Bytes())

		upload, err := generator.SampleUpload(c.typical, loaded, [32]byte{1}, 300)
		require.NoError(t, err)
		uploaded, err := batch.ParseUpload(c.typical, upload.Content)
		require.NoError(t, err)
		stored, err := batchfile.Decode(c.typical, batchfile.Encode(uploaded))
		require.NoError(t, err)
		require.Equal(t, rows.Bytes(), stored.Bytes())
	})
}

func TestLoadersRefuseAnotherFormat(t *testing.T) {
	runForEachKind(t, func(t *testing.T, c conformanceCase) {
		for _, encoded := range [][]byte{nil, []byte("text"), codec.Format{Name: "other", Version: 1}.Marshal(0)} {
			_, err := LoadGenerator(c.typical, encoded)
			require.Error(t, err)
			_, err = LoadReference(c.typical, encoded)
			require.Error(t, err)
			_, err = LoadModel(c.typical, encoded)
			require.Error(t, err)
		}
	})
}

func TestFitViewRequiresAnHonestMajorityWithRows(t *testing.T) {
	labs := conformanceCases["toy"].typical
	publishers := [][]*batch.Batch{{batch.New(labs, 10)}, nil, {batch.New(labs, 0)}, {batch.New(labs, 10)}}
	_, err := FitView(aggregate.NewMemoryPool(labs, publishers, 1))
	require.ErrorIs(t, err, aggregate.ErrTooFewPublishers)
	_, err = FitView(aggregate.NewMemoryPool(labs, publishers, -1))
	require.ErrorContains(t, err, "colluder count is -1")
	_, err = FitView(aggregate.NewMemoryPool(labs, append(publishers, publishers[0]), 1))
	require.NoError(t, err)
}

// A panic would stop a storage node or a whole panel, and an invalid statistic would leave a release pending.
func FuzzEveryValidBatchGetsValidStatistics(f *testing.F) {
	addSeeds(f, 3)
	f.Fuzz(func(t *testing.T, name string, seed uint64) {
		cryptotest.SetGlobalRandom(t, seed)
		random := rand.New(rand.NewPCG(seed, 0))
		tableSchema := drawSchema(t, random, name, schema.MaxLevelCount)
		fitted, err := FitReference(convertToDataset(batchtest.DrawBatch(random, tableSchema, 3000)), newAccountant(t))
		require.NoError(t, err)
		reference, err := LoadReference(tableSchema, fitted.Marshal())
		require.NoError(t, err)
		inspector := NewInspector(tableSchema)
		for index := range 3 {
			rows := batchtest.DrawBatch(random, tableSchema, batchtest.ChooseValue(
				random, 1+random.IntN(200), 1+random.IntN(12_000), conformanceCases[tableSchema.Kind].maxRowCount))
			require.NoError(t, reference.Measure(rows).Validate(ListReferenceChecks(tableSchema)))
			inspection, summary := InspectAndSummarize(inspector, rows, [32]byte{})
			require.NoError(t, inspection.Validate(ListInspectionChecks(tableSchema)))
			if index == 0 {
				require.Equal(t, NewInspector(tableSchema).Inspect(rows), inspection)
				require.Equal(t, Summarize(rows, [32]byte{}), summary)
			}
			inspector.Commit(rows, inspection, nil)
			if summary != nil {
				statistics, err := reference.MeasureSummary(summary)
				require.NoError(t, err)
				require.NoError(t, statistics.Validate(ListReferenceChecks(tableSchema)))
			}
		}
	})
}

// A fit is repeated by the next storage node, so a panic would stop each of them in turn.
func FuzzEveryPoolGivesAValidView(f *testing.F) {
	slowtest.SkipIfShort(f)
	addSeeds(f, 3)
	f.Fuzz(func(t *testing.T, name string, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		tableSchema := drawSchema(t, random, name, 20)
		publishers := make([][]*batch.Batch, 1+random.IntN(7))
		shared := batchtest.DrawBatch(random, tableSchema, 1+random.IntN(1500))
		for index := range publishers {
			publishers[index] = []*batch.Batch{
				batchtest.ChooseValue(random, shared, batchtest.DrawBatch(random, tableSchema, 1+random.IntN(1500))),
			}
		}
		result, err := FitView(aggregate.NewMemoryPool(tableSchema, publishers, random.IntN((len(publishers)+1)/2)))
		if refusal, isRefusal := errors.AsType[*aggregate.RefusalError](err); isRefusal {
			require.Nil(t, refusal.Result.Model)
			return
		}
		require.NoError(t, err)
		fitVersion, err := aggregate.ReadFitVersion(result.Model)
		require.NoError(t, err)
		require.Equal(t, aggregate.FitVersion, fitVersion)
		model, err := LoadModel(tableSchema, result.Model)
		require.NoError(t, err)
		rows, probabilities := model.Render(nil, [32]byte{}, 100)
		require.NoError(t, rows.ValidateCodes())
		require.Len(t, probabilities, 100*tableSchema.PredictionWidth())

		loaded, err := LoadModel(tableSchema, model.Marshal())
		require.NoError(t, err)
		repeated, repeatedProbabilities := loaded.Render(nil, [32]byte{}, 100)
		require.Equal(t, rows.Bytes(), repeated.Bytes())
		require.Equal(
			t,
			batchfile.EncodeView(rows, probabilities),
			batchfile.EncodeView(repeated, repeatedProbabilities),
		)
	})
}
