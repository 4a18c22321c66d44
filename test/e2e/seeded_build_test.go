package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheProgramsOfTheTestsHaveSeededNoise(t *testing.T) {
	t.Parallel()
	releaseDirectory, directory := t.TempDir(), t.TempDir()
	require.NoError(t, runGo("build", "-trimpath", "-o", releaseDirectory+"/", "./cmd/..."))
	for program, isSeeded := range map[string]bool{
		filepath.Join(binaryDirectory, "cirrus"):         true,
		filepath.Join(releaseDirectory, "cirrus"):        false,
		filepath.Join(releaseDirectory, "cirrus-bench"):  false,
		filepath.Join(releaseDirectory, "cirrus-reader"): false,
	} {
		content, err := os.ReadFile(program)
		require.NoError(t, err)
		require.Equal(t, isSeeded, bytes.Contains(content, []byte("newSeededSampler")), program)
	}

	inputPath, batchPath := filepath.Join(directory, "input.csv"), filepath.Join(directory, "batch.parquet")
	common := []string{"--schema", filepath.Join(directory, "labs.schema.yaml"), "--epsilon", "1"}
	runCommand("cirrus", "simulate", "--site", "1", "--patients", "5000", "--output", inputPath).requireExitStatus(t, 0)
	generate := []string{"generate", "--input", inputPath, "--rows", "10000", "--output", batchPath}
	runCommand("cirrus-bench", append(generate, common...)...).requireExitStatus(t, 0)
	// Each call fits a reference, whose noise moves the statistics of the batch.
	scoreBatch := func(programDirectory string) map[string]float64 {
		arguments := append([]string{"screen", "--held-out", inputPath, batchPath}, common...)
		output, err := exec.Command(filepath.Join(programDirectory, "cirrus-bench"), arguments...).Output()
		require.NoError(t, err)
		var result struct{ Statistics map[string]float64 }
		require.NoError(t, json.Unmarshal(output, &result))
		return result.Statistics
	}
	require.Equal(t, scoreBatch(binaryDirectory)["label_noise"], scoreBatch(binaryDirectory)["label_noise"])
	require.NotEqual(t, scoreBatch(releaseDirectory)["label_noise"], scoreBatch(releaseDirectory)["label_noise"])
}
