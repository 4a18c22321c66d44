package gateway

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// shareName is the only Delta Sharing share. Its schemas are the two views, and recalledSchemaName.
	shareName = "cirrus"
	// recalledSchemaName is the published view with the batches that recalls withdraw.
	recalledSchemaName = "published_with_recalled"

	contentTypeJSON = "application/json; charset=utf-8"
	// responseTimeout starts at each write. A large listing or a slow download takes longer
	// than the server's own timeout, which starts with the request.
	responseTimeout = 2 * time.Minute
)

var schemaNames = []string{string(client.ViewConsensus), string(client.ViewPublished), recalledSchemaName}

var sparkTypes = map[schema.Type]string{
	schema.TypeInteger: "long", schema.TypeFloat: "double", schema.TypeCategory: "string", schema.TypeImage: "binary",
	schema.TypeCourseID: "long",
}

type object = map[string]any

type sharingHandler func(*sharingResponse, *http.Request) error

// sharingResponse is a newline-delimited JSON response.
type sharingResponse struct {
	http.ResponseWriter
	hasStarted bool
}

func (r *sharingResponse) Write(data []byte) (int, error) {
	r.hasStarted = true
	return deadlineWriter{r.ResponseWriter}.Write(data)
}

func (r *sharingResponse) writeLines(lines ...any) error {
	for _, line := range lines {
		if err := json.NewEncoder(r).Encode(line); err != nil {
			return err
		}
	}
	return nil
}

func (g *gateway) addSharingRoutes(router *http.ServeMux) {
	const share = "/shares/{share}"
	const table = share + "/schemas/{view}/tables/{table}"
	for pattern, handler := range map[string]sharingHandler{
		"GET /shares":                             listItems(object{"name": shareName}),
		"GET " + share:                            describeShare,
		"GET " + share + "/schemas":               listItems(describeSchemas()...),
		"GET " + share + "/all-tables":            g.listTables,
		"GET " + share + "/schemas/{view}/tables": g.listTables,
		"GET " + table + "/version":               g.queryTable,
		"GET " + table + "/metadata":              g.describeTable,
		"POST " + table + "/query":                g.queryTable,
	} {
		router.Handle(pattern, http.MaxBytesHandler(g.adaptSharingHandler(handler), rpc.MaxRequestSize))
	}
}

func (g *gateway) adaptSharingHandler(handler sharingHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		response := &sharingResponse{ResponseWriter: writer}
		if !g.token.IsBearerOf(request) {
			response.writeError(
				http.StatusUnauthorized,
				protocol.NewError(protocol.CodeForbidden, "the bearer token is not the one in %s", TokenFile),
			)
			return
		}
		writer.Header().Set("Content-Type", contentTypeJSON)
		err := g.resolveNames(request)
		if err == nil && request.ProtoAtLeast(1, 1) {
			err = handler(response, request)
		} else if err == nil {
			err = serveWithLength(handler, response, request)
		}
		if err != nil && response.hasStarted {
			// The caller must not mistake the lines so far for the whole table.
			slog.Warn("a Delta Sharing response was aborted", "error", err)
			panic(http.ErrAbortHandler)
		} else if err != nil {
			response.writeError(rpc.GetHTTPStatus(err), err)
		}
	}
}

// resolveNames replaces the names in the request's path by their registered spelling, because the protocol ignores case.
func (g *gateway) resolveNames(request *http.Request) error {
	if share := request.PathValue("share"); share != "" && !strings.EqualFold(share, shareName) {
		return protocol.NewError(protocol.CodeNotFound, "share is %.80q; expected %q", share, shareName)
	}
	request.SetPathValue("view", strings.ToLower(request.PathValue("view")))
	name := request.PathValue("table")
	if name == "" {
		return nil
	}
	table, err := g.pool.ResolveTableName(request.Context(), name)
	request.SetPathValue("table", table)
	return err
}

func (r *sharingResponse) writeError(statusCode int, err error) {
	r.Header().Set("Content-Type", contentTypeJSON)
	r.WriteHeader(statusCode)
	failure := protocol.ConvertError(err)
	_ = r.writeLines(object{"errorCode": failure.Code, "message": failure.Message})
}

func describeShare(response *sharingResponse, _ *http.Request) error {
	return response.writeLines(object{"share": object{"name": shareName}})
}

func describeSchemas() (schemas []object) {
	for _, name := range schemaNames {
		schemas = append(schemas, object{"name": name, "share": shareName})
	}
	return schemas
}

func listItems(items ...object) sharingHandler {
	return func(response *sharingResponse, _ *http.Request) error {
		return response.writeLines(object{"items": items})
	}
}

func (g *gateway) listTables(response *sharingResponse, request *http.Request) error {
	tables, err := g.pool.ListTables(request.Context())
	if err != nil {
		return err
	}
	items := []object{}
	for _, name := range schemaNames {
		for _, table := range tables {
			if requested := request.PathValue("view"); requested == "" || requested == name {
				items = append(items, object{"name": table, "schema": name, "share": shareName})
			}
		}
	}
	return response.writeLines(object{"items": items})
}

type tableQuery struct {
	Version *int64
	// LimitHint is the number of rows that the caller will read, or nil for all.
	LimitHint                  *int64
	Timestamp, StartingVersion any
	PredicateHints             []any
	JSONPredicateHints         any
}

func acceptsParquetFormat(request *http.Request) bool {
	for capability := range strings.SplitSeq(strings.ToLower(request.Header.Get("Delta-Sharing-Capabilities")), ";") {
		if formats, isFormat := strings.CutPrefix(strings.TrimSpace(capability), "responseformat="); isFormat {
			return strings.Contains(formats, "parquet")
		}
	}
	return true
}

// parseQuery refuses the selectors that would otherwise silently read the latest version.
func parseQuery(request *http.Request) (query tableQuery, _ error) {
	if !acceptsParquetFormat(request) {
		return query, protocol.NewError(protocol.CodeInvalid,
			"only responseformat=parquet is supported; in Python, omit use_delta_format")
	}
	if request.Method == http.MethodPost {
		if err := json.NewDecoder(request.Body).Decode(&query); err != nil {
			return query, protocol.NewError(protocol.CodeInvalid, "decode query: %v", err)
		}
	}
	parameters := request.URL.Query()
	if query.Version == nil && parameters.Has("version") {
		number, err := strconv.ParseInt(parameters.Get("version"), 10, 64)
		if err != nil {
			return query, protocol.NewError(protocol.CodeInvalid, "version is %.80q; expected an integer",
				parameters.Get("version"))
		}
		query.Version = &number
	}
	if query.Timestamp != nil || query.StartingVersion != nil || parameters.Has("startingTimestamp") ||
		parameters.Has("timestamp") {
		return query, protocol.NewError(
			protocol.CodeInvalid,
			"timestamps and change feeds are not supported; select a version",
		)
	}
	// The caller applies its limit after its predicates, so the matching rows may be in any file.
	if len(query.PredicateHints) > 0 || query.JSONPredicateHints != nil {
		query.LimitHint = nil
	}
	return query, nil
}

func (g *gateway) resolveVersion(request *http.Request, query tableQuery) (int64, error) {
	if query.Version != nil {
		return *query.Version, nil
	}
	var latest *client.Version
	var err error
	if !strings.HasPrefix(request.PathValue("view"), string(client.ViewPublished)) {
		latest, err = g.pool.GetLatestWithModel(request.Context(), request.PathValue("table"))
	} else {
		latest, err = g.pool.GetLatest(request.Context())
	}
	if err != nil {
		return 0, err
	}
	return latest.Number, nil
}

// describeTable answers a request for metadata. Clients send one without a version before they query a pinned
// version, so it needs neither a leader nor a model.
func (g *gateway) describeTable(response *sharingResponse, request *http.Request) error {
	query, err := parseQuery(request)
	if err != nil {
		return err
	}
	if query.Version != nil {
		return g.queryTable(response, request)
	}
	number, err := g.pool.FindNewestNumber(request.Context())
	if err != nil {
		return err
	}
	lines, err := g.prepareMetadata(response, request, number)
	if err != nil {
		return err
	}
	return response.writeLines(lines...)
}

// prepareMetadata sets the headers of an answer about version number, and returns its first lines.
func (g *gateway) prepareMetadata(response *sharingResponse, request *http.Request, number int64) ([]any, error) {
	selection, err := parseSelection(request)
	if err != nil {
		return nil, err
	}
	version, err := g.pool.OpenVersion(request.Context(), number)
	if err != nil {
		return nil, err
	}
	tableSchema, err := version.GetSchema(request.Context(), selection.Table, selection.Kind)
	if err != nil {
		return nil, err
	}
	// The client would return the values of one such column for both.
	if err := tableSchema.CheckColumnCase(selection.Kind == client.ViewConsensus); err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "%v; read table %q with 'cirrus pool pull' or Python",
			err, selection.Table)
	}
	schemaDocument, err := json.Marshal(convertSchema(tableSchema, selection.Kind))
	if err != nil {
		return nil, err
	}
	response.Header().Set("Content-Type", "application/x-ndjson; charset=utf-8")
	response.Header().Set("Delta-Table-Version", strconv.FormatInt(number, 10))
	return []any{object{"protocol": object{"minReaderVersion": 1}}, object{"metaData": object{
		"id":     g.pool.GetPoolID() + "/" + request.PathValue("view") + "/" + selection.Table,
		"format": object{"provider": "parquet"}, "schemaString": string(schemaDocument), "partitionColumns": []string{},
	}}}, nil
}

// queryTable answers with the metadata, and for a POST also with the files.
func (g *gateway) queryTable(response *sharingResponse, request *http.Request) error {
	query, err := parseQuery(request)
	if err != nil {
		return err
	}
	number, err := g.resolveVersion(request, query)
	if err != nil {
		return err
	}
	lines, err := g.prepareMetadata(response, request, number)
	if err != nil {
		return err
	}
	view, err := g.refreshView(request.Context(), request, number)
	if err != nil {
		return err
	}
	if request.Method != http.MethodPost {
		return response.writeLines(lines...)
	}
	signer := Signer{"http://" + request.Host, g.token, time.Now().Add(DefaultURLLifetime)}
	if request.TLS != nil || strings.HasPrefix(request.Header.Get("X-Forwarded-Proto"), "https") {
		signer.BaseURL = "https://" + request.Host
	}
	// The first lines wait for the first files, so that an early error still has a status.
	return listFiles(request.Context(), view, signer, query.LimitHint, func(files []any) error {
		err := response.writeLines(append(lines, files...)...)
		lines = nil
		return err
	})
}

func convertSchema(tableSchema *schema.Schema, kind client.ViewKind) object {
	var fields []object
	addField := func(name string, sparkType any) {
		fields = append(fields, object{"name": name, "type": sparkType, "nullable": true, "metadata": object{}})
	}
	for _, column := range tableSchema.Columns {
		addField(column.Name, sparkTypes[column.Type])
	}
	for _, outcome := range tableSchema.Outcomes() {
		switch {
		case kind != client.ViewConsensus:
		case outcome.IsScalar():
			addField(outcome.PredictionName, "float")
		default:
			addField(outcome.PredictionName, object{"type": "array", "elementType": "float", "containsNull": false})
		}
	}
	return object{"type": "struct", "fields": fields}
}
