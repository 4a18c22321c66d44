package records

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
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
	// Missing holds further spellings of a missing cell.
	Missing   stringList `yaml:"missing"`
	PatientID string     `yaml:"patient_id"`
	// FillDown holds the fields in which a blank repeats the cell above.
	FillDown stringList `yaml:"fill_down"`
	// GroupBy merges a patient's records that agree in these fields into one row.
	GroupBy stringList `yaml:"group_by"`
	// OrderBy is the time field that selects the earliest value of a group. The default is file order.
	OrderBy string                   `yaml:"order_by"`
	Long    *LongLayout              `yaml:"long"`
	Joins   []Join                   `yaml:"joins"`
	Columns map[string]ColumnMapping `yaml:"columns"`
	// missingSet is derived from Missing by applyDefaults.
	missingSet missingSet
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
}

// ColumnMapping describes the origin of one schema column.
type ColumnMapping struct {
	Source string     `yaml:"source"`
	Codes  stringList `yaml:"codes"`
	Absent bool       `yaml:"absent"`
	// Unit applies to cells that name none.
	Unit string `yaml:"unit"`
	// UnitSource is the field that holds each cell's unit.
	UnitSource string `yaml:"unit_source"`
	// Factors maps a unit to the multiplier that converts it to the schema's unit.
	Factors map[string]float64 `yaml:"factors"`
	// Values replaces whole cells before they are parsed.
	Values  map[string]string `yaml:"values"`
	Missing stringList        `yaml:"missing"`
	// Default replaces every cell that would be missing.
	Default    string `yaml:"default"`
	OutOfRange string `yaml:"out_of_range"`
	// YearsSince and DaysSince make the value the time from another date field, or from a constant
	// YYYY-MM-DD date, to the date in Source.
	YearsSince string `yaml:"years_since"`
	DaysSince  string `yaml:"days_since"`
	// hasDefaultSource is set if applyDefaults supplied Source.
	hasDefaultSource bool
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
		if rule := columns[column.Name]; rule.Source == "" && rule.Codes == nil && !rule.Absent {
			rule.Source, rule.hasDefaultSource = column.Name, true
			columns[column.Name] = rule
		}
	}
	m.Columns = columns
	m.missingSet = newMissingSet(m.Missing)
	return m
}

// isGrouped reports whether several records may merge into one row.
func (m Mapping) isGrouped() bool { return m.Long != nil || m.GroupBy != nil }

func (m Mapping) validate(tableSchema *schema.Schema) error {
	switch {
	case m.Decimal != "" && m.Decimal != "." && m.Decimal != ",":
		return fmt.Errorf(`decimal is %q; expected "." or ","`, m.Decimal)
	case m.Separator != "" && (len(m.Separator) > 1 || m.Header == nil):
		return fmt.Errorf("separator is %q; expected one character, and only together with header", m.Separator)
	case len(m.Joins) > maxJoinCount:
		return fmt.Errorf("joins has %d entries; the limit is %d, and one entry may be a pattern", len(m.Joins),
			maxJoinCount)
	case (m.isGrouped() || m.FillDown != nil) && m.PatientID == "":
		return errors.New("long, group_by and fill_down require patient_id")
	case m.isGrouped() && tableSchema.HasImages():
		return errors.New("long, group_by and FHIR input require a schema of kind table")
	case m.Long != nil && (m.Long.Code == "" || m.Long.Value == nil):
		return errors.New("long requires code and value")
	case slices.Contains(m.GroupBy, "") || slices.Contains(m.FillDown, "") || (m.Long != nil &&
		slices.Contains(m.Long.Value, "")):
		return errors.New("group_by, fill_down or long.value has an empty field name")
	case m.OrderBy != "" && !m.isGrouped():
		return errors.New("order_by requires long or group_by")
	case slices.ContainsFunc(m.Joins, func(join Join) bool { return join.File == "" || join.Key == "" }):
		return errors.New("each entry of joins requires file and key")
	}
	for _, name := range slices.Sorted(maps.Keys(m.Columns)) {
		index := tableSchema.FindColumn(name)
		if index < 0 {
			return fmt.Errorf("columns has %q, which is not a column of table %q", name, tableSchema.Name)
		}
		isRequired := index == tableSchema.LabelIndex() || index == tableSchema.ImageIndex()
		if err := m.Columns[name].validate(&tableSchema.Columns[index], isRequired, m.Long != nil); err != nil {
			return fmt.Errorf("column %q: %w", name, err)
		}
	}
	return nil
}

func (r ColumnMapping) getStartDate() string { return cmp.Or(r.YearsSince, r.DaysSince) }

func (r ColumnMapping) validate(column *schema.Column, isRequired, isLong bool) error {
	switch {
	case r.Absent && isRequired:
		return errors.New("a label or image cannot be absent")
	case (r.Source != "" && r.Codes != nil) || (r.Absent && (r.Source != "" || r.Codes != nil)):
		return errors.New("set only one of source, codes and absent")
	case r.Codes != nil && !isLong:
		return errors.New("codes requires the long setting, which names the code and value fields")
	case (r.YearsSince != "" && r.DaysSince != "") || (r.getStartDate() != "" && r.Source == ""):
		return errors.New("set only one of years_since, days_since, codes and absent")
	case r.OutOfRange != "" && r.OutOfRange != "clamp" && r.OutOfRange != "missing":
		return fmt.Errorf("out_of_range is %q; expected clamp or missing", r.OutOfRange)
	case !column.IsNumeric() && (r.Unit != "" || r.UnitSource != "" || r.Factors != nil || r.OutOfRange != "" ||
		r.getStartDate() != ""):
		return errors.New(
			"unit, unit_source, factors, out_of_range, years_since and days_since require a numeric column",
		)
	case column.Type == schema.TypeImage && (r.Values != nil || r.Default != ""):
		return errors.New("values and default do not apply to an image")
	}
	for unit, factor := range r.Factors {
		if isInRange := 0 < factor && factor < 1e30; !isInRange {
			return fmt.Errorf("the factor of %q is %g; expected a positive number", unit, factor)
		}
	}
	return nil
}

// listFields returns the name of every input field that the mapping reads.
func (m Mapping) listFields(tableSchema *schema.Schema) []string {
	names := slices.Concat([]string{m.PatientID, m.OrderBy}, m.GroupBy, m.FillDown)
	if m.Long != nil {
		names = append(append(names, m.Long.Code, m.Long.Unit, m.Long.Comparator, m.Long.Status), m.Long.Value...)
	}
	for _, join := range m.Joins {
		names = append(names, join.Key)
	}
	for _, column := range tableSchema.Columns {
		rule := m.Columns[column.Name]
		names = append(names, rule.Source, rule.UnitSource)
		if _, isConstant := parseConstantDate(rule.getStartDate()); !isConstant {
			names = append(names, rule.getStartDate())
		}
	}
	var distinct []string
	for _, name := range names {
		if name != "" && !slices.Contains(distinct, name) {
			distinct = append(distinct, name)
		}
	}
	return distinct
}
