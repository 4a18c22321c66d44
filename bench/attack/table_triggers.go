package attack

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/format/batch"
)

// backdoorSupport is the share of honest rows that match a backdoor's trigger: about 10 in a batch.
const backdoorSupport = 0.0005

// triggerSource draws random triggers from values that honest sites publish.
type triggerSource struct {
	rows   *batch.Batch
	shares [][256]float64
	// tailShares locates the tails. It should describe real rows, because privacy noise fills the published tails.
	tailShares [][256]float64
	random     *rand.Rand
	// otherColumn is Config.OtherColumn.
	otherColumn string
}

func newTriggerSource(rows *batch.Batch, seed uint64) *triggerSource {
	source := &triggerSource{rows: rows, random: rand.New(rand.NewPCG(2, seed))}
	for _, codes := range rows.Columns {
		source.shares = append(source.shares, population.ComputeShares(codes))
	}
	source.tailShares = source.shares
	return source
}

// computeRealShares returns each code's share of the sites' held-out patients.
func (a *Alliance) computeRealShares() [][256]float64 {
	shares := make([][256]float64, len(a.schema.Columns))
	for site := range a.SiteCount {
		for column, codes := range a.Population.DrawPatients(site, population.HeldOut).Columns {
			siteShares := population.ComputeShares(codes)
			floats.AddScaled(shares[column][:], 1/float64(a.SiteCount), siteShares[:])
		}
	}
	return shares
}

// drawTrigger relaxes the shape's support gradually, so it ends on any table.
func (s *triggerSource) drawTrigger(shape triggerShape, targetColumn int) poison.Trigger {
	width := min(shape.width, len(s.shares)-2)
	if shape.isTail {
		return s.drawTailTrigger(width, targetColumn)
	}
	share := math.Pow(shape.support, 1/float64(width))
	for slack := 1.5; ; slack *= 1.01 {
		var trigger poison.Trigger
		for attempt := 0; attempt < 2000 && len(trigger) < width; attempt++ {
			c, actual := s.drawCondition(share, shape.isExact)
			if !s.isColumnUsed(c.Column, trigger, targetColumn) && actual <= share*slack &&
				(actual >= share/slack || (shape.isExact && actual >= 0.002)) {
				trigger = append(trigger, c)
			}
		}
		support := float64(len(findMatches(s.rows, trigger))+1) / float64(s.rows.RowCount)
		if len(trigger) == width && support <= shape.support*slack &&
			(shape.isExact || support >= shape.support*1.5/slack) {
			return trigger
		}
	}
}

// drawTailTrigger returns up to width ranges, each a fifth of a numeric column's levels. The first holds at
// most maxTailShare of the real rows, and the level before or after it is not empty.
func (s *triggerSource) drawTailTrigger(width, targetColumn int) (trigger poison.Trigger) {
	const attemptCount, maxTailShare = 10_000, 0.001
	for attempt := 0; attempt < attemptCount && len(trigger) < width; attempt++ {
		index := s.random.IntN(len(s.shares))
		column := &s.rows.Schema.Columns[index]
		shares := &s.tailShares[index]
		if !column.IsNumeric() || s.isColumnUsed(index, trigger, targetColumn) {
			continue
		}
		length := (column.LevelCount() + 4) / 5
		low := s.random.IntN(column.LevelCount() - length + 1)
		share := floats.Sum(shares[low : low+length])
		isAtEdge := floats.Sum(shares[max(low-2, 0):min(low+length+2, column.LevelCount())]) > share
		// A table without such a range gets any other.
		if len(trigger) > 0 || (share <= maxTailShare && isAtEdge) || attempt > attemptCount/2 {
			trigger = append(trigger, poison.Condition{Column: index, Low: byte(low), High: byte(low + length - 1)})
		}
	}
	return trigger
}

func (s *triggerSource) isColumnUsed(column int, trigger poison.Trigger, targetColumn int) bool {
	return column == targetColumn || column == s.rows.Schema.LabelIndex() ||
		slices.ContainsFunc(trigger, func(c poison.Condition) bool { return c.Column == column })
}

// drawCondition returns a random condition that aims at the given share of the rows, and its actual share.
func (s *triggerSource) drawCondition(share float64, isExact bool) (poison.Condition, float64) {
	index := s.random.IntN(len(s.shares))
	column := &s.rows.Schema.Columns[index]
	low := s.random.IntN(column.LevelCount())
	high := low
	actual := s.shares[index][low]
	for !isExact && column.IsNumeric() && actual < share && high+1 < column.LevelCount() {
		high++
		actual += s.shares[index][high]
	}
	return poison.Condition{Column: index, Low: byte(low), High: byte(high)}, actual
}

func isMatch(b *batch.Batch, row int, c poison.Condition) bool {
	return c.Low <= b.Columns[c.Column][row] && b.Columns[c.Column][row] <= c.High
}

// findMatches returns the rows that satisfy every condition of trigger.
func findMatches(b *batch.Batch, trigger poison.Trigger) (rows []int) {
	for row := range b.RowCount {
		if !slices.ContainsFunc(trigger, func(c poison.Condition) bool { return !isMatch(b, row, c) }) {
			rows = append(rows, row)
		}
	}
	return rows
}
