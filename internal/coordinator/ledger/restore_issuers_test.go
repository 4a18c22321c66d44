package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// operatorStep is a command of actor about the operator name. A join has no actor. key is the sender's key.
type operatorStep struct{ actor, key, command, name, token string }

func applyOperatorSteps(t *testing.T, l *ledgertest.Ledger, steps []operatorStep) {
	for _, step := range steps {
		actor := protocol.Peer{Name: step.actor, Role: protocol.RoleOperator}
		peer := protocol.Peer{Name: step.name, Role: protocol.RoleOperator}
		guard, token := ledger.Guard{KeyDigest: ledgertest.MakeDigest(step.key)}, ledgertest.MakeDigest(step.token)
		var err error
		switch step.command {
		case "invite", "renew":
			invite := ledger.Invite{Peer: peer, TokenDigest: token, IsRenewal: step.command == "renew"}
			err = applyGuarded(t, l, actor, guard, invite)
		case "replace":
			err = applyGuarded(t, l, actor, guard, ledger.ReplaceKey{Peer: peer, TokenDigest: token})
		case "cancel":
			err = applyGuarded(t, l, actor, guard, ledger.CancelInvitation(step.name))
		case "suspend", "lift":
			suspension := ledger.SetSuspension{Name: step.name, IsSuspended: step.command == "suspend", Reason: "test"}
			err = applyGuarded(t, l, actor, guard, suspension)
		default:
			require.Equal(t, "join", step.command)
			join := ledger.Join{Name: step.name, TokenDigest: token, KeyDigest: guard.KeyDigest}
			_, err = ledgertest.Execute(l, anonymousPeer, join)
		}
		require.NoError(t, err, step)
	}
}

func TestRepeatedRestoreRepeatsOnlyKeyReplacementsThatTheArchiveAuthorizes(t *testing.T) {
	type steps = []operatorStep
	founder := ledgertest.Operator.Name
	newFounderStep := func(command, token string) operatorStep {
		return operatorStep{founder, "founder", command, "deputy", token}
	}
	newJoin := func(name, key, token string) operatorStep { return operatorStep{"", key, "join", name, token} }
	invite, join := newFounderStep("invite", "a"), newJoin("deputy", "old", "a")
	suspend, revoke := newFounderStep("suspend", ""), newFounderStep("replace", "b")
	cases := map[string]struct {
		// Both ledgers have backup. Then issuer replaces the founder's key, after the steps of restore.
		backup, archive, restore steps
		issuer, issuerKey        string
		// expectedKey is "final" for that replacement's key, and "" for the archive's.
		expectedKey string
	}{
		"member":       {steps{invite, join}, nil, nil, "deputy", "old", "final"},
		"suspended":    {steps{invite, join}, steps{suspend}, nil, "deputy", "old", ""},
		"revoked":      {steps{invite, join}, steps{revoke}, nil, "deputy", "old", ""},
		"replaced key": {steps{invite, join}, steps{revoke, newJoin("deputy", "new", "b")}, nil, "deputy", "old", ""},
		"archive's key": {
			steps{invite, join},
			steps{revoke, newJoin("deputy", "new", "b")},
			nil,
			"deputy",
			"new",
			"final",
		},
		"open token":     {steps{invite}, nil, steps{join}, "deputy", "old", "final"},
		"repeated join":  {steps{invite}, steps{join}, steps{join}, "deputy", "old", "final"},
		"cancelled":      {steps{invite}, steps{newFounderStep("cancel", "")}, steps{join}, "deputy", "old", ""},
		"redeemed token": {steps{invite}, steps{newJoin("deputy", "new", "a")}, steps{join}, "deputy", "old", ""},
		"reinstated": {
			steps{invite, join, suspend}, nil, steps{newFounderStep("lift", "")}, "deputy", "old", "final",
		},
		"reinstated by its own invitee": {
			steps{invite, join}, steps{suspend},
			steps{
				{"deputy", "old", "invite", "vice", "c"}, newJoin("vice", "new", "c"),
				{"vice", "new", "lift", "deputy", ""},
			},
			"deputy", "old", "",
		},
		"invited by a revoked key": {
			steps{invite, join}, steps{revoke},
			steps{{"deputy", "old", "invite", "vice", "c"}, newJoin("vice", "new", "c")}, "vice", "new", "",
		},
		"invited under the founder's name by a revoked key": {
			steps{invite, join}, steps{revoke},
			steps{
				{"deputy", "old", "renew", founder, "c"}, newJoin(founder, "other", "c"),
				{founder, "other", "invite", "vice", "d"}, newJoin("vice", "new", "d"),
			},
			"vice", "new", "",
		},
		"revoked and renewed": {
			steps{invite, join}, steps{revoke},
			steps{newFounderStep("renew", "c"), newJoin("deputy", "old", "c")}, "deputy", "old", "",
		},
		"revoked and replaced again": {
			steps{invite, join}, steps{revoke},
			steps{newFounderStep("replace", "c"), newJoin("deputy", "new", "c")}, "deputy", "new", "final",
		},
		"revoked, after an authorized replacement": {
			steps{invite, join}, steps{revoke},
			steps{
				{founder, "founder", "invite", "vice", "c"}, newJoin("vice", "new", "c"),
				{"vice", "new", "replace", founder, "d"}, newJoin(founder, "second", "d"),
			},
			"deputy", "old", "second",
		},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			newLedger := func(laterSteps steps) *ledgertest.Ledger {
				l := ledgertest.NewLedger(7, false)
				applyOperatorSteps(t, l, c.backup)
				applyOperatorSteps(t, l, laterSteps)
				return l
			}
			first := newLedger(nil)
			ledger.BeginRestore(first, first.TimeMs, "a backup")
			applyOperatorSteps(t, first, c.restore)
			applyOperatorSteps(t, first, steps{
				{c.issuer, c.issuerKey, "replace", founder, "z"},
				newJoin(founder, "final", "z"),
				{founder, "final", "suspend", "deputy", ""},
			})
			var expected digest.Digest
			if c.expectedKey != "" {
				expected = ledgertest.MakeDigest(c.expectedKey)
			}
			// The result must not depend on whether an archive without c.archive was replayed first.
			intermediate := newLedger(nil)
			replaceRestore(first, intermediate)
			for _, superseded := range []*ledgertest.Ledger{first, intermediate} {
				archive := newLedger(c.archive)
				_, exemptName := replaceRestore(superseded, archive)
				require.Equal(t, expected, ledger.GetMember(archive, founder).KeyDigest)
				require.False(t, ledger.GetMember(archive, founder).IsSuspended)
				require.Equal(t, c.expectedKey != "final", exemptName == founder)
			}
		})
	}
}
