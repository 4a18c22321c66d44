package ledger

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

const (
	// maxPrefetchCount bounds the memory of a replica whose log is far ahead of its state.
	maxPrefetchCount = 256
	// entriesPerTask amortizes the waking of a core.
	entriesPerTask = 64
)

// SigningKeys holds the members' keys in one revision of the directory.
type SigningKeys struct {
	Revision uint64
	// FirstRevision is zero, or an earlier revision since which no key has changed.
	FirstRevision uint64
	GetKey        func(site string) ed25519.PublicKey
}

// coversRevision reports whether the directory had these keys at revision.
func (k SigningKeys) coversRevision(revision uint64) bool {
	return cmp.Or(k.FirstRevision, k.Revision) <= revision && revision <= k.Revision
}

// PrefetchConfig holds the environment of a Prefetcher's tasks.
type PrefetchConfig struct {
	// LoadKeys may return an old revision.
	LoadKeys func() SigningKeys
	// OpenState returns a reader that loads keys into the cache of the replica's store. It must be safe for
	// concurrent use, and each of its reads may show another state.
	OpenState func() kv.Reader
	// Start must run task on another goroutine.
	Start func(task func())
}

// Prefetcher does the work of one replica's commands that needs no order, while they are being replicated: it decodes
// them, verifies signatures, adds scores to panels and looks up keys. It also keeps the pending panels
// decoded. It changes no outcome: Apply uses a result only for the same inputs, and otherwise does the work itself.
// Its methods must be called from one goroutine.
type Prefetcher struct {
	config PrefetchConfig
	memory *blockMemory
	// expectedPanels holds what the prepared blocks will make of pending panels, if they are all applied.
	expectedPanels panelCache
	// stateHash is that of the state to which memory belongs.
	stateHash uint64
	// queue is in log order.
	queue []*prefetchedCommand
}

type prefetchedCommand struct {
	encoded []byte
	// parsed is set before done is closed.
	parsed parsedCommand
	done   chan struct{}
}

// NewPrefetcher returns a Prefetcher without commands.
func NewPrefetcher(config PrefetchConfig) *Prefetcher {
	return &Prefetcher{config: config, memory: newBlockMemory()}
}

// Prefetch starts the work on a command that has entered the log. It does not block.
func (p *Prefetcher) Prefetch(encoded []byte) {
	var previous *prefetchedCommand
	if len(p.queue) > 0 {
		previous = p.queue[len(p.queue)-1]
	}
	if len(p.queue) == maxPrefetchCount {
		p.queue = slices.Delete(p.queue, 0, 1)
	}
	command := &prefetchedCommand{encoded: encoded, done: make(chan struct{})}
	p.queue = append(p.queue, command)
	p.config.Start(func() {
		defer close(command.done)
		command.parsed = parseCommand(encoded)
		if block, isBlock := command.parsed.value.(Block); isBlock && command.parsed.err == nil {
			// The earlier command is applied first, so it gets all cores first.
			if previous != nil {
				<-previous.done
			}
			command.parsed.prepared = p.prepareBlock(block)
		}
	})
}

// Apply is the function Apply, with the results of Prefetch.
func (p *Prefetcher) Apply(store kv.ReadWriter, encoded []byte) *Result {
	command := p.takeCommand(encoded)
	if GetStateHash(store) != p.stateHash {
		p.memory.clearSummaries() // A copy has replaced the state.
	}
	if _, isBlock := command.value.(Block); isBlock {
		command.memory = p.memory
	}
	result, changes := runCommand(store, command, false)
	commitChanges(store, changes)
	p.stateHash = GetStateHash(store)
	p.memory.panels.deletePanels(result.Decided)
	p.expectedPanels.deletePanels(result.Decided)
	if command.memory == nil {
		p.memory.invalidateSummaries(result, changes)
	} else if result.Err != nil {
		p.memory.clearSummaries() // The writes of the block were discarded.
	}
	return result
}

// WaitForPrefetch returns once Apply would not wait for the work that Prefetch has started on encoded.
func (p *Prefetcher) WaitForPrefetch(encoded []byte) {
	if index := p.findCommand(encoded); index >= 0 {
		<-p.queue[index].done
	}
}

func (p *Prefetcher) findCommand(encoded []byte) int {
	return slices.IndexFunc(p.queue, func(queued *prefetchedCommand) bool {
		return bytes.Equal(queued.encoded, encoded)
	})
}

func (p *Prefetcher) takeCommand(encoded []byte) parsedCommand {
	index := p.findCommand(encoded)
	if index < 0 {
		return parseCommand(encoded)
	}
	command := p.queue[index]
	// The commands before it were never committed.
	p.queue = slices.Delete(p.queue, 0, index+1)
	<-command.done
	return command.parsed
}

// preparedEntry holds what is known of a BlockEntry before it is applied. The zero value knows nothing.
type preparedEntry struct {
	// verifiedContent is nil, or the content digest for which every signature of the entry is valid with the keys of
	// revision. The first revision is 1.
	verifiedContent *digest.Digest
	revision        uint64
	encodedScores   [][]byte
	// validators begins the order of the panel with submission and policy, which are immutable.
	validators []string
	submission *protocol.Submission
	policy     *protocol.Policy
	// scoreUpdate takes every signature for valid.
	scoreUpdate *scoreUpdate
}

// listValidators is state.ListValidators.
func (e *preparedEntry) listValidators(state *panel.State, count int) []string {
	if e.submission == state.Submission && e.policy == state.Policy && count <= len(e.validators) {
		return e.validators[:count]
	}
	return state.ListValidators(count)
}

func (p *Prefetcher) prepareBlock(block Block) []preparedEntry {
	prepared := make([]preparedEntry, len(block))
	verifyBlock(block, p.config.LoadKeys(), prepared, parallel.RunTasks)
	// This comes last, because more of the earlier blocks have been applied by now.
	store := p.config.OpenState()
	parallel.RunTasks((len(block)+entriesPerTask-1)/entriesPerTask, func(taskIndex int) {
		for index := taskIndex * entriesPerTask; index < min(len(block), (taskIndex+1)*entriesPerTask); index++ {
			if entry := block[index]; entry.Registration != nil {
				loadRegistrationKeys(store, entry.Registration)
			} else if entry.Scores != nil {
				p.prepareScores(store, entry.Scores, &prepared[index])
			}
		}
	})
	return prepared
}

// loadRegistrationKeys reads the records that are specific to a registration. Most are absent, and Pebble is slowest
// to report that.
func loadRegistrationKeys(store kv.Reader, registration *RegisterRelease) {
	manifest := &registration.Manifest.Statement
	members.getShared(store, manifest.Site)
	accounts.getShared(store, manifest.Site)
	getArtifact(store, manifest.Site, manifest.GeneratorID)
	releasesByID.selectGroup(manifest.Site).getEncoded(store, manifest.ReleaseID)
	releasesByContent.getEncoded(store, makeContentKey(manifest.ContentDigest))
	abortedAttempts.getEncoded(store, string(registration.Layout.AttemptID[:]))
	layoutlog.HasLayout(store, registration.Layout.FileDigest)
	if registration.Layout.IsStripe() {
		unregisteredFiles.getEncoded(store, string(registration.Layout.FileDigest[:]))
	}
}

func (p *Prefetcher) prepareScores(store kv.Reader, set *RecordScores, prepared *preparedEntry) {
	prepared.encodedScores = encodeScores(set.Scores)
	decoded := p.memory.panels.findPanel(set.Sequence)
	if decoded == nil {
		return
	}
	if expected := p.expectedPanels.findPanel(set.Sequence); expected != nil &&
		len(expected.state.Scores) > len(decoded.state.Scores) {
		decoded = expected
	}
	state := &decoded.state
	prepared.submission, prepared.policy = state.Submission, state.Policy
	prepared.validators = state.ListValidators(max(state.InvitedCount, set.InvitedCount))
	skipSignature := func(protocol.Signed[protocol.Score]) error { return nil }
	update, err := computeScoreUpdate(decoded, (*protocol.ScoreSet)(set), prepared, skipSignature)
	if err != nil {
		return
	}
	if prepared.scoreUpdate = update; update.outcome == protocol.StatePending {
		p.expectedPanels.addPanel(update.next)
		return
	}
	accounts.getShared(store, state.Manifest.Site)
	viewPublishers.selectGroup(state.Manifest.Table).getEncoded(store, state.Manifest.Site)
	for _, vote := range update.votes.dissents {
		dissents.getEncoded(store, vote.key)
		dissentRecords.getEncoded(store, vote.validator)
	}
}

// getPreparedEntries returns what is valid for the current keys. Every change of a key increments the revision, and
// no entry of a block changes a key.
func (tx *transaction) getPreparedEntries(block Block) []preparedEntry {
	entries := tx.preparedEntries
	if entries == nil {
		entries = make([]preparedEntry, len(block))
	}
	if !tx.skipsSignatures {
		getKey := func(site string) ed25519.PublicKey { return getSigningKey(tx, site) }
		verifyBlock(block, SigningKeys{GetRevision(tx), getKeyRevision(tx), getKey}, entries, parallel.RunTasks)
	}
	return entries
}
