package model

import "fmt"

const (
	maxNodeCount   = 8
	maxBranchCount = 4
	maxEntryCount  = 5 // For each branch, its first entry included.

	storageTier     = 0
	coordinatorTier = 1
)

// position identifies a log: the base of a branch and its first entries. Zero is the empty log.
type position uint8

func makePosition(branchIndex int, count uint8) position {
	return position(uint8(branchIndex)<<3 | count)
}
func (p position) getBranchIndex() int { return int(p >> 3) }
func (p position) getCount() uint8     { return uint8(p & 7) }

func (p position) String() string {
	if p == 0 {
		return "empty"
	}
	return fmt.Sprintf("%d.%d", p.getBranchIndex()+1, p.getCount())
}

// Bits of node.flags.
const (
	// isRecovered is in memory, so every restart clears it.
	isRecovered = 1 << iota
	// isBlank is on disk: the node has not recovered since its disk was empty.
	isBlank
	// isStale is a history variable: the disk lost a synced write, and the node has not recovered since.
	isStale
)

// Bits of node.answers.
const (
	// hasPromised marks a first-round answer of the node's current incarnation.
	hasPromised = 1 << iota
	// hasConfirmed marks a second-round answer. It outlasts a restart, as do the next three.
	hasConfirmed
	hadData
	wasRecovered
	wasIntact
	// isAdmitted marks a second-round answer of the node's current incarnation.
	isAdmitted
)

// node is a coordinator or a storage node. It includes each leader's record of the node, so that nodes permute.
type node struct {
	promise uint8
	end     position
	flags   uint8
	// voterBits has bit v set if the node votes in configuration v.
	voterBits uint8
	// voterChange is in a coordinator's profile: the last acknowledged change of the voters that it has recorded.
	voterChange position

	answers      [maxBranchCount]uint8
	syncedCounts [maxBranchCount]uint8
	// barrierCounts holds the first entry of each branch that was created after the node's restart.
	barrierCounts [maxBranchCount]uint8
}

const (
	phaseFirstRound = iota
	phaseSecondRound
	phaseLeading
)

// branch is one epoch: an epoch change, and then the log of its Raft group.
type branch struct {
	epoch, phase uint8
	// base is the highest answer during the epoch change, and then the adopted log.
	base  position
	count uint8
	// quorumCounts holds, for each tier, the entries that a majority of recovered voters has synced.
	quorumCounts [2]uint8
	// configurations holds the voter configuration after each entry. Element 0 is the applied one before the first.
	configurations [maxEntryCount + 1]uint8
	// isBaseAcknowledged is set only by the mutation count-earlier-epoch.
	isBaseAcknowledged bool
}

func (b *branch) getAppliedCount() uint8 { return b.quorumCounts[coordinatorTier] }

type state struct {
	nodes    [maxNodeCount]node
	branches [maxBranchCount]branch

	commandCount, changeCount, restartCount, powerCutCount uint8
}

// getLength returns the number of entries in the log at p.
func (s *state) getLength(p position) (length int) {
	for ; p != 0; p = s.branches[p.getBranchIndex()].base {
		length += int(p.getCount())
	}
	return length
}

func (s *state) getEpoch(p position) uint8 {
	if p == 0 {
		return 0
	}
	return s.branches[p.getBranchIndex()].epoch
}

// getRank orders logs by the epoch of their last entry, and then by length.
func (s *state) getRank(p position) int { return int(s.getEpoch(p))<<8 | s.getLength(p) }

func (s *state) isPrefix(prefix, log position) bool {
	for ; log != 0; log = s.branches[log.getBranchIndex()].base {
		if prefix != 0 && log.getBranchIndex() == prefix.getBranchIndex() {
			return prefix.getCount() <= log.getCount()
		}
	}
	return prefix == 0
}

// getParent returns p without its last entry.
func (s *state) getParent(p position) position {
	if p.getCount() > 1 {
		return p - 1
	}
	return s.branches[p.getBranchIndex()].base
}

func (s *state) getConfiguration(p position) uint8 {
	return s.branches[p.getBranchIndex()].configurations[p.getCount()]
}

// getPreviousConfiguration returns the configuration before the last change in the log at p, if there is one. It
// stops at a restore, which applies its own change.
func (s *state) getPreviousConfiguration(p position, isRestore func(branchIndex int) bool) uint8 {
	last := s.getConfiguration(p)
	for ; p != 0; p = s.getParent(p) {
		if s.getConfiguration(p) != last || p.getCount() == 1 && isRestore(p.getBranchIndex()) {
			return s.getConfiguration(p)
		}
	}
	return last
}

func (s *state) getEnd(branchIndex int) position {
	return makePosition(branchIndex, s.branches[branchIndex].count)
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>32) * 0x9e3779b97f4a7c15
	value = (value ^ value>>29) * 0xd6e8feb86659fd93
	return value ^ value>>32
}

func packBytes(bytes [4]uint8) uint64 {
	return uint64(bytes[0]) | uint64(bytes[1])<<8 | uint64(bytes[2])<<16 | uint64(bytes[3])<<24
}

// computeFingerprint is equal for states that differ by a permutation of the nodes of one tier.
func (m *model) computeFingerprint(s *state) uint64 {
	var sum uint64
	for index := range m.nodeCount {
		n := &s.nodes[index]
		low := packBytes([4]uint8{n.promise, uint8(n.end), n.flags, n.voterBits}) | packBytes(n.answers)<<32
		high := packBytes(n.syncedCounts) | packBytes(n.barrierCounts)<<32
		sum += mixBits(mixBits(mixBits(low+uint64(m.getTier(index)+1)<<62)+uint64(n.voterChange)) + high)
	}
	for index := range m.epochCount {
		b := &s.branches[index]
		packed := packBytes(
			[4]uint8{b.epoch<<2 | b.phase, uint8(b.base), b.count, b.quorumCounts[0]<<4 | b.quorumCounts[1]},
		)
		for _, configuration := range b.configurations {
			packed = packed<<3 | uint64(configuration)
		}
		if b.isBaseAcknowledged {
			packed |= 1 << 63
		}
		sum = mixBits(mixBits(sum) + packed)
	}
	return mixBits(mixBits(sum)+packBytes([4]uint8{s.commandCount, s.changeCount, s.restartCount, s.powerCutCount})) | 1
}
