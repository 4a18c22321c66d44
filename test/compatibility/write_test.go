package compatibility

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var releaseName = flag.String("write-release", "", "store a new alliance in testdata under this release number")

func TestWriteRelease(t *testing.T) {
	if *releaseName == "" {
		t.Skip("run with -write-release")
	}
	a := foundAlliance(t)
	operator := a.openClient(pki.OperatorName)
	a.configureAlliance(operator)
	a.publishTable(simulateLabs(), "labs")
	require.NoError(t, enrollment.RotateKeys(a.ctx, operator))
	require.NoError(t, enrollment.RetireKeys(a.ctx, operator, true))
	members := protocol.TableMembershipRequest{Table: scanSchema.Name, Members: siteNames}
	coordinatortest.Call(t, operator, protocol.SetTableMembership, members)
	for _, data := range []*dataset.Dataset{simulateScans(), simulateStays(), simulateSurvival(), simulateTissue()} {
		a.publishTable(data, data.Schema.Name)
	}
	a.publishTable(a.readVisits(visitSchemas[0]), "visits-revision-1")
	for _, release := range []protocol.Manifest{{Site: siteNames[3], ReleaseID: "labs"}, a.publishStripe("visits")} {
		coordinatortest.Call(t, operator, protocol.Recall, protocol.RecallRequest{
			RequestID: "recall-" + release.ReleaseID,
			Site:      release.Site,
			ReleaseID: release.ReleaseID,
			Reason:    "example",
		})
	}
	a.waitForStorageNodes(operator)
	unaltered := coordinatortest.Call(t, operator, protocol.VerifyPool, protocol.VerifyPoolRequest{})
	a.createPoolBackup(operator) // The second backup shares these packs.

	a.alterTable(operator, visitSchemas[1])
	a.publishTable(a.readVisits(visitSchemas[1]), "visits")
	a.readVisits(visitSchemas[1]) // No fit pays for this input check.
	a.startAgent()                // It writes the charge receipts.
	a.waitForStorageNodes(operator)
	a.waitForTiles(operator, 1)
	a.createPoolBackup(operator)

	var content storedContent
	require.NoError(t, durable.WriteStream(a.getPath(auditFile), func(output io.Writer) (err error) {
		content.AuditHead, err = audit.Export(a.ctx, a.openClient(localcluster.AuditorName), output)
		return err
	}))
	require.NoError(t, durable.WriteStream(a.getPath(backupFile), func(output io.Writer) error {
		return ledgerbackup.DownloadBackup(a.ctx, operator, output)
	}))
	content.Pool = a.readPool(content.AuditHead.Version)
	a.readSite(&content)
	content.Details = a.readDetails(unaltered.Version, content.Pool.Version)
	a.stop()
	a.writeArchive("testdata/release-"+*releaseName, content)
}

func foundAlliance(t *testing.T) *alliance {
	var addresses []string
	for _, name := range append([]string{coordinatorName}, storageNames...) {
		addresses = append(addresses, name+".invalid:7400")
	}
	directory := t.TempDir()
	_, err := pki.CreateAlliance(directory, addresses[:1], addresses[1:])
	require.NoError(t, err)
	a := openAlliance(t, directory)
	a.sealPolicy = smallSealPolicy
	a.startNodes(storageNames)
	operator := a.openClient(pki.OperatorName)
	for _, tableSchema := range []*schema.Schema{
		labSchema, scanSchema, simulator.CourseSchema(), survivalSchema, tissueSchema, visitSchemas[0],
	} {
		coordinatortest.Call(
			t,
			operator,
			protocol.AddTable,
			protocol.AddTableRequest{Schema: tableSchema.Document(), MinRowCount: 1},
		)
	}
	inviteMember := func(name string, role protocol.Role) pki.Invitation {
		invitation, err := enrollment.InviteMember(
			a.ctx,
			operator,
			protocol.Peer{Name: name, Role: role},
			state.GetDefaultCap(),
		)
		require.NoError(t, err)
		invitation.Profile.Proxy = a.proxyURL
		return invitation
	}
	for name, role := range map[string]protocol.Role{localcluster.ReaderName: protocol.RoleReader, localcluster.AuditorName: protocol.RoleAuditor} {
		require.NoError(t, enrollment.JoinAlliance(a.ctx, a.getPath(name), inviteMember(name, role), nil))
	}
	for _, name := range siteNames {
		require.NoError(t, agent.JoinAlliance(a.ctx, a.getPath(name), inviteMember(name, protocol.RoleSite)))
	}
	a.startValidators(siteNames)
	return a
}

// configureAlliance sets the zones, and the only rule of accounting under which the default cap covers every fit.
func (a *alliance) configureAlliance(operator *rpc.Client) {
	zones := protocol.Zones{coordinatorName: "zone-0"}
	for index, name := range storageNames {
		zones[name] = fmt.Sprint("zone-", index%3)
	}
	coordinatortest.Call(a.t, operator, protocol.SetZones, zones)
	renyiCap := budget.Cap{Accounting: budget.AccountingRenyi}
	for _, name := range siteNames {
		coordinatortest.Call(a.t, operator, protocol.SetLimits, protocol.Limits{Site: name, Cap: renyiCap})
	}
	site, _ := a.openSite(siteNames[0])
	require.NoError(a.t, site.SetCap(renyiCap))
}

func (a *alliance) alterTable(operator *rpc.Client, next *schema.Schema) {
	alteration := coordinatortest.Call(
		a.t,
		operator,
		protocol.AlterTable,
		protocol.AlterTableRequest{Schema: next.Document()},
	)
	site, _ := a.openSite(siteNames[0])
	require.NoError(a.t, site.CacheRevision(next, protocol.NewSchemaRevision(alteration.Revision)))
	require.NoError(a.t, site.ApproveRevision(next))
}

func (a *alliance) createPoolBackup(operator *rpc.Client) {
	_, err := poolbackup.Create(a.ctx, operator, a.openPoolBackup(), poolbackup.CreateOptions{
		DownloadLedger: func(path string) error {
			return durable.WriteStream(path, func(output io.Writer) error {
				return ledgerbackup.DownloadBackup(a.ctx, operator, output)
			})
		},
		ScratchDirectory: a.t.TempDir(), KeptCount: 1,
	})
	require.NoError(a.t, err)
}

var (
	artifactCost = budget.Budget{MicroEpsilon: 2_000_000, PicoDelta: 1000}
	fitOptions   = training.Options{GeneratorCost: artifactCost, ReferenceCost: artifactCost}
)

// publishTable trains the first site. Every site then publishes a sample of its generator. The last releaseID of a
// table must be its name.
func (a *alliance) publishTable(data *dataset.Dataset, releaseID string) {
	table := data.Schema.Name
	site, _ := a.openSite(siteNames[0])
	artifacts, err := training.Train(site, data, fitOptions)
	require.NoError(a.t, err)
	for _, name := range siteNames {
		for _, artifact := range artifacts {
			charge := protocol.Charge{
				ArtifactID: artifact.ID,
				Kind:       artifact.Kind,
				Table:      table,
				Revision:   artifact.Revision,
				Cost:       artifactCost,
			}
			coordinatortest.Call(a.t, a.openClient(name), protocol.ChargeArtifact, charge)
		}
	}
	calibration := protocol.Manifest{ReleaseID: agent.GetCalibrationReleaseID(artifacts[0].ID), IsCalibration: true}
	a.publishSamples(table, siteNames[:5], calibration, protocol.StateCalibrated)
	a.publishSamples(table, siteNames, protocol.Manifest{ReleaseID: releaseID}, protocol.StateAccepted)
}

// publishStripe sends one node more concurrent batches than it writes alone. It returns one of those that it packed.
func (a *alliance) publishStripe(table string) (packed protocol.Manifest) {
	source, _ := a.loadModels(table)
	var uploads []*coordinatortest.Upload
	for index := range 4 * len(siteNames) {
		name, releaseID := siteNames[index%len(siteNames)], fmt.Sprint("concurrent-", index)
		site, _ := a.openSite(name)
		content := source.sampleUpload(a.t, releaseID).Content
		uploads = append(uploads, &coordinatortest.Upload{
			Manifest: protocol.Manifest{
				Site: name, ReleaseID: releaseID, Table: table, GeneratorID: source.info.ID,
				ContentDigest: digest.Sum(content), RowCount: rowCounts[table],
			},
			Publisher: &coordinatortest.Site{Client: a.openClient(name), SigningKey: site.SigningKey()},
			Content:   content,
		})
	}
	releases := make([]protocol.Release, len(uploads))
	var sends errgroup.Group
	for index, upload := range uploads {
		sends.Go(func() (err error) {
			releases[index], err = upload.Send(a.ctx, storageNames[0]+".invalid:7400")
			return err
		})
	}
	require.NoError(a.t, sends.Wait())
	node, isPacked := a.openClient(coordinatorName), map[digest.Digest]bool{}
	for request := (protocol.CatalogRequest{}); ; {
		layouts := coordinatortest.Call(a.t, node, protocol.GetCatalogChanges, request).Layouts
		if len(layouts) == 0 {
			break
		}
		for _, layout := range layouts {
			for _, file := range layout.Options.PackedFiles {
				isPacked[file.FileDigest] = true
			}
			request.LayoutRevision = layout.Revision
		}
	}
	for _, release := range releases {
		a.requireVerdict(release, protocol.StateAccepted)
		if isPacked[release.FileDigest] {
			packed = release.Manifest
		}
	}
	require.NotZero(a.t, packed, "the node packed none of %d concurrent batches", len(uploads))
	return packed
}

// publishSamples has each named site publish a sample of the first site's generator.
func (a *alliance) publishSamples(
	table string,
	names []string,
	manifest protocol.Manifest,
	expected protocol.ReleaseState,
) {
	source, _ := a.loadModels(table)
	manifest.GeneratorID, manifest.Revision = source.info.ID, source.info.Revision
	for _, name := range names {
		_, publisher := a.openSite(name)
		release, err := publisher.UploadBatch(a.ctx, manifest, source.sampleUpload(a.t, name+manifest.ReleaseID))
		require.NoError(a.t, err)
		a.requireVerdict(release, expected)
	}
}

// waitForStorageNodes returns once the models are up to date and every shard is stored.
func (a *alliance) waitForStorageNodes(operator *rpc.Client) {
	directory, err := operator.GetDirectory(a.ctx, 0)
	require.NoError(a.t, err)
	for _, node := range directory.StorageNodes {
		a.waitUntil(func(t *assert.CollectT) {
			pending, pendingError := rpc.Call(
				a.ctx,
				operator,
				node.Address,
				protocol.ListPendingModels,
				protocol.PendingModelsRequest{},
			)
			status, statusError := rpc.Call(a.ctx, operator, node.Address, protocol.GetStorageStatus, protocol.Empty{})
			require.NoError(t, errors.Join(pendingError, statusError))
			require.Empty(t, pending.Tables)
			require.True(t, status.IsFullyRedundant)
		})
	}
}

func (a *alliance) writeArchive(pathPrefix string, content storedContent) {
	// The operator's keys issue the others again.
	for _, path := range a.listPaths("*/*.pem") {
		if filepath.Dir(path) != a.getPath(pki.OperatorName) {
			require.NoError(a.t, os.Remove(path))
		}
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(a.t, errors.Join(writer.AddFS(os.DirFS(a.directory)), writer.Close()))
	document, err := json.MarshalIndent(content, "", "  ")
	require.NoError(a.t, err)
	require.NoError(a.t, os.WriteFile(pathPrefix+".zip", archive.Bytes(), 0o644))
	require.NoError(a.t, os.WriteFile(pathPrefix+".json", append(document, '\n'), 0o644))
}

// Few columns and classes keep the stored models small.
var (
	labSchema = schema.MustParse(
		`{name: labs, kind: table, patient_id: patient_id, max_rows_per_patient: 2, label: sepsis, columns: [
		{name: age, type: integer, min: 0, max: 110}, {name: sex, type: category, values: [F, M]},
		{name: temperature, type: float, min: 25, max: 50.4}, {name: white_cells, type: float, min: 0.1, max: 200, scale: log},
		{name: sepsis, type: category, values: ["0", "1"]}]}`,
	)
	scanSchema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label, columns: [
		{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [normal, abnormal]}]}`)
	survivalSchema = schema.MustParse(
		`{name: survival, kind: course, patient_id: patient_id, time: {name: hour, max: 48},
		event: sepsis, columns: [{name: age, type: integer, min: 0, max: 110, static: true},
		{name: sex, type: category, values: [F, M], static: true}, {name: sepsis, type: category, values: ["0", "1"]}]}`,
	)
	tissueSchema = schema.MustParse(`{name: tissue, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: image, type: texture, channels: 1}, {name: label, type: category, values: [normal, abnormal]}]}`)
	// The second revision adds a column, a category value, an outcome and a constraint.
	visitSchemas = []*schema.Schema{
		schema.MustParse(fmt.Sprintf(visitSchemaFormat, "", "", "", "")),
		schema.MustParse(fmt.Sprintf(visitSchemaFormat, ", ward", `, "oxygen > 50"`, ", surgical",
			", {name: oxygen, type: integer, min: 0, max: 100}")),
	}
)

const visitSchemaFormat = `{name: visits, kind: table, patient_id: id, max_rows_per_patient: 2,
	time: {name: hour, unit: hour}, outcomes: [sepsis, stay%s], constraints: ["pulse_peak >= pulse"%s], columns: [
	{name: pulse, type: integer, min: 20, max: 200},
	{name: pulse_peak, type: integer, min: 20, max: 200, derive: {from: pulse, aggregate: max, window: 24}},
	{name: pulse_change, type: integer, min: -100, max: 100, derive: {from: pulse, change: 1}},
	{name: ward, type: category, values: [general, intensive%s]}, {name: stay, type: integer, min: 0, max: 30},
	{name: sepsis, type: category, values: ["0", "1"]}%s]}`

const patientCount = 20_000

func simulateLabs() *dataset.Dataset {
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, patientCount)
	var columns [][]byte
	for _, column := range labSchema.Columns {
		columns = append(columns, data.Columns[data.Schema.FindColumn(column.Name)])
	}
	data.Schema = labSchema
	data.Columns = columns
	return data
}

func simulateScans() *dataset.Dataset {
	data := simulator.Simulate(simulator.ScanSchema(), 1, 0, patientCount)
	data.Schema = scanSchema
	for row, label := range data.Labels() {
		data.Labels()[row] = min(label, 1)
	}
	return data
}

func simulateStays() *dataset.Dataset {
	return simulator.Simulate(simulator.CourseSchema(), 1, 0, patientCount)
}

func simulateSurvival() *dataset.Dataset {
	stays := simulateStays()
	steps := &dataset.Dataset{
		Schema: survivalSchema.DeriveStepSchema(), Patients: stays.Patients,
		PatientCount: stays.PatientCount, PatientIDs: stays.PatientIDs,
	}
	for _, column := range steps.Schema.Columns {
		steps.Columns = append(steps.Columns, stays.Columns[stays.Schema.FindColumn(column.Name)])
	}
	return steps.ArrangeCourses(survivalSchema)
}

func simulateTissue() *dataset.Dataset {
	data := simulateScans()
	data.Schema = tissueSchema.DeriveInputSchema()
	data.DescribeTextures(tissueSchema)
	return data
}

// readVisits reads and checks a simulated export as the first site's 'cirrus site train' would.
func (a *alliance) readVisits(tableSchema *schema.Schema) *dataset.Dataset {
	export, random := []byte("id,hour,pulse,ward,stay,sepsis,oxygen\n"), rand.New(rand.NewPCG(1, 2))
	wards := tableSchema.Columns[tableSchema.FindColumn("ward")].Values
	for patient := range patientCount {
		severity, ward := random.IntN(10), wards[random.IntN(len(wards))]
		for hour := range 2 {
			export = fmt.Appendf(export, "p%d,%d,%d,%s,%d,%d,%d\n", patient, hour, 60+4*severity+random.IntN(30), ward,
				severity+random.IntN(10), min(1, (severity+random.IntN(10))/13), 100-severity-random.IntN(10))
		}
	}
	path := filepath.Join(a.t.TempDir(), "visits.csv")
	require.NoError(a.t, os.WriteFile(path, export, 0o600))
	data, report, err := records.Read(tableSchema, path, records.Options{})
	require.NoError(a.t, err)
	site, _ := a.openSite(siteNames[0])
	inputCheck, err := training.NewInputCheck(site, tableSchema, report, records.Mapping{}, fitOptions)
	require.NoError(a.t, err)
	require.NoError(a.t, inputCheck.DrawVerdict())
	return data
}
