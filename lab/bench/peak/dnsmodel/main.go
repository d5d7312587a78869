// A queueing model of the peak without agents: each gateway's two links and its cores serve the earliest due first.
package main

import (
	"container/heap"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/lab/bench/peak/traffic"
)

var (
	G      = flag.Int("g", 5, "gateways")
	mode   = flag.String("mode", "home", "home, direct, small, keep or free")
	order  = flag.String("order", "size", "size, bucket or fifo")
	cpu    = flag.Float64("cpu", 1, "factor on processor time")
	k      = flag.Float64("k", 1, "share of the bucket's time")
	chunkS = flag.Float64("chunk", .2, "")
	handS  = flag.Float64("hand", .1, "")
	partS  = flag.Float64("part", .8, "")
	ahead  = flag.Int("ahead", 64, "pieces")
	x1     = flag.Float64("x1", 1.25, "")
	Q      = flag.Int("q", 1e9, "pieces in line at which a gateway refuses its peers")
	urgent = flag.Float64("urgent", .1, "")
	young  = flag.Bool("young", true, "refuse young too")
	oldB   = flag.Bool("oldb", false, "")
	cli    = flag.Float64("cli", 32, "")
	most   = flag.Float64("most", 2, "")
	s0     = flag.Float64("s0", .3, "")
	per    = flag.Float64("per", .4, "")
	handB  = flag.Bool("handb", true, "")
	cf     = flag.Float64("cf", 1.7, "")
	seeds  = flag.Int("seeds", 8, "")
)

type ev struct {
	t, cost float64
	n       int
	f       func()
}
type pq []ev

func (p pq) Len() int           { return len(p) }
func (p pq) Less(i, j int) bool { return p[i].t < p[j].t || p[i].t == p[j].t && p[i].n < p[j].n }
func (p pq) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *pq) Push(x any)        { *p = append(*p, x.(ev)) }
func (p *pq) Pop() any          { x := (*p)[len(*p)-1]; *p = (*p)[:len(*p)-1]; return x }

var now float64
var evs pq
var seq, fromB, fromI int

func at(t float64, f func()) { seq++; heap.Push(&evs, ev{t: t, n: seq, f: f}) }

type res struct {
	rate, used float64
	q          pq
	busy       bool
}

func (r *res) use(due, cost float64, f func()) {
	seq++
	heap.Push(&r.q, ev{max(due, now-.5), cost, seq, f})
	r.next()
}
func (r *res) next() {
	if r.busy || len(r.q) == 0 {
		return
	}
	e := heap.Pop(&r.q).(ev)
	r.busy = true
	if now > 3 && now < 15 {
		r.used += e.cost / r.rate
	}
	at(now+e.cost/r.rate, func() { r.busy = false; e.f(); r.next() })
}

const P = 2.097e6

type piece struct {
	refs         int
	ready, young bool
	wait         []func()
}

func (p *piece) then(f func()) {
	if p.ready {
		f()
	} else {
		p.wait = append(p.wait, f)
	}
}
func (p *piece) done() {
	p.ready = true
	for _, f := range p.wait {
		f()
	}
}

type stripe struct {
	home int
	inst res
}
type key struct {
	s *stripe
	i int
}
type gw struct {
	in, out, cpu res
	t            map[key]*piece
}

var gs []*gw

func (g *gw) work(due, c float64, f func()) { g.cpu.use(due, c*P/1e9**cpu, f) }
func (g *gw) send(due float64, f func())    { g.work(due, .9, func() { g.out.use(due, P, f) }) }
func (g *gw) release(k key) {
	if g.t[k].refs--; g.t[k].refs == 0 {
		delete(g.t, k)
	}
}
func (g *gw) acquire(k key, due float64) *piece {
	if p := g.t[k]; p != nil {
		p.refs++
		return p
	}
	p := &piece{refs: 1}
	g.t[k] = p
	h := gs[k.s.home]
	if *mode == "keep" {
		p.refs++
		at(now+1.9, func() { g.release(k) })
	}
	refused := h != g && len(h.out.q) >= *Q && due > now+*urgent
	switch {
	case *mode == "free":
		at(now+.02, p.done)
	case refused && (h.t[k] != nil && h.t[k].young && *young || *oldB):
		fromB++
		at(now+.095, func() { g.in.use(due, P, func() { g.work(due, 2.2, p.done) }) })
	case h != g && !(refused && (h.t[k] == nil || !h.t[k].young)) && (h.t[k] != nil || *mode == "home" || *mode == "keep" || *mode == "large" && due <= now+*urgent):
		h.acquire(k, due).then(func() {
			h.send(due, func() { h.release(k); g.in.use(due, P, func() { g.work(due, 1, p.done) }) })
		})
	default:
		fromI++
		at(now+.023, func() {
			k.s.inst.use(due, P, func() { g.in.use(due, P, func() { g.work(due, 2.2, p.done) }) })
		})
	}
	return p
}

func stream(g *gw, c *res, ss []*stripe, from, to int, size float64, done func()) {
	length := float64(to-from) * P
	whole := length >= size
	began := now
	bySize := func(d float64) float64 { return math.Log2(max(1, d/64e6)) * *per }
	slack := bySize(min(size, 32*length))
	if whole {
		slack *= 1.25
	}
	slack = min(slack, 2)
	given, fetched := from, from
	var ps []*piece
	var dues []float64
	var step func()
	step = func() {
		if given == to {
			done()
			return
		}
		for ; fetched < min(to, given+*ahead); fetched++ {
			dist := float64(fetched-given) * P / 2e9
			due := now + slack + dist
			switch *order {
			case "fifo":
				due = now + dist
			case "rr", "pace":
				if size > 64e6 {
					due = now + *s0*.7 + bySize(size)
				}
			case "object":
				due = now + bySize(size) + dist
			case "wait": // slack by the bucket's time for the download
				d := size
				if whole {
					d *= *x1
				}
				due = now + bySize(d)**k + dist
			case "bucket":
				due = began + *k*float64(fetched-from)*P/90e6
				if size > 64e6 {
					due += .1
				}
			case "end": // when the bucket would end the request
				due = began + *k*length/90e6 + dist
				if size > 64e6 {
					due += .1
				}
			}
			ps, dues = append(ps, g.acquire(key{ss[fetched/4], fetched % 4}, due)), append(dues, due)
		}
		due := dues[given-from]
		if *order == "rr" && size > 64e6 {
			due = now + *s0 + bySize(size)
		}
		if *order == "pace" && size > 64e6 {
			due = began + *s0 + bySize(size) + *k*float64(given-from)*P/90e6
		}
		if *order == "send" {
			d := size
			if whole {
				d *= *x1
			} else if size > 12*length {
				d = min(size**cf, *cli*length)
			}
			if size > 64e6 {
				due += min(bySize(d), *most) - slack
			}
		}
		ps[given-from].then(func() {
			left := 3
			f := func() {
				if left--; left == 0 {
					g.release(key{ss[given/4], given % 4})
					given++
					step()
				}
			}
			g.work(due, .9, f)
			g.out.use(due, P, f)
			c.use(due, P, f)
		})
	}
	at(now+.004, step)
}

func parallel(n, width int, job func(i int, done func()), done func()) {
	next, left := 0, n
	var start func()
	start = func() {
		if next < n {
			next++
			job(next-1, func() {
				if left--; left == 0 {
					done()
				}
				start()
			})
		}
	}
	for range width {
		start()
	}
}

func main() {
	flag.Parse()
	waits := map[string][]float64{}
	var out, cores float64
	for seed := range *seeds {
		dice := rand.New(rand.NewPCG(uint64(seed), 9))
		gs, now = nil, 0
		for range *G {
			gs = append(gs, &gw{res{rate: 2.97e9}, res{rate: 2.97e9}, res{rate: 8}, map[key]*piece{}})
		}
		cs := make([]res, 20)
		for i := range cs {
			cs[i].rate = 3.05e9
		}
		for _, f := range (traffic.Settings{Share: .2083, Machines: 20, Seed: uint64(301 + seed), Warmup: 3 * time.Second, Duration: 12 * time.Second, Old: 50}).Plan() {
			size := float64(f.Size)
			n := int(math.Ceil(size / P))
			mk := func() (ss []*stripe) {
				for i := range (n + 3) / 4 {
					ss = append(ss, &stripe{dice.IntN(*G), res{rate: map[bool]float64{true: 1050e6, false: 525e6}[i < 8]}})
				}
				return
			}
			fresh, stock := mk(), mk()
			class := 0
			for !traffic.Classes()[class].Holds(f.Size) {
				class++
			}
			note := func(way traffic.Way, t float64) {
				if t > 3 && t < 15 {
					k := fmt.Sprint(class, way)
					waits[k] = append(waits[k], now-t)
				}
			}
			w := gs[dice.IntN(*G)]
			var rg []*gw
			for range f.Reads {
				rg = append(rg, gs[dice.IntN(*G)])
			}
			read := func() {
				note("upload", f.Start.Seconds())
				ss := fresh
				if f.Old {
					ss = stock
				}
				for i, r := range f.Reads {
					t := now + r.Lag.Seconds()
					at(t, func() {
						parts := map[traffic.Way]int{"x1": 1, "x10": min(n, 10), "cli": (n + 3) / 4}[r.Way]
						parallel(parts, 10, func(j int, done func()) {
							stream(rg[i], &cs[r.Machine], ss, j*n/parts, (j+1)*n/parts, size, done)
						}, func() { note(r.Way, t) })
					})
				}
			}
			at(f.Start.Seconds(), func() {
				parallel(n, 40, func(i int, done func()) {
					due := now + *partS
					w.in.use(now, P, func() {
						w.work(due, 2.9, func() {
							w.send(due, func() {
								at(now+.11, func() {
									k := key{fresh[i/4], i % 4}
									h := gs[k.s.home]
									p := &piece{refs: 1, ready: h == w, young: true}
									h.t[k] = p
									if d := now + *handS; h != w && *handB && len(w.out.q) >= *Q {
										fromB++
										at(now+.095, func() { h.in.use(d, P, func() { h.work(d, 2.2, p.done) }) })
									} else if h != w && *mode != "free" {
										w.send(d, func() { h.in.use(d, P, func() { h.work(d, 1, p.done) }) })
									}
									leave := (math.Ceil((now+.3)/.8+float64(k.s.home)*.37)-float64(k.s.home)*.37)*.8 + rand.Float64()*.275
									at(leave, func() {
										d := now + *chunkS
										h.work(d, 1.7, func() { h.out.use(d, 1.2*P, func() { at(now+.04, func() { h.release(k) }) }) })
									})
									done()
								})
							})
						})
					})
				}, func() { at(now+.1, read) })
			})
		}
		for len(evs) > 0 {
			e := heap.Pop(&evs).(ev)
			now = e.t
			e.f()
		}
		for _, g := range gs {
			out += g.out.used
			cores += g.cpu.used
		}
	}
	for class := range 3 {
		for _, way := range []string{"x1", "x10", "cli", "upload"} {
			w := waits[fmt.Sprint(class, way)]
			slices.Sort(w)
			fmt.Printf("%.0f/%.0f ", 1e3*w[len(w)/2], 1e3*w[len(w)*99/100])
		}
		fmt.Print("| ")
	}
	fmt.Printf("out %.0f%% cores %.0f%% inst %.0f bucket %.0f GB\n", out/.12/float64(*G**seeds), cores/.12/float64(*G**seeds), float64(fromI)*P/1e9/float64(*seeds)*12/17, float64(fromB)*P/1e9/float64(*seeds)*12/17)
}
