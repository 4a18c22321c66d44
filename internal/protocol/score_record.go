package protocol

import (
	"bytes"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// ScoreRecord is a Signed[Score] without the fields that its Submission implies.
type ScoreRecord struct {
	Validator     string           `json:"validator"`
	Statistics    check.Statistics `json:"statistics"`
	Signature     []byte           `json:"signature"`
	SummaryDigest digest.Digest    `json:"summary_digest,omitzero" since:"2"`
}

// A record is encoded as an array. That of a score of the whole file has no fourth element, because
// the audit trail's hash covers the records of cluster version 1.
type (
	fileScoreRecord struct {
		_          struct{} `cbor:",toarray"`
		Validator  string
		Statistics check.Statistics
		Signature  []byte
	}
	summaryScoreRecord struct {
		_             struct{} `cbor:",toarray"`
		Validator     string
		Statistics    check.Statistics
		Signature     []byte
		SummaryDigest digest.Digest
	}
)

// threeElementArray is the first byte of a CBOR array of that length.
const threeElementArray = 0x83

// Encode returns the CBOR encoding. A large alliance has 50,000 scores a second, so it uses no reflection.
func (r ScoreRecord) Encode() []byte {
	const maxFixedSize, maxFloatSize = 48, 9
	buffer := make([]byte, 0, maxFixedSize+len(r.Validator)+maxFloatSize*len(r.Statistics)+len(r.Signature))
	fieldCount := 4
	if r.SummaryDigest.IsZero() {
		fieldCount--
	}
	buffer = codec.AppendText(codec.AppendArrayHead(buffer, fieldCount), r.Validator)
	buffer = codec.AppendBytes(codec.AppendFloats(buffer, r.Statistics), r.Signature)
	if r.SummaryDigest.IsZero() {
		return buffer
	}
	return codec.AppendBytes(buffer, r.SummaryDigest[:])
}

// MarshalCBOR implements cbor.Marshaler.
func (r ScoreRecord) MarshalCBOR() ([]byte, error) { return r.Encode(), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *ScoreRecord) UnmarshalCBOR(encoded []byte) error {
	scanner := codec.NewScanner(encoded)
	fieldCount := scanner.ReadArrayHead()
	*r = ScoreRecord{Validator: scanner.ReadText(), Statistics: make(check.Statistics, scanner.ReadArrayHead())}
	for index := range r.Statistics {
		r.Statistics[index] = scanner.ReadFloat()
	}
	r.Signature = bytes.Clone(scanner.ReadBytes())
	isValid := encoded[0] == threeElementArray
	if fieldCount == 4 {
		summaryDigest := scanner.ReadBytes()
		isValid = len(summaryDigest) == len(r.SummaryDigest)
		copy(r.SummaryDigest[:], summaryDigest)
	}
	if isValid && scanner.IsComplete() {
		return nil
	}
	return r.decodeWithLibrary(encoded)
}

func (r *ScoreRecord) decodeWithLibrary(encoded []byte) error {
	if encoded[0] == threeElementArray {
		var record fileScoreRecord
		err := codec.Unmarshal(encoded, &record)
		*r = ScoreRecord{Validator: record.Validator, Statistics: record.Statistics, Signature: record.Signature}
		return err
	}
	var record summaryScoreRecord
	err := codec.Unmarshal(encoded, &record)
	*r = ScoreRecord{record.Validator, record.Statistics, record.Signature, record.SummaryDigest}
	return err
}

// NewScoreRecord returns the stored form of score.
func NewScoreRecord(score Signed[Score]) ScoreRecord {
	return ScoreRecord{
		score.Statement.Validator,
		score.Statement.Statistics,
		score.Signature,
		score.Statement.SummaryDigest,
	}
}

// RestoreScore is the inverse of NewScoreRecord for a score of this release.
func (r *Submission) RestoreScore(record ScoreRecord) Signed[Score] {
	score := Score{r.Sequence, r.Manifest.ContentDigest, record.Validator, record.Statistics, record.SummaryDigest}
	return Signed[Score]{score, record.Signature}
}
