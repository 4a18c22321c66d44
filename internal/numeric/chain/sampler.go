package chain

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
)

// restThresholdUnit is the integer value of a probability of 1 within a category's last group.
const restThresholdUnit = 1 << 24

// Sampler draws rows from a chain. It holds only integers, so its rows are equal on every processor. It is
// part of the formats of generators and consensus models. A decoded Sampler must pass Validate.
type Sampler struct {
	Steps []Step `json:"steps"`

	prepareOnce sync.Once
	programs    []program
}

// Step draws one column.
type Step struct {
	Column int `json:"column"`
	// Missing is the logit of a missing cell, or nil if there is none.
	Missing *Function `json:"missing,omitempty"`
	// Values holds a number's location and base-2 log scale, or the logits of a category's last groups.
	Values []Function `json:"values"`
	// A number's level is the count of the CutPoints that its latent value reaches.
	CutPoints []int16 `json:"cut_points,omitempty"`
	// A category's group i is Levels[i], but the last group is all remaining Levels. Within it, the index
	// is the count of the RestThresholds that a uniform value reaches.
	Levels         []byte  `json:"levels,omitempty"`
	RestThresholds []int32 `json:"rest_thresholds,omitempty"`
	// Features[feature][code] has an even number of features.
	Features [][]byte `json:"features"`
}

// Function is a node: its intercept plus the sum of each block, in that order, with saturation.
type Function struct {
	Intercept int16   `json:"intercept"`
	Blocks    []Block `json:"blocks,omitempty"`
}

// Block is a sum of 16 bits, which wraps around.
type Block struct {
	Bias  int16  `json:"bias"`
	Terms []Term `json:"terms"`
}

// Term holds the index of a pair of features among those of the earlier steps, above a signed byte of weight for each.
type Term uint32

func newTerm(pair int, lowWeight, highWeight int8) Term {
	return Term(pair)<<16 | Term(byte(highWeight))<<8 | Term(byte(lowWeight))
}

func (t Term) getPair() int { return int(t >> 16) }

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
	featureCount := 0
	for _, step := range s.Steps {
		if err := step.validateShape(tableSchema, featureCount); err != nil {
			return fmt.Errorf("chain's step for column %q %w", tableSchema.Columns[step.Column].Name, err)
		}
		featureCount += len(step.Features)
	}
	return nil
}

func (s *Step) validateShape(tableSchema *schema.Schema, featureCount int) error {
	levelCount := tableSchema.Columns[s.Column].LevelCount()
	if tableSchema.IsOutcome(s.Column) && s.Missing != nil {
		return errors.New("draws a missing outcome")
	}
	functionCount := 2
	if len(s.Levels) > 0 {
		if len(s.Levels) != levelCount || int(slices.Max(s.Levels)) >= levelCount || s.countGroups() < 1 {
			return fmt.Errorf(
				"has the levels %v in %d groups; expected %d levels",
				s.Levels,
				s.countGroups(),
				levelCount,
			)
		}
		functionCount = countLogits(s.countGroups())
	} else if len(s.CutPoints) != levelCount-1 || !slices.IsSorted(s.CutPoints) {
		return fmt.Errorf("has %d cut points; expected %d in increasing order", len(s.CutPoints), levelCount-1)
	}
	isInvalidBlock := func(b Block) bool { return len(b.Terms) == 0 || slices.Max(b.Terms).getPair() >= featureCount/2 }
	hasOtherInputs := func(f Function) bool { return slices.ContainsFunc(f.Blocks, isInvalidBlock) }
	if len(s.Values) != functionCount || slices.ContainsFunc(s.listFunctions(), hasOtherInputs) {
		return fmt.Errorf("does not have %d functions of %d features", functionCount, featureCount)
	}
	hasOtherCodes := func(values []byte) bool { return len(values) != levelCount+1 }
	if len(s.Features)%2 != 0 || len(s.Features) > maxGroupCount+2 || slices.ContainsFunc(s.Features, hasOtherCodes) {
		return fmt.Errorf("has %d features; expected an even number up to %d, each of %d codes",
			len(s.Features), maxGroupCount+2, levelCount+1)
	}
	return nil
}

func (s *Step) countGroups() int { return len(s.Levels) - len(s.RestThresholds) }

// listFunctions returns Values, followed by Missing if there is one.
func (s *Step) listFunctions() []Function {
	if s.Missing == nil {
		return s.Values
	}
	return append(slices.Clone(s.Values), *s.Missing)
}

func (s *Sampler) preparePrograms() {
	firstPair := 0
	for index := range s.Steps {
		s.programs = append(s.programs, newProgram(&s.Steps[index], firstPair))
		firstPair += len(s.Steps[index].Features) / 2
	}
}

// Sample overwrites the chain's columns with independent rows. columns is in the schema's order. It is safe
// for concurrent use.
func (s *Sampler) Sample(seed [32]byte, columns [][]byte) { s.drawRows(seed, columns, nil) }

// drawRows calls visit, if not nil, after it has drawn a column for each group of rows.
func (s *Sampler) drawRows(seed [32]byte, columns [][]byte, visit func(column int, group *rowGroup, rowCount int)) {
	s.prepareOnce.Do(s.preparePrograms)
	group := s.newRowGroup(rand.NewChaCha8(seed))
	for start := 0; start < len(columns[0]); start += groupRowCount {
		for index := range s.programs {
			p := &s.programs[index]
			column := p.Column
			if codes := columns[column][start:]; len(codes) >= groupRowCount {
				p.drawCodes(group, (*[groupRowCount]byte)(codes))
			} else {
				p.drawCodes(group, &group.codes)
				copy(codes, group.codes[:])
			}
			if visit != nil {
				visit(column, group, min(groupRowCount, len(columns[0])-start))
			}
		}
	}
}
