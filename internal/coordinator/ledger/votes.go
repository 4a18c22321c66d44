package ledger

import (
	"encoding/binary"
	"strconv"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// A verdict changes the voting record of each of its validators, which would be most of the keys that a
// release writes. Since cluster version 3 it appends to a log instead, which is added to the records
// whenever it is full.
const (
	verdictsPerVotePage = 16
	maxVoteLogLength    = 128 * verdictsPerVotePage
)

var (
	votingRecords = newCollection[protocol.VotingRecord]("votes")
	// votePages is keyed by page number. A page holds votes, each of which is a byte of flags, the size of
	// the validator's name as a varint, and the name.
	votePages = newCollection[[]byte]("vote-page")
	// voteLogLength counts the verdicts in votePages.
	voteLogLength  = newSingleton[uint64]("vote-log-length")
	dissentRecords = newCollection[protocol.DissentRecord]("dissents")
	// dissents holds what dissentRecords has counted. It is keyed by validator, verdict and generator.
	dissents = newCollection[bool]("dissent")
)

// The flags of a vote.
const (
	flagPassing = 1 << iota
	flagAccepted
)

// voteTally holds the votes of one verdict, in the form of a page, and those that oppose it.
type voteTally struct {
	encoded  []byte
	dissents []dissent
}

type dissent struct {
	validator, key string
	isPassing      bool
}

func tallyVotes(state *panel.State, outcome protocol.ReleaseState) (votes voteTally) {
	for _, score := range state.Scores {
		isPassing := state.IsPassing(score)
		votes.encoded = appendVote(votes.encoded, score.Validator, isPassing, outcome)
		if isPassing != (outcome == protocol.StateAccepted) {
			key := makeDissentKey(score.Validator, isPassing, state.Manifest.GeneratorID)
			votes.dissents = append(votes.dissents, dissent{score.Validator, key, isPassing})
		}
	}
	return votes
}

// recordVotes counts the scores of a release that its panel accepted or rejected.
func (tx *transaction) recordVotes(state *panel.State, outcome protocol.ReleaseState, votes voteTally) {
	if !HasClusterVersion(tx, protocol.ClusterVersion3) {
		for _, score := range state.Scores {
			votingRecords.update(tx, score.Validator, func(record *protocol.VotingRecord) {
				record.AddScore(state.IsPassing(score), outcome)
			})
		}
		return
	}
	if HasClusterVersion(tx, protocol.ClusterVersion5) {
		tx.recordDissents(votes.dissents)
	}
	length := voteLogLength.get(tx)
	votePages.update(tx, encodeAscending(length/verdictsPerVotePage), func(page *[]byte) {
		*page = append(*page, votes.encoded...)
	})
	voteLogLength.set(tx, length+1)
	if length+1 == maxVoteLogLength {
		tx.compactVoteLog()
	}
}

// recordDissents counts the first score of each validator that opposes this outcome for the release's generator.
func (tx *transaction) recordDissents(opposed []dissent) {
	for _, vote := range opposed {
		if dissents.getEncoded(tx, vote.key) != nil {
			continue
		}
		dissents.set(tx, vote.key, true)
		dissentRecords.update(tx, vote.validator, func(record *protocol.DissentRecord) {
			if vote.isPassing {
				record.VouchedGeneratorCount++
			} else {
				record.VetoedGeneratorCount++
			}
		})
	}
}

func makeDissentKey(validator string, isPassing bool, generatorID digest.Digest) string {
	return validator + "/" + strconv.FormatBool(isPassing) + "/" + generatorID.String()
}

func appendVote(page []byte, validator string, isPassing bool, outcome protocol.ReleaseState) []byte {
	var flags byte
	if isPassing {
		flags |= flagPassing
	}
	if outcome == protocol.StateAccepted {
		flags |= flagAccepted
	}
	page = binary.AppendUvarint(append(page, flags), uint64(len(validator)))
	return append(page, validator...)
}

func (tx *transaction) compactVoteLog() {
	for validator, record := range loadRecentVoters(tx) {
		votingRecords.set(tx, validator, *record)
	}
	for number := range uint64(maxVoteLogLength / verdictsPerVotePage) {
		votePages.delete(tx, encodeAscending(number))
	}
	voteLogLength.set(tx, 0)
}

// loadRecentVoters returns the complete voting records of the validators that the log names.
func loadRecentVoters(store kv.Reader) map[string]*protocol.VotingRecord {
	records := map[string]*protocol.VotingRecord{}
	length := voteLogLength.get(store)
	for number := uint64(0); number*verdictsPerVotePage < length; number++ {
		page, _ := votePages.get(store, encodeAscending(number))
		for len(page) > 0 {
			flags := page[0]
			nameSize, varintSize := binary.Uvarint(page[1:])
			name := page[1+varintSize:][:nameSize]
			page = page[1+varintSize+len(name):]
			record := records[string(name)]
			if record == nil {
				stored, _ := votingRecords.get(store, string(name))
				record = &stored
				records[string(name)] = record
			}
			outcome := protocol.StateRejected
			if flags&flagAccepted != 0 {
				outcome = protocol.StateAccepted
			}
			record.AddScore(flags&flagPassing != 0, outcome)
		}
	}
	return records
}

// newVotingRecordReader returns a function that gives a validator's record in store.
func newVotingRecordReader(store kv.Reader) func(validator string) protocol.VotingRecord {
	recentVoters := loadRecentVoters(store)
	return func(validator string) protocol.VotingRecord {
		if record := recentVoters[validator]; record != nil {
			return *record
		}
		record, _ := votingRecords.get(store, validator)
		return record
	}
}
