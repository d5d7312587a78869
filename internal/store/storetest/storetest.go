// Package storetest gives a test a whole store in memory: the real catalog, log
// and store over a fake KV and bucket, with no instances.
package storetest

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// Gateway is a store, with the writes of a client that never gives up.
type Gateway struct {
	*store.Store
	*store.Write
}

// NewGateway is store.New for a test.
func NewGateway(cfg store.Config) Gateway { return GatewayOf(store.New(cfg)) }

// GatewayOf lets a test write to a store.
func GatewayOf(s *store.Store) Gateway {
	g := Gateway{Store: s}
	g.Write = g.WriteWhile(func() error { return nil })
	return g
}

// WriteWhile returns the writes of a client that waits for as long as waiting returns nil.
func (g Gateway) WriteWhile(waiting Client) *store.Write {
	return g.NewWrite(waiting, catalog.Origin{}, time.Now())
}

// Client is a store.Client that is allowed everything, and waits if the function returns nil.
type Client func() error

// Allowed implements store.Client.
func (Client) Allowed() error { return nil }

// Waiting implements store.Client.
func (c Client) Waiting(catalog.CommandID) error { return c() }

// Rig is a store and its parts.
type Rig struct {
	Gateway
	KV        *memkv.KV
	Backing   *backingtest.Fake
	Catalog   *catalog.Catalog
	CommitLog *commitlog.Log
	Upkeep    *upkeep.Keeper
	Leader    *commitlog.Host
	Notes     Notes
}

// InBothWays runs a test in the witnessed way, and in the direct one. See package identity.
func InBothWays(t *testing.T, test func(t *testing.T, direct bool)) {
	t.Run("witnessed", func(t *testing.T) { test(t, false) })
	t.Run("direct", func(t *testing.T) { test(t, true) })
}

// New returns an empty store, in the witnessed way, that runs until the test ends.
func New(t testing.TB) *Rig { return NewIn(t, false) }

// NewIn is New in either way.
func NewIn(t testing.TB, direct bool) *Rig {
	t.Helper()
	r := &Rig{KV: memkv.New(), Backing: backingtest.New()}
	r.Catalog = catalog.New(r.KV)
	if err := rebuild.Recover(t.Context(), slog.New(slog.DiscardHandler), r.Catalog, r.Backing, 1); err != nil {
		t.Fatal(err)
	}
	log, leader := startLog(t, r.Catalog, r.Backing, direct, &r.Notes)
	r.CommitLog = log.Log
	r.Upkeep = log.Keeper
	r.Leader = leader
	r.Gateway = NewGateway(store.Config{Catalog: r.Catalog, CommitLog: r.CommitLog, Tier: Tier{r.Backing, direct}, Secret: "secret"})
	return r
}

// Log is a gateway's commit log, with its upkeep.
type Log struct {
	*commitlog.Log
	*upkeep.Keeper
}

// NewLog fills in what the upkeep has in common with the log. Unless cfg has witnesses, the catalog has one member.
func NewLog(cfg commitlog.Config, keeping upkeep.Config) Log {
	if cfg.Witnesses == nil {
		cfg.Witnesses = OneMember()
	}
	keeping.Log = commitlog.New(cfg)
	keeping.Catalog = cfg.Catalog
	keeping.Bucket = cfg.Bucket
	keeping.Unguarded = cfg.Unguarded
	return Log{keeping.Log, upkeep.New(keeping)}
}

// Run runs both until ctx ends.
func (l Log) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { l.Keeper.Run(ctx) })
	l.Log.Run(ctx)
	both.Wait()
}

// StartLog runs a gateway's log, and the appender of a catalog of one member, until the test ends.
func StartLog(t testing.TB, c *catalog.Catalog, bucket backing.Bucket) Log {
	log, _ := startLog(t, c, bucket, false, new(Notes))
	return log
}

func startLog(t testing.TB, c *catalog.Catalog, bucket backing.Bucket, direct bool, notes *Notes) (Log, *commitlog.Host) {
	alone := commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}
	watched := backing.WithWatching(bucket)
	host := commitlog.NewHost(commitlog.HostConfig{Bucket: watched, Direct: direct, NoteClaims: notes.add, Throttled: watched.ThrottledLately, Others: alone})
	host.Admit(c.Store())
	log := NewLog(commitlog.Config{Catalog: c, Bucket: bucket, Direct: direct, Members: host}, upkeep.Config{})
	var running sync.WaitGroup
	ctx := t.Context() // a fuzz test's may not be asked for once fuzzing has begun
	running.Go(func() { host.Lead(ctx, c) })
	running.Go(func() { log.Run(ctx) })
	t.Cleanup(running.Wait)
	return log, host
}

// Notes are the disk of a catalog's one member.
type Notes struct {
	mu     sync.Mutex
	claims lineage.Claims
	at     catalog.Position
}

func (n *Notes) add(_ context.Context, at catalog.Head, claims []catalog.CommandID) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.at = at.Position
	n.claims = n.claims.With(lineage.ClaimsAt(at.Number, claims))
	return nil
}

// Noted returns what a rebuild would learn from them.
func (n *Notes) Noted() rebuild.Noted {
	n.mu.Lock()
	defer n.mu.Unlock()
	return rebuild.Noted{Number: n.at.Number, Hash: n.at.Hash, Claims: n.claims.Intents}
}

// Body is data as a front end would hand it over.
func Body(data []byte) store.Body {
	return store.Body{Reader: bytes.NewReader(data), Size: int64(len(data)), Finish: func() (object.Digest, error) {
		return object.Digest{ETag: fmt.Sprintf("%x", md5.Sum(data))}, nil
	}}
}

// StoreZeros gives a bucket every segment of a blob, without taking the memory for them.
func StoreZeros(bucket *backingtest.Fake, blob stripe.Blob) {
	for _, segment := range blob.Segments() {
		bucket.PutZeros(segment.Key, segment.Size)
	}
}

// Tier stores a blob's segments as the real one does, and has no memory. The same bucket stands for the leader's.
type Tier struct {
	Bucket backing.Bucket
	Direct bool // both the gateway and the leader talk to S3 itself
}

// NewBlob implements store.Tier.
func (t Tier) NewBlob(content stripe.ContentID, size int64) stripe.Blob {
	return stripe.NewBlob(content, size, t.PartShape(1, size))
}

// AtHome implements store.Tier.
func (Tier) AtHome(blob stripe.Blob) stripe.Blob { return blob }

// PartShape implements store.Tier.
func (Tier) PartShape(number int, size int64) stripe.Shape {
	return writing.Shapes{Full: stripe.Shape{Data: 10, Rows: 64}}.Of(number, size)
}

// Write implements store.Tier.
func (t Tier) Write(ctx context.Context, blob stripe.Blob, _ writing.Options, body io.Reader) error {
	data := make([]byte, blob.Size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	columns := deal(blob, data)
	var puts errgroup.Group
	for _, segment := range blob.Segments() {
		body := columns[:segment.To-segment.From]
		columns = columns[len(body):]
		puts.Go(func() error { return t.Bucket.Put(ctx, segment.Key, backing.AnyEncryption, body...) })
	}
	return unavailable(puts.Wait())
}

// Confirm implements store.Tier.
func (t Tier) Confirm(ctx context.Context, blob stripe.Blob, witnessed bool) error {
	panel := witness.Panel{Own: witness.NewMember(t.Bucket, t.Bucket, t.Direct).Look}
	gateway := witness.Gateway{Leader: Ask(panel.Decide), Servers: len(backing.Servers(t.Bucket)), AtS3: t.Direct}
	return unavailable(gateway.ConfirmSegments(ctx, blob, witnessed))
}

// Ask returns the call that reaches a member's panel, or its own look.
func Ask(decide func(context.Context, witness.Question) (witness.Answer, error)) witness.Call {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		q, _ := witness.Parse(question)
		answer, err := decide(ctx, q)
		return []byte(answer), err
	}
}

// OneMember is the witnesses of the log in a catalog of one member, which has stored each entry itself.
func OneMember() commitlog.Witnesses {
	return witness.Gateway{Leader: Ask(new(witness.Panel).Decide)}
}

func unavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
}

// read returns a blob's segments laid end to end.
func (t Tier) read(ctx context.Context, blob stripe.Blob) ([]byte, error) {
	keys := blob.SegmentKeys()
	segments := make([][]byte, len(keys))
	var gets errgroup.Group
	for i, key := range keys {
		gets.Go(func() (err error) {
			segments[i], err = t.Bucket.Get(ctx, key)
			return err
		})
	}
	err := gets.Wait()
	return slices.Concat(segments...), unavailable(err)
}

// Open implements store.Tier.
func (t Tier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, _ store.Intent) (store.Stream, error) {
	parts := make([][]byte, len(blobs))
	for i, blob := range blobs {
		stored, err := t.read(ctx, blob)
		if err != nil {
			return nil, err
		}
		parts[i] = gather(blob, stored)
	}
	return stream{bytes.NewReader(slices.Concat(parts...)[offset:][:length])}, nil
}

func deal(blob stripe.Blob, data []byte) (all [][]byte) {
	for i := range blob.Stripes() {
		s := blob.Stripe(i)
		columns := slices.Collect(slices.Chunk(make([]byte, int(s.Data)*s.ChunkSize()), s.ChunkSize()))
		stripe.Key{}.Deal(s.Whole(), data[:s.Size], columns)
		data = data[s.Size:]
		all = append(all, columns...)
	}
	return all
}

// gather is the inverse of deal.
func gather(blob stripe.Blob, stored []byte) []byte {
	var cells [][]byte
	for i := range blob.Stripes() {
		s := blob.Stripe(i)
		size := int(s.Data) * s.ChunkSize()
		cells = s.Whole().Cells(cells, slices.Collect(slices.Chunk(stored[:size], s.ChunkSize())), 0, int(s.Size))
		stored = stored[size:]
	}
	return slices.Concat(cells...)
}

// Forget implements store.Tier.
func (Tier) Forget([]stripe.Blob) {}

// Expect implements store.Tier.
func (Tier) Expect(context.Context, stripe.Blob, int64, int64, store.Intent) {}

// Follow implements store.Tier.
func (Tier) Follow(string, []stripe.Blob, int64, int64) func() { return func() {} }

type stream struct{ *bytes.Reader }

func (stream) Close() error { return nil }

// NoKMS is s3api.KMS for a bucket that has never used a key.
type NoKMS struct{}

// InUse is always false.
func (NoKMS) InUse() bool { return false }

// ShareUse has nothing to share.
func (NoKMS) ShareUse(context.Context) error { return nil }

// KeyOf finds no key.
func (NoKMS) KeyOf(context.Context, string) (string, error) { return "", nil }

// TryRead always succeeds.
func (NoKMS) TryRead(context.Context, ...string) error { return nil }

// Borrow makes a range of a key's bytes a part of an upload. Its ETag is their MD5.
func (g Gateway) Borrow(ctx context.Context, b object.BucketRef, key, id, from string, part object.Part) (object.Part, error) {
	source, err := g.Get(ctx, b, from)
	if err != nil {
		return part, err
	}
	defer source.Close()
	data, err := ReadRange(ctx, source.Again(), part.Offset, part.Size)
	if err != nil {
		return part, err
	}
	part.Digest, _ = Body(data).Finish()
	parts := []object.Part{part}
	err = g.BorrowParts(ctx, b, key, id, parts, source)
	return parts[0], err
}

// ReadRange returns some of a version's bytes, and closes the reading.
func ReadRange(ctx context.Context, r *store.Reading, offset, length int64) ([]byte, error) {
	stream, err := r.Open(ctx, offset, length, store.Intent{})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(stream)
}

// CompleteWith completes an upload with one part, whose ETag the version gets. It repays a loan that remains.
func (g Gateway) CompleteWith(ctx context.Context, b object.BucketRef, key, id string, part object.Part) (object.Version, error) {
	for {
		v, err := g.Complete(ctx, b, key, id, []object.ChosenPart{{Number: part.Number, ETag: part.ETag}}, object.Condition{},
			func(object.Upload, []object.Part) (object.Digest, error) { return part.Digest, nil })
		if !errors.Is(err, object.ErrLoanRemains) {
			return v, err
		}
		if err := g.RepayAll(ctx, b, key, id); err != nil {
			return v, err
		}
	}
}

// RepayAll is Repay, for parts without checksums.
func (g Gateway) RepayAll(ctx context.Context, b object.BucketRef, key, id string) error {
	return g.Repay(ctx, b, key, id, func(ctx context.Context, _ object.Upload, p object.Part, source *store.Reading) (store.Body, func(), error) {
		data, err := ReadRange(ctx, source, p.Offset, p.Size)
		return Body(data), func() {}, err
	})
}
