package demo

import (
	"context"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/learner"
)

func (d *demo) trainModel(ctx context.Context) error {
	d.printLine(
		"6. A researcher pins the latest version and trains a %s classifier on its consensus view.",
		d.schema.Label,
	)
	synthetic, err := d.readPool(ctx)
	if err != nil {
		return err
	}
	testColumns := make([][]byte, len(d.schema.Columns))
	for siteIndex := range siteCount {
		for index, cells := range simulator.Simulate(d.schema, testSeed, siteIndex, testPatientCount).Columns {
			testColumns[index] = append(testColumns[index], cells...)
		}
	}
	if d.Synthetic, err = d.evaluateExamples(synthetic, testColumns); err != nil {
		return err
	}
	if d.Real, err = d.evaluateExamples(d.realExamples, testColumns); err != nil {
		return err
	}
	d.printLine("   AUC on %d patients that no hospital trained on:", siteCount*testPatientCount)
	d.printLine(
		"     %.3f  trained on the %d synthetic batches of version %d",
		d.Synthetic.AUC,
		len(synthetic),
		d.Version,
	)
	d.printLine("     %.3f  trained on the raw records, which hospitals cannot share", d.Real.AUC)
	return nil
}

func (d *demo) evaluateExamples(examples []learner.Examples, testColumns [][]byte) (learner.Metrics, error) {
	model, err := learner.Train(d.schema, examples, trainingSeed)
	if err != nil {
		return learner.Metrics{}, err
	}
	return model.Evaluate(testColumns)
}

func (d *demo) readPool(ctx context.Context) (examples []learner.Examples, err error) {
	pool, err := client.Open(d.cluster.GetProfileDirectory(localcluster.ReaderName))
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	view, err := d.waitForConsensusView(ctx, pool)
	if err != nil {
		return nil, err
	}
	d.Version = view.Version.Number
	for listed, err := range view.ListBatches(ctx) {
		if err != nil {
			return nil, err
		}
		file, err := view.ReadBatch(ctx, listed, nil)
		if err != nil {
			return nil, err
		}
		rows, err := batchfile.Decode(d.schema, file)
		if err != nil {
			return nil, err
		}
		examples = append(examples, learner.Examples{Columns: rows.Columns})
	}
	return examples, nil
}

// waitForConsensusView waits because the exchange fits consensus models in the background.
func (d *demo) waitForConsensusView(ctx context.Context, pool *client.Client) (view *client.View, err error) {
	err = localcluster.WaitUntil(ctx, stepTimeout, "the consensus model", func() (bool, error) {
		if isUpToDate, err := pool.WaitForModel(ctx, d.schema.Name); !isUpToDate {
			return false, err
		}
		version, err := pool.GetLatest(ctx)
		if err == nil {
			view, err = version.OpenView(ctx, d.schema.Name, client.ViewConsensus)
		}
		if protocol.GetCode(err) == protocol.CodeNotReady {
			return false, nil
		}
		return true, err
	})
	return view, err
}
