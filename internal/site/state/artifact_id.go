package state

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// An artifact ID is a hash of its header, protocol.ConcentratedTag, a hash of its charge's random ID, and a MAC of
// those and of the charge. An ID from release 0.6.0 lacks the tag, and an earlier one is only a hash of the header.
const (
	chargeHashOffset = 16
	macOffset        = 24
)

// newIDSuffix returns the part of the artifact's ID that follows the hash of h.
func (s *Site) newIDSuffix(h header) []byte {
	charge := h.Charge
	charge.ArtifactID = digest.Sum(headerFormat.Marshal(h))
	copy(charge.ArtifactID[protocol.ConcentratedTagOffset:], protocol.ConcentratedTag)
	copy(charge.ArtifactID[chargeHashOffset:], hashChargeID(charge.ID))
	copy(charge.ArtifactID[macOffset:], s.computeChargeMAC(charge))
	return charge.ArtifactID[protocol.ConcentratedTagOffset:]
}

func (h *header) computeID() digest.Digest {
	hashed := *h
	hashed.IDSuffix = nil
	id := digest.Sum(headerFormat.Marshal(hashed))
	copy(id[len(id)-len(h.IDSuffix):], h.IDSuffix)
	return id
}

func hashChargeID(id digest.Digest) []byte {
	hash := digest.Sum(id[:])
	return hash[:macOffset-chargeHashOffset]
}

func (s *Site) computeChargeMAC(charge Charge) []byte {
	clear(charge.ArtifactID[macOffset:])
	mac := hmac.New(sha256.New, s.signingKey.Seed())
	mac.Write(codec.Format{Name: "site charge MAC", Version: 1}.Marshal(charge.GetReceipt()))
	return mac.Sum(nil)[:len(charge.ArtifactID)-macOffset]
}

// hasValidMAC reports whether a copy of this site created the artifact of charge, at that cost.
func (s *Site) hasValidMAC(charge Charge) bool {
	return hmac.Equal(charge.ArtifactID[macOffset:], s.computeChargeMAC(charge))
}

// isCompletedBy reports whether c was recorded during a fit, and other is the exchange's record of that fit.
func (c Charge) isCompletedBy(other Charge) bool {
	return c.ArtifactID.IsZero() && other.ID.IsZero() && c.Cost == other.Cost &&
		bytes.Equal(other.ArtifactID[chargeHashOffset:macOffset], hashChargeID(c.ID))
}
