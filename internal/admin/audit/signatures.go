package audit

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// signatureGroupSize amortizes the start of a goroutine, and the growth of its stack.
const signatureGroupSize = 128

// signatureQueue verifies signatures on all cores, because they take most of the time.
type signatureQueue struct {
	workers errgroup.Group
	checks  []func() error
}

func newSignatureQueue() *signatureQueue {
	queue := new(signatureQueue)
	queue.workers.SetLimit(runtime.GOMAXPROCS(0))
	return queue
}

func (q *signatureQueue) addCheck(check func() error) {
	q.checks = append(q.checks, check)
	if len(q.checks) == signatureGroupSize {
		q.startChecks()
	}
}

func (q *signatureQueue) startChecks() {
	checks := q.checks
	q.checks = nil
	q.workers.Go(func() error {
		for _, check := range checks {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})
}

// finishChecks runs the remaining checks, and returns an error if any check failed.
func (q *signatureQueue) finishChecks() error {
	q.startChecks()
	return q.workers.Wait()
}
