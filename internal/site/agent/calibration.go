package agent

import (
	"context"
	"fmt"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// GetCalibrationReleaseID returns the release ID of a generator's first calibration batch.
func GetCalibrationReleaseID(generatorID digest.Digest) string {
	return "calibration-" + generatorID.String()[:16]
}

// calibration submits a generator's calibration batch until one has been scored. A suspension or
// a restore rejects a pending batch, and a release ID has one outcome, so each attempt has its own.
type calibration struct {
	generatorID digest.Digest
	// round is the table's CalibrationRound, and failedCount the number of failed attempts in it.
	round, failedCount int

	getRelease   func(ctx context.Context, releaseID string) (protocol.Release, error)
	getAccount   func(ctx context.Context) (protocol.Account, error)
	publishBatch func(ctx context.Context, releaseID string) error
}

// calibrateGenerator advances the calibration of the generator that progress activates.
func (s *session) calibrateGenerator(ctx context.Context, progress *activation) (isSettled bool, err error) {
	directory, err := s.exchange.GetDirectory(ctx)
	if err != nil {
		return false, err
	}
	table, err := directory.FindTable(progress.artifact.Table)
	if err != nil {
		return false, err
	}
	if progress.calibration == nil {
		progress.calibration = s.newCalibration(table.Name, progress.artifact.ID)
	}
	return progress.calibration.advance(ctx, table.CalibrationRound)
}

func (s *session) newCalibration(table string, generatorID digest.Digest) *calibration {
	return &calibration{
		generatorID: generatorID,
		getRelease:  s.exchange.GetRelease,
		getAccount:  s.exchange.GetAccount,
		publishBatch: func(ctx context.Context, releaseID string) error {
			request := PublishRequest{Table: table, ReleaseID: releaseID, GeneratorID: generatorID}
			_, err := s.publisher.publishBatch(ctx, request, true)
			return err
		},
	}
}

func (c *calibration) getReleaseID() string {
	releaseID := GetCalibrationReleaseID(c.generatorID)
	if c.round > 0 {
		releaseID += fmt.Sprintf("-r%d", c.round)
	}
	if c.failedCount == 0 {
		return releaseID
	}
	return fmt.Sprintf("%s-%d", releaseID, c.failedCount+1)
}

// advance submits a batch if none is scored or pending. It reports whether there is nothing to
// wait for: a batch was scored, or the generator is blocked.
func (c *calibration) advance(ctx context.Context, round int) (isSettled bool, err error) {
	if round != c.round {
		c.round = round
		c.failedCount = 0
	}
	release, err := c.getRelease(ctx, c.getReleaseID())
	for err == nil && release.State == protocol.StateRejected {
		c.failedCount++
		release, err = c.getRelease(ctx, c.getReleaseID())
	}
	if protocol.GetCode(err) != protocol.CodeNotFound {
		return release.State == protocol.StateCalibrated, err
	}
	if c.failedCount > 0 {
		account, err := c.getAccount(ctx)
		if err != nil {
			return false, err
		}
		if account.BlockedGenerators[c.generatorID.String()] != "" {
			return true, nil
		}
	}
	err = c.publishBatch(ctx, c.getReleaseID())
	if protocol.GetCode(err) == protocol.CodeConflict {
		// A restored ledger knows the file of this attempt, but has lost its release.
		c.failedCount++
	}
	return false, err
}
