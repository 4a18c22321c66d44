package health

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestGrowthWarningNamesWhatAnOpenTableLoses(t *testing.T) {
	status := newObservation().status
	status.Tables[0].View.PublisherCount = 8
	require.Empty(t, ListGrowthWarnings(status, 2))
	for newSiteCount, expected := range map[int]string{3: "labs has no consensus view", 23: "labs takes no batches"} {
		require.Contains(t, strings.Join(ListGrowthWarnings(status, newSiteCount), "\n"), expected)
	}
	status.Tables[0].MemberSet = protocol.MemberSet{Members: status.Tables[0].Validators, ColluderCount: 1}
	require.Empty(t, ListGrowthWarnings(status, 23))
}
