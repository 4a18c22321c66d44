package training

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/test/knownissue"
)

const (
	bundleVisitCount = 3
	mrnMembers       = `{"system":"mrn","value":"$person"}`
	typedMRNMembers  = `{"type":{"coding":[{"code":"MR"}]},"system":"mrn","value":"$person"}`
	accountMembers   = `{"system":"account","value":"$person-$visit"}`
	insurerMembers   = `{"system":"insurer","value":"1"}`
	birthMembers     = `"birthDate":"$year-01-01"`
)

var bundleOptions = Options{GeneratorCost: budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}}

// bundleLayout is an export with one Bundle for each visit. Its fields may have $person, $visit and $year.
type bundleLayout struct {
	// patient and observation are further JSON members of those resources.
	urn, patient, observation string
	isContained               bool
}

func (l bundleLayout) formatBundles(firstPerson, personCount, visitCount int) string {
	subject, contained := "urn:uuid:"+l.urn, ""
	patient := `{` + l.patient + `,"resourceType":"Patient"}`
	if l.isContained {
		subject, contained = "#patient", patient
	}
	template := `{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:` + l.urn + `","resource":` + patient +
		`},{"fullUrl":"urn:uuid:o$person-$visit","resource":{"resourceType":"Observation","status":"final",` +
		`"subject":{"reference":"` + subject + `"},"contained":[` + contained + `],"effectiveDateTime":"2$visit-01-01",` +
		`"encounter":{"reference":"Encounter/e$person-$visit"},"code":{"coding":[{"code":"x"}]},"valueInteger":5,` +
		l.observation + `"component":[{"code":{"coding":[{"code":"label"}]},"valueString":"a"}]}}]}` + "\n"
	var content strings.Builder
	for person := firstPerson; person < firstPerson+personCount; person++ {
		for visit := range visitCount {
			content.WriteString(strings.NewReplacer("$person", fmt.Sprint(person), "$visit", fmt.Sprintf("%03d", visit),
				"$year", fmt.Sprint(1930+person%70)).Replace(template))
		}
	}
	return content.String()
}

func readBundles(t *testing.T, content string) *records.Report {
	path := filepath.Join(t.TempDir(), "input.ndjson")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	tableSchema := schema.MustParse(`{name: t, kind: table, patient_id: patient, max_rows_per_patient: 4, label: label,
		columns: [{name: x, type: integer, min: 0, max: 99}, {name: label, type: category, values: [a, b]}]}`)
	codes := map[string]records.ColumnMapping{"x": {Codes: []string{"x"}}, "label": {Codes: []string{"label"}}}
	_, report, err := records.Read(tableSchema, path, records.Options{Mapping: records.Mapping{Columns: codes}})
	require.NoError(t, err)
	return report
}

func listIssueKinds(report *records.Report) (kinds []string) {
	for _, issue := range report.Issues {
		if issue.Kind != records.IssueIgnoredResource && issue.Kind != records.IssueBlankGroupKey {
			kinds = append(kinds, string(issue.Kind))
		}
	}
	return kinds
}

// failsSampleCheck ignores the size of the export, like site check --schema.
func failsSampleCheck(report *records.Report) bool {
	return slices.ContainsFunc(ListFindings(report, bundleOptions), func(finding Finding) bool {
		return finding.IsFailure && !finding.IsAboutSize
	})
}

// computeRefusalLogOdds returns the log odds with which site train refuses the export.
func computeRefusalLogOdds(report *records.Report) float64 {
	scale := bundleOptions.newGate().Scale
	return float64(scoreLosses(report.Losses, scale)) / float64(scale)
}

func formatIdentifiers(identifiers ...string) string {
	return `"identifier":[` + strings.Join(identifiers, ",") + `]`
}

const personURN, visitURN = "u$person", "u$person-$visit"

var unambiguousLayouts = map[string]bundleLayout{
	"id":                 {urn: visitURN, patient: `"id":"$person"`},
	"id that is the URN": {urn: personURN, patient: `"id":"u$person"`},
	"id and account": {
		urn:     visitURN,
		patient: `"id":"$person",` + birthMembers + "," + formatIdentifiers(accountMembers),
	},
	"id, URN and account": {urn: personURN, patient: `"id":"$person",` + formatIdentifiers(accountMembers)},
	"id and insurer": {
		urn:     visitURN,
		patient: `"id":"$person",` + birthMembers + "," + formatIdentifiers(insurerMembers),
	},
	"id and a template's URN": {urn: "1", patient: `"id":"$person",` + birthMembers},
	"only identifier":         {urn: visitURN, patient: formatIdentifiers(mrnMembers)},
	"typed MRN": {
		urn:     visitURN,
		patient: formatIdentifiers(accountMembers, insurerMembers, typedMRNMembers),
	},
	"URN, account before MRN": {urn: personURN, patient: formatIdentifiers(accountMembers, mrnMembers)},
	"URN, MRN before account": {urn: personURN, patient: formatIdentifiers(mrnMembers, accountMembers)},
	"URN, insurer before MRN": {
		urn:     personURN,
		patient: birthMembers + "," + formatIdentifiers(insurerMembers, mrnMembers),
	},
	"template's Observation id": {urn: personURN, patient: birthMembers, observation: `"id":"crp",`},
	"template's Observation id and issued": {
		urn: personURN, patient: birthMembers, observation: `"id":"crp","issued":"2$visit-01-01T00:00:00.$personZ",`,
	},
	"typed account": {urn: visitURN, patient: formatIdentifiers(
		`{"type":{"coding":[{"code":"AN"}]},"system":"account","value":"$person-$visit"}`, mrnMembers,
	)},
}

func TestBundleLayoutKeepsEveryPersonAndVisit(t *testing.T) {
	const personCount = 1000
	for name, layout := range unambiguousLayouts {
		t.Run(name, func(t *testing.T) {
			report := readBundles(t, layout.formatBundles(0, personCount, bundleVisitCount))
			require.Equal(t, personCount, report.PatientCount)
			require.Equal(t, personCount*bundleVisitCount, report.RowCount)
			require.Empty(t, listIssueKinds(report))
			require.False(t, failsSampleCheck(report))
			require.Less(t, computeRefusalLogOdds(report), -6.0)
			require.False(t, failsSampleCheck(readBundles(t, layout.formatBundles(0, 100, bundleVisitCount))))
		})
	}
}

var ambiguousLayouts = map[string]struct {
	bundleLayout
	issueKind string
}{
	"one URN, new ids": {
		bundleLayout{urn: personURN, patient: `"id":"$person-$visit",` + birthMembers},
		"conflicting_identity",
	},
	"one URN, only account": {
		bundleLayout{urn: personURN, patient: formatIdentifiers(accountMembers)},
		"conflicting_identity",
	},
	"one typed MRN, new ids": {
		bundleLayout{
			urn:     visitURN,
			patient: `"id":"$person-$visit",` + formatIdentifiers(typedMRNMembers),
		},
		"conflicting_identity",
	},
	"one MRN, new ids": {
		bundleLayout{
			urn:     visitURN,
			patient: `"id":"u$person-$visit",` + formatIdentifiers(mrnMembers),
		},
		"shared_identifier",
	},
	"one MRN, new URNs": {
		bundleLayout{urn: visitURN, patient: formatIdentifiers(accountMembers, mrnMembers)}, "shared_identifier",
	},
	"contained, account before MRN": {
		bundleLayout{
			patient:     `"id":"patient",` + formatIdentifiers(accountMembers, mrnMembers),
			isContained: true,
		},
		"shared_identifier",
	},
	"template's id": {
		bundleLayout{urn: personURN, patient: `"id":"patient-1",` + birthMembers},
		"conflicting_identity",
	},
	"template's id and insurer": {
		bundleLayout{
			urn:     personURN,
			patient: `"id":"1",` + birthMembers + "," + formatIdentifiers(insurerMembers),
		},
		"conflicting_identity",
	},
	"template's URN": {bundleLayout{urn: "1", patient: birthMembers}, "conflicting_identity"},
	"template's Observation id without encounters": {
		bundleLayout{
			urn:     personURN,
			patient: birthMembers,
			observation: `"id":"crp","issued":"2$visit-01-01T00:00:00Z",` +
				`"encounter":{"reference":""},`,
		},
		"ambiguous_revision",
	},
}

func TestAmbiguousBundleLayoutFailsTheCheckAndIsRefused(t *testing.T) {
	for name, test := range ambiguousLayouts {
		t.Run(name, func(t *testing.T) {
			for _, counts := range [][2]int{{20, 200}, {600, 3}} {
				report := readBundles(t, test.formatBundles(0, counts[0], counts[1]))
				require.Equal(t, []string{test.issueKind}, listIssueKinds(report))
				require.True(t, failsSampleCheck(report))
				require.Greater(t, computeRefusalLogOdds(report), 6.0)
			}
		})
	}
}

func TestOneAmbiguousPersonIsReportedAndChangesTheScoreByAtMostOne(t *testing.T) {
	others := unambiguousLayouts["id"].formatBundles(100, 1000, 1)
	scale := bundleOptions.newGate().Scale
	score := scoreLosses(readBundles(t, others).Losses, scale)
	for name, test := range ambiguousLayouts {
		report := readBundles(t, others+test.formatBundles(0, 1, 900))
		if report.PatientCount > 1001 {
			require.Equal(t, []string{test.issueKind}, listIssueKinds(report), name)
		}
		require.InDelta(t, score, scoreLosses(report.Losses, scale), 1, name)
	}
}

func TestManySplitPeopleAmongMoreOthersAreRefused(t *testing.T) {
	report := readBundles(t, unambiguousLayouts["id"].formatBundles(2000, 2000, 1)+
		ambiguousLayouts["one URN, new ids"].formatBundles(0, 1500, 2))
	require.Greater(t, computeRefusalLogOdds(report), 6.0)
}

// Each Bundle could also be one of another layout, and only other patients' records could select between the two.
func TestAmbiguousBundleLayoutKeepsEveryPerson(t *testing.T) {
	for _, name := range []string{"one URN, new ids", "template's id"} {
		t.Run(name, func(t *testing.T) {
			report := readBundles(t, ambiguousLayouts[name].formatBundles(0, 20, bundleVisitCount))
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 20, report.PatientCount) })
		})
	}
}

// Patients share URNs and identifiers at random, so that an added one joins, creates and contradicts groups.
func TestAddedPatientChangesEachIdentityScoreByAtMostOne(t *testing.T) {
	requireIdentitySensitivity(t, `"system":"a"`, `"system":"b"`)
	requireIdentitySensitivity(t, `"system":""`, `"assigner":{"display":"a"}`, `"assigner":{"reference":"b"}`)
}

func requireIdentitySensitivity(t *testing.T, namespaces ...string) {
	random := rand.New(rand.NewPCG(1, 1))
	drawMember := func(members ...string) string { return members[random.IntN(len(members))] }
	drawBundles := func(person int) (content string) {
		for range 1 + random.IntN(4) {
			identifier := func() string {
				return fmt.Sprintf(`{"type":{"coding":[{"code":%q}]},%s,"value":"%d"}`,
					drawMember("MR", "", ""), drawMember(namespaces...), random.IntN(4))
			}
			content += bundleLayout{
				urn: fmt.Sprint(random.IntN(8)), observation: `"id":"x","issued":"2$visit-01-01T00:00:00Z",` +
					drawMember("", `"encounter":{"reference":""},`),
				patient: fmt.Sprintf(`"id":%q,"birthDate":%q,"gender":%q,`, drawMember("$person", "0$person"),
					drawMember("", "1960", "1961", "1962"), drawMember("", "male", "female")) +
					formatIdentifiers(identifier(), identifier()),
			}.formatBundles(person, 1, 1+random.IntN(2))
		}
		return content
	}
	for range 40 {
		content := ""
		var losses records.Losses
		for person := range 12 {
			content = drawBundles(person) + content
			neighbor := readBundles(t, content).Losses
			for _, scale := range []int{0, 71} {
				neighborLimits := listIdentityLimits(neighbor, scale)
				for index, limit := range listIdentityLimits(losses, scale) {
					require.InDelta(t, limit.score, neighborLimits[index].score, 1, content)
				}
			}
			losses = neighbor
		}
	}
}
