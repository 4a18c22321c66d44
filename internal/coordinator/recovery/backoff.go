package recovery

// maxBackoffExponent lets a round last 24 s, and an election 32 s.
const maxBackoffExponent = 4

// Backoff scales all of a coordinator's timeouts for an epoch change, from the first promise to the first election,
// until one attempt fits. Every coordinator promises to each attempt, so their timeouts grow together, whoever starts
// the attempts and whichever timeout ends them. The zero value scales nothing.
type Backoff struct {
	hasAttempt bool
	exponent   int
	// elapsedTicks is the time since the first attempt with this exponent.
	elapsedTicks int
}

// Tick advances the timer by one tick.
func (b *Backoff) Tick() { b.elapsedTicks++ }

// RecordAttempt follows each new promise. Attempts that end before any timeout cause no backoff.
func (b *Backoff) RecordAttempt() {
	if !b.hasAttempt {
		*b = Backoff{hasAttempt: true}
	} else if b.elapsedTicks >= b.ScaleTimeout(rankTicks) {
		b.exponent, b.elapsedTicks = min(b.exponent+1, maxBackoffExponent), 0
	}
}

// Reset follows an acknowledgment in the promised epoch.
func (b *Backoff) Reset() { *b = Backoff{} }

// ScaleTimeout returns the current length of a timeout that is initialTicks in the first attempt.
func (b *Backoff) ScaleTimeout(initialTicks int) int { return initialTicks << b.exponent }
