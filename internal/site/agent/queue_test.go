package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/transport/transfer"
)

// countingGenerator reports each batch that it allocates.
type countingGenerator struct {
	generator.Generator
	sampled chan<- struct{}
}

func (g countingGenerator) Sample(_ [32]byte, rowCount int) *batch.Batch {
	if g.sampled != nil {
		g.sampled <- struct{}{}
	}
	return batch.New(testSchema, rowCount)
}

var (
	testSchema    = simulator.LabSchema()
	testGenerator = state.ArtifactInfo{ID: digest.Digest{1}, Table: "labs"}
)

func newTestPublisher(t *testing.T, exchange publishExchange, sampled chan<- struct{}) *publisher {
	generators := newModelCache(t.Context(), nil, protocol.ArtifactGenerator, kind.LoadGenerator)
	generators.models.Add(testGenerator.ID, &chargedModel[generator.Generator]{
		ArtifactInfo: testGenerator, schema: testSchema, model: countingGenerator{sampled: sampled},
	})
	return &publisher{exchange: exchange, generators: generators}
}

func publishTestBatch(ctx context.Context, p *publisher, index int) error {
	_, err := p.publishBatch(ctx, PublishRequest{
		Table: testGenerator.Table, GeneratorID: testGenerator.ID, ReleaseID: fmt.Sprint(index), RowCount: 1,
	}, false)
	return err
}

// The storage node never answers, so no publish ends before its context does.
func TestPublisherBoundsItsBatchesAndRefusesTheExcessUnsampled(t *testing.T) {
	const excessCount = 10
	cluster := coordinatortest.Start(t, 1, 1)
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	client, err := exchangeclient.Open(site)
	require.NoError(t, err)
	defer client.Close()
	sampled := make(chan struct{}, maxPublishCount+excessCount)
	p := newTestPublisher(t, client, sampled)

	ctx, cancel := context.WithCancel(t.Context())
	var publishes sync.WaitGroup
	defer publishes.Wait()
	defer cancel()
	failures := make(chan error, maxPublishCount+excessCount)
	startTime := time.Now()
	for index := range maxPublishCount + excessCount {
		publishes.Go(func() {
			failures <- publishTestBatch(ctx, p, index)
		})
	}
	for range excessCount {
		refusal := protocol.ConvertError(<-failures)
		// On a loaded machine, the excess may arrive when the node's silence already counts as an outage.
		// TestExcessAtASilentNodeIsAnOverloadAndThenAnOutage checks both codes in simulated time.
		if refusal.Code != protocol.CodeUnavailable || time.Since(startTime) <= maxAnswerGap {
			require.Equal(t, protocol.CodeOverloaded, refusal.Code)
		}
		require.Contains(t, refusal.Message, "too many publishes in progress")
		require.Positive(t, refusal.RetryAfterMs)
	}
	for range 8 {
		<-sampled
	}
	if sampledCount := len(sampled); time.Since(startTime) < burstTimeout {
		require.Zero(t, sampledCount)
	}
	require.Empty(t, failures)
}

const (
	simulatedCapacity = 100
	serviceTime       = time.Second / simulatedCapacity
)

// simulatedNode has a storage node's admission, and completes simulatedCapacity uploads a second.
type simulatedNode struct {
	controller *admission.Controller
	processor  chan struct{}
	// link is full while the node is silent.
	link chan struct{}
}

func newSimulatedNode() simulatedNode {
	return simulatedNode{admission.NewController(), make(chan struct{}, 1), make(chan struct{}, 1)}
}

// simulatedLink connects one site to a simulatedNode.
type simulatedLink struct {
	publishExchange
	node simulatedNode
	site string
}

func (l simulatedLink) UploadBatch(ctx context.Context, _ protocol.Manifest, _ batch.Upload) (protocol.Release, error) {
	l.node.link <- struct{}{}
	<-l.node.link
	flow := transfer.GetUploadFlow(ctx)
	permit, err := l.node.controller.WaitForPermit(ctx, newPermitRequest(l.site, flow))
	if err != nil {
		return protocol.Release{}, err
	}
	flow.OnPermit()
	completeUpload(permit, flow, func() {
		l.node.processor <- struct{}{}
		time.Sleep(serviceTime)
		<-l.node.processor
	}, func() {})
	return protocol.Release{}, nil
}

// simulatedSite records the simulated durations of one publisher's requests.
type simulatedSite struct {
	publisher *publisher
	requests  sync.WaitGroup

	mutex                  sync.Mutex
	acknowledged, refusals []time.Duration
}

func newSimulatedSite(t *testing.T, node simulatedNode, name string) *simulatedSite {
	return &simulatedSite{publisher: newTestPublisher(t, simulatedLink{node: node, site: name}, nil)}
}

// requestPublishes makes count requests, one in each interval, and does not wait for them.
func (s *simulatedSite) requestPublishes(t *testing.T, count int, interval time.Duration) {
	for index := range count {
		s.requests.Go(func() {
			time.Sleep(time.Duration(index) * interval)
			startTime := time.Now()
			err := publishTestBatch(t.Context(), s.publisher, index)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if err == nil {
				s.acknowledged = append(s.acknowledged, time.Since(startTime))
				return
			}
			refusal := protocol.ConvertError(err)
			if refusal.Code != protocol.CodeOverloaded || refusal.RetryAfterMs == 0 {
				t.Errorf("the refusal is %v; expected an overload with a retry time", err)
			}
			s.refusals = append(s.refusals, time.Since(startTime))
		})
	}
}

func getMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

func TestOverloadRefusesBusySitesQuicklyAndKeepsTheGoodput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, busySiteCount = 30, 3
		node := newSimulatedNode()
		startTime := time.Now()
		var sites []*simulatedSite
		for index, rate := range []int{150, 80, 60, 2, 2, 2, 2, 2} {
			sites = append(sites, newSimulatedSite(t, node, fmt.Sprint(index)))
			sites[index].requestPublishes(t, rate*seconds, time.Second/time.Duration(rate))
		}
		acknowledgedCount := 0
		for index, site := range sites {
			site.requests.Wait()
			acknowledgedCount += len(site.acknowledged)
			if index >= busySiteCount {
				require.Empty(t, site.refusals)
				require.Less(t, slices.Max(site.acknowledged), 500*time.Millisecond)
				continue
			}
			require.Greater(t, len(site.acknowledged), seconds*simulatedCapacity/4)
			require.Less(t, getMedian(site.acknowledged), 1200*time.Millisecond)
			require.Less(t, getMedian(site.refusals), 2*overloadTimeout)
			require.Less(t, slices.Max(slices.Concat(site.acknowledged, site.refusals)), burstTimeout+2*time.Second)
		}
		require.Greater(t, float64(acknowledgedCount), 0.99*simulatedCapacity*time.Since(startTime).Seconds())
	})
}

// The rates of the sites follow Zipf's law, so some are near their fair share.
func TestAcceptedPublishesArePromptAtTwiceTheCapacityAndNoneIsRefusedBelowIt(t *testing.T) {
	for _, loadFactor := range []float64{0.95, 2} {
		synctest.Test(t, func(t *testing.T) {
			const seconds, siteCount, harmonicSum = 60, 10, 2.929
			node := newSimulatedNode()
			var sites []*simulatedSite
			for index := range siteCount {
				rate := loadFactor * simulatedCapacity / harmonicSum / float64(index+1)
				sites = append(sites, newSimulatedSite(t, node, fmt.Sprint(index)))
				sites[index].requestPublishes(t, int(rate*seconds), time.Duration(float64(time.Second)/rate))
			}
			var acknowledged []time.Duration
			for _, site := range sites {
				site.requests.Wait()
				acknowledged = append(acknowledged, site.acknowledged...)
				if loadFactor < 1 {
					require.Empty(t, site.refusals)
				}
			}
			slices.Sort(acknowledged)
			require.Greater(t, float64(len(acknowledged)), 0.99*min(1, loadFactor)*simulatedCapacity*seconds)
			require.Less(t, acknowledged[len(acknowledged)*99/100], 800*time.Millisecond)
		})
	}
}

func TestBurstsAndOutagesAreQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		site := newSimulatedSite(t, node, "site")
		site.requestPublishes(t, maxPublishCount, 0)
		site.requests.Wait()

		node.processor <- struct{}{}
		site.requestPublishes(t, 100, time.Second/2)
		time.Sleep(time.Minute)
		<-node.processor
		site.requests.Wait()
		require.Empty(t, site.refusals)
	})
}

// The requests that were sent to a paused agent arrive at once, and before any new one.
func TestTheBacklogOfAPauseLeavesRoomForNewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount = 1000
		site := newSimulatedSite(t, newSimulatedNode(), "site")
		site.requestPublishes(t, backlogCount, 0)
		synctest.Wait()
		require.Len(t, site.refusals, backlogCount-maxPublishCount)

		startTime := time.Now()
		require.NoError(t, publishTestBatch(t.Context(), site.publisher, backlogCount))
		require.LessOrEqual(t, time.Since(startTime), 10*serviceTime)
		site.requests.Wait()
		require.Len(t, site.acknowledged, maxPublishCount-1)
	})
}

func TestMemoryBoundsTheBatchesThatNodesHaveReceived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize = 4 << 20
		var queue publishQueue
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range memoryLimit / batchSize {
			publish, err := queue.admitPublish(ctx, batchSize)
			require.NoError(t, err)
			queue.newFlow(publish).OnReceipt()
		}
		_, err := queue.admitPublish(ctx, 1)
		require.ErrorContains(t, err, "timed out in this site's queue")
	})
}

// silentNode acknowledges no upload until resume is called.
type silentNode struct {
	simulatedNode
	// permitCount is the number of bodies that the node receives meanwhile. They leave the site's window.
	permitCount int
	resume      func()
}

// testSilentNode runs test with a node that is cut off, and with one that receives bodies but stores none.
func testSilentNode(t *testing.T, test func(*testing.T, silentNode)) {
	for name, permitCount := range map[string]int{"cut off": 0, "stalled": 24} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newSimulatedNode()
				blocked := node.link
				if permitCount > 0 {
					blocked = node.processor
				}
				blocked <- struct{}{}
				test(t, silentNode{node, permitCount, func() { <-blocked }})
			})
		})
	}
}

func TestExcessAtASilentNodeIsAnOverloadAndThenAnOutage(t *testing.T) {
	testSilentNode(t, func(t *testing.T, node silentNode) {
		const excessCount = 10
		sampled := make(chan struct{}, maxPublishCount+3*excessCount)
		p := newTestPublisher(t, simulatedLink{node: node.simulatedNode, site: "site"}, sampled)
		failures := make(chan error, cap(sampled))
		var publishes sync.WaitGroup
		defer publishes.Wait()
		defer node.resume()
		requireRefusals := func(publishCount, expectedSampledCount int, expected protocol.Code) {
			for index := range publishCount {
				publishes.Go(func() { failures <- publishTestBatch(t.Context(), p, index) })
			}
			synctest.Wait()
			require.Len(t, sampled, expectedSampledCount)
			require.Len(t, failures, excessCount)
			for range excessCount {
				refusal := protocol.ConvertError(<-failures)
				require.Equal(t, expected, refusal.Code)
				require.Positive(t, refusal.RetryAfterMs)
			}
		}
		requireRefusals(maxPublishCount+excessCount, initialWindowSize, protocol.CodeOverloaded)
		time.Sleep(maxAnswerGap)
		requireRefusals(excessCount, initialWindowSize+node.permitCount, protocol.CodeOverloaded)
		time.Sleep(time.Millisecond)
		requireRefusals(excessCount, initialWindowSize+node.permitCount, protocol.CodeUnavailable)
	})
}

func TestSiteKeeps32PublishesWaitingForASilentNode(t *testing.T) {
	testSilentNode(t, func(t *testing.T, node silentNode) {
		sampled := make(chan struct{}, maxPublishCount)
		site := &simulatedSite{
			publisher: newTestPublisher(t, simulatedLink{node: node.simulatedNode, site: "site"}, sampled),
		}
		site.requestPublishes(t, maxPublishCount, 0)
		time.Sleep(time.Minute)
		sampledCount := len(sampled)
		node.resume()
		site.requests.Wait()
		require.Equal(t, 32+node.permitCount, sampledCount)
	})
}

// delayedLink acknowledges each upload after its share of a link, and then a fixed latency.
type delayedLink struct {
	publishExchange
	link                  chan struct{}
	transferTime, latency time.Duration
}

func (l delayedLink) UploadBatch(ctx context.Context, _ protocol.Manifest, _ batch.Upload) (protocol.Release, error) {
	l.link <- struct{}{}
	time.Sleep(l.transferTime)
	<-l.link
	transfer.GetUploadFlow(ctx).OnReceipt()
	time.Sleep(l.latency)
	return protocol.Release{}, nil
}

func TestWindowCoversLatencyButFillsNoQueue(t *testing.T) {
	for name, test := range map[string]struct {
		transferTime, latency        time.Duration
		minWindowSize, maxWindowSize float64
	}{
		"slow acknowledgements": {0, 2 * time.Second, 99, 101},
		"slow link":             {300 * time.Millisecond, 0, 8, 9},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := delayedLink{
					link:         make(chan struct{}, 1),
					transferTime: test.transferTime,
					latency:      test.latency,
				}
				site := &simulatedSite{publisher: newTestPublisher(t, link, nil)}
				site.requestPublishes(t, 100*50, time.Second/50)
				time.Sleep(30 * time.Second)
				var meanActiveCount float64
				for range 64 {
					time.Sleep(time.Second)
					synctest.Wait()
					site.publisher.queue.mutex.Lock()
					meanActiveCount += float64(site.publisher.queue.activeCount) / 64
					site.publisher.queue.mutex.Unlock()
				}
				site.requests.Wait()
				require.GreaterOrEqual(t, meanActiveCount, test.minWindowSize)
				require.LessOrEqual(t, meanActiveCount, test.maxWindowSize)
			})
		})
	}
}

func TestOutageIsNotReportedAsTheSitesOverload(t *testing.T) {
	testSilentNode(t, func(t *testing.T, node silentNode) {
		site := newSimulatedSite(t, node.simulatedNode, "site")
		site.requestPublishes(t, maxWindowSize+node.permitCount, 0)
		time.Sleep(burstTimeout)
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second-burstTimeout)
		defer cancel()
		err := publishTestBatch(ctx, site.publisher, maxWindowSize+node.permitCount)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		require.ErrorContains(t, err, "the exchange has not answered for 30s")
		node.resume()
		site.requests.Wait()
	})
}

// refusingExchange refuses every upload with code, and holds one release.
type refusingExchange struct {
	code    protocol.Code
	release protocol.Release
}

func (e refusingExchange) UploadBatch(context.Context, protocol.Manifest, batch.Upload) (protocol.Release, error) {
	return protocol.Release{}, protocol.NewError(e.code, "scripted refusal")
}

func (e refusingExchange) GetRelease(_ context.Context, releaseID string) (protocol.Release, error) {
	if releaseID != e.release.ReleaseID {
		return protocol.Release{}, protocol.NewError(protocol.CodeNotFound, "no such release")
	}
	return e.release, nil
}

func TestRefusedRepeatReturnsTheFirstOutcomeAndSaysSo(t *testing.T) {
	first := protocol.Release{State: protocol.StateAccepted, Manifest: protocol.Manifest{
		ReleaseID: "monday", Table: testGenerator.Table, GeneratorID: testGenerator.ID, RowCount: 1,
	}}
	expected := Acknowledgement{Release: first, HasOtherContent: true}
	for _, code := range []protocol.Code{protocol.CodeConflict, protocol.CodeForbidden, protocol.CodeOverQuota} {
		p := newTestPublisher(t, refusingExchange{code, first}, nil)
		request := PublishRequest{Table: first.Table, GeneratorID: first.GeneratorID, ReleaseID: "monday", RowCount: 1}
		actual, err := p.requestAcknowledgement(t.Context(), request, false)
		require.NoError(t, err, code)
		require.Equal(t, expected, actual)

		request.ReleaseID = "tuesday"
		_, err = p.publishBatch(t.Context(), request, false)
		require.Equal(t, code, protocol.GetCode(err))
	}
}

// recordingExchange acknowledges every upload, and keeps its release ID.
type recordingExchange struct {
	publishExchange
	releaseIDs []string
}

func (e *recordingExchange) UploadBatch(
	_ context.Context, manifest protocol.Manifest, _ batch.Upload,
) (protocol.Release, error) {
	e.releaseIDs = append(e.releaseIDs, manifest.ReleaseID)
	return protocol.Release{Manifest: manifest}, nil
}

func TestScheduleWaitsForAGeneratorAndPublishesOnceInEachPeriod(t *testing.T) {
	for _, text := range []string{"labs", "=1m", "labs=999ms", "labs=daily"} {
		_, err := ParseSchedule(text)
		require.ErrorContains(t, err, "expected TABLE=INTERVAL", text)
	}
	schedule, err := ParseSchedule("labs=1m")
	require.NoError(t, err)
	exchange := &recordingExchange{}
	p := newTestPublisher(t, exchange, nil)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now() // The bubble starts at midnight.
		ctx, cancel := context.WithTimeout(t.Context(), 210*time.Second)
		defer cancel()
		time.AfterFunc(90*time.Second, func() {
			p.generators.active.Store(getTableRevision(testGenerator), testGenerator)
		})
		p.runSchedule(ctx, schedule)
		var expected []string
		for period := range time.Duration(3) {
			expected = append(expected, schedule.getReleaseID(start.Add((period+1)*time.Minute)))
		}
		require.Equal(t, expected, exchange.releaseIDs)
		require.Len(t, slices.Compact(expected), 3)
	})
}
