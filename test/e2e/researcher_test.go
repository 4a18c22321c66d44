package e2e

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/reader/gateway"
	"cirrus.example/cirrus/internal/reader/learner"
)

// waitForConsensus returns the latest card. A command that reads the consensus view waits for its model.
func (a alliance) waitForConsensus(t *testing.T) client.Card {
	a.runAs("reader", "pool", "urls", "--table", "labs", "--view", "consensus").requireExitStatus(t, 0)
	return decodeOutput[[]client.Card](t, a.runAs("reader", "pool", "show", "--json"), 0)[0]
}

// pullVersion returns the digest of each file by name.
func (a alliance) pullVersion(t *testing.T, version int64, view string, flags ...string) map[string]digest.Digest {
	outputDirectory := t.TempDir()
	arguments := []string{
		"pool",
		"pull",
		"--table",
		"labs",
		"--version",
		strconv.FormatInt(version, 10),
		"--view",
		view,
		"--output",
		outputDirectory,
	}
	a.runAs("reader", append(arguments, flags...)...).requireExitStatus(t, 0)
	files, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	digests := map[string]digest.Digest{}
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(outputDirectory, file.Name()))
		require.NoError(t, err)
		digests[file.Name()] = digest.Sum(content)
	}
	return digests
}

// countSharedFiles returns the number of files in a gateway's answer to a Delta Sharing query without a version.
func (a alliance) countSharedFiles(t *testing.T, schemaName string) int {
	pool, err := client.Open(a.getPath("reader"))
	require.NoError(t, err)
	defer pool.Close()
	request := httptest.NewRequest(
		http.MethodPost,
		"/shares/cirrus/schemas/"+schemaName+"/tables/labs/query",
		strings.NewReader("{}"),
	)
	request.Header.Set("Authorization", "Bearer token")
	response := httptest.NewRecorder()
	gateway.NewHandler(pool, "token").ServeHTTP(response, request)
	require.Equal(t, http.StatusOK, response.Code, response.Body)
	return strings.Count(response.Body.String(), `"url"`)
}

func TestPinnedVersionSurvivesGrowthRecallAndOutage(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	outputDirectory := t.TempDir()
	pullLatest := func(arguments ...string) commandResult {
		return a.runAs(
			"reader",
			append([]string{"pool", "pull", "--table", "labs", "--output", outputDirectory}, arguments...)...)
	}
	a.publishBatch(t, "site-1", "first")
	require.Contains(t, pullLatest().requireExitStatus(t, 1).stderr, "too few sites")
	require.Contains(t, pullLatest("--version", "99").requireExitStatus(t, 1).stderr, "does not exist")
	for _, site := range localcluster.ListSiteNames(siteCount) {
		a.publishBatch(t, site, "first")
	}
	pinned := a.waitForConsensus(t)
	require.Equal(t, siteCount, pinned.ConsensusSiteCount)
	require.Len(t, pinned.Sites, siteCount)
	require.Equal(t, 1.0, pinned.Sites[0].Epsilon)
	require.Equal(t, int64(siteCount*20_000), pinned.Classes[0].RowCount+pinned.Classes[1].RowCount)
	published := a.pullVersion(t, pinned.Version, "published")
	consensus := a.pullVersion(t, pinned.Version, "consensus")
	require.Len(t, published, siteCount)
	require.Contains(t, pullLatest().requireExitStatus(t, 0).stdout, "the consensus view")
	require.Contains(t, pullLatest("--view", "published").requireExitStatus(t, 1).stderr, "not part of this pull")
	require.Contains(t, pullLatest("--include-recalled").requireExitStatus(t, 2).stderr, "requires --view published")
	require.Contains(t, pullLatest("--site", "site-1").requireExitStatus(t, 2).stderr, "belong to no site")
	require.Contains(
		t,
		pullLatest("--view", "published", "--site", "site-1,site2").requireExitStatus(t, 1).stderr,
		`from sites ["site2"]`,
	)

	evaluation := a.runAs(
		"reader",
		"pool",
		"evaluate",
		"--table",
		"labs",
		"--json",
		"--input",
		a.simulateRecords(t, "test-9"),
	)
	require.Greater(t, decodeOutput[learner.Metrics](t, evaluation, 0).AUC, 0.75)
	comparison := decodeOutput[struct{ Comparison learner.Comparison }](t, evaluation, 0).Comparison
	require.Greater(t, min(comparison.Own.AUC, comparison.Synthetic.AUC, comparison.Combined.AUC), 0.75)

	a.runAs(
		"operator",
		"alliance",
		"recall",
		"--site",
		"site-2",
		"--all",
		"--reason",
		"mislabeled",
	).requireExitStatus(
		t,
		0,
	)
	require.Equal(t, siteCount-1, a.countSharedFiles(t, "consensus"))
	require.Equal(t, siteCount-1, a.countSharedFiles(t, "published"))
	require.Equal(t, siteCount, a.countSharedFiles(t, "published_with_recalled"))
	recalled := a.waitForConsensus(t)
	require.Equal(t, 1, recalled.RecalledBatchCount)
	require.Equal(t, siteCount-1, recalled.BatchCount)
	require.Len(t, recalled.Sites, siteCount-1)
	require.Len(t, a.pullVersion(t, recalled.Version, "consensus"), siteCount-1)
	require.Len(t, a.pullVersion(t, recalled.Version, "published"), siteCount-1)
	require.Equal(t, published, a.pullVersion(t, recalled.Version, "published", "--include-recalled"))
	// The first batch is not recalled, but its consensus rows come from a model that the recalled one shaped.
	firstURL := a.runAs(
		"reader",
		"pool",
		"urls",
		"--table",
		"labs",
		"--version",
		strconv.FormatInt(pinned.Version, 10),
		"--max-batches",
		"1",
	)
	require.Contains(
		t,
		firstURL.requireExitStatus(t, 0).stderr,
		"fitted to batches that are now recalled: [\"site-2: mislabeled\"]",
	)
	require.Contains(
		t,
		pullLatest("--version", strconv.FormatInt(pinned.Version, 10)).requireExitStatus(t, 0).stderr,
		"1 of these batches are recalled",
	)

	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3", "storage-1"} {
		killProcess(t, a.directory, name)
	}
	require.Equal(t, published, a.pullVersion(t, pinned.Version, "published"))
	require.Equal(t, consensus, a.pullVersion(t, pinned.Version, "consensus"))
}

func TestPoolCommandsGiveExactlyTheirVersion(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	number := strconv.FormatInt(a.publishBatch(t, "site-2", "first").Version, 10)
	selection := []string{"--table", "labs", "--view", "published", "--version", number}
	runPool := func(member string, arguments ...string) commandResult {
		return a.runAs(member, append(append([]string{"pool"}, arguments...), selection...)...)
	}
	countFiles := func(t *testing.T, directory string) int {
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		return len(files)
	}

	t.Run("a repeated pull removes the files of a killed one", func(t *testing.T) {
		directory := t.TempDir()
		for _, name := range []string{".tmp-123456789", ".tmp-notes"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("PAR1"), 0o600))
		}
		runPool("reader", "pull", "--output", directory).requireExitStatus(t, 0)
		require.NoError(t, os.Remove(filepath.Join(directory, ".tmp-notes")))
		require.Equal(t, 2, countFiles(t, directory))
	})

	t.Run("concurrent pulls succeed only if they select the same files", func(t *testing.T) {
		for range 5 {
			directory := t.TempDir()
			results := make([]commandResult, 4)
			var pulls sync.WaitGroup
			for index := range results {
				site := "site-" + strconv.Itoa(1+index%2)
				pulls.Go(func() { results[index] = runPool("reader", "pull", "--output", directory, "--site", site) })
			}
			pulls.Wait()
			require.Equal(t, 1, countFiles(t, directory))
			status := results[0].exitStatus
			for index, result := range results {
				result.requireExitStatus(t, (status+index)%2)
			}
		}
	})

	t.Run("evaluate and urls print the citation", func(t *testing.T) {
		cards := decodeOutput[[]client.Card](t, a.runAs("reader", "pool", "show", "--version", number, "--json"), 0)
		require.Contains(t, runPool("reader", "urls").requireExitStatus(t, 0).stderr, cards[0].Citation)
		evaluation := runPool("reader", "evaluate", "--input", a.simulateRecords(t, "test-9"))
		require.Contains(t, evaluation.requireExitStatus(t, 0).stdout, cards[0].Citation)
	})

	t.Run("a new profile shows a pinned version without coordinators", func(t *testing.T) {
		invitation := filepath.Join(t.TempDir(), "invitation")
		a.runAs("operator", "alliance", "invite", "--role", "reader", "--name", "ada", "--output", invitation).
			requireExitStatus(t, 0)
		runCommand("cirrus", "join", "--invitation", invitation, "--dir", a.getPath("ada")).requireExitStatus(t, 0)
		for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
			killProcess(t, a.directory, name)
		}
		a.runAs("ada", "pool", "show", "--version", number).requireExitStatus(t, 0)
	})
}

func TestPullFollowsTheParentOfALinkedDirectory(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	directory := t.TempDir()
	linkPath, unrelatedDirectory := filepath.Join(directory, "current"), filepath.Join(directory, "labs")
	require.NoError(t, os.Symlink(t.TempDir(), linkPath))
	require.NoError(t, os.Mkdir(unrelatedDirectory, 0o700))

	a.runAs("reader", "pool", "pull", "--table", "labs", "--view", "published", "--output", linkPath+"/../labs").
		requireExitStatus(t, 0)

	files, err := os.ReadDir(unrelatedDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}

// writeTiles writes PNG files and their manifest. The classes differ only in roughness and in hue, and
// randomShare of the labels are drawn at random.
func writeTiles(t *testing.T, seed uint64, count int, randomShare float64) (manifestPath string, tilePaths []string) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
	manifest := "image,label\n"
	for index := range count {
		class, level := index%3, 90+60*random.Float64()
		tile := image.NewRGBA(image.Rect(0, 0, 32, 32))
		roughness, colorNoise := []float64{12, 40, 40}[class]*(0.7+0.6*random.Float64()), 4+8*random.Float64()
		tint := []float64{
			20*random.Float64() + []float64{0, 0, 30}[class],
			20 * random.Float64(),
			20 * random.Float64(),
		}
		for pixel := range slices.Chunk(tile.Pix, 4) {
			gray := level + roughness*random.Float64()
			for channel, offset := range tint {
				pixel[channel] = byte(min(gray+offset+colorNoise*random.Float64(), 255))
			}
			pixel[3] = 255
		}
		if random.Float64() < randomShare {
			class = random.IntN(3)
		}
		var encoded bytes.Buffer
		require.NoError(t, (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&encoded, tile))
		tilePaths = append(tilePaths, filepath.Join(directory, fmt.Sprint(index, ".png")))
		require.NoError(t, os.WriteFile(tilePaths[index], encoded.Bytes(), 0o600))
		manifest += tilePaths[index] + "," + []string{"smooth", "rough", "red"}[class] + "\n"
	}
	manifestPath = filepath.Join(directory, "tiles.csv")
	require.NoError(t, os.WriteFile(manifestPath, []byte(manifest), 0o600))
	return manifestPath, tilePaths
}

func TestModelOfPublishedTexturesClassifiesRealImages(t *testing.T) {
	t.Parallel()
	schemaPath := filepath.Join(t.TempDir(), "tissue.yaml")
	require.NoError(
		t,
		os.WriteFile(schemaPath, []byte(`{name: tissue, kind: table, one_row_per_patient: true, label: label,
		columns: [{name: image, type: texture, channels: 3}, {name: label, type: category, values: [smooth, rough, red]}]}`), 0o600),
	)
	a := alliance{startCluster(t, "--sites", strconv.Itoa(siteCount), "--schema", schemaPath)}
	manifestPath, _ := writeTiles(t, 1, 4500, 0.1)
	input := []string{"--table", "tissue", "--input", manifestPath, "--one-row-per-patient"}
	a.runAtSite("site-1", "check", input...).requireExitStatus(t, 0)
	for _, site := range localcluster.ListSiteNames(siteCount) {
		a.runAtSite(site, "train", input...).requireExitStatus(t, 0)
	}
	a.waitUntilCalibrated(t)
	for _, site := range localcluster.ListSiteNames(siteCount) {
		a.runAtSite(site, "publish", "--table", "tissue").requireExitStatus(t, 0)
	}
	a.runAtSite("site-1", "check", input...).requireExitStatus(t, 0)

	manifestPath, tilePaths := writeTiles(t, 2, 300, 0)
	result := a.runAs("reader", "pool", "evaluate", "--table", "tissue", "--input", manifestPath, "--json")
	require.Greater(t, decodeOutput[learner.Metrics](t, result, 0).Accuracy, 0.9)

	result = runCommand("cirrus", "describe-textures", "--channels", "3", tilePaths[0], tilePaths[2])
	rows, err := csv.NewReader(strings.NewReader(result.requireExitStatus(t, 0).stdout)).ReadAll()
	require.NoError(t, err)
	require.Equal(t, []string{"path", tilePaths[0], tilePaths[2]}, []string{rows[0][0], rows[1][0], rows[2][0]})
	shown := a.runAs("reader", "pool", "show").requireExitStatus(t, 0).stdout
	for _, name := range rows[0][1:] {
		require.Contains(t, shown, name)
	}
}
