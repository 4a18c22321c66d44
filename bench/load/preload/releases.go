package preload

import (
	"crypto/ed25519"
	"encoding/base32"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// With one publisher, storage nodes fit no consensus model to the missing files.
	publisher = TableName + "-000"
	// minScoreCount gives releases the size that they have in an alliance of 60 sites.
	minScoreCount = 6
)

// history encodes the commands of releases. It is safe for concurrent use.
type history struct {
	Options
	directory *protocol.Directory
	policy    *protocol.Policy
	timeMs    int64
}

// applyReleases registers and accepts the next count releases.
func (h *history) applyReleases(store *recorder, count int) error {
	for range count {
		for _, command := range h.encodeRelease(ledger.GetLastSequence(store) + 1) {
			if err := ledger.ApplyUnsigned(store, command).Err; err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareTable registers and calibrates the table, with as few sites as it needs.
func prepareTable(l *ledgertest.Ledger) (policy *protocol.Policy) {
	labs := simulator.LabSchema()
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.AddTable{
		Name: TableName, Schema: strings.Replace(labs.Document(), labs.Name, TableName, 1),
		ReferenceChecks: kind.ListReferenceChecks(labs), InspectionChecks: kind.ListInspectionChecks(labs),
	})
	var sites []string
	for len(sites) <= max(minScoreCount, 2*ledger.GetDirectory(l).ColluderCount+1) {
		sites = append(sites, fmt.Sprintf("%s-%03d", TableName, len(sites)))
		l.AddSite(sites[len(sites)-1], TableName)
	}
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetLimits{Site: publisher, QuotaBytes: math.MaxInt64})
	for _, site := range sites {
		policy = l.CalibrateSite(site, TableName)
	}
	return policy
}

func (h *history) encodeRelease(sequence uint64) [][]byte {
	seed := ledgertest.MakeDigest(sequence)
	// Like the default IDs of 'cirrus site publish', these do not compress.
	releaseID := strings.ToLower(base32.StdEncoding.EncodeToString(seed[:10]))
	manifest := ledgertest.NewManifest(publisher, TableName, releaseID)
	random := rand.NewChaCha8(seed)
	register := ledger.RegisterRelease{
		ReleaseRegistration: ledgertest.NewRegistration(h.directory, signStatement(h, publisher, manifest)),
		Seed:                seed,
	}
	// The ledger refuses an attempt whose start time precedes its expired aborts, as a wholly random ID's may.
	register.Layout.AttemptID = protocol.NewAttemptID(h.timeMs)
	register.Inspection = h.drawStatistics(random, h.policy.InspectionThresholds)

	rules := panel.NewRules(h.policy, &manifest)
	scores := ledger.RecordScores{Sequence: sequence, InvitedCount: minScoreCount}
	for scores.InvitedCount < rules.GetQuorum(scores.InvitedCount) {
		scores.InvitedCount++
	}
	for _, validator := range panel.DrawValidators(seed, h.policy.Validators, publisher, scores.InvitedCount) {
		score := protocol.Score{
			Sequence:      sequence,
			ContentDigest: manifest.ContentDigest,
			Validator:     validator,
			Statistics:    h.drawStatistics(random, h.policy.ReferenceThresholds),
		}
		scores.Scores = append(scores.Scores, protocol.NewScoreRecord(signStatement(h, validator, score)))
	}
	return [][]byte{
		ledger.EncodeCommand(ledgertest.StorageNode, h.timeMs, register),
		ledger.EncodeCommand(ledgertest.Coordinator, h.timeMs, scores),
	}
}

// drawStatistics returns passing statistics. In a signed history they compress no better than real ones.
func (h *history) drawStatistics(random *rand.ChaCha8, thresholds []float64) check.Statistics {
	statistics := make(check.Statistics, len(thresholds))
	if !h.IsSigned {
		return statistics
	}
	for index, threshold := range thresholds {
		statistics[index] = threshold * rand.New(random).Float64()
	}
	return statistics
}

func signStatement[T protocol.Statement](h *history, site string, statement T) protocol.Signed[T] {
	if h.IsSigned {
		return protocol.Sign(ledgertest.GetSigningKey(site), statement)
	}
	return protocol.Signed[T]{Statement: statement, Signature: make([]byte, ed25519.SignatureSize)}
}
