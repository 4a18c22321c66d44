package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/pki"
)

// captureBuffer collects bytes from several goroutines.
type captureBuffer struct {
	mutex   sync.Mutex
	content []byte
}

func (c *captureBuffer) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.content = append(c.content, data...)
	return len(data), nil
}

// decodeContent returns the captured bytes, followed by the decoded manifest headers.
func (c *captureBuffer) decodeContent(t *testing.T) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content := slices.Clone(c.content)
	for _, match := range regexp.MustCompile(protocol.ManifestHeader+`: (\S+)`).FindAllSubmatch(c.content, -1) {
		var err error
		content, err = base64.StdEncoding.AppendDecode(content, match[1])
		require.NoError(t, err)
	}
	return content
}

// startDecryptingProxy returns the URL of a CONNECT proxy that captures the plaintext that site
// sends. It uses the test cluster's own keys on both sides.
func (a alliance) startDecryptingProxy(t *testing.T, site string, capture io.Writer) string {
	node, err := pki.LoadIdentity(a.getPath("storage-1"))
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstreamConfig := node.NewClientTLSConfig(pki.NodeServerName)
		upstreamConfig.GetClientCertificate = nil
		if joined, err := pki.LoadIdentity(a.getPath(site)); err == nil {
			upstreamConfig = joined.NewClientTLSConfig(pki.NodeServerName)
		}
		upstream, err := tls.Dial("tcp", request.Host, upstreamConfig)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer func() { _ = upstream.Close() }()
		writer.WriteHeader(http.StatusOK)
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		downstream := tls.Server(connection, node.NewServerTLSConfig())
		go func() {
			_, _ = io.Copy(downstream, upstream)
			_ = downstream.Close()
		}()
		_, _ = io.Copy(io.MultiWriter(capture, upstream), downstream)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// plantPatient appends rows with recognizable values to a CSV file, and returns their encodings.
func plantPatient(t *testing.T, path string) [][]byte {
	const patientID, unknownCategory, unreadableCell, temperature = "MRN-7741920385", "Zebulon Quixote", "call 555-0199", "41.2345678"
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	cells := strings.Split(strings.SplitN(string(content), "\n", 3)[1], ",")
	cells[0] = patientID
	cells[2] = unknownCategory
	cells[3] = unreadableCell
	cells[6] = temperature
	require.NoError(
		t,
		os.WriteFile(path, append(content, strings.Repeat(strings.Join(cells, ",")+"\n", 900)...), 0o600),
	)
	return [][]byte{
		[]byte(patientID),
		[]byte(unknownCategory),
		[]byte(unreadableCell),
		[]byte(temperature),
		binary.LittleEndian.AppendUint64(
			nil,
			math.Float64bits(41.2345678),
		),
		binary.BigEndian.AppendUint64(nil, math.Float64bits(41.2345678)),
	}
}

// listSiteSecrets returns the site's keys and an excerpt of each model.
func listSiteSecrets(t *testing.T, directory string) [][]byte {
	site, err := state.Open(directory)
	require.NoError(t, err)
	splitKey := site.SplitKey()
	secrets := [][]byte{splitKey[:], site.SigningKey().Seed()}
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	for _, info := range artifacts {
		artifact, err := site.LoadArtifact(info.ID)
		require.NoError(t, err)
		secrets = append(secrets, artifact.SamplingSecret[:], artifact.Model[:256])
	}
	return secrets
}

func TestNothingThatASiteSendsOrLogsHoldsARecordOrModel(t *testing.T) {
	t.Parallel()
	const site = "observed-0"
	a := startTrainedAlliance(t)
	capture := new(captureBuffer)
	runObserved := func(subcommand string, arguments ...string) commandResult {
		result := a.runAtSite(site, subcommand, append(arguments, "--log-level", "debug")...)
		_, _ = io.WriteString(capture, result.stdout+result.stderr)
		return result
	}
	runObserved(
		"join",
		"--invitation",
		a.inviteSite(t, site),
		"--proxy",
		a.startDecryptingProxy(t, site, capture),
	).requireExitStatus(
		t,
		0,
	)
	inputPath := a.simulateRecords(t, site)
	planted := plantPatient(t, inputPath)
	runObserved("train", "--table", "labs", "--input", inputPath).requireExitStatus(t, 0)

	process := newCommand(
		"cirrus",
		"site",
		"run",
		"--dir",
		a.getPath(site),
		"--publish",
		"labs=1h",
		"--log-level",
		"debug",
	)
	process.Stdout = capture
	process.Stderr = capture
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		require.NoError(t, process.Process.Signal(os.Interrupt))
		require.NoError(t, process.Wait())
	})
	require.Eventually(
		t,
		func() bool { return strings.Contains(runObserved("status").stdout, "accepted") },
		waitTimeout,
		pollInterval,
	)
	runObserved("publish", "--table", "labs", "--batches", "2").requireExitStatus(t, 0)
	// With one other validator stopped, this release needs the observed site's score.
	killProcess(t, a.directory, "site-2")
	a.publishBatch(t, "site-1", "scored")

	content := capture.decodeContent(t)
	for _, expected := range []string{protocol.Join.Path, protocol.ChargeArtifact.Path, protocol.ScoreStream.Path, "CRB\x01", "is_calibration", "site mode applied"} {
		require.True(t, bytes.Contains(content, []byte(expected)), "the capture lacks %q", expected)
	}
	for _, secret := range slices.Concat(planted, listSiteSecrets(t, a.getPath(site))) {
		for _, encoded := range [][]byte{secret, hex.AppendEncode(nil, secret), base64.RawStdEncoding.AppendEncode(nil, secret)} {
			require.False(t, bytes.Contains(content, encoded), "the capture holds %q", encoded)
		}
	}
}

func TestPoolCommandsObeyStoppedEgress(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAs("site-1", "pool", "versions").requireExitStatus(t, 0)
	pool, err := client.Open(a.getPath("site-1"))
	require.NoError(t, err)
	defer pool.Close()
	a.runAtSite("site-1", "pause").requireExitStatus(t, 0)
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)

	a.runAtSite("site-1", "stop-egress").requireExitStatus(t, 0)
	for _, command := range [][]string{{"pool", "versions"}, {"pool", "show"}, {"alliance", "status"}} {
		result := a.runAs("site-1", command...)
		result.requireExitStatus(t, 1)
		require.Contains(t, result.stderr, "egress is stopped")
	}
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrForbidden)

	a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)
}

func TestScheduleContinuesWithoutTheHeaderOfAGeneratorOverTheCap(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	first := a.publishBatch(t, "site-1", "first")
	a.stopProcess(t, "site-1")
	result := a.runAtSite("site-1", "train", "--table", "labs", "--input", a.getPath("site-1.csv"), "--json")
	generator := decodeOutput[struct{ Artifacts []state.ArtifactInfo }](t, result, 0).Artifacts[0]
	a.runAs("operator", "alliance", "set-cap", "--site", "site-1", "--epsilon-cap", "2").requireExitStatus(t, 0)
	require.NoError(t, os.Remove(filepath.Join(a.getPath("site-1"), "artifacts", generator.ID.String()+".header")))

	process := newCommand("cirrus", "site", "run", "--dir", a.getPath("site-1"), "--publish", "labs=1s")
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		_ = process.Wait()
	})
	var status agent.Status
	hasNewRelease := false
	for deadline := time.Now().Add(15 * time.Second); !hasNewRelease && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
		result = a.runAtSite("site-1", "status", "--count", "1", "--json")
		status = decodeOutput[agent.Status](t, result, result.exitStatus)
		hasNewRelease = status.Releases[0].Sequence > first.Sequence
	}
	// The exit status is always 1 here, because the table has too few publishers for a view.
	hasFailure := slices.ContainsFunc(status.Findings, func(finding agent.Finding) bool {
		return finding.Subject == "table labs" && finding.Level == agent.LevelFailure
	})
	require.True(t, hasNewRelease, "the schedule is stopped")
	require.False(t, hasFailure, "site status reports a failure")
}
