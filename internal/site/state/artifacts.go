package state

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	headerSuffix = ".header"
	modelSuffix  = ".model"
)

// ErrArtifactCorrupt means that one of an artifact's files is missing, or is not the one to which its ID commits.
var ErrArtifactCorrupt = errors.New("is corrupt (digest mismatch)")

var headerFormat = codec.Format{Name: "site artifact", Version: 1}

// ArtifactInfo describes an artifact. It holds nothing that depends on patients.
type ArtifactInfo struct {
	// ID holds a salted hash of the model and all other fields. It is safe to publish.
	ID           digest.Digest           `json:"id"`
	Kind         protocol.ArtifactKind   `json:"kind"`
	Table        string                  `json:"table"`
	Revision     protocol.SchemaRevision `json:"revision,omitempty"`
	SchemaDigest digest.Digest           `json:"schema_digest"`
	Cost         budget.Budget           `json:"cost"`
	// Sequence is at least 1, and is greater for an artifact that was charged later.
	Sequence int `json:"sequence"`
	// HeaderError is set if the header is unreadable. SchemaDigest is then zero, and the rest is from the ledger.
	HeaderError error `json:"-"`
}

// Artifact is an immutable differentially private model. Only its ArtifactInfo may leave the site.
type Artifact struct {
	ArtifactInfo
	// SamplingSecret keys the derivation of sampling seeds from release IDs.
	SamplingSecret [32]byte `json:"-"`
	Model          []byte   `json:"-"`
}

// header is stored apart from the model, so that listing reads no model.
type header struct {
	Charge                    Charge
	SchemaDigest, ModelDigest digest.Digest
	Salt, SamplingSecret      [32]byte
	IDSuffix                  []byte `cbor:",omitempty"`
}

func (h *header) describeArtifact() ArtifactInfo {
	return ArtifactInfo{
		ID: h.computeID(), Revision: h.Charge.Revision, SchemaDigest: h.SchemaDigest,
		Kind: h.Charge.Kind, Table: h.Charge.Table, Cost: h.Charge.Cost, Sequence: h.Charge.Sequence,
	}
}

// Fit is a request to build one artifact.
type Fit struct {
	Kind protocol.ArtifactKind
	Cost budget.Budget
	// BuildModel returns the encoded model. It is called at most once, after Cost is durably charged.
	BuildModel func() ([]byte, error)
	// Prepare, if set, sees the ledger under the lock of the charge. After its error, nothing is charged.
	Prepare func(BudgetStatus) error
}

// CreateArtifacts charges all of fits or none, and then builds and stores their models in order.
// It is the only way to store an artifact, so none exists without its own charge. A failure
// refunds nothing, so it waits until it can store a model.
func (s *Site) CreateArtifacts(tableSchema *schema.Schema, fits ...Fit) ([]ArtifactInfo, error) {
	revision, err := s.findRevision(tableSchema)
	if err != nil {
		return nil, err
	}
	releaseSpace, err := s.reserveArtifactSpace()
	if err != nil {
		return nil, err
	}
	charges, err := s.chargeFits(tableSchema.Name, revision, fits)
	if err != nil {
		releaseSpace()
		return nil, err
	}
	// The agent announces an artifact as soon as it is stored. If each were stored after its own
	// fit, the interval would show the exchange a duration that depends on the true row count.
	models, err := buildModels(fits)
	releaseSpace()
	var artifacts []ArtifactInfo
	charges = charges[:len(models)]
	for index, model := range models {
		artifacts = append(artifacts, s.saveArtifact(charges[index], tableSchema, model))
		charges[index].ArtifactID = artifacts[index].ID
	}
	// The ledger gets the IDs last, so that an interrupted fit does not look like an artifact whose header was deleted.
	// After a failure, the next update adds them from the headers, and it precedes the first use.
	_ = s.MergeCharges(charges)
	if err != nil && len(artifacts) > 0 {
		err = fmt.Errorf("%w; %s %.12s is saved, so repeat the command only with '--fit %s'",
			err, artifacts[0].Kind, artifacts[0].ID, fits[len(artifacts)].Kind)
	}
	return artifacts, err
}

// buildModels returns the models that precede the first failure.
func buildModels(fits []Fit) (models [][]byte, _ error) {
	for _, fit := range fits {
		model, err := fit.BuildModel()
		if err != nil {
			return models, fmt.Errorf("build %s (its charge is not refunded): %w", fit.Kind, err)
		}
		models = append(models, model)
	}
	return models, nil
}

// saveArtifact writes the header after the model, so that a listed artifact is complete.
func (s *Site) saveArtifact(charge Charge, tableSchema *schema.Schema, model []byte) ArtifactInfo {
	stored := header{
		Charge: charge, SchemaDigest: tableSchema.Digest(), ModelDigest: digest.Sum(model),
		Salt: generateSecret(), SamplingSecret: generateSecret(),
	}
	stored.IDSuffix = s.newIDSuffix(stored)
	info := stored.describeArtifact()
	path := s.getPath(artifactDirectory, info.ID.String())
	saveUntilStored(func() error { return durable.WriteFileAsDirectoryOwner(path+modelSuffix, model) })
	saveUntilStored(func() error { return writeRecord(path+headerSuffix, headerFormat, stored) })
	return info
}

// ListArtifacts describes the stored artifacts, oldest first. It reads no model. An artifact whose header
// is unreadable or deleted is listed too, so that it still replaces the earlier ones.
func (s *Site) ListArtifacts() ([]ArtifactInfo, error) {
	headers, unreadable, err := s.readHeaders()
	artifacts := make([]ArtifactInfo, len(headers))
	for index := range headers {
		artifacts[index] = headers[index].describeArtifact()
	}
	if err == nil {
		unreadable, err = s.addDeletedHeaders(artifacts, unreadable)
	}
	if err != nil || len(unreadable) == 0 {
		return artifacts, err
	}
	return s.insertUnreadableArtifacts(artifacts, unreadable)
}

// GetArtifactDirectory returns the directory that changes whenever an artifact is added or removed.
func (s *Site) GetArtifactDirectory() string { return s.getPath(artifactDirectory) }

func (s *Site) readHeaders() (headers []header, unreadable []unreadableHeader, _ error) {
	names, err := s.listNames(artifactDirectory, headerSuffix)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		var stored header
		err := readRecord(s.getPath(artifactDirectory, name+headerSuffix), headerFormat, &stored)
		if err == nil {
			headers = append(headers, stored)
			continue
		}
		// A header of an unknown format version is still refused.
		id, nameError := digest.Parse(name)
		if nameError != nil || (!errors.Is(err, errChecksum) && !errors.As(err, new(*fs.PathError))) {
			return nil, nil, err
		}
		unreadable = append(unreadable, unreadableHeader{id, err})
	}
	slices.SortStableFunc(headers, func(a, b header) int { return cmp.Compare(a.Charge.Sequence, b.Charge.Sequence) })
	return headers, unreadable, nil
}

// LoadArtifact reads an artifact and verifies that it is the one to which id commits.
func (s *Site) LoadArtifact(id digest.Digest) (*Artifact, error) {
	var stored header
	err := readRecord(s.getPath(artifactDirectory, id.String()+headerSuffix), headerFormat, &stored)
	if errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(s.checkDeletedHeader(id), err)
	}
	if errors.Is(err, errChecksum) || errors.Is(err, errHeaderMissing) {
		return nil, fmt.Errorf("an artifact %w: %w, or replace the artifact with 'cirrus site train'",
			ErrArtifactCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	// A missing model fails the comparison of digests.
	model, err := os.ReadFile(s.getPath(artifactDirectory, id.String()+modelSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	info := stored.describeArtifact()
	if info.ID != id || digest.Sum(model) != stored.ModelDigest {
		return nil, fmt.Errorf("%s %s %w; restore it from a backup, or run 'cirrus site train --fit %s'",
			info.Kind, id, ErrArtifactCorrupt, info.Kind)
	}
	return &Artifact{ArtifactInfo: info, SamplingSecret: stored.SamplingSecret, Model: model}, nil
}
