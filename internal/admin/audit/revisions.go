package audit

import (
	"fmt"

	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

func newRevisionState() *revisionState {
	return &revisionState{Validators: map[string]bool{}, Calibrations: map[string]calibration{}}
}

func (v *verifier) findRevision(name string, revision protocol.SchemaRevision) (*tableState, *revisionState, error) {
	table, err := v.findTable(name)
	if err != nil {
		return nil, nil, err
	}
	if table.Revisions[revision] == nil {
		return nil, nil, fmt.Errorf("table %q has no revision %d", name, revision)
	}
	return table, table.Revisions[revision], nil
}

// updateOpenRevisions follows each event that can open or close a later revision, because whether one is open depends
// on its earlier states. Thresholds do not, so checkPolicy computes them on demand.
func (v *verifier) updateOpenRevisions(table *tableState) {
	if len(table.LaterRevisions) > 0 {
		v.calibrateTable(table)
	}
}

// alterTable checks that a revision is the next one, and only adds to the preceding one.
func (v *verifier) alterTable(alteration *protocol.Alteration) error {
	table, err := v.findTable(alteration.Table)
	if err != nil {
		return err
	}
	if expected := len(table.Revisions) + 1; alteration.Revision != expected {
		return fmt.Errorf("table %q is altered to revision %d; expected %d", table.Name, alteration.Revision, expected)
	}
	newest, _ := table.SelectRevision(protocol.NewSchemaRevision(len(table.Revisions))) // The table lists it.
	if err := checkAlteration(newest.Schema, alteration.Schema); err != nil {
		return fmt.Errorf("revision %d of table %q is invalid: %w", alteration.Revision, table.Name, err)
	}
	table.LaterRevisions = append(table.LaterRevisions, protocol.TableRevision{Schema: alteration.Schema})
	table.Revisions[protocol.NewSchemaRevision(alteration.Revision)] = newRevisionState()
	return nil
}

func checkAlteration(previousDocument, nextDocument string) error {
	previous, err := kind.ParseSchema([]byte(previousDocument))
	if err != nil {
		return err
	}
	next, err := kind.ParseSchema([]byte(nextDocument))
	if err == nil {
		_, err = previous.ListAdditions(next)
	}
	return err
}

// checkModelRevision checks that enough sites have an accepted batch of the model's revision, or of a later one.
func (v *verifier) checkModelRevision(model *protocol.Entry) error {
	if _, _, err := v.findRevision(
		model.Table,
		model.Revision,
	); err != nil ||
		model.Revision == protocol.FirstRevision {
		return err
	}
	var held []protocol.SchemaRevision
	for _, site := range v.Sites {
		highest := protocol.FirstRevision
		for _, artifact := range site.Artifacts {
			if artifact.Table == model.Table && artifact.AcceptedCount > 0 {
				highest = max(highest, artifact.Revision)
			}
		}
		held = append(held, highest)
	}
	if model.Revision > protocol.SelectViewRevision(held, model.ColluderCount) {
		return fmt.Errorf("a model has %s, which too few publishers hold", model.Revision.DescribeTable(model.Table))
	}
	return nil
}
