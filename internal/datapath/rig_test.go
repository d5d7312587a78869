package datapath_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/link/linktest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// directory puts column i of every stripe on instance i, and never learns of a loss.
type directory struct {
	otherHomes []string
	mu         sync.Mutex
	instances  []wire.Instance
	parity     int
	placed     map[stripe.ID]bool
	refilling  map[stripe.ID]bool
	reports    map[fleet.Trouble][]uint8
	home       atomic.Pointer[string] // of every stripe, if set
	formerHome atomic.Pointer[string]
	unplaced   atomic.Int64
	lookups    atomic.Int64
	lacking    sync.Map // the stripes that recovery would load
	stuck      bool     // no instance ever starts
}

func (d *directory) holders(s stripe.Stripe) (holders []fleet.Holder) {
	for i := range min(int(s.Data)+d.parity, len(d.instances)) {
		holders = append(holders, fleet.Holder{Column: uint8(i), Instance: d.instances[i]})
	}
	return holders
}

func (d *directory) Locate(_ context.Context, s stripe.Stripe, use fleet.Use) (fleet.Location, error) {
	d.lookups.Add(1)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.placed[s.ID] {
		return fleet.Location{Holders: d.holders(s)}, nil
	}
	refill := use != (fleet.Use{}) && !d.refilling[s.ID]
	d.refilling[s.ID] = d.refilling[s.ID] || refill
	return fleet.Location{Refill: refill}, nil
}

func (d *directory) Home(stripe.ID) (string, bool) { return "", true }

func (d *directory) FormerHomes(stripe.ID) []string { return nil }

func (d *directory) OtherHomes(stripe.ID) []string { return d.otherHomes }

func (d *directory) Guard(ctx context.Context, _ string, call func(context.Context) error) error {
	return call(ctx)
}

func (d *directory) Expect(stripe.Stripe) bool { return len(d.instances) > 0 }

func (d *directory) Unplaced(s stripe.Stripe) {
	d.unplaced.Add(1)
	d.lacking.Store(s, true)
}

// directoryAt is the directory as the gateway at a peer address sees it.
type directoryAt struct {
	*directory
	address string
}

func (d directoryAt) Home(stripe.ID) (string, bool) {
	if home := d.home.Load(); home != nil && *home != d.address {
		return *home, false
	}
	return "", true
}

func (d directoryAt) FormerHomes(id stripe.ID) []string {
	if _, here := d.Home(id); here && d.formerHome.Load() != nil {
		return []string{*d.formerHome.Load()}
	}
	return nil
}

func (d *directory) Place(ctx context.Context, s stripe.Stripe, _ fleet.Reason) (targets []fleet.Target, _ error) {
	if d.stuck {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for _, h := range d.holders(s) {
		targets = append(targets, fleet.Target{Holder: h})
	}
	return targets, nil
}

func (d *directory) Placed(s stripe.Stripe, stored, failed []fleet.Holder) {
	if len(failed) > 0 {
		d.lacking.Store(s, true)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(stored) > 0 {
		d.placed[s.ID] = true
	}
}

func (d *directory) Report(_ stripe.Stripe, h fleet.Holder, t fleet.Trouble) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reports[t] = append(d.reports[t], h.Column)
}

func (d *directory) Forget(blobs []stripe.Blob) {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.placed)
}

type options struct {
	hearsEvictions func() bool

	shape         stripe.Shape
	key           stripe.Key
	parity, slots int
	memory, cache int64
	disk          int64
	diskDir       string
	linkRate      float64
	linked        reading.Linked
	batches       bool // otherwise new stripes leave for instances at once, which keeps tests quick
}

func usual() options {
	return options{shape: stripe.Shape{Data: 4, Rows: 40}, key: stripe.NewKey(clusterSecret), parity: 2, slots: 6, memory: 1 << 30, disk: 1 << 30}
}

type rig struct {
	*testing.T
	*datapath.Tier
	platform  *linktest.Platform
	bucket    *backingtest.Fake
	directory *directory
	options   options
	random    *rand.ChaCha8
	blobs     []stripe.Blob
	data      []byte
}

func newRig(t *testing.T, o options, sizes ...int64) *rig {
	return newRigOn(t, backingtest.New(), o, sizes...)
}

func newRigOn(t *testing.T, bucket *backingtest.Fake, o options, sizes ...int64) *rig {
	r := &rig{T: t, platform: linktest.New(t, 64<<20), bucket: bucket, random: rand.NewChaCha8([32]byte{1})}
	r.directory = &directory{parity: o.parity, placed: map[stripe.ID]bool{}, refilling: map[stripe.ID]bool{}, reports: map[fleet.Trouble][]uint8{}}
	r.options = o
	first := r.addGateway()
	r.Tier = first.Tier
	r.directory.home.Store(&first.address)
	for slot := range wire.Slot(o.slots) {
		inst, _, err := first.hub.Adopt(t.Context(), slot, wire.Generation{Epoch: 1})
		r.must(err)
		r.directory.instances = append(r.directory.instances, inst)
	}
	r.write(sizes...)
	r.settle()
	r.restoreLacking()
	r.settle()
	return r
}

// restoreLacking does what a real directory does for stripes that missed their instances, as they may on a crowded machine or with little
// memory: it restores them until they are whole. One attempt is not enough, since the hub remembers a silent instance for a while.
func (r *rig) restoreLacking() {
	for s := range r.directory.lacking.Range {
		r.eventually("a stripe that missed its instances is restored", func() bool {
			err := r.Placer.Restore(r.Context(), s.(stripe.Stripe))
			if !errors.Is(err, link.ErrSilent) && !errors.Is(err, context.DeadlineExceeded) {
				r.must(err)
			}
			return err == nil
		})
	}
}

// write adds blobs to the rig's object.
func (r *rig) write(sizes ...int64) {
	for _, size := range sizes {
		blob, b := r.Writer.NewBlob(stripe.NewContentID(), size), make([]byte, size)
		r.random.Read(b)
		r.must(r.Writer.Write(r.Context(), blob, writing.Options{}, bytes.NewReader(b)))
		r.blobs, r.data = append(r.blobs, blob), append(r.data, b...)
	}
}

const clusterSecret = "the secret of this cluster"

// gateway is a tier that shares the rig's instances, bucket and directory.
type gateway struct {
	*datapath.Tier
	hub     *link.Hub
	address string
}

func (r *rig) addGateway() gateway {
	n, err := network.New(network.Config{ClusterSecret: clusterSecret})
	r.must(err)
	listener, err := n.ListenForNodes("127.0.0.1:0")
	r.must(err)
	peers := reading.Peers{Address: listener.Addr().String(), Server: rpc.NewServer(clusterSecret), Client: rpc.NewClient(n, clusterSecret)}
	hub, _ := r.platform.NewHub()
	o := r.options
	g := gateway{hub: hub, address: peers.Address, Tier: datapath.New(datapath.Config{
		Bucket: r.bucket, Linked: o.linked, Hub: hub, Directory: directoryAt{r.directory, peers.Address}, Peers: peers, Shape: o.shape, Key: o.key,
		HearsEvictions: o.hearsEvictions, LinkRate: o.linkRate, MemoryLimit: o.memory, CacheSize: o.cache, Spool: &spool.Disk{Dir: cmp.Or(o.diskDir, r.TempDir()), Limit: o.disk}, Logger: slog.New(slog.DiscardHandler),
	})}
	if !o.batches {
		g.Placer.Drain()
	}
	go peers.Server.Serve(r.Context(), listener)
	r.Cleanup(peers.Client.Close)
	return g
}

// through returns the rig as seen from another gateway.
func (r *rig) through(g gateway) *rig {
	other := *r
	other.Tier = g.Tier
	return &other
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("never happened: %s; %+v", what, r.Stats())
		}
	}
}

func (r *rig) settle() {
	r.Helper()
	r.eventually("all memory is given back", func() bool {
		s := r.Stats()
		return s.Backlog.HeldBytes == 0 && s.ReadBuffers == 0 && s.YoungBytes == 0 && s.Streams == 0 && s.Spool.UsedBytes == 0
	})
}

func (r *rig) read(offset, length int64) error {
	s, err := r.Reader.Open(r.Context(), r.blobs, offset, length, reading.Intent{Skim: offset%2 == 1})
	if err != nil {
		return err
	}
	defer s.Close()
	var got bytes.Buffer
	_, err = s.WriteTo(&got)
	if want := r.data[offset:][:length]; !bytes.HasPrefix(want, got.Bytes()) || err == nil && got.Len() != len(want) {
		r.Errorf("wrong bytes at %d+%d", offset, length)
	}
	return err
}

func (r *rig) readAll() error { return r.read(0, int64(len(r.data))) }

func (r *rig) breakBucket() {
	r.bucket.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Fail })
}
