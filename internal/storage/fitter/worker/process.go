// Package worker runs one consensus fit in a child process. A fit is numerical code on rows that
// sites choose, so its panics and its memory must not reach the storage node.
//
// The child is the running executable, started under another name. Over its standard input and
// output it receives a Job, requests the files of the batches, and returns a Result.
package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/digest"
)

const (
	processName = "cirrus-fit"
	// stallTimeout ends a child that neither requests a file nor finishes.
	stallTimeout = 30 * time.Minute
)

// message is what the child sends: a request for a file, or the result.
type message struct {
	FileDigest digest.Digest
	Result     *aggregate.Result
}

type fileResponse struct {
	FileDigest digest.Digest
	Content    []byte
}

// FileReader passes the content of a stored file to consume, which does not retain it.
type FileReader func(ctx context.Context, fileDigest digest.Digest, consume func(content []byte) error) error

// Run executes job in a new process, and kills that process when ctx ends.
func Run(ctx context.Context, job *Job, readFile FileReader) (*aggregate.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var errorOutput bytes.Buffer
	command, input, output, err := startProcess(ctx, job.HasNormalPriority, &errorOutput)
	if err != nil {
		return nil, fmt.Errorf("start the fit process: %w", err)
	}
	result := serveProcess(ctx, cancel, job, readFile, gob.NewEncoder(input), gob.NewDecoder(output))
	_ = input.Close() // This ends a child that is still running.
	exitError := command.Wait()
	if result != nil {
		return result, nil
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	slog.Error("the fit process failed", "error", exitError, "output", errorOutput.String())
	firstLine, _, _ := strings.Cut(errorOutput.String(), "\n")
	return nil, fmt.Errorf("the fit process ended (%w): %.300s", exitError, firstLine)
}

func startProcess(
	ctx context.Context, hasNormalPriority bool, errorOutput io.Writer,
) (*exec.Cmd, io.WriteCloser, io.Reader, error) {
	executable, err := findExecutable()
	if err != nil {
		return nil, nil, nil, err
	}
	command := exec.CommandContext(ctx, executable)
	command.Args = []string{processName}
	command.Stderr = errorOutput
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, nil, nil, err
	}
	start := startAtLowPriority
	if hasNormalPriority {
		start = (*exec.Cmd).Start
	}
	if err := start(command); err != nil {
		return nil, nil, nil, err
	}
	return command, input, output, nil
}

// findExecutable names the running program on Linux even after an upgrade has replaced its file.
func findExecutable() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

// serveProcess answers the child's requests. It returns nil if the child ends without a result.
func serveProcess(
	ctx context.Context,
	cancel context.CancelCauseFunc,
	job *Job,
	readFile FileReader,
	input *gob.Encoder,
	output *gob.Decoder,
) *aggregate.Result {
	stallTimer := time.AfterFunc(
		stallTimeout,
		func() { cancel(fmt.Errorf("the fit made no progress for %v", stallTimeout)) },
	)
	defer stallTimer.Stop()
	if input.Encode(job) != nil {
		return nil
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	for {
		var received message
		if err := output.Decode(&received); err != nil || received.Result != nil {
			return received.Result
		}
		stallTimer.Reset(stallTimeout)
		reads.Go(func() {
			err := readFile(ctx, received.FileDigest, func(content []byte) error {
				// A write fails only if the child has ended, which Run reports with the cause.
				_ = input.Encode(fileResponse{received.FileDigest, content})
				return nil
			})
			if err != nil {
				cancel(err)
			}
		})
	}
}
