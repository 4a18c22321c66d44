// Package model checks the protocol of package recovery by explicit-state search. 'make check-model' runs all of it.
//
// The invariants:
//
//  1. Every epoch adopts a log that contains each entry which an earlier epoch acknowledges, before or afterwards.
//  2. No epoch has a Raft quorum that could confirm a read while a later epoch serves.
//
// A crash, a partition or a lost message is a step that is never taken. Answers stay with their receiver after the
// sender's restart. A node restarts with an intact disk, an empty one, or any earlier promise and log. Epoch changes
// interleave in any order. A leader adds or removes any one voter, which takes effect when the entry is applied.
//
// A safe scenario passes if its search is exhaustive, finds no violation, and reaches states in which the last epoch
// serves. A mutant lacks one rule or assumption, and passes if a client could observe a violation. In a trace, 2.3 is
// the log that ends with the third entry of epoch 2.
//
// Raft within an epoch is one log; its terms and elections are left to package simulation. So are liveness and
// founding. New pool IDs have a model of their own. 'restore --remove' and the upgrade have none. States are compared by 64-bit
// fingerprints after a symmetry reduction, so a collision could hide one.
package model
