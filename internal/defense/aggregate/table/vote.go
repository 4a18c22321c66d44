package table

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// The priors of a vote are wide, and do not depend on its row count: noise averages out over the
	// publishers, but shrinkage does not.
	voteCategorySD = 1.5
	votePairSD     = 0.03
	voteScoreCount = 48
	// A label of more than maxPairClassCount classes has main effects only.
	maxPairClassCount = 16
	// maxFitSize bounds rows times logits times columns, and with it the time of a vote. It leaves
	// MaxVoteRowCount rows to every label of two classes.
	maxFitSize = MaxVoteRowCount * schema.MaxColumnCount
	// minFitColumnCount stands for the cost of the pairs, which does not fall with the columns.
	minFitColumnCount = 64
)

var voteFormat = codec.Format{Name: "table vote", Version: 2}

// Vote is all that Combine needs of one generator. It depends on no other publisher, so it stays
// valid for as long as its batches do. It is immutable.
type Vote struct {
	schemaDigest digest.Digest
	// shares[column][code] defines the layout of chainWeights, and the basis of labels.
	shares       [][]float64
	chainWeights linalg.Matrix
	labels       *labelmodel.Model
	cluster      cluster
	// epsilon is 0 if it is unknown. It is not stored.
	epsilon float64
}

type storedVote struct {
	Schema  digest.Digest     `json:"schema"`
	Shares  [][]float64       `json:"shares"`
	Chain   []float32         `json:"chain"`
	Labels  *labelmodel.Model `json:"labels"`
	Cluster cluster           `json:"cluster"`
}

// ComputeVote reads up to MaxVoteRowCount rows of batches, which must have at least one. It runs on one core.
func ComputeVote(tableSchema *schema.Schema, batches []*batch.Batch) *Vote {
	rows := sampleRows(tableSchema, batches, MaxVoteRowCount)
	shares := labelmodel.CountShares(tableSchema, rows.Columns)
	basis := labelmodel.NewBasis(tableSchema, shares, voteCategorySD)
	options := labelmodel.FitOptions{Ridge: 1, PairSD: votePairSD}
	if tableSchema.ClassCount() <= maxPairClassCount {
		options.ScoreCount = voteScoreCount
	}
	fitRows := sampleRows(
		tableSchema,
		[]*batch.Batch{rows},
		maxFitSize/basis.LogitCount/max(len(shares), minFitColumnCount),
	)
	vote := &Vote{
		shares:       shares,
		schemaDigest: tableSchema.Digest(),
		chainWeights: newChainLayout(tableSchema, shares).FitWeights(rows.Columns, chainPriorPrecision),
		labels:       basis.Compile(basis.Fit(fitRows.Columns, options)),
	}
	vote.cluster = findCluster(fitRows, shares, vote.labels)
	return vote
}

// sampleRows returns up to maxRowCount evenly spaced rows of batches. The result may be one of batches.
func sampleRows(tableSchema *schema.Schema, batches []*batch.Batch, maxRowCount int) *batch.Batch {
	total := 0
	for _, b := range batches {
		total += b.RowCount
	}
	if len(batches) == 1 && total <= maxRowCount {
		return batches[0]
	}
	sample := batch.New(tableSchema, min(total, maxRowCount))
	batchStart := 0
	filledCount := 0
	for _, b := range batches {
		var rows []int
		for next := filledCount; next*total/sample.RowCount < batchStart+b.RowCount; next++ {
			rows = append(rows, next*total/sample.RowCount-batchStart)
		}
		for column, codes := range b.Columns {
			sampled := sample.Columns[column][filledCount:]
			for index, row := range rows {
				sampled[index] = codes[row]
			}
		}
		batchStart += b.RowCount
		filledCount += len(rows)
	}
	return sample
}

// WithEpsilon returns a copy of the vote with its generator's declared epsilon. That affects only the
// weights among one publisher's generators, so a false value gains nothing.
func (v *Vote) WithEpsilon(epsilon float64) *Vote {
	declared := *v
	declared.epsilon = epsilon
	return &declared
}

// Marshal encodes the vote for LoadVote.
func (v *Vote) Marshal() []byte {
	return voteFormat.Marshal(storedVote{v.schemaDigest, v.shares, v.chainWeights.Data, v.labels, v.cluster})
}

// LoadVote decodes a vote that was computed for tableSchema.
func LoadVote(tableSchema *schema.Schema, encoded []byte) (*Vote, error) {
	var stored storedVote
	if err := voteFormat.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	if err := stored.validateShape(tableSchema); err != nil {
		return nil, fmt.Errorf("vote on table %q: %w", tableSchema.Name, err)
	}
	weights := newChainLayout(tableSchema, stored.Shares).NewWeights()
	if copy(weights.Data, stored.Chain); len(stored.Chain) != len(weights.Data) {
		return nil, fmt.Errorf(
			"vote on table %q has %d weights; expected %d",
			tableSchema.Name,
			len(stored.Chain),
			len(weights.Data),
		)
	}
	return &Vote{
		schemaDigest: stored.Schema,
		shares:       stored.Shares,
		chainWeights: weights,
		labels:       stored.Labels,
		cluster:      stored.Cluster,
	}, nil
}

func (s *storedVote) validateShape(tableSchema *schema.Schema) error {
	if s.Schema != tableSchema.Digest() || len(s.Shares) != len(tableSchema.Columns) || s.Labels == nil {
		return errors.New("it was computed for another schema")
	}
	for column, shares := range s.Shares {
		hasAllCodes := len(shares) == tableSchema.Columns[column].LevelCount()+1
		isDistribution := hasAllCodes && slices.Min(shares) >= 0 && math.Abs(floats.Sum(shares)-1) < 1e-6
		if !isDistribution {
			return fmt.Errorf("the shares of column %d are not a distribution of its codes", column)
		}
	}
	return s.Labels.Validate(tableSchema)
}
