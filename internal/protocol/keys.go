package protocol

import (
	"crypto/ed25519"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// Endpoints of key rotation. All but ExchangeKeyHistory are served by coordinators.
var (
	// ExchangeKeyHistory is answered by every node and cache, to a caller without a certificate. Neither
	// side needs to trust the other, because each KeyChange is signed.
	ExchangeKeyHistory = newEndpoint[KeyChanges, KeyChanges]("exchange-key-history", RoleAnonymous)
	// StoreSecrets gives one coordinator the private keys of a generation.
	StoreSecrets = newEndpoint[StoreSecretsRequest, Empty]("store-secrets", RoleOperator)
	// GetSecretsGeneration returns the newest generation whose private keys one coordinator holds.
	GetSecretsGeneration = newEndpoint[Empty, int]("get-secrets-generation", RoleOperator)
	// FetchNodeKey makes one coordinator connect to a storage node's address, and returns the digest of its key.
	FetchNodeKey = newEndpoint[string, digest.Digest]("fetch-node-key", RoleCoordinator)
	// ChangeKeys commits a KeyChange. It needs ClusterVersion3.
	ChangeKeys = newOrderedEndpoint[ChangeKeysRequest, Empty]("change-keys")
	// ReissueCertificate replaces a certificate of an earlier generation. It relies on the member's own
	// key, because anyone may hold the key of that certificate's authority.
	ReissueCertificate = newEndpoint[ReissueRequest, Certificate]("reissue-certificate", RoleAnonymous)
	// ConfirmGeneration records that the caller uses a certificate of the newest generation.
	ConfirmGeneration = newEndpoint[Empty, GenerationConfirmation]("confirm-generation", MemberRoles...)
	// GetKeyStatus lists the generation that each member has confirmed.
	GetKeyStatus = newEndpoint[Empty, KeyStatus]("get-key-status", RoleOperator, RoleAuditor)
)

// FoundingGeneration numbers the keys that 'cirrus alliance init' creates.
const FoundingGeneration = 1

// KeyHistory is the public record of every rotation. A generation is a certificate authority and a
// pool key. The changes alternate: one introduces a generation, and the next retires its predecessor.
type KeyHistory []KeyChange

// GetNewestGeneration returns the generation that was introduced last.
func (h KeyHistory) GetNewestGeneration() int { return FoundingGeneration + (len(h)+1)/2 }

// GetOldestTrustedGeneration returns the first generation that is not retired.
func (h KeyHistory) GetOldestTrustedGeneration() int { return FoundingGeneration + len(h)/2 }

// IsRotating reports whether two generations are trusted.
func (h KeyHistory) IsRotating() bool { return len(h)%2 == 1 }

// GetIntroduction returns the change that introduced generation, which must follow FoundingGeneration.
func (h KeyHistory) GetIntroduction(generation int) KeyChange {
	return h[2*(generation-FoundingGeneration-1)]
}

// ComputeDigest identifies the whole history. It is zero for an empty one.
func (h KeyHistory) ComputeDigest() digest.Digest {
	if len(h) == 0 {
		return digest.Digest{}
	}
	return h[len(h)-1].ComputeDigest()
}

// Contains reports whether change is part of the history.
func (h KeyHistory) Contains(change KeyChange) bool {
	return change.Index >= 0 && change.Index < len(h) && h[change.Index].ComputeDigest() == change.ComputeDigest()
}

// KeyChange is one step of a KeyHistory. A retirement has no keys.
type KeyChange struct {
	Index int `json:"index"`
	// PreviousDigest is the digest of the history before this change.
	PreviousDigest digest.Digest `json:"previous_digest"`
	// FoundingAuthority is the DER certificate of the first authority. Only the first change has it.
	FoundingAuthority []byte `json:"founding_authority,omitempty"`
	// Authority is the DER certificate of the new authority.
	Authority []byte            `json:"authority,omitempty"`
	PoolKey   ed25519.PublicKey `json:"pool_key,omitempty"`
	// RotationKey is the PKIX public key that signs the next two changes. Only the operator holds its
	// private half. The founding authority signs the first change.
	RotationKey []byte `json:"rotation_key,omitempty"`
	// Signature is an ASN.1 ECDSA signature of ComputeDigest.
	Signature []byte `json:"signature"`
}

// ComputeDigest omits the signature, because anyone can derive a second valid one from it.
func (c KeyChange) ComputeDigest() digest.Digest {
	c.Signature = nil
	return digest.Sum(codec.Marshal([]any{"cirrus key change", c}))
}

// GetFingerprint returns the name of an introduction that people compare.
func (c KeyChange) GetFingerprint() string { return c.ComputeDigest().String()[:32] }

// KeyChanges holds the sender's number of changes, and some of those that the receiver lacks.
type KeyChanges struct {
	ChangeCount int         `json:"change_count"`
	Changes     []KeyChange `json:"changes,omitempty"`
}

// GenerationSecrets holds the private keys of a generation after the founding one. They never enter
// the ledger. A storage node gets only TicketKey.
type GenerationSecrets struct {
	// AuthorityKey is in PKCS #8 form.
	AuthorityKey []byte `json:"authority_key,omitempty"`
	PoolKeySeed  []byte `json:"pool_key_seed,omitempty"`
	TicketKey    []byte `json:"ticket_key"`
	// FoundingPoolID names the pool in checkpoints until a restore changes its ID, and in every backup.
	FoundingPoolID string `json:"founding_pool_id,omitempty"`
}

// StoreSecretsRequest holds the secrets of the newest generation, or of one that is about to be introduced.
type StoreSecretsRequest struct {
	Introduction KeyChange         `json:"introduction"`
	Secrets      GenerationSecrets `json:"secrets"`
}

// ChangeKeysRequest extends the ledger's KeyHistory.
type ChangeKeysRequest struct {
	Change KeyChange `json:"change"`
	// Coordinators names the coordinators that hold the secrets of an introduction. All must.
	Coordinators []string `json:"coordinators,omitempty"`
	// IsForced permits a retirement although members have not confirmed the new generation.
	IsForced bool `json:"is_forced,omitempty"`
}

// ReissueRequest holds a member's DER certificate, and a DER request for the same key. Only a storage node's certificate
// may have expired.
type ReissueRequest struct {
	Certificate        []byte `json:"certificate"`
	CertificateRequest []byte `json:"certificate_request"`
}

// GenerationConfirmation answers ConfirmGeneration.
type GenerationConfirmation struct {
	Generation int `json:"generation"`
	// TicketKey is sent to storage nodes only.
	TicketKey []byte `json:"ticket_key,omitempty"`
}

// KeyStatus is the progress of a rotation.
type KeyStatus struct {
	History KeyHistory         `json:"history"`
	Members []MemberGeneration `json:"members"`
}

// MemberGeneration is the last generation that a member has confirmed.
type MemberGeneration struct {
	Peer
	Generation  int  `json:"generation"`
	IsSuspended bool `json:"is_suspended,omitempty"`
	// NeedsInvitation marks a member that cannot follow a rotation, because the ledger lists no key of it.
	NeedsInvitation bool `json:"needs_invitation,omitempty"`
}

// ListOutdatedMembers returns the active members that have not confirmed the newest generation.
func (s KeyStatus) ListOutdatedMembers() []string {
	names := []string{}
	for _, member := range s.Members {
		if !member.IsSuspended && member.Generation < s.History.GetNewestGeneration() {
			names = append(names, member.Name)
		}
	}
	return names
}
