package peak

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"mayfly/lab/bench/host"
	"mayfly/lab/cluster/labapi"
)

// usage is what a cluster used between the warm-up and the end.
type usage struct {
	// Before and After are the stand-ins' counters at those two times.
	Before, After labapi.Stats
	// Counters are the growth of the gateways' own, summed. Each is under its name, and also under
	// NAME/VALUE for the value of each of its labels.
	Counters map[string]float64
	Nodes    map[string]*effort
	// MachineDrops counts the packets lost on the links of the pipelines' machines.
	MachineDrops float64
	Host         hostUsage
	// Separate has each machine's seconds, by its node's name, in a run on separate machines.
	Separate map[string][]hostSecond `json:",omitempty"`
}

// hostUsage describes the cores that the gateways leave, whoever used them.
type hostUsage struct {
	BusiestSecond, Stolen float64
	LeastFreeGB           float64
	Seconds               []hostSecond
}

// worse has the worse of each of two hosts' figures.
func (h hostUsage) worse(other hostUsage) hostUsage {
	return hostUsage{BusiestSecond: max(h.BusiestSecond, other.BusiestSecond), Stolen: max(h.Stolen, other.Stolen), LeastFreeGB: min(h.LeastFreeGB, other.LeastFreeGB)}
}

// hostSecond is the host between two looks.
type hostSecond struct {
	From, To time.Duration
	host.Use
	FreeGB float64
}

// growth follows counters whose owners may die. One that is first seen after the beginning began at zero.
type growth[K comparable] struct{ first, last map[K]float64 }

func newGrowth[K comparable]() growth[K] { return growth[K]{map[K]float64{}, map[K]float64{}} }

func (g growth[K]) see(key K, value float64, beginning bool) {
	if beginning {
		g.first[key] = value
	}
	g.last[key] = value
}

func (g growth[K]) of(key K) float64 { return g.last[key] - g.first[key] }

type gatewayCounter struct {
	gateway int
	name    string
}

// watcher looks at a cluster once a second.
type watcher struct {
	trial
	web *http.Client

	processors processTimes
	counters   growth[gatewayCounter]
	looks      []look
}

// look is the cluster and the host at one time.
type look struct {
	at    time.Duration
	stats labapi.Stats
	link  link // of a separate machine
	host.State
}

func (t trial) lookAround(ctx context.Context, start time.Time) (l look, err error) {
	l.at = time.Since(start)
	if l.stats, err = t.up.API.Stats(ctx); err != nil {
		return l, err
	}
	l.State, err = host.Look()
	return l, err
}

// client returns one that trusts the cluster's certificates.
func (t trial) client() (*http.Client, error) {
	trust, err := trusting(t.up.CA)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: time.Second}, err
}

func (t trial) watch(ctx context.Context, start time.Time) (*usage, error) {
	web, err := t.client()
	if err != nil {
		return nil, err
	}
	w := &watcher{trial: t, web: web, processors: newProcessTimes(), counters: newGrowth[gatewayCounter]()}
	var links []map[string]link
	steps := max(1, t.traffic.Duration/time.Second)
	for step := range steps + 1 {
		if err := sleepUntil(ctx, start.Add(t.traffic.Warmup+t.traffic.Duration*step/steps)); err != nil {
			return nil, err
		}
		if err := w.look(ctx, start); err != nil {
			return nil, err
		}
		if step == 0 || step == steps {
			now, err := w.readLinks()
			if err != nil {
				return nil, err
			}
			links = append(links, now)
		}
		if now := w.looks[step]; step%5 == 0 {
			t.say("%d of %d s, %d instances, %.0f GB in the bucket, %.0f GB of memory free",
				int(step), int(steps), now.stats.Instances.Alive, float64(now.stats.Backing.StoredBytes)/1e9, now.FreeGB)
		}
	}
	return w.sum(links[0], links[1]), nil
}

func (w *watcher) readLinks() (links map[string]link, err error) {
	links = map[string]link{}
	for name, machine := range w.stage.machines {
		if machine.Enter == nil {
			continue // it is in the hub
		}
		if links[name], err = readLink(name); err != nil {
			return nil, err
		}
	}
	return links, nil
}

func (w *watcher) look(ctx context.Context, start time.Time) error {
	beginning := len(w.looks) == 0
	now, err := w.lookAround(ctx, start)
	if err != nil {
		return err
	}
	w.looks = append(w.looks, now)

	processes, err := w.up.API.Processes(ctx)
	if err != nil {
		return err
	}
	for _, p := range processes {
		w.processors.see(p, beginning)
	}
	for i := range w.setup.Gateways {
		// Later on, a gateway that does not answer keeps its last figures.
		if err := w.scrape(i, beginning); err != nil && beginning {
			return err
		}
	}
	return nil
}

// scrape notes a gateway's counters, and leaves all its metrics beside its log.
func (w *watcher) scrape(gateway int, beginning bool) error {
	response, err := w.web.Get(w.up.Metrics[gateway])
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return err
	}
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if metric.Counter == nil {
				continue
			}
			sums[name] += metric.Counter.GetValue()
			for _, label := range metric.GetLabel() {
				sums[name+"/"+label.GetValue()] += metric.Counter.GetValue()
			}
		}
	}
	for name, value := range sums {
		w.counters.see(gatewayCounter{gateway, name}, value, beginning)
	}
	return os.WriteFile(filepath.Join(w.up.Dir, "logs", gatewayName(gateway)+".metrics"), text, 0o600)
}

func (w *watcher) sum(linksBefore, linksAfter map[string]link) *usage {
	first, last := w.looks[0], w.looks[len(w.looks)-1]
	u := &usage{Before: first.stats, After: last.stats, Counters: map[string]float64{}, Nodes: w.processors.efforts("instances")}
	for counter := range w.counters.last {
		u.Counters[counter.name] += w.counters.of(counter)
	}
	whole := last.Since(first.State, w.stage.cores.all)
	for name, e := range u.Nodes {
		e.Link, e.Withheld, e.Disk = linksAfter[name].minus(linksBefore[name]), whole.Stolen, whole.Disk
	}
	for i := range w.traffic.Machines {
		passed := linksAfter[machineName(i)].minus(linksBefore[machineName(i)])
		u.MachineDrops += passed.In.Drops + passed.Out.Drops
	}
	u.Host = hostUsage{LeastFreeGB: first.FreeGB}
	u.Host.Stolen = whole.Stolen
	u.Host.Seconds = secondsBetween(w.looks, w.stage.cores.others)
	for _, second := range u.Host.Seconds {
		u.Host.BusiestSecond = max(u.Host.BusiestSecond, second.Busy)
		u.Host.LeastFreeGB = min(u.Host.LeastFreeGB, second.FreeGB)
	}
	return u
}

func secondsBetween(looks []look, cores []int) (seconds []hostSecond) {
	for i, now := range looks[1:] {
		seconds = append(seconds, hostSecond{From: looks[i].at, To: now.at, Use: now.Since(looks[i].State, cores), FreeGB: now.FreeGB})
	}
	return seconds
}
