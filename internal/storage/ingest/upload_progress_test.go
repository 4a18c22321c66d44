package ingest

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

type reportCounter struct {
	http.ResponseWriter
	reportCount atomic.Int64
}

func (c *reportCounter) WriteHeader(status int) {
	if status == http.StatusProcessing {
		c.reportCount.Add(1)
	}
}

func TestNodeReportsProgressOnlyWhileItRegistersUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress uploadProgress
		writer := new(reportCounter)
		stop := progress.startReports(writer)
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
