package rpc

import (
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/transport/link"
)

// A TLS handshake measures one round trip to the node itself, also through a proxy or a router, and costs no extra
// message. See journal/regions.md.

const (
	// nearMargin exceeds the noise of a busy node, and the round trip between the data centers of one region.
	nearMargin = 20 * time.Millisecond
	// moveMargin is the least increase that counts as a changed route.
	moveMargin = 60 * time.Millisecond
	// minProbeInterval separates a client's probes, over all nodes.
	minProbeInterval = 500 * time.Millisecond
	// A node counts as far once a second sample, firstRecheckInterval later, agrees. The interval then grows by
	// recheckFactor.
	firstRecheckInterval = 2 * time.Second
	recheckFactor        = 16
	// After slowResponseCount slow responses in a row, a probe tells a longer route from a busy node. Each probe that
	// finds a busy one doubles the client's wait before the next, up to maxVerificationInterval.
	slowResponseCount       = 2
	maxVerificationInterval = 5 * time.Minute
	// roundTripLifetime is the time after which a higher sample replaces the least.
	roundTripLifetime = 30 * time.Minute
)

type roundTripRecord struct {
	// least is zero if no handshake has succeeded.
	least           time.Duration
	leastTime       time.Time
	recheckTime     time.Time
	recheckInterval time.Duration
	// isConfirmed is set by a sample after confirmationTime.
	isConfirmed      bool
	confirmationTime time.Time
	slowCount        int
	// isVerifying lets the next sample raise least.
	isVerifying bool
}

// proximity holds the least recent round trip to each address. Load only adds to a sample.
type proximity struct {
	mutex                sync.Mutex
	records              map[string]roundTripRecord
	nextProbeTime        time.Time
	nextVerificationTime time.Time
	verificationInterval time.Duration
}

func (p *proximity) addSample(address string, roundTrip time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.records[address]
	hasMoved := record.isVerifying && roundTrip > record.least+moveMargin
	if record.isVerifying = false; hasMoved {
		p.verificationInterval, p.nextVerificationTime = 0, now.Add(minProbeInterval)
	}
	isExpired := hasMoved || now.Sub(record.leastTime) > roundTripLifetime
	if isExpired && (record.least == 0 || roundTrip > record.least+nearMargin) {
		record.recheckInterval, record.recheckTime = firstRecheckInterval, now.Add(firstRecheckInterval)
		record.confirmationTime = record.recheckTime
	}
	record.isConfirmed = !now.Before(record.confirmationTime)
	if isExpired || roundTrip <= record.least {
		record.least, record.leastTime = roundTrip, now
	}
	p.records[address] = record
}

// addResponseTime reports whether address should be probed now.
func (p *proximity) addResponseTime(address string, duration time.Duration, now time.Time) (shouldProbe bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, isKnown := p.records[address]
	if !isKnown {
		return false
	}
	if record.slowCount++; duration <= record.least+moveMargin {
		record.slowCount = 0
	}
	if shouldProbe = record.slowCount >= slowResponseCount && !now.Before(p.nextVerificationTime); shouldProbe {
		record.slowCount, record.isVerifying = 0, true
		p.verificationInterval = min(2*max(minProbeInterval, p.verificationInterval), maxVerificationInterval)
		p.nextVerificationTime = now.Add(p.verificationInterval)
	}
	p.records[address] = record
	return shouldProbe
}

// selectNear also returns the address that should be probed now, or "".
func (p *proximity) selectNear(addresses []string, now time.Time) (near []string, probed string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var least, greatest time.Duration
	for _, address := range addresses {
		if roundTrip := p.records[address].least; roundTrip > 0 {
			if greatest = max(greatest, roundTrip); least == 0 || roundTrip < least {
				least = roundTrip
			}
		}
	}
	if greatest <= nearMargin {
		return addresses, ""
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		record := p.records[address]
		isFar := record.least > least+max(nearMargin, least/4)
		if (isFar || record.least == 0) && !now.Before(record.recheckTime) && !now.Before(p.nextProbeTime) {
			record.recheckInterval = min(
				max(firstRecheckInterval, recheckFactor*record.recheckInterval),
				roundTripLifetime,
			)
			record.recheckTime = now.Add(record.recheckInterval)
			p.records[address], p.nextProbeTime, probed = record, now.Add(minProbeInterval), address
		}
		return isFar && record.isConfirmed
	}), probed
}

// SelectNearAddresses returns, in their order, those of addresses that are about as near as the nearest, and those
// that are not measured yet. The result may share their array. If any is distant, it probes in the background.
func (c *Client) SelectNearAddresses(addresses []string) []string {
	near, probed := c.proximity.selectNear(addresses, time.Now())
	if probed != "" {
		go c.probeRoundTrip(probed)
	}
	return near
}

// GetRoundTrip returns the least recent round trip to address, or zero before the first connection.
func (c *Client) GetRoundTrip(address string) time.Duration {
	c.proximity.mutex.Lock()
	defer c.proximity.mutex.Unlock()
	return c.proximity.records[address].least
}

// RecordResponseTime takes the time until the first answer to a transfer, which is at least one round trip. It lets
// the client notice a route that has changed under its open connections.
func (c *Client) RecordResponseTime(address string, duration time.Duration) {
	if c.proximity.addResponseTime(address, duration, time.Now()) {
		go c.probeRoundTrip(address)
	}
}

func (c *Client) probeRoundTrip(address string) {
	if connection, err := c.transport.dialer.Dial(c.leaders.ctx, address); err == nil {
		link.Abort(connection)
	}
}
