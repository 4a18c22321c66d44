package audit

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// Release is a verified release with its frozen policy and its committed scores.
type Release struct {
	panel.State
	// Verdict has protocol.StatePending for a release that the trail does not decide.
	Verdict protocol.Verdict
}

func newPendingRelease(state panel.State) *Release {
	return &Release{state, protocol.Verdict{Sequence: state.Sequence, State: protocol.StatePending}}
}

// verifier checks consecutive events. It is unusable after an error.
type verifier struct {
	verifierState
	poolVerifier *pki.PoolVerifier
	checkpoint   *checkpoint
	visit        func(*Release)
	signatures   *signatureQueue
	// hasSignedPoolID reports that the last head names the pool ID.
	hasSignedPoolID bool
}

// runVerifier calls check with a verifier that starts from the checkpoint in checkpointDirectory, if any.
func runVerifier(
	poolVerifier *pki.PoolVerifier, checkpointDirectory string, visit func(*Release), check func(*verifier) error,
) (*Report, error) {
	opened, state, err := openCheckpoint(checkpointDirectory)
	if err != nil {
		return nil, err
	}
	if visit == nil {
		visit = func(*Release) {}
	}
	v := &verifier{state, poolVerifier, opened, visit, newSignatureQueue(), false}
	if err := errors.Join(check(v), opened.close()); err != nil {
		return nil, err
	}
	if err := v.checkTrailPoolID(); err != nil {
		return nil, err
	}
	report := v.finishReport()
	report.ResumedEventCount = state.EventCount
	return report, nil
}

// Verify checks a complete export against the pool's public key and summarizes it. It recomputes every
// budget, validator set, threshold, signature and verdict, and the pool's root hash.
//
// If visit is not nil, it receives each release at its verdict, and then the pending ones.
func Verify(export io.Reader, poolVerifier *pki.PoolVerifier, visit func(*Release)) (*Report, error) {
	return runVerifier(poolVerifier, "", visit, func(v *verifier) error { return v.checkFile(export) })
}

// VerifyParts is Verify for the parts in directory. It copies what it verifies to progress, and ends at
// an error of that writer.
//
// If checkpointDirectory is not empty, it only hashes the parts that an earlier call verified, and saves its
// state there after each further part. That state is trusted, so only the auditor may write to it.
func VerifyParts(
	directory, checkpointDirectory string, poolVerifier *pki.PoolVerifier, progress io.Writer,
) (*Report, error) {
	parts, err := listAuthenticParts(directory, poolVerifier)
	if err != nil {
		return nil, err
	}
	return runVerifier(poolVerifier.WithRetiredKeys(), checkpointDirectory, nil, func(v *verifier) error {
		if saved := v.checkpoint.savedParts; len(parts) < len(saved) {
			return fmt.Errorf("part %s is missing: the checkpoint has verified %d events",
				getPartName(parts[len(parts)-1].head.EventCount), saved[len(saved)-1].Head.EventCount)
		}
		for index, next := range parts {
			if err := v.checkPart(index, next, progress); err != nil {
				return fmt.Errorf("part %s: %w", filepath.Base(next.path), err)
			}
		}
		v.hasSignedPoolID = parts[len(parts)-1].hasPoolID
		return v.checkCurrentParts(parts, poolVerifier)
	})
}

func (v *verifier) checkPart(index int, next part, progress io.Writer) error {
	if saved := v.checkpoint.savedParts; index < len(saved) {
		if err := saved[index].checkUnchanged(next); err != nil || index < len(v.Parts) {
			return err
		}
	}
	verified, err := next.readFile(func(input io.Reader) error { return v.checkFile(io.TeeReader(input, progress)) })
	if err != nil {
		return err
	}
	// checkFile has read the header again, and accepts retired keys. Only the listed head is authenticated.
	if v.computeHead() != next.head {
		return errors.New("it was replaced during the verification")
	}
	verified.AttemptID = v.checkpoint.attemptID
	v.Parts = append(v.Parts, verified)
	return v.checkpoint.saveState(&v.verifierState)
}

// checkFile checks that the events of one file lead from the verifier's state to the file's signed head.
func (v *verifier) checkFile(input io.Reader) error {
	lines := newLineScanner(input)
	header, err := readHeader(lines, v.poolVerifier)
	if err != nil {
		return err
	}
	v.hasSignedPoolID = header.hasPoolID
	if header.firstIndex != v.EventCount {
		return fmt.Errorf("the file starts at event %d, not %d; pass the directory with all parts",
			header.firstIndex, v.EventCount)
	}
	v.checkpoint.startAttempt()
	err = v.checkLines(lines)
	// A failed read also truncates the last line, and is the better explanation.
	if err = cmp.Or(v.signatures.finishChecks(), lines.Err(), err); err != nil {
		return err
	}
	return cmp.Or(v.checkpoint.checkKeys(), compareHeads(v.computeHead(), header.head))
}

func (v *verifier) checkLines(lines *bufio.Scanner) error {
	chunks := readChunks(lines, v.EventCount)
	for events, parseError := range parallel.MapInOrder(chunks, runtime.GOMAXPROCS(0), parseChunk) {
		for _, event := range events {
			if err := v.checkEvent(event.Event); err != nil {
				return fmt.Errorf("event %d: %w", v.EventCount, err)
			}
			v.TrailHash = protocol.ExtendTrailHash(v.TrailHash, event.encoding)
			v.EventCount++
		}
		if parseError != nil {
			return fmt.Errorf("event %d: %w", v.EventCount, parseError)
		}
	}
	return nil
}

func (s *verifierState) computeHead() Head {
	return Head{
		EventCount: s.EventCount, TrailHash: s.TrailHash, Version: s.Pool.Version, RootHash: s.Pool.computeRoot(),
	}
}

func compareHeads(computed, signed Head) error {
	switch {
	case computed.EventCount != signed.EventCount:
		return fmt.Errorf("the export has %d events, but its signed head has %d; it was truncated or extended",
			computed.EventCount, signed.EventCount)
	case computed.TrailHash != signed.TrailHash:
		return errors.New("the events do not match the signed trail hash; the export was modified")
	case computed != signed:
		return fmt.Errorf(
			"the verdicts give pool version %d with root %s, but the exchange signed version %d with root %s",
			computed.Version,
			computed.RootHash,
			signed.Version,
			signed.RootHash,
		)
	}
	return nil
}
