package ledger

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
)

// maxPrefetchCount bounds the memory of a replica whose log is far ahead of its state.
const maxPrefetchCount = 256

// SigningKeys holds the members' keys in one revision of the directory.
type SigningKeys struct {
	Revision uint64
	GetKey   func(site string) ed25519.PublicKey
}

// Prefetcher decodes one replica's commands and verifies their signatures while they are being replicated.
// It changes no outcome: Apply uses a result only for the same bytes and the same keys, and otherwise
// does the work itself. Its methods must be called from one goroutine.
type Prefetcher struct {
	loadKeys func() SigningKeys
	start    func(task func())
	// queue is in log order.
	queue []*prefetchedCommand
}

type prefetchedCommand struct {
	encoded []byte
	// parsed is set before done is closed.
	parsed parsedCommand
	done   chan struct{}
}

// NewPrefetcher returns a Prefetcher whose tasks call loadKeys, which may return an old revision. start
// must run a task on another goroutine.
func NewPrefetcher(loadKeys func() SigningKeys, start func(task func())) *Prefetcher {
	return &Prefetcher{loadKeys: loadKeys, start: start}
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
	p.start(func() {
		defer close(command.done)
		command.parsed = parseCommand(encoded)
		if block, isBlock := command.parsed.value.(Block); isBlock && command.parsed.err == nil {
			// The earlier command is applied first, so it gets all cores first.
			if previous != nil {
				<-previous.done
			}
			keys := p.loadKeys()
			command.parsed.verification = &blockVerification{keys.Revision, verifyBlock(block, keys.GetKey)}
		}
	})
}

// Apply is the function Apply, with the results of Prefetch.
func (p *Prefetcher) Apply(store kv.ReadWriter, encoded []byte) *Result {
	index := slices.IndexFunc(p.queue, func(queued *prefetchedCommand) bool {
		return bytes.Equal(queued.encoded, encoded)
	})
	if index < 0 {
		return Apply(store, encoded)
	}
	command := p.queue[index]
	// The commands before it were never committed.
	p.queue = slices.Delete(p.queue, 0, index+1)
	<-command.done
	return applyParsedCommand(store, command.parsed, false)
}

// blockVerification is the result of verifyBlock for the keys of one revision of the directory.
type blockVerification struct {
	revision       uint64
	contentDigests []*digest.Digest
}

// getVerifiedContents returns the result of verifyBlock for the current keys. Every change of a key
// increments the revision, and no entry of a block changes a key.
func (tx *transaction) getVerifiedContents(block Block) []*digest.Digest {
	if tx.skipsSignatures {
		return make([]*digest.Digest, len(block))
	}
	if prefetched := tx.prefetched; prefetched != nil && prefetched.revision == GetRevision(tx) {
		return prefetched.contentDigests
	}
	return verifyBlock(block, func(site string) ed25519.PublicKey { return getSigningKey(tx, site) })
}
