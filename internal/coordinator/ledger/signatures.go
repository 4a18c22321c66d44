package ledger

import (
	"crypto/ed25519"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// verifications memoizes a pure function of a statement, a signature and a key, so it cannot make
// replicas differ. The constructor fails only for a size that is not positive.
var verifications, _ = lru.New[digest.Digest, func() error](1 << 15)

// prefetchedBlocks is keyed by the encoded command, so it cannot make replicas differ either.
var prefetchedBlocks, _ = lru.New[string, prefetchedBlock](64)

type prefetchedBlock struct {
	header  envelope
	decoded decodedCommand
}

// takeDecodedCommand is decodeCommand, unless PrefetchSignatures has done that on another core.
func takeDecodedCommand(encoded []byte) (envelope, decodedCommand, error) {
	key := string(encoded)
	prefetched, isPrefetched := prefetchedBlocks.Peek(key)
	if isPrefetched && prefetchedBlocks.Remove(key) {
		return prefetched.header, prefetched.decoded, nil
	}
	return decodeCommand(encoded)
}

// findVerification returns the function that verifies statement once, and whether it is new.
func findVerification[T protocol.Statement](
	statement protocol.Signed[T],
	key ed25519.PublicKey,
) (verify func() error, isNew bool) {
	verify = sync.OnceValue(func() error { return statement.VerifySignature(key) })
	known, isKnown, _ := verifications.PeekOrAdd(digest.Sum(codec.Marshal([]any{statement, key})), verify)
	if isKnown {
		return known, false
	}
	return verify, true
}

// PrefetchSignatures verifies the signatures of a block on all cores. A replica calls it when the
// block enters its log, so that Apply finds the results. store and getKey may be older than the block:
// that only leaves more work to Apply.
func PrefetchSignatures(store kv.Reader, getKey func(site string) ed25519.PublicKey, command []byte) {
	header, decoded, err := decodeCommand(command)
	block, isBlock := decoded.value.(Block)
	if err != nil || !isBlock {
		return
	}
	prefetchedBlocks.Add(string(command), prefetchedBlock{header, decoded})
	var tasks []func() error
	addTask := func(verify func() error, isNew bool) {
		if isNew {
			tasks = append(tasks, verify)
		}
	}
	for _, entry := range block {
		if registration := entry.Registration; registration != nil {
			addTask(findVerification(registration.Manifest, getKey(registration.Manifest.Statement.Site)))
		} else if entry.Scores != nil {
			submission := findSubmission(store, entry.Scores.Sequence)
			if submission == nil {
				continue
			}
			for _, score := range entry.Scores.Scores {
				addTask(findVerification(submission.RestoreScore(score), getKey(score.Validator)))
			}
		}
	}
	runVerifications(tasks)
}

// runVerifications leaves each result with its function.
func runVerifications(tasks []func() error) {
	// Waking a core costs about as much as one verification.
	const tasksPerWorker = 8
	chunks := slices.Collect(slices.Chunk(tasks, tasksPerWorker))
	parallel.RunTasks(len(chunks), func(index int) {
		for _, verify := range chunks[index] {
			_ = verify()
		}
	})
}

func getSigningKey(store kv.Reader, site string) ed25519.PublicKey {
	member, _ := members.getShared(store, site)
	return member.SigningKey
}

// verifySignatures checks each statement against the registered keys of the site that getSigner names.
func verifySignatures[T protocol.Statement](
	tx *transaction,
	getSigner func(T) string,
	statements ...protocol.Signed[T],
) error {
	if tx.skipsSignatures {
		return nil
	}
	var all, missing []func() error
	for _, statement := range statements {
		verify, isNew := findVerification(statement, getSigningKey(tx, getSigner(statement.Statement)))
		all = append(all, verify)
		if isNew {
			missing = append(missing, verify)
		}
	}
	runVerifications(missing)
	for index, statement := range statements {
		if err := all[index](); err != nil && !hasRetiredSignature(tx, getSigner(statement.Statement), statement) {
			return err
		}
	}
	return nil
}

// hasRetiredSignature exists because a node may hold a statement from before its signer's key was replaced.
func hasRetiredSignature[T protocol.Statement](store kv.Reader, site string, statement protocol.Signed[T]) bool {
	keys, _ := retiredKeys.get(store, site)
	for _, key := range keys {
		if statement.VerifySignature(key) == nil {
			return true
		}
	}
	return false
}

func getPublisher(manifest protocol.Manifest) string { return manifest.Site }

func getValidator(score protocol.Score) string { return score.Validator }
