package poolbackup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// idleTimeout exceeds the time for which a node waits for one shard, or writes one file.
	idleTimeout = 20 * time.Second
	// avoidancePeriod is how long a node gets no call after it has failed one, while others have not.
	avoidancePeriod = time.Minute
	retryInterval   = 200 * time.Millisecond
	// refreshInterval bounds the requests for the directory while calls fail.
	refreshInterval = 5 * time.Second
)

// nodeSet spreads calls over the storage nodes. It is safe for concurrent use.
type nodeSet struct {
	operator *rpc.Client

	mutex        sync.Mutex
	nodes        []protocol.Node
	refreshTime  time.Time
	callCount    int
	failureTimes map[string]time.Time
}

func newNodeSet(ctx context.Context, operator *rpc.Client) (*nodeSet, error) {
	set := &nodeSet{operator: operator, failureTimes: map[string]time.Time{}}
	return set, set.refreshNodes(ctx)
}

func (s *nodeSet) refreshNodes(ctx context.Context) error {
	s.mutex.Lock()
	isDue := time.Since(s.refreshTime) > refreshInterval
	if isDue {
		s.refreshTime = time.Now()
	}
	s.mutex.Unlock()
	if !isDue {
		return nil
	}
	directory, err := s.operator.GetDirectory(ctx, 0)
	if err != nil {
		return err
	}
	if len(directory.GetTargetNodes()) == 0 {
		return errors.New("the exchange has no storage node")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodes = directory.GetTargetNodes()
	return nil
}

func (s *nodeSet) listNodes() []protocol.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nodes
}

// selectNode takes turns among the nodes that have not failed lately, or else returns the one that failed first.
func (s *nodeSet) selectNode() protocol.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range s.nodes {
		s.callCount++
		if node := s.nodes[s.callCount%len(s.nodes)]; time.Since(s.failureTimes[node.Name]) > avoidancePeriod {
			return node
		}
	}
	return slices.MinFunc(s.nodes, func(first, second protocol.Node) int {
		return s.failureTimes[first.Name].Compare(s.failureTimes[second.Name])
	})
}

// callAnyNode repeats call until it succeeds, or has failed for rpc.RetryTimeout and once for each node.
func (s *nodeSet) callAnyNode(ctx context.Context, call func(ctx context.Context, address string) error) error {
	var deadline time.Time
	for failureCount := 1; ; failureCount++ {
		node := s.selectNode()
		callContext, cancel := idle.WithTimeout(ctx, idleTimeout)
		err := call(callContext, node.Address)
		cancel()
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		s.mutex.Lock()
		s.failureTimes[node.Name] = time.Now()
		s.mutex.Unlock()
		if failureCount == 1 {
			deadline = time.Now().Add(rpc.RetryTimeout)
		}
		isExhausted := failureCount >= len(s.listNodes()) && time.Now().After(deadline)
		if isExhausted || protocol.GetCode(err) == protocol.CodeForbidden || rpc.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		_ = s.refreshNodes(ctx) // The known nodes may still answer.
	}
}

// downloadFiles appends one verified record for each of files to buffer, and passes it to visit.
func (s *nodeSet) downloadFiles(
	ctx context.Context, files []listedFile, buffer *[]byte, visit func(filerecord.Record),
) error {
	missing := map[digest.Digest]listedFile{}
	for _, file := range files {
		missing[file.digest] = file
	}
	var abandonedTiles []listedFile
	keepRecord := func(file listedFile, record filerecord.Record) bool {
		if record.Kind == filerecord.KindAbandoned && file.isCatalogTile() {
			abandonedTiles = append(abandonedTiles, file)
			return false
		}
		visit(record)
		return true
	}
	err := s.callAnyNode(ctx, func(ctx context.Context, address string) error {
		// The order of the stream is about that of the shards on the disks.
		var list []byte
		for _, file := range files {
			if _, isMissing := missing[file.digest]; isMissing {
				list = append(list, file.digest[:]...)
			}
		}
		// A body of unknown length gets a connection of its own, with TCP's window and without a second reader.
		body := io.MultiReader(bytes.NewReader(list))
		response, err := s.operator.Send(ctx, http.MethodPost, address, protocol.ExportFilesRoute.Path, nil, body)
		if err != nil {
			return err
		}
		err = receiveRecords(idle.NewReader(ctx, response.Body), missing, buffer, keepRecord)
		return errors.Join(err, response.Body.Close())
	})
	if err != nil {
		return err
	}
	for _, file := range abandonedTiles {
		record, err := s.rebuildTile(ctx, file)
		if err != nil {
			return err
		}
		*buffer = append(record.AppendTo(*buffer), record.Content...)
		visit(record)
	}
	return nil
}

// rebuildTile takes an abandoned tile from a catalog. No backup could be restored without it.
func (s *nodeSet) rebuildTile(ctx context.Context, file listedFile) (record filerecord.Record, _ error) {
	if file.tile.Kind == protocol.TileLayouts {
		return record, fmt.Errorf("the %s was abandoned; repeat the command once the leader has rebuilt it, which "+
			"takes seconds if a storage node has its catalog", file.describe())
	}
	err := s.callAnyNode(ctx, func(ctx context.Context, address string) error {
		content, err := rpc.Call(ctx, s.operator, address, protocol.GetRebuiltTile, *file.tile)
		if err != nil {
			return fmt.Errorf("rebuild the abandoned %s: %w", file.describe(), err)
		}
		record = filerecord.New(filerecord.KindPlain, file.digest, file.size, content)
		return record.Verify()
	})
	return record, err
}

// receiveRecords deletes each received file from missing, and appends it to buffer if keepRecord. It fails unless no
// file remains.
func receiveRecords(
	input io.Reader, missing map[digest.Digest]listedFile, buffer *[]byte,
	keepRecord func(listedFile, filerecord.Record) bool,
) (failure error) {
	for {
		header, err := filerecord.ReadHeader(input)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		*buffer = slices.Grow(*buffer, filerecord.HeaderSize+int(header.ContentSize))
		extended := header.AppendTo(*buffer)
		record := filerecord.Record{Header: header, Content: extended[len(extended):][:header.ContentSize]}
		if _, err := io.ReadFull(input, record.Content); err != nil {
			return err
		}
		if header.Kind == filerecord.KindFailure {
			err = errors.New(string(record.Content))
		} else if header.Kind != filerecord.KindAbandoned {
			err = record.Verify()
		}
		if file, isMissing := missing[header.FileDigest]; isMissing && err != nil {
			failure = fmt.Errorf("the %s is unreadable; start the storage nodes that are down, or run "+
				"'cirrus alliance restore-files', and abandon only the files that stay lost: %w", file.describe(), err)
		} else if isMissing {
			delete(missing, header.FileDigest)
			if keepRecord(file, record) {
				*buffer = extended[:len(extended)+len(record.Content)]
			}
		}
	}
	for file := range maps.Values(missing) {
		if failure == nil {
			failure = fmt.Errorf("the response lacks the %s", file.describe())
		}
	}
	return failure
}
