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
	// unconfirmedMargin applies until a node has been measured again.
	unconfirmedMargin = 60 * time.Millisecond
	// minProbeInterval separates a client's probes, over all nodes.
	minProbeInterval = time.Second
	// A far node is measured again after firstRecheckInterval, which then grows by recheckFactor.
	firstRecheckInterval = 2 * time.Second
	recheckFactor        = 8
	// roundTripLifetime is the time after which a higher sample replaces the least.
	roundTripLifetime = 30 * time.Minute
)

type roundTripRecord struct {
	// least is zero if no handshake has succeeded.
	least           time.Duration
	leastTime       time.Time
	recheckTime     time.Time
	recheckInterval time.Duration
	isConfirmed     bool
}

// proximity holds the least recent round trip to each address. Load only adds to a sample.
type proximity struct {
	mutex         sync.Mutex
	records       map[string]roundTripRecord
	nextProbeTime time.Time
}

func (p *proximity) addSample(address string, roundTrip time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.records[address]
	isExpired := now.Sub(record.leastTime) > roundTripLifetime
	isNew := isExpired && (record.least == 0 || roundTrip > record.least+nearMargin)
	if record.isConfirmed = !isNew; isNew {
		record.recheckInterval, record.recheckTime = firstRecheckInterval, now.Add(firstRecheckInterval)
	}
	if isExpired || roundTrip <= record.least {
		record.least, record.leastTime = roundTrip, now
	}
	p.records[address] = record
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
		return isFar && (record.isConfirmed || record.least > least+unconfirmedMargin)
	}), probed
}

// GetRoundTrip returns the least recent round trip to address, if the client has connected to it.
func (c *Client) GetRoundTrip(address string) (_ time.Duration, isKnown bool) {
	c.proximity.mutex.Lock()
	defer c.proximity.mutex.Unlock()
	roundTrip := c.proximity.records[address].least
	return roundTrip, roundTrip > 0
}

// SelectNearAddresses returns, in their order, those of addresses that are about as near as the nearest, and those
// that are not measured yet. The result may share their array. If any is distant, it probes in the background.
func (c *Client) SelectNearAddresses(addresses []string) []string {
	near, probed := c.proximity.selectNear(addresses, time.Now())
	if probed != "" {
		go func() {
			if connection, err := c.transport.dialer.Dial(c.leaders.ctx, probed); err == nil {
				link.Abort(connection)
			}
		}()
	}
	return near
}
