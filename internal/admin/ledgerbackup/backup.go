// Package ledgerbackup copies the ledger and its tiles between a running exchange and an operator's files.
package ledgerbackup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// ErrBackupInterrupted marks an error of DownloadBackup after which another attempt needs an empty output.
var ErrBackupInterrupted = errors.New("the download of the backup stalled or was interrupted")

// DownloadBackup writes a backup of the ledger to output, and verifies that it is complete.
func DownloadBackup(ctx context.Context, operator *rpc.Client, output io.Writer) error {
	var downloadError error
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (empty protocol.Empty, _ error) {
		coordinators, err := rpc.CallLeader(ctx, operator, protocol.GetCoordinators, protocol.Empty{})
		if err != nil {
			return empty, err
		}
		return empty, operator.ReadStream(
			ctx,
			coordinators.Leader.Address,
			protocol.BackupRoute,
			func(body io.Reader) error {
				downloadError = replication.VerifyBackup(io.TeeReader(body, output))
				return nil // Output is no longer empty, so this call must not retry.
			},
		)
	})
	if downloadError != nil && !errors.As(downloadError, new(*fs.PathError)) {
		return fmt.Errorf("%w: %w", ErrBackupInterrupted, downloadError)
	}
	return errors.Join(err, downloadError)
}
