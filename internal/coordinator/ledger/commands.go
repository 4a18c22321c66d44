package ledger

import (
	"reflect"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// commandTable has each command's stored name, the cluster version that introduces it, and the roles
// that may cause it.
var commandTable = []commandType{
	declareCommand[AbortAttempts]("abort-attempts", protocol.ClusterVersion1, protocol.RoleStorage),
	declareCommand[AddTable]("add-table", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[ChangeStorageNodes]("change-storage-nodes", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[ChargeArtifact]("charge-artifact", protocol.ClusterVersion1, protocol.RoleSite),
	declareCommand[ConfirmCharges]("confirm-charges", protocol.ClusterVersion1, protocol.RoleSite),
	declareCommand[Invite]("invite", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[Join]("join", protocol.ClusterVersion1, protocol.RoleAnonymous),
	declareCommand[RaiseClusterVersion]("raise-cluster-version", protocol.ClusterVersion1, protocol.RoleCoordinator),
	declareCommand[Recall]("recall", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[RecordScores]("record-scores", protocol.ClusterVersion1, protocol.RoleCoordinator),
	declareCommand[RecoverCatalog]("recover-catalog", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[RegisterModel]("register-model", protocol.ClusterVersion1, protocol.RoleStorage),
	declareCommand[RegisterRelease]("register-release", protocol.ClusterVersion1, protocol.RoleStorage),
	declareCommand[ReplaceKey]("replace-key", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[ReplaceLayouts]("replace-layouts", protocol.ClusterVersion1, protocol.RoleStorage),
	declareCommand[Resume]("resume", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[SetColluderCount]("set-colluder-count", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[SetLimits]("set-limits", protocol.ClusterVersion1, protocol.RoleOperator),
	declareCommand[SetSuspension]("set-suspension", protocol.ClusterVersion1, protocol.RoleOperator),

	declareCommand[Block]("block", protocol.ClusterVersion2, protocol.RoleCoordinator),
	declareCommand[CancelInvitation]("cancel-invitation", protocol.ClusterVersion2, protocol.RoleOperator),
	declareCommand[ChargeArtifactWithinCap]("charge-artifact-within-cap", protocol.ClusterVersion2, protocol.RoleSite),
	declareCommand[SkipLostFiles]("skip-lost-files", protocol.ClusterVersion2, protocol.RoleStorage),
	declareCommand[UpdateChecks]("update-checks", protocol.ClusterVersion2, protocol.RoleCoordinator),

	declareCommand[ChangeKeys]("change-keys", protocol.ClusterVersion3, protocol.RoleOperator),
	declareCommand[ConfirmGeneration]("confirm-generation", protocol.ClusterVersion3, protocol.MemberRoles...),
	declareCommand[RecoverKeyChange]("recover-key-change", protocol.ClusterVersion3, protocol.RoleCoordinator),
	declareCommand[RestoreTile]("restore-tile", protocol.ClusterVersion3, protocol.RoleOperator),
	declareCommand[SealTile]("seal-tile", protocol.ClusterVersion3, protocol.RoleCoordinator),
	declareCommand[SetTableMembership]("set-table-membership", protocol.ClusterVersion3, protocol.RoleOperator),
	declareCommand[withSealedRecords]("with-sealed-records", protocol.ClusterVersion3, protocol.RoleCoordinator),

	declareCommand[Fence]("fence", protocol.ClusterVersion4, protocol.RoleOperator),
	declareCommand[FinishRemoval]("finish-removal", protocol.ClusterVersion4, protocol.RoleCoordinator),
	declareCommand[RecoverRevocation]("recover-revocation", protocol.ClusterVersion4, protocol.RoleOperator),
	declareCommand[withGuard]("with-guard", protocol.ClusterVersion4, protocol.MemberRoles...),

	declareCommand[AbandonFiles]("abandon-files", protocol.ClusterVersion5, protocol.RoleOperator),
	declareCommand[AlterTable]("alter-table", protocol.ClusterVersion5, protocol.RoleOperator),
	declareCommand[ReplaceLayoutTile]("replace-layout-tile", protocol.ClusterVersion5, protocol.RoleCoordinator),
	declareCommand[Restore]("restore", protocol.ClusterVersion5, protocol.RoleCoordinator),
	declareCommand[SetZones]("set-zones", protocol.ClusterVersion5, protocol.RoleOperator),

	declareCommand[AbandonLostFiles]("abandon-lost-files", protocol.ClusterVersion6, protocol.RoleOperator),
	declareCommand[CancelCalibration]("cancel-calibration", protocol.ClusterVersion6, protocol.RoleCoordinator),
}

var commandTypes, commandNames = indexCommands(commandTable)

type commandType struct {
	name      string
	valueType reflect.Type
	since     protocol.ClusterVersion
	roles     []protocol.Role
	decode    func(body []byte) (decodedCommand, error)
	// decodeValue decodes a stored outcome.
	decodeValue func(encoded []byte) (any, error)
}

func declareCommand[C Command[Value], Value any](
	name string, since protocol.ClusterVersion, roles ...protocol.Role,
) commandType {
	decode := func(body []byte) (decodedCommand, error) {
		var command C
		err := codec.UnmarshalStrict(body, &command)
		return decodedCommand{command, func(tx *transaction) (any, error) { return command.apply(tx) }}, err
	}
	decodeValue := func(encoded []byte) (any, error) {
		var value Value
		err := codec.Unmarshal(encoded, &value)
		return value, err
	}
	return commandType{
		name:        name,
		valueType:   reflect.TypeFor[C](),
		since:       since,
		roles:       roles,
		decode:      decode,
		decodeValue: decodeValue,
	}
}

func indexCommands(table []commandType) (map[string]commandType, map[reflect.Type]string) {
	types := map[string]commandType{}
	names := map[reflect.Type]string{}
	for _, declared := range table {
		if _, exists := types[declared.name]; exists {
			panic("command " + declared.name + " is declared twice")
		}
		types[declared.name] = declared
		names[declared.valueType] = declared.name
	}
	return types, names
}
