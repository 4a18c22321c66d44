package agent

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/transport/transfer"
	"cirrus.example/cirrus/test/slowtest"
)

// These tests run the sites' queues and the nodes' admission in simulated time. The links, processors, disks and the
// ledger are models, with the latencies of journal/time-table.md.

// reportDelay is the time after which a node reports a wait, or the receipt of a body.
const reportDelay = 50 * time.Millisecond

func newPermitRequest(site string, flow *transfer.UploadFlow) admission.PermitRequest {
	return admission.PermitRequest{
		Site:            site,
		Size:            700_000,
		BodySize:        700_000,
		DeclaredRate:    flow.Rate,
		HasDeclaredRate: true,
		IsLate:          time.Since(flow.RequestTime) >= protocol.LateUploadAge,
	}
}

// completeUpload takes an upload from its last byte to its acknowledgement.
func completeUpload(permit *admission.Permit, flow *transfer.UploadFlow, store, commit func()) {
	defer time.AfterFunc(reportDelay, flow.OnReceipt).Stop()
	permit.EnterStage(admission.StageStoring)
	store()
	permit.EnterStage(admission.StageStored)
	permit.EnterStage(admission.StageRegistering)
	commit()
	permit.EnterStage(admission.StageRegistered)
	flow.IsQueued.Store(permit.GetWait() >= protocol.MinReportedWait)
	flow.IsOverShare.Store(permit.ShouldSlowDown())
}

// scenario describes an exchange and its load.
type scenario struct {
	siteCount, nodeCount int
	zipfExponent         float64
	// nodeRate is the mean capacity of a node, and ledgerRate that of the leader, in uploads a second.
	nodeRate, ledgerRate float64
	// writeLatency is a median. Each commit takes between the two bounds, besides its queue.
	writeLatency, minCommitLatency, maxCommitLatency time.Duration
	// loadFactor is the offered rate over the capacity.
	loadFactor float64
	// electionDuration starts at faultTime, when failedCount nodes fail too.
	electionDuration time.Duration
	failedCount      int
}

const (
	simulatedDuration = 20 * time.Second
	faultTime         = 10 * time.Second
	// Every distantInterval-th site is 80 ms away, and has 20 Mbit/s.
	distantInterval = 10
)

func (s scenario) getCapacity() float64 { return min(s.ledgerRate, s.nodeRate*float64(s.nodeCount)) }

// server serves its requests in order.
type server struct{ idleTime time.Time }

type simulatedExchange struct {
	scenario
	startTime   time.Time
	controllers []*admission.Controller

	mutex      sync.Mutex
	random     *rand.Rand
	processors []server
	ledger     server
	// wastedCount is that of the batches that were sampled and then refused.
	wastedCount int
}

func (e *simulatedExchange) hasFailed(node int) bool {
	return node < e.failedCount && time.Since(e.startTime) >= faultTime
}

func (e *simulatedExchange) waitForServer(target *server, duration time.Duration) {
	e.mutex.Lock()
	delay := max(0, time.Until(target.idleTime)) + duration
	target.idleTime = time.Now().Add(delay)
	e.mutex.Unlock()
	time.Sleep(delay)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// storeBatch makes the fastest node three times as fast as the slowest.
func (e *simulatedExchange) storeBatch(node int, random *rand.Rand) {
	speed := 0.5 + float64(node*7%e.nodeCount)/float64(e.nodeCount-1)
	e.waitForServer(&e.processors[node], scaleDuration(time.Second, (0.5+random.Float64())/(speed*e.nodeRate)))
	time.Sleep(scaleDuration(e.writeLatency, math.Exp(0.6*random.NormFloat64())))
}

func (e *simulatedExchange) commitRegistration(random *rand.Rand) {
	if elapsed := time.Since(e.startTime); elapsed >= faultTime {
		time.Sleep(faultTime + e.electionDuration - elapsed)
	}
	e.waitForServer(&e.ledger, scaleDuration(time.Second, 1/e.ledgerRate))
	time.Sleep(e.minCommitLatency + scaleDuration(e.maxCommitLatency-e.minCommitLatency, random.Float64()))
}

// exchangeLink is one site's client. Like transfer.Nodes, it waits at up to three nodes.
type exchangeLink struct {
	publishExchange
	exchange                *simulatedExchange
	site                    string
	link                    server
	roundTrip, transferTime time.Duration
}

func (l *exchangeLink) UploadBatch(ctx context.Context, _ protocol.Manifest, _ batch.Upload) (protocol.Release, error) {
	e, flow := l.exchange, transfer.GetUploadFlow(ctx)
	e.mutex.Lock()
	random := rand.New(rand.NewPCG(e.random.Uint64(), 0))
	e.mutex.Unlock()
	const samplingDuration = 10 * time.Millisecond
	time.Sleep(samplingDuration)
	node, permit, err := l.takeFirstPermit(ctx, slices.DeleteFunc(random.Perm(e.nodeCount), e.hasFailed)[:3], flow)
	if err != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.wastedCount++
		return protocol.Release{}, err
	}
	flow.OnPermit()
	time.Sleep(l.roundTrip)
	e.waitForServer(&l.link, l.transferTime)
	completeUpload(permit, flow, func() { e.storeBatch(node, random) }, func() { e.commitRegistration(random) })
	time.Sleep(l.roundTrip)
	return protocol.Release{}, nil
}

func (l *exchangeLink) takeFirstPermit(
	ctx context.Context, nodes []int, flow *transfer.UploadFlow,
) (node int, permit *admission.Permit, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var attempts sync.WaitGroup
	for _, candidate := range nodes {
		attempts.Go(func() {
			granted, failure := l.exchange.controllers[candidate].WaitForPermit(ctx, newPermitRequest(l.site, flow))
			mutex.Lock()
			defer mutex.Unlock()
			if permit != nil {
				granted.EnterStage(admission.StageFailed)
			} else if err = failure; err == nil {
				node, permit = candidate, granted
				cancel()
			}
		})
		select {
		case <-time.After(reportDelay + l.roundTrip):
			continue
		case <-ctx.Done():
		}
		break
	}
	attempts.Wait()
	return node, permit, err
}

// simulationResult covers the acknowledgements. The quiet sites are the less active half.
type simulationResult struct {
	// goodput is the share of the capacity that was used, after the first two seconds.
	goodput, wastedShare            float64
	refusedCount, quietRefusedCount int
	// p99 and quietP99 leave out the distant sites.
	p99, quietP99, distantP99 time.Duration
}

func getP99(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)*99/100]
}

// computeRates returns the sites' offered rates, in decreasing order.
func (s scenario) computeRates() (rates []float64) {
	var total float64
	for index := range s.siteCount {
		rates = append(rates, math.Pow(float64(index+1), -s.zipfExponent))
		total += rates[index]
	}
	for index := range rates {
		rates[index] *= s.loadFactor * s.getCapacity() / total
	}
	return rates
}

func (s scenario) simulate(t *testing.T) (result simulationResult) {
	synctest.Test(t, func(t *testing.T) {
		e := &simulatedExchange{
			scenario:   s,
			startTime:  time.Now(),
			random:     rand.New(rand.NewPCG(1, 2)),
			processors: make([]server, s.nodeCount),
		}
		for range s.nodeCount {
			controller := admission.NewController()
			controller.CountNodes = func() int { return s.nodeCount }
			controller.HasFailedPeer = func() bool { return e.hasFailed(0) }
			e.controllers = append(e.controllers, controller)
		}
		var nearLatencies, quietLatencies, distantLatencies []time.Duration
		var requests sync.WaitGroup
		for site, rate := range s.computeRates() {
			link := &exchangeLink{
				exchange:     e,
				site:         fmt.Sprint(site),
				roundTrip:    time.Millisecond,
				transferTime: time.Millisecond,
			}
			isDistant := site%distantInterval == 0 && rate < 1
			if isDistant {
				link.roundTrip, link.transferTime = 80*time.Millisecond, 280*time.Millisecond
			}
			p := newTestPublisher(t, link, nil)
			publish := func() {
				startTime := time.Now()
				err := publishTestBatch(t.Context(), p, 0)
				latency, isQuiet := time.Since(startTime), site >= s.siteCount/2
				e.mutex.Lock()
				defer e.mutex.Unlock()
				switch {
				case err != nil && isQuiet:
					result.quietRefusedCount++
					fallthrough
				case err != nil:
					result.refusedCount++
					return
				case isDistant:
					distantLatencies = append(distantLatencies, latency)
				case isQuiet:
					quietLatencies = append(quietLatencies, latency)
					fallthrough
				default:
					nearLatencies = append(nearLatencies, latency)
				}
				if elapsed := time.Since(e.startTime); elapsed >= 2*time.Second && elapsed < simulatedDuration {
					result.goodput += 1 / (s.getCapacity() * (simulatedDuration.Seconds() - 2))
				}
			}
			requests.Go(func() {
				random := rand.New(rand.NewPCG(3, uint64(site)))
				drawTime := func() time.Duration { return scaleDuration(time.Second, random.ExpFloat64()/rate) }
				for offset := drawTime(); offset < simulatedDuration; offset += drawTime() {
					time.Sleep(time.Until(e.startTime.Add(offset)))
					requests.Go(publish)
				}
			})
		}
		requests.Wait()
		result.p99, result.quietP99 = getP99(nearLatencies), getP99(quietLatencies)
		result.distantP99 = getP99(append(distantLatencies, 0))
		result.wastedShare = float64(e.wastedCount) / float64(len(nearLatencies))
	})
	t.Logf("%+v; p99: %v, quiet %v, distant %v", result, result.p99, result.quietP99, result.distantP99)
	return result
}

var (
	oneMachine = scenario{
		siteCount:        60,
		nodeCount:        5,
		zipfExponent:     0.9,
		nodeRate:         120,
		ledgerRate:       3000,
		writeLatency:     20 * time.Millisecond,
		minCommitLatency: 10 * time.Millisecond,
		maxCommitLatency: 60 * time.Millisecond,
	}
	fortyMachines = scenario{
		siteCount:        1000,
		nodeCount:        15,
		zipfExponent:     0.7,
		nodeRate:         90,
		ledgerRate:       3000,
		writeLatency:     70 * time.Millisecond,
		minCommitLatency: 200 * time.Millisecond,
		maxCommitLatency: 500 * time.Millisecond,
	}
)

func TestTwiceTheCapacityKeepsTheGoodputAndTheTail(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := oneMachine
	s.loadFactor = 2
	result := s.simulate(t)
	require.Greater(t, result.goodput, 0.98)
	require.Less(t, result.wastedShare, 0.1)
	require.Zero(t, result.quietRefusedCount)
	require.Less(t, result.quietP99, 500*time.Millisecond)
	require.Less(t, result.p99, 1200*time.Millisecond, "with the first two seconds, in which nothing is refused")
}

func TestOverloadedThousandSitesLeaveNoUnequalNodeIdle(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := fortyMachines
	s.loadFactor = 1.2
	result := s.simulate(t)
	require.Greater(t, result.goodput, 0.98)
	require.Zero(t, result.quietRefusedCount)
	require.Less(t, result.quietP99, 1100*time.Millisecond)
	require.Less(t, result.p99, 1500*time.Millisecond)
	require.Less(t, result.distantP99, 1800*time.Millisecond)
}

func TestLosingTheLeaderAndAThirdOfTheNodesRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := fortyMachines
	s.loadFactor, s.electionDuration, s.failedCount = 0.6, time.Second, s.nodeCount/3
	result := s.simulate(t)
	require.Zero(t, result.refusedCount)
	require.Less(t, result.p99, 1500*time.Millisecond)
}
