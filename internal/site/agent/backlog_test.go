package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/transfer"
)

// backloggedLink is silent until healed is closed. It then takes ten late uploads a second, and each other one at once.
type backloggedLink struct {
	publishExchange
	healed, lateTurn chan struct{}
}

func (l backloggedLink) UploadBatch(
	ctx context.Context, _ protocol.Manifest, _ batch.Upload,
) (protocol.Release, error) {
	flow := transfer.GetUploadFlow(ctx)
	<-l.healed
	if time.Since(flow.RequestTime) >= protocol.LateUploadAge {
		flow.OnDeferral()
		l.lateTurn <- struct{}{}
		time.Sleep(100 * time.Millisecond)
		<-l.lateTurn
	}
	flow.OnPermit()
	return protocol.Release{}, nil
}

func TestBacklogOfAnOutageIsNotRefusedAndDelaysNoNewRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount = 150
		link := backloggedLink{healed: make(chan struct{}), lateTurn: make(chan struct{}, 1)}
		site := &simulatedSite{publisher: newTestPublisher(t, link, nil)}
		defer site.requests.Wait()
		site.requestPublishes(t, backlogCount, 100*time.Millisecond)
		time.Sleep(30 * time.Second)
		close(link.healed)
		for range 5 {
			time.Sleep(time.Second / 4)
			startTime := time.Now()
			require.NoError(t, publishTestBatch(t.Context(), site.publisher, backlogCount))
			require.Zero(t, time.Since(startTime))
		}
		site.requests.Wait()
		require.Len(t, site.acknowledged, backlogCount)
	})
}
