package compatibility

import (
	"flag"
	"testing"
)

// TestMain skips the package under -short, because each test starts whole alliances.
func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		m.Run()
	}
}
