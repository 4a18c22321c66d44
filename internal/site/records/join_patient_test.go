package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func newVisitFixture(labels, join string) fixture {
	return fixture{
		content:    "id,visit,heart_rate\n1,0,60\n2,0,70\n3,0,80\n",
		otherFiles: map[string]string{"labels.csv": labels},
		mapping: "{joins: [{file: labels.csv, " + join + "}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	}
}

func TestJoinedRowMatchesOnlyItsOwnPatient(t *testing.T) {
	newVisitFixture("id,visit,sepsis\n9,0,0\n002,0,1\n3,0,0\n", "key: visit").
		requireResult(t, []string{"1 60 _ _ 0", "2 70 _ _ 1", "3 80 _ _ 0"}, "unmatched_key labels.csv 1")
}

func TestFileKeyNamedLikeThePatientIDIsNoPatientID(t *testing.T) {
	input := newVisitFixture("id,sepsis\n70,1\n", "key: heart_rate, file_key: id")
	input.requireResult(t, []string{"1 60 _ _ 0", "2 70 _ _ 1", "3 80 _ _ 0"}, "unmatched_key labels.csv 2")
}

func TestJoinSuppliesThePatientIDOfALaterJoin(t *testing.T) {
	fixture{
		content: "visit,heart_rate,crp,sex\na,60,1,F\nb,70,2,M\n",
		otherFiles: map[string]string{
			"visits.csv": "visit,id\na,1\nb,2\n", "labels.csv": "id,visit,sepsis\n2,a,1\n1,a,0\n2,b,1\n",
		},
		mapping: "joins: [{file: visits.csv, key: visit}, {file: labels.csv, key: visit}]",
	}.requireResult(t, []string{"1 60 1 F 0", "2 70 2 M 1"})
}

// Without a patient ID, the label of a placeholder visit looks like a row of a shared lookup table.
func TestJoinedRowWithoutAPatientIDChangesOnePatient(t *testing.T) {
	data, _, err := newVisitFixture("visit,sepsis\n0,1\n", "key: visit").readInput(t)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Subset(t, formatRows(data), []string{"1 60 _ _ 0", "2 70 _ _ 0"})
	})
}

func TestKeyOfSeveralPatientsSuppliesNoPatientID(t *testing.T) {
	fixture{
		content:    "visit,heart_rate,crp,sex,sepsis\n0,60,1,F,0\n0,70,2,M,1\n5,80,3,M,1\n",
		otherFiles: map[string]string{"visits.csv": "visit,id\n0,1\n0,2\n5,3\n"},
		mapping:    "joins: [{file: visits.csv, key: visit}]",
	}.requireResult(t, []string{"3 80 3 M 1"}, "shared_key visits.csv 1", "unmatched_key visits.csv 2", "no_patient_id id 2")
}
