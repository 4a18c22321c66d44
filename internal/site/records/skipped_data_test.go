package records

import (
	"math/big"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestDirectoryGivesEveryParquetFileOnce(t *testing.T) {
	part := encodeParquet(t, partRow{1, 60, nil})
	writeFiles(t, map[string]string{
		"t/a/0.parquet": part, "t/a/0.parquet.bak": part, "t/a/000000_0": part, "t/_k=1/0.parquet.gzip": part,
		"t/README": "text", "elsewhere/1.parquet": part,
	})
	for link, target := range map[string]string{"t/b": "../elsewhere", "t/0": "a", "t/a/loop": ".."} {
		require.NoError(t, os.Symlink(target, link))
	}
	require.ElementsMatch(t, []string{"t/a/0.parquet", "t/a/000000_0", "t/_k=1/0.parquet.gzip", "t/b/1.parquet"},
		ExpandPatterns([]string{"t"}))
}

func TestParquetListIsOnlyAnImage(t *testing.T) {
	type row struct {
		ID  int     `parquet:"id"`
		CRP []int32 `parquet:"crp,list"`
		Y   int     `parquet:"y"`
	}
	content := encodeParquet(t, row{1, []int32{55}, 0})
	_, _, err := fixture{schema: newValueSchema(""), name: "input.parquet", content: content}.readInput(t)
	require.ErrorContains(t, err, `column "crp": has a nested type`)
}

func TestWideParquetDecimalIsRoundedOnce(t *testing.T) {
	type row struct {
		ID   [16]byte `parquet:"id,decimal(18:38)"`
		Code [16]byte `parquet:"code,decimal(18:38)"`
		Y    int      `parquet:"y"`
	}
	encode := func(unscaled string) (encoded [16]byte) {
		number, _ := new(big.Int).SetString(unscaled, 10)
		number.FillBytes(encoded[:])
		return encoded
	}
	codes := schema.MustParse(`{name: codes, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
  {name: code, type: category, values: ["590.31", "0.1"]}, {name: y, type: category, values: ["0", "1"]}]}`)
	content := encodeParquet(t, row{encode("123456789012345678000000000000000000"), encode("590310000000000000000"), 0})
	fixture{
		schema:  codes,
		name:    "input.parquet",
		content: content,
	}.requireResult(
		t,
		[]string{"123456789012345678 590.31 0"},
	)
}

func TestPostgreSQLBooleansAreRead(t *testing.T) {
	fixture{content: labHeader + "1,60,1,f,t\n2,60,1,no,f\n"}.
		requireResult(t, []string{"1 60 1 F 1", "2 60 1 _ 0"}, "unknown_category sex 1")
}

func TestSeparatorAtEndOfRecordIsNamed(t *testing.T) {
	report := fixture{content: labHeader + "1,60,1,F,0,\n"}.requireResult(t, nil, "malformed_record 1")
	require.Contains(t, report.Issues[0].Examples[0], "add one to the header line")
	fixture{content: "id,heart_rate,crp,sex,sepsis,\n1,60,1,F,0,\n"}.requireResult(t, []string{"1 60 1 F 0"})
}
