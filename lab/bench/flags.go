package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"mayfly/internal/base/bytesize"
	"mayfly/lab/bench/load"
)

// Command is `mayfly bench`.
type Command struct {
	Scenario string `arg:"" default:"pipelines" help:"One of the scenarios above."`

	Against []string `placeholder:"RIVAL" help:"What to compare with: direct (the bare bucket), no-fleet (Mayfly with no instances), ram, relay, splice, nginx, or none."`
	Out     string   `placeholder:"DIR" help:"Write SCENARIO.json, .csv (every operation) and .png (the timeline) here. Earlier files are kept as NAME.~N~."`
	// JSON gains a report that a script can read. It is off because people read tables more easily. Turn it on to compare runs. Nothing was
	// measured, and no journal entry is about it.
	JSON bool `help:"Print the report as JSON, in place of tables."`

	Workload  workloadFlags `embed:"" group:"Load (each defaults to the scenario's)"`
	Pipelines pipelineFlags `embed:"" group:"Pipelines (which also heed --duration, --read-rate and --seed)"`
	Writes    writeFlags    `embed:"" group:"Writes (which also heed --rows, --duration and --seed)"`
	Site      siteFlags     `embed:"" group:"Where (by default, a cluster of its own)"`
}

type workloadFlags struct {
	Duration  time.Duration  `help:"Length of the main phase; the others scale with it."`
	Warmup    time.Duration  `default:"10s" help:"Unmeasured load before the first phase."`
	Mix       []string       `placeholder:"SIZE=SHARE" help:"Object sizes and their shares of the bytes, as in 10MB=15,100MB=55,2GB=30."`
	ReadRate  *bytesize.Size `placeholder:"SIZE" help:"Bytes read each second."`
	WriteRate *bytesize.Size `placeholder:"SIZE" help:"Bytes written each second."`
	Hot       bytesize.Size  `placeholder:"SIZE" help:"Bytes that readers choose among; older objects are deleted."`
	Zipf      *float64       `help:"Exponent of popularity over recency; 0 is uniform."`
	Streams   []int          `placeholder:"N" help:"Read in so many ranges at once. Several values share the reads, as in 1,10."`
	Clients   int            `help:"Close the loop: so many clients work flat out."`
	PartSize  bytesize.Size  `placeholder:"SIZE" help:"Write in parts of this size."`
	Seed      uint64         `default:"1" help:"Seed of the schedule."`
}

type pipelineFlags struct {
	Rows    []string `placeholder:"ROW" help:"Play only these of scatter.x1, scatter.x10, shared.x1, shared.x10 and cli; or regions, cli.stage and cli.stage.nofleet, which are not played otherwise. For writes, reads and neighbours, the names of their rows, or their beginnings, such as put."`
	Deaths  float64  `default:"2" help:"Percentage of the instances to kill every two to four seconds."`
	Slowest int      `placeholder:"N" help:"List so many of Mayfly's slowest operations of each kind, with their request ids."`
}

type writeFlags struct {
	Ways     []string  `default:"gateways,agents" enum:"gateways,agents,early" help:"The ways into Mayfly to time: gateways, agents, or early, which is agents with --early-parts."`
	TaskRate []float64 `default:"100,200" help:"Tasks that begin each second. Each rate is a row."`
}

type siteFlags struct {
	Product string   `type:"existingdir" placeholder:"DIR" help:"Take gateways, members, agents and the function from another build's bin/. The stand-ins and the clients stay this build's."`
	Up      []string `sep:"none" placeholder:"FLAGS" help:"More flags for its own cluster, as in --up='--gateways 4 --profile brief'."`
	Scratch string   `placeholder:"DIR" help:"Where its own cluster keeps its state, in a new folder."`
	// Keep gains the logs of a run that passed. It is off because they fill the disk. Turn it on to study a run. Nothing was measured, and no
	// journal entry is about it.
	Keep    bool   `help:"Leave that folder, with its logs, at the end."`
	Cluster string `placeholder:"DIR" xor:"site" help:"Use the cluster that runs in this folder."`
	// NoAgents gains the figures of direct clients on the same cluster. It is off because pipelines should use agents. Turn it on to compare the
	// two, as journal/agent.md does; it is no gain in speed.
	NoAgents bool `help:"Go straight to the gateways, even if the cluster has agents."`

	Endpoint        []string `placeholder:"URL" xor:"site" help:"Use these S3 endpoints, which serve the same objects."`
	AccessKey       string   `env:"AWS_ACCESS_KEY_ID" help:"Access key for --endpoint."`
	SecretKey       string   `env:"AWS_SECRET_ACCESS_KEY" help:"Secret key for --endpoint."`
	Region          string   `default:"us-east-1" help:"Region of --endpoint and --direct-endpoint."`
	Bucket          string   `default:"bench" help:"Bucket to use; it is created if missing."`
	DirectEndpoint  string   `placeholder:"URL" help:"The object store to compare --endpoint with."`
	DirectAccessKey string   `env:"DIRECT_ACCESS_KEY_ID" help:"Its access key, if it differs."`
	DirectSecretKey string   `env:"DIRECT_SECRET_ACCESS_KEY" help:"Its secret key, if it differs."`
}

// Help lists the scenarios for --help.
func (*Command) Help() string {
	var help strings.Builder
	help.WriteString("Scenarios:\n\n")
	fmt.Fprintf(&help, "  %-15s %s\n", pipelinesScenario, pipelinesAbout)
	fmt.Fprintf(&help, "  %-15s %s\n", writesScenario, writesAbout)
	fmt.Fprintf(&help, "  %-15s %s\n", readsScenario, readsAbout)
	fmt.Fprintf(&help, "  %-15s %s\n", neighboursScenario, neighboursAbout)
	fmt.Fprintf(&help, "  %-15s %s\n", samtoolsScenario, samtoolsAbout)
	for _, s := range scenarios() {
		fmt.Fprintf(&help, "  %-15s %s\n", s.name, s.about)
	}
	return help.String()
}

// scenario returns the named scenario as the flags change it, with its stages' final lengths.
func (c *Command) scenario() (scenario, error) {
	all := scenarios()
	i := slices.IndexFunc(all, func(s scenario) bool { return s.name == c.Scenario })
	if i < 0 {
		return scenario{}, fmt.Errorf("there is no scenario %q: see --help", c.Scenario)
	}
	s, w := all[i], c.Workload
	s.rivals = c.rivals(s.rivals)
	if slices.Contains(s.rivals, noInstancesName) {
		return s, fmt.Errorf("the rival %s needs a cluster of its own, which %s does not start", noInstancesName, s.name)
	}
	if err := w.change(&s.plan); err != nil {
		return s, err
	}
	for i := range s.stages {
		stage := &s.stages[i]
		stage.Length += time.Duration(stage.durations * float64(cmp.Or(w.Duration, s.duration)))
		stage.Clients = cmp.Or(w.Clients, stage.Clients)
	}
	warmup := stage{Phase: s.stages[0].Phase}
	warmup.Name = ""
	warmup.Length = w.Warmup
	if warmup.Reads > 0 {
		s.stages = slices.Insert(s.stages, 0, warmup)
	}
	return s, s.planOf(s.stages).Validate()
}

// chooseRows returns the rows that --rows names, whole or up to a dot, or all if it names none.
func chooseRows[Row any](all []Row, names []string, nameOf func(Row) string) ([]Row, error) {
	if len(names) == 0 {
		return all, nil
	}
	named := func(row Row, name string) bool { return strings.HasPrefix(nameOf(row)+".", name+".") }
	for _, name := range names {
		if !slices.ContainsFunc(all, func(row Row) bool { return named(row, name) }) {
			return nil, fmt.Errorf("there is no row %q here: see docs/testing/benchmarks.md", name)
		}
	}
	return slices.DeleteFunc(all, func(row Row) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return named(row, name) })
	}), nil
}

// rivals returns what to compare with, given the scenario's own choice.
func (c *Command) rivals(usual []string) []string {
	if len(c.Against) > 0 {
		return slices.DeleteFunc(slices.Clone(c.Against), func(name string) bool { return name == "none" })
	}
	if len(c.Site.Endpoint) > 0 && c.Site.DirectEndpoint == "" {
		return nil
	}
	return usual
}

func (w workloadFlags) change(plan *load.Plan) error {
	plan.Seed = w.Seed
	plan.Hot, plan.PartSize = cmp.Or(int64(w.Hot), plan.Hot), cmp.Or(int64(w.PartSize), plan.PartSize)
	if w.ReadRate != nil {
		plan.ReadRate = float64(*w.ReadRate)
	}
	if w.WriteRate != nil {
		plan.WriteRate = float64(*w.WriteRate)
	}
	if w.Zipf != nil {
		plan.Zipf = *w.Zipf
	}
	if len(w.Streams) > 0 {
		plan.Shapes = inStreams(w.Streams...)
	}
	if len(w.Mix) > 0 {
		plan.Mix = nil
	}
	for _, entry := range w.Mix {
		var size bytesize.Size
		var share float64
		sizeText, shareText, _ := strings.Cut(entry, "=")
		if _, err := fmt.Sscan(cmp.Or(shareText, "1"), &share); err != nil || size.UnmarshalText([]byte(sizeText)) != nil {
			return fmt.Errorf("--mix: %q is not like 10MB=15", entry)
		}
		plan.Mix = append(plan.Mix, load.Class{Size: int64(size), Share: share})
	}
	return nil
}

func (s scenario) planOf(stages []stage) load.Plan {
	plan := s.plan
	for _, stage := range stages {
		plan.Phases = append(plan.Phases, stage.Phase)
	}
	return plan
}

// forRivals returns the scenario without its faults, which concern only Mayfly, and so
// without all that follows the first measured fault.
func (s scenario) forRivals() scenario {
	stages := s.stages
	s.stages = nil
	for _, stage := range stages {
		if len(stage.faults) == 0 {
			s.stages = append(s.stages, stage)
		} else if stage.Name != "" {
			break
		}
	}
	return s
}
