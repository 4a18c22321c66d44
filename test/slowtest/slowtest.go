// Package slowtest excludes slow tests from 'go test -short'.
package slowtest

import "testing"

// SkipIfShort skips the test under -short. Call it in a test, or in the fixture of tests, that takes over about
// 2 s of CPU time or waits for real timeouts.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is too slow for -short")
	}
}
