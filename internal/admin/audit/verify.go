package audit

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const maxLineSize = 16 << 20

// Release is a verified release with its frozen policy and its committed scores.
type Release struct {
	panel.State
	// Verdict has protocol.StatePending for a release that the trail does not decide.
	Verdict protocol.Verdict
}

// Verify checks an export against the pool's public key and summarizes it. It recomputes every
// budget, roster, threshold, signature and verdict, and the pool's root hash.
//
// If visit is not nil, it receives each release at its verdict, and then the pending ones.
func Verify(export io.Reader, poolVerifier note.Verifier, visit func(*Release)) (*Report, error) {
	lines := bufio.NewScanner(export)
	lines.Buffer(nil, maxLineSize)
	var first header
	if !lines.Scan() || json.Unmarshal(lines.Bytes(), &first) != nil || first.Format != exportFormat {
		return nil, cmp.Or(lines.Err(), fmt.Errorf("the first line is not a header of format %q; create the file with 'cirrus audit export'", exportFormat))
	}
	signed, err := OpenHead(first.SignedTrailHead, poolVerifier)
	if err != nil {
		return nil, err
	}
	v := newVerifier(visit)
	computed, err := v.checkLines(lines)
	if err = cmp.Or(v.signatures.finishChecks(), err, compareHeads(computed, signed)); err != nil {
		return nil, err
	}
	return v.finishReport(poolVerifier.Name(), signed), nil
}

func (v *verifier) checkLines(lines *bufio.Scanner) (head Head, err error) {
	for events, parseError := range parallel.MapInOrder(readChunks(lines), runtime.GOMAXPROCS(0), parseChunk) {
		for _, event := range events {
			if err := v.checkEvent(event.Event); err != nil {
				return head, fmt.Errorf("event %d: %w", head.EventCount, err)
			}
			head.TrailHash = protocol.ExtendTrailHash(head.TrailHash, event.encoding)
			head.EventCount++
		}
		if parseError != nil {
			return head, fmt.Errorf("event %d: %w", head.EventCount, parseError)
		}
	}
	head.Version, head.RootHash = v.pool.version, v.pool.computeRoot()
	return head, lines.Err()
}

func compareHeads(computed, signed Head) error {
	switch {
	case computed.EventCount != signed.EventCount:
		return fmt.Errorf("the export has %d events, but its signed head has %d; it was truncated or extended", computed.EventCount, signed.EventCount)
	case computed.TrailHash != signed.TrailHash:
		return errors.New("the events do not match the signed trail hash; the export was modified")
	case computed != signed:
		return fmt.Errorf("the verdicts give pool version %d with root %s, but the exchange signed version %d with root %s",
			computed.Version, computed.RootHash, signed.Version, signed.RootHash)
	}
	return nil
}
