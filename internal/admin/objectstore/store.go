// Package objectstore keeps immutable objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"io"
	"strings"
)

const s3Scheme = "s3://"

// Store is safe for concurrent use. The name of an object is a relative path with slashes.
type Store interface {
	// PutObject is atomic, and returns once the object is durable.
	PutObject(ctx context.Context, name string, content *io.SectionReader) error
	// OpenObject returns an error that wraps fs.ErrNotExist for an absent object.
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// ListObjects returns the size of each object directly in directory, by name.
	ListObjects(ctx context.Context, directory string) (map[string]int64, error)
	// DeleteObject ignores an absent object.
	DeleteObject(ctx context.Context, name string) error
}

// IsS3Location reports whether location has the form s3://BUCKET/PREFIX.
func IsS3Location(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. It creates and contacts nothing.
func Open(location string, options S3Options) (Store, error) {
	switch {
	case IsS3Location(location):
		return openBucket(strings.TrimPrefix(location, s3Scheme), options)
	case location == "" || strings.Contains(location, "://"):
		return nil, errors.New("a backup's location is a directory or s3://BUCKET/PREFIX")
	case options.Endpoint != "":
		return nil, errors.New("--s3-endpoint needs a location of the form s3://BUCKET/PREFIX")
	}
	return directoryStore(location), nil
}
