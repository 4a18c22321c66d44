package main

import (
	"context"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
)

func TestCardGivesClassSharesAmongTheRowsThatRecordTheOutcome(t *testing.T) {
	card := &client.Card{
		Schema: schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, outcomes: [sepsis], columns: [
			{name: age, type: integer, min: 0, max: 99}, {name: sepsis, type: category, values: [n, y]}]}`),
		RowCount: 400,
		Classes:  []client.ClassCount{{Value: "n", RowCount: 78}, {Value: "y", RowCount: 22}},
	}
	var output strings.Builder
	command := new(cobra.Command)
	command.SetOut(&output)
	require.NoError(t, cli.PrintReport(command, card, func(text *cli.Text) { formatCard(text, card) }))
	require.Regexp(t, `"y" +22 +22\.0%`, output.String())
}

func TestCardStatesTheRowBound(t *testing.T) {
	card := &client.Card{Schema: schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 5,
		columns: [{name: age, type: integer, min: 0, max: 99}, {name: sepsis, type: category, values: [n, y]}]}`)}
	var output strings.Builder
	command := new(cobra.Command)
	command.SetOut(&output)
	require.NoError(t, cli.PrintReport(command, card, func(text *cli.Text) { formatCard(text, card) }))
	require.Contains(t, output.String(), "at most 5 rows")
}

func TestCardStatesTheBound(t *testing.T) {
	card := &client.Card{Schema: schema.MustParse(`{name: t, kind: table, one_row_per_patient: true,
		columns: [{name: age, type: integer, min: 0, max: 99}, {name: sepsis, type: category, values: [n, y]}]}`)}
	card.ShiftBounds = []client.ShiftBound{{ValueCount: 1, LogOdds: 0.76}}
	var output strings.Builder
	command := new(cobra.Command)
	command.SetOut(&output)
	require.NoError(t, cli.PrintReport(command, card, func(text *cli.Text) { formatCard(text, card) }))
	require.Contains(t, output.String(), "1 of a row's values on the label by at most 0.76 log odds.")
}

func TestShowOmitsOnlyTheTablesOfAnUnsupportedSchema(t *testing.T) {
	failures := map[string]error{"notes": client.ErrUnsupportedSchema}
	listTables := func(context.Context) ([]string, error) { return []string{"notes", "labs"}, nil }
	buildCard := func(_ context.Context, table string) (*client.Card, error) {
		return &client.Card{Table: table}, failures[table]
	}
	cards, err := buildSupportedCards(t.Context(), listTables, buildCard)
	require.NoError(t, err)
	require.Equal(t, []*client.Card{{Table: "labs"}}, cards)

	failures["labs"] = client.ErrUnavailable
	_, err = buildSupportedCards(t.Context(), listTables, buildCard)
	require.ErrorIs(t, err, client.ErrUnavailable)
}
