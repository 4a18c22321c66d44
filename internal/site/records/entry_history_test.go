package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

func TestEntryHistoryOmitsCopiesButCountsTheirConflicts(t *testing.T) {
	checker, issues := newCollector(&schema.Schema{}).identities, issueLog{}
	subjects := []source.Subject{
		{PatientID: "7", EntryID: "a", BirthDate: "1960", Gender: "male"},
		{PatientID: "7", EntryID: "b", BirthDate: "1960", Gender: "male"},
		{PatientID: "7", EntryID: "b", BirthDate: "1970", Gender: "female"},
	}
	const copyCount = 5
	for index := range copyCount * len(subjects) {
		subject := subjects[index%len(subjects)]
		subject.Line = index + 1
		checker.checkSubject(packSubject(subject), "", issues)
	}
	require.Len(t, checker.historiesByPatient["7"].entries, len(subjects))
	require.Equal(t, copyCount, issues[issueKey{kind: IssueConflictingIdentity}].Count)
}

func TestAliasOfALaterEntryHasItsLocationAndAllEvidence(t *testing.T) {
	checker := newCollector(&schema.Schema{}).identities
	for _, subject := range []source.Subject{
		{Line: 1, PatientID: "7", EntryID: "a"},
		{Line: 2, PatientID: "7", EntryID: "shared"},
		{Line: 3, PatientID: "8", EntryID: "shared"},
		{Line: 4, PatientID: "7", EntryID: "shared", BirthDate: "1960"},
		{Line: 5, PatientID: "7", EntryID: "b", BirthDate: "1961", Gender: "male"},
	} {
		checker.checkSubject(packSubject(subject), fmt.Sprint("file", subject.Line), issueLog{})
	}
	groups := checker.groupAliasUses(map[string]uint32{"7": 0, "8": 1})
	require.Len(t, groups, 1)
	uses := groups[source.Identifier{System: urnSystem, Value: "shared"}]
	require.Len(t, uses, 2)
	require.Equal(t, aliasUse{
		evidence: &patientEvidence{first: source.Subject{BirthDate: "1960", Gender: "male"}},
		file:     "file2", line: 2, order: 1, isUnique: true,
	}, uses[0])
}
