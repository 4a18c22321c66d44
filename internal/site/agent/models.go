package agent

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/rpc"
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

	// active maps a tableRevision to the state.ArtifactInfo that maintainArtifacts last activated.
	active sync.Map
	// firstActivationTimes maps a table to the time.Time of its first activation.
	firstActivationTimes sync.Map
	// isOpen reports whether a later revision takes releases. It is set for generators.
	isOpen func(tableRevision) bool
}

// tableRevision has its own artifacts. A site scores every revision of which it has a reference, and keeps an
// earlier revision's generator until a later revision takes releases.
type tableRevision struct {
	table    string
	revision protocol.SchemaRevision
}

func getTableRevision(artifact state.ArtifactInfo) tableRevision {
	return tableRevision{artifact.Table, artifact.Revision}
}

// isOpenIn reports whether r takes releases, or is a first revision, which nothing could replace.
func (r tableRevision) isOpenIn(directory *protocol.Directory) bool {
	table, err := directory.FindRevision(r.table, r.revision)
	return r.revision == protocol.FirstRevision || (err == nil && table.IsCalibrated)
}

// selectDefault takes one table's artifacts, oldest first. It returns the newest whose revision is open, or else the
// newest, or the zero value.
func selectDefault(artifacts []state.ArtifactInfo, isOpen func(tableRevision) bool) (selected state.ArtifactInfo) {
	for index, artifact := range slices.Backward(artifacts) {
		if artifact.Revision == protocol.FirstRevision || isOpen == nil || isOpen(getTableRevision(artifact)) {
			return artifact
		} else if index == len(artifacts)-1 {
			selected = artifact
		}
	}
	return selected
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

// activateModel charges an artifact, and makes it the one that its revision uses without a request.
func (c *modelCache[Model]) activateModel(table string, id digest.Digest) error {
	loaded, err := c.getChargedModel(table, id)
	if err == nil {
		c.active.Store(getTableRevision(loaded.ArtifactInfo), loaded.ArtifactInfo)
		c.firstActivationTimes.LoadOrStore(table, time.Now())
	}
	return err
}

// getActiveID returns the default among the activated artifacts of table, or the zero digest.
func (c *modelCache[Model]) getActiveID(table string) digest.Digest {
	var artifacts []state.ArtifactInfo
	for _, stored := range c.active.Range {
		if artifact := stored.(state.ArtifactInfo); artifact.Table == table {
			artifacts = append(artifacts, artifact)
		}
	}
	slices.SortFunc(artifacts, func(a, b state.ArtifactInfo) int { return a.Sequence - b.Sequence })
	return selectDefault(artifacts, c.isOpen).ID
}

// getRevisionID returns the zero digest until an artifact of key is activated.
func (c *modelCache[Model]) getRevisionID(key tableRevision) digest.Digest {
	stored, _ := c.active.Load(key)
	artifact, _ := stored.(state.ArtifactInfo)
	return artifact.ID
}

// getRevisionModel returns the activated artifact of key, or else its newest one.
func (c *modelCache[Model]) getRevisionModel(key tableRevision) (_ *chargedModel[Model], err error) {
	id := c.getRevisionID(key)
	if id.IsZero() {
		isSelected := func(artifact state.ArtifactInfo) bool { return getTableRevision(artifact) == key }
		if id, err = c.findDefaultID(key.revision.DescribeTable(strconv.Quote(key.table)), isSelected); err != nil {
			return nil, err
		}
	}
	return c.getModel(key.table, id)
}

// findDefaultID applies selectDefault to the stored artifacts that isSelected accepts and description names.
func (c *modelCache[Model]) findDefaultID(
	description string, isSelected func(state.ArtifactInfo) bool,
) (id digest.Digest, _ error) {
	artifacts, err := c.charges.site.ListArtifacts()
	if err != nil {
		return id, err
	}
	artifacts, delay := selectAnnounced(c.charges.site, slices.DeleteFunc(
		artifacts,
		func(a state.ArtifactInfo) bool { return a.Kind != c.kind || !isSelected(a) },
	))
	due := slices.DeleteFunc(slices.Clone(artifacts), func(artifact state.ArtifactInfo) bool {
		return c.getReplacementDelay(artifact.Table, artifact.ID) > 0
	})
	// getModel waits for an artifact that is not due.
	if id = cmp.Or(selectDefault(due, c.isOpen).ID, selectDefault(artifacts, c.isOpen).ID); !id.IsZero() {
		return id, nil
	}
	return id, cmp.Or[error](delay, protocol.NewError(protocol.CodeNotFound,
		"this site has no %s for %s; run 'cirrus site train'", c.kind, description))
}

// getModel returns the artifact of table with the given ID, or the default one if id is zero.
func (c *modelCache[Model]) getModel(table string, id digest.Digest) (_ *chargedModel[Model], err error) {
	if id.IsZero() {
		isSelected := func(artifact state.ArtifactInfo) bool { return artifact.Table == table }
		if id, err = c.findDefaultID("table "+strconv.Quote(table), isSelected); err != nil {
			return nil, err
		}
	}
	if delay := c.getReplacementDelay(table, id); delay > 0 {
		if err := rpc.Sleep(c.ctx, delay); err != nil {
			return nil, err
		}
	}
	return c.getChargedModel(table, id)
}

func (c *modelCache[Model]) getChargedModel(table string, id digest.Digest) (*chargedModel[Model], error) {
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
	if loaded.schema, err = c.charges.site.LoadRevision(table, artifact.Revision); err != nil {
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
