package training

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/unidentified-joined-rows-pass-site-check.md.
func TestUnidentifiedJoinedRowIsReadOrFailsSiteCheck(t *testing.T) {
	for setting, missingID := range map[string]string{"fill_down: [patient]": "", "missing: [UNKNOWN]": "UNKNOWN"} {
		t.Run(setting, func(t *testing.T) {
			positiveCount, report := readJoinedLabels(t, setting, func(patient int) string {
				if patient%4 == 2 {
					return missingID
				}
				return fmt.Sprint("P", patient)
			})
			findings := ListFindings(report, sharedImageOptions)
			hasFailure := slices.ContainsFunc(findings, func(finding Finding) bool { return finding.IsFailure })
			require.True(t, positiveCount == 500 || hasFailure, "positiveCount is %d", positiveCount)
		})
	}
}
