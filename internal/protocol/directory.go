package protocol

import (
	"crypto/ed25519"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// Membership endpoints, served by coordinators.
var (
	// WatchLeader is answered by any coordinator, as soon as it knows of a leader with another
	// address than the one in the request. After PollTimeout it returns what it knows, if anything.
	WatchLeader = newEndpoint[Leader, Leader]("watch-leader", append(MemberRoles, RoleAnonymous)...)
	// GetDirectory is a long poll for a revision other than KnownRevision. After PollTimeout it
	// returns a Directory that holds only the unchanged Revision.
	GetDirectory = newEndpoint[DirectoryRequest, Directory]("get-directory", MemberRoles...)
	// CopyDirectory is answered at once by any coordinator or storage node, from its own copy. The
	// Directory is empty unless its revision is above KnownRevision. A coordinator calls it only in a restore.
	CopyDirectory = newEndpoint[DirectoryRequest, Directory]("copy-directory", RoleStorage, RoleCache, RoleCoordinator)
	// Invite records a one-time invitation.
	Invite = newOrderedEndpoint[InviteRequest, Empty]("invite")
	// ReplaceKey revokes a member's certificates, and records an invitation for its new key.
	ReplaceKey = newOrderedEndpoint[InviteRequest, Empty]("replace-key")
	// AddTable registers a public schema.
	AddTable = newOrderedEndpoint[AddTableRequest, Empty]("add-table")
	// Join redeems an invitation. A repeat succeeds only with the same keys.
	Join = newEndpoint[JoinRequest, Certificate]("join", RoleAnonymous)
	// RenewCertificate issues the caller a new certificate.
	RenewCertificate = newEndpoint[RenewRequest, Certificate]("renew-certificate", MemberRoles...)
)

// Leader is the address of the leading coordinator, or empty.
type Leader struct {
	Address string `json:"address"`
}

// Node is a coordinator or a storage node.
type Node struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Genesis is the initial membership, identical in every founding coordinator's profile.
type Genesis struct {
	Operator     string `json:"operator"`
	Coordinators []Node `json:"coordinators"`
	StorageNodes []Node `json:"storage_nodes"`
	// ClusterVersion is the initial cluster version. It is zero if a release of version 1 founded the alliance.
	ClusterVersion ClusterVersion `json:"cluster_version,omitempty"`
	// Zones needs ClusterVersion5.
	Zones Zones `json:"zones,omitempty"`
}

// DirectoryRequest names the revision that the caller holds, or zero.
type DirectoryRequest struct {
	KnownRevision uint64 `json:"known_revision"`
	// KnownMembersDigest is the EncodedMembers.Digest of the caller's members, or zero. The answer to GetDirectory
	// omits Members if they are equal. An earlier release ignores this field and the next two.
	KnownMembersDigest digest.Digest `json:"known_members_digest,omitzero"`
	// SelectsSiteFields asks GetDirectory for the result of Directory.SelectSiteFields. A revision whose
	// ComputeSiteDigest is KnownSiteDigest then counts as KnownRevision.
	SelectsSiteFields bool          `json:"selects_site_fields,omitempty"`
	KnownSiteDigest   digest.Digest `json:"known_site_digest,omitzero"`
}

// Directory is the slowly changing public state of the alliance.
type Directory struct {
	Revision     uint64 `json:"revision"`
	Coordinators []Node `json:"coordinators"`
	StorageNodes []Node `json:"storage_nodes"`
	// NextStorageNodes is the membership being migrated to, or empty.
	NextStorageNodes []Node   `json:"next_storage_nodes,omitempty"`
	StorageEpoch     uint64   `json:"storage_epoch"`
	ColluderCount    int      `json:"colluder_count"`
	Members          []Member `json:"members"`
	Tables           []Table  `json:"tables"`
	// EarlierStorageSets holds each membership that may still have files, if a change has interrupted the
	// migration. StorageNodes is then their union.
	EarlierStorageSets [][]Node `json:"earlier_storage_sets,omitempty"`
	// Zones is empty below ClusterVersion5.
	Zones Zones `json:"zones,omitempty"`
	// RestoreID identifies the last restore of the ledger, or is zero.
	RestoreID int64 `json:"restore_id,omitempty"`
	// PoolOrigin is set once a restore at cluster version 5 has changed the pool ID.
	PoolOrigin *PoolOrigin `json:"pool_origin,omitempty"`
	// IsRestoring occurs only in directories that were saved below cluster version 5. Their digests cover it.
	IsRestoring bool       `json:"is_restoring,omitempty"`
	KeyHistory  KeyHistory `json:"key_history,omitempty"`
	// ClusterVersion is zero if the sender's release predates cluster versions; see HasClusterVersion.
	ClusterVersion ClusterVersion `json:"cluster_version,omitempty"`
	// Signatures holds an ASN.1 ECDSA signature of ComputeDigest by each trusted authority, so that a node can
	// verify the answer to CopyDirectory. A node drops unknown fields, so a new one needs a cluster version.
	Signatures [][]byte `json:"signatures,omitempty"`
}

// ComputeDigest covers every field but Signatures.
func (d *Directory) ComputeDigest() digest.Digest {
	unsigned := *d
	unsigned.Signatures = nil
	return computeDirectoryDigest(&unsigned)
}

func computeDirectoryDigest(unsigned any) digest.Digest {
	return digest.Sum(codec.Marshal([]any{"cirrus directory", unsigned}))
}

// CopyIfNewer answers CopyDirectory.
func (d *Directory) CopyIfNewer(request DirectoryRequest) Directory {
	if d.Revision > request.KnownRevision {
		return *d
	}
	return Directory{}
}

// FindTable returns the named table.
func (d *Directory) FindTable(name string) (*Table, error) {
	names := make([]string, len(d.Tables))
	for index := range d.Tables {
		names[index] = d.Tables[index].Name
		if names[index] == name {
			return &d.Tables[index], nil
		}
	}
	return nil, NewError(CodeNotFound, "table %.80q is not registered; the tables are %q", name, names)
}

// Member is any holder of a certificate, nodes included.
type Member struct {
	Peer
	IsSuspended bool `json:"is_suspended,omitempty"`
	// SigningKey verifies a site's manifests and scores. It outlives certificates.
	SigningKey ed25519.PublicKey `json:"signing_key,omitempty"`
	// KeyDigest identifies the only valid certificate key. It is zero until a key is replaced.
	KeyDigest digest.Digest `json:"key_digest,omitzero"`
	// RefusedKeyDigests identify the keys whose joins a repeated restore has undone. They apply while KeyDigest
	// is zero. The list is empty below cluster version 4.
	RefusedKeyDigests []digest.Digest `json:"refused_key_digests,omitempty"`
	// JoinedKeyDigests identify the keys with which the member has redeemed invitations. Only a Directory has
	// them, from cluster version 4 and while KeyDigest is zero.
	JoinedKeyDigests []digest.Digest `json:"joined_key_digests,omitempty"`
	// LiftTimeMs is the time of the last lift of a site's penalties, at which storage nodes empty its inspection
	// windows. It is zero below cluster version 4.
	LiftTimeMs int64 `json:"lift_time_ms,omitempty"`
}

// Caller is a peer together with the DER-encoded public key of its certificate.
type Caller struct {
	Peer
	PublicKey []byte
	// IsReauthorization marks the check of a request that is already open, which is no sign of life.
	IsReauthorization bool
}

// CheckPeer refuses a peer that is suspended or is not this member.
func (m Member) CheckPeer(peer Peer) error {
	if m.Peer != peer {
		return NewError(CodeForbidden, "%s %.80q is not a member of this alliance", peer.Role, peer.Name)
	}
	if m.IsSuspended {
		return NewError(CodeForbidden, "%s is suspended; contact the alliance operator", peer.Name)
	}
	return nil
}

// CheckCaller is CheckPeer, and also refuses a revoked key.
func (m Member) CheckCaller(caller Caller) error {
	if err := m.CheckKey(digest.Sum(caller.PublicKey)); err != nil {
		return err
	}
	return m.CheckPeer(caller.Peer)
}

// CheckKey refuses the digest of a revoked certificate key.
func (m Member) CheckKey(keyDigest digest.Digest) error {
	if m.KeyDigest != keyDigest && (!m.KeyDigest.IsZero() || slices.Contains(m.RefusedKeyDigests, keyDigest)) {
		return NewError(
			CodeForbidden,
			"this key of %s is revoked; redeem the operator's new invitation, and restart",
			m.Name,
		)
	}
	return nil
}

// Table is a registered schema and its screening thresholds.
type Table struct {
	Name string `json:"name"`
	// Schema is the canonical JSON document of the first revision.
	Schema string `json:"schema"`
	// MinRowCount is the size of the smallest batch that the table accepts.
	MinRowCount int `json:"min_row_count,omitempty"`
	// IsCalibrated reports whether the table takes releases other than calibration batches.
	IsCalibrated         bool          `json:"is_calibrated"`
	ReferenceChecks      []check.Check `json:"reference_checks"`
	ReferenceThresholds  []float64     `json:"reference_thresholds"`
	InspectionChecks     []check.Check `json:"inspection_checks"`
	InspectionThresholds []float64     `json:"inspection_thresholds"`
	// Exemptions holds the effects that enough calibration batches share. Validators expect them in every other batch.
	Exemptions []check.Effect `json:"exemptions,omitempty"`
	// CalibrationRound rises when a check that needs calibration is added. Every site then calibrates again.
	CalibrationRound int `json:"calibration_round,omitempty"`
	// MemberSet is as the operator set it. Directory.GetMembership returns the figures that apply.
	MemberSet MemberSet `json:"member_set,omitzero"`
	// LaterRevisions starts with revision 2; see SelectRevision. It is empty below cluster version 5.
	LaterRevisions []TableRevision `json:"later_revisions,omitempty"`
}

// Calibration is what one site's calibration batch has shown.
type Calibration struct {
	Reference, Inspection check.Statistics
	Effects               []check.Effect `cbor:",omitempty"`
	// IsIgnored counts the statistics as zero, and the effects as none. Dropping the site could leave the table
	// uncalibrated.
	IsIgnored bool `cbor:",omitempty"`
}

// HasFailedWindow reports whether an inspection fails a window check. A node of another release may have fewer checks.
func (t *Table) HasFailedWindow(inspection check.Statistics) bool {
	for index, threshold := range t.InspectionThresholds {
		if index < len(inspection) && t.InspectionChecks[index].IsWindow && inspection[index] > threshold {
			return true
		}
	}
	return false
}

// InviteRequest authorizes the holder of a token to join as Peer.
type InviteRequest struct {
	Peer
	TokenDigest digest.Digest `json:"token_digest"`
	// Cap applies to sites only.
	Cap budget.Budget `json:"cap"`
	// IsRenewal gives an existing member a new certificate, and keeps its account.
	IsRenewal bool `json:"is_renewal,omitempty"`
	// AllowsNewKey lets a renewal replace the signing key of a site that has lost its directory.
	AllowsNewKey bool `json:"allows_new_key,omitempty"`
}

// AddTableRequest holds a schema document.
type AddTableRequest struct {
	Schema string `json:"schema"`
	// MinRowCount defaults to batch.DefaultMinRowCount. A lower value weakens screening, and is
	// for load tests; see journal/privacy-review.md.
	MinRowCount int `json:"min_row_count,omitempty"`
	// MemberSet needs ClusterVersion3. A list without a colluder count gets the alliance's present one.
	MemberSet MemberSet `json:"member_set,omitzero"`
}

// JoinRequest redeems the invitation whose TokenDigest is the digest of Token.
type JoinRequest struct {
	Name  string `json:"name"`
	Token string `json:"token"`
	// CertificateRequest is a DER-encoded PKCS #10 request.
	CertificateRequest []byte            `json:"certificate_request"`
	SigningKey         ed25519.PublicKey `json:"signing_key,omitempty"`
	// PreviousKeyProof is set if the join overwrites an operator's key. It is a DER-encoded PKCS #10 request of
	// that key, whose common name is the digest of the new key.
	PreviousKeyProof []byte `json:"previous_key_proof,omitempty"`
}

// RenewRequest holds a DER-encoded PKCS #10 request.
type RenewRequest struct {
	CertificateRequest []byte `json:"certificate_request"`
}

// Certificate is a PEM-encoded X.509 certificate.
type Certificate struct {
	PEM string `json:"pem"`
	// KeyHistory lets the member verify a certificate of a generation that it has not heard of.
	KeyHistory KeyHistory `json:"key_history,omitempty"`
	// NewPoolID is set in the reply to Join, if the pool ID is no longer the founding one.
	NewPoolID string `json:"new_pool_id,omitempty"`
}
