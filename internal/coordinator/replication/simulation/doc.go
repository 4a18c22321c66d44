// Package simulation tests the replicated ledger under seeded schedules of faults.
//
// It drives the product's core.Node and ledger on one goroutine, with a simulated clock, network
// and disk, so a seed reproduces a failure exactly:
//
//	go test ./internal/coordinator/replication/simulation -run TestSchedules -seed 1234 -schedules 1 -trace-events
package simulation
