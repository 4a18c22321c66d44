// Package exchangeclient is a site's only connection to the alliance. Its methods are the inventory
// of what a site sends.
package exchangeclient

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

// Client makes a site's calls, and retries each across failovers. It is safe for concurrent use.
type Client struct {
	RPC *rpc.Client
	// Guard disconnects the client when the mode of the site forbids it.
	Guard *egress.Guard

	signingKey       ed25519.PrivateKey
	nodes            *transfer.Nodes
	directory        atomic.Pointer[protocol.Directory]
	directoryChanged coalesce.Signal
}

// Open returns the client of a joined site, or egress.ErrEgressStopped. It makes no connection.
func Open(site *state.Site) (*Client, error) { return openGuarded(site, egress.ModeEgressStopped) }

// OpenActive is Open for publishing and scoring, which ModePaused forbids too.
func OpenActive(site *state.Site) (*Client, error) {
	return openGuarded(site, egress.ModeEgressStopped, egress.ModePaused)
}

func openGuarded(site *state.Site, forbiddenModes ...egress.Mode) (*Client, error) {
	guard, err := egress.StartGuard(site.Directory(), forbiddenModes...)
	if err != nil {
		return nil, err
	}
	client, err := rpc.OpenClient(site.Directory())
	if err != nil {
		guard.Close()
		return nil, err
	}
	client.Identity.DialConnection = guard.WrapDialer(link.DialConnection)
	return &Client{RPC: client, Guard: guard, signingKey: site.SigningKey(), nodes: transfer.NewNodes(client)}, nil
}

// Close closes every connection, including those in use.
func (c *Client) Close() {
	c.Guard.Close()
	c.nodes.Close()
	c.RPC.Close()
}

// GetDirectory returns the last known directory, and fetches it if there is none. It may lack the members and thresholds.
func (c *Client) GetDirectory(ctx context.Context) (*protocol.Directory, error) {
	if directory := c.directory.Load(); directory != nil {
		return directory, nil
	}
	directory, err := c.RPC.GetSiteDirectory(ctx)
	if err == nil && c.directory.Load() == nil {
		c.setDirectory(directory)
	}
	return directory, err
}

// WatchDirectory keeps the directory current and passes each change to update, until ctx ends.
func (c *Client) WatchDirectory(ctx context.Context, update func(*protocol.Directory)) {
	c.RPC.WatchDirectory(ctx, func(directory *protocol.Directory) {
		c.setDirectory(directory)
		update(directory)
	})
}

func (c *Client) setDirectory(directory *protocol.Directory) {
	c.nodes.SetAddresses(rpc.ListAddresses(directory.StorageNodes))
	c.nodes.IsCompressionAllowed.Store(directory.HasClusterVersion(protocol.ClusterVersion5))
	c.directory.Store(directory)
	c.directoryChanged.Broadcast()
}

// ChargeArtifact registers the cost of an artifact.
func (c *Client) ChargeArtifact(ctx context.Context, charge protocol.Charge) (protocol.Balance, error) {
	return rpc.CallLeader(ctx, c.RPC, protocol.ChargeArtifact, charge)
}

// ChargeArtifactWithinCap registers a cost under the site's own cap too.
func (c *Client) ChargeArtifactWithinCap(ctx context.Context, request protocol.CappedCharge) error {
	directory, err := c.GetDirectory(ctx)
	if err != nil {
		return err
	}
	if !directory.HasClusterVersion(protocol.ClusterVersion5) {
		request.LocalCap.Accounting = "" // The ledger can only sum, which the caller's own check complements.
	}
	_, err = rpc.CallLeader(ctx, c.RPC, protocol.ChargeArtifactWithinCap, request)
	return err
}

// GetAccount returns the site's budget at the exchange.
func (c *Client) GetAccount(ctx context.Context) (protocol.Account, error) {
	account, err := rpc.CallLeader(ctx, c.RPC, protocol.GetAccount, protocol.Empty{})
	if err == nil {
		err = c.RPC.CompleteAccount(ctx, c.RPC.Identity.Name, &account)
	}
	return account, err
}

// ConfirmCharges tells a restored exchange that the site has re-sent all its charges.
func (c *Client) ConfirmCharges(ctx context.Context, restoreID int64) error {
	_, err := rpc.CallLeader(ctx, c.RPC, protocol.ConfirmCharges, protocol.ChargeConfirmation{RestoreID: restoreID})
	return err
}

// UploadBatch signs and uploads rows, and returns the acknowledgement. The caller sets the
// manifest's ReleaseID, GeneratorID and IsCalibration.
func (c *Client) UploadBatch(
	ctx context.Context, manifest protocol.Manifest, upload batch.Upload,
) (protocol.Release, error) {
	if _, err := c.GetDirectory(ctx); err != nil {
		return protocol.Release{}, err
	}
	manifest.Site = c.RPC.Identity.Name
	manifest.Table = upload.Schema.Name
	manifest.RowCount = upload.RowCount
	manifest.ContentDigest = digest.Sum(upload.Content)
	return c.nodes.UploadBatch(ctx, protocol.Sign(c.signingKey, manifest), upload.Content)
}

// GetRelease returns the current state of a release.
func (c *Client) GetRelease(ctx context.Context, releaseID string) (protocol.Release, error) {
	return rpc.CallLeader(ctx, c.RPC, protocol.GetRelease, protocol.ReleaseRequest{ReleaseID: releaseID})
}

// WaitForVerdict polls an acknowledged release until its state is final. With an error, it
// returns the last known state.
func (c *Client) WaitForVerdict(ctx context.Context, release protocol.Release) (protocol.Release, error) {
	request := protocol.ReleaseRequest{ReleaseID: release.ReleaseID, WaitForVerdict: true}
	for release.State == protocol.StatePending {
		current, err := rpc.CallLeader(ctx, c.RPC, protocol.GetRelease, request)
		if err != nil {
			return release, err
		}
		release = current
	}
	return release, nil
}

// ListReleases returns a page of the site's releases, newest first.
func (c *Client) ListReleases(ctx context.Context, request protocol.ListReleasesRequest) ([]protocol.Release, error) {
	return rpc.CallLeader(ctx, c.RPC, protocol.ListReleases, request)
}
