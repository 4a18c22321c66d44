// Package health says whether the pool is readable, whether publishing and the default view work,
// and how many more nodes can fail. The status commands and the dashboard all show its answers.
package health

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// leaderTimeout covers an election.
const leaderTimeout = 5 * time.Second

// Function is something that members do with the exchange.
type Function struct {
	Name      string `json:"name"`
	IsWorking bool   `json:"is_working"`
	// Problems holds each cause for which the function fails, wholly or in part, with the next step.
	Problems []string `json:"problems,omitempty"`
	// Warnings holds limitations that need no repair of the exchange.
	Warnings []string `json:"warnings,omitempty"`
}

// Tolerance is the number of further nodes that can fail while reading and publishing still work.
type Tolerance struct {
	CoordinatorCount int `json:"coordinator_count"`
	StorageNodeCount int `json:"storage_node_count"`
}

// Report is the result of one probe of the exchange.
type Report struct {
	// Status is nil if no leader answers.
	*protocol.Status
	Reading    Function  `json:"reading"`
	Publishing Function  `json:"publishing"`
	View       Function  `json:"default_view"`
	Tolerance  Tolerance `json:"tolerated_failures"`
	Nodes      []Node    `json:"nodes"`
	// Zones is empty if no node has one.
	Zones []Zone `json:"zones,omitempty"`
	// KeyRotation is nil unless the leader reports one in progress.
	KeyRotation *KeyRotation `json:"key_rotation,omitempty"`
}

// observation is the input of the assessment.
type observation struct {
	// status is nil if leaderError is not.
	status      *protocol.Status
	leaderError error
	membership  membership
	nodes       []Node
	keyRotation *KeyRotation
	// viewProblems is unknown if viewError is not nil.
	viewProblems map[string]string
	viewError    error
}

// Probe asks the leader and every node. The caller is an operator or an auditor. An outage is part
// of the report, so the only errors are a refusal of the caller and the end of ctx. refitTimeout is
// that of diagnosis.FindViewProblems.
func Probe(ctx context.Context, caller *rpc.Client, refitTimeout time.Duration) (*Report, error) {
	o, err := observeExchange(ctx, caller)
	if err == nil && len(o.viewProblems) > 0 && refitTimeout > 0 {
		// The report is taken again, so that all of it follows the refit.
		problems, viewError := diagnosis.FindViewProblems(ctx, caller, o.membership.StorageNodes, refitTimeout)
		if viewError == nil && !maps.Equal(problems, o.viewProblems) {
			o, err = observeExchange(ctx, caller)
		}
	}
	if err != nil {
		return nil, err
	}
	return o.assess(), nil
}

func observeExchange(ctx context.Context, caller *rpc.Client) (*observation, error) {
	o := new(observation)
	o.status, o.membership, o.leaderError = queryLeader(ctx, caller)
	if protocol.GetCode(o.leaderError) == protocol.CodeForbidden {
		return nil, o.leaderError
	}
	var probes sync.WaitGroup
	probes.Go(func() { o.nodes = probeNodes(ctx, caller, o.membership, o.status) })
	probes.Go(func() {
		o.viewProblems, o.viewError = diagnosis.FindViewProblems(ctx, caller, o.membership.StorageNodes, 0)
	})
	if o.status != nil {
		probes.Go(func() { o.keyRotation = queryKeyRotation(ctx, caller) })
	}
	probes.Wait()
	return o, ctx.Err()
}

func (o *observation) assess() *Report {
	view := newFunction("default view", o.listViewProblems())
	view.Warnings = o.listViewWarnings()
	return &Report{
		Status: o.status, Nodes: o.nodes, Tolerance: o.computeTolerance(), KeyRotation: o.keyRotation,
		Reading:    newFunction("reading", o.listReadingProblems()),
		Publishing: o.assessPublishing(),
		View:       view,
		Zones:      o.assessZones(),
	}
}

func newFunction(name string, problems []string) Function {
	return Function{Name: name, IsWorking: len(problems) == 0, Problems: problems}
}

func (o *observation) listViewProblems() (problems []string) {
	if o.viewError != nil {
		return []string{"no model can be fitted: " + o.viewError.Error()}
	}
	if min(o.countRedundantWriters(), o.countRedundantArchives()) < 0 {
		problems = append(problems, "no new model can be stored, so a recall or a suspension would close the view")
	}
	for _, table := range slices.Sorted(maps.Keys(o.viewProblems)) {
		problems = append(problems, "table "+table+": "+o.viewProblems[table])
	}
	return problems
}

// ListFunctions returns the functions in the order in which they are shown.
func (r *Report) ListFunctions() []Function { return []Function{r.Reading, r.Publishing, r.View} }

// CheckFunctions returns the first problem of each function that does not work.
func (r *Report) CheckFunctions() (err error) {
	for _, function := range r.ListFunctions() {
		if !function.IsWorking {
			err = errors.Join(err, errors.New(function.Name+": "+function.Problems[0]))
		}
	}
	return err
}

// CheckNodes returns nil if a node can be restarted safely.
func (r *Report) CheckNodes() error {
	var states []string
	for _, node := range r.Nodes {
		// Without a leader, the problem of publishing holds the explanation.
		if node.Detail != "" && r.Status != nil {
			states = append(states, node.Name+" is "+node.State+" ("+node.Detail+")")
		} else if node.State != StateHealthy {
			states = append(states, node.Name+" is "+node.State)
		}
	}
	if len(states) == 0 {
		return nil
	}
	return errors.New(
		strings.Join(states, ", ") + "; check each one's log, and stop no other node until all are healthy",
	)
}

// listViewWarnings names the classes that each served view withholds.
func (o *observation) listViewWarnings() (warnings []string) {
	if o.status == nil {
		return nil
	}
	for _, table := range o.status.Tables {
		cause := protocol.DescribeWithheldClasses(table.View.Classes, o.status.GetMembership(table).ColluderCount)
		if cause != "" && o.viewProblems[table.Name] == "" {
			warnings = append(warnings, "table "+table.Name+" withholds classes: "+cause)
		}
	}
	return warnings
}
