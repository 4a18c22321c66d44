package agent

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

const cachedModelCount = 16

// chargedModel is a decoded artifact whose charge both ledgers hold.
type chargedModel[Model any] struct {
	state.ArtifactInfo
	schema         *schema.Schema
	samplingSecret [32]byte
	model          Model
}

// modelCache is the only source of generators and references, so none is used before its charge.
type modelCache[Model any] struct {
	// ctx is the session's, because concurrent callers share one load.
	ctx     context.Context
	charges *chargeRegistry
	kind    protocol.ArtifactKind
	decode  func(*schema.Schema, []byte) (Model, error)
	models  *expirable.LRU[digest.Digest, *chargedModel[Model]]
	loads   singleflight.Group

	// activeIDs maps a table to the artifact that maintainArtifacts last activated.
	activeIDs sync.Map
}

func newModelCache[Model any](
	ctx context.Context,
	charges *chargeRegistry,
	kind protocol.ArtifactKind,
	decode func(*schema.Schema, []byte) (Model, error),
) *modelCache[Model] {
	models := expirable.NewLRU[digest.Digest, *chargedModel[Model]](cachedModelCount, nil, 0)
	return &modelCache[Model]{ctx: ctx, charges: charges, kind: kind, decode: decode, models: models}
}

// activateModel charges an artifact, and makes it the one that its table uses without a request.
func (c *modelCache[Model]) activateModel(table string, id digest.Digest) error {
	if _, err := c.getModel(table, id); err != nil {
		return err
	}
	c.activeIDs.Store(table, id)
	return nil
}

// getActiveID returns the zero digest until an artifact of table is activated.
func (c *modelCache[Model]) getActiveID(table string) digest.Digest {
	stored, _ := c.activeIDs.Load(table)
	id, _ := stored.(digest.Digest)
	return id
}

// getModel returns the artifact of table with the given ID, or the newest one if id is zero.
func (c *modelCache[Model]) getModel(table string, id digest.Digest) (*chargedModel[Model], error) {
	if id.IsZero() {
		newest, err := listNewestArtifacts(c.charges.site, c.kind)
		if err != nil {
			return nil, err
		}
		id = newest[table].ID
		if id.IsZero() {
			return nil, protocol.NewError(
				protocol.CodeNotFound,
				"this site has no %s for table %q; run 'cirrus site train'",
				c.kind,
				table,
			)
		}
	}
	loaded, err, _ := c.loads.Do(table+"/"+id.String(), func() (any, error) {
		if cached, isCached := c.models.Get(id); isCached && cached.Table == table {
			return cached, nil
		}
		return c.loadModel(table, id)
	})
	return loaded.(*chargedModel[Model]), err
}

func (c *modelCache[Model]) loadModel(table string, id digest.Digest) (*chargedModel[Model], error) {
	artifact, err := c.charges.site.LoadArtifact(id)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && (artifact.Kind != c.kind || artifact.Table != table)) {
		return nil, protocol.NewError(
			protocol.CodeNotFound,
			"this site has no %s %s for table %q; 'cirrus site budget' lists them",
			c.kind,
			id,
			table,
		)
	} else if err != nil {
		return nil, newUnreadableError(err)
	}
	loaded := &chargedModel[Model]{ArtifactInfo: artifact.ArtifactInfo, samplingSecret: artifact.SamplingSecret}
	if loaded.schema, err = c.charges.site.LoadSchema(table); err != nil {
		return nil, newUnreadableError(err)
	}
	if loaded.model, err = c.decode(loaded.schema, artifact.Model); err != nil {
		return nil, newUnreadableError(err)
	}
	if err := c.charges.ensureCharged(c.ctx, artifact.ArtifactInfo); err != nil {
		return nil, err
	}
	c.models.Add(id, loaded)
	return loaded, nil
}

// newUnreadableError marks the failure to read a local file as a refusal, which a retry does not fix.
func newUnreadableError(cause error) error {
	return protocol.NewError(protocol.CodeNotFound, "%v", cause)
}

// listNewestArtifacts returns each table's newest artifact of the given kind.
func listNewestArtifacts(site *state.Site, kind protocol.ArtifactKind) (map[string]state.ArtifactInfo, error) {
	artifacts, err := listAnnouncedArtifacts(site)
	newest := map[string]state.ArtifactInfo{}
	for _, artifact := range slices.DeleteFunc(artifacts, func(a state.ArtifactInfo) bool { return a.Kind != kind }) {
		newest[artifact.Table] = artifact
	}
	return newest, err
}
