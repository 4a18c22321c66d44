package poolbackup

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"cirrus.example/cirrus/internal/admin/objectstore"
)

// readError is a failure of the store, which says nothing about the content of an object.
type readError struct{ cause error }

func (e *readError) Error() string {
	return "the store failed, and the object may be intact; repeat the command: " + e.cause.Error()
}

func (e *readError) Unwrap() error { return e.cause }

func isReadError(err error) bool {
	_, isFound := errors.AsType[*readError](err)
	return isFound
}

// objectReader wraps each failure in a readError.
type objectReader struct {
	body io.ReadCloser
	// failure is kept because a decoder may replace the error.
	failure error
}

// openObject returns a readError unless it opens the object, or the object is absent.
func openObject(ctx context.Context, store objectstore.Store, name string) (*objectReader, error) {
	body, err := store.OpenObject(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		err = &readError{err}
	}
	return &objectReader{body: body}, err
}

func (r *objectReader) Read(buffer []byte) (int, error) {
	size, err := r.body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.failure = &readError{err}
		err = r.failure
	}
	return size, err
}

func (r *objectReader) Close() error {
	if err := r.body.Close(); err != nil {
		r.failure = &readError{err}
		return r.failure
	}
	return nil
}
