// Package check is `mayfly check`: it runs real clients against a real cluster
// while faults strike, and holds the record against the store's promises. It
// knows the store only from outside, by S3 and the lab API.
package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"mayfly/lab/check/faults"
	"mayfly/lab/check/history"
	"mayfly/lab/check/traffic"
	"mayfly/lab/check/validate"
)

// fullSoak is time enough for the tour and every long episode.
const fullSoak = 10 * time.Minute

// shortestDay is the least for which the store keeps a tombstone, at any time scale.
const shortestDay = 30 * time.Second

// Command holds the flags.
type Command struct {
	Duration time.Duration  `help:"Soak for so long. Without it, make one quick tour of every fault."`
	Only     *regexp.Regexp `placeholder:"REGEXP" help:"Play only the episodes whose names match."`
	Storm    int            `placeholder:"N" help:"Instead, kill N instances within a minute after a lull, with duplicates about."`
	Lull     time.Duration  `default:"30s" help:"Rest of the clients before a storm."`
	// Rivals, Clocks and Slips each gain faults that the usual tour lacks. They are off because each replaces that tour. Turn them on after a
	// change to, in turn, the log's appenders (journal/runs/final-check.md), dates (journal/last-modified.md), and identity or repair
	// (journal/store-identity.md). What each catches beyond the tour was not measured.
	Rivals      bool   `help:"Instead, cut each gateway in turn from the other gateways alone, and the catalog's leader from one kind of node. With --duration, go on to add other faults."`
	SlowClients int    `placeholder:"N" help:"Instead, have N slow, stalled and vanishing clients visit one gateway, with each habit in turn and then all mixed. They also meet each episode that --only picks."`
	Clocks      bool   `help:"Instead, set the clocks of gateways and members apart, while clients ask by date. With --duration, go on to add other faults."`
	Days        int    `placeholder:"N" help:"Instead, let N platform days pass, three at least, with nights of rest. Give a --time-scale of up to 2880."`
	Seed        uint64 `help:"Seed of the clients, the faults and the stand-ins. Random by default."`
	Slips       bool   `help:"Instead, start nodes with the wrong bucket, and delete objects of the log and of checkpoints. With --duration, repeat that."`

	Clients int     `default:"96" help:"Clients that race for keys."`
	Rate    float64 `default:"800" help:"Most operations a second."`
	// Small gains more operations for the same cores; how many was not measured. It is off because large objects have paths of their own. Turn it
	// on for a long soak. See journal/runs/fourth-round-soak.md.
	Small bool `help:"Have those clients PUT nothing over 320 KiB, which makes a soak of millions of operations cheaper."`
	// Each switch from Settings to ExpiringKeys gains the clients that its help names, and the rules that judge them. They are off because all
	// together they fill a small machine's cores, and runs then fail for their timing. Turn one on after a change to what it exercises, and all
	// for a soak. What each catches was not measured. See journal/runs/final-check.md (Settings, Chores), journal/runs/third-round-check.md (Transfers,
	// Stream, Retries) and journal/runs/fourth-round-check.md (Parts, Linked, ExpiringKeys).
	Settings  bool `help:"Add clients that race to make and delete a bucket, and to set tags and ACLs. These need --allow-public-acls."`
	Chores    bool `help:"Add clients that delete in batches, copy parts, list uploads, parts and pages, and have a lifecycle rule expire objects."`
	Transfers bool `help:"Add clients that finish each other's uploads across outages, and one that downloads large objects in ten ranges at a time."`
	Stream    bool `help:"Add a client that reads one long object without a break, so that faults strike in the middle of its blocks."`
	Retries   bool `help:"Add clients that repeat a failed write as SDKs do, or send a different one instead, and judge them by what their callers saw."`
	// Relays gains a check of the blocks that agents pass to each other. It is off because it needs three agents, and 25 MB/s for each. Turn it
	// on after a change to the agent's table or to relays. See journal/runs/promise-checks.md.
	Relays bool `help:"Add clients that read one key through every agent at once while it is overwritten, and demand that agents relay blocks."`
	// Spills gains a check of the reads that full gateways send to the bucket. It is off because it narrows the gateways' links, and reads
	// 100 MB/s. Turn it on after a change to spilled reads, or to what a full gateway admits. See journal/spilled-reads.md.
	Spills bool `help:"Narrow the gateways' links, add clients that fill them through agents while their keys are overwritten, and demand that reads spill to the bucket."`
	// Late gains a check that a write which was given up undoes nothing, even behind a proxy. It is off because its clients spend most of their
	// time waiting. Turn it on after a change to the fence. It catches two planted bugs, and nothing else was measured. See
	// journal/bugs/late-write-of-a-direct-client.md.
	Late         bool `help:"Add clients behind a proxy that holds a write until they have repeated it and made the next, and then delivers it."`
	Parts        bool `help:"Add clients that send the parts of an upload at the same time, and repeat those that fail."`
	Linked       bool `help:"Add clients of a linked bucket, some of which write and read it directly."`
	ExpiringKeys bool `help:"Add clients that sign with expiring keys, also after those have expired or been revoked, and outside their policy."`
	// EarlyParts gains a check of the agents' switch of that name. It is off because that switch is. Turn it on after a change to the agent's
	// writes. It catches two planted bugs. See journal/early-parts.md.
	EarlyParts bool `help:"Have the agents answer parts early, and add clients that replace, list and complete such parts. It needs agents."`
	// Quitters gains a check that no kind of write undoes a later one after it was given up. It is off because each of its writes is a
	// commit. Give it a few hundred after a change to the fence or to a linked key's lock. See journal/strict-checks.md.
	Quitters int `placeholder:"N" help:"Add N clients that give up every kind of write, in both kinds of bucket, and then send one that it must not undo."`
	// WorkingSet gains a check of the instances beside a gateway cache, which would otherwise hold all that is read. It is off because the
	// checker's gateways have no cache. Give it more than all caches hold together. See journal/strict-checks.md.
	WorkingSet int64 `placeholder:"MiB" help:"Add clients that read so many MiB round and round, and demand that instances serve reads."`
	MinOps     int   `default:"2000" help:"Fail unless so many operations succeed."`
	MinFaults  int   `default:"1" help:"Fail unless so many faults are injected."`

	TimeScale     float64  `default:"30" help:"Speed of the clocks that count minutes, so that the window slides and garbage is collected."`
	Up            []string `sep:"none" placeholder:"FLAG" help:"Flag for 'mayfly up', as in --up=--gateways=8; repeatable."`
	GatewayMemory float64  `default:"2" placeholder:"GB" help:"Memory within which a gateway must stay."`
	// Idle gains the check that an idle store costs nothing and keeps no garbage. It is off because it waits for the platform's slow clocks. Turn
	// it on after a change to the pool or the collector. No gain was measured. See journal/runs/final-check.md.
	Idle bool `help:"At the end, also wait for the idle cluster to release every instance and collect all garbage. With agents that can take 50 real minutes, since the tickets of killed ones keep their bytes."`

	Endpoints     []string `group:"A cluster that runs elsewhere" placeholder:"URL" help:"Its gateways. Faults come from outside, so only safety is judged until --faults names them."`
	Agents        []string `group:"A cluster that runs elsewhere" placeholder:"URL" help:"Its agents."`
	AccessKey     string   `group:"A cluster that runs elsewhere" env:"AWS_ACCESS_KEY_ID" help:"Access key."`
	SecretKey     string   `group:"A cluster that runs elsewhere" env:"AWS_SECRET_ACCESS_KEY" help:"Secret key; prefer the environment."`
	Region        string   `group:"A cluster that runs elsewhere" default:"us-east-1" help:"Region."`
	LinkedBuckets string   `group:"A cluster that runs elsewhere" type:"existingfile" placeholder:"FILE" help:"For --linked, the gateways' file of that name. Its first link is used, and needs an endpoint and a key."`
	Faults        string   `group:"A cluster that runs elsewhere" type:"existingfile" placeholder:"FILE" help:"With --replay, the faults that struck, so that the times and refusals are judged too."`

	Out string `default:"results" type:"path" placeholder:"DIR" help:"Where a failed run leaves its history, pictures and logs."`
	// Keep gains the logs of a run that passed. It is off because they fill the disk. Turn it on to study a run. Nothing was measured, and no
	// journal entry is about it.
	Keep   bool   `help:"Leave them after a pass too."`
	Replay string `type:"existingfile" placeholder:"FILE" help:"Run nothing; judge a saved history.jsonl.gz again. Give the flags of its run too."`
}

// Help adds examples to --help.
func (*Command) Help() string {
	return `docs/design/promises.md lists what is checked. Examples:

    mayfly check
    mayfly check --duration 30m --idle --min-ops 1000000 --min-faults 1000
    mayfly check --duration 5m --only 'amnesia|member-' --seed 7
    mayfly check --rivals --settings --up=--gateway-cache=24MiB
    mayfly check --retries --up=--agents=3
    mayfly check --quitters 300 --linked --only '^(clients|one-way|refused|power|linked)-' --up=--agents=2
    mayfly check --late --only instances-kill --duration 30s --up=--agents=1
    mayfly check --transfers --only 'garbled-bodies|denied-segments|cold-outage'
    mayfly check --linked --expiring-keys --parts --up=--agents=3
    mayfly check --early-parts --up=--agents=2
    mayfly check --stream --only gateway-kill --up=--agents=2 --up=--gateway-flag=--network-gbit=2
    mayfly check --relays --only '^(agent|gateway)-(kill|pause)$' --up=--agents=5
    mayfly check --spills --small --only '^(agent|gateway)-(kill|pause)$' --up=--agents=2
    mayfly check --slow-clients 1000 --time-scale 1 --up=--gateway-cache=256MiB
    mayfly check --only '.-slow$' --up=--agents=3 --up=--gateways=3
    mayfly check --only '^zone-' --up=--zones=3 --up=--agents=3 --up=--gateways=3
    mayfly check --up=--hosts=14
    mayfly check --clocks
    mayfly check --days 3 --time-scale 2880
    mayfly check --slips
    mayfly check --storm 400 --clients 400 --time-scale 1 --up=--gateways=8 --up=--min-instances=5000 --up=--max-instances=5000
    mayfly check --duration 10m --endpoints http://a:9000,http://b:9000`
}

// Run fails if any promise was broken, or the run proves too little.
func (c *Command) Run(ctx context.Context) error {
	if len(c.Endpoints) > 0 && c.Duration == 0 && c.Replay == "" {
		return errors.New("--endpoints needs --duration")
	}
	if len(c.Endpoints) > 0 && c.Linked && c.LinkedBuckets == "" && c.Replay == "" {
		return errors.New("--linked with --endpoints needs --linked-buckets")
	}
	if c.Faults != "" && (c.Replay == "" || len(c.Endpoints) == 0) {
		return errors.New("--faults needs --replay and --endpoints")
	}
	if c.ExpiringKeys && c.Clocks {
		return errors.New("--expiring-keys cannot go with --clocks: a key expires by its gateway's clock")
	}
	if c.Days > 0 && (c.Days < 3 || c.day() < shortestDay || c.Chores) {
		return errors.New("--days needs 3 or more, a --time-scale of 2880 at most, and no --chores, whose lifecycle rule would replace its own")
	}
	if c.EarlyParts && (c.Transfers || c.Parts || c.Retries || c.Quitters > 0) {
		return errors.New("--early-parts cannot go with --transfers, --parts, --retries or --quitters, whose uploads do not keep to one agent")
	}
	if c.EarlyParts {
		c.Up = append(c.Up, "--early-parts")
	}
	if c.Seed == 0 {
		c.Seed = 1 + rand.Uint64N(1e9)
	}
	h, dir, runErr := c.record(ctx)
	if h == nil {
		return runErr
	}
	verdict := validate.Judge(h, c.demands())
	report(os.Stdout, h, verdict)
	if runErr == nil && len(verdict.Violations) == 0 && !c.Keep {
		fmt.Println("PASS")
		return os.RemoveAll(dir)
	}
	if err := save(dir, h, verdict); err != nil {
		return errors.Join(runErr, err)
	}
	fmt.Println("the history, pictures and logs are in", dir)
	if runErr == nil && len(verdict.Violations) == 0 {
		fmt.Println("PASS")
		return nil
	}
	return errors.Join(fmt.Errorf("FAIL with seed %d: %d violations", h.Seed, len(verdict.Violations)), runErr)
}

// record makes the history, and a directory for all that goes with it. A run
// that breaks off returns its history so far, and why.
func (c *Command) record(ctx context.Context) (h *history.History, dir string, err error) {
	if c.Replay != "" {
		if h, err = history.Load(c.Replay); err != nil {
			return nil, "", err
		}
		c.Seed = h.Seed
	}
	if c.Faults != "" {
		if err := h.LoadFaults(c.Faults); err != nil {
			return nil, "", err
		}
	}
	fmt.Println("seed", c.Seed)
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return nil, "", err
	}
	if dir, err = os.MkdirTemp(c.Out, fmt.Sprintf("check-%d-", c.Seed)); err != nil || h != nil {
		return h, dir, err
	}
	recorder := history.NewRecorder(c.Seed)
	if len(c.Endpoints) > 0 {
		err = c.runOutside(ctx, recorder)
	} else {
		err = c.runInLab(ctx, recorder, dir)
	}
	if len(recorder.History().Ops) == 0 {
		return nil, "", err
	}
	return recorder.History(), dir, err
}

// day is how long a platform day takes.
func (c *Command) day() time.Duration { return time.Duration(float64(24*time.Hour) / c.TimeScale) }

func (c *Command) load() traffic.Config {
	const platformDawdle = 20 * time.Minute
	return traffic.Config{
		Seed: c.Seed, Clients: c.Clients, Rate: c.Rate, Settings: c.Settings, Chores: c.Chores, Transfers: c.Transfers,
		Stream: c.Stream, Relays: c.Relays, Spills: c.Spills, Retries: c.Retries, Late: c.Late, Dates: c.Clocks, Aging: c.Days > 0,
		Small: c.Small, WorkingSet: c.WorkingSet << 20, Quitters: c.Quitters, Parts: c.Parts, EarlyParts: c.EarlyParts, Linked: c.Linked, ExpiringKeys: c.ExpiringKeys,
		Dawdle: min(time.Minute, time.Duration(float64(platformDawdle)/c.TimeScale)),
	}
}

func (c *Command) demands() validate.Demands {
	outside := len(c.Endpoints) > 0
	demands := validate.Demands{
		Outside: outside, SafetyOnly: outside && c.Faults == "", MinOps: c.MinOps, MinFaults: c.MinFaults,
		GatewayMemory: int64(c.GatewayMemory * 1e9), NeedsMemory: c.Only == nil || c.WorkingSet > 0, Chores: c.Chores, Dates: c.Clocks,
		Transfers: c.Transfers, Stream: c.Stream, Retries: c.Retries, Late: c.Late, Parts: c.Parts, EarlyParts: c.EarlyParts, Linked: c.Linked,
		ExpiringKeys: c.ExpiringKeys, Revocations: !outside, Relays: c.Relays, Spills: c.Spills,
	}
	if c.Quitters > 0 {
		demands.Quits = traffic.Quits(c.Linked)
	}
	if outside {
		return demands
	}
	if c.Storm > 0 {
		demands.Faults = []string{"instance kill", "instance duplicate"}
	} else if c.SlowClients > 0 {
		demands.Faults = []string{"client stall"}
		demands.Crowd = c.SlowClients
	} else if c.Slips {
		demands.Faults = faults.EverySlip()
	} else if c.Only == nil && !c.Clocks && c.Days == 0 && !c.Rivals {
		demands.Faults = faults.Every()
		demands.NeedsGC = true
		demands.Soak = c.Duration >= fullSoak
	}
	return demands
}

func save(dir string, h *history.History, verdict *validate.Verdict) error {
	const mostPictures = 10
	summary, err := os.Create(filepath.Join(dir, "report.txt"))
	if err != nil {
		return err
	}
	report(summary, h, verdict)
	for _, violation := range verdict.Violations {
		fmt.Fprintf(summary, "%s: %s\n", violation.Rule, violation.Detail)
	}
	err = errors.Join(summary.Close(), h.Save(filepath.Join(dir, "history.jsonl.gz")))
	for i, anomaly := range verdict.Anomalies[:min(mostPictures, len(verdict.Anomalies))] {
		err = errors.Join(err, anomaly.Draw(filepath.Join(dir, fmt.Sprintf("anomaly-%d.html", i+1))))
	}
	return err
}
