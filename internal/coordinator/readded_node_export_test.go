package coordinator

import (
	"context"
	"errors"
	"io"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// RestoreWithoutBase is RestoreWithoutOutcome, except that no later archive is compared with the restored history.
// A waiver emulates release 0.5.0, which stores no replication.Base.
func RestoreWithoutBase(ctx context.Context, directory string, backup io.Reader) error {
	if err := RestoreWithoutBaseline(directory, backup); err != nil {
		return err
	}
	s, err := Open(directory, nil)
	if err != nil {
		return err
	}
	defer s.client.Close()
	ctx, cancel := context.WithCancel(ctx)
	runError := make(chan error, 1)
	go func() { runError <- s.replica.Run(ctx) }()
	err = s.replica.WaiveArchives(func(store kv.ReadWriter) []protocol.Node {
		return ledger.SetRestoreOutcome(store, ledger.RestoreOutcome{HasWaivedArchives: true})
	})
	cancel()
	return errors.Join(err, <-runError, s.replica.Close())
}
