package records

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestSortedPartsOfOneStayAreNoRestart(t *testing.T) {
	countPatients := func(parts ...string) int {
		directory, paths := t.TempDir(), []string(nil)
		for index, part := range parts {
			path := filepath.Join(directory, fmt.Sprintf("part-%d.csv", index))
			require.NoError(t, os.WriteFile(path, []byte("id,hour,age,rate,died\n"+part), 0o600))
			paths = append(paths, path)
		}
		_, report, err := ReadFiles(hourlySchema, paths, Options{})
		require.NoError(t, err)
		return report.PatientCount
	}
	random, parts := rand.New(rand.NewPCG(1, 3)), make([]string, 4)
	for patient := range 100 {
		for index := range 48 {
			parts[random.IntN(len(parts))] += fmt.Sprintf("%d,%d,50,%d,no\n", patient, index/2, random.IntN(99))
		}
	}
	require.Equal(t, 100, countPatients(parts...))
	firstStay := formatSeries(50, 10, listTimes(0, 12)...)
	require.Zero(t, countPatients(firstStay, formatSeries(50, 90, 0, 2, 5)))
	require.Zero(t, countPatients(firstStay, formatSeries(50, 90, 0, 1, 2), formatSeries(50, 30, 0, 4, 5)))
}

func TestOrderOfShuffledMeasurementsIsNoRestart(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: course, patient_id: id, time: {name: hour, max: 72}, event: died,
		columns: [{name: weight, type: integer, min: 0, max: 99, static: true},
		{name: died, type: category, values: ["no", "yes"]}, {name: rate, type: integer, min: 0, max: 99}]}`)
	countPatients := func(lines []string) int {
		_, report := readFormattedRows(t,
			fixture{schema: tableSchema, content: "id,hour,weight,rate,died\n" + strings.Join(lines, "")})
		return report.PatientCount
	}
	var lines []string
	for patient := range 100 {
		for hour := range 24 {
			weight := map[int]string{0: "70", 8: "71", 16: "70"}[hour]
			lines = append(lines, fmt.Sprintf("%d,%d,%s,10,no\n", patient, hour, weight))
		}
	}
	rand.New(rand.NewPCG(1, 4)).Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	require.Equal(t, 100, countPatients(lines))
	require.Zero(t, countPatients([]string{formatSeries(70, 10, 0, 2, 4), formatSeries(80, 10, 1, 3)}))
	require.Zero(t, countPatients([]string{
		formatSeries(70, 10, 8, 0, 12, 2, 10, 4, 6), formatSeries(80, 10, 9, 1, 13, 3, 11, 5, 7),
	}))
}
