package worker

import (
	"encoding/gob"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
)

const (
	// memoryCheckInterval lets a child exceed its limit by the few dozen MiB that it can write meanwhile.
	memoryCheckInterval = 10 * time.Millisecond
	// memoryPerProcessor keeps concurrent votes within the limit on a host with many processors.
	memoryPerProcessor = 512 << 20
)

// The child starts here and not in main, so that every program with a storage node can be one.
func init() {
	if os.Args[0] != processName {
		return
	}
	if err := runChild(); err != nil {
		exitWithError(err)
	}
	os.Exit(0)
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func runChild() error {
	input := gob.NewDecoder(os.Stdin)
	var job Job
	if err := input.Decode(&job); err != nil {
		return err
	}
	limitMemory(job.MemoryLimit)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(1, int(job.MemoryLimit/memoryPerProcessor))))
	if job.ProcessorCount > 0 {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), job.ProcessorCount))
	}
	parent := &parentConnection{output: gob.NewEncoder(os.Stdout)}
	go parent.receiveFiles(input)
	result, err := job.fitModel(parent.readFile)
	if err != nil {
		return err
	}
	return parent.output.Encode(message{Result: result})
}

// limitMemory ends the process once the Go runtime holds more than limit bytes. A resource limit
// would not do: the runtime reserves far more address space than it uses.
func limitMemory(limit int64) {
	debug.SetMemoryLimit(limit / 4 * 3)
	// If the host runs out of memory first, Linux kills this process and not the node.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	checkMemory := func() {
		metrics.Read(samples)
		if samples[0].Value.Uint64()-samples[1].Value.Uint64() > uint64(limit) {
			exitWithError(
				fmt.Errorf("it needs more than %d MiB; raise --fit-memory-mib of the storage nodes", limit>>20),
			)
		}
	}
	checkMemory()
	go func() {
		for range time.Tick(memoryCheckInterval) {
			checkMemory()
		}
	}()
}

// parentConnection is safe for concurrent reads of different files.
type parentConnection struct {
	output *gob.Encoder
	// pendingReads maps a file's digest to a chan []byte.
	pendingReads sync.Map
}

func (p *parentConnection) readFile(fileDigest digest.Digest) ([]byte, error) {
	content := make(chan []byte, 1)
	p.pendingReads.Store(fileDigest, content)
	if err := p.output.Encode(message{FileDigest: fileDigest}); err != nil {
		return nil, err
	}
	return <-content, nil
}

// receiveFiles also ends the process when its parent does.
func (p *parentConnection) receiveFiles(input *gob.Decoder) {
	for {
		var response fileResponse
		if err := input.Decode(&response); err != nil {
			exitWithError(fmt.Errorf("read from the storage node: %w", err))
		}
		content, _ := p.pendingReads.LoadAndDelete(response.FileDigest)
		content.(chan []byte) <- response.Content
	}
}
