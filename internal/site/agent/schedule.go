package agent

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const scheduleRetryInterval = time.Minute

// Schedule publishes one batch of Table in every Interval.
type Schedule struct {
	Table    string
	Interval time.Duration
}

// ParseSchedule parses TABLE=INTERVAL, such as labs=15m.
func ParseSchedule(text string) (Schedule, error) {
	table, intervalText, _ := strings.Cut(text, "=")
	interval, err := time.ParseDuration(intervalText)
	if err != nil || table == "" || interval < time.Second {
		return Schedule{}, fmt.Errorf(
			"schedule is %q; expected TABLE=INTERVAL with an interval of 1s or more, such as labs=15m",
			text,
		)
	}
	return Schedule{table, interval}, nil
}

// getReleaseID depends only on the period, so a restart cannot publish one period twice.
// The digest separates tables whose names share the truncated prefix.
func (s Schedule) getReleaseID(periodStart time.Time) string {
	return fmt.Sprintf(
		"%.32s-%.6s-%s",
		s.Table,
		digest.Sum([]byte(s.Table)),
		periodStart.UTC().Format("20060102T150405Z"),
	)
}

// runSchedule skips the periods that pass while the site is down. It publishes from the activated
// generator, because the newest one may be over the cap, and its first use would show the exchange
// when its fit ended.
func (p *publisher) runSchedule(ctx context.Context, schedule Schedule) {
	warning := rate.Sometimes{Interval: scheduleRetryInterval}
	for p.generators.getActiveID(schedule.Table).IsZero() {
		if rpc.Sleep(ctx, artifactScanInterval) != nil {
			return
		}
		if p.generators.getActiveID(schedule.Table).IsZero() {
			warning.Do(func() {
				slog.Warn("scheduled releases wait for a charged generator; see 'cirrus site status'",
					"table", schedule.Table)
			})
		}
	}
	for {
		periodStart := time.Now().Truncate(schedule.Interval)
		request := PublishRequest{
			Table: schedule.Table, ReleaseID: schedule.getReleaseID(periodStart), isScheduled: true,
		}
		release, err := p.publishBatch(ctx, request, false)
		delay := time.Until(periodStart.Add(schedule.Interval))
		if err == nil {
			slog.Info("scheduled release acknowledged", "release_id", release.ReleaseID, "state", release.State)
		} else if ctx.Err() == nil {
			slog.Warn("scheduled release failed", "release_id", request.ReleaseID, "error", err)
			delay = min(delay, scheduleRetryInterval)
		}
		if rpc.Sleep(ctx, delay) != nil {
			return
		}
	}
}
