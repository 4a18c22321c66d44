package kind

import (
	"errors"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
)

// toyKind shows that a kind needs only its own code and one registration. It reads no record, and draws
// every cell uniformly.
type toyKind struct{}

func init() { registry["toy"] = toyKind{} }

var toyFormat = codec.Format{Name: "toy", Version: 1}

// toyModel is the kind's generator, reference, inspector and consensus model.
type toyModel struct{ schema *schema.Schema }

func loadToyModel(tableSchema *schema.Schema, encoded []byte) (toyModel, error) {
	return toyModel{tableSchema}, toyFormat.Unmarshal(encoded, new(struct{}))
}

func (toyKind) ValidateSchema(s *schema.Schema) error {
	if s.HasImages() {
		return errors.New("kind toy has no images")
	}
	return nil
}

func (toyKind) ListReferenceChecks(*schema.Schema) []check.Check {
	return []check.Check{{Name: "toy_reference", Advice: "None.", Floor: 1}}
}

func (toyKind) ListInspectionChecks(*schema.Schema) []check.Check {
	return []check.Check{{Name: "toy_inspection", Advice: "None.", Floor: 1}}
}

func (toyKind) NewInspector(s *schema.Schema) screen.Inspector { return toyModel{s} }
func (toyKind) Summarize(*batch.Batch, [32]byte) []byte        { return nil }
func (toyKind) GetVoteRowCount() int                           { return 1 }
func (toyKind) NeedsNewVote(votedRowCount, _ int) bool         { return votedRowCount == 0 }

func (toyKind) GetFitClusterVersion() protocol.ClusterVersion { return protocol.LatestClusterVersion }

func (toyKind) FitView(*aggregate.Pool) (*aggregate.Result, error) {
	return &aggregate.Result{Model: toyModel{}.Marshal()}, nil
}

func (toyKind) LoadModel(s *schema.Schema, encoded []byte) (aggregate.Model, error) {
	return loadToyModel(s, encoded)
}

func (toyKind) FitGenerator(data *dataset.Dataset, _ *dp.Accountant) (generator.Generator, error) {
	return toyModel{data.Schema}, nil
}

func (toyKind) LoadGenerator(s *schema.Schema, encoded []byte) (generator.Generator, error) {
	return loadToyModel(s, encoded)
}

func (toyKind) FitReference(data *dataset.Dataset, _ *dp.Accountant) (screen.Reference, error) {
	return toyModel{data.Schema}, nil
}

func (toyKind) LoadReference(s *schema.Schema, encoded []byte) (screen.Reference, error) {
	return loadToyModel(s, encoded)
}

func (toyModel) Marshal() []byte                                  { return toyFormat.Marshal(struct{}{}) }
func (toyModel) Measure(*batch.Batch) check.Statistics            { return check.Statistics{0} }
func (toyModel) Inspect(*batch.Batch) check.Statistics            { return check.Statistics{0} }
func (toyModel) Commit(*batch.Batch, check.Statistics, []float64) {}

func (toyModel) MeasureSummary([]byte) (check.Statistics, error) {
	return nil, errors.New("kind toy has no summary")
}

func (m toyModel) Sample(seed [32]byte, rowCount int) *batch.Batch {
	random := rand.New(rand.NewChaCha8(seed))
	rows := batch.New(m.schema, rowCount)
	for index, codes := range rows.Columns {
		for row := range codes {
			codes[row] = byte(random.IntN(m.schema.Columns[index].LevelCount()))
		}
	}
	return rows
}

func (m toyModel) Render(_ *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	classCount := m.schema.ClassCount()
	return m.Sample(seed, rowCount), slices.Repeat([]float32{1 / float32(classCount)}, rowCount*classCount)
}
