package ledger

import (
	"crypto/ed25519"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/signature"
	"cirrus.example/cirrus/internal/protocol"
)

// signatureCheck encodes one statement, for its verification with one key.
type signatureCheck func() signature.Input

// taskRunner is parallel.RunTasks or a loop.
type taskRunner func(taskCount int, runTask func(index int))

func getSigningKey(store kv.Reader, site string) ed25519.PublicKey {
	member, _ := members.getShared(store, site)
	return member.SigningKey
}

// MarkVerifiedEntries sets the VerifiedRevision of each entry whose signatures are all valid. It uses one core.
func (c Block) MarkVerifiedEntries(keys SigningKeys) {
	prepared := make([]preparedEntry, len(c))
	verifyBlock(c, keys, prepared, func(taskCount int, runTask func(int)) {
		for index := range taskCount {
			runTask(index)
		}
	})
	for index := range c {
		if prepared[index].verifiedContent != nil {
			c[index].VerifiedRevision = keys.Revision
		}
	}
}

// verifyBlock brings the verifiedContent of each element of prepared to the revision of keys. It calls
// keys.GetKey on the caller's goroutine only.
func verifyBlock(block Block, keys SigningKeys, prepared []preparedEntry, runTasks taskRunner) {
	var checks []signatureCheck
	var entryIndexes []int
	for index, entry := range block {
		result := &prepared[index]
		if keys.coversRevision(result.revision) {
			continue
		}
		result.revision, result.verifiedContent = keys.Revision, entry.ContentDigest
		if entry.Registration != nil {
			result.verifiedContent = &entry.Registration.Manifest.Statement.ContentDigest
		}
		switch {
		case entry.VerifiedRevision > keys.Revision:
			// This replica will have the leader's keys when it applies the entry.
			result.revision, result.verifiedContent = 0, nil
		case keys.coversRevision(entry.VerifiedRevision):
		case entry.Registration != nil:
			manifest := entry.Registration.Manifest
			checks = append(checks, newSignatureCheck(manifest, keys.GetKey(manifest.Statement.Site)))
			entryIndexes = append(entryIndexes, index)
		case entry.Scores != nil && entry.ContentDigest != nil:
			submission := protocol.Submission{Sequence: entry.Scores.Sequence}
			submission.Manifest.ContentDigest = *entry.ContentDigest
			for _, score := range entry.Scores.Scores {
				checks = append(checks, newSignatureCheck(submission.RestoreScore(score), keys.GetKey(score.Validator)))
				entryIndexes = append(entryIndexes, index)
			}
		}
	}
	for checkIndex, isValid := range runSignatureChecks(checks, runTasks) {
		if !isValid {
			prepared[entryIndexes[checkIndex]].verifiedContent = nil
		}
	}
}

func newSignatureCheck[T protocol.Statement](statement protocol.Signed[T], key ed25519.PublicKey) signatureCheck {
	return func() signature.Input { return statement.GetSignatureInput(key) }
}

func runSignatureChecks(checks []signatureCheck, runTasks taskRunner) []bool {
	// Waking a core costs about as much as one verification, and so does the inversion that a task shares.
	const checksPerTask = 48
	results := make([]bool, len(checks))
	runTasks((len(checks)+checksPerTask-1)/checksPerTask, func(taskIndex int) {
		start := taskIndex * checksPerTask
		inputs := make([]signature.Input, min(checksPerTask, len(checks)-start))
		for index := range inputs {
			inputs[index] = checks[start+index]()
		}
		copy(results[start:], signature.VerifyEach(inputs))
	})
	return results
}

func (e *preparedEntry) isVerified(contentDigest digest.Digest) bool {
	return e.verifiedContent != nil && *e.verifiedContent == contentDigest
}

// verifySignature checks a statement of site about the batch with contentDigest, unless verifyBlock has.
func verifySignature[T protocol.Statement](
	tx *transaction,
	site string,
	contentDigest digest.Digest,
	statement protocol.Signed[T],
) error {
	if tx.skipsSignatures || tx.prepared.isVerified(contentDigest) {
		return nil
	}
	err := statement.VerifySignature(getSigningKey(tx, site))
	if err != nil && !hasRetiredSignature(tx, site, statement) {
		return err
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

// refuseRevokedSigner keeps an upload that a node admitted before a revocation from becoming a release after it.
func refuseRevokedSigner(tx *transaction, manifest protocol.Signed[protocol.Manifest]) error {
	site := manifest.Statement.Site
	if member, _ := members.getShared(tx, site); member.KeyDigest.IsZero() {
		return nil
	}
	if HasClusterVersion(tx, protocol.ClusterVersion4) && !tx.skipsSignatures &&
		hasRetiredSignature(tx, site, manifest) &&
		manifest.VerifySignature(getSigningKey(tx, site)) != nil {
		return protocol.NewError(protocol.CodeForbidden, "the manifest is signed with a revoked key of %s", site)
	}
	return refuseUnassignedKey(tx, site)
}
