package ledgertest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	poisonPrefix = "poison-"
	// generatorVariantCount generators of extraGeneratorCost each do not fit under SiteCap.
	generatorVariantCount = 4
)

var extraGeneratorCost = budget.Budget{MicroEpsilon: 3_000_000, PicoDelta: 1_000}

// Workload generates a seeded stream of commands: charges up to and past the caps, honest and
// poisoned releases, retries, conflicts, scores with silent validators, and sanctions. The first
// sites collude: they always answer, pass poison and fail everything else.
//
// The commands may be lost, repeated, reordered, or derived from a stale store.
type Workload struct {
	random    *rand.Rand
	initial   *Ledger
	directory *protocol.Directory
	siteCount int
	timeMs    int64
	history   []func() []byte
	// lineage is the value of LineageKey in the current store.
	lineage string
	// takesBlocks says whether the current store has blocks. They have their own random source.
	takesBlocks         bool
	takesContentDigests bool
	blockRandom         *rand.Rand
	entries             []func() ledger.BlockEntry
	// These are set by EnableSealing.
	tiles      Tiles
	sealRandom *rand.Rand

	// scoredContents holds the content digest that each drawn score's signature would cover.
	scoredContents map[scoreKey]digest.Digest

	// The invariants compare each store with what any earlier store showed.
	seenEntries  []string
	seenReleases []protocol.Release
}

// scoreKey identifies a score by its random statistic.
type scoreKey struct {
	sequence  uint64
	statistic float64
}

func newCalibratedLedger(version protocol.ClusterVersion, siteCount int, isSigned bool) *Ledger {
	initial := NewLedgerAtVersion(version, siteCount, isSigned)
	initial.CalibrateTable()
	return initial
}

const smallSiteCount = 7

// smallLedgers maps a cluster version to a function that returns its *Ledger.
var smallLedgers sync.Map

// NewWorkload returns a cheap workload for simulations: few sites and no signatures.
func NewWorkload(seed uint64) *Workload {
	return NewWorkloadAtVersion(seed, protocol.LatestClusterVersion)
}

// NewWorkloadAtVersion is NewWorkload for an alliance that starts at the given cluster version.
func NewWorkloadAtVersion(seed uint64, version protocol.ClusterVersion) *Workload {
	getLedger, _ := smallLedgers.LoadOrStore(version, sync.OnceValue(func() *Ledger {
		return newCalibratedLedger(version, smallSiteCount, false)
	}))
	return newWorkload(seed, getLedger.(func() *Ledger)(), smallSiteCount)
}

func newWorkload(seed uint64, initial *Ledger, siteCount int) *Workload {
	return &Workload{
		random: rand.New(rand.NewPCG(seed, 0)), blockRandom: rand.New(rand.NewPCG(seed, 1)),
		initial: initial, directory: ledger.GetDirectory(initial), siteCount: siteCount,
		scoredContents: map[scoreKey]digest.Digest{},
	}
}

// NewSignedWorkload returns a workload with real signatures.
func NewSignedWorkload(seed uint64, siteCount int) *Workload {
	return newWorkload(seed, newCalibratedLedger(protocol.LatestClusterVersion, siteCount, true), siteCount)
}

// Initialize writes an alliance that is ready for releases to an empty store.
func (w *Workload) Initialize(store kv.ReadWriter) {
	for key, value := range w.initial.Scan(nil, []byte{0xff}) {
		store.Set(key, value)
	}
}

// Apply executes a command of this workload, and returns a *ledger.Result.
func (w *Workload) Apply(store kv.ReadWriter, command []byte) any {
	return w.initial.Apply(store, command)
}

func (w *Workload) drawCommand(store kv.Reader) []byte {
	w.timeMs += w.random.Int64N(60_000)
	w.takesBlocks = ledger.HasClusterVersion(store, protocol.ClusterVersion2)
	w.takesContentDigests = ledger.HasClusterVersion(store, protocol.ClusterVersion3)
	var encode func() []byte
	switch percentile := w.random.IntN(100); {
	case percentile < 15 && len(w.history) > 0:
		return w.history[w.random.IntN(len(w.history))]()
	case percentile < 25:
		encode = w.drawCharge()
	case percentile < 30:
		encode = w.drawOperatorAction()
	case percentile < 55:
		encode = w.drawRegistration()
	default:
		encode = w.drawScores(store)
	}
	w.history = append(w.history, encode)
	return encode()
}

// NextUpgradeCommand returns a command that only a leader of the latest release might propose. The
// named coordinators run that release, and isComplete says that no other exists.
func (w *Workload) NextUpgradeCommand(store kv.Reader, upgradedNames []string, isComplete bool) []byte {
	table := w.directory.Tables[0]
	update := ledger.UpdateChecks{
		Table: table.Name, InspectionChecks: table.InspectionChecks,
		ReferenceChecks: append(slices.Clone(table.ReferenceChecks), check.Check{Name: "added", Floor: 1, Factor: 2}),
	}
	if encoded, err := ledger.PrepareCommand(store, Coordinator, w.initial.TimeMs+w.timeMs, update); err == nil {
		return encoded
	}
	if !isComplete {
		return w.NextCommand(store)
	}
	return bindCommand(
		w,
		Coordinator,
		ledger.RaiseClusterVersion{Version: protocol.LatestClusterVersion, Coordinators: upgradedNames},
	)()
}

// bindCommand returns a function that encodes command with the time of each attempt.
func bindCommand[Value any](w *Workload, actor protocol.Peer, command ledger.Command[Value]) func() []byte {
	return func() []byte { return ledger.EncodeCommand(actor, w.initial.TimeMs+w.timeMs, command) }
}

// bindEntry returns a function that encodes an entry as a command of its own, or in a block among
// repeats of earlier entries.
func (w *Workload) bindEntry(makeEntry func() ledger.BlockEntry) func() []byte {
	w.entries = append(w.entries, makeEntry)
	return func() []byte {
		entry := makeEntry()
		if w.takesBlocks && w.blockRandom.IntN(4) > 0 {
			block := ledger.Block{entry}
			for range w.blockRandom.IntN(3) {
				repeat := w.entries[w.blockRandom.IntN(len(w.entries))]()
				block = slices.Insert(block, w.blockRandom.IntN(len(block)+1), repeat)
			}
			return bindCommand(w, Coordinator, block)()
		}
		if entry.Registration != nil {
			return bindCommand(w, StorageNode, *entry.Registration)()
		}
		return bindCommand(w, Coordinator, *entry.Scores)()
	}
}

func (w *Workload) drawSite() string { return GetSiteName(w.random.IntN(w.siteCount)) }

func (w *Workload) drawBool(probability float64) bool { return w.random.Float64() < probability }

func (w *Workload) isColluder(site string) bool { return site < GetSiteName(w.directory.ColluderCount) }

func isPoisoned(releaseID string) bool { return strings.HasPrefix(releaseID, poisonPrefix) }

func (w *Workload) drawExtraGenerator(site string) protocol.Charge {
	id := MakeDigest(site, w.random.IntN(generatorVariantCount))
	return protocol.Charge{ArtifactID: id, Kind: protocol.ArtifactGenerator, Table: TableName, Cost: extraGeneratorCost}
}

func (w *Workload) drawCharge() func() []byte {
	site := w.drawSite()
	return bindCommand(w, GetSitePeer(site), ledger.ChargeArtifact(w.drawExtraGenerator(site)))
}

func (w *Workload) drawOperatorAction() func() []byte {
	site := w.drawSite()
	switch w.random.IntN(4) {
	case 0:
		return bindCommand(
			w,
			Operator,
			ledger.SetLimits{
				Site: site,
				Cap:  budget.Cap{Budget: budget.Budget{MicroEpsilon: w.random.Int64N(SiteCap.MicroEpsilon)}},
			},
		)
	case 1:
		recall := ledger.Recall{RequestID: fmt.Sprint(len(w.history)), Site: site, Reason: "poison"}
		if w.drawBool(0.5) {
			recall.GeneratorID = w.drawExtraGenerator(site).ArtifactID
		}
		return bindCommand(w, Operator, recall)
	}
	// Only the last site is ever suspended, so that enough validators remain.
	isSuspended := w.drawBool(0.4)
	return bindCommand(w, Operator, ledger.SetSuspension{
		Name: GetSiteName(
			w.siteCount - 1,
		),
		IsSuspended:         isSuspended,
		IgnoresCalibrations: isSuspended,
		Reason:              "review",
	})
}

func (w *Workload) drawRegistration() func() []byte {
	site := w.drawSite()
	releaseID := fmt.Sprint(len(w.history))
	if w.drawBool(0.1) {
		releaseID = "reused"
	}
	if w.isColluder(site) {
		releaseID = poisonPrefix + releaseID
	}
	manifest := NewManifest(site, TableName, releaseID)
	manifest.ContentDigest, manifest.IsCalibration = MakeDigest(len(w.history)), w.drawBool(0.05)
	if w.drawBool(0.05) {
		manifest.ContentDigest = MakeDigest("reused")
	}
	if w.drawBool(0.2) {
		manifest.GeneratorID = w.drawExtraGenerator(site).ArtifactID
	}
	registration := NewRegistration(w.directory, signStatement(w.initial, site, manifest))
	if w.drawBool(0.03) {
		registration.Inspection[w.random.IntN(len(registration.Inspection))] = 100
	}
	return w.bindEntry(func() ledger.BlockEntry {
		// As at a real leader, each attempt draws another seed.
		seed := MakeDigest(w.blockRandom.Uint64())
		return ledger.BlockEntry{
			Node:         StorageNode.Name,
			Registration: &ledger.RegisterRelease{ReleaseRegistration: registration, Seed: seed},
		}
	})
}

func (w *Workload) drawScores(store kv.Reader) func() []byte {
	states := ledger.ListPanels(store)
	if len(states) == 0 {
		return w.drawRegistration()
	}
	state := &states[w.random.IntN(len(states))]
	validatorCount := state.GetRules().ValidatorCount
	command := ledger.RecordScores{
		Sequence:     state.Sequence,
		InvitedCount: validatorCount - w.random.IntN(validatorCount/2),
	}
	for _, validator := range state.ListValidators(command.InvitedCount) {
		if w.isColluder(validator) || w.drawBool(0.8) {
			isPassing := w.isColluder(validator) == isPoisoned(state.Manifest.ReleaseID)
			statistics := NewStatistics(len(state.Policy.ReferenceThresholds), isPassing)
			statistics[1] = w.random.Float64()
			w.scoredContents[scoreKey{state.Sequence, statistics[1]}] = state.Manifest.ContentDigest
			var summaryDigest digest.Digest
			if w.takesBlocks && w.blockRandom.IntN(4) > 0 {
				summaryDigest = MakeDigest("summary", state.Sequence)
			}
			command.Scores = append(
				command.Scores,
				w.initial.NewSummaryScore(state, validator, statistics, summaryDigest),
			)
		}
	}
	return w.bindEntry(func() ledger.BlockEntry {
		entry := ledger.BlockEntry{Node: StorageNode.Name, Scores: &command}
		if w.takesContentDigests {
			entry.ContentDigest = &state.Manifest.ContentDigest
		}
		return entry
	})
}
