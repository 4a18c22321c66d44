package ledger_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
)

// See journal/bugs/recovery/repeated-restore-accepts-an-unauthorized-certificate.md.
func TestRepeatedRestoreRefusesTheCertificateOfAnUnauthorizedKeyReplacement(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	founder := ledgertest.Operator.Name
	for _, l := range []*ledgertest.Ledger{first, archive} {
		applyOperatorSteps(t, l, []operatorStep{
			{founder, "founder", "invite", "deputy", "a"}, {"", "old", "join", "deputy", "a"},
		})
	}
	executeSuspension(archive, ledgertest.Operator, "deputy", true)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	applyOperatorSteps(t, first, []operatorStep{
		{"deputy", "old", "replace", founder, "b"}, {"", "unauthorized", "join", founder, "b"},
	})
	replaceRestore(first, archive)

	member := ledger.GetMember(archive, founder)
	require.NoError(t, member.CheckKey(ledgertest.MakeDigest("founder")))
	require.Error(t, member.CheckKey(ledgertest.MakeDigest("unauthorized")))
}

func TestRepeatedRestoreRefusesNoKeyOfTheOperatorItself(t *testing.T) {
	// join redeems an invitation that issuer wrote with command.
	type join struct{ issuer, command, key, previousKey string }
	founder := ledgertest.Operator.Name
	cases := map[string]struct {
		name                string
		joins               []join
		expectedRefusedKeys []string
	}{
		"renewal with another key":   {founder, []join{{"deputy", "renew", "x", ""}}, []string{"x"}},
		"renewal with the own key":   {founder, []join{{"deputy", "renew", founder, ""}}, nil},
		"replacement by the own key": {founder, []join{{"deputy", "replace", founder, ""}}, nil},
		"successors of the own key": {
			founder, []join{{"deputy", "replace", "x", founder}, {"deputy", "replace", "y", "x"}}, nil,
		},
		"successor of a refused key": {
			founder, []join{{"deputy", "replace", "x", "x"}, {"deputy", "replace", "y", "x"}}, []string{"x", "y"},
		},
		"successor of another operator's key": {founder, []join{{"deputy", "replace", "x", "deputy"}}, []string{"x"}},
		"authorized before an unauthorized renewal": {
			founder, []join{{founder, "renew", "x", ""}, {"deputy", "renew", "x", ""}}, nil,
		},
		"invited operator": {
			"deputy", []join{{"deputy", "renew", "x", ""}, {"deputy", "renew", "deputy", ""}}, []string{"x"},
		},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			newLedger := func(isDeputySuspended bool) *ledgertest.Ledger {
				l := ledgertest.NewLedger(7, false)
				applyOperatorSteps(t, l, []operatorStep{
					{founder, founder, "invite", "deputy", "a"}, {"", "deputy", "join", "deputy", "a"},
				})
				if isDeputySuspended {
					executeSuspension(l, ledgertest.Operator, "deputy", true)
				}
				return l
			}
			first := newLedger(false)
			ledger.BeginRestore(first, first.TimeMs, "a backup")
			for index, join := range c.joins {
				token := strconv.Itoa(index)
				applyOperatorSteps(t, first, []operatorStep{{join.issuer, join.issuer, join.command, c.name, token}})
				command := ledger.Join{
					Name: c.name, TokenDigest: ledgertest.MakeDigest(token), KeyDigest: ledgertest.MakeDigest(join.key),
				}
				if join.previousKey != "" {
					command.PreviousKeyDigest = ledgertest.MakeDigest(join.previousKey)
				}
				ledgertest.MustExecute(first, anonymousPeer, command)
			}
			// The result must not depend on whether an archive without the suspension was replayed first.
			intermediate := newLedger(false)
			replaceRestore(first, intermediate)
			for _, superseded := range []*ledgertest.Ledger{first, intermediate} {
				archive := newLedger(true)
				replaceRestore(superseded, archive)
				member := ledger.GetMember(archive, c.name)
				refusedKeys := slices.DeleteFunc([]string{c.name, "x", "y"}, func(key string) bool {
					return member.CheckKey(ledgertest.MakeDigest(key)) == nil
				})
				require.ElementsMatch(t, c.expectedRefusedKeys, refusedKeys)
			}
		})
	}
}
