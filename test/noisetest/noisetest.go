// Package noisetest makes the privacy noise of a seeded test repeatable.
package noisetest

import (
	"runtime"
	"testing"
)

// SerializeDraws sets GOMAXPROCS to 1 until restore is called, except in a benchmark. A scan fit draws the noise of
// its classes concurrently, so the seed of cryptotest.SetGlobalRandom fixes it only on one processor.
func SerializeDraws(t testing.TB) (restore func()) {
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		return func() {}
	}
	processorCount := runtime.GOMAXPROCS(1)
	return func() { runtime.GOMAXPROCS(processorCount) }
}
