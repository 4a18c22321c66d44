package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	stopTimeout  = 10 * time.Second
	pollInterval = 10 * time.Millisecond
	// siteProcessorLimit gives a site one scoring core. Sites that each took the whole machine for
	// their own would queue hundreds of threads in the kernel, ahead of the nodes.
	siteProcessorLimit = "GOMAXPROCS=3"
)

// Process is the operating system process of one coordinator, storage node or site.
//
// The child inherits a lock on its PID file. The file is therefore locked exactly while the
// child lives, and a stale or reused PID is never signaled.
type Process struct {
	protocol.Peer
	// Directory is the member's profile directory.
	Directory string
	// Address is empty for a site.
	Address string
	// CPUProfilePath, if set before Start, receives a CPU profile when the process shuts down.
	CPUProfilePath string
	// TracePath, if set before Start, receives the stages of each release.
	TracePath string

	cluster *Cluster
	// mutex hides the interval in which the PID file is locked but still empty.
	mutex sync.Mutex
	// childPID is set while a child of this program runs. Reading it cannot fail, unlike the PID file.
	childPID atomic.Int64
}

// GetLogPath returns the file that receives the process's output.
func (p *Process) GetLogPath() string {
	return filepath.Join(p.cluster.LogDirectory, p.Name+".log")
}

func (p *Process) getPIDPath() string {
	return filepath.Join(p.cluster.Directory, "run", p.Name+".pid")
}

// GetPID returns the process ID, or zero if the process is not running.
func (p *Process) GetPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pid := p.childPID.Load(); pid != 0 {
		return int(pid)
	}
	file, err := os.Open(p.getPIDPath())
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	if !isPIDFileLocked(file) {
		return 0
	}
	var pid int
	_, _ = fmt.Fscan(file, &pid) // An unreadable file leaves pid at zero.
	return pid
}

// Start starts the process unless it is running. It does not wait for readiness.
func (p *Process) Start() error {
	if p.GetPID() != 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pidFile, err := openForAppend(p.getPIDPath())
	if err != nil {
		return err
	}
	defer func() { _ = pidFile.Close() }()
	if err := lockPIDFile(pidFile); err != nil {
		return fmt.Errorf("lock the PID file of %s, which another command may be starting: %w", p.Name, err)
	}
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	logFile, err := openForAppend(p.GetLogPath())
	if err != nil {
		return err
	}
	command := p.buildCommand(logFile, pidFile)
	if err := command.Start(); err != nil {
		return errors.Join(fmt.Errorf("start %s: %w", p.Name, err), logFile.Close())
	}
	p.childPID.Store(int64(command.Process.Pid))
	go func() {
		_ = command.Wait()
		_ = logFile.Close()
		p.childPID.Store(0)
	}()
	if _, err := pidFile.WriteString(strconv.Itoa(command.Process.Pid) + "\n"); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

func (p *Process) buildCommand(logFile, pidFile *os.File) *exec.Cmd {
	arguments := []string{string(p.Role)}
	environment := os.Environ()
	if p.Role == protocol.RoleSite {
		arguments = append(arguments, "run")
		environment = append(environment, siteProcessorLimit)
	}
	command := exec.Command(p.cluster.Executable, append(arguments, "--dir", p.Directory)...)
	command.Env = append(environment, "CIRRUS_CPU_PROFILE="+p.CPUProfilePath, trace.PathVariable+"="+p.TracePath)
	command.ExtraFiles = []*os.File{pidFile}
	command.SysProcAttr = newSessionAttributes()
	var output io.Writer = logFile
	if !p.cluster.IsDetached {
		BindToParent(command.SysProcAttr)
		// Hiding the file makes exec use a pipe, so a process whose file writes fail can still log.
		output = struct{ io.Writer }{logFile}
	}
	command.Stdout = output
	command.Stderr = output
	return command
}

func openForAppend(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// SendSignal signals the process. It does nothing if the process is not running.
func (p *Process) SendSignal(signal syscall.Signal) error {
	if pid := p.GetPID(); pid > 0 {
		if err := signalProcess(pid, signal); err != nil {
			return fmt.Errorf("signal %s (PID %d): %w", p.Name, pid, err)
		}
	}
	return nil
}

// Kill ends the process as a crash would, and waits for it to exit.
func (p *Process) Kill() error { return p.terminate(syscall.SIGKILL) }

// Stop requests a clean shutdown, and kills the process after a timeout.
func (p *Process) Stop() error {
	if p.terminate(stopSignals...) == nil {
		return nil
	}
	return p.Kill()
}

func (p *Process) terminate(signals ...syscall.Signal) error {
	for _, signal := range signals {
		if err := p.SendSignal(signal); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(stopTimeout); p.GetPID() != 0; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not exit within %v of signal %d", p.Name, stopTimeout, signals[0])
		}
	}
	return nil
}

// RequireRunning returns an error with the end of the log if the process is not running.
func (p *Process) RequireRunning() error {
	if p.GetPID() != 0 {
		return nil
	}
	log, _ := os.ReadFile(p.GetLogPath()) // The log only improves the message.
	text := strings.TrimSpace(string(log))
	return fmt.Errorf(
		"%s is not running; %s ends with: %s",
		p.Name,
		p.GetLogPath(),
		text[strings.LastIndexByte(text, '\n')+1:],
	)
}
