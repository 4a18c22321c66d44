package checker

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/combin"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	minScoreCount = 5
	// maxCaptureProbability is the tolerated chance that colluders alone fill a quorum.
	maxCaptureProbability = 1e-9
)

// checkVerdicts checks P7 against the audit trail, and that the trail agrees with what each
// publisher was told.
func (c *checker) checkVerdicts() {
	keys := map[string]ed25519.PublicKey{}
	for _, member := range c.Runs[0].Directory.Members {
		keys[member.Name] = member.SigningKey
	}
	getReleaseKey := func(event *history.Panel) history.ReleaseKey {
		return history.ReleaseKey{Site: event.Submission.Manifest.Site, ReleaseID: event.Submission.Manifest.ReleaseID}
	}
	panels := groupEvents(c.Panels, getReleaseKey)
	policies := groupEvents(c.Policies, func(event *history.Policy) uint64 { return event.Index })
	// The signatures of a large run take minutes on one core.
	panelErrors := make([]error, len(c.Panels))
	parallel.RunTasks(len(c.Panels), func(index int) {
		record := &c.Panels[index]
		if policy := policies[record.Submission.PolicyIndex]; policy == nil {
			panelErrors[index] = errors.New("it names no policy of the audit trail")
		} else {
			panelErrors[index] = verifyPanel(record, &policy[0].Policy, keys, c.getMemberSet(record))
		}
	})
	for index, err := range panelErrors {
		if err != nil {
			c.addViolation(PromiseQuorum, "release %v: %v", getReleaseKey(&c.Panels[index]), err)
		}
	}
	for key, records := range panels {
		for _, record := range records {
			if first := records[0].Submission.Sequence; record.Submission.Sequence != first {
				c.addViolation(
					PromiseReleaseID,
					"release %v was registered as sequences %d and %d",
					key,
					first,
					record.Submission.Sequence,
				)
			}
		}
	}
	for status := range c.IterateReleaseAnswers() {
		release := status.Release
		isRecorded := slices.ContainsFunc(panels[status.ReleaseKey], func(record *history.Panel) bool {
			return record.Submission.Manifest == release.Manifest &&
				record.Submission.FileDigest == release.FileDigest &&
				len(record.Verdicts) == 1 &&
				record.Verdicts[0].State == release.State &&
				record.Verdicts[0].Version == release.Version
		})
		if release.State != protocol.StatePending && !isRecorded {
			c.addViolation(
				PromiseQuorum,
				"release %v was %s, but that is not its only verdict in the audit trail",
				status.ReleaseKey,
				release.State,
			)
		}
	}
}

// getMemberSet returns the members and the colluder count of the release's table. No workload changes them.
func (c *checker) getMemberSet(record *history.Panel) protocol.MemberSet {
	directory := c.Runs[0].Directory
	for _, table := range directory.Tables {
		if table.Name == record.Submission.Manifest.Table && len(table.MemberSet.Members) > 0 {
			return table.MemberSet
		}
	}
	return protocol.MemberSet{ColluderCount: directory.ColluderCount}
}

func verifyPanel(
	record *history.Panel, policy *protocol.Policy, keys map[string]ed25519.PublicKey, memberSet protocol.MemberSet,
) error {
	submission := &record.Submission
	for _, site := range append(slices.Clone(policy.Validators), submission.Manifest.Site) {
		if len(memberSet.Members) > 0 && !slices.Contains(memberSet.Members, site) {
			return fmt.Errorf("%s publishes or validates, but is no member of the table", site)
		}
	}
	manifest := protocol.Signed[protocol.Manifest]{Statement: submission.Manifest, Signature: submission.Signature}
	if err := manifest.VerifySignature(keys[submission.Manifest.Site]); err != nil {
		return err
	}
	passCount, failCount, err := countScores(record, policy, keys)
	if err != nil ||
		!slices.ContainsFunc(
			record.Verdicts,
			func(v protocol.Verdict) bool { return v.State == protocol.StateAccepted },
		) {
		return err
	}
	if exceedsThresholds(submission.Inspection, policy.InspectionThresholds) {
		return errors.New("accepted although it failed inspection")
	}
	validatorCount := len(policy.Validators)
	if slices.Contains(policy.Validators, submission.Manifest.Site) {
		validatorCount--
	}
	colluderCount := max(policy.ColluderCount, memberSet.ColluderCount)
	quorum := computeQuorum(validatorCount, colluderCount, record.InvitedCount, failCount > 0)
	if passCount < quorum || passCount <= failCount || passCount+failCount < minScoreCount {
		return fmt.Errorf(
			"accepted with %d passing and %d failing scores of %d invited; expected at least %d scores and a majority of at least %d",
			passCount,
			failCount,
			record.InvitedCount,
			minScoreCount,
			quorum,
		)
	}
	return nil
}

func countScores(
	record *history.Panel,
	policy *protocol.Policy,
	keys map[string]ed25519.PublicKey,
) (passCount, failCount int, err error) {
	submission := &record.Submission
	invited := panel.DrawValidators(submission.Seed, policy.Validators, submission.Manifest.Site, record.InvitedCount)
	for _, score := range record.Scores {
		position := slices.Index(invited, score.Validator)
		if position < 0 || score.Validator == submission.Manifest.Site {
			return 0, 0, fmt.Errorf("%s scored twice or without an invitation", score.Validator)
		}
		invited = slices.Delete(invited, position, position+1)
		if err := submission.RestoreScore(score).VerifySignature(keys[score.Validator]); err != nil {
			return 0, 0, fmt.Errorf("score of %s: %w", score.Validator, err)
		}
		if exceedsThresholds(score.Statistics, policy.ReferenceThresholds) {
			failCount++
		} else {
			passCount++
		}
	}
	return passCount, failCount, nil
}

func exceedsThresholds(statistics, thresholds []float64) bool {
	return !slices.EqualFunc(
		statistics,
		thresholds,
		func(statistic, threshold float64) bool { return statistic <= threshold },
	)
}

// computeQuorum restates the rule of docs/design/panels.md independently of package panel: the fewest
// passing scores that the colluders cannot supply, and at least half of the invited validators.
func computeQuorum(validatorCount, colluderCount, invitedCount int, isContested bool) int {
	otherColluderCount := colluderCount
	if !isContested {
		otherColluderCount = max(0, colluderCount-1)
	}
	computeLogBinomial := func(n, k int) float64 {
		if k > n {
			return math.Inf(-1)
		}
		return combin.LogGeneralizedBinomial(float64(n), float64(k))
	}
	invitedCount = min(invitedCount, validatorCount)
	count := min(otherColluderCount, invitedCount)
	for tail := 0.0; count > 0; count-- {
		tail += math.Exp(computeLogBinomial(otherColluderCount, count) +
			computeLogBinomial(
				validatorCount-otherColluderCount,
				invitedCount-count,
			) - computeLogBinomial(validatorCount, invitedCount))
		if tail >= maxCaptureProbability {
			break
		}
	}
	return max(count+1, min((invitedCount+1)/2, colluderCount+4))
}
