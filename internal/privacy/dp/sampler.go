package dp

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// sampler draws from exact distributions using only uniform integers, so its output has none of
// the floating-point artifacts that reveal a noised value. The algorithms are those of Canonne,
// Kamath and Steinke, "The Discrete Gaussian for Differential Privacy" (2020).
type sampler struct{ *rand.Rand }

func newSampler() sampler {
	var key [32]byte
	_, _ = cryptorand.Read(key[:]) // It never returns an error: it ends the program instead.
	return sampler{rand.New(rand.NewChaCha8(key))}
}

// drawBernoulli returns true with probability numerator/denominator.
func (s sampler) drawBernoulli(numerator, denominator uint64) bool {
	return numerator >= denominator || s.Uint64N(denominator) < numerator
}

// drawExpOf returns true with probability exp(-p), where p is the probability of drawTrial.
func (s sampler) drawExpOf(drawTrial func() bool) bool {
	term := uint64(1)
	for s.drawBernoulli(1, term) && drawTrial() {
		term++
	}
	return term%2 == 1
}

// drawExpBernoulli returns true with probability exp(-numerator/denominator).
func (s sampler) drawExpBernoulli(numerator, denominator uint64) bool {
	for ; numerator > denominator; numerator -= denominator {
		if !s.drawExpBernoulli(1, 1) {
			return false
		}
	}
	return s.drawExpOf(func() bool { return s.drawBernoulli(numerator, denominator) })
}

// drawGaussian returns x with probability proportional to exp(-x² / (2 sigma²)). It proposes
// |x| = quotient·sigma + remainder from the discrete Laplace distribution of scale sigma.
func (s sampler) drawGaussian(sigma uint64) int64 {
	for {
		quotient := uint64(0)
		remainder := s.Uint64N(sigma)
		if !s.drawExpBernoulli(remainder, sigma) {
			continue
		}
		for s.drawExpBernoulli(1, 1) {
			quotient++
		}
		magnitude := int64(quotient*sigma + remainder)
		isNegative := s.drawBernoulli(1, 2)
		if (isNegative && magnitude == 0) || !s.acceptProposal(quotient, remainder, sigma) {
			continue
		}
		if isNegative {
			return -magnitude
		}
		return magnitude
	}
}

// acceptProposal returns true with probability exp(-(|x|/sigma - 1)² / 2). With that distance
// written as w + f, for a whole w and a fraction f, the exponent is w²/2 + w·f + f²/2. One trial
// for each term avoids sigma², which would overflow.
func (s sampler) acceptProposal(quotient, remainder, sigma uint64) bool {
	whole := uint64(0)
	fraction := sigma - remainder
	if quotient > 0 {
		whole = quotient - 1
		fraction = remainder
	}
	for range whole {
		if !s.drawExpBernoulli(fraction, sigma) {
			return false
		}
	}
	return s.drawExpBernoulli(whole*whole, 2) && s.drawExpOf(func() bool {
		return s.drawBernoulli(fraction, 2*sigma) && s.drawBernoulli(fraction, sigma)
	})
}
