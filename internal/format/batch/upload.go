package batch

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// ComputeUploadSize returns the size of the upload of rowCount rows, in bytes.
func ComputeUploadSize(tableSchema *schema.Schema, rowCount int) int {
	if !tableSchema.HasCompactImages() {
		return ComputeSize(tableSchema, rowCount)
	}
	return headerSize + rowCount*(1+imaging.RecordSize)
}

// Upload is a batch as a site sends it. For compact scans, Content is the header, the labels and the
// image records. Otherwise it is the batch's Bytes.
type Upload struct {
	Schema   *schema.Schema
	RowCount int
	Content  []byte
}

// NewCompactUpload returns an upload of compact scans. The caller must overwrite its labels and records.
func NewCompactUpload(tableSchema *schema.Schema, rowCount int) (upload Upload, labels, records []byte) {
	content := bufferpool.Get(ComputeUploadSize(tableSchema, rowCount))
	writeHeader(content, tableSchema, rowCount)
	return Upload{tableSchema, rowCount, content}, content[headerSize:][:rowCount], content[headerSize+rowCount:]
}

// EncodeUpload returns the upload of b, which aliases b unless its images are compact.
func (b *Batch) EncodeUpload() Upload {
	if !b.Schema.HasCompactImages() {
		return Upload{b.Schema, b.RowCount, b.encoded}
	}
	upload, labels, records := NewCompactUpload(b.Schema, b.RowCount)
	copy(labels, b.Labels())
	imaging.EncodeRecords(records, b.Pixels())
	return upload
}

// ApplyEncoding replaces the pixels of b by those that the exchange would decode from its upload. Each
// call loses detail.
func (b *Batch) ApplyEncoding() {
	if b.Schema.HasCompactImages() {
		upload := b.EncodeUpload()
		imaging.DecodeRecords(b.Pixels(), upload.Content[headerSize+b.RowCount:])
		bufferpool.Put(upload.Content)
	}
}

// ParseUpload validates the untrusted Content of an Upload, and returns a batch that aliases it.
func ParseUpload(tableSchema *schema.Schema, content []byte) (*Batch, error) {
	if !tableSchema.HasCompactImages() {
		parsed, err := Parse(tableSchema, content)
		if err != nil {
			return nil, err
		}
		if err := parsed.CheckConstraints(); err != nil {
			return nil, err
		}
		return parsed, nil
	}
	rowCount, err := parseHeader(tableSchema, content, ComputeUploadSize)
	if err != nil {
		return nil, err
	}
	parsed := NewPooled(tableSchema, rowCount)
	copy(parsed.Labels(), content[headerSize:])
	if err := parsed.ValidateCodes(); err != nil {
		return nil, err
	}
	parsed.ImageRecords = content[headerSize+rowCount:]
	// The publisher waits for the decoding, so several cores share it.
	const taskRowCount = 4096
	parallel.RunTasks((rowCount+taskRowCount-1)/taskRowCount, func(task int) {
		start := task * taskRowCount
		end := min((task+1)*taskRowCount, rowCount)
		records := parsed.ImageRecords[start*imaging.RecordSize : end*imaging.RecordSize]
		imaging.DecodeRecords(parsed.Pixels()[start*imaging.Size:], records)
	})
	return parsed, nil
}
