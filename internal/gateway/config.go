package gateway

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"slices"
	"time"

	"mayfly/internal/admin"
	"mayfly/internal/backing"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/cluster/network"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/stripe"
)

const (
	leastInstanceMemory = 64 << 20
	leastGatewayMemory  = 256 << 20
)

// The shape of new data. journal/stripe-shape-and-linger.md compares the alternatives.
const (
	// chunkSize is the most object bytes in a chunk. Uploads of many stripes get larger ones.
	chunkSize = 1 << 20
	// wideParts is how many parts of an upload get all the columns. Later ones get half as many,
	// twice as large, and take half the invocations. Eight of the usual parts are a small file,
	// whose read is mostly one stripe's transfer. See journal/young-generation.md.
	wideParts = 8
)

// Config is the flags of `mayfly gateway`.
type Config struct {
	Name         string         `required:"" help:"This gateway's name, unique in the cluster."`
	Zone         string         `help:"Which of --zones this gateway is in. By default it asks EC2. Without --zones it has no effect."`
	MemoryLimit  bytesize.Size  `default:"2GB" help:"Memory for the whole process. Beyond it clients are slowed."`
	GatewayCache *bytesize.Size `help:"Object bytes kept between requests, out of the memory limit, and half of it at most; 0 for none. The default is half of the limit beyond 2GB, and at least 256MiB." placeholder:"SIZE"`
	ScratchDir   string         `help:"Directory on a local disk for bytes that slow clients are sending or taking. The default is the system's, for temporary files." placeholder:"DIR"`
	ScratchLimit bytesize.Size  `default:"48GB" help:"Most bytes kept there."`
	NetworkGbit  float64        `default:"25" help:"Speed that this machine's link sustains each way, in Gbit/s. The gateway paces object bytes to just under it, so that the urgent ones go first."`
	// DrainDelay gains a drain that fails no request of clients that come by DNS or a load balancer. It is off because it makes every stop that
	// much longer, and agents follow within the 1 s that they always get. Set it above the record's time to live if any client comes without an
	// agent. The gain was not measured. See journal/agent.md for the ways in.
	DrainDelay time.Duration `default:"0s" help:"On SIGTERM, keep accepting requests this long while /readyz fails, so that DNS or a load balancer can follow. With agents it is 1s at least."`
	// SpotNotices gains a drain that ends before the machine does, so that no request fails. It is off because it polls EC2's metadata service,
	// which other machines lack. Turn it on for a gateway on a spot machine, unless something else sends SIGTERM at the notice. See journal/zones.md.
	SpotNotices bool `help:"Drain and exit, as on SIGTERM, when EC2 gives notice that it will take this spot machine back."`

	Clients   ClientFlags   `embed:"" group:"S3 clients"`
	Operators OperatorFlags `embed:"" group:"Operators"`
	Links     LinkFlags     `embed:"" group:"Other nodes"`
	Bucket    backing.Flags `embed:"" group:"Backing bucket"`
	Functions FunctionFlags `embed:"" group:"Functions (the same on every gateway)"`
	Hosts     HostFlags     `embed:"" group:"Hosts, in place of Lambda"`
	Tuning    TuningFlags   `embed:"" group:"Tuning"`
}

// ClientFlags describe the S3 endpoint.
type ClientFlags struct {
	S3Listen    string `name:"s3-listen" env:"MAYFLY_S3_LISTEN" default:"127.0.0.1:9000" help:"Address of the S3 API."`
	S3Advertise string `name:"s3-advertise" env:"MAYFLY_S3_ADVERTISE" help:"That address as agents dial it, if it is not on the host of --peer-advertise." placeholder:"ADDRESS"`
	UsersFile   string `required:"" help:"JSON list of {name, access_key, secret_key, buckets, read_only, roles, weight}. Changes take effect within seconds." placeholder:"FILE"`
	// LinkedBuckets gains plain files that are read from memory once warm: 85 ms for 10 MB and 181 for 200 MB, against the bare bucket's 162 and
	// 2,274, on a busy machine. It is off because only the operator can name the buckets and lend their credentials. Set it for inputs and results
	// that other programs must read. See journal/linked-buckets.md.
	LinkedBuckets string `help:"JSON list of existing buckets to serve as well, with their credentials and users. It must be the same on every gateway, and is read again every two seconds." placeholder:"FILE"`
	// Domain gains clients that can only put the bucket in the host name. It is off because it needs a wildcard in DNS, and in the certificate.
	// Set it when a client cannot use path style. It is no matter of speed, and nothing was measured. See journal/s3-front-end.md.
	Domain []string `help:"Also serve BUCKET.DOMAIN, in virtual-host style."`
	// AllowPublicACLs gains reads and writes with no key, where an owner's ACL grants them. It is off because one wrong ACL would then expose
	// data, and strangers' requests would reach the catalog. Turn it on only to publish data, or to run a conformance suite. Nothing was measured.
	// See journal/strangers.md.
	AllowPublicACLs bool `name:"allow-public-acls" help:"Let owners open their data to everyone."`
	// TLSCert and TLSKey gain privacy for clients' bytes and the admin password. They are off because only the operator has a certificate that
	// clients trust. HTTPS added 12 to 63 ms to the median read of 10 MB on a busy machine. Set them wherever others can see the network to the
	// clients. See journal/internal-tls.md and journal/encryption-cost.md.
	TLSCert string `name:"tls-cert" and:"tls" help:"PEM certificate chain: serve the S3 and admin ports over HTTPS." placeholder:"FILE"`
	TLSKey  string `name:"tls-key" and:"tls" help:"Its PEM key." placeholder:"FILE"`
}

// OperatorFlags describe the admin port.
type OperatorFlags struct {
	AdminListen   string `default:"127.0.0.1:9090" help:"Address of the dashboard, /metrics, /healthz and /readyz."`
	AdminPassword string `help:"Password of the user admin; required off loopback. Prefer the environment to this flag." placeholder:"SECRET"`
	// SlowRead gains a line that says where each slow GET's time went. It is off because what is slow depends on the objects' sizes, and a busy
	// gateway would fill its log. Set it near the p99 while you look for the cause of a tail. Neither its gain nor its cost was measured.
	// journal/agent.md shows it in use.
	SlowRead time.Duration `help:"Log every GET that takes longer than this, with where its time went. 0 logs none." placeholder:"DURATION"`
	// AccessLog gains a record of who did what, which `mayfly usage` also needs. It is off because it needs a place on a disk, and names every
	// key. A line takes 3 µs to make; the gain is no figure, and was not measured. Set it wherever access is audited or charged for. See
	// journal/audit-and-encryption.md.
	AccessLog      string        `help:"File that gets a JSON line for each request; - is standard output. It is rotated at 100 MiB or half the limit, and opened anew on SIGHUP." placeholder:"FILE"`
	AccessLogLimit bytesize.Size `default:"10GB" help:"Most bytes in that file and its rotated ones; less than 16 MiB counts as 16. Beyond it the oldest is deleted."`
	// LabURL gains the dashboard's buttons for faults. It is off because a real deployment has no lab. Only `mayfly up` should set it. Nothing was
	// measured, and no journal entry is about it; see docs/testing/lab.md.
	LabURL *url.URL `name:"lab-url" help:"API of a lab cluster: gives the dashboard buttons that inject faults." placeholder:"URL"`
}

// LinkFlags describe the links inside the cluster.
type LinkFlags struct {
	memberclient.Flags
	PeerListen    string `default:"127.0.0.1:9400" help:"Address for calls from other gateways."`
	PeerAdvertise string `help:"That address as they dial it, if different." placeholder:"ADDRESS"`
	LinkListen    string `default:"127.0.0.1:9500" help:"Address for function instances."`
	LinkAdvertise string `help:"That address as they dial it, if different." placeholder:"ADDRESS"`
	network.Config
}

// FunctionFlags name the fleet's functions. `mayfly provision` takes the same.
type FunctionFlags struct {
	MaxInstances   int           `required:"" help:"Most instances that the store may hold." placeholder:"N"`
	Zones          []string      `help:"The store's zones. Each gets an equal part of the instances, and its own gateways serve it. Without them all gateways share one fleet." placeholder:"ZONE"`
	InstanceMemory bytesize.Size `default:"1536MiB" help:"Memory of one instance."`
	FunctionPrefix string        `default:"mayfly" help:"Functions are named PREFIX-SHARD-INDEX, or PREFIX-ZONE-SHARD-INDEX."`
	LambdaEndpoint []string      `help:"Lambda API, if not AWS. Functions are dealt over several, in order." placeholder:"URL"`
}

// TuningFlags have defaults that the journal explains.
type TuningFlags struct {
	// MinInstances spares the first writes after a quiet spell a cold start, and spreads a little data over many instances. It is off because an
	// idle store should have no instances and no bill. Set it if bursts follow idle hours and their first seconds matter, or for a benchmark. The
	// gain was not measured by itself. See journal/bursts.md.
	MinInstances int           `default:"0" help:"Instances kept warm even when idle."`
	Stripe       Code          `default:"10+4" help:"Data and parity chunks in a stripe."`
	Window       time.Duration `default:"60m" help:"How long data stays in memory after its last use."`
	// FunctionBudget gains a cap on the bill for instances. It is off because reads beyond the cap are only as quick as the bucket,
	// and no one figure suits every store. Turn it on if the bill matters more than the p99. See journal/function-budget.md.
	FunctionBudget float64     `placeholder:"DOLLARS" help:"Dollars an hour that instances and their calls may cost, in the whole cluster. Beyond it, reads come from the bucket (default: no limit)."`
	RecoveryReads  float64     `default:"3000" help:"Bucket requests a second that recovery may make, in the whole cluster."`
	RecoverySource pool.Source `default:"both" enum:"both,bucket,parity" help:"What lost chunks are rebuilt from: both, bucket or parity."`
	SweepLimit     float64     `default:"0.1" help:"Share of the bucket's segments that a sweep may delete as orphans. Beyond it the sweep stops and alerts; 1 never stops it."`
	TimeScale      float64     `default:"1" help:"Run the window, keep-warm calls and garbage collection this many times faster, to match a lab."`
}

// Code is an erasure code, written DATA+PARITY.
type Code struct{ Data, Parity int }

// UnmarshalText reads a flag.
func (c *Code) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text)+"\n", "%d+%d\n", &c.Data, &c.Parity)
	if err != nil || c.Data < 1 || c.Data > stripe.MaxData || c.Parity < 0 || c.Parity > stripe.MaxParity {
		return fmt.Errorf("%q is not DATA+PARITY, from 1+0 to %d+%d", text, stripe.MaxData, stripe.MaxParity)
	}
	return nil
}

// check finds what is wrong with the flags before anything is opened.
func (c Config) check() error {
	t := c.Tuning
	f := c.Functions
	switch {
	case f.MaxInstances < 0 || t.MinInstances < 0 || t.MinInstances > f.MaxInstances:
		return errors.New("--min-instances must be from 0 to --max-instances")
	case f.InstanceMemory < leastInstanceMemory:
		return errors.New("--instance-memory must be at least 64MiB")
	case c.MemoryLimit < leastGatewayMemory:
		return errors.New("--memory-limit must be at least 256MiB")
	case !finite(c.NetworkGbit, t.SweepLimit, t.TimeScale, t.RecoveryReads):
		return errors.New("--network-gbit, --sweep-limit, --time-scale and --recovery-reads must be finite numbers")
	case c.NetworkGbit <= 0:
		return errors.New("--network-gbit must be above zero")
	case t.SweepLimit <= 0 || t.SweepLimit > 1:
		return errors.New("--sweep-limit must be above 0, and at most 1")
	case !finite(t.FunctionBudget) || t.FunctionBudget < 0:
		return errors.New("--function-budget must be a number of dollars, or 0 for no limit")
	case t.TimeScale <= 0 || t.Window <= 0 || t.RecoveryReads <= 0:
		return errors.New("--time-scale, --window and --recovery-reads must be above zero")
	}
	return cmp.Or(
		f.CheckZones(),
		c.checkHosts(),
		c.Links.RequireSecret(),
		admin.CheckExposure(c.Operators.AdminListen, c.Operators.AdminPassword),
		checkDialable("peer", c.Links.peerAddress()),
		checkDialable("link", c.Links.linkAddress()),
	)
}

func finite(numbers ...float64) bool {
	return !slices.ContainsFunc(numbers, func(n float64) bool { return math.IsNaN(n) || math.IsInf(n, 0) })
}

// cacheSize is 7 GB by default for the usual gateway of 16 GB, which is about 20 s of its new and fetched
// bytes at the peak. See journal/young-generation.md.
func (c Config) cacheSize() int64 {
	if c.GatewayCache != nil {
		return int64(*c.GatewayCache)
	}
	return max(256<<20, (int64(c.MemoryLimit)-2e9)/2)
}

// linkRate is in bytes a second.
func (c Config) linkRate() float64 { return c.NetworkGbit * 1e9 / 8 }

func (f LinkFlags) peerAddress() string { return cmp.Or(f.PeerAdvertise, f.PeerListen) }
func (f LinkFlags) linkAddress() string { return cmp.Or(f.LinkAdvertise, f.LinkListen) }

func checkDialable(name, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || port == "0" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("others cannot dial %q: give --%s-advertise HOST:PORT", address, name)
	}
	return nil
}

// fleet narrows the code where a shard has too few slots to hold a stripe.
func (c Config) fleet() pool.Fleet {
	t := c.Tuning
	f := pool.Fleet{
		MinInstances: t.MinInstances, MaxInstances: c.Functions.MaxInstances, InstanceMemory: int64(c.Functions.InstanceMemory),
		Zones: c.Functions.Fleet().Zones, Data: t.Stripe.Data, Parity: t.Stripe.Parity, TimeScale: t.TimeScale,
		Window: t.Window, Span: pool.DefaultSpan, RecoveryReads: t.RecoveryReads, RecoverySource: t.RecoverySource, Key: c.cellKey().ID,
	}
	slots := f.MaxInstances / f.Shards()
	columns := f.Data + f.Parity
	if 0 < slots && slots < columns {
		f.Data = max(1, slots*f.Data/columns)
		f.Parity = slots - f.Data
	}
	return f
}

func (c Config) shape() stripe.Shape {
	return stripe.Shape{Data: uint8(c.fleet().Data), Rows: chunkSize / stripe.MaxCell}
}

func (c Config) cellKey() stripe.Key { return stripe.NewKey(c.Links.ClusterSecret) }

// serverTLS is nil for plain HTTP.
func (f ClientFlags) serverTLS() (*tls.Config, error) {
	if f.TLSCert == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(f.TLSCert, f.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, nil
}
