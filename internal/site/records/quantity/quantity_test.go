package quantity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	for text, expected := range map[string]Result{
		"1,234.5":      {Values: []float64{1234.5}},
		"1.234,5":      {Values: []float64{1234.5}},
		"1\u202f234,5": {Values: []float64{1234.5}},
		"1'234":        {Values: []float64{1234}},
		"1,234,567":    {Values: []float64{1234567}},
		"1,234":        {Values: []float64{1234, 1.234}},
		"0,234":        {Values: []float64{0.234}},
		"−.5":          {Values: []float64{-0.5}},
		"+1,5E2":       {Values: []float64{150}},
		">= 60 mL/min": {Values: []float64{60}, Censoring: AboveLimit, Unit: "mL/min"},
		"5 10^9/L":     {Values: []float64{5}, Unit: "x10^9/L"},
		"5.429.285":    {HasPeriodGroups: true},
		"12 34":        {},
		"1,2,3":        {},
		"3-5":          {},
		"1e999":        {},
	} {
		require.Equal(t, expected, Parse(text, NotationLikelyPoint), text)
	}
}

func FuzzParsePlainAgreesWithParse(f *testing.F) {
	for _, text := range []string{"0", "-1.5", "1,234", "1.234", "0,125", ".5", "5.", "-", "0.30000000000000004", "99999999999999999999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for notation := range NotationComma + 1 {
			result := Parse(text, notation)
			if value, isPlain := ParsePlain(text, notation); isPlain {
				require.Equal(t, Result{Values: []float64{value}}, result)
			}
		}
	})
}

func TestFindConversion(t *testing.T) {
	for _, test := range []struct {
		source, target  string
		value, expected float64
	}{
		{"g/L", "g/dL", 130, 13}, {"µmol/l", "mmol/L", 500, 0.5}, {"K/uL", "10*9/L", 7, 7}, {"cells/cumm", "10^9/L", 7800, 7.8},
		{"°F", "Cel", 98.6, 37}, {"[lb_av]", "kg", 100, 45.359237}, {"mm[Hg]", "mmHg", 120, 120}, {"bpm", "/min", 70, 70}, {"IU/L", "U/L", 3, 3},
		{"G/l", "/uL", 6, 6000}, {"10^3/mcL", "G/L", 6, 6}, {"x10(3)/uL", "10*9/L", 6, 6}, {"10³/mm³", "/nL", 6, 6}, {"Thou/cmm", "10^9/L", 6, 6},
		{"10¹²/L", "M/uL", 4, 4}, {"Mio/µl", "T/L", 4, 4}, {"10**6{RBC}/uL", "Tpt/l", 4, 4}, {"10^3 cells per uL", "E9/L", 6, 6},
		{"G/L", "g/dL", 130, 13}, {"gm%", "g/L", 13, 130}, {"L/L", "%", 0.4, 40}, {"mL/min/{1.73_m2}", "mL/min/1.73m²", 9, 9},
		{"kg/m^2", "kg/m2", 20, 20}, {"{beats}/min", "bpm", 70, 70},
	} {
		conversion, exists := FindConversion(test.source, test.target)
		require.True(t, exists, test)
		require.InDelta(t, test.expected, conversion.Apply(test.value), 1e-9, test)
	}
	for source, target := range map[string]string{"mg/dL": "mmol/L", "mEq/L": "mmol/L", "IU/mL": "mg/L", "g/L": "10^9/L", "{INR}": "{ratio}"} {
		_, exists := FindConversion(source, target)
		require.False(t, exists, source)
	}
}
