package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/recursive-pattern-omits-files.md.
func TestRecursivePatternListsEveryDepthOrIsReported(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/2023/0.parquet": part, "t/2024/01/0.parquet": part})
	require.Len(t, ExpandPatterns([]string{"t"}), 2)
	patterns := []string{"t/**/*.parquet"}
	paths := ExpandPatterns(patterns)
	_, _, err := ReadFiles(labSchema, paths, Options{})
	var report Report
	report.AddUnreadFiles(patterns, nil)
	require.True(t, len(paths) == 2 || err != nil || len(report.Issues) > 0, "only %q is read", paths)
}

func TestRecursivePatternIsRefusedWithAdvice(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/0.parquet": part, "t/2023/0.parquet": part, "t/2024/01/0.parquet": part})
	for _, pattern := range []string{"t/**/*.parquet", "t/**.parquet", "t/**/*.csv"} {
		_, _, err := ReadUsableFiles(labSchema, ExpandPatterns([]string{"t/2024", pattern}), Options{})
		require.ErrorContains(t, err, "one pattern for each depth", pattern)

		mapping := Mapping{Joins: []Join{{File: pattern, Key: labSchema.PatientID}}}
		_, _, err = ReadUsableFiles(labSchema, ExpandPatterns([]string{"t"}), Options{Mapping: mapping})
		require.ErrorContains(t, err, "one pattern for each depth", pattern)
	}
}

func TestExistingPathWithTwoAsterisksIsRead(t *testing.T) {
	writeFiles(t, map[string]string{"t/**/0.parquet": encodeParquet(t, typedRows...)})
	for _, pattern := range []string{"t", "t/**", "t/**/0.parquet", "t/*/*.parquet", "t/[*][*]/*.parquet"} {
		_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
		require.NoError(t, err, pattern)
	}
}
