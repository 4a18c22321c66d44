package table

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
)

var voteFormat = codec.Format{Name: "table vote", Version: 3}

// storedVote has its vectors in little-endian bytes, because each fit decodes every vote.
type storedVote struct {
	Schema   digest.Digest  `json:"schema"`
	Shares   [][]byte       `json:"shares"`
	Chain    []byte         `json:"chain"`
	Labels   []storedLabels `json:"label_models"`
	Clusters []cluster      `json:"clusters"`
}

// storedLabels is a labelmodel.Model. Its Logits have no Codes, which Codes[logit][column] holds.
type storedLabels struct {
	Inputs [][][]byte         `json:"inputs"`
	Codes  [][][]byte         `json:"codes"`
	Logits []labelmodel.Logit `json:"logits"`
}

func encodeLabels(model *labelmodel.Model) (stored storedLabels) {
	for _, inputs := range model.Inputs {
		stored.Inputs = append(stored.Inputs, encodeVectors(inputs))
	}
	for _, logit := range model.Logits {
		stored.Codes = append(stored.Codes, encodeVectors(logit.Codes))
		logit.Codes = nil
		stored.Logits = append(stored.Logits, logit)
	}
	return stored
}

// decodeModel returns a model that must be validated.
func (s storedLabels) decodeModel() *labelmodel.Model {
	model := &labelmodel.Model{Logits: s.Logits}
	for _, inputs := range s.Inputs {
		model.Inputs = append(model.Inputs, decodeVectors[int16](inputs))
	}
	for index := range min(len(s.Codes), len(s.Logits)) {
		model.Logits[index].Codes = decodeVectors[int16](s.Codes[index])
	}
	return model
}

// Marshal encodes the vote for LoadVote.
func (v *Vote) Marshal() []byte {
	stored := storedVote{
		Schema: v.schemaDigest,
		Shares: encodeVectors(v.shares),
		Chain:  encodeVector(v.chainWeights.Data),
	}
	for _, label := range v.listLabels() {
		stored.Labels = append(stored.Labels, encodeLabels(label.labels))
		stored.Clusters = append(stored.Clusters, label.cluster)
	}
	return voteFormat.Marshal(stored)
}

// LoadVote decodes a vote that was computed for tableSchema.
func LoadVote(tableSchema *schema.Schema, encoded []byte) (*Vote, error) {
	var stored storedVote
	if err := voteFormat.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	shares, models := decodeVectors[float64](stored.Shares), make([]*labelmodel.Model, len(stored.Labels))
	for index, labels := range stored.Labels {
		models[index] = labels.decodeModel()
	}
	if err := cmp.Or(
		stored.validateShape(tableSchema, shares), validateLabelModels(models, tableSchema.ListLabelProjections()),
	); err != nil {
		return nil, fmt.Errorf("vote on table %q: %w", tableSchema.Name, err)
	}
	weights := chain.NewZeroWeights(tableSchema, listChainColumns(tableSchema), shares, minChainShare)
	if size, err := binary.Decode(
		stored.Chain,
		binary.LittleEndian,
		weights.Data,
	); err != nil ||
		size != len(stored.Chain) {
		return nil, fmt.Errorf("vote on table %q does not have %d weights", tableSchema.Name, len(weights.Data))
	}
	vote := &Vote{schemaDigest: stored.Schema, shares: shares, chainWeights: weights}
	for index, labels := range models {
		vote.appendLabel(labelVote{labels, stored.Clusters[index]})
	}
	return vote, nil
}

func (s *storedVote) validateShape(tableSchema *schema.Schema, allShares [][]float64) error {
	if s.Schema != tableSchema.Digest() || len(s.Shares) != len(tableSchema.Columns) ||
		len(s.Clusters) != len(s.Labels) {
		return errors.New("it was computed for another schema")
	}
	for column, shares := range allShares {
		hasAllCodes := len(shares) == tableSchema.Columns[column].LevelCount()+1
		isDistribution := hasAllCodes && slices.Min(shares) >= 0 && math.Abs(floats.Sum(shares)-1) < 1e-6
		if !isDistribution {
			return fmt.Errorf("the shares of column %d are not a distribution of its codes", column)
		}
	}
	return nil
}

type storedNumber interface{ int16 | float32 | float64 }

func encodeVector[Number storedNumber](vector []Number) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, vector) // Only a type without a fixed size fails.
	return encoded
}

func encodeVectors[Number storedNumber](vectors [][]Number) (encoded [][]byte) {
	for _, vector := range vectors {
		encoded = append(encoded, encodeVector(vector))
	}
	return encoded
}

func decodeVectors[Number storedNumber](encoded [][]byte) (vectors [][]Number) {
	for _, content := range encoded {
		vector := make([]Number, len(content)/binary.Size(Number(0)))
		_, _ = binary.Decode(content, binary.LittleEndian, vector) // content is long enough.
		vectors = append(vectors, vector)
	}
	return vectors
}
