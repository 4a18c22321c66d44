package training

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measurePeakHeap returns the largest growth of the live heap during action, in bytes.
func measurePeakHeap(action func()) (peakBytes int) {
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	// Each processor holds a block. With 32, those are the whole file, and their peak depends on the scheduler.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	readLiveBytes := func() int {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return int(samples[0].Value.Uint64())
	}
	runtime.GC()
	initialBytes, done := readLiveBytes(), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		defer close(done)
		action()
	})
	defer group.Wait()
	for {
		select {
		case <-done:
			return peakBytes
		case <-time.After(time.Millisecond):
			peakBytes = max(peakBytes, readLiveBytes()-initialBytes)
		}
	}
}

func TestIdentifiersOfABulkExportNeedLittleMemory(t *testing.T) {
	const patientCount, maxBytesPerPatient = 15000, 500
	measureExport := func(identifiers ...string) int {
		layout := bundleLayout{urn: personURN, patient: `"id":"$person",` + formatIdentifiers(identifiers...)}
		content := convertToBulkExport(layout.formatBundles(0, patientCount, 1))
		defer runtime.KeepAlive(content)
		return measurePeakHeap(func() { readBundles(t, content) })
	}
	identifiers := []string{mrnMembers, `{"system":"empi","value":"$person"}`, `{"system":"ssn","value":"$person"}`}
	bytesPerPatient := (measureExport(identifiers...) - measureExport()) / patientCount
	require.Less(t, bytesPerPatient, maxBytesPerPatient)
}

func TestIdentifiersOfPatientsWithTwoBundlesNeedLittleMemory(t *testing.T) {
	// The peak of the blocks being decoded differs by up to 5 MB, which patientCount must amortize.
	const patientCount, maxBytesPerPatient = 32000, 500
	measureExport := func(identifiers ...string) int {
		layout := bundleLayout{urn: visitURN, patient: `"id":"$person",` + formatIdentifiers(identifiers...)}
		content := layout.formatBundles(0, patientCount, 2)
		defer runtime.KeepAlive(content)
		return measurePeakHeap(func() { readBundles(t, content) })
	}
	identifiers := []string{mrnMembers, `{"system":"empi","value":"$person"}`, `{"system":"ssn","value":"$person"}`}
	bytesPerPatient := (measureExport(identifiers...) - measureExport()) / patientCount
	require.Less(t, bytesPerPatient, maxBytesPerPatient)
}
