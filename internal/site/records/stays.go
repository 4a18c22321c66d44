package records

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

// stayNamePattern matches the normalized names of fields that may identify a stay, such as hadm_id or VisitNumber.
var stayNamePattern = regexp.MustCompile(`^(icu|hospital|patient|pat|unit)*` +
	`(stay|visit|encounter|admission|episode|hadm|(enc)?csn)(occurrence)?(id|key|number|num|no|nr)?$`)

// findStepTime returns the rule of a course's time, if the table is a course.
func (m Mapping) findStepTime() (_ ColumnMapping, isCourse bool) {
	for _, rule := range m.Columns {
		if rule.stepTime != nil {
			return rule, true
		}
	}
	return ColumnMapping{}, false
}

// locateStayFields sets stayNames to the fields of the main file at which the time may restart, and returns those
// that fields lacks. With time_per, the history of derived columns separates the stays itself.
func (in *input) locateStayFields(header source.Header, fields []*field) (added []*field) {
	mapping := in.mapping
	stepTime, isCourse := mapping.findStepTime()
	switch {
	case mapping.TimePer != "":
		if isCourse {
			in.stayNames = []string{mapping.TimePer}
		}
		return nil
	case stepTime.getStartDate() != "":
		if _, isConstant := parseConstantDate(stepTime.getStartDate()); !isConstant {
			in.stayNames = []string{stepTime.getStartDate()}
		}
		return nil
	case !isCourse && mapping.TimeSource == "":
		return nil
	}
	for index, name := range header {
		isIgnored := func(ignored string) bool { return slices.Contains(header.Find(ignored), index) }
		if !stayNamePattern.MatchString(source.NormalizeName(name)) || slices.ContainsFunc(mapping.Ignore, isIgnored) {
			continue
		}
		position := slices.IndexFunc(fields, func(located *field) bool { return located.headerIndex == index })
		if position < 0 {
			added = append(added, &field{name: "\x00" + name, headerIndex: index})
			in.stayNames = append(in.stayNames, "\x00"+name)
		} else if mapping.isKeyField(fields[position].name) {
			in.stayNames = append(in.stayNames, fields[position].name)
		}
	}
	return added
}

// encodeStay returns the zero value if the current record names no stay.
func (r *recordEncoder) encodeStay() (stay keyHash) {
	var keys []string
	for _, located := range r.stayFields {
		key, _ := r.parseKey(located.name, r.getCell(located), r.getOrigin(located))
		if key != "" {
			keys = append(keys, key)
		}
	}
	if keys == nil {
		return stay
	}
	return hashKey(strings.Join(keys, "\x00"), "")
}

// stayRange holds the first and last time of one stay.
type stayRange struct {
	patient     uint32
	first, last int64
}

type stayKey struct {
	patient uint32
	stay    keyHash
}

// stayLog holds the stays that the records name.
type stayLog struct {
	// isDeclared is set if they come from a course's time_per.
	isDeclared bool
	// hasStartDates is set if they are the start dates of a course, at each of which the time is known to restart.
	hasStartDates bool
	indexes       map[stayKey]int32
	// ranges is in the order of each stay's first record.
	ranges []stayRange
	// numbersByRow holds the one-based number in ranges of each row's stay, or 0, if isDeclared.
	numbersByRow []int32
}

// logStay follows the merge of the cells of the record at index into row.
func (c *collector) logStay(row int, block *encodedBlock, index int) {
	log, key := &c.stays, stayKey{c.data.Patients[row], block.stays[index]}
	code := c.data.Columns[0][row] // The time of a course
	time, isKnown := int64(code), code != c.columns[0].missingCode
	if block.times != nil {
		time, isKnown = block.times[index].ticks, block.times[index].ticks != unknownTicks
	}
	if !isKnown || key.stay == (keyHash{}) || c.isOmitted[row] {
		return
	}
	position, exists := log.indexes[key]
	if !exists {
		position = int32(len(log.ranges))
		log.indexes[key], log.ranges = position, append(log.ranges, stayRange{key.patient, time, time})
	}
	stay := &log.ranges[position]
	stay.first, stay.last = min(stay.first, time), max(stay.last, time)
	if log.isDeclared {
		log.numbersByRow = append(log.numbersByRow, make([]int32, c.data.RowCount()-len(log.numbersByRow))...)
		log.numbersByRow[row] = position + 1
	}
}

// omitOverlappingStays omits each patient who has two stays at once, because the time has then restarted.
func (c *collector) omitOverlappingStays() {
	if c.stays.isDeclared || c.stays.ranges == nil {
		return
	}
	ranges, hasOverlap := c.stays.ranges, make([]bool, c.data.PatientCount)
	slices.SortFunc(ranges, func(a, b stayRange) int {
		return cmp.Or(cmp.Compare(a.patient, b.patient), cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last))
	})
	for index, stay := range ranges[1:] {
		if previous := ranges[index]; previous.patient == stay.patient &&
			(stay.first < previous.last || c.stays.hasStartDates) {
			hasOverlap[stay.patient] = true
		}
	}
	for row, patient := range c.data.Patients {
		if hasOverlap[patient] {
			c.omitRow(row, IssueOverlappingStays, "", "")
		}
	}
}

// findLaterStays returns the rows that are not of their patient's first stay in a course's time_per. It omits those
// of no stay.
func (c *collector) findLaterStays() (isLater []bool) {
	isLater = make([]bool, c.data.RowCount())
	if !c.stays.isDeclared {
		return isLater
	}
	firstNumbers := make([]int32, c.data.PatientCount)
	for position, stay := range slices.Backward(c.stays.ranges) {
		firstNumbers[stay.patient] = int32(position + 1)
	}
	for row, patient := range c.data.Patients {
		if row >= len(c.stays.numbersByRow) || c.stays.numbersByRow[row] == 0 {
			c.omitRow(row, IssueNoStepTime, c.data.Schema.Columns[0].Name, "")
		} else if isLater[row] = c.stays.numbersByRow[row] != firstNumbers[patient]; isLater[row] {
			c.addRowIssue(IssueLaterStay, "", row, "")
		}
	}
	return isLater
}
