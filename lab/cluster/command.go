// Package cluster is `mayfly up`: it runs every node of a Mayfly cluster and
// both stand-ins as processes on loopback, and serves the lab API, which counts
// what they do and injects faults without telling the store. No process that it
// starts outlives it.
package cluster

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"mayfly/internal/linked"
	"mayfly/lab/cluster/zones"
	"mayfly/lab/fakelambda"
	"mayfly/lab/fakelambda/ledger"
)

const (
	maxGateways       = 90
	maxAgents         = 400
	minInstanceMemory = 64 << 20
	// The default cap on instances stays between these: a stripe needs 14
	// distinct ones, and a machine has only so many process ids.
	fewestDefaultInstances = 16
	mostDefaultInstances   = 1024
)

// Command holds the flags of `mayfly up`.
type Command struct {
	Dir      string `required:"" placeholder:"DIR" help:"Where all state is kept. Started again on it, the cluster serves the same objects."`
	Port     int    `default:"9000" help:"First port to use; 0 takes free ports."`
	Gateways int    `default:"2" help:"S3 endpoints; any of them serves any key."`
	Zones    int    `default:"1" help:"Zones, a round trip of 1 ms apart. The gateway, member or agent with the number i is in zone i mod N."`
	// Hosts gain a cluster with no stand-in for Lambda. There are none by default, because the store's default is Lambda. Set it to try
	// `mayfly host`. See journal/hosts.md.
	Hosts int `default:"0" help:"Run the instances on so many hosts, and no scheduler. A size in DIR/host-I.memory lowers that host's limit."`
	// Agents gain reads that outlive a gateway and spread over all of them. There are none by default, because each is a process with a port of
	// its own. Add some to try the way in that pipelines should use. journal/agent.md has the figures.
	Agents int `default:"0" help:"Agents that act for the first user: further S3 endpoints, which forward to the gateways."`
	// EarlyParts is the agents' switch of that name: internal/agent/config.go explains it. See journal/early-parts.md.
	EarlyParts   bool `help:"Agents answer an upload's parts before they are durable. A Complete still waits."`
	MaxInstances *int `placeholder:"N" help:"Most function instances that the store may hold (default: what fits in half of this machine's memory)."`
	// MinInstances is the gateways' switch of that name: internal/gateway/config.go explains it. See journal/bursts.md.
	MinInstances   int     `default:"0" help:"A floor of warm instances, kept even when idle."`
	InstanceMemory string  `default:"1536MiB" help:"Memory of one instance, 64MiB or more."`
	Profile        string  `default:"aws" enum:"aws,brief,rough,bursts" help:"How slow the stand-ins are: brief, aws, rough or bursts."`
	TimeScale      float64 `default:"1" help:"Minute-scale clocks run this many times faster. Latencies, bandwidths and rate limits never scale."`
	AgentCache     string  `default:"0" help:"Size of each agent's cache on disk, in a folder of its own that outlasts its restart; 0 means none."`
	GatewayCache   string  `default:"256MiB" help:"Object bytes that a gateway may keep between requests; 0 means none."`
	// LinkedBucket and ImmutablePrefix set up what internal/gateway/config.go and internal/linked explain. They are off because the store needs no
	// linked bucket. Set them to try one. See journal/linked-buckets.md.
	LinkedBucket string `placeholder:"NAME" help:"Make a plain bucket on the object server, and link it under the same name for the first user."`
	Seed         *int64 `placeholder:"N" help:"Seeds the stand-ins' random draws (default: random, and logged)."`

	ImmutablePrefix []string `sep:"none" placeholder:"PREFIX" help:"A prefix of the linked bucket under which objects never change, so that reads need not check. Repeatable."`
	Churn           *float64 `placeholder:"PERCENT" help:"Percentage of instances that the platform kills in one of its hours (default: 3.5, or 50 in the rough profile)."`
	// SharedPrefixLimit gains a bucket as strict as a new one on S3. It is off because a bucket in use has been partitioned by prefix. Turn it on
	// to see a store's first hours. No figure is recorded. See journal/object-server.md.
	SharedPrefixLimit bool `help:"All prefixes of the object server share one rate limit, as in a new S3 bucket."`
	// PretendEncryption gains a trial of clients that ask for encryption. It is off because Mayfly would otherwise claim what is not there. Set it
	// in tests alone. Nothing was measured. See journal/audit-and-encryption.md.
	PretendEncryption string `placeholder:"ALGORITHM[,KEY]" help:"The object server reports this encryption for every new object, as in AES256 or aws:kms,ARN. Nothing is really encrypted."`
	// MD5ETags gains ETags that a recorder can check. It is off because MD5 would cap a connection at 0.56 GB/s. Turn it on for test/recorder. See
	// journal/object-server.md.
	MD5ETags bool `name:"md5-etags" help:"The object server gives every body its MD5 as its ETag, also a large one that its client did not hash."`
	// Versitygw gains a real server's behaviour, which the lab's own hid. It is off because that server has none of the lab's delays or counters.
	// Set it to check promises, and not to measure. No gain was measured. See journal/runs/promise-checks.md.
	Versitygw string `type:"existingfile" placeholder:"PROGRAM" help:"Run this build of versitygw in place of the lab's object server. It can only be killed and paused, and counts nothing."`
	// Witnessed gains a store that behaves as on any server but S3. It is off because the object server stands for S3. Turn it on to see what
	// writes cost elsewhere. See journal/direct-writes.md.
	Witnessed bool `help:"Do not vouch to the nodes that the object server stands for S3 itself, so that a majority of the members must see each write in the bucket. --versitygw implies it."`
	// TLS and HTTPS gain a cluster whose links are encrypted as a real one's are. They are off because every link here is on loopback: the first
	// added 17 % to the gateways' processor time, and the second 12 to 63 ms to a median read. Turn them on to test those paths. See
	// journal/internal-tls.md.
	TLS   bool `name:"tls" help:"Encrypt and authenticate the links between gateways, catalog members and instances."`
	HTTPS bool `name:"https" help:"Serve the S3 and admin ports over HTTPS. cluster.json names the authority to trust."`
	// FlowGbit gains single flows that are as slow as EC2's, where loopback would flatter them. It is off because a local cluster should be as
	// quick as it can. Set it for benchmarks of one stream. It is no gain in speed; journal/agent.md has runs with it.
	FlowGbit    float64  `placeholder:"N" help:"Hold every flow that would cross machines to N Gbit/s, as EC2 does at 5: those to the gateways, from clients, agents and each other."`
	CutBy       string   `default:"auto" enum:"auto,filters,relays,none" help:"How the cut fault parts nodes: filters need privilege, relays slow all traffic, auto takes filters where it may."`
	GatewayFlag []string `sep:"none" placeholder:"FLAG" help:"A further flag for every gateway, as in --gateway-flag=--stripe=4+2. Repeatable."`
	// LoneMember saves two thirds of the catalog's disk. It is off because any fault of that member stops the store.
	// Turn it on to measure a very large catalog. See journal/checkpoints-of-tables.md.
	LoneMember    bool     `help:"Run one catalog member, and not three."`
	CatalogFlag   []string `sep:"none" placeholder:"FLAG" help:"The same for catalog members."`
	AgentFlag     []string `sep:"none" placeholder:"FLAG" help:"The same for agents."`
	HostFlag      []string `sep:"none" placeholder:"FLAG" help:"The same for hosts."`
	SchedulerFlag []string `sep:"none" placeholder:"FLAG" help:"The same for the scheduler."`
	Product       string   `type:"existingdir" placeholder:"DIR" help:"Take the store's programs, mayfly and mayfly-sandbox, from another build's folder."`
	FunctionsAt   string   `hidden:"" help:"Endpoints that gateways invoke in place of the scheduler. mayfly-lab control sets it."`
	Machines      Machines `hidden:"" help:"Where each node runs, as JSON. mayfly-lab peak sets it."`
}

// settle checks the flags and fills in the defaults that must be computed.
func (c *Command) settle() error {
	instanceMemory, err := humanize.ParseBytes(c.InstanceMemory)
	if err != nil || instanceMemory < minInstanceMemory {
		return fmt.Errorf("--instance-memory must be a size of 64MiB or more, not %q", c.InstanceMemory)
	}
	if size, err := humanize.ParseBytes(c.AgentCache); err != nil || size > 0 && size < 16<<20 {
		return fmt.Errorf("--agent-cache must be a size of 16MiB or more, or 0, not %q", c.AgentCache)
	}
	if _, err := humanize.ParseBytes(c.GatewayCache); err != nil {
		return fmt.Errorf("--gateway-cache must be a size such as 256MiB, or 0, not %q", c.GatewayCache)
	}
	if err := c.checkNumbers(); err != nil {
		return err
	}
	if c.MaxInstances == nil {
		c.MaxInstances = new(max(c.MinInstances, instancesThatFit(instanceMemory)))
	}
	c.Witnessed = c.Witnessed || c.Versitygw != ""
	if c.Churn == nil {
		c.Churn = new(fakelambda.UsualKillRate(c.Profile))
	}
	if c.Seed == nil {
		c.Seed = new(rand.Int64N(1_000_000_000))
	}
	c.Dir, err = filepath.Abs(c.Dir)
	return err
}

func (c *Command) checkNumbers() error {
	switch {
	case c.Dir == "":
		return errors.New("--dir must name a directory")
	case c.Port < 0 || c.Port > math.MaxUint16-portSpan:
		return fmt.Errorf("--port must be from 0 to %d", math.MaxUint16-portSpan)
	case c.Gateways < 1 || c.Gateways > maxGateways:
		return fmt.Errorf("--gateways must be from 1 to %d", maxGateways)
	case c.Zones < 1 || c.Zones > zones.Most:
		return fmt.Errorf("--zones must be from 1 to %d", zones.Most)
	case c.Agents < 0 || c.Agents > maxAgents:
		return fmt.Errorf("--agents must be from 0 to %d", maxAgents)
	case c.Hosts < 0 || c.Hosts > ledger.MostHosts:
		return fmt.Errorf("--hosts must be from 0 to %d", ledger.MostHosts)
	case c.Hosts > 0 && c.Hosts < c.Zones:
		return errors.New("--hosts must give each of the --zones a host")
	case c.EarlyParts && c.Agents == 0:
		return errors.New("--early-parts needs --agents")
	case c.MinInstances < 0:
		return errors.New("--min-instances must not be negative")
	case c.MaxInstances != nil && *c.MaxInstances < c.MinInstances:
		return fmt.Errorf("--max-instances must be at least --min-instances, which is %d", c.MinInstances)
	case !(c.TimeScale > 0) || math.IsInf(c.TimeScale, 0):
		return errors.New("--time-scale must be a number above 0")
	case c.Churn != nil && !(*c.Churn >= 0):
		return errors.New("--churn must not be negative")
	case !(c.FlowGbit >= 0):
		return errors.New("--flow-gbit must not be negative")
	case c.LinkedBucket == "" && len(c.ImmutablePrefix) > 0:
		return errors.New("--immutable-prefix needs --linked-bucket")
	case c.Versitygw != "" && c.LinkedBucket != "" && len(c.ImmutablePrefix) == 0:
		return errors.New("a bucket on versitygw can only be linked for reading, so --linked-bucket needs --immutable-prefix")
	case c.LinkedBucket == backingBucket:
		return fmt.Errorf("--linked-bucket %s: %w", backingBucket, linked.ErrOwnBucket)
	case c.Seed != nil && *c.Seed < 0:
		return errors.New("--seed must not be negative")
	}
	return nil
}

func instancesThatFit(instanceMemory uint64) int {
	memory := machineMemory()
	if memory < fewestDefaultInstances*instanceMemory {
		slog.Warn("once full, the instances would not fit this machine: lower --instance-memory", "instances", fewestDefaultInstances)
	}
	return int(min(max(memory/2/instanceMemory, fewestDefaultInstances), mostDefaultInstances))
}

// machineMemory is the machine's memory, or the container's if that is less.
func machineMemory() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only on a bad pointer
	memory := uint64(info.Totalram) * uint64(info.Unit)
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return min(memory, limit)
	}
	return memory
}

// values returns the settled flags by name, as cluster.json shows them and as
// the nodes are given them.
func (c *Command) values() map[string]string {
	return map[string]string{
		"port":                strconv.Itoa(c.Port),
		"gateways":            strconv.Itoa(c.Gateways),
		"zones":               strconv.Itoa(c.Zones),
		"agents":              strconv.Itoa(c.Agents),
		"hosts":               strconv.Itoa(c.Hosts),
		"early-parts":         strconv.FormatBool(c.EarlyParts),
		"max-instances":       strconv.Itoa(*c.MaxInstances),
		"min-instances":       strconv.Itoa(c.MinInstances),
		"instance-memory":     c.InstanceMemory,
		"profile":             c.Profile,
		"time-scale":          strconv.FormatFloat(c.TimeScale, 'f', -1, 64),
		"agent-cache":         c.AgentCache,
		"gateway-cache":       c.GatewayCache,
		"seed":                strconv.FormatInt(*c.Seed, 10),
		"linked-bucket":       c.LinkedBucket,
		"churn":               strconv.FormatFloat(*c.Churn, 'f', -1, 64),
		"shared-prefix-limit": strconv.FormatBool(c.SharedPrefixLimit),
		"witnessed":           strconv.FormatBool(c.Witnessed),
		"tls":                 strconv.FormatBool(c.TLS),
		"https":               strconv.FormatBool(c.HTTPS),
		"flow-gbit":           strconv.FormatFloat(c.FlowGbit, 'f', -1, 64),
		"cut-by":              c.CutBy,
		"gateway-flag":        strings.Join(c.GatewayFlag, " "),
	}
}

// pass renders the named flags for a node that spells them as `up` does.
func (c *Command) pass(names ...string) []string {
	values := c.values()
	flags := make([]string, len(names))
	for i, name := range names {
		flags[i] = "--" + name + "=" + values[name]
	}
	return flags
}
