package privacyaudit

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/overlaytest"
	"cirrus.example/cirrus/test/slowtest"
)

var trialCount = flag.Int(
	"trials",
	0,
	"fits for each dataset in the membership audit; 0 runs a short audit of tables only",
)

var (
	targets = []string{
		"table_generator", "table_reference", "label_model", "training", "scan_generator", "scan_reference",
		"course_generator", "course_reference",
	}
	wrappedFunction = regexp.MustCompile(
		`(?m)^(func (?:\(a \*Accountant\) )?)(Partition|ReleaseVector|SelectRows|WeighRows)\(`,
	)
)

type probeResult struct {
	Violations         []string
	ReleaseCount       int
	BudgetFraction     float64
	GradientFractions  []float64
	ChainFractions     []float64
	CourseFractions    []float64
	CountFraction      float64
	ErrorCountFraction float64
	TailFraction       float64
	EpsilonLowerBound  float64
}

func buildProbe(t *testing.T) string {
	const packageDirectory = "../../internal/privacy/dp/"
	sourcePaths, err := filepath.Glob(packageDirectory + "*.go")
	require.NoError(t, err)
	hooks, err := os.ReadFile("testdata/hooks.go")
	require.NoError(t, err)
	sources := map[string]string{packageDirectory + "hooks.go": string(hooks)}
	for _, path := range sourcePaths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		sources[path] = wrappedFunction.ReplaceAllString(string(source), "${1}original${2}(")
	}
	overlayPath := overlaytest.WriteOverlay(t, sources)
	probePath := filepath.Join(t.TempDir(), "probe")
	output, err := exec.Command(
		"go",
		"build",
		"-buildvcs=false",
		"-tags=privacyaudit",
		"-overlay",
		overlayPath,
		"-o",
		probePath,
		"./probe",
	).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return probePath
}

func runProbe(t *testing.T, probePath, target, fault string, trialCount int) (result probeResult) {
	command := exec.Command(probePath, "-target", target, "-fault", fault, "-trials", strconv.Itoa(trialCount))
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &result))
	return result
}

// isEffective is false where a fault changes nothing: a reference of courses has one row for each patient.
func isEffective(target, fault string) bool {
	return target != "course_reference" || fault != "unbounded_rows"
}

func TestPrivacy(t *testing.T) {
	slowtest.SkipIfShort(t)
	probePath := buildProbe(t)
	for _, target := range targets {
		t.Run("replay/"+target, func(t *testing.T) {
			result := runProbe(t, probePath, target, "none", 0)
			t.Logf(
				"%d releases; the worst planted patient loses %.3f of the budget",
				result.ReleaseCount,
				result.BudgetFraction,
			)
			require.Empty(t, result.Violations)
			require.Positive(t, result.BudgetFraction)
			if target == "table_generator" {
				t.Logf("label gradients move by %.3f of their sensitivity", result.GradientFractions)
				t.Logf("chain gradients move by %.3f of their sensitivity", result.ChainFractions)
				require.Greater(t, slices.Min(result.ChainFractions), 0.5, "a halved sensitivity would go unnoticed")
				require.Greater(t, result.ErrorCountFraction, 0.9, "a halved sensitivity would go unnoticed")
				require.Greater(t, result.TailFraction, 0.5, "a halved sensitivity would go unnoticed")
				require.GreaterOrEqual(t, len(result.GradientFractions), 4, "too few settings fitted a label model")
				require.Greater(t, slices.Min(result.GradientFractions), 0.5, "a halved sensitivity would go unnoticed")
			}
			if target == "course_generator" {
				require.Greater(
					t,
					slices.Min(result.CourseFractions),
					0.99,
					"no planted course attains the clipping norm",
				)
			}
			if target == "training" {
				require.InDelta(t, 1, result.CountFraction, 1e-9, "no planted patient attains the counts' sensitivity")
			}
			for _, fault := range []string{"halved_sensitivity", "unbounded_rows"} {
				if !isEffective(target, fault) {
					continue
				}
				require.NotEmpty(t, runProbe(t, probePath, target, fault, 0).Violations, fault)
			}
		})
		if target == "training" {
			continue // Its models have their own membership audits, which could not detect a fault in 1% of the budget.
		}
		t.Run("membership/"+target, func(t *testing.T) {
			if *trialCount == 0 && (strings.HasPrefix(target, "scan_") || target == "course_generator") {
				t.Skip("these fits are slow; run make audit-privacy")
			}
			for _, fault := range []string{"none", "weak_noise", "unbounded_rows"} {
				if fault == "unbounded_rows" && strings.HasPrefix(target, "course_") {
					continue // A course has too few steps for this audit to detect. The replay does.
				}
				count := 100
				if fault == "none" && target != "course_generator" { // Such a fit takes seconds.
					count = max(count, *trialCount)
				}
				bound := runProbe(t, probePath, target, fault, count).EpsilonLowerBound
				t.Logf("fault %s, %d trials: epsilon is at least %.2f", fault, count, bound)
				require.Equal(
					t,
					fault != "none",
					bound > 1,
					"fault %s gives the bound %.2f at a declared epsilon of 1",
					fault,
					bound,
				)
			}
		})
	}
}
