package state

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestPaidModelWaitsUntilItCanBeStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := createSite(t)
		directory := site.GetArtifactDirectory()
		fit := newFit(tenth)
		fit.BuildModel = func() ([]byte, error) {
			time.AfterFunc(time.Minute, func() { _ = os.Rename(directory+".absent", directory) })
			return []byte("model"), os.Rename(directory, directory+".absent")
		}
		require.NoError(t, tryFits(site, fit))
		artifacts, err := site.ListArtifacts()
		require.NoError(t, err)
		require.Len(t, artifacts, 1)
	})
}

func TestFullDiskBesideAMirrorChargesNothing(t *testing.T) {
	site, _ := createMirroredSite(t)
	site.stageFile = func(path string, data []byte) (durable.StagedFile, error) {
		if filepath.Base(path) == ledgerFile {
			return durable.StagedFile{}, syscall.ENOSPC
		}
		return durable.StageFileAsDirectoryOwner(path, data)
	}
	require.ErrorIs(t, tryFits(site, newFit(tenth)), syscall.ENOSPC)
	requireSpent(t, site, 0)
}

func TestStalledWriteOfTheMirrorBlocksNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, mirrorPath := createMirroredSite(t)
		var stall sync.WaitGroup
		site.stageFile = func(path string, data []byte) (durable.StagedFile, error) {
			if filepath.Base(path) == filepath.Base(mirrorPath) {
				stall.Wait()
			}
			return durable.StageFileAsDirectoryOwner(path, data)
		}
		fit := newFit(tenth)
		fit.BuildModel = func() ([]byte, error) {
			stall.Add(1)
			return []byte("model"), nil
		}
		require.NoError(t, tryFits(site, fit, newFit(tenth)))
		artifacts, err := site.ListArtifacts()
		require.NoError(t, err)
		require.Len(t, artifacts, 2)
		require.ErrorIs(t, tryFits(site, newFit(tenth)), errMirrorUnreadable)
		require.NoError(t, site.SetMirror(filepath.Join(t.TempDir(), "replacement")))
		requireSpent(t, site, 2*tenth)

		stall.Done()
		synctest.Wait()
		require.NoError(t, site.SetMirror(mirrorPath))
		requireSpent(t, site, 2*tenth)
	})
}

func TestHeaderCorrectsAWrongArtifactID(t *testing.T) {
	site := createSite(t)
	artifact := createArtifact(t, site)
	status, err := site.GetBudget()
	require.NoError(t, err)
	wrong := status.Charges[0]
	wrong.ArtifactID = digest.Sum([]byte("computed by release 0.6.0"))
	fromExchange := Charge{ArtifactID: artifact.ID, Kind: wrong.Kind, Table: wrong.Table, Cost: wrong.Cost}
	for _, charges := range [][]Charge{{wrong}, {wrong, fromExchange}} {
		err := site.writeCharges(site.getPath(ledgerFile), charges)
		_, mergeError := site.MergeAccount(protocol.Account{Charges: []protocol.Charge{fromExchange.GetReceipt()}})
		require.NoError(t, errors.Join(err, mergeError))
		requireSpent(t, site, tenth)
	}
}
