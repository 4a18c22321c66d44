package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/slowtest"
)

const testDocument = `{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
	{name: age, type: integer, min: 0, max: 110}, {name: label, type: category, values: ["0", "1"]}]}`

const scanDocument = `{name: scans, kind: scan, one_row_per_patient: true, label: label, columns: [
	{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: ["0", "1"]}]}`

const testRowCount = 200

func newJob(t *testing.T) *Job { return newSizedJob(t, 5) }

func newSizedJob(t *testing.T, publisherCount byte) *Job {
	job := &Job{
		Schemas:        []string{testDocument},
		ColluderCount:  1,
		Limits:         Limits{MemoryLimit: 1 << 30},
		CacheDirectory: t.TempDir(),
	}
	for index := range publisherCount {
		generator := aggregate.Generator{
			ID:          digest.Digest{index},
			Epsilon:     1,
			FileDigests: []digest.Digest{{index}},
			RowCount:    testRowCount,
		}
		job.Publishers = append(
			job.Publishers,
			aggregate.Publisher{Site: fmt.Sprint("site-", index), Generators: []aggregate.Generator{generator}},
		)
	}
	return job
}

// newFileReader returns files whose rows are seeded by the first byte of their digest, which it appends to requests.
func newFileReader(document string, requests *[]byte) FileReader {
	var mutex sync.Mutex
	return func(_ context.Context, fileDigest digest.Digest, consume func([]byte) error) error {
		mutex.Lock()
		defer mutex.Unlock()
		*requests = append(*requests, fileDigest[0])
		rows := batch.New(schema.MustParse(document), testRowCount)
		random := rand.New(rand.NewPCG(uint64(fileDigest[0]), 0))
		for _, codes := range rows.Columns {
			for index := range codes {
				codes[index] = byte(random.IntN(2))
			}
		}
		return consume(batchfile.Encode(rows))
	}
}

// runJob returns the first byte of each digest that the child requested.
func runJob(t *testing.T, job *Job) (*aggregate.Result, []byte) {
	var requests []byte
	result, err := Run(t.Context(), job, newFileReader(job.Schemas[0], &requests))
	require.NoError(t, err)
	_, err = kind.LoadModel(schema.MustParse(job.Schemas[0]), result.Model)
	require.NoError(t, err)
	return result, requests
}

func TestRefitReadsOnlyNewAndDamagedSources(t *testing.T) {
	slowtest.SkipIfShort(t)
	for kind, document := range map[string]string{"table": testDocument, "scan": scanDocument} {
		t.Run(kind, func(t *testing.T) {
			job := newJob(t)
			job.Schemas[0] = document
			first, requests := runJob(t, job)
			require.Len(t, requests, 5)
			require.Len(t, first.Deviations, 5)
			require.Equal(t, kind == "table", len(first.ShiftBounds) > 0)

			paths, err := filepath.Glob(filepath.Join(job.CacheDirectory, "*"))
			require.NoError(t, err)
			damaged, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			damaged[len(damaged)/2] ^= 1
			require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
			second, requests := runJob(t, job)
			require.Len(t, requests, 1)
			require.Equal(t, first, second, "the cache does not change the model")

			job.Publishers[0].Generators[0].FileDigests = []digest.Digest{{9}}
			_, requests = runJob(t, job)
			require.Equal(t, []byte{9}, requests)
			entries, err := os.ReadDir(job.CacheDirectory)
			require.NoError(t, err)
			require.Len(t, entries, 5, "the replaced entry is removed")
		})
	}
}

func TestPanicEndsOnlyTheChild(t *testing.T) {
	job := newJob(t)
	job.Publishers = make([]aggregate.Publisher, len(job.Publishers)) // No plan has a publisher without generators.
	_, err := Run(t.Context(), job, nil)
	require.ErrorContains(t, err, "panic: ")
}

func TestMemoryLimitEndsTheChild(t *testing.T) {
	job := newJob(t)
	job.MemoryLimit = 64 << 20
	_, err := Run(t.Context(), job, func(_ context.Context, _ digest.Digest, consume func([]byte) error) error {
		return consume(make([]byte, 256<<20))
	})
	require.ErrorContains(t, err, "more than 64 MiB")
}

func TestFailedReadEndsTheFit(t *testing.T) {
	expected := errors.New("too few shards")
	_, err := Run(
		t.Context(),
		newJob(t),
		func(context.Context, digest.Digest, func([]byte) error) error { return expected },
	)
	require.ErrorIs(t, err, expected)
}

func TestDelegatedVotesGiveTheSameModelDespiteFailedAndPausedPeers(t *testing.T) {
	expected, _ := runJob(t, newSizedJob(t, minDelegatedGeneratorCount))
	job := newSizedJob(t, minDelegatedGeneratorCount)
	var ownRequests, peerRequests []byte
	// This node's first chunk ends only after every peer has had its first.
	var firstCalls sync.WaitGroup
	finishFirstCall := sync.OnceFunc(firstCalls.Done)
	firstCalls.Add(3)
	peers := []Peer{
		func(ctx context.Context, request protocol.VoteRequest) (protocol.CachedVotes, error) {
			defer finishFirstCall()
			if len(peerRequests) > 0 {
				return nil, errors.New("stopped")
			}
			return ComputeVotes(ctx, request, t.TempDir(), job.Limits, newFileReader(testDocument, &peerRequests))
		},
		func(ctx context.Context, request protocol.VoteRequest) (protocol.CachedVotes, error) {
			defer firstCalls.Done()
			request.FitVersion++
			return ComputeVotes(ctx, request, t.TempDir(), job.Limits, nil)
		},
		func(ctx context.Context, _ protocol.VoteRequest) (protocol.CachedVotes, error) {
			firstCalls.Done()
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}
	readFile := newFileReader(testDocument, &ownRequests)
	FillCache(t.Context(), job, func(ctx context.Context, fileDigest digest.Digest, consume func([]byte) error) error {
		firstCalls.Wait()
		return readFile(ctx, fileDigest, consume)
	}, peers)
	require.Len(t, peerRequests, minDelegatedGeneratorCount/(1+len(peers)))
	// The failed chunks are too few to divide again.
	FillCache(t.Context(), job, nil, []Peer{nil})
	actual, remainingRequests := runJob(t, job)
	require.Len(t, slices.Concat(ownRequests, peerRequests, remainingRequests), minDelegatedGeneratorCount)
	require.Equal(t, expected, actual)
}
