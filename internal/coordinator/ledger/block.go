package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// keysPerEntry is about the number of keys that a BlockEntry reads or writes, beyond those that all share.
const keysPerEntry = 10

// Block applies, in order, what the storage nodes submitted during one tick. Each entry has the effect
// and the outcome that it would have as a command of its own, so a refused one affects no other.
type Block []BlockEntry

// BlockEntry holds Registration or Scores.
type BlockEntry struct {
	// Node names the storage node that submitted the entry.
	Node         string           `cbor:"1,keyasint"`
	Registration *RegisterRelease `cbor:"2,keyasint,omitempty"`
	Scores       *RecordScores    `cbor:"3,keyasint,omitempty"`
	// ContentDigest may repeat that of the release of Scores. A replica can then verify them before it has
	// applied the registration. A wrong value only costs time.
	ContentDigest *digest.Digest `cbor:"4,keyasint,omitempty" since:"3"`
	// VerifiedRevision is that of the directory with whose keys the leader has verified every signature of the entry.
	// While the ledger has those keys (below cluster version 6, that revision), no replica repeats the work.
	VerifiedRevision uint64 `cbor:"5,keyasint,omitempty" since:"5"`
}

// BlockResult is the outcome of a BlockEntry.
type BlockResult struct {
	Err error
	// Release is set for a registration.
	Release *protocol.Release
	// Panel is set if the entry left its release pending.
	Panel *panel.State
	// IsRepeat reports that an earlier registration created Release.
	IsRepeat bool
}

// blockRecords holds what most entries of a Block read.
type blockRecords struct {
	version protocol.ClusterVersion
	// trailHead is stored after the last entry.
	trailHead TrailHead
	// targetNames is the result of listSortedTargetNames, which the end of a migration does not change.
	targetNames []string
}

// findBlockRecords returns nil unless store is the transaction of a Block.
func findBlockRecords(store kv.Reader) *blockRecords {
	if tx, isCommand := store.(*transaction); isCommand {
		return tx.block
	}
	return nil
}

func (c Block) apply(tx *transaction) ([]BlockResult, error) {
	leader := tx.actor
	firstHead := trailHead.get(tx)
	tx.block = &blockRecords{GetClusterVersion(tx), firstHead, listSortedTargetNames(tx)}
	c.restoreRepeatedLayouts()
	results := make([]BlockResult, len(c))
	preparedEntries := tx.getPreparedEntries(c)
	for index, entry := range c {
		tx.prepared = preparedEntries[index]
		node := protocol.Peer{Name: entry.Node, Role: protocol.RoleStorage}
		switch err := Authorize(tx, node); {
		case err != nil:
			results[index].Err = err
		case entry.Registration != nil:
			tx.actor = node
			results[index] = tx.applyRegistration(entry.Registration)
		case entry.Scores != nil:
			tx.actor = leader
			results[index] = tx.applyScores(entry.Scores)
		}
	}
	if tx.block.trailHead != firstHead {
		trailHead.set(tx, tx.block.trailHead)
	}
	return results, nil
}

// applyEntry refuses only the entry that needs a sealed record. Its reads of old records precede its writes.
func applyEntry[Value any](tx *transaction, entry Command[Value]) (value Value, err error) {
	if failure := catchReadFailure(func() { value, err = entry.apply(tx) }); failure != nil {
		return value, failure
	}
	return value, err
}

func (tx *transaction) applyRegistration(registration *RegisterRelease) BlockResult {
	eventCount := tx.block.trailHead.EventCount
	release, err := applyEntry(tx, registration)
	if err != nil {
		return BlockResult{Err: err}
	}
	return BlockResult{
		Release: &release, Panel: tx.findPanel(release.Sequence, release.State),
		IsRepeat: tx.block.trailHead.EventCount == eventCount,
	}
}

func (tx *transaction) applyScores(scores *RecordScores) BlockResult {
	state, err := applyEntry(tx, scores)
	if err != nil {
		return BlockResult{Err: err}
	}
	return BlockResult{Panel: tx.findPanel(scores.Sequence, state)}
}

// findPanel returns nil unless state is pending.
func (tx *transaction) findPanel(sequence uint64, state protocol.ReleaseState) *panel.State {
	if state != protocol.StatePending {
		return nil
	}
	if saved := tx.result.Panels; len(saved) > 0 && saved[len(saved)-1].Sequence == sequence {
		return new(saved[len(saved)-1])
	}
	loaded, _ := GetPanel(tx, sequence)
	return &loaded
}
