package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

var trainingSchema = schema.MustParse(`{name: t, kind: table, patient_id: mrn, max_rows_per_patient: 2, label: y,
	columns: [{name: age, type: integer, min: 0, max: 110}, {name: y, type: category, values: [a, b]}]}`)

func prepareFit(t *testing.T, rows string) (*state.Site, *fitFlags, *cobra.Command, *strings.Builder) {
	flags := &fitFlags{directory: t.TempDir(), table: "t", fit: "auto", epsilon: 3, delta: 1e-9}
	flags.inputPatterns = []string{filepath.Join(t.TempDir(), "input.csv")}
	site, err := state.Create(flags.directory, state.GetDefaultCap())
	require.NoError(t, err)
	require.NoError(t, site.SaveSchema(trainingSchema))
	require.NoError(t, os.WriteFile(flags.inputPatterns[0], []byte("mrn,age,y\n"+rows), 0o600))
	command := new(cobra.Command)
	output := new(strings.Builder)
	command.SetContext(t.Context())
	command.SetOut(output)
	return site, flags, command, output
}

func requireSpentEpsilon(t *testing.T, site *state.Site, expected float64) {
	status, err := site.GetBudget()
	require.NoError(t, err)
	require.Equal(t, expected, status.Spent.Epsilon())
}

func TestCheckIsFreeAndTrainFitsOneReference(t *testing.T) {
	site, flags, command, output := prepareFit(t, "1,50,a\n2,old,b\n"+formatPatients(1000, "50,a"))
	require.NoError(t, flags.checkInput(command, site, trainingSchema))
	require.Contains(t, output.String(), "would cost epsilon 6")
	require.Contains(t, output.String(), `first at line 3  ["old"]`)
	requireSpentEpsilon(t, site, 0)
	for _, expected := range []float64{6, 9} {
		require.NoError(t, flags.trainSite(command))
		requireSpentEpsilon(t, site, expected)
	}
	require.ErrorIs(t, flags.trainSite(command), state.ErrOverBudget)
	require.ErrorIs(t, flags.checkInput(command, site, trainingSchema), state.ErrOverBudget)
}

func TestTrainSpendsNothingOnUnusableInput(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, flags, command, _ := prepareFit(t, "1,50,positive\n")
	require.ErrorIs(t, flags.trainSite(command), training.ErrInputRefused)
	requireSpentEpsilon(t, site, 0)
}

func TestTrainOutputDoesNotDependOnPatients(t *testing.T) {
	var outputs []string
	for _, rows := range []string{"1,50,a\n", "1,50,a\nplanted,117,a\nplanted,1e308,unique diagnosis\n"} {
		_, flags, command, output := prepareFit(t, formatPatients(1000, "50,a")+rows)
		require.NoError(t, flags.trainSite(command))
		randomText := regexp.MustCompile(regexp.QuoteMeta(flags.directory) + `|[0-9a-f]{8,}`)
		outputs = append(outputs, randomText.ReplaceAllString(output.String(), ""))
	}
	require.Contains(t, outputs[0], "Fitted generator")
	require.Equal(t, outputs[0], outputs[1])
}

func TestSchemaAloneCannotChooseThePrivacyUnit(t *testing.T) {
	for _, unit := range []string{`"one_row_per_patient":true`, `"patient_id":"visit","max_rows_per_patient":1`} {
		site, flags, command, _ := prepareFit(t, "")
		rowSchema := schema.MustParse(
			strings.Replace(trainingSchema.Document(), `"patient_id":"mrn","max_rows_per_patient":2`, unit, 1),
		)
		require.NoError(t, site.SaveSchema(rowSchema))
		require.NoError(
			t,
			os.WriteFile(flags.inputPatterns[0], []byte("visit,person,age,y\n1,7,50,a\n2,7,50,a\n3,7,50,a\n"), 0o600),
		)
		require.ErrorContains(t, flags.trainSite(command), "--patient-id")
		require.ErrorContains(t, flags.checkInput(command, site, rowSchema), "--patient-id")
		requireSpentEpsilon(t, site, 0)

		flags.patientID = "person"
		input, err := flags.readInput(site, rowSchema, training.Options{})
		require.NoError(t, err)
		require.Equal(t, 1, input.data.PatientCount)
		flags.patientID = ""
		flags.hasOneRowPerPatient = true
		flags.acceptsIssues = true // Three patients are too few.
		require.NoError(t, flags.trainSite(command))
	}
}

func TestRepeatedInputFlagReadsEveryFile(t *testing.T) {
	_, first, _, _ := prepareFit(t, "1,50,a\n")
	_, second, command, _ := prepareFit(t, "1,51,a\n2,60,b\n")
	var flags fitFlags
	flags.addFlags(command)
	require.NoError(
		t,
		command.ParseFlags([]string{"--input", first.inputPatterns[0], "--input", second.inputPatterns[0]}),
	)
	input, err := flags.readInput(nil, trainingSchema, training.Options{})
	require.NoError(t, err)
	require.Equal(t, []uint32{0, 0, 1}, input.data.Patients)
}

// formatPatients returns one CSV row with the given cells for each of count patients.
func formatPatients(count int, cells string) string {
	var rows strings.Builder
	for index := range count {
		fmt.Fprintf(&rows, "%x-%d,%s\n", cells, index, cells)
	}
	return rows.String()
}

func TestTrainSpendsNothingOnMisreadInput(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for name, rows := range map[string]string{
		"wrong unit":                  formatPatients(2000, "600,a"),
		"unknown class":               formatPatients(4800, "50,a") + formatPatients(1200, "50,positive"),
		"one patient fits":            formatPatients(1, "50,a") + formatPatients(2000, "50,"),
		"pilot extract":               formatPatients(20, "50,a"),
		"no feature":                  formatPatients(2000, ",a"),
		"rare column in a wrong unit": formatPatients(400, "600,a") + formatPatients(20_000, ",a"),
		"rounded to zero":             formatPatients(2000, "0.05,a"),
	} {
		site, flags, command, _ := prepareFit(t, rows)
		require.ErrorIs(t, flags.trainSite(command), training.ErrInputRefused, name)
		require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "--accept-issues", name)
		requireSpentEpsilon(t, site, 0)
		flags.acceptsIssues = true
		require.NoError(t, flags.trainSite(command), name)
	}
}

func TestOnePatientDoesNotDecideWhetherTrainingIsRefused(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	trainOnRows := func(rows string) error {
		_, flags, command, _ := prepareFit(t, rows)
		return flags.trainSite(command)
	}
	unlabeled := formatPatients(2000, "50,")
	require.EqualError(t, trainOnRows(unlabeled+"target,50,a\n"), trainOnRows(unlabeled).Error())
	require.NoError(t, trainOnRows(formatPatients(2000, "50,a")+strings.Repeat("target,old,unknown\n", 9000)))
}

func TestIssuesThatTheMappingHandlesDoNotRefuseTraining(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for _, test := range []struct {
		cells, rule string
		expected    error
	}{
		{">89,a", "", nil},
		{"600,a", "age: {out_of_range: clamp}", nil},
		{",a", "age: {default: 80}", nil},
		{"old,a", "age: {values: {old: 80}}", nil},
		{"old,a", "age: {default: 80}", training.ErrInputRefused},
		{"50,positive", "y: {default: a}", training.ErrInputRefused},
	} {
		_, flags, command, _ := prepareFit(t, formatPatients(2000, test.cells)+formatPatients(1000, "51,b"))
		flags.mappingPath = filepath.Join(t.TempDir(), "mapping.yaml")
		require.NoError(t, os.WriteFile(flags.mappingPath, []byte("columns: {"+test.rule+"}"), 0o600))
		require.ErrorIs(t, flags.trainSite(command), test.expected, test.rule)
	}
}

func TestJoinMustMatchSomeRecords(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for _, key := range []string{"mrn", "visit"} {
		t.Run(key, func(t *testing.T) { testJoinByKey(t, key) })
	}
}

func testJoinByKey(t *testing.T, key string) {
	for prefix, expected := range map[string]error{"": nil, "P": training.ErrInputRefused} {
		site, flags, command, _ := prepareFit(t, "")
		t.Chdir(t.TempDir())
		visits := "mrn,visit,age\n"
		cases := key + ",y\n"
		for index := range 5000 {
			visits += fmt.Sprintf("%d,%d,50\n", index, index)
			if index%10 == 0 {
				cases += fmt.Sprintf("%s%d,b\n", prefix, index)
			}
		}
		flags.mappingPath = "mapping.yaml"
		for path, content := range map[string]string{
			flags.inputPatterns[0]: visits, "cases.csv": cases, "mapping.yaml": "{joins: [{file: cases.csv, key: " + key + "}], columns: {y: {default: a}}}",
		} {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
		if expected != nil {
			require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "cases.csv matches 0 patients")
		}
		require.ErrorIs(t, flags.trainSite(command), expected)
	}
}

func TestSampleAgainstASchemaFileOnlyWarnsOfItsSize(t *testing.T) {
	_, flags, command, output := prepareFit(t, formatPatients(20, "50,a"))
	flags.directory = ""
	require.NoError(t, flags.checkInput(command, nil, trainingSchema))
	require.Regexp(t, `too few patients: 20, .*\nTraining would cost`, output.String())
}

func TestFilesAfterTheInputFlagAreInputs(t *testing.T) {
	_, other, command, _ := prepareFit(t, "")
	var flags fitFlags
	flags.addFlags(command)
	require.NoError(t, command.ParseFlags([]string{"--input", "first.csv"}))
	require.ErrorContains(t, command.ValidateArgs([]string{"labs"}), `unexpected argument "labs"`)
	require.NoError(t, command.ValidateArgs(other.inputPatterns))
	require.Equal(t, []string{"first.csv", other.inputPatterns[0]}, flags.inputPatterns)
}

// The input check passes a file without a usable row at random, and a failure would then reveal it.
func TestFitSucceedsWithoutAUsableRow(t *testing.T) {
	site, flags, _, _ := prepareFit(t, "1,50,positive\n")
	options, err := flags.planFit(site, trainingSchema)
	require.NoError(t, err)
	input, err := flags.readInput(site, trainingSchema, options)
	require.NoError(t, err)
	require.Zero(t, input.report.RowCount)
	result, err := fitArtifacts(site, t.TempDir(), input, options)
	require.NoError(t, err)
	require.Len(t, result.Artifacts, 2)
}

func TestAcceptedIssuesNeedNoUsableRow(t *testing.T) {
	for _, rows := range []string{"", "1,50,positive\n"} {
		site, flags, command, _ := prepareFit(t, rows)
		flags.acceptsIssues = true
		require.NoError(t, flags.trainSite(command))
		requireSpentEpsilon(t, site, 6)
	}
}

func TestFitPaysForRefusalsAtAHigherEpsilon(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, flags, command, _ := prepareFit(t, formatPatients(2000, "600,a"))
	flags.fit = "generator"
	for range 20 {
		require.ErrorIs(t, flags.trainSite(command), training.ErrInputRefused)
	}
	require.NoError(t, os.WriteFile(flags.inputPatterns[0], []byte("mrn,age,y\n"+formatPatients(3000, "50,a")), 0o600))
	flags.epsilon = 0.5
	require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "--epsilon 1,")
	require.ErrorContains(t, flags.trainSite(command), "--epsilon 1,")
	requireSpentEpsilon(t, site, 0)
	for _, flags.epsilon = range []float64{1, 0.5} {
		require.NoError(t, flags.trainSite(command))
	}
	requireSpentEpsilon(t, site, 1.5)
}

func TestRenyiAccountingAllowsTheFitThatTheSumRefuses(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, flags, command, _ := prepareFit(t, formatPatients(3000, "50,a"))
	flags.fit, flags.epsilon = "generator", 3
	for range 3 {
		require.NoError(t, flags.trainSite(command))
	}
	require.ErrorContains(
		t,
		flags.trainSite(command),
		"--accounting renyi', the same cap allows 8 more fits at epsilon 3",
	)
	_, err := executeSiteCommand(newSiteConfigureCommand(), site, "--accounting=exact")
	require.ErrorContains(t, err, `expected "sum" or "renyi"`)
	_, err = executeSiteCommand(newSiteConfigureCommand(), site, "--accounting=renyi")
	require.NoError(t, err)
	require.NoError(t, flags.trainSite(command))
	output, err := executeSiteCommand(newSiteBudgetCommand(), site)
	require.NoError(t, err)
	require.Contains(t, output, "by renyi, which the cap limits (12 by sum); fits that remain at epsilon 1: 58")

	output, err = executeSiteCommand(newSiteConfigureCommand(), site, "--accounting=sum")
	require.NoError(t, err)
	require.Contains(t, output, "ABOVE THE CAP")
	require.ErrorIs(t, flags.trainSite(command), state.ErrOverBudget)
}

func TestFitPaysForTheUnpaidChecksOfTheLastRelease(t *testing.T) {
	site, flags, command, _ := prepareFit(t, formatPatients(3000, "50,a"))
	directory := filepath.Join(site.Directory(), "unpaid-checks")
	require.NoError(t, os.Mkdir(directory, 0o700))
	content := []byte(`{"micro_epsilon":10000000,"pico_delta":1000}`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "check.json"), content, 0o600))
	flags.epsilon = 0.1
	for range 2 {
		require.ErrorContains(t, flags.trainSite(command), "cannot pay for the 2 input checks")
	}
}

func TestMalformedRecordsOfOnePatientRefuseOnlyAFirstFit(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a")+strings.Repeat("extra,50,5,a\n", 5000))
	require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "5000 records are malformed")
	err := flags.trainSite(command)
	require.ErrorIs(t, err, training.ErrUnattributedRecords)
	require.NotContains(t, err.Error(), "5000")
	requireSpentEpsilon(t, site, 0)

	flags.mappingPath = filepath.Join(t.TempDir(), "mapping.yaml")
	require.NoError(t, os.WriteFile(flags.mappingPath, []byte("unattributed_records: drop"), 0o600))
	require.NoError(t, flags.trainSite(command))
	flags.mappingPath = ""
	require.NoError(t, flags.checkInput(command, site, trainingSchema))
	require.NoError(t, flags.trainSite(command))
}

func TestCheckAndTrainAgreeOnASecondFile(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for name, test := range map[string]struct{ name, content, expectedError string }{
		"column that one patient lacks": {"extra.csv", "mrn,y\n" + strings.Repeat("extra,a\n", 5000), ""},
		"column that many lack":         {"extra.csv", "mrn,y\n" + formatPatients(1000, "a"), "absent_field"},
		"repeated column":               {"extra.csv", "mrn,age,age,y\nextra,1,2,a\n", "both match"},
		"empty":                         {"extra.csv", "", "empty_file"},
		"underscore":                    {"_2023.csv", "mrn,age,y\n", `exclude: ["_2023.csv"]`},
	} {
		t.Run(name, func(t *testing.T) {
			site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a"))
			directory := filepath.Dir(flags.inputPatterns[0])
			require.NoError(t, os.WriteFile(filepath.Join(directory, test.name), []byte(test.content), 0o600))
			flags.inputPatterns = []string{filepath.Join(directory, "*.csv")}
			checkError, trainError := flags.checkInput(command, site, trainingSchema), flags.trainSite(command)
			if test.expectedError == "" {
				require.NoError(t, errors.Join(checkError, trainError))
				return
			}
			require.ErrorContains(t, checkError, test.expectedError)
			require.Error(t, trainError)
			requireSpentEpsilon(t, site, 0)
		})
	}
}

func TestQualityReportIsOutsideTheDirectoryOfTheNetworkedProcess(t *testing.T) {
	site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a"))
	flags.fit, flags.acceptsIssues = "generator", true
	flags.reportDirectory = filepath.Join(flags.inputPatterns[0], "reports")
	require.ErrorContains(t, flags.trainSite(command), "--report-dir")
	requireSpentEpsilon(t, site, 0)
	t.Chdir(flags.directory)
	defaultDirectory, otherDirectory := flags.directory+"-reports", t.TempDir()
	flags.directory = "."
	for directory, flag := range map[string]string{defaultDirectory: "", otherDirectory: otherDirectory} {
		flags.reportDirectory = flag
		require.NoError(t, flags.trainSite(command))
		paths, err := filepath.Glob(filepath.Join(directory, "*.html"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
	}
	paths, err := filepath.Glob("*/*.html")
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestTrainReportsArtifactsThatItSavedWithoutTheMirror(t *testing.T) {
	site, flags, _, _ := prepareFit(t, formatPatients(1000, "50,a"))
	mirrorPath := filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, site.SetMirror(mirrorPath))
	options, err := flags.planFit(site, trainingSchema)
	require.NoError(t, err)
	input, err := flags.readInput(site, trainingSchema, options)
	require.NoError(t, err)

	// The mirror resolves through the local ledger, which the charge replaces by a regular file.
	// From then on, the path of the mirror's lock is a directory, and every update fails.
	ledgerPath := filepath.Join(flags.directory, "budget.ledger")
	require.NoError(t, os.Rename(ledgerPath, mirrorPath+".target"))
	require.NoError(t, os.Remove(mirrorPath))
	require.NoError(t, os.Symlink(mirrorPath+".target", ledgerPath))
	require.NoError(t, os.Symlink(ledgerPath, mirrorPath))
	require.NoError(t, os.Mkdir(ledgerPath+".lock", 0o700))

	result, err := fitArtifacts(site, t.TempDir(), input, options)
	require.NoError(t, err)
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Len(t, artifacts, 2)
	require.Equal(t, artifacts, result.Artifacts)
	document, err := json.Marshal(result)
	require.NoError(t, err)
	require.NotContains(t, string(document), `"spent"`, "an unknown total must not read as 0")
}

func TestTrainSucceedsIfOnlyItsReportsAreNotSaved(t *testing.T) {
	site, flags, command, output := prepareFit(t, formatPatients(1000, "50,a"))
	command.SetErr(output)
	flags.acceptsIssues = true
	require.NoError(t, os.WriteFile(filepath.Join(flags.directory, "private-reports"), nil, 0o600))
	require.NoError(t, flags.trainSite(command))
	requireSpentEpsilon(t, site, 6)
	for _, expected := range []string{"Fitted generator", "Fitted reference", "noise record"} {
		require.Contains(t, output.String(), expected)
	}
}

func TestRefreshEndsAtTheNextFullMinute(t *testing.T) {
	// The simulated clock starts at a full minute.
	synctest.Test(t, func(t *testing.T) {
		site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a"))
		flags.epsilon, flags.acceptsIssues = 1, true
		startTime := time.Now()
		requireEndTime := func(expected time.Duration) {
			t.Helper()
			time.Sleep(7 * time.Second)
			require.NoError(t, flags.trainSite(command))
			require.Equal(t, expected, time.Since(startTime))
		}
		requireEndTime(7 * time.Second)

		used := protocol.Charge{Table: flags.table, Kind: protocol.ArtifactGenerator}
		require.NoError(t, site.SaveReceipts([]protocol.Charge{used}))
		requireEndTime(time.Minute)

		require.NoError(t, site.SetAnnounceAt("06:00"))
		requireEndTime(time.Minute + 7*time.Second)
	})
}

func TestFirstFitOnARevisionWaitsOnlyIfThatIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, flags, _, _ := prepareFit(t, "")
		used := protocol.Charge{Table: flags.table, Kind: protocol.ArtifactGenerator}
		require.NoError(t, site.SaveReceipts([]protocol.Charge{used}))
		var fitted state.ArtifactInfo
		fitted.ID[0], fitted.Table, fitted.Kind = 1, used.Table, used.Kind
		fitted.Revision = protocol.NewSchemaRevision(2)
		for _, isOpen := range []bool{false, true, false} {
			require.NoError(t, site.SaveRevisionOpen(fitted.Table, fitted.Revision, isOpen))
			startTime := time.Now()
			waitForReplacement(site, []state.ArtifactInfo{fitted})
			require.Equal(t, isOpen, time.Since(startTime) > 0)
		}
	})
}
