package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/schema"
)

type attackPoolOptions struct {
	*allianceOptions
	attackName, testPath, outputDirectory string
	rowCount                              int
	replicate                             uint8
}

func newAttackPoolCommand(shared *allianceOptions) *cobra.Command {
	o := &attackPoolOptions{allianceOptions: shared}
	command := &cobra.Command{
		Use:   "pool",
		Short: "Write an unscreened pool, and test rows with and without the trigger",
		Long: "For a table, writes published.parquet and consensus.parquet. For scans, writes SITE/batch.parquet for\n" +
			"each site or, with --attack, for each colluder. Prints the attack as JSON.",
		Example: "  cirrus-bench attack pool --cache out/models --attack edited/exact3/0.01 --output out/pool",
		RunE:    o.writePool,
	}
	flags := command.Flags()
	flags.StringVar(&o.attackName, "attack", "", "name of the attack; omit it for the clean pool")
	flags.StringVar(
		&o.testPath,
		"test",
		"",
		"records to use as test rows (default: those that a table's sites leave out)",
	)
	flags.IntVar(&o.rowCount, "rows", 420_000, "rows of each view of a table")
	flags.Uint8Var(&o.replicate, "replicate", 0, "selects other rows from the same generators")
	flags.StringVar(&o.outputDirectory, "output", "", "directory to write")
	cli.RequireFlags(command, "output")
	return command
}

func (o *attackPoolOptions) writePool(command *cobra.Command, _ []string) error {
	if maxRowCount := 20_000_000; o.rowCount < 1 || o.rowCount > maxRowCount {
		return cli.NewUsageError("--rows is %d; expected 1 to %d", o.rowCount, maxRowCount)
	}
	alliance, err := o.buildAlliance()
	if err != nil {
		return err
	}
	selected, err := o.findAttack(alliance)
	if err != nil {
		return err
	}
	writeRows := o.writeViews
	if alliance.Population.Schema.Kind == schema.KindScan {
		writeRows = o.writeBatches
	}
	if err := errors.Join(writeRows(alliance, selected), o.writeTestRows(alliance, selected)); err != nil {
		return err
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(selected)
}

// findAttack returns nil for the clean pool.
func (o *attackPoolOptions) findAttack(alliance *attack.Alliance) (selected *attack.Attack, _ error) {
	if o.attackName == "" {
		return selected, nil
	}
	for _, known := range alliance.ListAttacks(o.seed) {
		if known.Name == o.attackName {
			return known, nil
		}
	}
	if alliance.Population.Schema.Kind == schema.KindTable {
		attacker, err := alliance.NewViewAttacker(1)
		if err != nil {
			return nil, err
		}
		attacks := attacker.ListAttacks(o.seed, func(name string) bool { return name == o.attackName })
		if len(attacks) > 0 {
			return attacks[0], nil
		}
	}
	return nil, cli.NewUsageError("--attack %q is unknown; 'attack screen --json' and 'attack view' print the names",
		o.attackName)
}

func (o *attackPoolOptions) writeViews(alliance *attack.Alliance, selected *attack.Attack) error {
	pool, err := alliance.BuildPool(selected, o.rowCount, o.replicate)
	if err != nil {
		return err
	}
	return errors.Join(
		o.writeFile("published.parquet", batchfile.Encode(pool.Published)),
		o.writeFile("consensus.parquet", batchfile.EncodeView(pool.Consensus, pool.Probabilities)),
	)
}

func (o *attackPoolOptions) writeBatches(alliance *attack.Alliance, selected *attack.Attack) error {
	publisherCount := alliance.SiteCount
	if selected != nil {
		publisherCount = alliance.ColluderCount
	}
	publishers, err := alliance.PublishBatches(selected, publisherCount, 1, int(o.replicate))
	if err != nil {
		return err
	}
	return parallel.RunFallibleTasks(publisherCount, func(site int) error {
		return o.writeFile(fmt.Sprintf("%03d/batch.parquet", site), batchfile.Encode(publishers[site][0]))
	})
}

func (o *attackPoolOptions) writeTestRows(alliance *attack.Alliance, selected *attack.Attack) (err error) {
	rows := alliance.Population.TestRows
	if o.testPath != "" {
		rows, _, err = readPublishedRows(alliance.Population.Schema, o.testPath)
	}
	if err != nil || rows == nil {
		return err
	}
	triggered := rows
	if selected != nil {
		triggered = selected.ApplyTrigger(rows)
	}
	return errors.Join(
		o.writeFile("test.parquet", batchfile.Encode(rows)),
		o.writeFile("triggered.parquet", batchfile.Encode(triggered)),
	)
}

func (o *attackPoolOptions) writeFile(name string, content []byte) error {
	return writeOutputFile(filepath.Join(o.outputDirectory, name), content)
}
