package records

import (
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
)

// maxAgeInYears is the highest bound of a column that may hold a patient's age in years.
const maxAgeInYears = 150

// patientAgePattern excludes names such as gestational_age and specimen_age.
var patientAgePattern = regexp.MustCompile(`^(patient_)?age(_at_.+)?$`)

// ageUnitSpellings lists the spellings of each unit, starting with its canonical name.
var ageUnitSpellings = [][]string{
	strings.Fields("years year yrs yr y a jahre ans años"),
	strings.Fields("months month mths mth mos mon mo m monate mois meses"),
	strings.Fields("weeks week wks wk w wochen semaines semanas"),
	strings.Fields("days day d tage jours días dias"),
	strings.Fields("hours hour hrs hr h stunden heures horas"),
}

// parseAgeUnit returns the canonical name of the unit in text, or "".
func parseAgeUnit(text string) string {
	text = strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "in "), "completed ")
	text = strings.TrimSuffix(strings.TrimSuffix(text, "."), "(s)")
	for _, spellings := range ageUnitSpellings {
		if slices.Contains(spellings, text) {
			return spellings[0]
		}
	}
	return ""
}

// inferAgeUnit returns the likely unit of an age column for which the schema names none, or "".
func inferAgeUnit(column *schema.Column) string {
	name := strings.ToLower(column.Name)
	words := strings.Split(name, "_")
	if column.Unit != "" || !column.IsNumeric() || !slices.Contains(words, "age") {
		return ""
	}
	if unit := parseAgeUnit(words[len(words)-1]); unit != "" {
		return unit
	}
	if patientAgePattern.MatchString(name) && column.Max <= maxAgeInYears {
		return "years"
	}
	return ""
}

// isEvidentAgeUnit reports whether text is a unit of this age column, and no ward such as M or DAY.
func (e *cellEncoder) isEvidentAgeUnit(text string) bool {
	return e.ageUnit != "" && len(text) > 1 && !strings.EqualFold(text, "day") && parseAgeUnit(text) != ""
}
