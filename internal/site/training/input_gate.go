package training

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

var (
	// ErrInputRefused is the noisy refusal. It does not say which limit applies, so it is safe to log.
	ErrInputRefused = errors.New("the input does not fit the schema, has too few patients for this epsilon, " +
		"or has far fewer than the previous fit")
	// ErrUnattributedRecords is the exact refusal of a table's first fit.
	ErrUnattributedRecords = errors.New("the input has records that are malformed or name no patient; " + dropAdvice)
)

const dropAdvice = "repair them, or add to the mapping: unattributed_records: drop"

// Finding is a reason why a fit could waste its budget. It is exact, and must not leave the site.
type Finding struct {
	Message string `json:"message"`
	// RefusalProbability is the chance that the input is refused for this reason alone.
	RefusalProbability float64 `json:"refusal_probability"`
	// IsFailure marks a finding that is more likely refused than not.
	IsFailure bool `json:"is_failure"`
	// IsAboutSize marks a finding that any small sample of a correct export has.
	IsAboutSize bool `json:"-"`
}

// InputCheck is the verdict on one export that 'site check' explains and 'site train' draws. It refuses records on
// which a fit would waste its budget, as after a wrong unit, date format or join key, or with too few patients.
// See journal/declared-input.md.
type InputCheck struct {
	site    *state.Site
	options Options
	input   *records.Report
	mapping records.Mapping
	// isRefresh is set if the table has a charge. Others may then expect this fit, and notice that it does not come.
	isRefresh bool
	// previous is nil unless an earlier fit of the table left its counts or a generator.
	previous *noisyCounts
	// previousSample is nil unless the table has a generator.
	previousSample *batch.Batch
}

// NewInputCheck checks input, which was read with mapping, for a fit. Without a site, that is the first.
func NewInputCheck(
	site *state.Site, tableSchema *schema.Schema, input *records.Report, mapping records.Mapping, options Options,
) (*InputCheck, error) {
	check := &InputCheck{site: site, options: options, input: input, mapping: mapping}
	if site == nil {
		return check, nil
	}
	status, err := site.GetBudget()
	if err != nil {
		return nil, err
	}
	isOfTable := func(charge state.Charge) bool { return charge.Table == tableSchema.Name }
	check.isRefresh = slices.ContainsFunc(status.Charges, isOfTable)
	check.previousSample = samplePreviousFit(site, tableSchema)
	if check.previous, err = loadCounts(site, tableSchema.Name); check.previous == nil && check.previousSample != nil {
		check.previous = estimateShares(check.previousSample)
	}
	return check, err
}

// refusesUnattributedRecords is exact, because one patient can have any number of them.
func (c *InputCheck) refusesUnattributedRecords() bool {
	return c.input.UnattributedRecordCount > 0 && !c.isRefresh && c.mapping.UnattributedRecords != "drop"
}

// DrawVerdict returns ErrUnattributedRecords, ErrInputRefused or nil. The next Train pays for what the draw reveals.
// It passes every input with some probability, so a schema that only one patient fits does not reveal that patient.
func (c *InputCheck) DrawVerdict() error {
	if c.refusesUnattributedRecords() {
		return ErrUnattributedRecords
	}
	// This comes first, so that its failure does not depend on the outcome.
	if err := recordAttempt(c.site, c.options); err != nil {
		return err
	}
	if gate := c.options.newGate(); gate.DrawRefusal(c.computeScore(gate.Scale)) {
		return ErrInputRefused
	}
	return nil
}

// computeScore takes a maximum, which is no more sensitive than its terms.
func (c *InputCheck) computeScore(scale int) int {
	return slices.MaxFunc(c.listLimits(scale), func(a, b limit) int { return cmp.Compare(a.score, b.score) }).score
}

// ListFindings explains what DrawVerdict would decide, without noise.
func (c *InputCheck) ListFindings() (findings []Finding) {
	if count := c.input.UnattributedRecordCount; count > 0 {
		finding := Finding{Message: fmt.Sprintf("%d records are malformed or name no patient, and are dropped%s", count,
			c.explainIssues(func(issue records.Issue) bool { return issue.Effect == records.EffectUnattributed }))}
		if c.refusesUnattributedRecords() {
			finding.Message += "; " + dropAdvice
			finding.RefusalProbability, finding.IsFailure = 1, true
		}
		findings = append(findings, finding)
	}
	if c.isRefresh && (c.previous == nil || c.previous.hasOnlyShares) && c.mapping.MinPatientCount == 0 {
		findings = append(findings, Finding{Message: "the previous fit left no counts to compare this export with; " +
			"set the mapping's min_patients to refuse a truncated one"})
	}
	scale := c.options.newGate().Scale
	for _, limit := range c.listLimits(scale) {
		if limit.isExceeded || limit.score > 0 {
			findings = append(findings, Finding{
				Message: limit.message, RefusalProbability: 1 / (1 + math.Exp(-float64(limit.score)/float64(scale))),
				IsFailure: limit.score > 0, IsAboutSize: limit.isAboutSize,
			})
		}
	}
	return findings
}

// explainIssues describes the most frequent issue for which isCause, with its fix, or returns "".
func (c *InputCheck) explainIssues(isCause func(records.Issue) bool) string {
	var cause records.Issue
	for _, issue := range c.input.Issues {
		if issue.Effect != records.EffectNone && issue.Count > cause.Count && isCause(issue) {
			cause = issue
		}
	}
	if cause.Count == 0 {
		return ""
	}
	return fmt.Sprintf(" (%s, first at %s: %s)", strings.TrimSpace(string(cause.Kind)+" "+cause.Column),
		cause.FormatLocation(), cause.Advice)
}

// getGatedCost returns the cost of the first artifact, which pays for the input check.
func (o Options) getGatedCost() budget.Budget { return cmp.Or(o.GeneratorCost, o.ReferenceCost) }

func (o Options) newGate() dp.Gate { return dp.NewGate(o.getGatedCost()) }
