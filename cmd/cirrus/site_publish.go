package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
)

const (
	publishWorkerCount   = 16
	maxPublishBatchCount = 100_000
	lookupTimeout        = 2 * time.Second
	// calibrationTimeout covers the time from the last needed 'site train' until the table opens.
	calibrationTimeout = 15 * time.Second
)

func newSitePublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish",
		Short: "Publish batches from a trained generator and wait for their verdicts",
		Long: "Publish batches from a trained generator and wait for their verdicts. Sampling costs no epsilon.\n" +
			"Repeating the command with the same --release-id returns the first outcomes and publishes nothing twice.",
		Example: "  cirrus site publish --dir site --table labs --batches 10 --release-id 2027-01-08",
	}
	var request agent.PublishRequest
	command.Flags().StringVar(&request.Table, "table", "", "table to publish")
	command.Flags().StringVar(
		&request.ReleaseID,
		"release-id",
		"",
		"ID of the first batch; later ones append .2, .3, ... (default: random)",
	)
	command.Flags().IntVar(&request.RowCount, "rows", batch.DefaultRowCount, "rows in each batch")
	generator := addSiteGeneratorFlag(command)
	batchCount := command.Flags().Int("batches", 1, "number of batches")
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "longest wait for each batch's verdict")
	cli.RequireFlags(command, "table")
	cli.AddJSONFlag(command)
	runWithSite(command, func(command *cobra.Command, site *state.Site) (err error) {
		if *batchCount < 1 || *batchCount > maxPublishBatchCount || request.RowCount < 1 {
			return cli.NewUsageError("--batches is %d and --rows is %d; expected 1 to %d batches of at least 1 row",
				*batchCount, request.RowCount, maxPublishBatchCount)
		}
		request.ReleaseID = cmp.Or(request.ReleaseID, strings.ToLower(rand.Text()[:16]))
		if err := protocol.ValidateIdentifier(
			"release_id",
			formatReleaseID(request.ReleaseID, *batchCount-1),
		); err != nil {
			return err
		}
		if request.GeneratorID, err = generator.resolveSiteID(site); err != nil {
			return err
		}
		warnOfOtherContent := sync.OnceFunc(func() {
			command.PrintErrln("WARNING: an earlier command published other rows under this release ID, and its " +
				"outcome follows. To publish from the present generator, choose a new --release-id.")
		})
		releases, err := publishBatches(command.Context(), site, request, *batchCount, *timeout, warnOfOtherContent)
		if len(releases) == 0 {
			return err
		}
		return errors.Join(
			err,
			cli.PrintReport(command, releases, func(text *cli.Text) { formatReleases(text, releases) }),
		)
	})
	return command
}

func formatReleaseID(firstID string, batchIndex int) string {
	if batchIndex == 0 {
		return firstID
	}
	return fmt.Sprintf("%s.%d", firstID, batchIndex+1)
}

// publishBatches returns the acknowledged releases. It starts no batch after a refusal or rejection.
func publishBatches(
	ctx context.Context, site *state.Site, request agent.PublishRequest, batchCount int, timeout time.Duration,
	warnOfOtherContent func(),
) ([]protocol.Release, error) {
	client, err := exchangeclient.OpenActive(site)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := client.Guard.BindContext(ctx)
	defer cancel()
	progress := cli.StartProgress("publishing", batchCount)
	defer progress.Finish()

	control := waitForAgent(ctx, site)
	isNotReady := func(err error) bool { return protocol.GetCode(err) == protocol.CodeNotReady }
	releases := make([]protocol.Release, batchCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(publishWorkerCount)
	for index := 0; index < batchCount && groupContext.Err() == nil; index++ {
		batchRequest := request
		batchRequest.ReleaseID = formatReleaseID(request.ReleaseID, index)
		group.Go(func() (err error) {
			defer progress.AddStep()
			deadline := time.Now().Add(timeout)
			batchContext, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			releases[index], err = retryUntilTimeout(
				groupContext,
				calibrationTimeout,
				isNotReady,
				func() (protocol.Release, error) {
					return retryOverloaded(groupContext, deadline, func() (protocol.Release, error) {
						acknowledgement, err := control.RequestAcknowledgement(batchContext, batchRequest)
						if acknowledgement.HasOtherContent {
							warnOfOtherContent()
						}
						return acknowledgement.Release, err
					})
				},
			)
			if err == nil {
				releases[index], err = client.WaitForVerdict(batchContext, releases[index])
			} else if protocol.GetCode(err) == protocol.CodeOutcomeUnknown || batchContext.Err() != nil {
				releases[index] = findRelease(ctx, client, batchRequest)
			}
			if releases[index].State == protocol.StateRejected {
				return errReleaseRejected
			}
			return err
		})
	}
	if err = cmp.Or(group.Wait(), ctx.Err()); errors.Is(err, errReleaseRejected) {
		err = explainRejection(ctx, client, releases)
	} else if cause := context.Cause(ctx); protocol.GetCode(cause) == protocol.CodeForbidden {
		err = fmt.Errorf("%w; repeating the command with --release-id %s is then safe", cause, request.ReleaseID)
	}
	isRetryable := protocol.IsTransient(err) || protocol.GetCode(err) == protocol.CodeOverloaded
	if isRetryable && !errors.Is(err, errReleaseRejected) {
		err = fmt.Errorf("%w; repeating the command with --release-id %s is safe", err, request.ReleaseID)
	}
	return slices.DeleteFunc(releases, func(release protocol.Release) bool { return release.State == "" }), err
}

// findRelease returns the zero value if the exchange lacks request's release or does not answer.
func findRelease(ctx context.Context, client *exchangeclient.Client, request agent.PublishRequest) protocol.Release {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	release, err := client.GetRelease(ctx, request.ReleaseID)
	if err != nil || !request.MatchesRelease(release) {
		return protocol.Release{}
	}
	return release
}

var errReleaseRejected = errors.New("a release was rejected")

func explainRejection(ctx context.Context, client *exchangeclient.Client, releases []protocol.Release) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	// Without the account, the release's own reason is still printed.
	account, _ := client.GetAccount(ctx)
	for _, release := range releases {
		if reason := account.BlockedGenerators[release.GeneratorID.String()]; reason != "" {
			return fmt.Errorf("%w, as will every batch of its generator: %s", errReleaseRejected, reason)
		}
	}
	return fmt.Errorf("%w; its reason says what to do", errReleaseRejected)
}

func formatReleases(text *cli.Text, releases []protocol.Release) {
	text.AddLine("RELEASE\tTABLE\tROWS\tSTATE\tDETAIL")
	for _, release := range releases {
		detail := release.Reason
		if release.State == protocol.StateAccepted {
			detail = strings.TrimSuffix(fmt.Sprintf("in version %d; %s", release.Version, release.Reason), "; ")
		}
		text.AddLine("%s\t%s\t%d\t%s\t%s", release.ReleaseID, release.Table, release.RowCount, release.State, detail)
	}
}
