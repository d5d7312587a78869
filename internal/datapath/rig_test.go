package datapath_test

import (
	"bytes"
	"cmp"
	"context"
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
	"mayfly/internal/datapath/spool"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/link/linktest"
	"mayfly/internal/fleet/offers"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// directory puts column i of every stripe on instance i, and never learns of a loss.
type directory struct {
	mu        sync.Mutex
	instances []wire.Instance
	parity    int
	placed    map[stripe.ID]bool
	refilling map[stripe.ID]bool
	reports   map[fleet.Trouble][]uint8
	board     offers.Board
	lookups   atomic.Int64
	stuck     bool // no instance ever starts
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
	referral := d.board.Post(0, s.ID, use.Offer)
	if d.placed[s.ID] {
		return fleet.Location{Holders: d.holders(s), Referral: referral}, nil
	}
	refill := !use.Peek && !d.refilling[s.ID]
	d.refilling[s.ID] = true
	return fleet.Location{Refill: refill, Referral: referral}, nil
}

func (d *directory) Home(stripe.ID) (string, bool) { return "", true }

func (d *directory) Reserve(_ context.Context, s stripe.Stripe, offer offers.Offer) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.placed[s.ID] && d.board.Reserve(0, s.ID, offer), nil
}

func (d *directory) Offer(s stripe.Stripe, offer offers.Offer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.board.Post(0, s.ID, offer)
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

func (d *directory) Placed(s stripe.Stripe, _, _ []fleet.Holder) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.placed[s.ID] = true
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
	shape         stripe.Shape
	key           stripe.Key
	parity, slots int
	memory, cache int64
	disk          int64
	diskDir       string
	linkRate      float64
	linked        datapath.Linked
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
	r := &rig{T: t, platform: linktest.New(t, 64<<20), bucket: backingtest.New(), random: rand.NewChaCha8([32]byte{1})}
	r.directory = &directory{parity: o.parity, placed: map[stripe.ID]bool{}, refilling: map[stripe.ID]bool{}, reports: map[fleet.Trouble][]uint8{}}
	r.options = o
	first := r.addGateway()
	r.Tier = first.Tier
	for slot := range wire.Slot(o.slots) {
		inst, _, err := first.hub.Adopt(t.Context(), slot, wire.Generation{Epoch: 1})
		r.must(err)
		r.directory.instances = append(r.directory.instances, inst)
	}
	for _, size := range sizes {
		blob, b := r.NewBlob(stripe.NewContentID(), size), make([]byte, size)
		r.random.Read(b)
		r.must(r.Write(t.Context(), blob, "client", bytes.NewReader(b)))
		r.blobs, r.data = append(r.blobs, blob), append(r.data, b...)
	}
	r.settle()
	return r
}

const clusterSecret = "the secret of this cluster"

// gateway is a tier that shares the rig's instances, bucket and directory.
type gateway struct {
	*datapath.Tier
	hub *link.Hub
}

func (r *rig) addGateway() gateway {
	n, err := network.New(network.Config{ClusterSecret: clusterSecret})
	r.must(err)
	listener, err := n.ListenForNodes("127.0.0.1:0")
	r.must(err)
	peers := datapath.Peers{Address: listener.Addr().String(), Server: rpc.NewServer(clusterSecret), Client: rpc.NewClient(n, clusterSecret)}
	hub, _ := r.platform.NewHub()
	o := r.options
	g := gateway{hub: hub, Tier: datapath.New(datapath.Config{
		Bucket: r.bucket, Linked: o.linked, Hub: hub, Directory: r.directory, Peers: peers, Shape: o.shape, Key: o.key,
		LinkRate: o.linkRate, MemoryLimit: o.memory, CacheSize: o.cache, Spool: &spool.Disk{Dir: cmp.Or(o.diskDir, r.TempDir()), Limit: o.disk}, Logger: slog.New(slog.DiscardHandler),
	})}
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
		return s.Backlog.HeldBytes == 0 && s.ReadBuffers == 0 && s.Streams == 0 && s.Spool.UsedBytes == 0
	})
}

func (r *rig) read(offset, length int64) error {
	s, err := r.Open(r.Context(), r.blobs, offset, length, datapath.Intent{Skim: offset%2 == 1})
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
