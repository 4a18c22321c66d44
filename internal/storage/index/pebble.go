package index

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// readError carries a failure through package kv's interfaces, which return no errors, as a panic.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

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

// OnFatal, if set before the first Open, replaces the exit after a failed write of an index. It must not return.
var OnFatal func(error)

func (l quietLogger) Fatalf(format string, arguments ...any) {
	if OnFatal != nil {
		OnFatal(fmt.Errorf(format, arguments...))
	}
	l.Logger.Fatalf(format, arguments...)
}
