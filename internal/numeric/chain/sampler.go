package chain

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/codesum"
)

const (
	// The integer values of an output of 1, for a logit or a log scale, and for a location.
	logitUnit    = 256
	locationUnit = 1024
	// weightShift is the number of bits by which the product of a feature and a weight exceeds an output.
	weightShift = 10
	// maxNodeCount bounds the memory of a Sampler. No Layout has more nodes.
	maxNodeCount = maxTotalGroupCount + 3*schema.MaxColumnCount
)

// Sampler draws rows from a chain. It holds only integers, so its rows are equal on every processor. It is
// part of the formats of generators and consensus models. A decoded Sampler must pass Validate.
type Sampler struct {
	Steps []Step `json:"steps"`

	prepareOnce sync.Once
	programs    []program
	intercepts  []codesum.Entry
}

// Step draws one column. Its nodes are a missing node if it has one, and then either a location and a log
// scale, or the logits of its groups.
type Step struct {
	Column     int     `json:"column"`
	Intercepts []int16 `json:"intercepts"`
	// Without HasMissingNode, a cell is missing with the probability MissingThreshold/2^24.
	HasMissingNode   bool   `json:"has_missing_node,omitempty"`
	MissingThreshold uint32 `json:"missing_threshold,omitempty"`
	// A number's level is the count of the CutPoints that its latent value reaches, in units of 1/latentUnit.
	CutPoints []int32 `json:"cut_points,omitempty"`
	// A category's group i is Levels[i], but the last group is all remaining Levels. Within it, the index
	// is the count of the RestThresholds that a uniform value below 2^24 reaches.
	Levels         []byte  `json:"levels,omitempty"`
	RestThresholds []int32 `json:"rest_thresholds,omitempty"`
	// Features[feature][code] times Weights[feature][i] is added to node i of the later steps.
	Features [][]int16 `json:"features"`
	Weights  [][]int32 `json:"weights"`
}

// Validate checks that the sampler draws valid codes for drawnColumns of tableSchema, in any order.
func (s *Sampler) Validate(tableSchema *schema.Schema, drawnColumns []int) error {
	expected := slices.Sorted(slices.Values(drawnColumns))
	var columns []int
	for _, step := range s.Steps {
		columns = append(columns, step.Column)
	}
	if slices.Sort(columns); !slices.Equal(columns, expected) {
		return fmt.Errorf("chain draws the columns %v; expected %v", columns, expected)
	}
	laterNodeCount := 0
	for _, step := range slices.Backward(s.Steps) {
		if err := step.validateShape(tableSchema, laterNodeCount); err != nil {
			return fmt.Errorf("chain's step for column %q %w", tableSchema.Columns[step.Column].Name, err)
		}
		laterNodeCount += len(step.Intercepts)
	}
	if laterNodeCount > maxNodeCount {
		return fmt.Errorf("chain has %d nodes; expected at most %d", laterNodeCount, maxNodeCount)
	}
	return nil
}

func (s *Step) validateShape(tableSchema *schema.Schema, laterNodeCount int) error {
	levelCount := tableSchema.Columns[s.Column].LevelCount()
	if tableSchema.IsOutcome(s.Column) && (s.HasMissingNode || s.MissingThreshold > 0) {
		return errors.New("draws a missing outcome")
	}
	nodeCount := 2
	if len(s.Levels) > 0 {
		groupCount := s.countGroups()
		if len(s.Levels) != levelCount || int(slices.Max(s.Levels)) >= levelCount ||
			groupCount < 1 || groupCount > maxGroupCount || len(s.CutPoints) > 0 {
			return fmt.Errorf("has the levels %v in %d groups; expected %d levels", s.Levels, groupCount, levelCount)
		}
		nodeCount = countLogits(groupCount)
	} else if len(s.CutPoints) != levelCount-1 || !slices.IsSorted(s.CutPoints) {
		return fmt.Errorf("has %d cut points; expected %d in increasing order", len(s.CutPoints), levelCount-1)
	}
	if s.HasMissingNode {
		nodeCount++
	}
	if len(s.Intercepts) != nodeCount {
		return fmt.Errorf("has %d intercepts; expected %d", len(s.Intercepts), nodeCount)
	}
	if len(s.Features) != len(s.Weights) || len(s.Features) > maxGroupCount+1 ||
		slices.ContainsFunc(s.Features, func(values []int16) bool { return len(values) != levelCount+1 }) ||
		slices.ContainsFunc(s.Weights, func(values []int32) bool { return len(values) != laterNodeCount }) {
		return fmt.Errorf("has features and weights that do not match %d codes and %d later nodes",
			levelCount+1, laterNodeCount)
	}
	return nil
}

func (s *Step) countGroups() int { return len(s.Levels) - len(s.RestThresholds) }

func (s *Step) countLevels() int { return max(len(s.Levels), len(s.CutPoints)+1) }

// preparePrograms assigns each node a lane, and tabulates what each code adds to the later lanes.
func (s *Sampler) preparePrograms() {
	s.programs = make([]program, len(s.Steps))
	var lanes []int
	nextLane := 0
	for index := range s.Steps {
		nodeCount := len(s.Steps[index].Intercepts)
		// Only a softmax may span two blocks.
		if nodeCount <= maxScalarNodeCount && nextLane%codesum.BlockWidth+nodeCount > codesum.BlockWidth {
			nextLane += codesum.BlockWidth - nextLane%codesum.BlockWidth
		}
		s.programs[index] = newProgram(&s.Steps[index], nextLane)
		for range nodeCount {
			lanes = append(lanes, nextLane)
			nextLane++
		}
	}
	s.intercepts = make([]codesum.Entry, max(nextLane-1, 0)/codesum.BlockWidth+1)
	for index := range s.programs {
		p := &s.programs[index]
		for node, intercept := range p.Intercepts {
			codesum.AddLane(&s.intercepts[lanes[node]/codesum.BlockWidth], lanes[node], intercept)
		}
		lanes = lanes[len(p.Intercepts):]
		p.tabulateEntries(lanes)
	}
}

var blockPool bufferpool.Scratch[[]codesum.Block]

// Sample overwrites the chain's columns with independent rows. columns is in the schema's order. It is safe
// for concurrent use.
func (s *Sampler) Sample(seed [32]byte, columns [][]byte) {
	s.prepareOnce.Do(s.preparePrograms)
	scratch := blockPool.Get()
	defer blockPool.Put(scratch)
	sums := slices.Grow((*scratch)[:0], len(s.intercepts))[:len(s.intercepts)]
	*scratch = sums
	source := rand.NewChaCha8(seed)
	for start := 0; start < len(columns[0]); start += codesum.SliceSize {
		end := min(start+codesum.SliceSize, len(columns[0]))
		s.resetSums(sums)
		for index := range s.programs {
			p := &s.programs[index]
			codes := columns[p.Column][start:end]
			p.drawCodes(codes, sums, randomStream(source.Uint64()))
			p.addEffects(sums, codes)
		}
	}
}

func (s *Sampler) resetSums(sums []codesum.Block) {
	for block := range sums {
		sums[block].Fill(&s.intercepts[block])
	}
}
