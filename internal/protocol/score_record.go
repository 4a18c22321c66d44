package protocol

import (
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

// MarshalCBOR implements cbor.Marshaler.
func (r ScoreRecord) MarshalCBOR() ([]byte, error) {
	if r.SummaryDigest.IsZero() {
		return codec.Marshal(
			fileScoreRecord{Validator: r.Validator, Statistics: r.Statistics, Signature: r.Signature},
		), nil
	}
	return codec.Marshal(summaryScoreRecord{
		Validator: r.Validator, Statistics: r.Statistics, Signature: r.Signature, SummaryDigest: r.SummaryDigest,
	}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *ScoreRecord) UnmarshalCBOR(encoded []byte) error {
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
