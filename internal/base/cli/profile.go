package cli

import (
	"errors"
	"os"
	"os/signal"
	"runtime/pprof"
)

// cpuProfileVariable names the file to which a command writes its CPU profile, at StopProfileSignal or when it exits.
const cpuProfileVariable = "CIRRUS_CPU_PROFILE"

func runWithCPUProfile(run func() error) error {
	path := os.Getenv(cpuProfileVariable)
	if path == "" {
		return run()
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, RestartProfileSignal, StopProfileSignal)
	defer signal.Stop(signals)
	stopProfile, err := startCPUProfile(path)
	if err != nil {
		return err
	}
	result := make(chan error)
	go func() { result <- run() }()
	for {
		select {
		case runError := <-result:
			return errors.Join(runError, err, stopProfile())
		case received := <-signals:
			err = stopProfile()
			stopProfile = func() error { return nil }
			if received == RestartProfileSignal {
				stopProfile, err = startCPUProfile(path)
			}
		}
	}
}

// startCPUProfile replaces the file at path. Its stop function is valid even with an error, and also writes a heap
// profile to path + ".heap".
func startCPUProfile(path string) (stop func() error, err error) {
	file, err := os.Create(path)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	return func() error {
		pprof.StopCPUProfile()
		return errors.Join(file.Close(), writeHeapProfile(path+".heap"))
	}, err
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}
