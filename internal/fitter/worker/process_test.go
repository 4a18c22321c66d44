package worker

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/batchfile"
	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/schema"
)

const testDocument = `{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
	{name: age, type: integer, min: 0, max: 110}, {name: label, type: category, values: ["0", "1"]}]}`

var testSchema = schema.MustParse(testDocument)

func newJob() *Job {
	return &Job{Schema: testDocument, ColluderCount: 1, MemoryLimit: 1 << 30, Publishers: [][]digest.Digest{{{1}}, {{2}}, {{3}}}}
}

func readBatch(_ context.Context, _ digest.Digest, consume func([]byte) error) error {
	return consume(batchfile.Encode(batch.New(testSchema, 100)))
}

func TestRunReturnsAModel(t *testing.T) {
	result, err := Run(t.Context(), newJob(), readBatch)
	require.NoError(t, err)
	_, err = consensus.Load(testSchema, result.Model)
	require.NoError(t, err)
}

func TestPanicEndsOnlyTheChild(t *testing.T) {
	job := newJob()
	job.Publishers[0] = nil // No plan has a publisher without batches.
	_, err := Run(t.Context(), job, readBatch)
	require.ErrorContains(t, err, "panic: runtime error")
}

func TestMemoryLimitEndsTheChild(t *testing.T) {
	job := newJob()
	job.MemoryLimit = 64 << 20
	_, err := Run(t.Context(), job, func(_ context.Context, _ digest.Digest, consume func([]byte) error) error {
		return consume(make([]byte, 256<<20))
	})
	require.ErrorContains(t, err, "more than 64 MiB")
}

func TestFailedReadEndsTheFit(t *testing.T) {
	expected := errors.New("too few shards")
	_, err := Run(t.Context(), newJob(), func(context.Context, digest.Digest, func([]byte) error) error { return expected })
	require.ErrorIs(t, err, expected)
}
