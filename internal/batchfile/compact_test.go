package batchfile

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var pixelPath = flag.String("pixels", "", "file with the raw pixels of a scan batch")

func getCPUMilliseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()) / 1e6
}

func BenchmarkCompactPixels(b *testing.B) {
	pixels, err := os.ReadFile(*pixelPath)
	require.NoError(b, err)
	compressed, scratch := bytes.Clone(pixels), bytes.Clone(pixels)
	for _, usesPrediction := range []bool{false, true} {
		b.Run(fmt.Sprint("prediction=", usesPrediction), func(b *testing.B) {
			start := getCPUMilliseconds(b)
			for range b.N {
				compressed = compressPixels(compressed, scratch, pixels, usesPrediction)
			}
			middle := getCPUMilliseconds(b)
			for range b.N {
				scratch, err = decompressPixels(scratch, compressed, usesPrediction)
			}
			b.ReportMetric((getCPUMilliseconds(b)-middle)/float64(b.N), "decode_cpu_ms")
			b.ReportMetric((middle-start)/float64(b.N), "encode_cpu_ms")
			b.ReportMetric(float64(len(compressed))/float64(len(pixels)), "size_ratio")
			require.NoError(b, err)
			require.True(b, bytes.Equal(pixels, scratch))
		})
	}
}
