package pool_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// TestTranscripts plays the files in testdata. After a deliberate change, rewrite
// their outputs with `go test ./internal/fleet/pool -run Transcripts -rewrite` and read
// the difference.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{objects: map[string][]stripe.Stripe{}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.TestData = d
			if d.Cmd == "pool" {
				s.start(t)
				return ""
			}
			out := s.run()
			s.check()
			return out
		})
	})
}

// script is a world, its named objects, and the command being played.
type script struct {
	*world
	*datadriven.TestData
	objects map[string][]stripe.Stripe
	victims []*pooltest.Copy
}

func arg[T any](s *script, name string, fallback T) T {
	s.MaybeScanArgs(s.t, name, &fallback)
	return fallback
}

func (s *script) start(t *testing.T) {
	s.world = &world{t: t}
	fleet := pool.Fleet{
		MinInstances: arg(s, "min", 0), MaxInstances: arg(s, "max", 128), InstanceMemory: int64(arg(s, "mib", 256)) << 20,
		Data: 10, Parity: 4, Window: arg(s, "window", time.Hour),
		RecoveryReads: float64(arg(s, "budget", 0)), RecoverySource: pool.Source(arg(s, "source", "")),
	}
	weights := map[stripe.Tenant]float64{stripe.TenantOf("a"): float64(arg(s, "weight-of-a", 1)), stripe.TenantOf("b"): 1}
	fleet.Weight = func(t stripe.Tenant) float64 { return weights[t] }
	cfg := fleet.Shard(0)
	if s.HasArg("plain-lru") {
		cfg.TrialShare = 0
	}
	s.world = newWorld(t, cfg, 1)
	clear(s.objects)
}

// object returns the stripes that the first argument names. Each is a small file of its own,
// unless they were first named with one-put or in-parts, which make them one large object.
func (s *script) object() []stripe.Stripe {
	name := s.CmdArgs[0].Key
	for i := len(s.objects[name]); i < arg(s, "stripes", 0); i++ {
		st := pooltest.Stripe(name, 0, 10)
		st.ID.Content = st.ID.Content.WrittenBy(arg(s, "user", ""))
		switch {
		case s.HasArg("one-put"):
			st.ID.Attempt = st.ID.Attempt<<16 | 1
			st.ID.Index = uint32(i)
		case s.HasArg("in-parts"):
			st.ID.Attempt = st.ID.Attempt<<16 | uint64(i+1)
		default:
			st.ID.Attempt = (st.ID.Attempt+uint64(i))<<16 | 1
		}
		s.objects[name] = append(s.objects[name], st)
	}
	return s.objects[name]
}

func (s *script) run() string {
	switch s.Cmd {
	case "write":
		return s.writeObject()
	case "read":
		return s.readObject()
	case "miss-together":
		return s.missTogether()
	case "stat":
		return s.stat()
	case "status":
		return s.status()
	case "wait":
		return s.wait()
	case "pin":
		return tally(s.object(), func(st stripe.Stripe) string {
			s.known = append(s.known, st)
			return map[bool]string{true: "pinned", false: "refused"}[s.pool.Pin(s.now(), st, arg(s, "for", time.Hour))]
		})
	case "delete":
		for _, st := range s.object() {
			s.pool.Forget(s.now(), st.ID)
		}
	case "evict":
		for _, st := range s.object() {
			s.pool.Evict(s.now(), st.ID)
		}
	case "place-and-die":
		s.platform.PutAll(s.object()[0], s.place(s.object()[0], fleet.Written))
	case "take-over":
		s.takeOver(s.pool.Handoff(), 2)
	case "platform":
		s.platform.Down = s.HasArg("down")
	case "bucket":
		s.platform.Bucket = map[string]pool.Outcome{"ok": pool.OK, "throttled": pool.Throttled, "down": pool.Failed}[s.CmdArgs[0].Key]
	case "swamp-gateways":
		s.swamped = true
	case "confirm":
		s.pool.Confirm(s.now())
	case "resume":
		for _, c := range s.victims {
			c.Paused = false
		}
	default:
		s.strike()
	}
	return ""
}

// strike hits the first n instances, or the first n holders of an object's first stripe.
func (s *script) strike() {
	s.victims = s.platform.Copies()
	var st stripe.Stripe
	if name := arg(s, "holding", ""); name != "" {
		st, s.victims = s.objects[name][0], nil
		for _, h := range s.pool.Locate(s.now(), st, fleet.Use{}).Holders {
			s.victims = append(s.victims, s.platform.Find(h.Instance))
		}
	}
	s.victims = s.victims[:arg(s, "n", len(s.victims))]
	for _, c := range s.victims {
		switch s.Cmd {
		case "kill":
			s.platform.Kill(c)
		case "pause":
			c.Paused = true
		case "refuse":
			c.Refused = true
		case "duplicate":
			s.platform.Start(c.Instance.Slot)
		case "report-corrupt":
			s.pool.Report(s.now(), st.ID, fleet.Holder{Instance: c.Instance}, fleet.Corrupt)
		case "lose-chunks":
			clear(c.Chunks)
		case "supersede":
			c.Instance.Generation = wire.Generation{Epoch: 9}
		default:
			s.Fatalf(s.t, "unknown command")
		}
	}
}

func (s *script) pace() time.Duration {
	return time.Duration(10 << 20 / (float64(arg(s, "mb-s", 100)) * 1e6) * 1e9)
}

func (s *script) writeObject() string {
	var waited time.Duration
	out := tally(s.object(), func(st stripe.Stripe) string {
		start := s.clock
		n := s.write(st)
		waited += s.clock - start
		s.advance(s.pace())
		return fmt.Sprintf("on %d instances", n)
	})
	return fmt.Sprintf("%s; waited %v", out, waited)
}

func (s *script) readObject() string {
	var reads []stripe.Stripe
	for range arg(s, "times", 1) {
		reads = append(reads, s.object()...)
	}
	return tally(reads, func(st stripe.Stripe) string {
		defer s.advance(arg(s, "every", s.pace()))
		return map[bool]string{true: "from memory", false: "from the bucket"}[s.read(st)]
	})
}

func (s *script) missTogether() string {
	return tally(make([]int, arg(s, "readers", 0)), func(int) string {
		return map[bool]string{true: "asked to refill", false: "not asked"}[s.pool.Locate(s.now(), s.object()[0], fleet.Use{Bytes: arg(s, "bytes", int(s.object()[0].Size))}).Refill]
	})
}

func (s *script) stat() string {
	used := map[wire.Slot]bool{}
	out := tally(s.object(), func(st stripe.Stripe) string {
		holders := s.pool.Stat(s.now(), st).Holders
		for _, h := range holders {
			used[h.Instance.Slot] = true
		}
		return fmt.Sprintf("with %d chunks", len(holders))
	})
	return fmt.Sprintf("%s; over %d instances", out, len(used))
}

func (s *script) wait() string {
	d, err := time.ParseDuration(s.CmdArgs[0].Key)
	if err != nil {
		s.Fatalf(s.t, "%v", err)
	}
	s.started, s.bucketReads = nil, 0
	s.advance(d)
	if s.HasArg("quietly") {
		return ""
	}
	out := tally(s.started, func(a pool.Action) string { return a.Kind.String() })
	if s.bucketReads > 0 {
		out += fmt.Sprintf("; %d bucket reads", s.bucketReads)
	}
	return out
}

func (s *script) status() string {
	snapshot, chunks := s.pool.Snapshot(s.now()), 0
	for _, c := range s.platform.Copies() {
		chunks += len(c.Chunks)
	}
	out := fmt.Sprintf("instances: %s\nstripes: %d, degraded %d\nplatform: %d copies, %d chunks",
		tally(snapshot.Instances, func(in pool.InstanceState) string { return fmt.Sprintf("%s in group %d", in.State, in.Group) }),
		snapshot.Stripes, snapshot.Degraded, len(s.platform.Copies()), chunks)
	if s.pool.Deposed() {
		out += "\ndeposed"
	}
	return out
}

// tally describes how many items got each label.
func tally[T any](items []T, label func(T) string) string {
	counts := map[string]int{}
	for _, item := range items {
		counts[label(item)]++
	}
	var parts []string
	for _, l := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[l], l))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}
