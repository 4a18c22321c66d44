package workload

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
)

const (
	maxNodeCount    = 99
	maxSiteCount    = 10_000
	maxPublishCount = 10_000_000
	maxDurationS    = 7 * 24 * 3600
	maxRoundTripMs  = 60_000
	// minSiteCount is a publisher and the smallest panel.
	minSiteCount = 6
)

func checkRange[T ~int | ~float64](field string, value, low, high T) error {
	if value < low || value > high {
		return fmt.Errorf("%s is %v; expected %v to %v", field, value, low, high)
	}
	return nil
}

func checkChoice(field, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q; expected one of %q", field, value, choices)
	}
	return nil
}

func (w *Workload) validate() error {
	// Each table needs one reference and one generator.
	minCap := 2 * float64(len(w.ListTables())) * w.Publish.EpsilonPerFit
	err := errors.Join(
		checkRange("duration_s", w.DurationS, 1, maxDurationS),
		checkRange("cluster.coordinators", w.Cluster.CoordinatorCount, 1, maxNodeCount),
		checkRange("cluster.storage_nodes", w.Cluster.StorageNodeCount, 1, maxNodeCount),
		checkRange("cluster.sites", w.Cluster.SiteCount, minSiteCount, maxSiteCount),
		checkRange("cluster.epsilon_cap", w.Cluster.EpsilonCap, minCap, 1e5),
		checkRange("cluster.site_mbit_s", w.Cluster.SiteMbitS, 0, 1e6),
		checkRange("cluster.site_round_trip_ms", w.Cluster.SiteRoundTripMs, 0, maxRoundTripMs),
		checkRange("cluster.preloaded_batches", w.Cluster.PreloadedBatchCount, 0, 1e9),
		w.validateTopology(),
		w.validatePublish(),
		w.validateColluders(),
	)
	for index, group := range w.Readers {
		err = errors.Join(err, w.validateReaderGroup(fmt.Sprintf("readers[%d].", index), group))
	}
	for index, fault := range w.Faults {
		err = errors.Join(err, w.validateFault(fmt.Sprintf("faults[%d].", index), fault))
	}
	return err
}

func (w *Workload) validatePublish() error {
	publish := w.Publish
	err := errors.Join(
		checkRange("publish.rows_per_batch", publish.RowsPerBatch, 2, batch.MaxRowCount),
		checkRange("publish.site_zipf", publish.SiteZipf, 0, 10),
		checkRange("publish.scan_fraction", publish.ScanFraction, 0, 1),
		checkRange("publish.course_fraction", publish.CourseFraction, 0, 1),
		checkRange("the sum of scan_fraction and course_fraction", publish.ScanFraction+publish.CourseFraction, 0, 1),
		checkRange("publish.duplicate_fraction", publish.DuplicateFraction, 0, 1),
		checkRange("publish.conflict_fraction", publish.ConflictFraction, 0, 1),
		checkRange("publish.epsilon_per_fit", publish.EpsilonPerFit, 1e-3, 100),
		checkRange("publish.batches_per_generator", publish.BatchesPerGenerator, 0, maxPublishCount),
		checkRange("the length of publish.phases", len(publish.Phases), 1, 1000),
	)
	var previousStart Seconds
	for index, phase := range publish.Phases {
		prefix := fmt.Sprintf("publish.phases[%d].", index)
		err = errors.Join(err,
			checkRange(prefix+"at_s", phase.AtS, previousStart, w.DurationS),
			checkRange(prefix+"batches_per_minute", phase.BatchesPerMinute, 0, maxPublishCount*60/float64(w.DurationS)))
		previousStart = phase.AtS
	}
	return err
}

func (w *Workload) validateColluders() error {
	colluders := w.Colluders
	if colluders.Count == 0 {
		return nil
	}
	return errors.Join(
		checkRange("colluders.count", colluders.Count, 0, w.Cluster.SiteCount-1),
		checkChoice(
			"colluders.attack",
			colluders.Attack,
			AttackBackdoor,
			AttackRangeBackdoor,
			AttackLabelFlip,
			AttackNone,
		),
		checkChoice("colluders.vote", colluders.Vote, VoteVouch, VoteVouchAndVeto, VoteWithhold),
		checkRange("colluders.poison_fraction", colluders.PoisonFraction, 0, 1),
		checkRange("colluders.publish_share", colluders.PublishShare, 0, 1),
	)
}

func (w *Workload) validateReaderGroup(prefix string, group ReaderGroup) error {
	if group.View == ViewConsensus && !slices.Contains(w.ListTables(), group.Table) {
		return fmt.Errorf("%sview is %q, but no site publishes table %q", prefix, group.View, group.Table)
	}
	return errors.Join(
		checkChoice(prefix+"view", group.View, ViewPublished, ViewConsensus),
		checkRange(prefix+"count", group.Count, 0, 100_000),
		checkChoice(prefix+"mode", group.Mode, ModeFollow, ModeSnapshot, ModeSample),
		checkChoice(prefix+"table", group.Table, TableLabs, TableScans, TableStays),
		checkRange(prefix+"version_zipf", group.VersionZipf, 0, 10),
		checkRange(prefix+"max_mbit_s", group.MaxMbitS, 0, 1e6),
		checkRange(prefix+"start_s", group.StartS, 0, w.DurationS),
	)
}

func (w *Workload) validateFault(prefix string, fault Fault) error {
	minDelayMs := 0.0
	maxDelayMs := 0.0
	if fault.Action == ActionSlow {
		minDelayMs = 1
		maxDelayMs = 60_000
	}
	return errors.Join(
		checkRange(prefix+"at_s", fault.AtS, 0, w.DurationS),
		checkRange(prefix+"for_s", fault.ForS, 0, maxDurationS),
		checkChoice(prefix+"action", fault.Action, ActionKill, ActionPowerOff, ActionPause, ActionPartition, ActionSlow,
			ActionWipeDisk, ActionRestoreOldDisk, ActionCorruptFile, ActionFillDisk),
		checkChoice(
			prefix+"target",
			fault.Target,
			TargetLeader,
			TargetZone,
			TargetCoordinator,
			TargetStorage,
			TargetSite,
		),
		w.validateZoneFault(prefix, fault),
		checkRange(prefix+"count", fault.Count, 1, w.countCandidates(fault.Target)),
		checkRange(prefix+"delay_ms", fault.DelayMs, minDelayMs, maxDelayMs),
	)
}

// countCandidates returns the number of processes that target can select.
func (w *Workload) countCandidates(target string) int {
	switch target {
	case TargetCoordinator:
		return w.Cluster.CoordinatorCount
	case TargetStorage:
		return w.Cluster.StorageNodeCount
	case TargetSite:
		return w.CountHonestSites()
	}
	return 1
}
