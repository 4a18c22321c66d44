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

// eventSuffixPattern matches names such as age_at_index_day and age_at_30_days, but not age_at_onset_days.
var eventSuffixPattern = regexp.MustCompile(`(?i)^(patient_)?age_at_(.+_)?(month|week|day|hour|\d+_[a-z]+)$`)

// ageUnitNamePattern matches snake-case names that state their own unit, such as age_years and age_yr. A singular
// unit elsewhere may belong to an event, as in age_at_year_end.
var ageUnitNamePattern = regexp.MustCompile(`(years|yrs|months|weeks|days|hours)($|_)|` +
	`age_?(y|year|(in_?)?yr)_*($|_at_)`)

// eventTimePattern matches a plural unit that may belong to an event, as in age_at_30_days and age_at_years_end.
var eventTimePattern = regexp.MustCompile(`(years|yrs|months|weeks|days)_(end|start)|` +
	`(\d|(^|_)(at|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|[a-z]+teen|thirty|sixty|ninety))` +
	`_?(years|yrs|months|weeks|days|hours)`)

// camelCaseBoundaryPattern matches the last letter of a word and the first of the next, as in AgeYear.
var camelCaseBoundaryPattern = regexp.MustCompile(`([a-z])([A-Z])`)

// hasAgeUnitInName reports whether name has a unit that cannot be part of an event's name.
func hasAgeUnitInName(name string) bool {
	name = strings.ToLower(camelCaseBoundaryPattern.ReplaceAllString(name, "${1}_${2}"))
	name = strings.NewReplacer(" ", "_", ".", "_").Replace(name)
	return ageUnitNamePattern.MatchString(eventTimePattern.ReplaceAllString(name, "_at_"))
}

// maxWardCodeLength is the length up to which a spelling of an age unit, such as MO or HRS, may be a ward.
const maxWardCodeLength = 3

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

// isUnexpectedAgeUnit reports whether text is a unit of time for which this age column has no conversion.
func (e *cellEncoder) isUnexpectedAgeUnit(text string) bool {
	if e.ageUnit == "" || slices.Contains([]string{"", e.ageUnit}, parseAgeUnit(text)) {
		return false
	}
	_, isKnown := e.findConversion(text)
	return !isKnown
}

// mayEndInEventName reports whether column may hold years, although the last word of its name is another unit.
func mayEndInEventName(column *schema.Column) bool {
	return column.Max <= maxAgeInYears && eventSuffixPattern.MatchString(column.Name)
}

// isAgeUnitOrWard reports whether text in an unapplied unit field may be a ward, or an age unit without a conversion.
func (e *cellEncoder) isAgeUnitOrWard(text string) bool {
	if len(text) > maxWardCodeLength || !e.isEvidentAgeUnit(text) {
		return false
	}
	_, isKnown := e.findConversion(text)
	return !isKnown && e.mayBeWard(text)
}
