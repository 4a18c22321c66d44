package course

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// staticRowCount static rows are drawn at a time.
	staticRowCount = 4 * chain.DrawnRowCount
	// A number stays within the levels that have all but tailShare of its cells at either end. A logistic tail would
	// otherwise reach values that no patient had, and the history would keep them.
	tailShare = 1e-4
)

// Sampler draws the steps of courses. It holds only integers, so its courses are equal on every processor. It is part
// of the formats of generators and consensus models. A decoded Sampler must pass Validate.
type Sampler struct {
	Tables tables                `json:"tables"`
	Chain  *chain.ContextSampler `json:"chain"`
	// Lowest and Highest bound the levels of each column of Design.StepSchema.
	Lowest  []byte `json:"lowest"`
	Highest []byte `json:"highest"`
	// StartTime replaces the drawn start time of every course, unless it is nil.
	StartTime *byte `json:"start_time,omitempty"`
	// StartMap corrects the distribution of the drawn start times, unless it is nil.
	StartMap *StartMap `json:"start_map,omitempty"`
}

// DrawStaticFunc returns rowCount rows of the columns of Design.StaticSchema.
type DrawStaticFunc func(seed [32]byte, rowCount int) [][]byte

// Compile returns the sampler of the distribution that weights define.
func (m *Model) Compile(weights linalg.Matrix) *Sampler {
	s := &Sampler{Tables: m.tables, Chain: m.Layout.CompileContext(weights), StartTime: m.findCommonStart()}
	for index := range m.Layout.Columns {
		c := &m.Layout.Columns[index]
		lowest, highest := byte(0), c.MissingCode()-1
		if c.IsNumber || index == m.GetGapColumn() {
			lowest, highest = c.FindQuantile(tailShare), c.FindQuantile(1-tailShare)
		}
		s.Lowest, s.Highest = append(s.Lowest, lowest), append(s.Highest, highest)
	}
	return s
}

// NeedsVersion2 reports whether a reader of format version 1 would draw other courses, or none.
func (s *Sampler) NeedsVersion2(d *Design) bool {
	return s.StartTime != nil || s.StartMap != nil || s.HasEarlyFeatures(d)
}

// HasEarlyFeatures reports whether the sampler reads more than the base features of d, as none of format version 1 does.
func (s *Sampler) HasEarlyFeatures(d *Design) bool {
	return s.Chain.CountFeatures() > d.CountBaseFeatures()
}

// Validate checks that the sampler draws valid courses of d.
func (s *Sampler) Validate(d *Design) error {
	if s == nil || s.Chain == nil || len(s.Lowest) != len(d.StepSchema.Columns) || len(s.Highest) != len(s.Lowest) {
		return errors.New("the sampler of steps is incomplete")
	}
	featureCount := d.CountBaseFeatures()
	if s.HasEarlyFeatures(d) {
		featureCount = d.CountFeatures()
	}
	if err := errors.Join(s.Tables.validateShape(d), s.Chain.Validate(d.StepSchema, featureCount)); err != nil {
		return err
	}
	for column, highest := range s.Highest {
		if highest >= d.StepSchema.Columns[column].MissingCode() {
			return errors.New("the sampler of steps allows an unknown level")
		}
	}
	if s.StartTime != nil && (d.IsSurvival() || int(*s.StartTime) > d.MaxTime) {
		return errors.New("the sampler of steps has an invalid start time")
	}
	if s.StartMap != nil && !s.StartMap.isValid(d) {
		return errors.New("the sampler of steps has an invalid map of start times")
	}
	if event := &s.Chain.Steps[EventColumn]; len(event.Values) != 1 || event.Missing != nil {
		return errors.New("the sampler of steps does not draw the event from one logit")
	}
	return nil
}

// Stream draws independent courses, chain.DrawnRowCount at a time. It is not safe for concurrent use.
type Stream struct {
	design     *Design
	sampler    *Sampler
	drawStatic DrawStaticFunc
	random     *rand.ChaCha8
	drawer     *chain.ContextDrawer
	lanes      [chain.DrawnRowCount]lane
	// activeLanes holds those whose course continues. Each has the drawer's row at its index here.
	activeLanes []*lane
	// static holds the rows that no course has used yet.
	static [][]byte
	// drawn holds the latest courses, of which WriteRows has used writtenCount.
	drawn        *Courses
	writtenCount int
}

// lane is one of the courses that are drawn together.
type lane struct {
	*history

	// codes holds the cells of each step in turn.
	codes         []byte
	probabilities []float32
	// endProbability is that of the latest step of a survival table.
	endProbability float32
}

// NewStream returns the courses of seed.
func (s *Sampler) NewStream(d *Design, drawStatic DrawStaticFunc, seed [32]byte) *Stream {
	stream := &Stream{
		design:     d,
		sampler:    s,
		drawStatic: drawStatic,
		random:     rand.NewChaCha8(seed),
		drawn:      d.NewCourses(),
	}
	stream.drawer = s.Chain.NewDrawer(stream.random)
	for index := range stream.lanes {
		stream.lanes[index].history = newHistory(d, &s.Tables)
	}
	return stream
}

// DrawCourses returns at least courseCount courses.
func (s *Stream) DrawCourses(courseCount int) *Courses {
	c := s.design.NewCourses()
	for c.CountCourses() < courseCount {
		s.appendCourses(c)
	}
	return c
}

// WriteRows writes the next course to columns, which has the layout of a batch, from row on. It cuts the course off at
// their end, and returns the next row. probabilities may be nil.
func (s *Stream) WriteRows(columns [][]byte, probabilities []float32, row int) int {
	if s.writtenCount == s.drawn.CountCourses() {
		s.drawn, s.writtenCount = s.DrawCourses(1), 0
	}
	s.writtenCount++
	return s.design.writeRows(columns, probabilities, row, s.drawn, s.writtenCount-1)
}

func (s *Stream) appendCourses(c *Courses) {
	if s.static == nil || len(s.static[0]) == 0 {
		var seed [32]byte
		_, _ = s.random.Read(seed[:]) // It never returns an error.
		s.static = s.drawStatic(seed, staticRowCount)
		s.replaceMissingStarts()
		if startMap := s.sampler.StartMap; startMap != nil {
			startMap.replaceStarts(s.static[len(s.design.StaticIndexes)], s.random)
		}
		if start := s.sampler.StartTime; start != nil {
			s.static[len(s.design.StaticIndexes)] = slices.Repeat([]byte{*start}, staticRowCount)
		}
	}
	for index := range s.lanes {
		l := &s.lanes[index]
		l.startCourse(s.static, index)
		l.codes, l.probabilities = l.codes[:0], l.probabilities[:0]
		s.activeLanes = append(s.activeLanes, l)
	}
	for column, codes := range s.static {
		c.Static[column], s.static[column] = append(c.Static[column], codes[:len(s.lanes)]...), codes[len(s.lanes):]
	}
	for len(s.activeLanes) > 0 {
		s.drawStep()
	}
	for index := range s.lanes {
		l := &s.lanes[index]
		for column, codes := range c.Steps {
			for cell := column; cell < len(l.codes); cell += len(c.Steps) {
				codes = append(codes, l.codes[cell])
			}
			c.Steps[column] = codes
		}
		c.Bounds, c.Probabilities = append(c.Bounds, len(c.Steps[0])), append(c.Probabilities, l.probabilities...)
		c.EndProbabilities = append(c.EndProbabilities, l.endProbability)
	}
}

// replaceMissingStarts gives the few rows to which noise gave no start time that of another row.
func (s *Stream) replaceMissingStarts() {
	column := len(s.design.StaticIndexes)
	replacement, missingCode := byte(0), s.design.StaticSchema.Columns[column].MissingCode()
	for row, code := range s.static[column] {
		if code != missingCode {
			replacement = code
		}
		s.static[column][row] = replacement
	}
}

func (s *Stream) drawStep() {
	featureCount := s.sampler.Chain.CountFeatures()
	for row, l := range s.activeLanes {
		s.drawer.SetFeatures(row, 0, l.features[:featureCount])
	}
	gapColumn := s.design.GetGapColumn()
	for column := range gapColumn + 1 {
		codes := s.drawer.DrawCodes(column, len(s.activeLanes))
		missingCode := s.design.StepSchema.Columns[column].MissingCode()
		for row, l := range s.activeLanes {
			code := codes[row]
			if code != missingCode {
				code = min(max(code, s.sampler.Lowest[column]), s.sampler.Highest[column])
			}
			if column == EventColumn {
				probability := s.drawer.ComputeProbability(row)
				if l.eventTime >= 0 {
					code, probability = missingCode, float32(math.NaN())
				}
				l.probabilities = append(l.probabilities, probability)
			} else if s.design.IsSurvival() {
				if l.endProbability = 1; l.time < s.design.MaxTime {
					l.endProbability = s.drawer.ComputeProbability(row)
				}
			}
			if l.codes = append(l.codes, code); column < gapColumn {
				start, end := l.recordCell(column, code)
				s.drawer.SetFeatures(row, start, l.features[start:end])
			}
		}
	}
	s.activeLanes = slices.DeleteFunc(s.activeLanes, func(l *lane) bool { return !l.continueCourse() })
}

// continueCourse takes a lane whose step is complete, and reports whether it has another.
func (l *lane) continueCourse() bool {
	d := l.design
	step := l.codes[len(l.codes)-len(d.StepSchema.Columns):]
	gap, endCode := &step[d.GetGapColumn()], d.StepSchema.Columns[d.GetGapColumn()].MissingCode()
	if *gap == endCode || l.isLastStep(step[EventColumn]) || l.time+int(*gap) >= d.MaxTime {
		*gap = endCode
		return false
	}
	l.advanceStep(step)
	return true
}
