package compatibility

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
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
	a.publishTable(simulateLabs())
	operator := a.openClient(pki.OperatorName)
	require.NoError(t, enrollment.RotateKeys(a.ctx, operator))
	require.NoError(t, enrollment.RetireKeys(a.ctx, operator, true))
	members := protocol.TableMembershipRequest{Table: scanSchema.Name, Members: siteNames}
	coordinatortest.Call(t, operator, protocol.SetTableMembership, members)
	a.publishTable(simulateScans())
	coordinatortest.Call(
		t,
		operator,
		protocol.Recall,
		protocol.RecallRequest{RequestID: "recall", Site: siteNames[3], ReleaseID: "labs", Reason: "example"},
	)
	a.startAgent() // It writes the charge receipts.
	a.waitForStorageNodes(operator)
	a.waitForTiles(operator, 1)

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
	for _, tableSchema := range []*schema.Schema{labSchema, scanSchema} {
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

// publishTable trains the first site. Every site then publishes samples of its generator, with the
// name of the table as their release ID.
func (a *alliance) publishTable(data *dataset.Dataset) {
	table := data.Schema.Name
	cost := budget.Budget{MicroEpsilon: 2_000_000, PicoDelta: 1000}
	site, _ := a.openSite(siteNames[0])
	artifacts, err := training.Train(site, data, training.Options{GeneratorCost: cost, ReferenceCost: cost})
	require.NoError(a.t, err)
	for _, name := range siteNames {
		for _, artifact := range artifacts {
			charge := protocol.Charge{ArtifactID: artifact.ID, Kind: artifact.Kind, Table: table, Cost: cost}
			coordinatortest.Call(a.t, a.openClient(name), protocol.ChargeArtifact, charge)
		}
	}
	generatorID, _, _ := a.loadModels(table)
	calibration := protocol.Manifest{ReleaseID: agent.GetCalibrationReleaseID(generatorID), IsCalibration: true}
	a.publishSamples(table, siteNames[:4], calibration, protocol.StateCalibrated)
	a.publishSamples(table, siteNames, protocol.Manifest{ReleaseID: table}, protocol.StateAccepted)
}

// publishSamples has each named site publish a sample of the first site's generator.
func (a *alliance) publishSamples(
	table string,
	names []string,
	manifest protocol.Manifest,
	expected protocol.ReleaseState,
) {
	generatorID, source, _ := a.loadModels(table)
	manifest.GeneratorID = generatorID
	for _, name := range names {
		_, publisher := a.openSite(name)
		release, err := publisher.UploadBatch(
			a.ctx,
			manifest,
			source.Sample(digest.Sum([]byte(name+manifest.ReleaseID)), rowCounts[table]).EncodeUpload(),
		)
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
)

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
