package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

func TestOnlyNewScanTablesAreCompact(t *testing.T) {
	const document = `{name: scans, kind: scan, one_row_per_patient: true, label: y,
		columns: [{name: x, type: image, height: 28, width: 28}, {name: y, type: category, values: [a, b]}]`
	unnamed := schema.MustParse(document + "}")
	raw := schema.MustParse(document + ", encoding: raw}")

	current := ledgertest.NewLedger(1, false)
	resolved, err := resolveEncoding(current, raw)
	require.NoError(t, err)
	require.Equal(t, unnamed.Digest(), resolved.Digest())
	resolved, err = resolveEncoding(current, unnamed)
	require.NoError(t, err)
	require.True(t, resolved.HasCompactImages())
	ledgertest.MustExecute(current, ledgertest.Operator, ledger.AddTable{
		Name: "scans", Schema: unnamed.Document(),
		ReferenceChecks: kind.ListReferenceChecks(unnamed), InspectionChecks: kind.ListInspectionChecks(unnamed),
	})
	resolved, err = resolveEncoding(current, unnamed)
	require.NoError(t, err)
	require.Equal(t, unnamed.Document(), resolved.Document(), "an existing table stays raw")
}

func TestScanSchemaWithoutRoomForItsEncodingIsRefused(t *testing.T) {
	parseSchema := func(paddingSize int) *schema.Schema {
		return schema.MustParse(fmt.Sprintf(`{name: scans, kind: scan, one_row_per_patient: true, label: y,
			columns: [{name: x, type: image, height: 28, width: 28}, {name: y, type: category, values: [a, %s]}]}`,
			strings.Repeat("d", paddingSize)))
	}
	emptySize := len(parseSchema(1).Document()) - 1
	_, err := resolveEncoding(ledgertest.NewLedger(1, false), parseSchema(1<<20-emptySize-5))
	require.Equal(t, protocol.CodeInvalid, protocol.GetCode(err))
}

func TestTablesCannotOutgrowTheDirectory(t *testing.T) {
	const maxResponseSize = 64 << 20
	l := ledgertest.NewLedger(1, false)
	command := ledger.AddTable{
		Schema: strings.Repeat(" ", 1<<20), ReferenceChecks: ledger.GetDirectory(l).Tables[0].ReferenceChecks,
	}
	var err error
	for index := 0; index < 70 && err == nil; index++ {
		command.Name = fmt.Sprint("table-", index)
		_, err = ledgertest.Execute(l, ledgertest.Operator, command)
	}
	require.Less(t, len(codec.Marshal(ledger.GetDirectory(l))), maxResponseSize)
	require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(err))
}
