package table

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// The priors of a vote are wide, and do not depend on its row count: noise averages out over the
	// publishers, but shrinkage does not.
	voteCategorySD   = 1.5
	votePairSD       = 0.03
	voteScoreCount   = 48
	maxStepTailCount = 3
	// A label of more than maxPairClassCount classes has main effects only.
	maxPairClassCount = 16
	// maxFitSize bounds rows times logits times columns, and with it the time of a vote. It leaves
	// MaxVoteRowCount rows to every label of two classes.
	maxFitSize = MaxVoteRowCount * schema.MaxColumnCount
	// minFitColumnCount stands for the cost of the pairs, which does not fall with the columns.
	minFitColumnCount = 64
)

// Vote is all that Combine needs of one generator. It depends on no other publisher, so it stays
// valid for as long as its batches do. It is immutable.
type Vote struct {
	schemaDigest digest.Digest
	// shares[column][code] defines the layout of chainWeights, and the bases of the labels.
	shares       [][]float64
	chainWeights linalg.Matrix
	// labelVote is that of the first outcome that is a category, and laterLabels holds those of the others.
	labelVote
	laterLabels []labelVote
	// epsilon is 0 if it is unknown. It is not stored.
	epsilon float64
	// heldRevision is not stored.
	heldRevision
}

// labelVote describes the label of one of Schema.ListLabelProjections.
type labelVote struct {
	labels  *labelmodel.Model
	cluster cluster
}

// ComputeVote reads up to MaxVoteRowCount rows of batches, which must have at least one. It runs on one core.
func ComputeVote(tableSchema *schema.Schema, batches []*batch.Batch) *Vote {
	rows := sampleRows(tableSchema, batches, MaxVoteRowCount)
	vote := &Vote{schemaDigest: tableSchema.Digest(), shares: labelmodel.CountShares(tableSchema, rows.Columns)}
	vote.chainWeights = newChainLayout(tableSchema, vote.shares).FitWeights(rows.Columns, chainPriorPrecision)
	for _, projection := range tableSchema.ListLabelProjections() {
		vote.appendLabel(computeLabelVote(projectRows(projection, rows), schema.SelectColumns(projection, vote.shares)))
	}
	return vote
}

func computeLabelVote(rows *batch.Batch, shares [][]float64) labelVote {
	basis := labelmodel.NewBasis(rows.Schema, shares, voteCategorySD)
	options := labelmodel.FitOptions{Ridge: 1, PairSD: votePairSD}
	if rows.Schema.ClassCount() <= maxPairClassCount {
		options.ScoreCount = voteScoreCount
	}
	rows = sampleRows(
		rows.Schema,
		[]*batch.Batch{rows},
		maxFitSize/basis.LogitCount/max(len(shares), minFitColumnCount),
	)
	labels := basis.Compile(basis.Fit(rows.Columns, options))
	// The cluster is against the smooth model, because a step may be poison.
	return labelVote{
		labels.AddSteps(rows.Schema, rows.Columns, shares, maxStepTailCount),
		findCluster(rows, shares, labels),
	}
}

func (v *Vote) appendLabel(label labelVote) {
	if v.labels == nil {
		v.labelVote = label
	} else {
		v.laterLabels = append(v.laterLabels, label)
	}
}

func (v *Vote) listLabels() []labelVote {
	if v.labels == nil {
		return nil
	}
	return append([]labelVote{v.labelVote}, v.laterLabels...)
}

// projectRows returns the columns of rows that projection has. The result may be rows.
func projectRows(projection schema.Projection, rows *batch.Batch) *batch.Batch {
	if projection.Schema == rows.Schema {
		return rows
	}
	projected := batch.New(projection.Schema, rows.RowCount)
	for index, codes := range schema.SelectColumns(projection, rows.Columns) {
		copy(projected.Columns[index], codes)
	}
	return projected
}

// projectVotes returns the votes on the label of projection, which is element index of Schema.ListLabelProjections.
func projectVotes(votes [][]*Vote, projection schema.Projection, index int) [][]*Vote {
	projected := make([][]*Vote, len(votes))
	for publisher, generators := range votes {
		for _, vote := range generators {
			projected[publisher] = append(projected[publisher], projectVote(vote, projection, index))
		}
	}
	return projected
}

func projectVote(vote *Vote, projection schema.Projection, index int) *Vote {
	return &Vote{
		shares: schema.SelectColumns(projection, vote.shares), labelVote: vote.listLabels()[index],
		epsilon: vote.epsilon, heldRevision: vote.project(projection, index),
	}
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
