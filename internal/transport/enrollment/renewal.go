package enrollment

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	renewalCheckInterval  = time.Minute
	rotationRetryInterval = 500 * time.Millisecond
	saveRetryInterval     = time.Second
)

// RenewCertificateIfDue replaces the member's certificate once half of its lifetime has passed, if it is not
// valid yet, or if a rotation has introduced another authority.
func RenewCertificateIfDue(ctx context.Context, client *rpc.Client) error {
	if !client.Identity.HasValidCertificate() {
		// Servers refuse this certificate, so neither replacement presents it.
		if err := client.Identity.RefreshCredentials(); err != nil {
			return err
		}
		if err := client.ReissueCertificate(ctx); err != nil {
			return err
		}
	}
	if err := FollowRotation(ctx, client); err != nil || !client.Identity.IsRenewalDue() {
		return err
	}
	request, err := client.Identity.CreateCertificateRequest()
	if err != nil {
		return err
	}
	certificate, err := rpc.CallLeader(
		ctx,
		client,
		protocol.RenewCertificate,
		protocol.RenewRequest{CertificateRequest: request},
	)
	if err != nil {
		return err
	}
	return client.Identity.InstallCertificate(certificate)
}

// MaintainCertificate renews the certificate whenever that is due, until ctx ends.
// Every long-running process runs it.
func MaintainCertificate(ctx context.Context, client *rpc.Client) {
	logLimit := rate.Sometimes{Interval: renewalCheckInterval}
	for ctx.Err() == nil {
		delay := renewalCheckInterval
		history := client.Identity.GetKeyHistory()
		err := RenewCertificateIfDue(ctx, client)
		// The renewal's own changes must not start another: with a wrong clock, a new certificate can be due.
		changed := client.Identity.Subscribe()
		if len(client.Identity.GetKeyHistory()) != len(history) {
			delay = 0
		} else if err == nil && isRotationPending(client) {
			delay = rotationRetryInterval // RecordLineage ran before Subscribe.
		}
		if err != nil && ctx.Err() == nil {
			logLimit.Do(
				func() { slog.Warn("certificate renewal failed", "expiry", client.Identity.GetExpiry(), "error", err) },
			)
			isLockedOut := client.Identity.Role == protocol.RoleStorage && !client.Identity.HasValidCertificate()
			if protocol.IsTransient(err) && (isRotationPending(client) || isLockedOut) {
				delay = rotationRetryInterval
			}
		}
		waitForRenewalCheck(ctx, client, changed, time.After(delay))
	}
}

// waitForRenewalCheck retries a failed save of the credentials until changed or timeout is ready, or ctx ends.
func waitForRenewalCheck(ctx context.Context, client *rpc.Client, changed <-chan struct{}, timeout <-chan time.Time) {
	for {
		var retry <-chan time.Time
		if client.Identity.RetryFailedSave() != nil {
			retry = time.After(saveRetryInterval)
		}
		select {
		case <-retry:
			continue
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
		}
		return
	}
}

// isRotationPending reports whether FollowRotation has work.
func isRotationPending(client *rpc.Client) bool {
	return client.Identity.HasOutdatedCertificate() || client.Identity.IsConfirmationDue()
}

// FollowRotation gets a certificate of the newest generation, and tells the ledger. It makes no call
// unless a rotation requires one.
func FollowRotation(ctx context.Context, client *rpc.Client) error {
	if !isRotationPending(client) {
		return nil
	}
	if err := client.ReissueCertificate(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.KeyCallTimeout)
	defer cancel()
	// An open connection would still show the previous certificate.
	confirmer := client.CloneWithTLSConfig(client.Identity.NewConfirmationTLSConfig())
	defer confirmer.Close()
	confirmation, err := rpc.CallLeader(ctx, confirmer, protocol.ConfirmGeneration, protocol.Empty{})
	if err != nil {
		return err
	}
	return client.Identity.RecordConfirmation(confirmation)
}
