package records

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func countPatientsInFiles(t *testing.T, nameFormat string, parts ...string) int {
	directory, paths := t.TempDir(), []string(nil)
	for index, part := range parts {
		path := filepath.Join(directory, fmt.Sprintf(nameFormat, index))
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("id,hour,age,rate,died\n"+part), 0o600))
		paths = append(paths, path)
	}
	_, report, err := ReadFiles(hourlySchema, paths, Options{})
	require.NoError(t, err)
	return report.PatientCount
}

func TestStaysInSeparateFilesAreNoShardsOfOneStay(t *testing.T) {
	for name, stays := range map[string][]string{
		"recurring times": {
			formatSeries(50, 10, 0, 1, 3, 4, 7, 9), formatSeries(50, 50, 0, 2, 3, 5, 8), formatSeries(50, 90, 1, 2, 6, 7, 9),
		},
		"distinct times": {
			formatSeries(50, 10, listTimes(0.1, 8)...), formatSeries(50, 50, listTimes(0.4, 6)...),
			reverseLines(formatSeries(50, 90, listTimes(0.7, 9)...)),
		},
		"two stays": {formatSeries(50, 10, listTimes(0.1, 7)...), formatSeries(50, 50, listTimes(0.4, 6)...)},
	} {
		for _, nameFormat := range []string{
			"202%d.csv", "data_202%d.csv", "export-%d.csv", "202%d/part-0.csv", "stay_000%d.csv", "admission-000%d.csv",
			"0%d.csv", "%d.csv", "00000%d.csv", "stay_part_%d.csv", "20240%d_1.csv", "stay_20240101120%d.csv",
			"3f2b8c1e-5d4a-4c6b-9e7f-0a1b2c3d4e5%d.csv",
		} {
			require.Zero(t, countPatientsInFiles(t, nameFormat, stays...), "%s in %s", name, nameFormat)
		}
		for _, nameFormat := range []string{
			"part-0000%d.csv", "part-0000%d-3f2b8c1e-5d4a-4c6b-9e7f-0a1b2c3d4e5f-c000.csv", "part-r-0000%d", "part-%d.csv",
			"3f2b8c1e5d4a4c6b9e7f0a1b2c3d4e5f-%d.csv", "part.%d.csv", "0%d.part", "data_%d.csv", "00000%d_0",
			"000000_0_copy_%d", "labs-00000000000%d.csv",
		} {
			require.Equal(t, 1, countPatientsInFiles(t, nameFormat, stays...), "%s in %s", name, nameFormat)
		}
	}
}

func TestOneStayMaySpanFilesThatAreNoShards(t *testing.T) {
	first := formatSeries(50, 10, listTimes(0, 12)...)
	for name, second := range map[string]string{
		"a continuation": formatSeries(50, 90, listTimes(12, 10)...),
		"copies":         formatSeries(50, 10, listTimes(4, 16)...),
		"late entries":   formatSeries(50, 90, append([]float64{3.5, 9.5}, listTimes(12, 10)...)...),
	} {
		require.Equal(t, 1, countPatientsInFiles(t, "202%d.csv", first, second), name)
	}

	random, parts := rand.New(rand.NewPCG(1, 3)), make([]string, 3)
	for patient := range 1000 {
		for _, hour := range random.Perm(12) {
			parts[random.IntN(len(parts))] += fmt.Sprintf("%d,%d,50,%d,no\n", patient, hour, random.IntN(99))
		}
	}
	require.Equal(t, 1000, countPatientsInFiles(t, "export-%d.csv", parts...), "a shuffled export")
}
