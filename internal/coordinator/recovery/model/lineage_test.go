package model

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/slowtest"
)

// This file models restores to a new pool ID, which start at any time or never, beside the history that they adopt.
// An epoch change is one step, which the other model justifies, and needs only a majority of the archives.

const (
	maxLineageCount = 3
	maxArchiveCount = 4
)

type lineageMutation int

const (
	keepsEveryRule lineageMutation = iota
	// ignoreLaterEpochs lets the order of the lineages decide.
	ignoreLaterEpochs
	confirmEveryRestore
	confirmBeforeAcknowledgment
	giveUpUnseenLineages
)

type lineageModel struct {
	archiveCount, restoreCount, epochCount uint8
	mutation                               lineageMutation
}

// archiveEnd is the lineage and the epoch of an archive's last entry.
type archiveEnd struct{ lineage, epoch uint8 }

func (e archiveEnd) isAfter(other archiveEnd) bool {
	return e.lineage > other.lineage || e.lineage == other.lineage && e.epoch > other.epoch
}

// lineage is the founding history, or that of a restore. Each set of archives or epochs is a bit mask.
type lineage struct {
	voterBits, leaderEpoch uint8
	baseLineage            uint8
	// lastEpochs is protocol.RestoreRecord.LastEpochs.
	lastEpochs           [maxLineageCount]uint8
	isFencing, hasLapsed bool
	// laterEpochBits is a history variable: the epochs that began after the restore.
	laterEpochBits uint8
	hasServed      bool
}

type lineageState struct {
	promises              [maxArchiveCount]uint8
	ends                  [maxArchiveCount]archiveEnd
	lineages              [maxLineageCount]lineage
	lineageCount          uint8
	epochBits, servedBits uint8
	hasLoss               bool
}

type lineageVisitor func(next lineageState, format string, arguments ...any)

func listBits(mask uint8) (indexes []int) {
	for ; mask != 0; mask &= mask - 1 {
		indexes = append(indexes, bits.TrailingZeros8(mask))
	}
	return indexes
}

func isMajorityOf(mask, voterBits uint8) bool {
	return 2*bits.OnesCount8(mask&voterBits) > bits.OnesCount8(voterBits)
}

// visitRestores adopts the newest log of the archives in mask.
func (m lineageModel) visitRestores(s lineageState, mask uint8, visit lineageVisitor) {
	restored := lineage{voterBits: mask}
	for _, index := range listBits(mask) {
		restored.baseLineage = max(restored.baseLineage, s.ends[index].lineage)
	}
	restored.lastEpochs = s.lineages[restored.baseLineage].lastEpochs
	for _, index := range listBits(mask) {
		end := s.ends[index]
		restored.lastEpochs[end.lineage] = max(restored.lastEpochs[end.lineage], end.epoch)
	}
	previous := s.lineages[restored.baseLineage].voterBits
	restored.isFencing = bits.OnesCount8(previous&mask) > (bits.OnesCount8(previous)-1)/2+(bits.OnesCount8(mask)-1)/2
	s.lineages[s.lineageCount] = restored
	s.lineageCount++
	visit(s, "restore %d gets the archives %v", s.lineageCount-1, listBits(mask))
}

func (m lineageModel) visitEpochChanges(s lineageState, number, mask uint8, visit lineageVisitor) {
	own := &s.lineages[number]
	minEpoch, isUsed, hasLaterEpoch := own.leaderEpoch+1, number == 0, false
	for _, index := range listBits(mask) {
		end := s.ends[index]
		if end.lineage > number {
			return // The candidate tries to copy that log.
		}
		minEpoch = max(minEpoch, s.promises[index]+1)
		isUsed, hasLaterEpoch = isUsed || end.lineage == number, hasLaterEpoch || !m.isGivenUp(*own, end)
	}
	if !isUsed && hasLaterEpoch {
		own.hasLapsed = true
		visit(s, "restore %d lapses", number)
		return
	}
	// Nonces order the epochs of candidates that have not heard of each other.
	for epoch := minEpoch; epoch <= m.epochCount; epoch++ {
		if s.epochBits>>epoch&1 != 0 {
			continue
		}
		next := s
		next.lineages[number].leaderEpoch, next.epochBits = epoch, s.epochBits|1<<epoch
		for _, index := range listBits(mask) {
			next.promises[index] = epoch
		}
		for other := uint8(1); other < s.lineageCount; other++ {
			next.lineages[other].laterEpochBits |= 1 << epoch
		}
		visit(next, "lineage %d begins epoch %d with the archives %v", number, epoch, listBits(mask))
	}
}

// isGivenUp is recovery.IsGivenUp.
func (m lineageModel) isGivenUp(restored lineage, end archiveEnd) bool {
	return end.epoch <= restored.lastEpochs[end.lineage] || m.mutation == ignoreLaterEpochs
}

func (m lineageModel) visitSync(s lineageState, number uint8, index int, visit lineageVisitor) {
	own, previous := &s.lineages[number], s.ends[index]
	next := archiveEnd{number, own.leaderEpoch}
	if next.epoch == 0 || s.promises[index] > next.epoch || !next.isAfter(previous) {
		return
	}
	if previous.lineage != number {
		if !m.isGivenUp(*own, previous) && (m.mutation != confirmBeforeAcknowledgment || !own.isFencing) {
			return
		}
		s.hasLoss = (s.servedBits&own.laterEpochBits)>>previous.epoch&1 != 0
	}
	s.promises[index], s.ends[index] = next.epoch, next
	var holderBits uint8
	for holder, end := range s.ends {
		if end == next {
			holderBits |= 1 << holder
		}
	}
	if isMajorityOf(holderBits, own.voterBits) {
		own.hasServed, s.servedBits = true, s.servedBits|1<<next.epoch
		for earlier := range number {
			if (own.isFencing || m.mutation == confirmEveryRestore) &&
				(earlier == own.baseLineage || m.mutation == giveUpUnseenLineages) {
				own.lastEpochs[earlier] = m.epochCount
			}
		}
	}
	visit(s, "archive %d syncs epoch %d of lineage %d", index, next.epoch, number)
}

func (m lineageModel) visitSuccessors(s lineageState, visit lineageVisitor) {
	for mask := uint8(1); mask < 1<<m.archiveCount && s.lineageCount <= m.restoreCount; mask++ {
		m.visitRestores(s, mask, visit)
	}
	for number, current := range s.lineages[:s.lineageCount] {
		for mask := uint8(1); mask < 1<<m.archiveCount && !current.hasLapsed; mask++ {
			if mask&^current.voterBits == 0 && isMajorityOf(mask, current.voterBits) {
				m.visitEpochChanges(s, uint8(number), mask, visit)
			}
		}
		for index := 0; index < int(m.archiveCount) && !current.hasLapsed; index++ {
			m.visitSync(s, uint8(number), index, visit)
		}
	}
}

// searchBreadthFirst looks for an archive that discards an epoch which began after the restore, and has served.
func (m lineageModel) searchBreadthFirst() (outcome result) {
	initial := lineageState{lineageCount: 1, epochBits: 1 << 1, servedBits: 1 << 1}
	initial.lineages[0] = lineage{voterBits: 1<<m.archiveCount - 1, leaderEpoch: 1, hasServed: true}
	for index := range m.archiveCount {
		initial.promises[index], initial.ends[index] = 1, archiveEnd{0, 1}
	}
	states, parentIndexes := []lineageState{initial}, map[lineageState]int{initial: 0}
	for index := 0; index < len(states); index++ {
		current := states[index]
		if current.lineages[m.restoreCount].hasServed {
			outcome.servingCount++
		}
		if current.hasLoss {
			outcome.violation = "a restore replaces a history that has served after it"
			for ; current != initial; current = states[parentIndexes[current]] {
				var text string
				m.visitSuccessors(
					states[parentIndexes[current]],
					func(next lineageState, format string, arguments ...any) {
						if next == current {
							text = fmt.Sprintf(format, arguments...)
						}
					},
				)
				outcome.trace = slices.Insert(outcome.trace, 0, text)
			}
			break
		}
		m.visitSuccessors(current, func(next lineageState, _ string, _ ...any) {
			if _, isKnown := parentIndexes[next]; !isKnown {
				states, parentIndexes[next] = append(states, next), index
			}
		})
	}
	outcome.stateCount = len(states)
	return outcome
}

func TestLineageModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, selected := range []struct {
		name string
		lineageModel
	}{
		{"safe/late-restore", lineageModel{3, 1, 5, keepsEveryRule}},
		{"safe/large-late-restore", lineageModel{4, 1, 4, keepsEveryRule}},
		{"safe/large-two-restores", lineageModel{3, 2, 4, keepsEveryRule}},
		{"mutant/restore-never-lapses", lineageModel{3, 1, 3, ignoreLaterEpochs}},
		{"mutant/confirm-every-restore", lineageModel{3, 1, 3, confirmEveryRestore}},
		{"mutant/confirm-before-acknowledgment", lineageModel{3, 1, 4, confirmBeforeAcknowledgment}},
		{"mutant/give-up-unseen-lineages", lineageModel{3, 2, 3, giveUpUnseenLineages}},
	} {
		if !*checksAll && strings.HasPrefix(selected.name, "safe/large") {
			continue
		}
		t.Run(selected.name, func(t *testing.T) {
			outcome := selected.searchBreadthFirst()
			trace := strings.Join(outcome.trace, "\n")
			require.Equal(t, selected.mutation != keepsEveryRule, outcome.violation != "", trace)
			require.True(t, outcome.violation != "" || outcome.servingCount > 0)
			t.Logf("%d states, %d of them serving\n%s", outcome.stateCount, outcome.servingCount, trace)
		})
	}
}
