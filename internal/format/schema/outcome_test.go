package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func parseWithOutcomes(declaration string) (*Schema, error) {
	return Parse([]byte(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 3, ` + declaration + ` columns: [
		{name: died, type: category, values: [a, b]}, {name: age, type: integer, min: 0, max: 99},
		{name: stay, type: integer, min: 0, max: 30}, {name: ward, type: category, values: [a, b, c]},
		{name: age_mean, type: category, values: [a]}]}`))
}

func TestOutcomesNameAndLocateTheirPredictions(t *testing.T) {
	s, err := parseWithOutcomes("outcomes: [stay, ward, died],")
	require.NoError(t, err)
	require.Equal(t, []Outcome{
		{
			2,
			&s.Columns[2],
			"stay_mean",
			0,
			false,
		},
		{3, &s.Columns[3], "ward_probabilities", 1, false},
		{0, &s.Columns[0], "died_probabilities", 4, false},
	}, s.Outcomes())
	require.Equal(t, 6, s.PredictionWidth())
	require.Equal(t, 3, s.LabelIndex())
	require.Equal(t, s.Digest(), MustParse(s.Document()).Digest())

	projections := s.ListLabelProjections()
	require.Len(t, projections, 2)
	require.Equal(t, []string{"b", "c", "d", "e"}, SelectColumns(projections[0], []string{"a", "b", "c", "d", "e"}))
	require.Equal(t, "ward", projections[0].Schema.Label)
	require.Equal(t, 3, projections[0].Schema.RowBound())
	require.Len(t, projections[1].Schema.Columns, 5)
	require.Equal(t, "died", projections[1].Schema.Label)
}

func TestTableMayHaveNoOutcome(t *testing.T) {
	s, err := parseWithOutcomes("")
	require.NoError(t, err)
	require.Equal(t, -1, s.LabelIndex())
	require.Zero(t, s.ClassCount()+s.PredictionWidth()+len(s.ListLabelProjections()))
}

func TestSchemaWithALabelIsItsOwnProjection(t *testing.T) {
	s, err := parseWithOutcomes("label: died,")
	require.NoError(t, err)
	require.Same(t, s, s.ListLabelProjections()[0].Schema)
	require.NotContains(t, s.Document(), "outcomes")
}

func TestInvalidOutcomesAreRefusedByName(t *testing.T) {
	for declaration, expected := range map[string]string{
		"label: died, outcomes: [stay],":               "not both",
		"outcomes: [death],":                           `"death" is not among the columns`,
		"outcomes: [stay, stay],":                      `"stay" is listed twice`,
		"outcomes: [age_mean],":                        "at least 2 values",
		"outcomes: [age],":                             `needs the name "age_mean"`,
		"outcomes: [died, age, stay, ward, age_mean],": "a column that is no outcome",
	} {
		_, err := parseWithOutcomes(declaration)
		require.ErrorContains(t, err, expected)
	}
}
