package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// retirementSaveTimeout bounds how long the disk can delay a retirement that arrives with an introduction.
const retirementSaveTimeout = time.Second

// GetKeyHistory returns the rotations that the identity knows. The caller must not modify them.
func (i *Identity) GetKeyHistory() protocol.KeyHistory { return i.current.Load().history }

// CheckKeyChange returns the error with which AppendKeyChanges would refuse change.
func (i *Identity) CheckKeyChange(change protocol.KeyChange) error {
	_, err := i.current.Load().appendChanges([]protocol.KeyChange{change})
	return err
}

// AppendKeyChanges verifies and adopts the changes that the identity lacks. They may come from anyone.
func (i *Identity) AppendKeyChanges(changes []protocol.KeyChange) error {
	if len(changes) == 0 {
		return nil
	}
	current, lastChange := i.current.Load(), changes[len(changes)-1]
	if current.history.Contains(lastChange) && !current.isUpdatePending {
		return nil
	}
	if lastChange.Index == len(current.history) {
		i.installRetirement(changes)
	} else {
		// An introduction takes effect with its secrets and after its save, unless the disk is stalled.
		timer := time.AfterFunc(retirementSaveTimeout, func() { i.installRetirement(changes) })
		defer timer.Stop()
	}
	return i.updateCredentials(func(next *credentials) error {
		trust, err := next.appendChanges(changes)
		if err != nil || trust == next.trustStore {
			return err
		}
		next.trustStore = trust
		logKeyChange(trust.history)
		return nil
	})
}

// installRetirement adopts changes in memory if they are valid and retire a generation. It never waits for the disk.
func (i *Identity) installRetirement(changes []protocol.KeyChange) {
	i.installMutex.Lock()
	next := *i.current.Load()
	oldestGeneration := next.history.GetOldestTrustedGeneration()
	hasRetirement := next.appendPendingChanges(changes) == nil && !next.isTrusted(oldestGeneration)
	if hasRetirement {
		i.installCredentials(&next)
	}
	i.installMutex.Unlock()
	// The log may be on the stalled disk too.
	if hasRetirement {
		logKeyChange(next.history)
	}
}

func logKeyChange(history protocol.KeyHistory) {
	generation := history.GetNewestGeneration()
	slog.Info("the alliance's keys changed", "generation", generation,
		"fingerprint", history.GetIntroduction(generation).GetFingerprint(),
		"trusts_previous_generation", history.IsRotating())
}

// FindGeneration returns the generation whose authority signed certificate, retired or not, or zero.
func (i *Identity) FindGeneration(certificate *x509.Certificate) int {
	return i.current.Load().findGeneration(certificate)
}

// HasOutdatedCertificate reports whether a later generation exists than the certificate's.
func (i *Identity) HasOutdatedCertificate() bool {
	current := i.current.Load()
	return current.certificate.generation != 0 && current.certificate.generation < current.history.GetNewestGeneration()
}

// HasRetiredCertificate reports whether the certificate's authority is retired.
func (i *Identity) HasRetiredCertificate() bool {
	current := i.current.Load()
	return current.certificate.generation != 0 && !current.isTrusted(current.certificate.generation)
}

// IsConfirmationDue reports whether the member has yet to call protocol.ConfirmGeneration.
func (i *Identity) IsConfirmationDue() bool {
	current := i.current.Load()
	generation := current.history.GetNewestGeneration()
	lacksTicketKey := i.Role == protocol.RoleStorage && current.secrets[generation] == nil
	return generation > protocol.FoundingGeneration && (current.confirmedGeneration < generation || lacksTicketKey)
}

// RecordLineage makes a node confirm its generation again under a new pool ID, whose ledger may have lost the
// confirmation. Other members do that when they join the pool.
func (i *Identity) RecordLineage(lineage uint64) {
	if lineage <= i.current.Load().lineage || !slices.Contains(protocol.NodeRoles, i.Role) {
		return
	}
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	i.installMutex.Lock()
	defer i.installMutex.Unlock()
	next := *i.current.Load()
	next.lineage, next.confirmedGeneration = max(next.lineage, lineage), 0
	i.installCredentials(&next)
}

// RecordConfirmation saves the response to protocol.ConfirmGeneration.
func (i *Identity) RecordConfirmation(confirmation protocol.GenerationConfirmation) error {
	return i.updateCredentials(func(next *credentials) error {
		generation := next.history.GetNewestGeneration()
		if confirmation.Generation != generation || generation == protocol.FoundingGeneration {
			return fmt.Errorf("the exchange confirmed generation %d; expected %d", confirmation.Generation, generation)
		}
		next.confirmedGeneration = generation
		if i.Role != protocol.RoleStorage {
			return nil
		}
		stored := protocol.GenerationSecrets{TicketKey: confirmation.TicketKey}
		return saveSecrets(i.Directory, next.history.GetIntroduction(generation), stored)
	})
}

// HasExpiredStorageCertificate reports that a storage node needs protocol.ReissueCertificate, as with an old copy of its
// profile.
func (i *Identity) HasExpiredStorageCertificate() bool {
	return i.Role == protocol.RoleStorage && time.Now().After(i.GetExpiry())
}

// CreateReissueRequest returns the request for protocol.ReissueCertificate.
func (i *Identity) CreateReissueRequest() (request protocol.ReissueRequest, err error) {
	request.Certificate = i.current.Load().certificate.Leaf.Raw
	request.CertificateRequest, err = i.CreateCertificateRequest()
	return request, err
}

// ParseReissueRequest returns the member that request claims to be, and a certificate whose key the author
// holds. A thief of an earlier authority's key can claim any name, so the caller must know the key.
func (i *Identity) ParseReissueRequest(
	request protocol.ReissueRequest,
) (protocol.Peer, *x509.Certificate, error) {
	parsed, err := ParseCertificateRequest(request.CertificateRequest)
	if err != nil {
		return protocol.Peer{}, nil, err
	}
	certificate, err := x509.ParseCertificate(request.Certificate)
	if err != nil || i.FindGeneration(certificate) == 0 ||
		!bytes.Equal(certificate.RawSubjectPublicKeyInfo, parsed.RawSubjectPublicKeyInfo) {
		return protocol.Peer{}, nil, protocol.NewError(protocol.CodeInvalid,
			"certificate is not one that this alliance issued for the key of certificate_request")
	}
	peer := getSubject(certificate)
	// A storage node has no invitation. The caller makes it prove that it serves at its address.
	if time.Now().After(certificate.NotAfter) && peer.Role != protocol.RoleStorage {
		return peer, nil, protocol.NewError(protocol.CodeForbidden,
			"the certificate of %.80q has expired; ask the operator for an invitation with --renew", peer.Name)
	}
	return peer, certificate, nil
}

// StoreSecrets answers protocol.StoreSecrets.
func (i *Identity) StoreSecrets(request protocol.StoreSecretsRequest) error {
	return i.updateCredentials(func(next *credentials) error {
		if _, err := next.appendChanges([]protocol.KeyChange{request.Introduction}); err != nil {
			return err
		}
		_, err := parseSecrets(request.Introduction, request.Secrets)
		if err != nil || request.Secrets.AuthorityKey == nil {
			return protocol.NewError(protocol.CodeInvalid, "secrets are not the private keys of introduction")
		}
		return saveSecrets(i.Directory, request.Introduction, request.Secrets)
	})
}

// GetNewestSecrets returns the secrets of the newest generation, which must follow the founding one.
func (i *Identity) GetNewestSecrets() (protocol.StoreSecretsRequest, error) {
	current := i.current.Load()
	generation := current.history.GetNewestGeneration()
	held := current.secrets[generation]
	if held == nil || held.authority == nil || held.stored == nil {
		return protocol.StoreSecretsRequest{}, i.newMissingSecretsError(current)
	}
	introduction := current.history.GetIntroduction(generation)
	return protocol.StoreSecretsRequest{Introduction: introduction, Secrets: *held.stored}, nil
}

// GetTicketKey returns the ticket key of a generation after the founding one, for a storage node.
func (i *Identity) GetTicketKey(generation int) ([]byte, error) {
	current := i.current.Load()
	if held := current.secrets[generation]; held != nil && held.stored != nil {
		return held.stored.TicketKey, nil
	}
	return nil, i.newMissingSecretsError(current)
}

// CreateGeneration generates the next generation's keys, and saves their private halves in the
// operator's profile. The identity trusts them only once the introduction is committed.
func (i *Identity) CreateGeneration() (request protocol.StoreSecretsRequest, _ error) {
	current := i.current.Load()
	signerKey, err := i.loadRotationKey(current)
	if err != nil {
		return request, err
	}
	if err := i.CheckSecrets(); err != nil {
		return request, err
	}
	generation := current.history.GetNewestGeneration()
	poolID := current.secrets[generation].signer.Name()
	authority, err := createAuthority(fmt.Sprintf("%s generation %d", poolID, generation+1))
	if err != nil {
		return request, err
	}
	poolKey, poolSecret, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return request, err
	}
	rotationKey, err := generateKey()
	if err != nil {
		return request, err
	}
	introduction := protocol.KeyChange{Authority: authority.certificate.Raw, PoolKey: poolKey}
	if generation == protocol.FoundingGeneration {
		introduction.FoundingAuthority = current.getAuthority(generation).Raw
	}
	if introduction.RotationKey, err = x509.MarshalPKIXPublicKey(rotationKey.Public()); err != nil {
		return request, err
	}
	if request.Introduction, err = signChange(current.history, introduction, signerKey); err != nil {
		return request, err
	}
	request.Secrets = protocol.GenerationSecrets{
		PoolKeySeed: poolSecret.Seed(), TicketKey: deriveTicketKey(poolSecret.Seed()), FoundingPoolID: poolID,
	}
	if request.Secrets.AuthorityKey, err = x509.MarshalPKCS8PrivateKey(authority.key); err != nil {
		return request, err
	}
	if err := saveKey(
		i.Directory,
		formatFileName(rotationKeyFileFormat, request.Introduction),
		rotationKey,
	); err != nil {
		return request, err
	}
	return request, i.StoreSecrets(request)
}

// CreateRetirement signs the change that ends the rotation in progress.
func (i *Identity) CreateRetirement() (protocol.KeyChange, error) {
	current := i.current.Load()
	signerKey, err := i.loadRotationKey(current)
	if err != nil {
		return protocol.KeyChange{}, err
	}
	return signChange(current.history, protocol.KeyChange{}, signerKey)
}

// CheckRotationKey returns an error unless the identity can sign the next change.
func (i *Identity) CheckRotationKey() error {
	_, err := i.loadRotationKey(i.current.Load())
	return err
}

// loadRotationKey returns the key that signs the next change.
func (i *Identity) loadRotationKey(current *credentials) (*ecdsa.PrivateKey, error) {
	name := profilestore.AuthorityKeyFile
	if generation := current.history.GetNewestGeneration(); generation > protocol.FoundingGeneration {
		name = formatFileName(rotationKeyFileFormat, current.history.GetIntroduction(generation))
	}
	key, err := loadKey(filepath.Join(i.Directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(
			"%s lacks %s; only the founding operator's current profile can rotate keys",
			i.Directory,
			name,
		)
	}
	return key, err
}

func signChange(
	history protocol.KeyHistory, change protocol.KeyChange, key *ecdsa.PrivateKey,
) (_ protocol.KeyChange, err error) {
	change.Index, change.PreviousDigest = len(history), history.ComputeDigest()
	changeDigest := change.ComputeDigest()
	change.Signature, err = ecdsa.SignASN1(rand.Reader, key, changeDigest[:])
	return change, err
}
