package course

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/course"
)

// course.Sampler.NeedsVersion2 selects the format.
var (
	version1Format = codec.Format{Name: "course consensus", Version: 1}
	version2Format = codec.Format{Name: "course consensus", Version: 2}
)

// Model implements aggregate.Model.
type Model struct {
	design *course.Design
	strata []stratum
}

// stratum draws a part of the view's courses in proportion to memberCount.
type stratum struct {
	memberCount int
	static      *table.Model
	steps       *course.Sampler
}

type storedModel struct {
	Schema digest.Digest   `json:"schema"`
	Strata []storedStratum `json:"strata"`
}

type storedStratum struct {
	MemberCount uint16          `json:"member_count"`
	Static      []byte          `json:"static"`
	Steps       *course.Sampler `json:"steps"`
}

func (s *stratum) drawStatic(seed [32]byte, rowCount int) [][]byte {
	rows, _ := s.static.Render(nil, seed, rowCount)
	return rows.Columns
}

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte {
	stored := storedModel{Schema: m.design.Schema.Digest()}
	for _, s := range m.strata {
		stored.Strata = append(stored.Strata, storedStratum{uint16(s.memberCount), s.static.Marshal(), s.steps})
	}
	if slices.ContainsFunc(m.strata, func(s stratum) bool { return s.steps.NeedsVersion2(m.design) }) {
		return version2Format.Marshal(stored)
	}
	return version1Format.Marshal(stored)
}

// Load decodes and validates a model that was fitted for courseSchema.
func Load(courseSchema *schema.Schema, encoded []byte) (*Model, error) {
	var stored storedModel
	if err := version2Format.Unmarshal(
		encoded,
		&stored,
	); err != nil &&
		version1Format.Unmarshal(encoded, &stored) != nil {
		return nil, err
	}
	if stored.Schema != courseSchema.Digest() || len(stored.Strata) == 0 {
		return nil, fmt.Errorf("the consensus model is not one of table %q", courseSchema.Name)
	}
	m := &Model{design: course.NewDesign(courseSchema)}
	for _, s := range stored.Strata {
		static, err := table.Load(m.design.StaticSchema, s.Static)
		if err == nil && s.MemberCount == 0 {
			err = errors.New("a stratum has no member")
		}
		if err = errors.Join(err, s.Steps.Validate(m.design)); err != nil {
			return nil, fmt.Errorf("the consensus model is corrupt: %w", err)
		}
		m.strata = append(m.strata, stratum{int(s.MemberCount), static, s.Steps})
	}
	return m, nil
}

// Render draws independent courses, of which the last is cut off at rowCount rows. It returns each step's probability
// of the event, which is NaN after the event. In a survival table, it is conditional on the row's time.
func (m *Model) Render(_ *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	// streams has an element for each publisher.
	var streams []*course.Stream
	for index := range m.strata {
		s := &m.strata[index]
		stream := s.steps.NewStream(m.design, s.drawStatic, digest.Sum(fmt.Appendf(seed[:], "stratum %d", index)))
		for range s.memberCount {
			streams = append(streams, stream)
		}
	}
	rows, probabilities := batch.NewPooled(m.design.Schema, rowCount), make([]float32, rowCount)
	for row, random := 0, rand.NewChaCha8(seed); row < rowCount; {
		publisher, _ := bits.Mul64(random.Uint64(), uint64(len(streams)))
		row = streams[publisher].WriteRows(rows.Columns, probabilities, row)
	}
	return rows, probabilities
}
