package agent

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
)

// JoinAlliance creates a site with the default local cap in directory, redeems its invitation,
// and caches the schemas. An interrupted call can be repeated.
func JoinAlliance(ctx context.Context, directory string, invitation pki.Invitation) error {
	if role := invitation.Profile.Role; role != protocol.RoleSite {
		return fmt.Errorf("the invitation is for role %q; redeem it with 'cirrus join'", role)
	}
	site, err := state.Create(directory, state.GetDefaultCap())
	if errors.Is(err, fs.ErrExist) {
		site, err = state.Open(directory)
	}
	if err != nil {
		return err
	}
	guard, err := egress.StartGuard(directory, egress.ModeEgressStopped)
	if err != nil {
		return err
	}
	defer guard.Close()
	ctx, cancel := guard.BindContext(ctx)
	defer cancel()
	if err := site.RecordJoin(); err != nil {
		return err
	}
	if err := enrollment.JoinAlliance(
		ctx,
		directory,
		invitation,
		site.SigningKey().Public().(ed25519.PublicKey),
	); err != nil {
		return err
	}
	client, err := exchangeclient.Open(site)
	if err != nil {
		return err
	}
	defer client.Close()
	allianceDirectory, err := client.GetDirectory(ctx)
	if err != nil {
		return err
	}
	return saveSchemas(site, client.RPC.Identity.Name, allianceDirectory)
}

func saveSchemas(site *state.Site, siteName string, directory *protocol.Directory) error {
	var failures []error
	for _, table := range directory.Tables {
		failures = append(failures, saveTable(site, &table, table.MemberSet.HasMember(siteName)))
	}
	return errors.Join(failures...)
}

func saveTable(site *state.Site, table *protocol.Table, isMember bool) error {
	first, err := kind.ParseSchema([]byte(table.Schema))
	if err != nil {
		return err
	}
	// The membership precedes the schema, for which 'cirrus site train' waits.
	membershipError := site.SaveMembership(first.Name, isMember)
	err = site.CacheRevision(first, protocol.FirstRevision)
	for index := 0; err == nil && index < len(table.LaterRevisions); index++ {
		var later *schema.Schema
		revision := protocol.NewSchemaRevision(index + 2)
		if later, err = kind.ParseSchema([]byte(table.LaterRevisions[index].Schema)); err == nil {
			err = site.CacheRevision(later, revision)
		}
		if err == nil {
			err = site.SaveRevisionOpen(first.Name, revision, table.LaterRevisions[index].IsCalibrated)
		}
	}
	return errors.Join(membershipError, err)
}
