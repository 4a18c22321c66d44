package protocol

import (
	"encoding/json"
	"slices"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// With thousands of members, Directory.Members is nearly all of a directory's bytes, and thresholds cause most of its
// revisions. Sites need neither, and storage nodes receive the members only when those have changed.

// SelectSiteFields returns a copy of d without members, signatures, thresholds and exemptions.
func (d *Directory) SelectSiteFields() Directory {
	selected := *d
	selected.Members, selected.Signatures, selected.Tables = nil, nil, slices.Clone(d.Tables)
	for index := range selected.Tables {
		table := &selected.Tables[index]
		table.ReferenceThresholds, table.InspectionThresholds, table.Exemptions = nil, nil, nil
		table.LaterRevisions = slices.Clone(table.LaterRevisions)
		for index, later := range table.LaterRevisions {
			table.LaterRevisions[index] = TableRevision{Schema: later.Schema, IsCalibrated: later.IsCalibrated}
		}
	}
	return selected
}

// ComputeSiteDigest covers the result of SelectSiteFields, except for Revision.
func (d *Directory) ComputeSiteDigest() digest.Digest {
	selected := d.SelectSiteFields()
	selected.Revision = 0
	return selected.ComputeDigest()
}

// EncodedMembers is an immutable Directory.Members with its CBOR encoding.
type EncodedMembers struct {
	// Digest is that of the encoding.
	Digest  digest.Digest
	members []Member
	encoded []byte
}

// EncodeMembers retains members, which the caller must not modify afterwards.
func EncodeMembers(members []Member) *EncodedMembers {
	encoded := codec.Marshal(members)
	return &EncodedMembers{Digest: digest.Sum(encoded), members: members, encoded: encoded}
}

// MarshalCBOR implements cbor.Marshaler.
func (m *EncodedMembers) MarshalCBOR() ([]byte, error) { return m.encoded, nil }

// MarshalJSON implements json.Marshaler.
func (m *EncodedMembers) MarshalJSON() ([]byte, error) { return json.Marshal(m.members) }

// EncodedDirectory has the encoding of a Directory with Members, but does not encode those again.
type EncodedDirectory struct {
	Directory
	Members *EncodedMembers `json:"members"`
}

// ComputeDigest is Directory.ComputeDigest.
func (d EncodedDirectory) ComputeDigest() digest.Digest {
	d.Signatures = nil
	return computeDirectoryDigest(&d)
}
