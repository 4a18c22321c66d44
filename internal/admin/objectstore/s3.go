package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"gopkg.in/ini.v1"

	"cirrus.example/cirrus/internal/base/idle"
)

const (
	// idleTimeout ends a transfer without progress. It exceeds the library's wait for a response.
	idleTimeout = 2 * time.Minute
	// partSize exceeds a pack, so that only a large ledger needs a multipart upload.
	partSize = 256 << 20
)

// S3Options apply to a location of the form s3://BUCKET/PREFIX.
type S3Options struct {
	// Endpoint is the URL of the only host that the store contacts.
	Endpoint string
	// Region defaults to the one in Endpoint, or us-east-1.
	Region string
	// CredentialsPath names an AWS credentials file. If it is empty, the keys come from the environment.
	CredentialsPath string
}

type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

func openBucket(location string, options S3Options) (Store, error) {
	bucket, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("bucket %.80q: %w", bucket, err)
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || (endpoint.Scheme != "https" && endpoint.Scheme != "http") || endpoint.Host == "" ||
		endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("set --s3-endpoint to https://HOST[:PORT] or http://HOST[:PORT]")
	}
	keys, err := loadCredentials(options.CredentialsPath)
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: isSecure, Transport: singleHostTransport{endpoint.Hostname(), transport},
		Region:       cmp.Or(options.Region, s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
		BucketLookup: minio.BucketLookupPath,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return &bucketStore{*client, bucket, strings.Trim(path.Clean("/"+prefix), "/")}, nil
}

// loadCredentials reads static keys only. The library's providers can also run a program, or contact a sign-on
// service or an instance's metadata address.
func loadCredentials(credentialsPath string) (*credentials.Credentials, error) {
	source, getValue := "the environment", os.Getenv
	if credentialsPath != "" {
		content, err := os.ReadFile(credentialsPath)
		if err != nil {
			return nil, err
		}
		file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, IgnoreInlineComment: true}, content)
		if err != nil {
			// The library's message quotes the line, which may hold a key.
			return nil, fmt.Errorf("%s is not an AWS credentials file", credentialsPath)
		}
		section := file.Section(cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
		source = fmt.Sprintf("section [%s] of %s", section.Name(), credentialsPath)
		getValue = func(name string) string { return section.Key(name).String() }
	}
	keyID, secret := getValue("AWS_ACCESS_KEY_ID"), getValue("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, fmt.Errorf("%s lacks AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY; see --s3-credentials", source)
	}
	return credentials.NewStaticV4(keyID, secret, getValue("AWS_SESSION_TOKEN")), nil
}

// singleHostTransport is needed because the library replaces an endpoint of Amazon by that of the region.
type singleHostTransport struct {
	hostname string
	base     http.RoundTripper
}

func (t singleHostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.EqualFold(request.URL.Hostname(), t.hostname) {
		return t.base.RoundTrip(request)
	}
	if request.Body != nil {
		_ = request.Body.Close() // The interface requires it.
	}
	return nil, fmt.Errorf("the bucket's region is served by %s, not by %s; name that in --s3-endpoint",
		request.URL.Host, t.hostname)
}

func (b *bucketStore) getKey(name string) string { return path.Join(b.prefix, name) }

func (b *bucketStore) describeError(name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s%s/%s: %w", s3Scheme, b.bucket, b.getKey(name), err)
}

// progressHook is read for as many bytes as the library has sent.
type progressHook struct{ ctx context.Context }

func (h progressHook) Read(sent []byte) (int, error) {
	idle.ReportProgress(h.ctx, len(sent))
	return len(sent), nil
}

func (b *bucketStore) PutObject(ctx context.Context, name string, content *io.SectionReader) error {
	ctx, cancel := idle.WithTimeout(ctx, idleTimeout)
	defer cancel()
	// The server checks Content-MD5, and a bucket with Object Lock requires it.
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.getKey(name), content, content.Size(), minio.PutObjectOptions{
		SendContentMd5: true, DisableContentSha256: true, PartSize: partSize, Progress: progressHook{ctx},
	})
	return b.describeError(name, err)
}

type objectBody struct {
	io.Reader
	body   io.Closer
	cancel context.CancelFunc
}

func (b objectBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}

func (b *bucketStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	ctx, cancel := idle.WithTimeout(ctx, idleTimeout)
	body, _, _, err := b.client.GetObject(ctx, b.bucket, b.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		cancel()
		return nil, b.describeError(name, err)
	}
	return objectBody{idle.NewReader(ctx, body), body, cancel}, nil
}

func (b *bucketStore) ListObjects(ctx context.Context, directory string) (map[string]int64, error) {
	ctx, cancel := idle.WithTimeout(ctx, idleTimeout)
	defer cancel()
	sizes, prefix := map[string]int64{}, b.getKey(directory)+"/"
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, b.describeError(directory, object.Err)
		}
		idle.ReportProgress(ctx, 1)
		if !strings.HasSuffix(object.Key, "/") {
			sizes[path.Join(directory, strings.TrimPrefix(object.Key, prefix))] = object.Size
		}
	}
	// The iterator ends without an error if its context does.
	return sizes, b.describeError(directory, context.Cause(ctx))
}

func (b *bucketStore) DeleteObject(ctx context.Context, name string) error {
	return b.describeError(name, b.client.RemoveObject(ctx, b.bucket, b.getKey(name), minio.RemoveObjectOptions{}))
}
