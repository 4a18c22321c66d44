package cli

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// Progress is a progress bar that is visible only when standard error is a terminal.
// Its methods ignore terminal write errors, which must not fail the work.
type Progress struct{ bar *progressbar.ProgressBar }

// StartProgress shows a bar of stepCount steps, or a spinner if stepCount is -1.
func StartProgress(description string, stepCount int) Progress {
	return Progress{progressbar.NewOptions(stepCount,
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)}
}

// AddStep records one completed step. It is safe for concurrent use.
func (p Progress) AddStep() { _ = p.bar.Add(1) }

// SetFraction shows the completed part of the work, from 0 to 1.
func (p Progress) SetFraction(fraction float64) {
	_ = p.bar.Set(int(fraction * float64(p.bar.GetMax())))
}

// Write records one step for each call, so that a spinner can follow a stream.
func (p Progress) Write(data []byte) (int, error) {
	p.AddStep()
	return len(data), nil
}

// Finish removes the bar.
func (p Progress) Finish() { _ = p.bar.Finish() }
