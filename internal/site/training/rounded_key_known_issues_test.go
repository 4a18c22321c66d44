package training

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// firstRoundedVisitID is the smallest integer that float32 shares with another.
const firstRoundedVisitID = 1 << 24

// encodeVisitFiles returns a CSV file with one visit for each patient, and a Parquet file with the label of each
// visit under a float32 key. Every fifth visit has the label 1.
func encodeVisitFiles(t *testing.T, firstVisitID int) (visits, labels string) {
	type labelRow struct {
		Visit float32 `parquet:"visit"`
		Label int     `parquet:"label"`
	}
	content := []byte("patient,visit,x,ward\n")
	rows := make([]labelRow, exportPatientCount)
	for index := range rows {
		content = fmt.Appendf(content, "p%04d,%d,0,a\n", index, firstVisitID+index)
		rows[index].Visit = float32(firstVisitID + index)
		if index%5 == 0 {
			rows[index].Label = 1
		}
	}
	var encoded strings.Builder
	require.NoError(t, parquet.Write(&encoded, rows))
	return string(content), encoded.String()
}

// See journal/bugs/keys/rounded-join-key.md and journal/bugs/input/rounded-keys-escape-the-input-check.md.
func TestRoundedJoinKeysAreNotTrainedOn(t *testing.T) {
	for name, newExport := range map[string]func(t *testing.T, visits, labels string) trainingExport{
		"join supplies the label": func(t *testing.T, visits, labels string) trainingExport {
			path := filepath.Join(t.TempDir(), "labels.parquet")
			require.NoError(t, os.WriteFile(path, []byte(labels), 0o600))
			return trainingExport{
				path: "input.csv", content: visits,
				mapping: fmt.Sprintf("{joins: [{file: %q, key: visit}], columns: {label: {default: 0}}}", path),
			}
		},
		"join supplies the patient ID": func(_ *testing.T, visits, labels string) trainingExport {
			return trainingExport{
				path: "input.parquet", content: labels, joinedContent: visits,
				mapping: "joins: [{file: joined.csv, key: visit}]",
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkVisits := func(firstVisitID int) trainingOutcome {
				visits, labels := encodeVisitFiles(t, firstVisitID)
				export := newExport(t, visits, labels)
				export.schema = newBooleanExport("", 0, "", "").schema
				return export.checkTraining(t, 1)
			}
			expected := map[byte]int{0: 4000, 1: 1000}
			checkVisits(1).requireAccepted(t, expected)

			outcome := checkVisits(firstRoundedVisitID - 2000)
			knownissue.ExpectFailure(t, func(t require.TestingT) { outcome.requireRefusedOrCorrect(t, expected) })
		})
	}
}
