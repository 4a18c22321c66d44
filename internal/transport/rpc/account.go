package rpc

import (
	"context"
	"maps"

	"cirrus.example/cirrus/internal/protocol"
)

// CompleteAccount fetches the pages that follow account, the first page of the account of site.
func (c *Client) CompleteAccount(ctx context.Context, site string, account *protocol.Account) error {
	for !account.NextArtifactID.IsZero() {
		request := protocol.AccountPageRequest{Site: site, StartArtifactID: account.NextArtifactID}
		page, err := CallLeader(ctx, c, protocol.GetAccountPage, request)
		if err != nil {
			return err
		}
		account.Charges = append(account.Charges, page.Charges...)
		account.NextArtifactID = page.NextArtifactID
		if account.BlockedGenerators == nil {
			account.BlockedGenerators = map[string]string{}
		}
		maps.Copy(account.BlockedGenerators, page.BlockedGenerators)
	}
	return nil
}
