package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// A storage node copies the ledger from a follower, its relay, if that is much nearer than the leader or if the leader
// is busy. See journal/follower-relays.md.

const (
	// relayProbeInterval applies while the ledger grows. A proximity would notice a longer route only after minutes.
	relayProbeInterval = 3 * time.Second
	// relayProbeCount covers a first call that has to connect.
	relayProbeCount = 2
)

// relaySelector is keyed by the addresses of the coordinators. The zero value is ready for use.
type relaySelector struct {
	mutex sync.Mutex
	// roundTrips holds the coordinators that answered the last probe, and have not failed since.
	roundTrips    map[string]time.Duration
	nextProbeTime time.Time
	// selected is the last choice, and busyAddress that choice if the leader was busy.
	selected, busyAddress string
}

// selectRelay keeps its choice within half of nearMargin, because each change interrupts the copy.
func (s *relaySelector) selectRelay(leader string, advice protocol.RelayAdvice) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var followers []string
	least := time.Hour
	for address, roundTrip := range s.roundTrips {
		if address != leader {
			followers, least = append(followers, address), min(least, roundTrip)
		}
	}
	followers = slices.DeleteFunc(
		followers,
		func(address string) bool { return s.roundTrips[address] > least+nearMargin },
	)
	minGain := nearMargin
	if s.selected != "" {
		minGain /= 2
	}
	s.selected, s.busyAddress = "", ""
	if len(followers) > 0 && (advice.IsBusy || s.roundTrips[leader] > least+minGain) {
		slices.Sort(followers)
		s.selected = followers[uint(advice.Rank)%uint(len(followers))]
	}
	if advice.IsBusy {
		s.busyAddress = s.selected
	}
	return s.selected
}

// SelectRelay returns the address of the node's relay under the advice of the leader at leaderAddress, or "".
func (c *Client) SelectRelay(leaderAddress string, advice protocol.RelayAdvice) string {
	return c.relays.selectRelay(leaderAddress, advice)
}

// GetBusyRelay returns the last result of SelectRelay if the leader was busy, and otherwise "".
func (c *Client) GetBusyRelay() string {
	c.relays.mutex.Lock()
	defer c.relays.mutex.Unlock()
	return c.relays.busyAddress
}

// ReportRelayFailure keeps SelectRelay from returning address until it has answered a probe.
func (c *Client) ReportRelayFailure(address string) {
	s := &c.relays
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.roundTrips, address)
	s.busyAddress = ""
}

// ProbeRelays measures the round trips to the coordinators in the background, unless it has done so recently.
func (c *Client) ProbeRelays() {
	s := &c.relays
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.nextProbeTime) {
		return
	}
	s.nextProbeTime = time.Now().Add(relayProbeInterval)
	addresses := c.GetCoordinators()
	measured := make(map[string]time.Duration, len(addresses))
	for _, address := range addresses {
		if roundTrip, isKnown := s.roundTrips[address]; isKnown {
			measured[address] = roundTrip
		}
		go func() {
			roundTrip, err := c.measureRoundTrip(address)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if measured[address] = roundTrip; err != nil {
				delete(measured, address)
			}
		}()
	}
	s.roundTrips = measured
}

func (c *Client) measureRoundTrip(address string) (least time.Duration, err error) {
	ctx, cancel := context.WithTimeout(c.leaders.ctx, relayProbeInterval)
	defer cancel()
	least = relayProbeInterval
	for count := 0; count < relayProbeCount && err == nil; count++ {
		startTime := time.Now()
		_, err = Call(ctx, c, address, protocol.WatchLeader, protocol.Leader{})
		least = min(least, time.Since(startTime))
	}
	return least, err
}
