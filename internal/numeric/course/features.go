package course

import (
	"errors"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
)

// A history is kept in integers, so that its features are equal on every processor. Both are part of stored formats.
const (
	stateBits = 10
	// stateUnit is the integer value of 1.
	stateUnit = 1 << stateBits
	// ownScale multiplies the features of a column's own history. Their weights are large, so they get more of a
	// clipped gradient and less shrinkage.
	ownScale = 2
	// eventFeature is the value of the feature that marks the step of the event.
	eventFeature = 2
	// maxStaticFeature limits the effect of the noise in a rare static value's weight, which acts on every step.
	maxStaticFeature = 3 * chain.FeatureUnit
)

// These index a channel's own features.
const (
	ownLast = iota
	ownMean
	ownRecentLast
	ownRecency
	ownVolatility
	ownObservedBits
)

// observedMasks select the earlier times at which a measurement was observed: 1, 2, 4 and about 24 units ago.
var observedMasks = [ownFeatureCount - ownObservedBits]uint32{1 << 1, 1 << 2, 1 << 4, 7 << 23}

// tables converts codes to features.
type tables struct {
	// Static[column][feature][code] is in units of 1/chain.FeatureUnit.
	Static   [][][]int16    `json:"static"`
	Channels []channelTable `json:"channels"`
}

// channelTable is in units of 1/stateUnit.
type channelTable struct {
	// Scores holds the value of each level.
	Scores []int16 `json:"scores"`
	// Scale raises the features of a cell that is often missing.
	Scale int16 `json:"scale"`
	// Missing and Observed are the values of the cell's indicator.
	Missing  int16 `json:"missing"`
	Observed int16 `json:"observed"`
}

func (d *Design) tabulateStaticFeatures(shares *Shares) [][][]int16 {
	features := make([][][]int16, len(d.StaticIndexes))
	for column := range features {
		c := chain.NewFixedColumn(d.StaticSchema, column, shares.Static[column], true)
		for feature := range c.Features.ColumnCount {
			values := c.TabulateFeature(feature)
			for code, value := range values {
				values[code] = min(max(value, -maxStaticFeature), maxStaticFeature)
			}
			features[column] = append(features[column], values)
		}
		if c.IsNumber {
			features[column] = append(features[column], tabulateLine(c.Shares))
		}
	}
	return features
}

// tabulateLine standardizes a number's level. A log hazard is often linear in a value such as age, and the curves of
// its rank would bend that line.
func tabulateLine(shares []float64) []int16 {
	const maxDeviations = 4
	levels := floats.Span(make([]float64, len(shares)-1), 0, float64(len(shares)-2))
	weights := slices.Clone(shares[:len(levels)])
	floats.AddConst(1e-9, weights)
	mean, deviation := stat.PopMeanStdDev(levels, weights)
	values := make([]int16, len(shares))
	for code, level := range levels {
		standardized := min(max((level-mean)/(deviation+0.1), -maxDeviations), maxDeviations)
		values[code] = int16(math.Round(standardized * chain.FeatureUnit))
	}
	return values
}

// tabulateChannels returns at least one channel, so that every column has a history of its missing cells.
func tabulateChannels(c *chain.Column) []channelTable {
	quantize := func(value float64) int16 { return int16(math.Round(value * stateUnit)) }
	levelCount := int(c.MissingCode())
	share := 1 - c.Shares[levelCount]
	scale, deviation := 1/math.Sqrt(max(share, 0.25)), math.Sqrt(share*(1-share)+0.05)
	channels := make([]channelTable, 1)
	if !c.IsNumber {
		channels = make([]channelTable, max(c.Features.ColumnCount-1, 1))
	}
	for index := range channels {
		t := &channels[index]
		t.Scale, t.Missing, t.Observed = quantize(scale), quantize(-share/deviation), quantize((1-share)/deviation)
		t.Scores = make([]int16, levelCount)
		for level := range t.Scores {
			if c.IsNumber {
				t.Scores[level] = quantize(c.Scores()[level])
			} else if levelCount > 1 {
				t.Scores[level] = quantize(min(max(float64(c.Features.Row(level)[index])/scale, -3), 3))
			}
		}
	}
	return channels
}

func (t *tables) validateShape(d *Design) error {
	haveEqualShapes := func(a, b [][]int16) bool {
		return slices.EqualFunc(a, b, func(a, b []int16) bool { return len(a) == len(b) })
	}
	isValid := slices.EqualFunc(t.Static, d.tabulateStaticFeatures(d.newUniformShares()), haveEqualShapes) &&
		len(t.Channels) == d.CountChannels()
	for column := 1; isValid && column < d.GetGapColumn(); column++ {
		for _, channel := range t.Channels[d.channelBounds[column]:d.channelBounds[column+1]] {
			isValid = isValid && len(channel.Scores) == d.StepSchema.Columns[column].LevelCount()
		}
	}
	if !isValid {
		return errors.New("the feature tables do not match the schema")
	}
	return nil
}

// channelState is in units of 1/stateUnit.
type channelState struct {
	last, mean, volatility int32
	// rate is a moving average of the observed indicator, and recency decays from 1 after each observation.
	rate, recency int32
	// Bit i of observedBits is set if the channel was observed i units of time ago.
	observedBits uint32
	isSeen       bool
}

// history is one course before its current step.
type history struct {
	design *Design
	tables *tables
	// features is in units of 1/chain.FeatureUnit. Those of the step's own cells are valid once they are recorded.
	features []int16
	channels []channelState
	time     int
	// eventTime is negative before the event.
	eventTime int
}

func newHistory(d *Design, t *tables) *history {
	return &history{
		design:   d,
		tables:   t,
		features: make([]int16, d.CountFeatures()),
		channels: make([]channelState, d.CountChannels()),
	}
}

// convertState rounds a value in units of 1/stateUnit to a feature.
func convertState(value int32) int16 {
	const shift = stateBits - 5
	return int16(min(max((value+1<<(shift-1))>>shift, -chain.MaxFeature), chain.MaxFeature))
}

func convertFlag(isSet bool, value int16) int16 {
	if isSet {
		return value * chain.FeatureUnit
	}
	return 0
}

// writeHats writes the weights, times height, with which value is interpolated between the knots.
func writeHats(features []int16, knots []int, value, height int) {
	clear(features[:len(knots)])
	index, _ := slices.BinarySearch(knots, value)
	if index == 0 || index == len(knots) {
		features[max(index-1, 0)] = int16(height)
		return
	}
	features[index] = int16(height * (value - knots[index-1]) / (knots[index] - knots[index-1]))
	features[index-1] = int16(height) - features[index]
}

// startCourse takes one row of static, which has the columns of Design.StaticSchema.
func (h *history) startCourse(static [][]byte, row int) {
	d := h.design
	clear(h.features)
	clear(h.channels)
	h.features[0] = chain.InterceptFeature * chain.FeatureUnit
	feature := 1
	for column, features := range h.tables.Static {
		for _, values := range features {
			h.features[feature] = values[static[column][row]]
			feature++
		}
	}
	h.time, h.eventTime = int(static[len(d.StaticIndexes)][row]), -1
	for channel := range h.channels {
		h.writeValues(channel)
	}
	h.writeTimes()
	h.features[d.offsets.firstStep] = convertFlag(true, 4)
}

func (h *history) writeTimes() {
	const timeHeight = 3 * chain.FeatureUnit
	d, o := h.design, &h.design.offsets
	writeHats(h.features[o.time:], d.timeKnots, h.time, timeHeight)
	writeHats(h.features[o.fineTime:], d.fineKnots, h.time, timeHeight)
	h.writeEarlyFeatures()
	if h.eventTime >= 0 {
		h.features[o.afterEvent] = convertFlag(true, 2)
		for index, age := range eventAges {
			h.features[o.eventAge+index] = convertFlag(h.time-h.eventTime >= age, 3)
		}
	}
}

// writeEarlyFeatures writes the products of Design.earlyFeatures and a ramp for each two earlyKnots, which is level
// before them and zero after them. So one weight can describe an early period of any length.
func (h *history) writeEarlyFeatures() {
	const rampHeight, maxProduct = 3 * chain.FeatureUnit / 2, 5 * chain.FeatureUnit / 2
	d := h.design
	products := h.features[d.offsets.early:]
	for knot, end := range d.earlyKnots[1:] {
		length := end - d.earlyKnots[knot]
		ramp := rampHeight * min(max(end-h.time, 0), length) / length
		for index, feature := range d.earlyFeatures {
			product := ramp * int(h.features[feature]) / chain.FeatureUnit
			products[knot*len(d.earlyFeatures)+index] = int16(min(max(product, -maxProduct), maxProduct))
		}
	}
}

// writeValues writes the features that change only when the channel is observed.
func (h *history) writeValues(channel int) {
	s, o := &h.channels[channel], &h.design.offsets
	shared, risk := h.features[o.shared+channel*sharedFeatureCount:], h.features[o.risk+channel*riskFeatureCount:]
	own := h.features[o.own+channel*ownFeatureCount:][:ownFeatureCount]
	shared[0], shared[1] = convertState(s.last*4/5), convertFlag(s.isSeen, 1)-chain.FeatureUnit/2
	risk[1], risk[2] = convertState(s.last*s.last>>stateBits*3/10), convertState(s.mean-s.last)
	own[ownLast], own[ownMean] = convertState(ownScale*s.last), convertState(ownScale*s.mean)
	own[ownVolatility] = convertState(ownScale * s.volatility * 3 / 2)
}

// recordCell writes the features of the step's cell in one column of StepSchema but the gap, and returns their range.
func (h *history) recordCell(column int, code byte) (start, end int) {
	d := h.design
	if column == EventColumn {
		h.features[d.offsets.event] = convertFlag(code == schema.EventCode, eventFeature)
		return d.offsets.event, d.offsets.event + 1
	}
	first, last := d.channelBounds[column], d.channelBounds[column+1]
	for channel := first; channel < last; channel++ {
		t, s := &h.tables.Channels[channel], &h.channels[channel]
		cell := h.features[d.offsets.cells+channel*cellFeatureCount:][:cellFeatureCount]
		cell[0], cell[1], cell[2] = 0, 0, convertState(int32(t.Missing))
		if int(code) < len(t.Scores) {
			score := int32(t.Scores[code])
			cell[0], cell[2] = convertState(score*int32(t.Scale)>>stateBits*7/10), convertState(int32(t.Observed))
			if s.isSeen {
				cell[1] = convertState((score - s.last) * int32(t.Scale) >> stateBits)
			}
		}
	}
	return d.offsets.cells + first*cellFeatureCount, d.offsets.cells + last*cellFeatureCount
}

// advanceStep takes the codes of the current step, whose gap is not missing.
func (h *history) advanceStep(codes []byte) {
	// Recency has a time constant of 6 units.
	const unitDecay = 867
	d, o := h.design, &h.design.offsets
	gap, decay := int(codes[d.GetGapColumn()])+1, int32(stateUnit)
	for range gap {
		decay = decay * unitDecay >> stateBits
	}
	for column := 1; column < d.GetGapColumn(); column++ {
		for channel := d.channelBounds[column]; channel < d.channelBounds[column+1]; channel++ {
			s, scores := &h.channels[channel], h.tables.Channels[channel].Scores
			s.rate = s.rate * 7 / 8
			if int(codes[column]) < len(scores) {
				s.observeScore(int32(scores[codes[column]]))
				h.writeValues(channel)
			} else if !s.isSeen {
				continue
			}
			s.recency, s.observedBits = s.recency*decay>>stateBits, s.observedBits<<gap
			own := h.features[o.own+channel*ownFeatureCount:][:ownFeatureCount]
			h.features[o.risk+channel*riskFeatureCount] = convertState(2 * s.rate)
			own[ownRecentLast] = convertState(ownScale * s.last * s.recency >> stateBits)
			own[ownRecency] = convertState(ownScale * s.recency)
			for index, mask := range &observedMasks {
				own[ownObservedBits+index] = convertFlag(s.observedBits&mask != 0, ownScale)
			}
		}
	}
	if codes[EventColumn] == schema.EventCode {
		h.eventTime = h.time
	}
	h.time += gap
	h.features[o.firstStep] = 0
	h.writeTimes()
}

func (s *channelState) observeScore(score int32) {
	if s.isSeen {
		s.volatility += (min(max(score-s.last, s.last-score), 2*stateUnit) - s.volatility) * 3 / 10
		s.mean += (score - s.mean) / 5
	} else {
		s.mean = score
	}
	s.last, s.recency, s.isSeen = score, stateUnit, true
	s.rate += stateUnit / 8
	s.observedBits |= 1
}

// isLastStep reports whether the course cannot continue after a step with the given event code.
func (h *history) isLastStep(event byte) bool {
	return h.time >= h.design.MaxTime || (h.design.IsSurvival() && event == schema.EventCode)
}
