package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	drainPollInterval = 200 * time.Millisecond
	// defaultStallTimeout outlasts the restart of a storage node.
	defaultStallTimeout = 10 * time.Second
	// stallCheckCount is the number of checks in one RemovalOptions.StallTimeout.
	stallCheckCount = 5
)

// stallDetector follows one drain.
type stallDetector struct {
	client  *rpc.Client
	options RemovalOptions

	checkTime time.Time
	// failureCount is the number of successive checks that found a problem.
	failureCount int
}

// checkDrain fails once the storage nodes have reported for StallTimeout that the migration needs the operator.
func (d *stallDetector) checkDrain(ctx context.Context, directory *protocol.Directory) error {
	if time.Since(d.checkTime) < cmp.Or(d.options.StallTimeout, defaultStallTimeout)/stallCheckCount {
		return nil
	}
	d.checkTime = time.Now()
	hasLostFiles := false
	var problems []string
	for _, status := range callStorageNodes(ctx, d.client, directory, protocol.GetStorageStatus) {
		hasLostFiles = hasLostFiles || len(status.LostBatches) > 0
		problems = append(problems, status.MigrationProblems...)
	}
	if d.failureCount++; !hasLostFiles && len(problems) == 0 {
		d.failureCount = 0
	}
	if d.failureCount <= stallCheckCount {
		return nil
	}
	d.failureCount = 0
	if hasLostFiles && d.options.AbandonLostFile != nil {
		return AbandonLostFiles(ctx, d.client, d.options.AbandonLostFile)
	}
	files, err := listLostFiles(ctx, d.client, directory)
	if err != nil {
		problems = append(problems, err.Error())
	}
	slices.Sort(problems)
	problems = slices.Compact(problems)
	for _, file := range files {
		problems = append(problems, file.Description+" has too few intact shards")
	}
	if len(files) > 0 {
		problems = append(problems, "bring back the lost disks, or run 'cirrus alliance restore-files' with a "+
			"backup, and only then give up the remaining files with --abandon-lost-files")
	}
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("the migration cannot finish:\n  %s\nThen repeat this command", strings.Join(problems, "\n  "))
}
