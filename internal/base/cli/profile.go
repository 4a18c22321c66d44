package cli

import (
	"errors"
	"os"
	"runtime/pprof"
)

// cpuProfileVariable names the file to which a command writes its CPU profile when it exits.
const cpuProfileVariable = "CIRRUS_CPU_PROFILE"

func runWithCPUProfile(run func() error) error {
	path := os.Getenv(cpuProfileVariable)
	if path == "" {
		return run()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = run()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
