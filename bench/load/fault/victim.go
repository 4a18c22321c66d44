package fault

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

var (
	damagingActions = []string{workload.ActionWipeDisk, workload.ActionRestoreOldDisk, workload.ActionCorruptFile}
	// stoppingActions keep their victim's process down.
	stoppingActions = append([]string{workload.ActionKill, workload.ActionPowerOff}, damagingActions...)
)

// victim derives the state of a process from the set of its active faults, so that faults may
// overlap in any order.
type victim struct {
	*localcluster.Process
	host *netfault.Host
	zone string

	mutex        sync.Mutex
	activeFaults []*workload.Fault
	// isDestroyed marks a site that lost its keys or models, which nothing can replace.
	isDestroyed bool
	hasCrashed  bool
}

func (v *victim) hasFault(actions ...string) bool {
	return slices.ContainsFunc(
		v.activeFaults,
		func(fault *workload.Fault) bool { return slices.Contains(actions, fault.Action) },
	)
}

// startFault calls changeDisk once the fault is in effect.
func (v *victim) startFault(fault *workload.Fault, changeDisk func(directory string) error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.activeFaults = append(v.activeFaults, fault)
	if v.Role == protocol.RoleSite && v.hasFault(workload.ActionWipeDisk, workload.ActionCorruptFile) {
		v.isDestroyed = true
	}
	if err := v.applyFaults(fault.Action); err != nil {
		return err
	}
	return changeDisk(getDiskDirectory(v.Process))
}

func (v *victim) endFault(fault *workload.Fault) (isDestroyed bool, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.activeFaults = slices.DeleteFunc(v.activeFaults, func(active *workload.Fault) bool { return active == fault })
	return v.isDestroyed, v.applyFaults(fault.Action)
}

func (v *victim) applyFaults(changedAction string) (err error) {
	var delayMs float64
	var isPartitioned, isZonePartitioned bool
	for _, fault := range v.activeFaults {
		delayMs += fault.DelayMs
		switch {
		case fault.Action == workload.ActionPartition && fault.Target == workload.TargetZone:
			isZonePartitioned = true
		case fault.Action == workload.ActionPartition || fault.Action == workload.ActionPowerOff:
			isPartitioned = true
		}
	}
	v.host.SetSendDelay(workload.ConvertMilliseconds(delayMs))
	v.host.SetPartitioned(isPartitioned)
	v.host.SetZonePartitioned(isZonePartitioned)
	if v.hasFault(stoppingActions...) {
		return v.Kill()
	}
	// A process may exit when its disk is full, and its supervisor then restarts it.
	if changedAction == workload.ActionFillDisk || slices.Contains(stoppingActions, changedAction) {
		err = v.Start()
	}
	if isFull := v.hasFault(workload.ActionFillDisk); isFull || changedAction == workload.ActionFillDisk {
		err = errors.Join(err, setDiskFull(v.Process, isFull))
	}
	if v.hasFault(workload.ActionPause) {
		return errors.Join(err, pauseProcess(v.Process))
	}
	return errors.Join(err, v.SendSignal(syscall.SIGCONT))
}

func (v *victim) saveSnapshot(destination string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return errors.Join(snapshotDisk(v.Process, destination), v.applyFaults(""))
}

// detectCrash returns an error, once, if the process has exited and no fault explains it.
func (v *victim) detectCrash() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isDestroyed || v.hasCrashed || v.hasFault(stoppingActions...) || v.hasFault(workload.ActionFillDisk) {
		return nil
	}
	err := v.RequireRunning()
	v.hasCrashed = err != nil
	return err
}
