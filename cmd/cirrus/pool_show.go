package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

func newPoolShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show",
		Short:   "Print a version's card: schema, sites, rows, epsilon, class balance and recalls",
		Example: "  cirrus pool show --profile reader --table labs --version 120",
	}
	tables := command.Flags().StringSlice("table", nil, "tables to describe (default: all)")
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, pool *client.Client, version *client.Version) (err error) {
		var cards []*client.Card
		if len(*tables) > 0 {
			cards, err = version.BuildCards(command.Context(), *tables)
		} else if command.Flags().Changed("version") {
			cards, err = buildSupportedCards(command.Context(), version.ListTables, version.BuildCard)
		} else {
			cards, err = buildSupportedCards(command.Context(), pool.ListTables, version.BuildCard)
		}
		if err != nil {
			return err
		}
		return cli.PrintReport(command, cards, func(text *cli.Text) {
			text.AddLine("Version %d, cited as %s", version.Number, version.GetCitation())
			for _, card := range cards {
				formatCard(text, card)
			}
		})
	})
	return command
}

// buildSupportedCards warns of each table that only a later release can read.
func buildSupportedCards(
	ctx context.Context,
	listTables func(context.Context) ([]string, error),
	buildCard func(context.Context, string) (*client.Card, error),
) ([]*client.Card, error) {
	tables, err := listTables(ctx)
	if err != nil {
		return nil, err
	}
	cards := []*client.Card{}
	for _, table := range tables {
		switch card, err := buildCard(ctx, table); {
		case errors.Is(err, client.ErrUnsupportedSchema):
			slog.Warn("a table is omitted", "error", err)
		case err != nil:
			return nil, err
		default:
			cards = append(cards, card)
		}
	}
	return cards, nil
}

func formatCard(text *cli.Text, card *client.Card) {
	text.AddLine("\nTable %s: %d rows in %d batches (%.1f MB) from %d sites",
		card.Table, card.RowCount, card.BatchCount, float64(card.ByteCount)/1e6, len(card.Sites))
	if card.HasConsensusView {
		text.AddLine("Its consensus model is fitted to %d sites, of which %d may collude.",
			card.ConsensusSiteCount, card.ColluderCount)
	} else {
		text.AddLine("This version has no consensus view of the table, because %s.", card.ConsensusRefusal)
	}
	if card.Revision > 1 {
		text.AddLine("The published view has revision %d of the schema, whose columns are below.", card.Revision)
	}
	if card.HasConsensusView && card.ConsensusRevision < card.Revision {
		text.AddLine(
			"The consensus view has revision %d, until more sites publish a later one.",
			card.ConsensusRevision,
		)
	}
	for _, bound := range card.ShiftBounds {
		text.AddLine("  They can shift the effect of %d of a row's values on the label by at most %.2f log odds.",
			bound.ValueCount, bound.LogOdds)
	}
	if card.ColluderClaim != "" {
		text.AddLine("  The model is safe only if this holds: %s.", card.ColluderClaim)
	}
	if membership := card.CurrentMembership; membership != nil {
		text.AddLine("Today its members are %s, at a colluder count of %d.",
			strings.Join(membership.Members, ", "), membership.ColluderCount)
		if claim := membership.DescribeClaim(); claim != "" && claim != card.ColluderClaim {
			text.AddLine("  Today %s.", claim)
		}
	}
	if bound := card.Schema.MaxRowsPerPatient; bound > 0 && card.Schema.Course() == nil {
		text.AddLine("Each patient weighs at most %d rows (max_rows_per_patient), so rates understate what is "+
			"common in patients with more.", bound)
	}
	text.AddLine("\nCOLUMN\tTYPE\tVALUES")
	for _, column := range card.Schema.Columns {
		switch {
		case column.Type == schema.TypeCourseID:
			text.AddLine("%s\t%s\tsynthetic", column.Name, column.Type)
		case column.IsNumeric():
			text.AddLine("%s\t%s\t%g to %g %s", column.Name, column.Type, column.Min, column.Max, column.Unit)
		case column.Type == schema.TypeImage:
			text.AddLine("%s\t%s\t%dx%d", column.Name, column.Type, column.Height, column.Width)
		default:
			text.AddLine("%s\t%s\t%q", column.Name, column.Type, column.Values)
		}
	}
	formatColumnShifts(text, card.ColumnShifts)
	if len(card.Schema.OutcomeNames) > 0 {
		text.AddLine("\nOutcomes: %q", card.Schema.OutcomeNames)
	}
	if card.Schema.Label != "" {
		text.AddLine("\nCLASS\tPUBLISHED ROWS\tSHARE")
	} else if len(card.Classes) > 0 {
		text.AddLine("\nCLASS OF %s\tPUBLISHED ROWS\tSHARE", card.Schema.Columns[card.Schema.LabelIndex()].Name)
	}
	// The batches of a revision before the outcome's have no class.
	var labeledRowCount int64
	for _, class := range card.Classes {
		labeledRowCount += class.RowCount
	}
	for _, class := range card.Classes {
		text.AddLine(
			"%q\t%d\t%.1f%%",
			class.Value,
			class.RowCount,
			100*float64(class.RowCount)/float64(max(1, labeledRowCount)),
		)
	}
	if len(card.ConsensusClasses) > 0 {
		text.AddLine("\nCLASS\tHOLDERS\tSHARE OF THE CONSENSUS VIEW")
	}
	for _, class := range card.ConsensusClasses {
		share := fmt.Sprintf("%.1f%%", 100*class.Share)
		if class.IsWithheld {
			share = fmt.Sprintf("withheld below %d holders", protocol.GetMinHolderCount(card.ColluderCount))
		}
		text.AddLine("%q\t%d\t%s", class.Value, class.HolderCount, share)
	}
	text.AddLine("\nSITE\tBATCHES\tROWS\tGENERATORS\tEPSILON\tDELTA")
	for _, site := range card.Sites {
		text.AddLine(
			"%s\t%d\t%d\t%d\t%g\t%g",
			site.Site,
			site.BatchCount,
			site.RowCount,
			site.GeneratorCount,
			site.Epsilon,
			site.Delta,
		)
	}
	text.AddLine("\nRecalled batches: %d", card.RecalledBatchCount)
	for _, recall := range card.Recalls {
		text.AddLine("  from version %d, site %s: %q", recall.Index+1, recall.Site, recall.Reason)
	}
}

func formatColumnShifts(text *cli.Text, columns []client.ColumnShift) {
	if len(columns) == 0 {
		return
	}
	text.AddLine("\nA search shifted the effects on the other columns by these log odds. It proves no limit.")
	header := "COLUMN"
	for _, shift := range columns[0].Shifts {
		header += fmt.Sprintf("\tOF %d", shift.ValueCount)
	}
	text.AddLine("%s VALUES", header)
	for _, column := range columns {
		line := column.Column
		for _, shift := range column.Shifts {
			line += fmt.Sprintf("\t%.2f", shift.LogOdds)
		}
		text.AddLine("%s", line)
	}
}
