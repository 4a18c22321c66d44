package schema_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestAlterationOnlyAdds(t *testing.T) {
	const age, sex = `{name: age, type: integer, min: 1, max: 110}`, `{name: sex, type: category, values: [F, M]}`
	const document = `{name: labs, kind: table, patient_id: id, max_rows_per_patient: 4, label: sepsis,
		constraints: ["age > 2"], columns: [` + age + `, ` + sex + `, {name: sepsis, type: category, values: [n, y]}]}`
	listAdditions := func(replacements ...string) ([]string, error) {
		return schema.MustParse(
			document,
		).ListAdditions(
			schema.MustParse(strings.NewReplacer(replacements...).Replace(document)),
		)
	}
	additions, err := listAdditions("label: sepsis", "outcomes: [sepsis]", "min: 1,", "min: 1, scale: linear,")
	require.NoError(t, err)
	require.Empty(t, additions)
	additions, err = listAdditions("label: sepsis", "outcomes: [sepsis, age]", "F, M", "F, M, X",
		age, `{name: pulse, type: float, min: 0, max: 9}, `+age, `"age > 2"`, `"pulse > 1", "age > 2"`)
	require.NoError(t, err)
	require.Equal(
		t,
		[]string{`value "X" of column "sex"`, `column "pulse"`, `outcome "age"`, `constraint "pulse > 1"`},
		additions,
	)

	for expected, replacements := range map[string][]string{
		`patient_id changes from "id" to "visit"`:                {"patient_id: id", "patient_id: visit"},
		"max_rows_per_patient changes from 4 to 40":              {"patient: 4", "patient: 40"},
		`column "sex" is removed or renamed`:                     {"name: sex", "name: gender"},
		`column "sex" moves before column "age"`:                 {age, sex, sex, age},
		`type of column "age" changes from "integer" to "float"`: {"integer", "float"},
		`min of column "age" changes from 1 to 0`:                {"min: 1", "min: 0"},
		`max of column "age" changes from 110 to 120`:            {"110", "120"},
		`scale of column "age" changes from "linear" to "log"`:   {"110", "110, scale: log"},
		`unit of column "age" changes from "" to "a"`:            {"110", "110, unit: a"},
		`value "M" of column "sex" is removed`:                   {"F, M", "F"},
		`value "F" of column "sex" moves from position 1 to 2`:   {"F, M", "X, F, M"},
		`outcome "sepsis" is removed`:                            {"label: sepsis", "label: sex"},
		`outcome "sepsis" moves from position 1 to 2`:            {"label: sepsis", "outcomes: [sex, sepsis]"},
		`derive of column "age" changes`:                         {"110", "110, derive: {from: sex, aggregate: count}", "label:", "time: {name: t}, label:"},
		`constraint "age > 2" is removed or changed`:             {"age > 2", "age > 3"},
	} {
		_, err := listAdditions(replacements...)
		require.ErrorContains(t, err, expected)
	}
}

// The descriptors that gray and color share by name have different values for one image.
func TestAlterationKeepsTheTexture(t *testing.T) {
	parseTable := func(column string) *schema.Schema {
		return schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [
			{name: age, type: integer, min: 0, max: 99}, ` + column + `{name: y, type: category, values: [a, b]}]}`)
	}
	gray := parseTable("{name: image, type: texture, channels: 1},")
	_, err := gray.ListAdditions(parseTable("{name: image, type: texture, channels: 3},"))
	require.ErrorContains(t, err, `texture channels of column "image_median" changes from 1 to 3`)
	_, err = parseTable("{name: image_median, type: float, min: -6, max: 6},").ListAdditions(gray)
	require.ErrorContains(t, err, `texture channels of column "image_median" changes from 0 to 1`)
	_, err = parseTable("").ListAdditions(gray)
	require.NoError(t, err)
}
