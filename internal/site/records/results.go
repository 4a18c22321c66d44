package records

import (
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

var (
	loincCodePattern   = regexp.MustCompile(`^\d+-\d$`)
	loincSystemPattern = regexp.MustCompile(`(?i)loinc|^LN$|2\.16\.840\.1\.113883\.6\.1$`)
	// initialsPattern matches the comparators such as LT that a field of staff may also hold.
	initialsPattern = regexp.MustCompile(`^\pL{2}$`)
)

// longLayout locates the fields of a file that has one record for each result.
type longLayout struct {
	code, status *field
	values       []*field
	// listingsByLooseCode indexes the columns' codes by normalizeNumber.
	listingsByLooseCode map[string][]codeListing
}

// codeListing is one entry of a column's codes or other_codes, which may start with a system and "|".
type codeListing struct {
	// column is nil for other_codes.
	column       *columnEncoder
	system, code string
	// index is the same in every file.
	index int32
}

type testKey struct{ system, code string }

// test describes the records that have one testKey.
type test struct {
	testKey
	index int32
	// columns list the code, and similarColumns one that may be the same test or another.
	columns, similarColumns []*columnEncoder
	// mayMixSystems holds the columns that list the code without a system.
	mayMixSystems []*columnEncoder
}

// resultStatus is a status, or StatusUnknown and its text.
type resultStatus struct {
	source.Status
	text        string
	isCancelled bool
}

func (e *fileEncoder) newLongLayout() *longLayout {
	long := e.mapping.Long
	layout := &longLayout{
		code: e.getField(long.Code), status: e.getField(long.Status), listingsByLooseCode: map[string][]codeListing{},
	}
	for _, name := range long.Value {
		layout.values = append(layout.values, e.getField(name))
	}
	listingCount := int32(0)
	for _, column := range e.columns {
		for position, code := range slices.Concat(column.rule.Codes, column.rule.OtherCodes) {
			listing := codeListing{code: cleanText(code), index: listingCount}
			if system, rest, hasSystem := strings.Cut(listing.code, "|"); hasSystem && e.hasCodeSystems() {
				listing.system, listing.code = system, rest
			}
			if position < len(column.rule.Codes) {
				listing.column = column
			}
			key := normalizeNumber(listing.code)
			layout.listingsByLooseCode[key] = append(layout.listingsByLooseCode[key], listing)
			listingCount++
		}
	}
	return layout
}

func (e *fileEncoder) hasCodeSystems() bool {
	return e.isFHIR() && strings.EqualFold(e.mapping.Long.Code, source.FHIRCode)
}

// resolveTest accepts 7.0 for 7, as which exports write an integer column that has nulls.
func (l *longLayout) resolveTest(key testKey) *test {
	resolved, code := &test{testKey: key}, cleanText(key.code)
	if l.listingsByLooseCode[normalizeNumber(code)] == nil {
		code = removeIntegerFormat(code)
	}
	isListed, isLOINC := false, loincCodePattern.MatchString(code)
	for _, listing := range l.listingsByLooseCode[normalizeNumber(code)] {
		isExact := (listing.code == code || listing.code == removeZeroFraction(code)) &&
			(listing.system == key.system ||
				(listing.system == "" && (!isLOINC || loincSystemPattern.MatchString(key.system))))
		isListed = isListed || isExact
		switch {
		case listing.column == nil || slices.Contains(resolved.columns, listing.column):
		case isExact:
			resolved.index, resolved.columns = listing.index, append(resolved.columns, listing.column)
			if listing.system == "" && key.system != "" && !isLOINC {
				resolved.mayMixSystems = append(resolved.mayMixSystems, listing.column)
			}
		case listing.system == "" || key.system == "" || listing.system == key.system:
			resolved.similarColumns = append(resolved.similarColumns, listing.column)
		}
	}
	if isListed {
		resolved.similarColumns = nil
	}
	return resolved
}

// findTest returns the test and the status of the current record, or nil if it holds no result of a column.
func (r *recordEncoder) findTest() (*test, resultStatus) {
	key := testKey{code: r.getCell(r.long.code).String()}
	if r.block.CodeSystems != nil && r.hasCodeSystems() {
		key.system = r.block.CodeSystems[r.row]
	}
	measured := r.tests.getValue(key, func() *test { return r.long.resolveTest(key) })
	if measured.columns == nil && measured.similarColumns == nil {
		r.addIssue(IssueUnmappedCode, r.long.code.name, key.code)
		return nil, resultStatus{}
	}
	if r.long.status == nil {
		return measured, resultStatus{}
	}
	cell := r.getCell(r.long.status)
	status := r.statuses.getValue(cell.String(), func() resultStatus {
		text := cleanText(cell.String())
		parsed := resultStatus{source.ParseStatus(text), text, source.IsCancellation(text)}
		if parsed.Status == source.StatusUnknown && r.mapping.missingSet.hasCell(*cell) {
			parsed.Status = source.StatusFinal
		}
		return parsed
	})
	// In FHIR, only a copy with the same id withdraws an Observation.
	if status.isCancelled || (status.Status == source.StatusRetracted && r.isFHIR()) {
		return nil, status
	}
	return measured, status
}

// encodeResults adds a cell for each column of measured, even if the result is blank, so that it can be withdrawn.
func (r *recordEncoder) encodeResults(measured *test, status resultStatus) {
	for _, column := range measured.similarColumns {
		example := strings.TrimPrefix(measured.system+"|"+measured.code, "|")
		r.addCell(column, column.missingCode, IssueAmbiguousCode, example)
	}
	for _, column := range measured.columns {
		isPresent := false
		for position, located := range r.long.values {
			// A later field takes precedence over a spelling such as None, even if that is a category.
			isSkipped := position < len(r.long.values)-1 && isMissingCell(*r.getCell(located))
			if isPresent = !isSkipped && r.encodeValue(column, located); isPresent {
				break
			}
		}
		if !isPresent {
			blank := encodedCell{column: byte(column.index), code: column.eventCode}
			if column.isOutcome && column.eventCode == column.missingCode && status.Status != source.StatusRetracted {
				blank.state = stateBlankEvent
			}
			r.encoded.cells = append(r.encoded.cells, blank)
		}
		last := len(r.encoded.cells) - 1
		if status.Status == source.StatusUnknown && r.encoded.cells[last].code != column.missingCode {
			r.encoded.cells = r.encoded.cells[:last]
			r.addCell(column, column.missingCode, IssueUnknownStatus, status.text)
		}
	}
	for _, column := range measured.mayMixSystems {
		r.addVariant(variantKey{column.index, IssueMixedSystems, measured.index}, measured.system, measured.system)
	}
}
