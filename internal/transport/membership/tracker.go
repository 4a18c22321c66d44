// Package membership follows the alliance's directory for a server that is not a coordinator,
// and authorizes callers against it.
package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const refreshTimeout = time.Second

var savedFormat = codec.Format{Name: "cirrus saved directory", Version: 1}

type savedDirectory struct {
	Directory *protocol.Directory
	Digest    digest.Digest
}

// Snapshot is one immutable revision of the directory, indexed for lookups.
type Snapshot struct {
	*protocol.Directory
	*memberIndex
	schemas map[schemaKey]func() (*schema.Schema, error)
}

// memberIndex is shared by the snapshots that share the slice Directory.Members.
type memberIndex struct {
	members          map[string]protocol.Member
	getMembersDigest func() digest.Digest
}

func newMemberIndex(members []protocol.Member) *memberIndex {
	index := &memberIndex{
		members:          make(map[string]protocol.Member, len(members)),
		getMembersDigest: sync.OnceValue(func() digest.Digest { return protocol.EncodeMembers(members).Digest }),
	}
	for _, member := range members {
		index.members[member.Name] = member
	}
	return index
}

// Tracker holds the newest known directory. It saves each revision, so that a server which
// restarts while every coordinator is down can still authorize readers.
type Tracker struct {
	// OnChange, if set before CatchUp and Run, follows each new snapshot. It must not block.
	OnChange func()

	client   *rpc.Client
	path     string
	snapshot atomic.Pointer[Snapshot]
	barrier  coalesce.Barrier
	// lastPollTime is when the leader last answered the poll of Run, or nil.
	lastPollTime atomic.Pointer[time.Time]
	// refusals holds at most one call of ReportRefusal.
	refusals chan struct{}

	// copiers has the background goroutines that copy from other nodes.
	copiers   sync.WaitGroup
	transfers transferSet

	installMutex sync.Mutex
	// liveRevision is the last revision received from another node.
	liveRevision uint64
}

// NewTracker returns a tracker that starts from the directory saved at path, if that is intact.
func NewTracker(client *rpc.Client, path string) *Tracker {
	tracker := &Tracker{client: client, path: path, refusals: make(chan struct{}, 1)}
	saved, err := loadDirectory(path)
	if err != nil {
		saved = savedDirectory{Directory: new(protocol.Directory)}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("the saved directory is unusable", "path", path, "error", err)
		}
	}
	tracker.snapshot.Store(newSnapshot(saved.Directory))
	return tracker
}

func loadDirectory(path string) (saved savedDirectory, _ error) {
	encoded, err := os.ReadFile(path)
	// The digest also covers the fields of a later release, which savedDirectory drops.
	var raw struct{ Directory cbor.RawMessage }
	if err == nil {
		err = cmp.Or(savedFormat.Unmarshal(encoded, &saved), savedFormat.Unmarshal(encoded, &raw))
	}
	if err == nil && saved.Digest != digest.Sum(raw.Directory) {
		err = errors.New("the content does not match its digest")
	}
	return saved, err
}

type schemaKey struct {
	table    string
	revision protocol.SchemaRevision
}

func newSnapshot(directory *protocol.Directory) *Snapshot {
	return deriveSnapshot(directory, &Snapshot{Directory: new(protocol.Directory)})
}

// deriveSnapshot reuses the member index and the parsed schemas of previous where they are unchanged.
func deriveSnapshot(directory *protocol.Directory, previous *Snapshot) *Snapshot {
	snapshot := &Snapshot{directory, previous.memberIndex, map[schemaKey]func() (*schema.Schema, error){}}
	if members := directory.Members; len(members) == 0 || len(members) != len(previous.Members) ||
		&members[0] != &previous.Members[0] {
		snapshot.memberIndex = newMemberIndex(members)
	}
	for _, table := range directory.Tables {
		for _, revision := range table.ListRevisions() {
			key := schemaKey{table.Name, revision}
			selected, _ := table.SelectRevision(revision) // The table lists it.
			if old, err := previous.FindRevision(table.Name, revision); err == nil && old.Schema == selected.Schema {
				snapshot.schemas[key] = previous.schemas[key]
				continue
			}
			snapshot.schemas[key] = sync.OnceValues(
				func() (*schema.Schema, error) { return kind.ParseSchema([]byte(selected.Schema)) },
			)
		}
	}
	return snapshot
}

// differsOnlyInThresholds disregards the revisions and signatures. other may be nil.
func (s *Snapshot) differsOnlyInThresholds(other *Snapshot) bool {
	return other != nil && s.memberIndex == other.memberIndex && s.ComputeSiteDigest() == other.ComputeSiteDigest()
}

// installDirectory takes a leader's answer. Revisions only grow, also across restores, because a directory is
// disclosed only once it is acknowledged. The first answer after a restart replaces any saved directory.
func (t *Tracker) installDirectory(directory *protocol.Directory) {
	updateProfile(func() {
		t.client.RecordKeyHistory(directory.KeyHistory)
		t.client.Identity.RecordLineage(directory.PoolOrigin.GetLineage())
	})
	t.installMutex.Lock()
	defer t.installMutex.Unlock()
	if directory.Revision > t.liveRevision {
		t.replaceSnapshot(directory)
	}
}

// replaceSnapshot requires installMutex.
func (t *Tracker) replaceSnapshot(directory *protocol.Directory) {
	t.liveRevision = directory.Revision
	t.snapshot.Store(deriveSnapshot(directory, t.GetSnapshot()))
	if t.OnChange != nil {
		t.OnChange()
	}
}

func (t *Tracker) saveSnapshot(snapshot *Snapshot) error {
	saved := savedDirectory{Directory: snapshot.Directory, Digest: digest.Sum(codec.Marshal(snapshot.Directory))}
	if err := durable.WriteFile(t.path, savedFormat.Marshal(saved)); err != nil {
		// An outdated copy could admit a suspended member after a restart.
		return errors.Join(err, os.RemoveAll(t.path))
	}
	return nil
}

// GetSnapshot returns the newest known directory, which is empty before the first one arrives.
func (t *Tracker) GetSnapshot() *Snapshot { return t.snapshot.Load() }

// Refresh fetches the current directory from the leading coordinator.
func (t *Tracker) Refresh(ctx context.Context) error {
	err := t.barrier.Run(ctx, func() error {
		ctx, cancel := idle.WithTimeout(context.WithoutCancel(ctx), refreshTimeout)
		defer cancel()
		directory, err := t.fetchDirectory(ctx, 0)
		if err == nil {
			t.installDirectory(directory)
		}
		return err
	})
	if err != nil {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"%s cannot refresh its directory: %v",
			t.client.Identity.Name,
			err,
		)
	}
	return nil
}

// FindMember returns the active member that peer names.
func (t *Tracker) FindMember(ctx context.Context, peer protocol.Peer) (protocol.Member, error) {
	return t.checkMember(ctx, peer.Name, func(member protocol.Member) error { return member.CheckPeer(peer) })
}

// FindSigner is FindMember, and also requires that verify accepts the member's signing key. A mismatch is
// final only after a refresh, because the member may have joined again with a new key.
func (t *Tracker) FindSigner(
	ctx context.Context, peer protocol.Peer, verify func(ed25519.PublicKey) error,
) (protocol.Member, error) {
	return t.checkMember(ctx, peer.Name, func(member protocol.Member) error {
		if err := member.CheckPeer(peer); err != nil {
			return err
		}
		return verify(member.SigningKey)
	})
}

// Authorize is the authorization function of an rpc.Router.
func (t *Tracker) Authorize(ctx context.Context, caller protocol.Caller) error {
	_, err := t.checkMember(ctx, caller.Name, func(member protocol.Member) error { return member.CheckCaller(caller) })
	return err
}

// checkMember refuses finally only on the evidence of a refreshed directory. Without one it answers
// protocol.CodeUnavailable, because even a suspension may have been lifted.
func (t *Tracker) checkMember(
	ctx context.Context,
	name string,
	check func(protocol.Member) error,
) (protocol.Member, error) {
	member := t.GetSnapshot().members[name]
	if check(member) == nil {
		return member, nil
	}
	if err := t.Refresh(ctx); err != nil {
		return member, err
	}
	member = t.GetSnapshot().members[name]
	return member, check(member)
}

// FindSchema returns the schema of a table, and refreshes the directory for an unknown name or revision.
func (t *Tracker) FindSchema(
	ctx context.Context,
	table string,
	revision protocol.SchemaRevision,
) (*schema.Schema, error) {
	if t.GetSnapshot().schemas[schemaKey{table, revision}] == nil {
		if err := t.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return t.GetSnapshot().ParseSchema(table, revision)
}

// ParseSchema returns the schema of a table. It parses each one once.
func (s *Snapshot) ParseSchema(table string, revision protocol.SchemaRevision) (*schema.Schema, error) {
	if parse := s.schemas[schemaKey{table, revision}]; parse != nil {
		return parse()
	}
	_, err := s.FindRevision(table, revision)
	return nil, err
}
