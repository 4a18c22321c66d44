package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/repeated-restore-locks-out-a-rekeyed-operator.md.
func TestRepeatedRestoreAdmitsTheKeyThatOverwroteAReplacementKey(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	founder := ledgertest.Operator.Name
	for _, l := range []*ledgertest.Ledger{first, archive} {
		applyOperatorSteps(t, l, []operatorStep{
			{founder, "initial", "invite", "deputy", "a"}, {"", "deputy", "join", "deputy", "a"},
			{"deputy", "deputy", "replace", founder, "b"}, {"", "second", "join", founder, "b"},
		})
	}
	applyOperatorSteps(t, archive, []operatorStep{{founder, "second", "replace", "deputy", "c"}})
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	applyOperatorSteps(t, first, []operatorStep{{"deputy", "deputy", "replace", founder, "d"}})
	join := ledger.Join{
		Name: founder, TokenDigest: ledgertest.MakeDigest("d"),
		KeyDigest: ledgertest.MakeDigest("third"), PreviousKeyDigest: ledgertest.MakeDigest("second"),
	}
	ledgertest.MustExecute(first, anonymousPeer, join)
	replaceRestore(first, archive)

	err := ledger.GetMember(archive, founder).CheckKey(join.KeyDigest)
	require.NoError(t, err)
}

// replacementJoin redeems a ReplaceKey of issuer for the founding operator.
type replacementJoin struct{ issuer, key, previousKey string }

// repeatReplacementJoins returns the founding operator after a repeated restore. The archive suspends the operator
// "deputy", revokes the founder's key "revoked", and admits its key "archived".
func repeatReplacementJoins(t *testing.T, joins []replacementJoin, hasIntermediateArchive bool) protocol.Member {
	founder := ledgertest.Operator.Name
	newLedger := func() *ledgertest.Ledger {
		l := ledgertest.NewLedger(7, false)
		applyOperatorSteps(t, l, []operatorStep{
			{founder, "initial", "invite", "deputy", "a"}, {"", "deputy", "join", "deputy", "a"},
		})
		return l
	}
	first, intermediate, archive := newLedger(), newLedger(), newLedger()
	applyOperatorSteps(t, archive, []operatorStep{
		{"deputy", "deputy", "replace", founder, "b"}, {"", "revoked", "join", founder, "b"},
		{"deputy", "deputy", "replace", founder, "c"}, {"", "archived", "join", founder, "c"},
		{founder, "archived", "suspend", "deputy", ""},
	})
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	applyOperatorSteps(t, first, []operatorStep{
		{founder, "archived", "invite", "vice", "d"}, {"", "vice", "join", "vice", "d"},
	})
	for _, join := range joins {
		applyOperatorSteps(t, first, []operatorStep{{join.issuer, join.issuer, "replace", founder, join.key}})
		keyDigest := ledgertest.MakeDigest(join.key)
		command := ledger.Join{Name: founder, TokenDigest: keyDigest, KeyDigest: keyDigest}
		if join.previousKey != "" {
			command.PreviousKeyDigest = ledgertest.MakeDigest(join.previousKey)
		}
		ledgertest.MustExecute(first, anonymousPeer, command)
	}
	if hasIntermediateArchive {
		replaceRestore(first, intermediate)
		first = intermediate
	}
	replaceRestore(first, archive)
	return ledger.GetMember(archive, founder)
}

func TestRepeatedRestoreAdmitsOnlySuccessorsOfTheAdmittedKey(t *testing.T) {
	type joins = []replacementJoin
	cases := map[string]struct {
		joins       joins
		expectedKey string
	}{
		"two successors":                 {joins{{"deputy", "x", "archived"}, {"deputy", "y", "x"}}, "y"},
		"later join without proof":       {joins{{"deputy", "x", "archived"}, {"deputy", "y", ""}}, "x"},
		"proof of a revoked key":         {joins{{"deputy", "x", "revoked"}}, "archived"},
		"proof of the issuer's key":      {joins{{"deputy", "x", "deputy"}}, "archived"},
		"revoked successor":              {joins{{"deputy", "revoked", "archived"}}, "archived"},
		"successor of an authorized key": {joins{{"vice", "x", ""}, {"deputy", "y", "x"}}, "y"},
		"proof of a replaced key":        {joins{{"vice", "x", ""}, {"deputy", "y", "archived"}}, "x"},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			for _, hasIntermediateArchive := range []bool{false, true} {
				member := repeatReplacementJoins(t, c.joins, hasIntermediateArchive)
				require.Equal(t, ledgertest.MakeDigest(c.expectedKey), member.KeyDigest)
				require.False(t, member.IsSuspended)
			}
		})
	}
}
