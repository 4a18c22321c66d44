// Package training turns a site's records into its differentially private artifacts. It has no
// network code.
package training

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

// Options holds the cost of each artifact. An artifact whose cost is zero is not built.
type Options struct {
	GeneratorCost budget.Budget `json:"generator_cost"`
	ReferenceCost budget.Budget `json:"reference_cost"`
}

// ComputeTotalCost returns what Train would charge.
func (o Options) ComputeTotalCost() budget.Budget { return o.GeneratorCost.Add(o.ReferenceCost) }

func (o Options) listCosts() []budget.Budget {
	costs := []budget.Budget{o.GeneratorCost, o.ReferenceCost}
	return slices.DeleteFunc(costs, func(cost budget.Budget) bool { return cost == budget.Budget{} })
}

// HasReference reports whether site holds a reference for tableSchema, and the newest one is intact.
func HasReference(site *state.Site, tableSchema *schema.Schema) (bool, error) {
	artifacts, err := site.ListArtifacts()
	for _, artifact := range slices.Backward(artifacts) {
		isOfTable := artifact.SchemaDigest == tableSchema.Digest() ||
			(artifact.HeaderError != nil && artifact.Table == tableSchema.Name)
		if artifact.Kind == protocol.ArtifactReference && isOfTable {
			if _, err = site.LoadArtifact(artifact.ID); errors.Is(err, state.ErrArtifactCorrupt) {
				return false, nil
			}
			return err == nil, err
		}
	}
	return false, err
}

// Train charges site, then fits a generator on the training patients of data and a reference on
// the held-out ones, and returns them in that order. It does not modify data. The error matches
// state.ErrOverBudget if the total cost is above the local cap; nothing is then charged.
//
// The two costs add up although the parts are disjoint, so the guarantee does not depend on
// patient IDs staying the same from one extract to the next.
func Train(site *state.Site, data *dataset.Dataset, options Options) ([]state.ArtifactInfo, error) {
	if err := importLegacyAttempts(site); err != nil {
		return nil, err
	}
	isHeldOut := findHeldOutRows(data, site.SplitKey())
	var fits []state.Fit
	var accountants []*dp.Accountant
	var counts noisyCounts
	var paidChecks state.InputChecks
	for _, fit := range []state.Fit{
		{Kind: protocol.ArtifactGenerator, Cost: options.GeneratorCost},
		{Kind: protocol.ArtifactReference, Cost: options.ReferenceCost},
	} {
		if fit.Cost == (budget.Budget{}) {
			continue
		}
		index := len(fits)
		accountant, err := dp.NewAccountant(fit.Cost)
		if err != nil {
			return nil, fmt.Errorf("invalid %s cost: %w", fit.Kind, err)
		}
		fit.BuildModel = func() ([]byte, error) { return fitModel(fit.Kind, data, isHeldOut, accountant) }
		if index == 0 {
			// A concurrent draw from before the charge may have relied on the part of the cap that this fit takes.
			fit.Prepare = func(status state.BudgetStatus) (err error) {
				paidChecks = status.InputChecks
				accountants[0], err = dp.NewGatedAccountant(fit.Cost, paidChecks.CountUnpaid())
				return err
			}
			fit.BuildModel = func() ([]byte, error) {
				counts = releaseCounts(data, accountants[0])
				return fitModel(fit.Kind, data, isHeldOut, accountants[0].Split("model", 1-countShare))
			}
		}
		fits = append(fits, fit)
		accountants = append(accountants, accountant)
	}
	artifacts, err := site.CreateArtifacts(data.Schema, fits...)
	if len(artifacts) > 0 {
		_ = site.MarkInputChecksPaid(paidChecks) // A failure only makes the next fit pay again.
		err = cmp.Or(err, saveCounts(site, data.Schema.Name, counts))
	}
	for index := 0; err == nil && index < len(artifacts); index++ {
		err = saveNoiseRecords(site, artifacts[index], accountants[index])
	}
	return artifacts, err
}

func fitModel(
	artifactKind protocol.ArtifactKind, data *dataset.Dataset, isHeldOut []bool, accountant *dp.Accountant,
) (_ []byte, err error) {
	var model interface{ Marshal() []byte }
	if artifactKind == protocol.ArtifactReference {
		model, err = kind.FitReference(data.CopyRows(isHeldOut), accountant)
	} else {
		isTraining := make([]bool, len(isHeldOut))
		for row := range isTraining {
			isTraining[row] = !isHeldOut[row]
		}
		model, err = kind.FitGenerator(data.CopyRows(isTraining), accountant)
	}
	if err != nil {
		return nil, err
	}
	return model.Marshal(), nil
}
