package worker

import (
	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/batchfile"
	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/schema"
)

// maxSourceBytes bounds the rows of a fit. Above it, every batch is truncated equally.
const maxSourceBytes = 512 << 20

// Job describes one fit.
type Job struct {
	// Schema is the table's canonical document.
	Schema        string
	ColluderCount int
	// Publishers holds the files of each publisher.
	Publishers [][]digest.Digest
	// MemoryLimit is in bytes.
	MemoryLimit int64
}

// Result is the outcome of a fit.
type Result struct {
	// Model is the content of the model's file.
	Model []byte
}

func (j *Job) fitModel(readFile func(digest.Digest) ([]byte, error)) (*Result, error) {
	tableSchema, err := schema.Parse([]byte(j.Schema))
	if err != nil {
		return nil, err
	}
	publishers := make([][]*batch.Batch, len(j.Publishers))
	for index, fileDigests := range j.Publishers {
		maxRowCount := maxSourceBytes / (len(publishers) * len(fileDigests) * batch.ComputeRowSize(tableSchema))
		for _, fileDigest := range fileDigests {
			content, err := readFile(fileDigest)
			if err != nil {
				return nil, err
			}
			rows, err := batchfile.Decode(tableSchema, content)
			if err != nil {
				return nil, err
			}
			publishers[index] = append(publishers[index], truncateBatch(rows, maxRowCount))
		}
	}
	model, err := consensus.Fit(tableSchema, publishers, j.ColluderCount)
	if err != nil {
		return nil, err
	}
	encoded, err := consensus.AddFitVersion(model.Marshal(), consensus.FitVersion)
	return &Result{Model: encoded}, err
}

func truncateBatch(rows *batch.Batch, maxRowCount int) *batch.Batch {
	if rows.RowCount <= maxRowCount {
		return rows
	}
	truncated := batch.New(rows.Schema, maxRowCount)
	for index, cells := range truncated.Columns {
		copy(cells, rows.Columns[index])
	}
	return truncated
}
