package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// RecalibrationInterval is the least time between two calibration batches of a site and table.
// They skip screening and occupy a full panel.
const RecalibrationInterval = time.Hour

var (
	tables      = newCollection[protocol.Table]("table")
	tableStates = newCollection[tableState]("table-state")
	// validators and calibrations are grouped by makeRevisionKey and keyed by site.
	validators   = newCollection[bool]("validator")
	calibrations = newCollection[calibrationRecord]("calibration")
)

// tableState is the small part of a table that releases update.
type tableState struct {
	protocol.ReleaseCounts
	// PolicyIndex is the event of the current policy, or zero if the next release must record one.
	PolicyIndex uint64
}

type calibrationRecord struct {
	// RegistrationTimeMs belongs to the site's last calibration batch, which may be pending.
	RegistrationTimeMs int64
	// Sequence is the release that the statistics come from, or zero.
	Sequence uint64
	protocol.Calibration
}

func getTableState(store kv.Reader, name string) (tableState, error) {
	state, isFound := tableStates.get(store, name)
	if !isFound {
		return state, protocol.NewError(
			protocol.CodeNotFound,
			"table %.80q is not registered; the tables are %q",
			name,
			tableStates.listKeys(store),
		)
	}
	return state, nil
}

// AddTable registers a table. The leader parses the schema and lists its checks, so that
// replicas of different releases store the same table.
type AddTable struct {
	Name, Schema                      string
	ReferenceChecks, InspectionChecks []check.Check
	MinRowCount                       int                `cbor:",omitempty"`
	MemberSet                         protocol.MemberSet `cbor:",omitzero" since:"3"`
}

func (c AddTable) apply(tx *transaction) (empty protocol.Empty, err error) {
	if existing, exists := tables.get(tx, c.Name); exists {
		return empty, c.checkRepeat(tx, &existing)
	}
	if err := c.validateTable(); err != nil {
		return empty, err
	}
	table := protocol.Table{
		Name: c.Name, Schema: c.Schema, MinRowCount: c.MinRowCount,
		ReferenceChecks: c.ReferenceChecks, InspectionChecks: c.InspectionChecks,
	}
	action := "added table " + c.Name
	if !c.MemberSet.Equal(protocol.MemberSet{}) {
		if table.MemberSet, err = completeMemberSet(tx, protocol.MemberSet{}, c.MemberSet); err != nil {
			return empty, err
		}
		action += " with " + describeMemberSet(table.MemberSet)
	}
	table.CalibrateThresholds(nil, 0)
	if err := checkTablesSize(tx, &table); err != nil {
		return empty, err
	}
	tables.set(tx, c.Name, table)
	tableStates.set(tx, c.Name, tableState{})
	tx.incrementRevision()
	tx.recordAction(protocol.Event{Table: &table}, "%s", action)
	return empty, nil
}

// checkTablesSize applies for good, because no command removes a table.
func checkTablesSize(store kv.Reader, added *protocol.Table) error {
	if !HasClusterVersion(store, protocol.ClusterVersion4) {
		return nil
	}
	size := len(codec.Marshal(added))
	for _, table := range tables.scan(store, "") {
		size += len(codec.Marshal(&table))
	}
	if size > protocol.MaxTablesSize {
		return protocol.NewError(
			protocol.CodeTooLarge,
			"with table %s, the tables' schemas and checks have %d bytes; the limit is %d",
			added.Name,
			size,
			protocol.MaxTablesSize,
		)
	}
	return nil
}

// checkRepeat refuses a command that would change the existing table.
func (c AddTable) checkRepeat(store kv.Reader, existing *protocol.Table) error {
	isRepeated := func(later protocol.TableRevision) bool { return later.Schema == c.Schema }
	if existing.Schema != c.Schema && !slices.ContainsFunc(existing.LaterRevisions, isRepeated) {
		advice := ""
		if HasClusterVersion(store, protocol.ClusterVersion5) {
			advice = ", or add to the table with 'cirrus alliance alter-table'"
		}
		return protocol.NewError(protocol.CodeConflict,
			"table %s already has another schema; give the new schema a new name%s", c.Name, advice)
	}
	requested := existing.MemberSet
	requested.ColluderCount = cmp.Or(c.MemberSet.ColluderCount, requested.ColluderCount)
	if !c.MemberSet.IsOpen() {
		requested.Members = sortNames(c.MemberSet.Members)
	}
	if !requested.Equal(existing.MemberSet) {
		return protocol.NewError(protocol.CodeConflict,
			"table %s exists with other members or another colluder count; use 'cirrus alliance set-table'", c.Name)
	}
	return nil
}

func (c AddTable) validateTable() error {
	if len(c.ReferenceChecks) == 0 {
		return protocol.NewError(
			protocol.CodeInvalid,
			"table %.80q has no reference check, so validators could not reject a batch",
			c.Name,
		)
	}
	// Calibration batches have the default size.
	if c.MinRowCount < 0 || c.MinRowCount > batch.DefaultRowCount {
		return protocol.NewError(
			protocol.CodeInvalid,
			"min_row_count is %d; expected 1 to %d",
			c.MinRowCount,
			batch.DefaultRowCount,
		)
	}
	if err := validateChecks(slices.Concat(c.ReferenceChecks, c.InspectionChecks)); err != nil {
		return err
	}
	return protocol.ValidateIdentifier("name", c.Name)
}

func (tx *transaction) addValidator(table string, revision protocol.SchemaRevision, site string) {
	roster := validators.selectGroup(makeRevisionKey(table, revision))
	if _, exists := roster.get(tx, site); !exists {
		roster.set(tx, site, true)
		tx.invalidatePolicy(table)
	}
}

// roster describes the sites that have charged a reference for one revision of a table. It is immutable.
type roster struct {
	activeSites   []string
	inactiveCount int
}

func getRoster(store kv.Reader, table string, revision protocol.SchemaRevision) roster {
	key := makeRevisionKey(table, revision)
	loadRoster := func() roster {
		membership := getMembership(store, table)
		sites := validators.selectGroup(key).listKeys(store)
		active := slices.DeleteFunc(sites, func(site string) bool { return !isActiveMember(store, membership, site) })
		return roster{active, len(sites) - len(active)}
	}
	if memory := findBlockMemory(store); memory != nil {
		return memoize(memory.rosters, key, loadRoster)
	}
	return loadRoster()
}

func listValidators(store kv.Reader, table string, revision protocol.SchemaRevision) []string {
	return getRoster(store, table, revision).activeSites
}

func (tx *transaction) invalidatePolicy(table string) {
	tableStates.update(tx, table, func(state *tableState) { state.PolicyIndex = 0 })
	for _, revision := range listRevisions(tx, table)[1:] {
		laterPolicyIndexes.delete(tx, makeRevisionKey(table, revision))
	}
}

// getPolicyEvent returns the event that holds the current policy of revision, which table has selected. An Index
// of zero means that the event is new, and savePolicyEvent must append it.
func getPolicyEvent(
	store kv.Reader, table *protocol.Table, revision protocol.SchemaRevision, state tableState,
) *protocol.Event {
	if revision != protocol.FirstRevision {
		state.PolicyIndex, _ = laterPolicyIndexes.get(store, makeRevisionKey(table.Name, revision))
	}
	toleratesFaultyValidator := HasClusterVersion(store, protocol.ClusterVersion5)
	if state.PolicyIndex != 0 {
		if event := getSharedEvent(
			store,
			state.PolicyIndex,
		); event.Policy.ToleratesFaultyValidator == toleratesFaultyValidator {
			return event
		}
	}
	return &protocol.Event{Policy: &protocol.Policy{
		Table: table.Name, Revision: revision, Validators: listValidators(store, table.Name, revision),
		ColluderCount:       getMembership(store, table.Name).ColluderCount,
		ReferenceThresholds: table.ReferenceThresholds, InspectionThresholds: table.InspectionThresholds,
		ToleratesFaultyValidator: toleratesFaultyValidator, Exemptions: table.Exemptions,
	}}
}

func (tx *transaction) savePolicyEvent(event *protocol.Event) {
	if event.Index != 0 {
		return
	}
	tx.appendEvent(event)
	if policy := event.Policy; policy.Revision == protocol.FirstRevision {
		tableStates.update(tx, policy.Table, func(state *tableState) { state.PolicyIndex = event.Index })
	} else {
		laterPolicyIndexes.set(tx, makeRevisionKey(policy.Table, policy.Revision), event.Index)
	}
}

func listCalibrations(store kv.Reader, table string, revision protocol.SchemaRevision) (sites []protocol.Calibration) {
	membership := getMembership(store, table)
	for site, calibration := range calibrations.selectGroup(makeRevisionKey(table, revision)).scan(store, "") {
		if calibration.Sequence != 0 && membership.HasMember(site) {
			sites = append(sites, calibration.Calibration)
		}
	}
	return sites
}

// saveCalibration replaces the publisher's calibration, unless a later release already has.
func (tx *transaction) saveCalibration(state *panel.State) {
	selectCalibrations(&state.Manifest).update(tx, state.Manifest.Site, func(record *calibrationRecord) {
		if state.Sequence > record.Sequence {
			calibration := state.ComputeCalibration()
			calibration.IsIgnored = record.IsIgnored
			tx.updateCalibrationSet(&state.Manifest, record, calibration)
			record.Sequence, record.Calibration = state.Sequence, calibration
		}
	})
	tx.recomputeThresholds(state.Manifest.Table)
}

func getCalibrationSet(store kv.Reader, table string, revision protocol.SchemaRevision) *protocol.CalibrationSet {
	loadSet := func() *protocol.CalibrationSet {
		return protocol.NewCalibrationSet(listCalibrations(store, table, revision))
	}
	if memory := findBlockMemory(store); memory != nil {
		return memoize(memory.calibrationSets, makeRevisionKey(table, revision), loadSet)
	}
	return loadSet()
}

// updateCalibrationSet keeps the result of getCalibrationSet current when next replaces the calibration of record.
func (tx *transaction) updateCalibrationSet(
	manifest *protocol.Manifest, record *calibrationRecord, next protocol.Calibration,
) {
	if tx.memory == nil || !getMembership(tx, manifest.Table).HasMember(manifest.Site) {
		return
	}
	if set := tx.memory.calibrationSets[makeRevisionKey(manifest.Table, manifest.Revision)]; set != nil {
		if record.Sequence != 0 {
			set.RemoveCalibration(record.Calibration)
		}
		set.AddCalibration(next)
	}
}

func (tx *transaction) setCalibrationIgnored(table, site string, isIgnored bool) {
	for _, revision := range listRevisions(tx, table) {
		records := calibrations.selectGroup(makeRevisionKey(table, revision))
		if record, exists := records.get(tx, site); exists && record.IsIgnored != isIgnored {
			record.IsIgnored = isIgnored
			records.set(tx, site, record)
			tx.recomputeThresholds(table)
		}
	}
}

func (tx *transaction) recomputeThresholds(name string) {
	old, _ := tables.getShared(tx, name)
	table := old
	calibrateTable(tx, &table)
	if table.IsCalibrated != old.IsCalibrated || !slices.Equal(table.ReferenceThresholds, old.ReferenceThresholds) ||
		!slices.Equal(table.InspectionThresholds, old.InspectionThresholds) ||
		!slices.Equal(table.Exemptions, old.Exemptions) ||
		!bytes.Equal(codec.Marshal(table.LaterRevisions), codec.Marshal(old.LaterRevisions)) {
		tables.set(tx, name, table)
		tx.invalidatePolicy(name)
		tx.incrementRevision()
	}
}
