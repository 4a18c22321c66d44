package predicate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var testColumns = []Column{
	{Name: "age", Levels: []float64{0, 18, 40, 65}},
	{Name: "order", Levels: []float64{-1.5, 0, 18}},
	{Name: "Sex", Values: []string{"F", "M"}},
	{Name: `it's "odd"`, Values: []string{"M", "1", "o'clock", "é"}},
	{Name: "image"},
}

// testCells has four rows. The last has only missing cells.
var testCells = [][]byte{{0, 1, 3, 4}, {0, 2, 1, 3}, {0, 1, 1, 2}, {2, 0, 1, 4}, nil}

func TestPredicatesFollowThreeValuedLogic(t *testing.T) {
	for text, expected := range map[string]string{
		"age >= 18":                               "FTT?",
		"NOT age >= 18":                           "TFF?",
		`age > "order"`:                           "TFT?",
		`age / "order" <> 1`:                      "TF??",
		`-age - -2 * 9 = 0`:                       "FTF?",
		"age NOT BETWEEN 1 AND 4e1":               "TFT?",
		"age between .5 and 18 and sex = 'M'":     "FTF?",
		"age IN (0, 65) OR TRUE":                  "TTTT",
		"age NOT IN (0, 65) AND FALSE":            "FFFF",
		"sex = 'F' OR age IS NULL":                "TFFT",
		"NOT (sex <> 'F' AND age IS NOT NULL)":    "TFFT",
		"sex = 'F' OR sex = 'M' AND age = 65":     "TFT?",
		`sex = "it's ""odd"""`:                    "FTF?",
		`"it's ""odd""" IN ('o''clock', 1, 'é')`:  "TFT?",
		"(age + 1) IS NULL -- a comment":          "FFFT",
		"'M' == Sex AND\n((age != 0)) /* text */": "FTT?",
	} {
		compiled, err := Compile(text, testColumns)
		require.NoError(t, err, text)
		actual := ""
		for _, truth := range compiled.Evaluate(testCells, 4) {
			actual += "F?T"[truth : truth+1]
		}
		require.Equal(t, expected, actual, text)
		require.Len(t, compiled.SelectRows(testCells, 4), strings.Count(expected, "T"), text)
	}
}

func TestCompileNamesTheCauseOfARefusal(t *testing.T) {
	nest := func(depth int) string { return strings.Repeat("(", depth) + "age > 1" + strings.Repeat(")", depth) }
	_, err := Compile(nest(MaxDepth), testColumns)
	require.NoError(t, err)
	_, err = Compile(strings.Repeat("age > 1 AND ", 300)+"TRUE", testColumns)
	require.NoError(t, err)
	for text, expected := range map[string]string{
		" ":                          "is empty",
		"-- age > 1":                 "incomplete",
		"age >":                      "incomplete",
		"sex = 'F":                   "syntax error at \"'F\"",
		"age > 1 sex":                "syntax error",
		"age > 1 && age < 3":         "syntax error",
		"age > 1 LIMIT 5":            "another SQL clause",
		"age > 1; DROP TABLE labs":   "another SQL clause",
		"age > 1 UNION ALL SELECT 1": "another SQL clause",
		"age IN (SELECT 1)":          "a list in parentheses",
		"age":                        "not a condition",
		"1 < age < 5":                "not a column, a decimal number or a text",
		"age = 1 IS NULL":            "not a column, a decimal number or a text",
		"abs(age) > 1":               "not a column, a decimal number or a text",
		"age > 0x10":                 "not a column, a decimal number or a text",
		"sex LIKE 'F%'":              "not a condition",
		"(age > 1 AS x)":             "not a condition",
		"weight > 1":                 `"weight" is not one of the columns ["age"`,
		`sex = "F"`:                  "a text needs single quotes",
		"sex = 'f'":                  `"f" is not a value of column "Sex", which has ["F" "M"]`,
		"sex = age":                  "not a value of column",
		"sex < 'M'":                  "has no order",
		"sex + 1 = 2":                "has no arithmetic",
		"age = '18'":                 "cannot be compared",
		"age = NULL":                 "use IS NULL",
		"image IS NULL":              "neither a number nor a category",
		nest(MaxDepth + 1):           "nests more than 32 levels",
		nest(2000):                   "nests more than 32 levels",
		nest(3000):                   "the limit is 4096",
		strings.Repeat("age+", 400) + "1 IN (" + strings.Repeat("1,", 900) + "1)": "more than 4096 operands",
	} {
		_, err := Compile(text, testColumns)
		require.ErrorContains(t, err, expected, "%.60s", text)
	}
}

func TestMaxTruthFindsAContradiction(t *testing.T) {
	for text, expected := range map[string]Truth{
		"age = 18": True, "age = 19": Unknown, `age < "order" AND sex = 'F' AND age > 10`: Unknown,
		"age IS NULL AND age IS NOT NULL": False, "1 > 2": False,
	} {
		compiled, err := Compile(text, testColumns)
		require.NoError(t, err)
		require.Equal(t, expected, compiled.FindMaxTruth(), text)
	}
}

// clients/python/tests/test_cohorts.py compares the results with DuckDB's.
func FuzzCompiledPredicateCanBeEvaluated(f *testing.F) {
	f.Add("NOT (age BETWEEN 1 AND 20 OR sex IN ('F')) AND -age / 2 IS NULL")
	f.Add("CASE WHEN INTERVAL 1 DAY THEN [1] END")
	f.Fuzz(func(t *testing.T, text string) {
		if compiled, err := Compile(text, testColumns); err == nil {
			for _, truth := range compiled.Evaluate(testCells, 4) {
				require.LessOrEqual(t, truth, compiled.FindMaxTruth())
			}
		}
	})
}
