package panel

import "time"

const (
	// The capacity is a number of pending releases for each validator, counting at least
	// minValidatorCount. Random panels need the maximum to keep every validator busy.
	minCapacityFactor, maxCapacityFactor = 0.5, 3.0
	minValidatorCount                    = 60
	capacityStep                         = 1.0 / 16

	// A release is delayed if its panel takes longer than delayFactor times the base latency, plus
	// delayTolerance.
	delayFactor    = 3
	delayTolerance = 150 * time.Millisecond
	// baseLatencyMemory is about the number of panels after which an old minimum is forgotten.
	baseLatencyMemory = 4096
	// refusalTimeout is the time without a refusal that ends an overload.
	refusalTimeout = 2 * backlogRetryInterval
)

// capacityController limits the pending releases. Priority protects a quiet site in validators'
// queues, but not on processors or links that validators share. So the capacity falls while most
// releases with the highest priority are delayed. See journal/overload-admission.md.
type capacityController struct {
	factor          float64
	baseLatencies   map[*workload]time.Duration
	lastRefusalTime time.Time
}

func newCapacityController() capacityController {
	return capacityController{factor: maxCapacityFactor, baseLatencies: map[*workload]time.Duration{}}
}

// recordLatency takes the duration of a panel that had the highest priority.
func (c *capacityController) recordLatency(kind *workload, latency time.Duration, now time.Time) {
	base, isKnown := c.baseLatencies[kind]
	if !isKnown || latency < base {
		base = latency
	}
	c.baseLatencies[kind] = base + (latency-base)/baseLatencyMemory
	// Without refusals, the validators are merely slow, and a lower capacity would not help.
	if latency > delayFactor*base+delayTolerance && now.Sub(c.lastRefusalTime) < refusalTimeout {
		c.factor = max(minCapacityFactor, c.factor-capacityStep)
	} else {
		c.factor = min(maxCapacityFactor, c.factor+capacityStep)
	}
}

func (c *capacityController) getCapacity(validatorCount int) int {
	return int(c.factor * float64(max(minValidatorCount, validatorCount)))
}
