package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	profileVariable  = "CIRRUS_PROFILE"
	directoryTimeout = time.Second
)

func addProfileFlag(command *cobra.Command) *string {
	directory := command.Flags().String(
		"profile",
		os.Getenv(profileVariable),
		"profile directory; "+profileVariable+" sets the default",
	)
	if *directory == "" {
		cli.RequireFlags(command, "profile")
	}
	return directory
}

// runWithProfile adds --profile to command, and makes it call run as that member.
func runWithProfile(command *cobra.Command, run func(*cobra.Command, *rpc.Client) error) {
	directory := addProfileFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		member, err := rpc.OpenClient(*directory)
		if err != nil {
			return err
		}
		defer member.Close()
		if err := enrollment.RenewCertificateIfDue(command.Context(), member); err != nil {
			command.PrintErrf(
				"warning: the certificate expires on %s and was not renewed: %v\n",
				member.Identity.GetExpiry(),
				err,
			)
		}
		err = run(command, member)
		if protocol.GetCode(err) != protocol.CodeUnavailable {
			followDirectory(command.Context(), member)
		}
		return explainUnavailable(err)
	}
}

// followDirectory lets a profile that only runs short commands outlive its coordinators and its authority.
func followDirectory(ctx context.Context, member *rpc.Client) {
	ctx, cancel := idle.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	// The next command tries again after a failure.
	if _, err := member.GetSiteDirectory(ctx); err == nil {
		_ = enrollment.FollowRotation(ctx, member)
	}
}

// runWithVersion adds --profile and --version to command, and makes it call run on that version.
func runWithVersion(command *cobra.Command, run func(*cobra.Command, *client.Client, *client.Version) error) {
	directory := addProfileFlag(command)
	number := command.Flags().Int64("version", 0, "pool version (default: the latest)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		pool, err := client.Open(*directory)
		if err != nil {
			return err
		}
		defer pool.Close()
		var version *client.Version
		if command.Flags().Changed("version") {
			version, err = pool.OpenVersion(command.Context(), *number)
		} else {
			version, err = openLatestVersion(command, pool)
		}
		if err == nil {
			err = run(command, pool, version)
		}
		return explainUnavailable(err)
	}
}

// openLatestVersion first waits for a pending model, if command reads a consensus view, as its flag or
// annotation "view" says.
func openLatestVersion(command *cobra.Command, pool *client.Client) (*client.Version, error) {
	kind := command.Annotations["view"]
	if flag := command.Flag("view"); flag != nil {
		kind = flag.Value.String()
	}
	if client.ViewKind(kind) == client.ViewConsensus {
		defer cli.StartProgress("waiting for the consensus model", -1).Finish()
		return pool.GetLatestWithModel(command.Context(), command.Flag("table").Value.String())
	}
	return pool.GetLatest(command.Context())
}

// explainUnavailable adds the next step to the error of an exchange that does not answer.
func explainUnavailable(err error) error {
	if protocol.GetCode(err) != protocol.CodeUnavailable {
		return err
	}
	return fmt.Errorf(
		"%w; check that the exchange is running ('cirrus cluster up' starts a local one) and that this machine can reach it",
		err,
	)
}
