package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const recentRejectionCount = 50

// GetStatus returns the replicated part of the status. The leader adds liveness, the backlog
// and latencies.
func GetStatus(store kv.Reader) protocol.Status {
	status := protocol.Status{
		Version:       poollog.GetVersion(store),
		ColluderCount: alliance.get(store).ColluderCount,
		RecentRejections: listIndexedReleases(
			store,
			rejectedReleases,
			protocol.ListReleasesRequest{MaxCount: recentRejectionCount},
		),
	}
	for name, table := range tables.scan(store, "") {
		state, _ := tableStates.get(store, name)
		calibrated := listCalibrations(store, name, protocol.FirstRevision)
		view, _ := viewStatuses.get(store, name)
		validatorNames := listValidators(store, name, protocol.FirstRevision)
		status.Tables = append(status.Tables, protocol.TableStatus{
			Name: name, IsCalibrated: table.IsCalibrated, ReleaseCounts: state.ReleaseCounts, View: view,
			Validators: validatorNames, ValidatorCount: len(validatorNames), CalibratedSiteCount: len(calibrated),
			MemberSet: table.MemberSet, LaterRevisions: listRevisionStatuses(store, &table),
		})
	}
	getVotingRecord := newVotingRecordReader(store)
	for name, account := range accounts.scan(store, "") {
		member, _ := members.getShared(store, name)
		dissentRecord, _ := dissentRecords.get(store, name)
		status.Sites = append(status.Sites, protocol.SiteStatus{
			Name:                 name,
			IsSuspended:          member.IsSuspended,
			Balance:              account.Balance,
			StoredBytes:          account.StoredBytes,
			QuotaBytes:           account.QuotaBytes,
			MinReleaseIntervalMs: account.Penalty.getMinInterval().Milliseconds(),
			ReleaseCounts:        account.ReleaseCounts,
			VotingRecord:         getVotingRecord(name),
			DissentRecord:        dissentRecord,
		})
	}
	return status
}
