// Package s3test runs SeaweedFS on the loopback interface.
package s3test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/test/slowtest"
)

const (
	// Bucket exists, and is empty.
	Bucket = "backups"
	// executableVariable names the weed program. .ci/run sets it, so that no test is skipped there.
	executableVariable = "CIRRUS_WEED"
	keyID, secretKey   = "test-key", "test-secret"
)

// StartServer returns the options for a server that stops when the test ends.
func StartServer(t *testing.T) objectstore.S3Options {
	slowtest.SkipIfShort(t)
	executable := os.Getenv(executableVariable)
	if executable == "" {
		t.Skipf("%s does not name SeaweedFS's weed; 'make test-go' sets it after 'make seaweedfs'", executableVariable)
	}
	// The path of a test's own directory can be too long for a socket.
	directory, err := os.MkdirTemp("", "weed-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, keyID, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	credentialsPath := filepath.Join(directory, "credentials")
	keys := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", keyID, secretKey)
	require.NoError(t, os.WriteFile(credentialsPath, []byte(keys), 0o600))

	command := exec.Command(executable, "server", "-s3", "-dir=.", "-s3.config=s3.json", "-ip=127.0.0.1",
		"-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
		"-volume.max=64", "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	portFlags := []string{
		"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
		"filer.port.grpc",
	}
	addresses, err := localcluster.ChooseAddresses(len(portFlags))
	require.NoError(t, err)
	for index, flag := range portFlags {
		_, port, _ := net.SplitHostPort(addresses[index])
		addresses[index] = net.JoinHostPort("127.0.0.1", port)
		// The server also listens on a socket at this fixed path for each gRPC port.
		socketPath := fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", strings.Split(flag, ".")[0], port)
		t.Cleanup(func() { _ = os.Remove(socketPath) })
		command.Args = append(command.Args, fmt.Sprintf("-%s=%s", flag, port))
	}
	var log bytes.Buffer
	command.Dir, command.Env, command.Stderr = directory, []string{"HOME=" + directory, "GOMAXPROCS=2"}, &log
	command.SysProcAttr = new(syscall.SysProcAttr)
	localcluster.BindToParent(command.SysProcAttr)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Kill())
		if _ = command.Wait(); t.Failed() {
			t.Logf("the end of the log of SeaweedFS:\n%s", log.Bytes()[max(0, log.Len()-2000):])
		}
	})

	client, err := minio.New(addresses[0], &minio.Options{
		Creds: credentials.NewStaticV4(keyID, secretKey, ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.NoError(attempt, client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}))
	}, 2*time.Minute, 100*time.Millisecond)
	return objectstore.S3Options{Endpoint: "http://" + addresses[0], CredentialsPath: credentialsPath}
}
