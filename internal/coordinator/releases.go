package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// maxReleasePageSize also applies to a request without a max_count.
const maxReleasePageSize = 1000

// drawSeed runs after the file is durable, and nobody learns the seed unless it is committed,
// so a publisher cannot fit a batch to its panel.
func drawSeed(registration protocol.ReleaseRegistration) ledger.RegisterRelease {
	return ledger.RegisterRelease{ReleaseRegistration: registration, Seed: digest.Sum([]byte(rand.Text()))}
}

// checkUpload is also where the backlog refuses a release, before any work is spent on it.
func (s *Server) checkUpload(
	ctx context.Context,
	_ protocol.Peer,
	manifest protocol.Manifest,
) (protocol.UploadCheck, error) {
	current, err := s.getLeadership()
	if err != nil {
		return protocol.UploadCheck{}, err
	}
	// Admitting a manifest promises nothing, so only the other answers need a read index.
	if check, err := s.checkManifest(ctx, current, &manifest); check == (protocol.UploadCheck{}) && err == nil {
		return check, nil
	}
	if current, err = s.confirmLeadership(ctx); err != nil {
		return protocol.UploadCheck{}, err
	}
	check, err := s.checkManifest(ctx, current, &manifest)
	if protocol.GetCode(err) == protocol.CodeOverloaded {
		return check, err
	}
	// The site takes an existing release or a refusal as final, and an epoch change may undo an unacknowledged one.
	return check, cmp.Or(s.waitForAgreement(ctx), err)
}

// admitUploads promises nothing, so it needs no read index. Nor does it wait for a sealed record.
func (s *Server) admitUploads(_ context.Context, _ protocol.Peer, manifests []protocol.Manifest) ([]bool, error) {
	current, err := s.getLeadership()
	if err != nil {
		return nil, err
	}
	admitted := make([]bool, len(manifests))
	timeMs := time.Now().UnixMilli()
	s.replica.View(func(store kv.Reader) {
		for index := range manifests {
			manifest := &manifests[index]
			admitted[index] = current.uploads.IsAdmissible(store, manifest, timeMs) &&
				ledger.FindMaxFileSize(store, manifest.Site) == 0 && current.CheckBacklog(manifest.Site) == nil
		}
	})
	return admitted, nil
}

func (s *Server) checkManifest(
	ctx context.Context, current *leadership, manifest *protocol.Manifest,
) (check protocol.UploadCheck, err error) {
	ctx = tiles.WithReader(ctx, manifest.Site)
	check.Release, err = readLocalHistory(ctx, s, func(store kv.Reader) (*protocol.Release, error) {
		check.MaxFileSize = ledger.FindMaxFileSize(store, manifest.Site)
		return ledger.CheckManifest(store, manifest, time.Now().UnixMilli())
	})
	if check.Release == nil && err == nil {
		err = current.CheckBacklog(manifest.Site)
	}
	return check, err
}

func (s *Server) getStoredBytes(_ context.Context, _ protocol.Peer, site string) (int64, error) {
	if _, err := s.getLeadership(); err != nil {
		return 0, err
	}
	return readLocal(s, func(store kv.Reader) int64 { return ledger.GetStoredBytes(store, site) }), nil
}

func (s *Server) getAccount(ctx context.Context, peer protocol.Peer, _ protocol.Empty) (protocol.Account, error) {
	return s.getSiteAccount(ctx, peer, peer.Name)
}

func (s *Server) getSiteAccount(ctx context.Context, peer protocol.Peer, site string) (protocol.Account, error) {
	return s.getAccountPage(ctx, peer, protocol.AccountPageRequest{Site: site})
}

func (s *Server) getAccountPage(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.AccountPageRequest,
) (protocol.Account, error) {
	if peer.Role == protocol.RoleSite && request.Site != peer.Name {
		return protocol.Account{}, protocol.NewError(
			protocol.CodeForbidden,
			"%s can read only its own account",
			peer.Name,
		)
	}
	return readLinearizable(
		ctx,
		s,
		func(store kv.Reader) (protocol.Account, error) { return ledger.GetAccountPage(store, request) },
	)
}

func (s *Server) getRelease(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.ReleaseRequest,
) (release protocol.Release, err error) {
	current, err := s.getLeadership()
	if err != nil {
		return release, err
	}
	if wait := current.FindVerdictWait(peer.Name, request.ReleaseID); wait != nil && request.WaitForVerdict {
		return s.waitForVerdict(ctx, current, wait)
	}
	findRelease := func(store kv.Reader) {
		release, err = withStatuses(ctx, s, func(history kv.Reader) (protocol.Release, error) {
			return ledger.FindRelease(history, peer.Name, request.ReleaseID)
		})(store)
	}
	s.replica.View(findRelease)
	// A verdict is final, so it needs no read index.
	if err != nil || release.State == protocol.StatePending {
		if current, err = s.confirmLeadership(ctx); err != nil {
			return protocol.Release{}, err
		}
		// The release may have been registered since the first lookup.
		if wait := current.FindVerdictWait(peer.Name, request.ReleaseID); wait != nil && request.WaitForVerdict {
			return s.waitForVerdict(ctx, current, wait)
		}
		s.replica.View(findRelease)
	}
	return release, cmp.Or(s.waitForAgreement(ctx), err)
}

func (s *Server) listReleases(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.ListReleasesRequest,
) ([]protocol.Release, error) {
	if request.MaxCount < 1 || request.MaxCount > maxReleasePageSize {
		request.MaxCount = maxReleasePageSize
	}
	return readLinearizable(ctx, s, withStatuses(ctx, s, func(store kv.Reader) ([]protocol.Release, error) {
		return ledger.ListReleases(store, peer.Name, request), nil
	}))
}
