package cluster

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"mayfly/internal/agent"
	"mayfly/internal/linked"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/zones"
	"mayfly/lab/fakelambda"
)

const (
	region         = "us-east-1"
	backingBucket  = "mayfly"
	catalogMembers = 3
)

const (
	// loopbackGbit is the link that a gateway is told of, unless a flag says otherwise. Loopback has no limit,
	// so this is the platform's fastest. See journal/small-calls-first.md.
	loopbackGbit = "200"
	// usualGatewayCores is what a gateway has in docs/guide/cost.md.
	usualGatewayCores = 8
)

// layout gives every node its addresses and its command line. Its first error
// sticks, so that the command lines read plainly.
type layout struct {
	*cluster
	bin     string // holds the lab's programs
	product string // holds the store's
	err     error

	web              *http.Client // for probes
	certificateFlags []string
	linkFlags        []string
	hostAddresses    []string // where hosts dial the gateways
}

// layOut fills in c.nodes and c.description. It starts nothing.
func (c *cluster) layOut(labURL string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	secrets := c.home.secrets
	c.description = labapi.Cluster{
		Region:    region,
		AccessKey: secrets.User.AccessKey, SecretKey: secrets.User.SecretKey,
		AltAccessKey: secrets.AltUser.AccessKey, AltSecretKey: secrets.AltUser.SecretKey,
		Flags: c.flags.values(), Lab: labURL, Agents: []string{},
	}
	l := &layout{cluster: c, bin: filepath.Dir(self)}
	l.product = cmp.Or(c.flags.Product, l.bin)
	l.secure()
	l.addBacking()
	l.link()
	if c.flags.Hosts == 0 {
		l.addScheduler()
	}
	l.addCatalog()
	for i := range c.flags.Gateways {
		l.addGateway(i)
	}
	if c.flags.Hosts > 0 {
		l.addHosts()
		c.hostsJoined = hostsJoined(l.web, c.description.Metrics, c.flags.Hosts)
	}
	for i := range c.flags.Agents {
		l.addAgent(i)
	}
	c.description.Dashboard = strings.TrimSuffix(c.description.Metrics[0], "/metrics")
	return l.err
}

// addBacking needs no relay in front: the object server cuts nodes off by itself.
func (l *layout) addBacking() {
	address, keys := l.public("backing", backingOffset), l.home.secrets.Backing
	l.description.Backing = labapi.Backing{
		Endpoint: url(address), Bucket: backingBucket, AccessKey: keys.AccessKey, SecretKey: keys.SecretKey,
	}
	buckets := strings.Fields(backingBucket + " " + l.flags.LinkedBucket)
	if l.flags.Versitygw != "" {
		l.addVersitygw(address, buckets)
		return
	}
	l.add(labapi.RoleBacking, "backing", listens(address), l.flags.pass("profile", "seed"),
		filepath.Join(l.bin, "mayfly-lab"), "objectserver", "--listen", address.String(), "--dir", l.home.path("backing"),
		"--panel", l.home.path(panelFile), "--region", region, "--bucket", strings.Join(buckets, ","),
		"--pretend-encryption="+l.flags.PretendEncryption, "--shared-limit="+strconv.FormatBool(l.flags.SharedPrefixLimit),
		"--md5-etags="+strconv.FormatBool(l.flags.MD5ETags))
}

// addVersitygw serves the buckets from an S3 server that is not ours. It takes each folder for a bucket.
func (l *layout) addVersitygw(address netip.AddrPort, buckets []string) {
	for _, bucket := range buckets {
		l.note(os.MkdirAll(l.home.path("versitygw", bucket), 0o700))
	}
	keys := l.home.secrets.Backing
	n := l.add(labapi.RoleBacking, "backing", listens(address), nil,
		l.flags.Versitygw, "--port", address.String(), "--region", region, "--quiet", "posix", l.home.path("versitygw"))
	n.env = append(n.env, "ROOT_ACCESS_KEY_ID="+keys.AccessKey, "ROOT_SECRET_ACCESS_KEY="+keys.SecretKey, "VGW_FSYNC=true")
}

// link tells the gateways of the linked bucket, if there is one.
func (l *layout) link() {
	if l.flags.LinkedBucket == "" {
		return
	}
	server := l.description.Backing
	link := linked.Link{
		Bucket: l.flags.LinkedBucket, Endpoint: server.Endpoint, AccessKey: server.AccessKey, SecretKey: server.SecretKey,
		ImmutablePrefixes: l.flags.ImmutablePrefix,
	}
	if l.flags.Versitygw == "" {
		link.Users = []string{"main"}
		link.IsS3 = l.productKnows(`json:"is_s3`)
	} else {
		link.Readers = []string{"main"}
	}
	l.note(l.home.write(linksFile, []linked.Link{link}))
	l.linkFlags = []string{"--linked-buckets", l.home.path(linksFile)}
}

// productKnows reports whether the store's program holds a text, such as a field's tag. An older build refuses a field that it lacks.
func (l *layout) productKnows(text string) bool {
	if l.flags.Product == "" {
		return true
	}
	program, err := os.ReadFile(filepath.Join(l.product, "mayfly"))
	l.note(err)
	return bytes.Contains(program, []byte(text))
}

func (l *layout) addScheduler() {
	ip := l.host("scheduler", schedulerHost)
	lambda, exposed := l.internal(ip, lambdaPort)
	control := netip.AddrPortFrom(ip, controlPort)
	l.description.Lambda, l.control = url(exposed), fakelambda.Client{URL: url(control)}
	l.add(labapi.RoleScheduler, "scheduler", answers(l.web, url(control)+"/stats"),
		append(l.flags.pass("profile", "seed", "time-scale", "instance-memory"), l.flags.SchedulerFlag...),
		filepath.Join(l.bin, "mayfly-lab"), "scheduler", "--listen", lambda.String(), "--control-listen", control.String(),
		"--program", filepath.Join(l.product, "mayfly-sandbox"), "--ledger", l.ledger.Path(), "--switches", l.switchesPath,
		"--kill-rate", l.description.Flags["churn"])
}

func (l *layout) addCatalog() {
	var members []string
	count := catalogMembers
	if l.flags.LoneMember {
		count = 1
	}
	for i := range count {
		name := fmt.Sprintf("catalog-%d", i)
		ip := l.host(name, firstCatalogHost+i)
		client, exposedClient := l.internal(ip, catalogClientPort)
		peer, exposedPeer := l.internal(ip, catalogPeerPort)
		members = append(members, name+"="+exposedPeer.String())
		l.description.Etcd = append(l.description.Etcd, urlOver(l.flags.TLS, exposedClient))

		n := l.add(labapi.RoleCatalog, name, votes(l.web, urlOver(l.flags.TLS, peer)+"/status"), append(l.storeFlags(name, ip), l.flags.CatalogFlag...),
			filepath.Join(l.product, "mayfly"), "catalog", "--dir", l.home.path(name), "--peer-listen", peer.String(),
			"--client-listen", client.String(), "--client-advertise", exposedClient.String())
		n.ip, n.disk = ip, &disk{dir: l.home.path(name), copies: l.home.path("copies", name)}
		l.note(os.MkdirAll(n.disk.dir, 0o700))
	}
	for _, n := range l.withRole(labapi.RoleCatalog) {
		n.argv = append(n.argv, "--members", strings.Join(members, ","))
		// The addresses may differ from the last run's, and the directory's lock shows that it has ended.
		n.once = []string{"--old-catalog-stopped"}
	}
}

func (l *layout) addGateway(i int) {
	name := fmt.Sprintf("gateway-%d", i)
	ip := l.host(name, firstGatewayHost+i)
	s3, admin := l.public(name, s3Offset+i), l.public(name, adminOffsetOf(i))
	peer, exposedPeer := l.internal(ip, gatewayPeerPort)
	link, exposedLink := l.internal(ip, gatewayLinkPort)
	l.crossing = append(l.crossing, s3, peer, exposedPeer)
	adminURL := urlOver(l.flags.HTTPS, admin)
	l.description.S3 = append(l.description.S3, urlOver(l.flags.HTTPS, s3))
	l.description.Metrics = append(l.description.Metrics, adminURL+"/metrics")

	shared := l.flags.pass("min-instances", "max-instances", "instance-memory", "time-scale", "gateway-cache")
	n := l.add(labapi.RoleGateway, name, answers(l.web, adminURL+"/readyz"), slices.Concat(l.storeFlags(name, ip), shared, l.platformFlags(ip), l.certificateFlags, l.linkFlags, l.flags.GatewayFlag),
		filepath.Join(l.product, "mayfly"), "gateway", "--s3-listen", s3.String(), "--admin-listen", admin.String(),
		"--peer-listen", peer.String(), "--peer-advertise", exposedPeer.String(),
		"--link-listen", link.String(), "--link-advertise", exposedLink.String(),
		"--etcd", strings.Join(l.description.Etcd, ","),
		"--users-file", l.home.path(usersFile), "--allow-public-acls", "--lab-url", l.description.Lab,
		"--network-gbit", loopbackGbit)
	if _, ownMachine := l.flags.Machines[name]; !ownMachine {
		n.env = append(n.env, fmt.Sprint("GOMAXPROCS=", l.gatewayCores()))
	}
	n.env = append(n.env, l.hostSecret())
	// It is no flag, because --product may name a build from before the access log.
	n.env = append(n.env, "MAYFLY_ACCESS_LOG="+l.home.path("logs", "access-"+name+".jsonl"))
	l.tellZone(n)
	n.ip = ip
	n.s3 = s3
}

// gatewayCores is a gateway's share of this machine. Gateways that each took the whole machine for their
// own would crowd each other out in a burst. See journal/small-calls-first.md.
func (l *layout) gatewayCores() int {
	cores := runtime.GOMAXPROCS(0)
	return min(cores, max(usualGatewayCores, cores/l.flags.Gateways))
}

// addAgent gives an agent the first user's key, and none of the cluster's secrets.
// It is told of every gateway, so that it can restart while any of them is down.
func (l *layout) addAgent(i int) {
	name := fmt.Sprintf("agent-%d", i)
	address, user := l.public(name, agentOffset+i), l.home.secrets.User
	l.description.Agents = append(l.description.Agents, url(address))
	flags := l.flags.AgentFlag
	if l.flags.EarlyParts { // only then, since an older product does not know the flag
		flags = slices.Concat([]string{"--early-parts"}, flags)
	}
	n := l.add(labapi.RoleAgent, name, follows(url(address)+agent.ReadyPath, l.flags.Gateways), flags,
		filepath.Join(l.product, "mayfly"), "agent", "--listen", address.String(), "--gateway", strings.Join(l.description.S3, ","),
		"--region", region, "--ca="+l.description.CA)
	n.env = append(withoutSecrets(n.env), "MAYFLY_ACCESS_KEY="+user.AccessKey, "MAYFLY_SECRET_KEY="+user.SecretKey)
	if size, _ := humanize.ParseBytes(l.flags.AgentCache); size > 0 { // it has been checked
		n.env = append(n.env, "MAYFLY_CACHE_DIR="+l.home.path(name+"-cache"), "MAYFLY_CACHE_SIZE="+l.flags.AgentCache)
	}
	l.tellZone(n)
}

func withoutSecrets(env []string) []string {
	return slices.DeleteFunc(env, func(entry string) bool {
		return strings.HasPrefix(entry, "AWS_") || strings.HasPrefix(entry, "MAYFLY_")
	})
}

// tellZone uses no flags, because --product may name a build that knows no zones.
func (l *layout) tellZone(n *node) {
	var all []string
	for zone := range zones.Zone(l.switches.Zones.Count()) {
		all = append(all, zone.String())
	}
	if len(all) > 1 {
		n.env = append(n.env, "MAYFLY_ZONE="+n.zone.String(), "MAYFLY_ZONES="+strings.Join(all, ","))
	}
}

// storeFlags are what gateways and catalog members have in common.
func (l *layout) storeFlags(name string, ip netip.Addr) []string {
	return []string{"--name", name, "--source-address", ip.String(), "--region", region,
		"--backing-endpoint", l.description.Backing.Endpoint, "--backing-bucket", backingBucket,
		"--internal-tls=" + strconv.FormatBool(l.flags.TLS)}
}

// add creates a node that runs program with arguments, then lastFlags.
func (l *layout) add(role labapi.Role, name string, ready probe, lastFlags []string, program string, arguments ...string) *node {
	log, err := os.OpenFile(l.home.path("logs", name+".log"), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	l.note(err)
	n := &node{
		role: role, name: name, ready: ready, log: log, env: l.environment(),
		argv:   slices.Concat(l.flags.Machines[name].Enter, []string{program}, arguments, lastFlags),
		family: l.family, crashed: l.nodeCrashed, downs: 1,
	}
	n.zone = l.zoneOf(name)
	if l.border != nil && n.zone != zones.None {
		n.enterZone = func() error { return l.border.Enter(n.zone) }
	}
	l.nodes = append(l.nodes, n)
	return n
}

func (l *layout) zoneOf(name string) zones.Zone {
	if name == "backing" || name == "scheduler" {
		return zones.None
	}
	return l.switches.Zones.OfName(name)
}

// place notes that an address is in its node's zone. The port 0 stands for all ports.
func (l *layout) place(name string, ip netip.Addr, port uint16) netip.AddrPort {
	address := netip.AddrPortFrom(ip, port)
	if ip.Is4() {
		l.switches.Zones.Place(address, l.zoneOf(name))
	}
	return address
}

// environment is ours with the cluster's secrets, less whatever could send a
// node to the user's real AWS account or through a proxy.
func (l *layout) environment() []string {
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(entry), "=")
		return strings.HasPrefix(name, "AWS_") || strings.HasPrefix(name, "MAYFLY_") ||
			strings.HasSuffix(name, "_PROXY") || name == "GODEBUG"
	})
	return append(env,
		"AWS_ACCESS_KEY_ID="+l.home.secrets.Backing.AccessKey,
		"AWS_SECRET_ACCESS_KEY="+l.home.secrets.Backing.SecretKey,
		"AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
		"MAYFLY_CLUSTER_SECRET="+l.home.secrets.Cluster,
		// It is no flag, because --product may name a build that lacks it.
		"MAYFLY_BACKING_IS_S3="+strconv.FormatBool(!l.flags.Witnessed),
		// Multipath listeners cannot be cut off by a filter.
		"GODEBUG="+strings.TrimSuffix("multipathtcp=0,"+os.Getenv("GODEBUG"), ","))
}

// host returns a node's own address.
func (l *layout) host(name string, number int) netip.Addr {
	if machine, placed := l.flags.Machines[name]; placed {
		return l.place(name, machine.Address, 0).Addr()
	}
	return l.place(name, l.subnet.host(number), 0).Addr()
}

// public returns where a node listens for clients.
func (l *layout) public(name string, offset int) (address netip.AddrPort) {
	if machine, placed := l.flags.Machines[name]; placed {
		return l.place(name, machine.Address, uint16(firstMachinePort+offset))
	}
	if l.err == nil {
		address, l.err = l.ports.public(offset)
	}
	return l.place(name, address.Addr(), address.Port())
}

// internal returns where a node listens, and where the others must dial it.
func (l *layout) internal(ip netip.Addr, port uint16) (listen, exposed netip.AddrPort) {
	if !ip.IsLoopback() { // one of --machines, where nothing else could take the port
		return netip.AddrPortFrom(ip, port), netip.AddrPortFrom(ip, port)
	}
	if l.err == nil {
		listen, l.err = l.ports.reserve(netip.AddrPortFrom(ip, port))
	}
	if l.err != nil || l.network == nil {
		return listen, listen
	}
	exposed, l.err = l.network.Expose(listen)
	return listen, exposed
}

func (l *layout) note(err error) { l.err = cmp.Or(l.err, err) }

func url(address netip.AddrPort) string { return "http://" + address.String() }
