package course

import (
	"errors"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// MaxVoteRowCount is the number of rows of one generator that a vote can use.
	MaxVoteRowCount = 400_000
	// maxStepCount bounds the time of a survival table's vote, where a row has a step for each unit of its time.
	maxStepCount = 12_000_000
	// priorPrecision is that of each weight of a vote.
	priorPrecision = 8
)

var voteFormat = codec.Format{Name: "course vote", Version: 2}

// Vote is all that Combine needs of one generator. Its features are relative to its own shares, so it depends on no
// other publisher, and stays valid for as long as its batches do. It is immutable.
type Vote struct {
	stepVote

	static  *table.Vote
	epsilon float64
}

type stepVote struct {
	Shares  *course.Shares `json:"shares"`
	Weights []float32      `json:"weights"`
}

type storedVote struct {
	Schema digest.Digest `json:"schema"`
	Static []byte        `json:"static"`
	Steps  stepVote      `json:"steps"`
}

// ComputeVote returns the input of LoadVote for batches, which must have a row.
func ComputeVote(d *course.Design, batches []*batch.Batch) []byte {
	courses := d.NewCourses()
	for _, b := range batches {
		bounds := batch.ListCourseBounds(b.Columns[schema.CourseIDIndex])
		if len(bounds) > 2 && !d.IsSurvival() {
			bounds = bounds[:len(bounds)-1] // The last course is cut off.
		}
		for index, end := range bounds[1:] {
			d.AppendRows(courses, b.Columns, bounds[index], end)
		}
	}
	static := batch.New(d.StaticSchema, courses.CountCourses())
	for column, codes := range courses.Static {
		copy(static.Columns[column], codes)
	}
	shares := d.CountShares(courses)
	weights := d.NewModel(shares).FitWeights(courses.TakeSteps(maxStepCount), priorPrecision)
	return voteFormat.Marshal(storedVote{
		d.Schema.Digest(), table.ComputeVote(d.StaticSchema, []*batch.Batch{static}).Marshal(),
		stepVote{shares, weights.Data},
	})
}

// LoadVote decodes the vote of a generator that spent epsilon.
func LoadVote(d *course.Design, encoded []byte, epsilon float64) (*Vote, error) {
	var stored storedVote
	if err := voteFormat.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	if stored.Schema != d.Schema.Digest() {
		return nil, errors.New("the vote is of another schema")
	}
	static, err := table.LoadVote(d.StaticSchema, stored.Static)
	if err != nil {
		return nil, err
	}
	return &Vote{stored.Steps, static.WithEpsilon(epsilon), epsilon}, nil
}

// weighGenerators divides a publisher's one vote among its generators by their squared epsilon.
func weighGenerators(generators []*Vote) (parts []float64) {
	for _, vote := range generators {
		parts = append(parts, math.Pow(max(vote.epsilon, 1e-6), 2))
	}
	floats.Scale(1/floats.Sum(parts), parts)
	return parts
}

// mixGenerators returns a publisher's one vote.
func mixGenerators(d *course.Design, generators []*Vote) stepVote {
	if len(generators) == 1 {
		return generators[0].stepVote
	}
	parts := weighGenerators(generators)
	mixed := stepVote{Weights: make([]float32, len(generators[0].Weights))}
	var shares []*course.Shares
	for index, vote := range generators {
		linalg.AddScaled(mixed.Weights, vote.Weights, float32(parts[index]))
		shares = append(shares, vote.Shares)
	}
	mixed.Shares = reduceShares(d, shares, func(values []float64) float64 { return floats.Dot(values, parts) })
	return mixed
}

// reduceShares applies reduce to each element of all shares, and normalizes each distribution.
func reduceShares(d *course.Design, shares []*course.Shares, reduce func(values []float64) float64) *course.Shares {
	const minShare = 1e-9
	values := make([]float64, len(shares))
	reduceElement := func(getElement func(*course.Shares) float64) float64 {
		for index, s := range shares {
			values[index] = getElement(s)
		}
		return reduce(values)
	}
	reduceColumns := func(getColumns func(*course.Shares) [][]float64) [][]float64 {
		columns := slices.Clone(getColumns(shares[0]))
		for column := range columns {
			columns[column] = slices.Clone(columns[column])
			for code := range columns[column] {
				columns[column][code] = minShare +
					reduceElement(func(s *course.Shares) float64 { return getColumns(s)[column][code] })
			}
			floats.Scale(1/floats.Sum(columns[column]), columns[column])
		}
		return columns
	}
	reduced := &course.Shares{
		Static:     reduceColumns(func(s *course.Shares) [][]float64 { return s.Static }),
		Steps:      reduceColumns(func(s *course.Shares) [][]float64 { return s.Steps }),
		EventShare: reduceElement(func(s *course.Shares) float64 { return s.EventShare }),
		StepCount:  reduceElement(func(s *course.Shares) float64 { return s.StepCount }),

		ContinuedShare: reduceElement(func(s *course.Shares) float64 { return s.ContinuedShare }),
	}
	// Publishers agree on the share of long gaps or of late starts, but noise decides which levels each has. Winsorizing
	// each level alone would remove a part of that share, so this reduces the distribution function.
	reduceCumulative := func(getColumn func(*course.Shares) []float64) {
		levels := getColumn(reduced)[:len(getColumn(reduced))-1]
		total, previous := floats.Sum(levels), 0.0
		for level := range levels {
			cumulative := reduceElement(func(s *course.Shares) float64 {
				return floats.Sum(getColumn(s)[:level+1]) / max(floats.Sum(getColumn(s)[:len(levels)]), minShare)
			})
			levels[level], previous = total*max(cumulative-previous, minShare), cumulative
		}
	}
	reduceCumulative(func(s *course.Shares) []float64 { return s.Steps[len(s.Steps)-1] })
	reduceCumulative(func(s *course.Shares) []float64 { return s.Static[len(d.StaticIndexes)] })
	return reduced
}
