package agent

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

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

// saveSchemas never replaces a cached schema: its patient_id and row bound define the privacy
// unit, which the exchange must not be able to change.
func saveSchemas(site *state.Site, siteName string, directory *protocol.Directory) error {
	var failures []error
	for _, table := range directory.Tables {
		registered, err := kind.ParseSchema([]byte(table.Schema))
		if err != nil {
			failures = append(failures, err)
			continue
		}
		// This precedes the schema, for which 'cirrus site train' waits.
		failures = append(failures, site.SaveMembership(registered.Name, table.MemberSet.HasMember(siteName)))
		cached, err := site.LoadSchema(registered.Name)
		if errors.Is(err, fs.ErrNotExist) {
			err = site.SaveSchema(registered)
		} else if err == nil && cached.Digest() != registered.Digest() {
			err = fmt.Errorf("the exchange lists another schema for table %q than this site holds", table.Name)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
