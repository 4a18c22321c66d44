package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCohortWarningNeedsARareCohortOrDisagreement(t *testing.T) {
	agreeing := []float64{0.009, 0.01, 0.011, 0.012, 0.01, 0.01, 0, 0.5}
	require.Empty(t, judgeCohortShare(0.01, agreeing), "two outliers of eight are no disagreement")
	require.Empty(t, judgeCohortShare(0.01, []float64{0.5, 0.001}))
	require.Contains(t, judgeCohortShare(0.02, agreeing), "2% of the view, and 1% to 1.1% of typical sites' rows")
	require.Contains(t, judgeCohortShare(0.01, []float64{0, 0.002, 0.01, 0.02, 0.03}), "within the privacy noise")
	require.Contains(t, judgeCohortShare(0.0005, []float64{0.0005, 0.0005, 0.0005}), "only 0.05% of the rows")
}
