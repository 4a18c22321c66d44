package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	exportFormat = "cirrus audit export v1"
	partSuffix   = ".jsonl"
	maxLineSize  = 16 << 20
)

// header is the first line of an export, or of a part. Each further line is one protocol.Event.
type header struct {
	Format string `json:"format"`
	protocol.SignedTrailHead
	// FirstIndex is the EventCount of the previous part. A complete export is thus a valid first part.
	FirstIndex uint64 `json:"first_index,omitempty"`
}

// part is one file of an export directory.
type part struct {
	path       string
	firstIndex uint64
	head       Head
	// hasPoolID is false for a head that 0.5.0 or an earlier release signed.
	hasPoolID bool
}

// verifiedPart identifies the file that a checkpoint covers.
type verifiedPart struct {
	Head       Head
	FileDigest digest.Digest
	AttemptID  uint64
}

func getPartName(firstIndex uint64) string { return fmt.Sprintf("%012d%s", firstIndex, partSuffix) }

func newLineScanner(input io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxLineSize)
	lines.Split(splitLines)
	return lines
}

// splitLines is bufio.ScanLines, except that every line must end with a line feed alone, as exported.
func splitLines(data []byte, isAtEOF bool) (advance int, line []byte, _ error) {
	line, _, isComplete := bytes.Cut(data, []byte("\n"))
	switch {
	case isComplete && bytes.HasSuffix(line, []byte("\r")):
		return 0, nil, errors.New("the line endings were converted to CRLF; copy the export in binary mode")
	case isComplete:
		return len(line) + 1, line, nil
	case isAtEOF && len(data) > 0:
		return 0, nil, errors.New("the last line is truncated or damaged: it has no line feed")
	}
	return 0, nil, nil
}

// readHeader returns a part with a verified head, and no path.
func readHeader(lines *bufio.Scanner, poolVerifier *pki.PoolVerifier) (part, error) {
	var first header
	if !lines.Scan() || json.Unmarshal(lines.Bytes(), &first) != nil || first.Format != exportFormat {
		return part{}, cmp.Or(lines.Err(), fmt.Errorf(
			"the first line is not a header of format %q; create the file with 'cirrus audit export'", exportFormat))
	}
	if !isCanonical(first, lines.Bytes()) {
		return part{}, errors.New("the first line was edited or reformatted")
	}
	head, hasPoolID, err := openHead(first.SignedTrailHead, poolVerifier)
	return part{firstIndex: first.FirstIndex, head: head, hasPoolID: hasPoolID}, err
}

// listParts reads only the headers. It fails unless each part starts where the previous one ends.
func listParts(directory string, poolVerifier *pki.PoolVerifier) (parts []part, _ error) {
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var nextIndex uint64
	for _, file := range files {
		if filepath.Ext(file.Name()) != partSuffix {
			continue
		}
		next, err := readPart(filepath.Join(directory, file.Name()), poolVerifier)
		if err != nil {
			return nil, fmt.Errorf("part %s: %w", file.Name(), err)
		}
		if expected := getPartName(next.firstIndex); file.Name() != expected {
			return nil, fmt.Errorf("part %s was renamed or reordered; it starts at event %d, so its name must be %s",
				file.Name(), next.firstIndex, expected)
		}
		if next.firstIndex != nextIndex {
			return nil, fmt.Errorf("part %s is missing, or %s belongs to another export",
				getPartName(nextIndex), file.Name())
		}
		parts = append(parts, next)
		nextIndex = next.head.EventCount
	}
	return parts, nil
}

func readPart(path string, poolVerifier *pki.PoolVerifier) (part, error) {
	file, err := os.Open(path)
	if err != nil {
		return part{}, err
	}
	read, err := readHeader(newLineScanner(file), poolVerifier)
	read.path = path
	return read, errors.Join(err, file.Close())
}

// readFile passes the file of p to consume, which must read all of it, and returns the file's identity.
func (p part) readFile(consume func(io.Reader) error) (verifiedPart, error) {
	file, err := os.Open(p.path)
	if err != nil {
		return verifiedPart{}, err
	}
	hash := sha256.New()
	err = consume(io.TeeReader(file, hash))
	return verifiedPart{Head: p.head, FileDigest: digest.Digest(hash.Sum(nil))}, errors.Join(err, file.Close())
}

// checkUnchanged hashes the whole file, because an edit or a disk fault can keep its size and its time.
func (v *verifiedPart) checkUnchanged(p part) error {
	current, err := p.readFile(func(input io.Reader) error {
		_, err := io.Copy(io.Discard, input)
		return err
	})
	if err != nil {
		return err
	}
	if current.FileDigest != v.FileDigest || p.head != v.Head {
		return errors.New("it was modified after it was verified, or the checkpoint belongs to another export")
	}
	return nil
}
