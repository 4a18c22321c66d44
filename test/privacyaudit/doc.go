// Package privacyaudit tests both generators and both references for privacy faults.
//
// Its tests build ./probe with a compiler overlay that wraps the functions of internal/privacy/dp with
// testdata/hooks.go. The product's source therefore has no hook, and no switch that weakens noise.
package privacyaudit
