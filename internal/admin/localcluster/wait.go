package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/admin/monitor"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const probeTimeout = 2 * time.Second

// IsServing reports whether the process answers calls. A coordinator must also know a leader.
func (p *Process) IsServing(ctx context.Context) bool {
	if p.GetPID() == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if p.Role == protocol.RoleSite {
		_, err := agent.Control{Directory: p.Directory}.ApplyMode(ctx)
		return err == nil
	}
	operator, err := p.cluster.OpenOperator()
	if err != nil {
		return false
	}
	defer operator.Close()
	return monitor.CheckNodeReadiness(ctx, operator, p.Role, p.Address) == nil
}

// WaitForCalibration waits until siteCount sites have calibrated table.
func WaitForCalibration(
	ctx context.Context,
	operator *rpc.Client,
	table string,
	siteCount int,
	timeout time.Duration,
) error {
	return WaitUntil(
		ctx,
		timeout,
		fmt.Sprintf("%d sites to calibrate table %s", siteCount, table),
		func() (bool, error) {
			status, err := rpc.CallLeader(ctx, operator, protocol.GetStatus, protocol.Empty{})
			return slices.ContainsFunc(status.Tables, func(current protocol.TableStatus) bool {
				return current.Name == table && current.IsCalibrated && current.CalibratedSiteCount >= siteCount
			}), err
		},
	)
}

// WaitUntil polls condition until it is true, fails or times out. description follows "waiting for".
func WaitUntil(ctx context.Context, timeout time.Duration, description string, condition func() (bool, error)) error {
	var conditionError error
	isDone, err := rpc.PollUntil(ctx, timeout, func() (isMet bool) {
		isMet, conditionError = condition()
		return isMet || conditionError != nil
	})
	if err := cmp.Or(conditionError, err); err != nil {
		return fmt.Errorf("waiting for %s: %w", description, err)
	} else if !isDone {
		return fmt.Errorf("timed out after %v waiting for %s", timeout, description)
	}
	return nil
}
