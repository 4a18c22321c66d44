package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	procedures "cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// keyReport is the output of every command in this file.
type keyReport struct {
	Generation int `json:"generation"`
	// Fingerprint is empty before the first rotation.
	Fingerprint string `json:"fingerprint,omitempty"`
	PoolKey     string `json:"pool_key"`
	// IsRotating reports that the previous generation is still trusted.
	IsRotating bool `json:"is_rotating"`
	// AuthorityExpiry is that of the oldest trusted authority.
	AuthorityExpiry time.Time                   `json:"authority_expiry"`
	OutdatedMembers []protocol.MemberGeneration `json:"outdated_members"`
}

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "keys",
		Short:   "Show the alliance's authority and pool key, and who has not moved to them",
		Example: "  cirrus alliance keys --profile operator",
	}
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, caller *rpc.Client) error {
		return printKeyReport(command, caller, "")
	})
	return command
}

func newRotateKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-keys",
		Short: "Introduce a new certificate authority and pool key, to which members move by themselves",
		Long: "Introduce a new certificate authority and pool key, to which members move by themselves. The old\n" +
			"ones stay valid until 'cirrus alliance retire-keys'. It needs the founding operator's profile and\n" +
			"every coordinator. After a theft, first remove the stolen node.",
		Example: "  cirrus alliance rotate-keys --profile operator",
	}
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if err := enrollment.RotateKeys(command.Context(), operator); err != nil {
			return err
		}
		return printKeyReport(command, operator, fmt.Sprintf("The private keys went to the coordinators at %s.\n"+
			"Replace the offline copy of this profile now, because only it can retire or rotate these keys.",
			strings.Join(operator.GetCoordinators(), ", ")))
	})
	return command
}

func newRetireKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "retire-keys",
		Short:   "End a rotation, so that the old authority and pool key are refused",
		Example: "  cirrus alliance retire-keys --profile operator --wait 10m",
	}
	timeout := command.Flags().Duration("wait", 0, "longest wait for the members to move")
	isForced := command.Flags().Bool("force", false,
		"retire even if members have not moved by then; they move at their next connection")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if err := retireKeys(command.Context(), operator, *timeout, *isForced); err != nil {
			return err
		}
		return printKeyReport(command, operator, "")
	})
	return command
}

var errNoRotation = errors.New("no key rotation is in progress")

func checkRotation(directory *protocol.Directory) error {
	if !directory.KeyHistory.IsRotating() {
		return errNoRotation
	}
	return nil
}

func retireKeys(ctx context.Context, operator *rpc.Client, timeout time.Duration, isForced bool) error {
	defer cli.StartProgress("waiting for the members", -1).Finish()
	isWaiting := func(err error) bool { return protocol.GetCode(err) == protocol.CodeNotReady }
	isRetryable := func(err error) bool { return isWaiting(err) || protocol.IsTransient(err) }
	_, err := retryUntilTimeout(ctx, timeout, isRetryable, func() (protocol.Empty, error) {
		// Without a rotation, RetireKeys sends no request that would end a delayed rotate-keys.
		if _, err := procedures.GetCheckedDirectory(
			ctx,
			operator,
			checkRotation,
		); err != nil &&
			!errors.Is(err, errNoRotation) {
			return protocol.Empty{}, err
		}
		return protocol.Empty{}, enrollment.RetireKeys(ctx, operator, false)
	})
	if isForced && isWaiting(err) {
		return enrollment.RetireKeys(ctx, operator, true)
	}
	return err
}

func printKeyReport(command *cobra.Command, caller *rpc.Client, advice string) error {
	status, err := rpc.CallLeader(command.Context(), caller, protocol.GetKeyStatus, protocol.Empty{})
	if err != nil {
		return err
	}
	identity := caller.Identity
	if err := identity.AppendKeyChanges(status.History); err != nil {
		return err
	}
	report := keyReport{
		Generation:      status.History.GetNewestGeneration(),
		PoolKey:         identity.PoolKey,
		IsRotating:      status.History.IsRotating(),
		AuthorityExpiry: identity.GetAuthorityExpiry(),
		OutdatedMembers: []protocol.MemberGeneration{},
	}
	if report.Generation > protocol.FoundingGeneration {
		introduction := status.History.GetIntroduction(report.Generation)
		report.Fingerprint = introduction.GetFingerprint()
		report.PoolKey = pki.FormatPoolKey(identity.PoolVerifier.Name(), introduction)
	}
	for _, member := range status.Members {
		if member.Generation < report.Generation {
			report.OutdatedMembers = append(report.OutdatedMembers, member)
		}
	}
	return cli.PrintReport(command, report, func(text *cli.Text) {
		report.formatText(text)
		if advice != "" {
			text.AddLine("\n%s", advice)
		}
	})
}

func (r keyReport) formatText(text *cli.Text) {
	text.AddLine("Generation\t%d", r.Generation)
	if r.Fingerprint != "" {
		text.AddLine("Fingerprint\t%s", r.Fingerprint)
	}
	text.AddLine("Pool key\t%s", r.PoolKey)
	expiry := r.AuthorityExpiry.UTC().Format(time.DateOnly)
	if r.IsRotating {
		text.AddLine("Rotation\tgeneration %d is trusted too, until 'cirrus alliance retire-keys'; it expires on %s",
			r.Generation-1, expiry)
	} else {
		text.AddLine("Authority\tno other is trusted; it expires on %s", expiry)
	}
	if len(r.OutdatedMembers) == 0 {
		text.AddLine("\nEvery member uses generation %d.", r.Generation)
		return
	}
	text.AddLine("\nNOT MOVED YET\tROLE\tGENERATION\tMOVES")
	for _, member := range r.OutdatedMembers {
		condition := "when its profile is next used"
		if member.NeedsInvitation {
			condition = "only after it redeems an invitation; the ledger lists no key of it"
		} else if member.IsSuspended {
			condition = "after its suspension"
		}
		text.AddLine("%s\t%s\t%d\t%s", member.Name, member.Role, member.Generation, condition)
	}
}
