package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestCopiesUnderNewURNsSupersede(t *testing.T) {
	formatCopy := func(uuid, status, encounter, effective, members string) string {
		observation := formatResult("1", "a", status, fmt.Sprintf(`"effectiveDateTime":%q,%s`, effective, members))
		observation = strings.Replace(strings.TrimSpace(observation), "Encounter/e", encounter, 1)
		return fmt.Sprintf(
			`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:%s","resource":%s}]}`+"\n",
			uuid,
			observation,
		)
	}
	const time, value = "2024-03-01T10:00:00Z", `"valueInteger":5`
	first := formatCopy("o1", "final", "e1", time, `"valueInteger":9,"meta":{"versionId":"1"}`)
	superseded := []string{"1 5 0"}
	for name, test := range map[string]readCase{
		"version":  {content: formatCopy("o2", "final", "e2", "2024-04-01", value+`,"meta":{"versionId":"2"}`), rows: superseded},
		"time":     {content: formatCopy("o2", "corrected", "e1", "2024-03-01T10:20:00Z", value), rows: superseded},
		"visit":    {content: formatCopy("o2", "corrected", "e2", time, value), rows: superseded},
		"no order": {content: formatCopy("o2", "final", "e1", time, value), rows: superseded, issues: []string{"unordered_revision 1"}},
		"day": {
			content: formatCopy("o2", "corrected", "e1", "2024-03-02", value), rows: superseded, issues: []string{"ambiguous_revision 1"},
		},
		"second visit of the day": {content: formatCopy("o2", "final", "e2", time, value), rows: []string{"1 9 0", "1 5 0"}},
		"corrected second visit": {
			content: formatCopy("o2", "final", "e2", "2024-04-01", `"valueInteger":7`) +
				formatCopy("o3", "corrected", "e2", "2024-04-01", value),
			rows: []string{"1 9 0", "1 5 0"},
		},
	} {
		t.Run(
			name,
			func(t *testing.T) { newResultFixture(first+test.content).requireResult(t, test.rows, test.issues...) },
		)
	}
}

func TestEntriesOfOnePatientAreCompared(t *testing.T) {
	const mrn = `"identifier":[{"type":{"coding":[{"code":"MR"}]},"system":"n","value":"7"}]`
	conflict := []string{"conflicting_identity 1"}
	for name, test := range map[string]struct {
		first, second string
		issues        []string
	}{
		"birth date":           {`"birthDate":"1960-05-01"`, `"birthDate":"1961-05-01"`, conflict},
		"gender":               {`"gender":"male"`, `"gender":"female"`, conflict},
		"added details":        {`"birthDate":"1960","gender":"unknown"`, `"birthDate":"1960-05-01","gender":"male"`, nil},
		"corrected birth date": {`"birthDate":"1960-05-01",` + mrn, `"birthDate":"1961-05-01",` + mrn, nil},
		"record number":        {mrn, strings.Replace(mrn, "7", "8", 1), conflict},
	} {
		t.Run(name, func(t *testing.T) {
			newResultFixture(
				formatPatientBundle("u1", `"id":"1",`+test.first)+formatPatientBundle("u2", `"id":"01",`+test.second),
			).
				requireResult(
					t,
					[]string{"1 5 0"},
					append(test.issues, "ignored_resource 2")...)
		})
	}
}

func TestURNThatIsAnotherPatientsIDIsReported(t *testing.T) {
	newResultFixture(formatPatientBundle("u1", `"id":"1"`)+formatResult("Patient/U1", "", "final", `"valueInteger":5`)).
		requireResult(t, []string{"1 5 0", "u1 5 0"}, "conflicting_identity 1", "ignored_resource 1")
}
