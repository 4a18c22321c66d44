package parallel

import "time"

// workerIdleTimeout is the time for which a goroutine of Go waits for another task.
const workerIdleTimeout = time.Second

// pendingTasks is unbuffered, so a send succeeds at once only if a worker is idle.
var pendingTasks = make(chan func())

// Go runs task concurrently, as a go statement does, but on an idle goroutine if there is one. That one has
// its stack already, where a new one copies it several times on the way into TLS or Pebble.
// See journal/storage-cpu.md.
func Go(task func()) {
	select {
	case pendingTasks <- task:
	default:
		go runWorker(task)
	}
}

func runWorker(task func()) {
	task()
	// One timer for many tasks: a worker ends after a whole period without any.
	ticker := time.NewTicker(workerIdleTimeout)
	defer ticker.Stop()
	for wasUsed := false; ; {
		select {
		case task := <-pendingTasks:
			task()
			wasUsed = true
		case <-ticker.C:
			if !wasUsed {
				return
			}
			wasUsed = false
		}
	}
}
