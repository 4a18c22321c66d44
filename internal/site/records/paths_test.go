package records

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/yamlfile"
)

// writeTree creates entries in a new working directory: a link for NAME>TARGET, and otherwise a Parquet file.
func writeTree(t *testing.T, entries string) {
	t.Chdir(t.TempDir())
	content := []byte(encodeParquet(t, typedRows...))
	for entry := range strings.FieldsSeq(entries) {
		path, target, isLink := strings.Cut(entry, ">")
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		if isLink {
			require.NoError(t, os.Symlink(target, path))
		} else {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

// requireListing takes the paths, or "error: " and a part of the error.
func requireListing(t *testing.T, expected, mappingText, patterns string) {
	t.Helper()
	mapping, err := yamlfile.Decode[Mapping]([]byte(mappingText))
	require.NoError(t, err)
	paths, err := mapping.ListFiles(strings.Fields(patterns))
	if text, isError := strings.CutPrefix(expected, "error: "); isError {
		require.ErrorContains(t, err, text)
		return
	}
	require.NoError(t, err)
	require.Equal(t, expected, strings.Join(paths, " "))
}

func TestPatternsAndDirectoriesListTheirFiles(t *testing.T) {
	const markers = "t/_SUCCESS t/.0.parquet.crc t/_temporary/0.parquet t/_tmp.x=1/0.parquet t/.trash/0.parquet t/_metadata " +
		"t/_committed_1 t/_orc_acid_version t/~$labs.parquet t/lost+found>missing t/.lock>missing "
	for name, test := range map[string]struct{ entries, patterns, expected string }{
		"markers":            {markers + "t/x=1/0.parquet t/1.PARQUET.snappy", "t", "t/1.PARQUET.snappy t/x=1/0.parquet"},
		"markers of *":       {markers + "t/x=1/0.parquet", "t/*", "t/x=1/0.parquet"},
		"markers of */*":     {markers + "t/x=1/0.parquet t/README t/logs/a.txt", "./t/*/*.parquet", "t/x=1/0.parquet"},
		"literal element":    {"t/a/0.parquet t/b/1.parquet t/README", "*/*/0.parquet", "t/a/0.parquet"},
		"parts of Hive":      {"t/_SUCCESS t/000000_0 t/000000_0_copy_1.gz", "t/*", "t/000000_0 t/000000_0_copy_1.gz"},
		"spelled underscore": {"t/_k=1/0.parquet t/_k=/0.parquet t/id=7.png t/QUJDRA==/1.png", "t/_k=*", "t/_k=/0.parquet t/_k=1/0.parquet"},
		"named underscore":   {"t/_2023/0.parquet", "t/_2023", "t/_2023/0.parquet"},
		"links":              {"t/a/0.parquet disk/1.parquet t/b>../disk t/0>a t/a/loop>..", "t", "t/a/0.parquet t/b/1.parquet"},
		"brackets":           {"a[1].csv a1.csv", "a[1].csv", "a[1].csv"},
		"literal asterisks":  {"t/**/0.parquet", "t/**", "t/**/0.parquet"},
		"escaped asterisks":  {"t/**/0.parquet", "t/[*][*]/*.parquet", "t/**/0.parquet"},
		"recursive pattern":  {"t/2023/0.parquet", "t/**/*.parquet", "error: one pattern for each depth"},
		"same file":          {"a1.csv", "a1.csv ./a?.csv", "error: are the same file"},
		"no match":           {"a1.csv", "a1.csv c*.csv", "error: c*.csv: no such file"},
		"only markers":       {"t/_SUCCESS", "t", "error: names no file"},
	} {
		t.Run(name, func(t *testing.T) {
			writeTree(t, test.entries)
			requireListing(t, test.expected, "", test.patterns)
		})
	}
}

// No content and no sibling can tell a damaged part from a patient's file, or a copy from a part.
func TestEveryOtherEntryIsRefusedUntilItIsExcluded(t *testing.T) {
	for pattern, entries := range map[string]string{
		"t": "000001_0 part-00000-c000 2023/0 0.parquet.bak 0.parquet_old a_copy 8e4c_data.0.parq year=2019/data.orc order7 " +
			"2023.csv masks/7.raw images/7.png 2023.ndjson _2023/0.parquet _labels.parquet _status=withdrawn/0.parquet " +
			"_year=2023/0.parquet _withdrawn_QUJDRQ==/0.parquet _2023>unmounted 2023>unmounted year=2024/month=1>unmounted " +
			"1.parquet>unmounted images/patient_id=7>deleted IM000007>deleted",
		"t/*/*.parquet": "2023>unmounted 7.txt>deleted _2023/0.parquet x=1/_x3Qa.parquet x=1/1.parquet>unmounted",
	} {
		for entry := range strings.FieldsSeq(entries) {
			t.Run(pattern+" "+entry, func(t *testing.T) {
				writeTree(t, "t/x=1/0.parquet t/"+entry)
				_, err := Mapping{}.ListFiles([]string{pattern})
				require.Error(t, err)
				_, advice, hasAdvice := strings.Cut(err.Error(), "add to the mapping: ")
				require.True(t, hasAdvice, err)
				requireListing(t, "t/x=1/0.parquet", advice, pattern)
			})
		}
	}
	writeTree(t, "t/0.parquet t/a/images/7.png t/b/images/0.parquet t/7.png")
	requireListing(t, "t/0.parquet t/b/images/0.parquet", "exclude: [a/images/, '*.png']", "t")
	writeTree(t, "t/0.parquet t/README t/notes.md t/_manifest.json t/a/query.sql t/labels.csv")
	requireListing(t, "t/0.parquet", "joins: [{file: t/labels.csv, key: id}]", "t")
}

func TestListedFileMustOpen(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	for name, damaged := range map[string]string{
		"empty": "", "overwritten": "blocks of another file", "zeros": string(make([]byte, len(content))),
		"zeroed header": string(make([]byte, 16)) + content[16:], "ORC": "ORC stripes and footer ORC\x17",
	} {
		for _, extension := range []string{"", ".parquet"} {
			writeFiles(t, map[string]string{"t/000000_0": content, "t/000001_0" + extension: damaged})
			if _, report, err := readPatterns(t, labSchema, "", "t/*"); err == nil {
				require.Equal(t, 1, report.UnattributedRecordCount, name)
			} else {
				require.ErrorContains(t, err, "t/000001_0", name)
			}
		}
	}
	writeFiles(t, map[string]string{"a.csv": labHeader, "b.ndjson": ""})
	_, _, err := readPatterns(t, labSchema, "", "*")
	require.ErrorContains(t, err, "is FHIR")
}

func TestFilesOfLakehouseTablesAreRefused(t *testing.T) {
	const uuid, delta = "409702ba-4735-4645-8f14-09537cc0b2c8", "t/_delta_log/0.json "
	const part, iceberg = "t/data/0.parquet ", "the Iceberg table"
	for name, test := range map[string]struct{ entries, workingDirectory, pattern, expectedError string }{
		"Delta":                {part + delta, "", "t", "the Delta table"},
		"Hudi":                 {part + "t/.hoodie/hoodie.properties", "", "t", "the Hudi table"},
		"Paimon":               {part + "t/snapshot/snapshot-12", "", "t/data", "the Paimon table"},
		"Iceberg":              {part + "t/metadata/v1.metadata.json", "", "t", iceberg},
		"compressed metadata":  {part + "t/metadata/v2.gz.metadata.json", "", "t/data", iceberg},
		"numbered metadata":    {part + "t/metadata/00001-" + uuid + ".metadata.json.gz", "", "t/data", iceberg},
		"metadata, manifest":   {part + "t/metadata/" + uuid + ".metadata.json t/metadata/snap-1.avro", "", "t/data", iceberg},
		"broken link to a log": {part + "t/_delta_log>unmounted", "", "t", "the Delta table"},
		"link into a table":    {part + delta + "link>t/data", "", "link/*.parquet", "the Delta table"},
		"linked partition":     {delta + "volume/0.parquet t/year=2024>../volume", "", "t", "the Delta table"},
		"linked part":          {delta + "blob t/0.parquet>../blob", "", "t", "the Delta table"},
		"two links":            {delta + "volume/0.parquet t/year=2024>../volume latest>t/year=2024", "", "latest", "the Delta table"},
		"inside a link":        {delta + "volume/0.parquet t/year=2024>../volume", "t/year=2024", ".", "the Delta table"},
		"parent of a link":     {"disk/" + part + "disk/" + delta + "disk/day/notes current>disk/day", "current", "../t/data/*", "the Delta table"},
		"plain beside a link":  {"disk/" + part + "disk/day/notes current>disk/day", "current", "../t", ""},
		"plain beside a table": {part + "table/_delta_log/0.json", "table", "../t", ""},
		"similar names": {
			part + "t/.hoodie t/metadata/labs.metadata.jsonl t/metadata/P7.metadata.json.gz t/snapshot/snapshot-P7.png " +
				"snapshot/snapshot-2026/notes", "", "t/data", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			writeTree(t, test.entries)
			root, err := os.Getwd()
			require.NoError(t, err)
			t.Chdir(filepath.Join(root, test.workingDirectory)) // Like a shell, this sets $PWD to a link.
			if _, _, err = readPatterns(t, labSchema, "", test.pattern); test.expectedError == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, test.expectedError)
			// A patient's file may have the name of an Iceberg or Paimon log, but not that of the others.
			_, _, err = readPatterns(t, labSchema, "{plain_parquet: true, exclude: [metadata, snapshot]}", test.pattern)
			require.Equal(t, test.expectedError == iceberg || name == "Paimon", err == nil, err)
		})
	}
}
