package parallel

import (
	"iter"
	"sync"
)

// MapInOrder yields convert of each input, in order, with up to windowSize calls running or waiting
// to be yielded. It ends after the first error, and only once every started call has returned.
func MapInOrder[Input, Output any](
	inputs iter.Seq[Input],
	windowSize int,
	convert func(Input) (Output, error),
) iter.Seq2[Output, error] {
	type result struct {
		output Output
		err    error
	}
	return func(yield func(Output, error) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		var results []chan result
		yieldOldest := func() bool {
			oldest := <-results[0]
			results = results[1:]
			return yield(oldest.output, oldest.err) && oldest.err == nil
		}
		for input := range inputs {
			pending := make(chan result, 1)
			calls.Go(func() {
				output, err := convert(input)
				pending <- result{output, err}
			})
			results = append(results, pending)
			if len(results) >= windowSize && !yieldOldest() {
				return
			}
		}
		for len(results) > 0 {
			if !yieldOldest() {
				return
			}
		}
	}
}
