package index

import (
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// readError carries a failure through package kv's interfaces, which return no errors, as a panic.
type readError struct{ error }

func panicOnError(err error) {
	if err != nil {
		panic(readError{err})
	}
}

func closeOrPanic(closer io.Closer) { panicOnError(closer.Close()) }

func catchReadError(action func() error) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case readError:
			err = failure
		default:
			panic(failure)
		}
	}()
	return action()
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
