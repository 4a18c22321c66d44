package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
)

// request holds the parameters of every call.
type request struct {
	Call    string  `json:"call"`
	Session session `json:"session"`

	// Number and Citation name a version. For open_version, IsLatest replaces them, and waits for the
	// models of Tables. Nil Tables means all.
	Number   int64    `json:"number"`
	Citation string   `json:"citation"`
	IsLatest bool     `json:"is_latest"`
	Tables   []string `json:"tables"`

	Selection client.Selection `json:"selection"`
	// Start and Count select the entries or batches to list.
	Start     int64                  `json:"start"`
	Count     int                    `json:"count"`
	Positions []int64                `json:"positions"`
	Locations []client.BatchLocation `json:"locations"`
	Batch     client.Entry           `json:"batch"`
	// Features names the columns of read_arrays and list_feature_values.
	// IsShared says that other workers read the same batch.
	Features []string `json:"features"`
	IsShared bool     `json:"is_shared"`

	Textures textureArguments `json:"textures"`

	// pool is the client of Session, which stays open until the request is answered.
	pool *client.Client
}

// textureArguments holds the parameters of client.DescribeTextures.
type textureArguments struct {
	Name         string            `json:"name"`
	ChannelCount int               `json:"channel_count"`
	Shape        client.ImageShape `json:"shape"`
	Pixels       []byte            `json:"pixels"`
}

type versionDescription struct {
	Number        int64                      `json:"number"`
	Citation      string                     `json:"citation"`
	Schemas       map[string]json.RawMessage `json:"schemas"`
	PendingTables []string                   `json:"pending_tables"`
	// UnsupportedTables maps each table that Schemas omits to the reason.
	UnsupportedTables map[string]string `json:"unsupported_tables"`
}

type outcomeDescription struct {
	Name           string `json:"name"`
	PredictionName string `json:"prediction_name"`
	// ClassCount is zero for a number.
	ClassCount int `json:"class_count"`
}

type viewDescription struct {
	Schema        json.RawMessage      `json:"schema"`
	Revision      int                  `json:"revision"`
	Outcomes      []outcomeDescription `json:"outcomes,omitempty"`
	BatchCount    int64                `json:"batch_count"`
	RowCount      int64                `json:"row_count"`
	ModelDigest   string               `json:"model_digest,omitempty"`
	Warnings      []string             `json:"warnings"`
	ClassWarnings []string             `json:"class_warnings,omitempty"`
	CohortWarning string               `json:"cohort_warning,omitempty"`
}

// handler answers the requests of one connection. A payload is valid until the next request.
type handler struct {
	*state
	buffer []byte
	// sentRows is nil, or the rows of which the last payload may be a view.
	sentRows *client.Rows
}

func (h *handler) answerRequest(ctx context.Context, document []byte) (result any, payload [][]byte, err error) {
	r := new(request)
	if err := json.Unmarshal(document, r); err != nil {
		return nil, nil, protocol.NewError(protocol.CodeInvalid, "decode the arguments: %v", err)
	}
	if t := r.Textures; r.Call == "describe_textures" { // It has no session.
		names, rows, err := client.DescribeTextures(t.Name, t.ChannelCount, t.Shape, t.Pixels)
		return map[string]any{"names": names, "rows": rows}, nil, err
	}
	shared, err := h.acquireClient(r.Session)
	if err != nil {
		return nil, nil, err
	}
	defer shared.releaseReference()
	r.pool = shared.Client
	switch r.Call {
	case "open_version":
		result, err = h.openVersion(ctx, r)
	case "list_entries":
		var version *client.Version
		if version, err = h.getVersion(ctx, r); err == nil {
			result, err = collectFirst(version.ListEntries(ctx, r.Start), r.Count)
		}
	default:
		var view *client.View
		if view, err = h.getView(ctx, r, r.Call == "open_view"); err == nil {
			return h.answerViewRequest(ctx, view, r)
		}
	}
	return result, nil, err
}

func (h *handler) answerViewRequest(
	ctx context.Context,
	view *client.View,
	r *request,
) (result any, payload [][]byte, err error) {
	batch := client.Batch{Entry: &r.Batch}
	switch r.Call {
	case "open_view":
		description := viewDescription{
			Schema:        json.RawMessage(view.Schema.Document()),
			Revision:      view.Revision,
			BatchCount:    view.BatchCount,
			RowCount:      view.RowCount,
			Warnings:      view.ListRecallWarnings(),
			ClassWarnings: view.ListClassWarnings(),
			CohortWarning: view.CohortWarning,
		}
		for _, outcome := range view.Schema.Outcomes() {
			description.Outcomes = append(description.Outcomes,
				outcomeDescription{outcome.Column.Name, outcome.PredictionName, len(outcome.Column.Values)})
		}
		if view.Model != nil {
			description.ModelDigest = view.Model.FileDigest.String()
		}
		result = description
	case "list_warnings":
		result = h.refreshView(ctx, view, r).ListRecallWarnings()
	case "list_batches":
		result, err = collectFirst(view.ListBatchesFrom(ctx, r.Start), r.Count)
	case "locate_batches":
		result, err = view.LocateBatches(ctx, r.Positions)
	case "get_batches":
		result, err = view.GetLocatedBatches(ctx, r.Locations)
	case "read_file":
		if err = checkBatch(view, batch); err == nil {
			h.buffer, err = view.ReadBatch(ctx, batch, h.buffer)
			payload = [][]byte{h.buffer}
		}
	case "list_feature_values":
		payload, err = listFeatureValues(view, r.Features)
	case "read_arrays":
		if err = checkBatch(view, batch); err == nil {
			payload, err = h.readArrays(ctx, view, batch, r)
		}
	default:
		err = protocol.NewError(protocol.CodeInvalid, "call %.80q is unknown", r.Call)
	}
	return result, payload, err
}

// checkBatch refuses what a user passed in place of one of the view's batches.
func checkBatch(view *client.View, source client.Batch) error {
	if source.Kind != client.EntryBatch || source.Table != view.Table || source.RowCount < 1 ||
		source.RowCount > batch.MaxRowCount {
		return protocol.NewError(protocol.CodeInvalid, "entry %d is not a batch of table %q", source.Index, view.Table)
	}
	return nil
}

func (h *handler) openVersion(ctx context.Context, r *request) (description versionDescription, err error) {
	pool := r.pool
	var version *client.Version
	var tables []string
	if r.IsLatest {
		tables, err = pool.ListTables(ctx)
	} else if version, err = pool.OpenVersion(ctx, r.Number); err == nil {
		tables, err = version.ListTables(ctx)
	}
	if err != nil {
		return description, err
	}
	if slices.ContainsFunc(r.Tables, func(table string) bool { return !slices.Contains(tables, table) }) {
		return description, protocol.NewError(
			protocol.CodeInvalid,
			"tables is %q; expected a subset of %q",
			r.Tables,
			tables,
		)
	}
	if r.IsLatest {
		awaited := r.Tables
		if awaited == nil {
			awaited = slices.DeleteFunc(tables, func(table string) bool {
				_, err := pool.GetSchema(ctx, table)
				return errors.Is(err, client.ErrUnsupportedSchema)
			})
		}
		if version, description.PendingTables, err = pool.WaitForLatest(ctx, awaited); err != nil {
			return description, err
		}
		// The version can hold a table that was added during the wait.
		if tables, err = version.ListTables(ctx); err != nil {
			return description, err
		}
	}
	description.Number = version.Number
	description.Citation = version.GetCitation()
	description.Schemas = map[string]json.RawMessage{}
	description.UnsupportedTables = map[string]string{}
	for _, table := range tables {
		tableSchema, err := version.GetSchema(ctx, table, client.ViewConsensus)
		if errors.Is(err, client.ErrUnsupportedSchema) && !slices.Contains(r.Tables, table) {
			description.UnsupportedTables[table] = err.Error()
			continue
		}
		if err != nil {
			return description, err
		}
		description.Schemas[table] = json.RawMessage(tableSchema.Document())
	}
	// A job may be killed before its client is closed, and the next one may need these tables and addresses.
	pool.SaveState()
	return description, nil
}

func collectFirst[Item any](items iter.Seq2[Item, error], maxCount int) ([]Item, error) {
	collected := []Item{}
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		collected = append(collected, item)
		if len(collected) >= maxCount {
			break
		}
	}
	return collected, nil
}
