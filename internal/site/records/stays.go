package records

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

// stayNamePattern matches the normalized names of fields that may identify a stay, such as hadm_id or VisitNumber.
var stayNamePattern = regexp.MustCompile(
	`^(icu|hospital|patient|pat|unit)*(stay|visit|encounter|admission|episode|hadm|(enc)?csn)(occurrence)?$|` +
		`(stay|visit|encounter|admission|episode|hadm|csn|hospitali[sz]ation)(occurrence)?(id|key|number|num|no|nr)$`,
)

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
		key, isDate := r.parseStepKey(located)
		if !isDate {
			key, _ = r.parseKey(located.name, r.getCell(located), r.getOrigin(located))
		}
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
	first, last float64
	// rank orders a course's stays by their start dates, or else by order_by.
	rank int32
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
	if key.stay == (keyHash{}) || c.isOmitted[row] {
		return
	}
	added := stayRange{patient: key.patient, first: math.Inf(1), last: math.Inf(-1), rank: math.MaxInt32}
	if block.times != nil && block.times[index].ticks != unknownTicks {
		added.first, added.last = float64(block.times[index].ticks), float64(block.times[index].ticks)
	} else if block.steps != nil {
		step, time := block.steps[index], c.getStepTime(row)
		if !isKnownTime(time) {
			time = step.dayEnd
		}
		if time >= 0 { // The stays before and after the course may overlap.
			added.first = min(float64(time), float64(c.steps.MaxTime+1))
			if added.last, added.rank = added.first, step.rank; log.hasStartDates {
				added.rank = step.startRank
			}
		}
	}
	position, exists := log.indexes[key]
	if !exists {
		position = int32(len(log.ranges))
		log.indexes[key], log.ranges = position, append(log.ranges, added)
	}
	stay := &log.ranges[position]
	stay.first, stay.last, stay.rank = min(
		stay.first,
		added.first,
	), max(
		stay.last,
		added.last,
	), min(
		stay.rank,
		added.rank,
	)
	if log.isDeclared {
		log.numbersByRow = append(log.numbersByRow, make([]int32, c.data.RowCount()-len(log.numbersByRow))...)
		log.numbersByRow[row] = position + 1
	}
}

func (s stayRange) hasTimes() bool { return s.first <= s.last }

// omitOverlappingStays omits each patient who has two stays at once, because the time has then restarted. In a
// survival table, each stay has lasted from 0.
func (c *collector) omitOverlappingStays() {
	if c.stays.isDeclared {
		return
	}
	ranges := slices.DeleteFunc(c.stays.ranges, func(stay stayRange) bool { return !stay.hasTimes() })
	hasOverlap := make([]bool, c.data.PatientCount)
	slices.SortFunc(ranges, func(a, b stayRange) int {
		return cmp.Or(cmp.Compare(a.patient, b.patient), cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last))
	})
	for index := 1; index < len(ranges); index++ {
		previous, stay := ranges[index-1], ranges[index]
		isRestart := c.steps != nil && (c.stays.hasStartDates || c.steps.IsSurvival() ||
			(stay.first == previous.first && stay.first <= float64(c.steps.MaxTime)))
		if previous.patient == stay.patient && (stay.first < previous.last || isRestart) {
			hasOverlap[stay.patient] = true
		}
	}
	c.omitOverlappingPatients(hasOverlap)
}

func (c *collector) omitOverlappingPatients(hasOverlap []bool) {
	for row, patient := range c.data.Patients {
		if hasOverlap[patient] {
			c.omitRow(row, IssueOverlappingStays, "", "")
		}
	}
}

// markOtherStays sets the scope of the rows that are not of their patient's first stay in a course's time_per.
func (c *collector) markOtherStays() {
	if !c.stays.isDeclared {
		return
	}
	ranges, firstNumbers := c.stays.ranges, make([]int32, c.data.PatientCount)
	for position, stay := range ranges {
		if first := &firstNumbers[stay.patient]; stay.hasTimes() && (*first == 0 || stay.rank < ranges[*first-1].rank) {
			*first = int32(position + 1)
		}
	}
	numbers := append(c.stays.numbersByRow, make([]int32, c.data.RowCount()-len(c.stays.numbersByRow))...)
	for row, patient := range c.data.Patients {
		switch time := c.getStepTime(row); {
		case numbers[row] != 0 && (numbers[row] == firstNumbers[patient] || firstNumbers[patient] == 0):
		case numbers[row] != 0:
			c.steps.scopes[row] = scopeOtherStay
			c.addRowIssue(IssueLaterStay, "", row, "")
		case c.isOmitted[row] || time < 0 || (!isKnownTime(time) && c.isStaticRow(row)):
		case time <= float32(c.steps.MaxTime) && c.hasEvent(row): // The course may have lost its event.
			c.omitRow(row, IssueNoStepTime, c.columns[0].column.Name, "")
		default:
			c.steps.scopes[row] = scopeOtherStay
			c.addRowIssue(IssueOutsideStay, "", row, "")
		}
	}
}
