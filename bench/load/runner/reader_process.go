package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
)

const (
	// ReaderCommand is the subcommand of this program that passes its standard input to RunReaders.
	ReaderCommand = "run-readers"
	// Readers run in processes of their own. In the runner's, they would delay the goroutines that
	// start and time the publishes.
	readersPerProcess = 50
)

// ReaderTask is the work of one reader process.
type ReaderTask struct {
	Run             *history.Run
	OutputDirectory string
	Jobs            []readerJob
}

type readerJob struct {
	Group            workload.ReaderGroup
	Index            int
	ProfileDirectory string
}

// RunReaders runs the jobs of task until the load ends, and writes their history.
func RunReaders(ctx context.Context, task ReaderTask) error {
	opened, err := openRecorder(task.OutputDirectory, task.Run)
	if err != nil {
		return err
	}
	opened.RecordEvent(*task.Run)
	loadContext, endLoad := context.WithCancel(ctx)
	defer endLoad()
	defer time.AfterFunc(task.Run.Workload.DurationS.Duration()-opened.GetTime(), endLoad).Stop()
	var readers errgroup.Group
	for _, job := range task.Jobs {
		readers.Go(func() error { return opened.runReader(ctx, loadContext, task.Run, job) })
	}
	return errors.Join(readers.Wait(), opened.Close())
}

func (r *runner) describeReader(group workload.ReaderGroup, index int) readerJob {
	return readerJob{group, index, r.cluster.GetProfileDirectory(r.getReaderName(index))}
}

// observeLog follows the log without downloading batches, and so times when each becomes readable.
func (r *runner) observeLog(ctx context.Context) error {
	return r.runReader(ctx, ctx, r.run, r.describeReader(workload.ReaderGroup{Mode: workload.ModeFollow}, -1))
}

func (r *runner) runReaders(ctx context.Context) error {
	var jobs []readerJob
	for _, group := range r.Workload.Readers {
		for range group.Count {
			jobs = append(jobs, r.describeReader(group, len(jobs)))
		}
	}
	jobs = slices.DeleteFunc(jobs, func(job readerJob) bool { return !r.isLocalIndex(job.Index) })
	var processes errgroup.Group
	for part := range slices.Chunk(jobs, readersPerProcess) {
		processes.Go(func() error { return r.runReaderProcess(ctx, part) })
	}
	return processes.Wait()
}

func (r *runner) runReaderProcess(ctx context.Context, jobs []readerJob) (err error) {
	task := ReaderTask{Run: r.run, Jobs: jobs}
	if task.OutputDirectory, err = os.MkdirTemp("", "cirrus-readers"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(task.OutputDirectory)) }()
	command, err := startReaderProcess(ctx, task, r.getProfilePath(fmt.Sprintf("reader-%d", jobs[0].Index)))
	if err != nil {
		return err
	}
	r.readerPIDs.Store(command.Process.Pid, nil)
	defer r.readerPIDs.Delete(command.Process.Pid)
	if err := command.Wait(); err != nil {
		return fmt.Errorf("run the readers from index %d: %w", jobs[0].Index, err)
	}
	return r.mergeReaderHistory(filepath.Join(task.OutputDirectory, history.FileName))
}

func startReaderProcess(ctx context.Context, task ReaderTask, cpuProfilePath string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	input, err := json.Marshal(task)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, ReaderCommand)
	command.Stdin = bytes.NewReader(input)
	command.Stderr = os.Stderr
	command.Env = append(os.Environ(), "CIRRUS_CPU_PROFILE="+cpuProfilePath)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	localcluster.BindToParent(command.SysProcAttr)
	return command, command.Start()
}

func (r *recorder) mergeReaderHistory(path string) error {
	part, err := history.Load(path)
	if err != nil {
		return err
	}
	for _, event := range part.Reads {
		r.RecordEvent(event)
	}
	for _, event := range part.LatestReads {
		r.RecordEvent(event)
	}
	for _, event := range part.Entries {
		r.recordEntry(&event.Entry)
	}
	return nil
}
