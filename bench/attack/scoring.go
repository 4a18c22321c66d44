package attack

import (
	"math"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
)

// upload is a batch as validators receive it. summary is nil if they must score rows.
type upload struct {
	rows    *batch.Batch
	summary []byte
}

// newUpload searches b with a seed that depends on searcher, so that a colluder's offline search differs
// from the storage node's.
func (s *Screening) newUpload(b *batch.Batch, searcher string) upload {
	if s.ScoresWholeBatch {
		return upload{rows: b}
	}
	seed := digest.Sum(append([]byte(searcher), b.Columns[max(b.Schema.LabelIndex(), 0)]...))
	return upload{b, kind.Summarize(b, seed)}
}

func (s *Screening) measureUpload(u upload, validator int) check.Statistics {
	reference := screen.ApplyExemptions(s.references[validator], s.exemptions)
	if u.summary == nil {
		return reference.Measure(u.rows)
	}
	statistics, err := reference.MeasureSummary(u.summary)
	if err != nil {
		panic(err) // Summarize wrote the summary.
	}
	return statistics
}

// selectBestTry adapts any attack to the screen. For each batch, the colluder makes up to TryCount
// versions, screens each offline against its own reference, and publishes the least suspicious.
func (s *Screening) selectBestTry(colluder int, getBatch func(index int) *batch.Batch) func(index int) *batch.Batch {
	// A score this low leaves a margin for other sites' references.
	const safeScore = 0.6
	return func(index int) (best *batch.Batch) {
		bestScore := math.Inf(1)
		for try := 0; try < s.TryCount && bestScore > safeScore; try++ {
			b := getBatch(index*s.TryCount + try)
			score, _ := s.measureUpload(s.newUpload(b, "colluder"), colluder).ComputeScore(s.referenceThresholds)
			if score < bestScore {
				inspectionScore, _ := kind.NewInspector(b.Schema).Inspect(b).ComputeScore(s.inspectionThresholds)
				// The inspection is public and exact, so passing it needs no margin.
				if inspectionScore > 1 {
					score = max(score, inspectionScore)
				}
			}
			if score < bestScore {
				best = b
				bestScore = score
			}
		}
		return best
	}
}
