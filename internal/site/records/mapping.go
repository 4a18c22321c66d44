package records

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/base/yamlfile"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

const maxMappingSize = 4 << 20

// Mapping translates a site's own names, codes and units to a schema. It never leaves the site.
// docs/reference/input.md describes each setting.
type Mapping struct {
	Encoding   string `yaml:"encoding"`
	Sheet      string `yaml:"sheet"`
	Decimal    string `yaml:"decimal"`
	DateFormat string `yaml:"date_format"`
	// TimeZone is the zone in which a time that has an offset falls on a calendar day.
	TimeZone string `yaml:"time_zone"`
	// Header names the fields of a file that has no header line, and Separator is its field separator.
	Header    stringList `yaml:"header"`
	Separator string     `yaml:"separator"`
	// HasRowNames marks records that start with a field that the header omits.
	HasRowNames bool `yaml:"row_names"`
	// HasMultilineFields declares whether a quoted CSV field may span lines.
	HasMultilineFields *bool `yaml:"multiline_fields"`
	// Missing holds further spellings of a missing cell.
	Missing   stringList `yaml:"missing"`
	PatientID string     `yaml:"patient_id"`
	// FillDown holds the fields in which a blank repeats the cell above.
	FillDown stringList `yaml:"fill_down"`
	// GroupBy merges a patient's records that agree in these fields into one row.
	GroupBy stringList `yaml:"group_by"`
	// OrderBy is the time field that selects the earliest value of a group. The default is file order.
	OrderBy string `yaml:"order_by"`
	// TimeSource is the numeric field of the schema's time, and TimePer the field at whose change it restarts.
	TimeSource string                   `yaml:"time_source"`
	TimePer    string                   `yaml:"time_per"`
	Long       *LongLayout              `yaml:"long"`
	Joins      []Join                   `yaml:"joins"`
	Columns    map[string]ColumnMapping `yaml:"columns"`
	// Exclude holds patterns of the files and directories that are no input, and Ignore the fields that qualify no value.
	Exclude stringList `yaml:"exclude"`
	Ignore  stringList `yaml:"ignore"`
	// IsPlainParquet declares that no file belongs to a lakehouse table whose log cannot be recognized.
	IsPlainParquet bool `yaml:"plain_parquet"`
	// Formulas is "stored" if every stored result of a formula was calculated.
	Formulas string `yaml:"formulas"`
	// BinaryKeys is "text" or "bytes".
	BinaryKeys string `yaml:"binary_keys"`
	// PatientKey and VisitKey are those of source.FHIRKeys.
	PatientKey string `yaml:"patient_key"`
	VisitKey   string `yaml:"visit_key"`
	// UnattributedRecords is "drop" if a first fit may omit the records that name no patient.
	UnattributedRecords string `yaml:"unattributed_records"`
	// MinPatientCount is the number of usable patients below which a fit is refused.
	MinPatientCount int `yaml:"min_patients"`
	// missingSet is derived from Missing by applyDefaults.
	missingSet missingSet
	// hasDefaultTimeSource is set if applyDefaults supplied TimeSource.
	hasDefaultTimeSource bool
}

// LongLayout names the fields of a file that has one record for each test result.
type LongLayout struct {
	Code string `yaml:"code"`
	// Value holds the fields of the result. The first that is not blank is used.
	Value      stringList `yaml:"value"`
	Unit       string     `yaml:"unit"`
	Comparator string     `yaml:"comparator"`
	// Status is the field that marks a result as preliminary, corrected or cancelled.
	Status string `yaml:"status"`
}

// Join adds the fields of another file to each record.
type Join struct {
	// File is a path, or a pattern that matches the parts of one table.
	File string `yaml:"file"`
	// Key is a field of the input or of an earlier join.
	Key string `yaml:"key"`
	// FileKey is the matching field of File. The default is Key.
	FileKey string `yaml:"file_key"`
	Sheet   string `yaml:"sheet"`
	// IsLookup marks a file whose rows belong to no patient, so that several patients may use one.
	IsLookup bool `yaml:"lookup"`
	// Keep is "first" or "last" to select one of the rows of a key, although they disagree.
	Keep string `yaml:"keep"`
}

// ColumnMapping describes the origin of one schema column.
type ColumnMapping struct {
	Source string     `yaml:"source"`
	Codes  stringList `yaml:"codes"`
	// OtherCodes holds the codes of other tests that resemble one of Codes.
	OtherCodes stringList `yaml:"other_codes"`
	Absent     bool       `yaml:"absent"`
	// IsOptional reads a Source that no file has as blank.
	IsOptional bool `yaml:"optional"`
	// Unit applies to cells that name none.
	Unit string `yaml:"unit"`
	// UnitSource and ComparatorSource are the fields that hold each cell's unit and comparator.
	UnitSource       string `yaml:"unit_source"`
	ComparatorSource string `yaml:"comparator_source"`
	// Factors maps a unit to the multiplier that converts it to the schema's unit.
	Factors map[string]float64 `yaml:"factors"`
	// Values replaces whole cells before they are parsed.
	Values  map[string]string `yaml:"values"`
	Missing stringList        `yaml:"missing"`
	// Default replaces a missing cell, but none that has a fault. EventValue is the value of a result without one.
	Default    string `yaml:"default"`
	EventValue string `yaml:"event_value"`
	OutOfRange string `yaml:"out_of_range"`
	// YearsSince and DaysSince make the value the time from another date field, or from a constant
	// YYYY-MM-DD date, to the date in Source.
	YearsSince string `yaml:"years_since"`
	DaysSince  string `yaml:"days_since"`
	// TimeSince is the same for the time of a course, as the elapsed time in the schema's unit.
	TimeSince string `yaml:"time_since"`
	// MinPatientCounts maps classes of an outcome to the number of patients below which a fit is refused.
	MinPatientCounts map[string]int `yaml:"min_patients"`
	// hasDefaultSource is set if applyDefaults supplied Source.
	hasDefaultSource bool
	// stepTime is set if the column is the time of a course.
	stepTime *schema.Time
	// time is set if the column is the schema's time, in a course or for derived columns.
	time *schema.Time
	// isStatic is set for a static column of a course.
	isStatic bool
}

// stringList is a YAML sequence, or a scalar as its only element.
type stringList []string

// UnmarshalYAML keeps each scalar's spelling, so that NULL is text and 007 keeps its zeros.
func (l *stringList) UnmarshalYAML(node *yaml.Node) error {
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		items = node.Content
	}
	for _, item := range items {
		if item.Kind != yaml.ScalarNode {
			return fmt.Errorf("line %d: expected a value or a list of values", item.Line)
		}
		*l = append(*l, item.Value)
	}
	return nil
}

// LoadMapping parses the YAML file at path. Joined files are relative to its directory.
func LoadMapping(path string) (mapping Mapping, err error) {
	content, err := yamlfile.Read(path, maxMappingSize)
	if err != nil {
		return mapping, fmt.Errorf("read mapping: %w", err)
	}
	if mapping, err = yamlfile.Decode[Mapping](content); err != nil {
		return mapping, fmt.Errorf("invalid mapping %s: %w", path, err)
	}
	for index := range mapping.Joins {
		mapping.Joins[index].File = filepaths.ResolvePattern(path, mapping.Joins[index].File)
	}
	return mapping, nil
}

// applyDefaults completes a copy of the mapping for the input at path.
func (m Mapping) applyDefaults(tableSchema *schema.Schema, path string) Mapping {
	if source.IsFHIR(path) {
		m.PatientID, m.OrderBy = cmp.Or(m.PatientID, source.FHIRPatient), cmp.Or(m.OrderBy, source.FHIREffective)
		m.Long = cmp.Or(m.Long, &LongLayout{source.FHIRCode, stringList{source.FHIRValue}, source.FHIRUnit,
			source.FHIRComparator, ""})
		layout := *m.Long
		layout.Status = cmp.Or(layout.Status, source.FHIRStatus)
		m.Long = &layout
		if m.GroupBy == nil && !tableSchema.OneRowPerPatient {
			m.GroupBy = stringList{source.FHIREncounter}
		}
	}
	m.PatientID = cmp.Or(m.PatientID, tableSchema.PatientID)
	columns := map[string]ColumnMapping{}
	maps.Copy(columns, m.Columns)
	for _, column := range tableSchema.Columns {
		rule := columns[column.Name]
		if column.Derivation != nil {
			rule.Absent = rule.Absent || columns[column.Derivation.From].Absent
		} else if rule.Source == "" && rule.Codes == nil && !rule.Absent {
			rule.Source, rule.hasDefaultSource = column.Name, true
		}
		if tableSchema.HasDerivedColumns() && column.Name == tableSchema.Time.Name {
			rule.time = tableSchema.Time
		}
		columns[column.Name] = rule
	}
	if tableSchema.HasDerivedColumns() && m.TimeSource == "" && (m.OrderBy == "" || tableSchema.Time.Unit == "") {
		m.TimeSource, m.hasDefaultTimeSource = cmp.Or(
			columns[tableSchema.Time.Name].Source,
			tableSchema.Time.Name,
		), true
	}
	m.Columns = columns
	if rule, isCourse := m.findStepTime(); isCourse && m.isGrouped() {
		// Records of different times or stays are different steps, whatever else they have in common.
		for _, name := range []string{rule.Source, m.TimePer} {
			if name != "" && !slices.Contains(m.GroupBy, name) {
				m.GroupBy = append(slices.Clip(m.GroupBy), name)
			}
		}
	}
	m.missingSet = newMissingSet(m.Missing)
	return m
}

// isGrouped reports whether several records may merge into one row.
func (m Mapping) isGrouped() bool { return m.Long != nil || m.GroupBy != nil }

func (m Mapping) validate(tableSchema *schema.Schema) error {
	err := cmp.Or(checkChoice("decimal", m.Decimal, ".", ","), checkChoice("formulas", m.Formulas, "stored"),
		checkChoice("binary_keys", m.BinaryKeys, "text", "bytes"),
		checkChoice("unattributed_records", m.UnattributedRecords, "refuse", "drop"))
	for _, join := range m.Joins {
		err = cmp.Or(err, checkChoice("keep", join.Keep, "first", "last"))
	}
	for _, pattern := range m.Exclude {
		if _, matchError := filepath.Match(pattern, ""); matchError != nil {
			err = fmt.Errorf("exclude has %q: %w", pattern, matchError)
		}
	}
	_, isCourse := m.findStepTime()
	switch {
	case err != nil:
		return err
	case m.MinPatientCount < 0:
		return fmt.Errorf("min_patients is %d; expected a positive number", m.MinPatientCount)
	case m.PatientKey == "day":
		return errors.New(`patient_key is "day"; expected id, urn or an identifier system`)
	case m.Separator != "" && (len(m.Separator) > 1 || m.Header == nil):
		return fmt.Errorf("separator is %q; expected one character, and only together with header", m.Separator)
	case len(m.Joins) > maxJoinCount:
		return fmt.Errorf("joins has %d entries; the limit is %d, and one entry may be a pattern", len(m.Joins),
			maxJoinCount)
	case (m.isGrouped() || m.FillDown != nil) && m.PatientID == "":
		return errors.New("long, group_by and fill_down require patient_id")
	case m.isGrouped() && tableSchema.HasImages():
		return errors.New("long, group_by and FHIR input require a table without images")
	case m.Long != nil && (m.Long.Code == "" || m.Long.Value == nil):
		return errors.New("long requires code and value")
	case slices.Contains(m.GroupBy, "") || slices.Contains(m.FillDown, "") || (m.Long != nil &&
		slices.Contains(m.Long.Value, "")):
		return errors.New("group_by, fill_down or long.value has an empty field name")
	case m.OrderBy != "" && !m.isGrouped() && !isCourse && (!tableSchema.HasDerivedColumns() || m.TimeSource != ""):
		return errors.New(
			"order_by requires long, group_by, a course, or derived columns and a time with a unit but no time_source",
		)
	case (m.TimeSource != "" || (m.TimePer != "" && !isCourse)) && !tableSchema.HasDerivedColumns():
		return fmt.Errorf(
			"time_source and, except in a course, time_per require derived columns, but table %q has none",
			tableSchema.Name,
		)
	case m.hasDefaultTimeSource && m.Columns[tableSchema.Time.Name].convertsValues():
		return fmt.Errorf("column %q is converted, but derived columns read the time as it is; name its field in "+
			"time_source or, for dates, order_by", tableSchema.Time.Name)
	case tableSchema.HasDerivedColumns() && m.PatientID == "":
		return errors.New("derived columns require patient_id")
	case slices.ContainsFunc(m.Joins, func(join Join) bool { return join.File == "" || join.Key == "" }):
		return errors.New("each entry of joins requires file and key")
	}
	for _, name := range slices.Sorted(maps.Keys(m.Columns)) {
		index := tableSchema.FindColumn(name)
		if rule := m.Columns[name]; index < 0 && tableSchema.HasDerivedColumns() && name == tableSchema.Time.Name {
			if !reflect.DeepEqual(rule, ColumnMapping{Source: rule.Source, Unit: rule.Unit, Factors: rule.Factors}) {
				return fmt.Errorf("the time %q is no column, so it takes only source, unit and factors", name)
			}
			continue
		} else if index < 0 {
			return fmt.Errorf("columns has %q, which is not a column of table %q", name, tableSchema.Name)
		}
		isRequired := tableSchema.IsOutcome(index) || index == tableSchema.ImageIndex()
		if err := m.Columns[name].validate(&tableSchema.Columns[index], isRequired, m.Long != nil); err != nil {
			return fmt.Errorf("column %q: %w", name, err)
		}
	}
	return nil
}

func checkChoice(setting, value string, choices ...string) error {
	if value != "" && !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q; expected one of %q", setting, value, choices)
	}
	return nil
}

func (r ColumnMapping) getStartDate() string { return cmp.Or(r.YearsSince, r.DaysSince, r.TimeSince) }

// convertsValues reports whether the rule changes values by more than a unit.
func (r ColumnMapping) convertsValues() bool {
	return (r.Factors != nil && r.Unit == "") || r.Values != nil || cmp.Or(r.UnitSource, r.getStartDate()) != ""
}

func (r ColumnMapping) validate(column *schema.Column, isRequired, isLong bool) error {
	hasTimeUnit := r.stepTime != nil && r.stepTime.Unit != ""
	switch {
	case column.Derivation != nil && !reflect.DeepEqual(r, ColumnMapping{
		Absent: r.Absent, IsOptional: r.IsOptional, MinPatientCounts: r.MinPatientCounts,
	}):
		return fmt.Errorf("the schema derives it from %q, so map that column instead", column.Derivation.From)
	case (r.Absent || r.IsOptional) && isRequired:
		return errors.New("a label or image cannot be absent or optional")
	case r.Codes == nil && (r.OtherCodes != nil || r.EventValue != ""):
		return errors.New("other_codes and event_value require codes")
	case (r.Source != "" && r.Codes != nil) || (r.Absent && (r.Source != "" || r.Codes != nil)):
		return errors.New("set only one of source, codes and absent")
	case r.Codes != nil && !isLong:
		return errors.New("codes requires the long setting, which names the code and value fields")
	case r.YearsSince+r.DaysSince+r.TimeSince != r.getStartDate() || (r.getStartDate() != "" && r.Source == ""):
		return errors.New("set only one of years_since, days_since, time_since, codes and absent")
	case r.TimeSince != "" && !hasTimeUnit:
		return errors.New("time_since requires the time of a course, with a unit in the schema")
	case hasTimeUnit && (r.YearsSince != "" || (r.DaysSince != "" && r.stepTime.Unit != "day")):
		return fmt.Errorf("the schema's time has the unit %s, so use time_since", r.stepTime.Unit)
	case !column.IsNumeric() && (r.Factors != nil ||
		cmp.Or(r.Unit, r.UnitSource, r.ComparatorSource, r.OutOfRange, r.getStartDate()) != ""):
		return errors.New("unit, unit_source, comparator_source, factors, out_of_range, years_since and days_since " +
			"require a numeric column")
	case column.Type == schema.TypeImage && (r.Values != nil || r.Default != ""):
		return errors.New("values and default do not apply to an image")
	}
	for class, count := range r.MinPatientCounts {
		if !isRequired || !slices.Contains(column.Values, class) || count < 0 {
			return fmt.Errorf("min_patients has %q: %d; expected a class of an outcome, and a number from 0", class,
				count)
		}
	}
	for unit, factor := range r.Factors {
		if isInRange := 0 < factor && factor < 1e30; !isInRange {
			return fmt.Errorf("the factor of %q is %g; expected a positive number", unit, factor)
		}
	}
	return checkChoice("out_of_range", r.OutOfRange, "clamp", "missing")
}

// listStructuralFields returns the fields that every input file needs, and possibly "".
func (m Mapping) listStructuralFields() []string {
	names := slices.Concat([]string{m.PatientID, m.OrderBy, m.TimeSource, m.TimePer}, m.GroupBy, m.FillDown)
	if m.Long != nil {
		names = append(append(names, m.Long.Code, m.Long.Unit, m.Long.Comparator, m.Long.Status), m.Long.Value...)
	}
	for _, join := range m.Joins {
		names = append(names, join.Key)
	}
	return names
}

func (m Mapping) isStructuralField(name string) bool {
	return slices.Contains(m.listStructuralFields(), name)
}

func (m Mapping) isKeyField(name string) bool {
	return name == m.PatientID || name == m.TimePer || slices.Contains(m.GroupBy, name) ||
		slices.ContainsFunc(m.Joins, func(join Join) bool { return join.Key == name })
}

// isOptionalField reports whether only optional columns read the field.
func (m Mapping) isOptionalField(name string) bool {
	return !m.isStructuralField(name) && !m.hasRule(func(rule ColumnMapping) bool {
		return !rule.IsOptional && slices.Contains(rule.listFields(), name)
	})
}

func (m Mapping) countsDays(name string) bool {
	return m.hasRule(func(rule ColumnMapping) bool {
		return rule.DaysSince != "" && (rule.Source == name || rule.DaysSince == name)
	})
}

func (m Mapping) hasRule(isMatch func(ColumnMapping) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(m.Columns)), isMatch)
}

func (r ColumnMapping) listFields() []string {
	if _, isConstant := parseConstantDate(r.getStartDate()); isConstant {
		return []string{r.Source}
	}
	return []string{r.Source, r.UnitSource, r.ComparatorSource, r.getStartDate()}
}

// listFields returns the name of every input field that the mapping reads.
func (m Mapping) listFields(tableSchema *schema.Schema) []string {
	names := m.listStructuralFields()
	for _, column := range tableSchema.Columns {
		names = append(names, m.Columns[column.Name].listFields()...)
	}
	var distinct []string
	for _, name := range names {
		if name != "" && !slices.Contains(distinct, name) {
			distinct = append(distinct, name)
		}
	}
	return distinct
}
