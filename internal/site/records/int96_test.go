package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPaddedPageOfINT96TimestampsIsRead(t *testing.T) {
	newFixture := func(timeType string) fixture {
		// Written by fastparquet.write(path, frame, times=timeType) with fastparquet 2026.11.0.
		content, err := os.ReadFile("testdata/fastparquet_" + timeType + ".parquet")
		require.NoError(t, err)
		return fixture{
			content: string(content),
			// Noon in UTC is on the next day there.
			mapping: "{time_zone: Pacific/Auckland, columns: {heart_rate: {source: drawn, days_since: 2023-01-01}}}",
		}
	}
	newFixture("int64").requireResult(t, []string{"1 59 1 F 0"})
	newFixture("int96").requireResult(t, []string{"1 59 1 F 0"})
}
