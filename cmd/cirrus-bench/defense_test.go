package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/slowtest"
)

// writeLabFiles changes to a new directory with schema.json and pool/N/batch.parquet for three sites.
func writeLabFiles(t *testing.T) (lastBatch *batch.Batch) {
	t.Chdir(t.TempDir())
	document := strings.Replace(simulator.LabSchema().Document(),
		`"patient_id":"patient_id","max_rows_per_patient":2`, `"one_row_per_patient":true`, 1)
	require.NoError(t, os.WriteFile("schema.json", []byte(document), 0o600))
	for site := range 3 {
		lastBatch = batch.New(schema.MustParse(document), 4000)
		for column, codes := range simulator.Simulate(simulator.LabSchema(), 1, site, lastBatch.RowCount).Columns {
			copy(lastBatch.Columns[column], codes)
		}
		directory := fmt.Sprint("pool/", site)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "batch.parquet"), batchfile.Encode(lastBatch), 0o600))
	}
	return lastBatch
}

func executeCommandLine(line string) (*bytes.Buffer, error) {
	var output bytes.Buffer
	rootCommand := newRootCommand()
	rootCommand.SetOut(&output)
	rootCommand.SetArgs(strings.Fields(line))
	return &output, rootCommand.Execute()
}

func TestScreenPrintsOneVerdictPerFile(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	poisoned := writeLabFiles(t)
	poison.AddBackdoor(poisoned, 0.02, 1)
	require.NoError(t, os.WriteFile("poisoned.parquet", batchfile.Encode(poisoned), 0o600))
	require.NoError(t, os.WriteFile("truncated.parquet", batchfile.Encode(poisoned)[:1000], 0o600))

	output, err := executeCommandLine("screen --schema schema.json --held-out pool/0/batch.parquet --epsilon 1 " +
		"poisoned.parquet truncated.parquet pool/1/batch.parquet")
	require.NoError(t, err)
	var results [3]screenResult
	decoder := json.NewDecoder(output)
	for index := range results {
		require.NoError(t, decoder.Decode(&results[index]))
		require.Equal(t, index == 2, results[index].Pass, results[index])
	}
	// The reason names the check with the largest excess. That of label_pair, whose floor is 6, is nearly as large.
	require.Contains(t, results[0].Reason, "value_pair: Two exact values occur together")
	require.Greater(t, results[0].Statistics["label_pair"], 60.0)
	require.Contains(t, results[1].Reason, "malformed")
}

func TestConsensusWritesTheRequestedRows(t *testing.T) {
	slowtest.SkipIfShort(t)
	tableSchema := writeLabFiles(t).Schema
	const line = "consensus --schema schema.json --input pool --rows 1234 --output new/view.parquet --colluders "
	_, err := executeCommandLine(line + "2")
	require.ErrorIs(t, err, aggregate.ErrTooFewPublishers)
	_, err = executeCommandLine(line + "1")
	require.NoError(t, err)
	view, err := readUploadableBatch(tableSchema, "new/view.parquet")
	require.NoError(t, err)
	require.Equal(t, 1234, view.RowCount)
}

func TestGenerateLeavesTheBatchesOfOneGenerator(t *testing.T) {
	slowtest.SkipIfShort(t)
	writeLabFiles(t)
	for _, batchCount := range []string{"3", "1"} {
		_, err := executeCommandLine(
			"generate --schema schema.json --input pool/0/batch.parquet --epsilon 1 --rows 10 --output out --batches " + batchCount,
		)
		require.NoError(t, err)
	}
	files, err := os.ReadDir("out")
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestWriteVotersPairsEachPublisherWithItsOwnDeviation(t *testing.T) {
	rows := []*batch.Batch{batch.New(simulator.ScanSchema(), 10)}
	result := &aggregate.Result{Deviations: []protocol.GeneratorDeviation{{Site: "1", Score: 3}, {Site: "0", Score: 1}}}
	path := filepath.Join(t.TempDir(), "voters.json")
	require.NoError(t, writeVoters(path, [][]*batch.Batch{rows, rows}, result))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var voters []struct{ Deviation float64 }
	require.NoError(t, json.Unmarshal(content, &voters))
	require.Equal(t, []struct{ Deviation float64 }{{1}, {3}}, voters)
}
