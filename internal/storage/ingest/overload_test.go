package ingest

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

type reportCounter struct {
	http.ResponseWriter
	reportCount, receiptCount atomic.Int64
}

func (c *reportCounter) WriteHeader(status int) {
	switch status {
	case http.StatusProcessing:
		c.reportCount.Add(1)
	case protocol.StatusUploadReceived:
		c.receiptCount.Add(1)
	}
}

func TestNodeReportsProgressOnlyWhileItRegistersUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress uploadProgress
		writer := new(reportCounter)
		stop := progress.startReports(writer).stop
		time.Sleep(time.Second + time.Millisecond)
		require.Zero(t, writer.reportCount.Load())

		progress.recordRegistration()
		time.Sleep(10 * protocol.UploadProgressValidity)
		require.EqualValues(t, 2, writer.reportCount.Load())

		stop()
		progress.recordRegistration()
		time.Sleep(time.Second)
		require.EqualValues(t, 2, writer.reportCount.Load())
	})
}

func TestStoredUploadReportsItsReceiptOnceAndProgressForOneElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress uploadProgress
		progress.recordRegistration()
		time.Sleep(protocol.UploadProgressValidity)
		writer := new(reportCounter)
		reports := progress.startReports(writer)
		defer reports.stop()
		reports.restartAfterBody()
		reports.recordStorage()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, writer.receiptCount.Load())
		require.EqualValues(t, 4, writer.reportCount.Load())
	})
}

func TestReportsEndOnlyIfThePeersHaveSpareCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasSpareCapacity atomic.Bool
		progress := uploadProgress{havePeersSpareCapacity: hasSpareCapacity.Load}
		writer := new(reportCounter)
		countReports := func(period time.Duration) int64 {
			writer.reportCount.Store(0)
			for range period / firstProgressDelay {
				progress.recordRegistration()
				time.Sleep(firstProgressDelay)
			}
			synctest.Wait()
			return writer.reportCount.Load()
		}
		require.True(t, progress.hasSpareCapacity())
		hasSpareCapacity.Store(true)
		stop := progress.startReports(writer).stop
		require.Positive(t, countReports(minSlowWait))
		require.False(t, progress.hasSpareCapacity())
		require.Zero(t, countReports(time.Second))

		hasSpareCapacity.Store(false)
		require.Positive(t, countReports(time.Second))
		stop()
		time.Sleep(capacityPeriod + time.Millisecond)
		require.True(t, progress.hasSpareCapacity())
	})
}

func TestSpoolRefusesATruncatedBodyAndALostDirectory(t *testing.T) {
	directory := t.TempDir()
	disk, err := filestore.OpenDisk(directory, 1<<20, func(protocol.Attempt) {})
	require.NoError(t, err)
	t.Cleanup(func() { _ = disk.Close() })
	spoolText := func(text string) error {
		_, err := (&Service{disk: disk}).spoolBody(httptest.NewRecorder(), strings.NewReader(text), 4, nil)
		return err
	}
	require.ErrorContains(t, spoolText("row"), "EOF")
	require.NoError(t, os.RemoveAll(directory))
	require.ErrorIs(t, spoolText("rows"), os.ErrNotExist)
}

func TestOverloadWithoutALeaderIsAnOutage(t *testing.T) {
	service := &Service{client: rpctest.StartAlliance(t, 1).Operator}
	outage := protocol.ConvertError(service.translateOverload(protocol.NewError(protocol.CodeOverloaded, "full")))
	require.Equal(t, protocol.CodeUnavailable, outage.Code)
	require.Positive(t, outage.RetryAfterMs)
	other := protocol.NewError(protocol.CodeInvalid, "malformed")
	require.Equal(t, other, service.translateOverload(other))
}
