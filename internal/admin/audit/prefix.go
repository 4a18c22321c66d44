package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// ConfirmPrefix checks that the export at newerPath, a file or a directory, begins with the trail of
// older. That authenticates an export whose own signature is from a retired key, which a thief may hold.
func ConfirmPrefix(older Head, newerPath string, poolVerifier *pki.PoolVerifier) error {
	parts, err := listExportFiles(newerPath, poolVerifier)
	if err != nil {
		return err
	}
	if !parts[len(parts)-1].hasPoolID && poolVerifier.GetFoundingPoolID() == "" {
		return errUnknownPoolID
	}
	var computed Head
	isPrefix := false
	hashEvents := func(input io.Reader) error {
		lines := newLineScanner(input)
		lines.Scan() // listExportFiles has read the header.
		chunks := readChunks(lines, computed.EventCount)
		for events, parseError := range parallel.MapInOrder(chunks, runtime.GOMAXPROCS(0), parseChunk) {
			for _, event := range events {
				computed.TrailHash = protocol.ExtendTrailHash(computed.TrailHash, event.encoding)
				computed.EventCount++
				isPrefix = isPrefix ||
					(computed.EventCount == older.EventCount && computed.TrailHash == older.TrailHash)
			}
			if parseError != nil {
				return fmt.Errorf("event %d: %w", computed.EventCount, parseError)
			}
		}
		return lines.Err()
	}
	for _, next := range parts {
		if _, err := next.readFile(hashEvents); err != nil {
			return err
		}
	}
	if computed.TrailHash != parts[len(parts)-1].head.TrailHash {
		return errors.New("its events do not match its signed trail hash; it was modified or truncated")
	}
	if !isPrefix {
		return fmt.Errorf("it does not begin with the %d events of the older export", older.EventCount)
	}
	return nil
}

func listExportFiles(path string, poolVerifier *pki.PoolVerifier) ([]part, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return listAuthenticParts(path, poolVerifier)
	}
	only, err := readPart(path, poolVerifier)
	return []part{only}, err
}

// listAuthenticParts requires a key that is not retired of the last part only. Its trail hash covers the others.
func listAuthenticParts(directory string, poolVerifier *pki.PoolVerifier) ([]part, error) {
	parts, err := listParts(directory, poolVerifier.WithRetiredKeys())
	if err != nil {
		return nil, err
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("part %s is missing; create it with 'cirrus audit export --dir'", getPartName(0))
	}
	parts[len(parts)-1], err = readPart(parts[len(parts)-1].path, poolVerifier)
	return parts, err
}
