package peak

// The peak on separate machines. Each machine has one role, and its operator runs the same steps on
// all of them. They take no orders from each other: all that they share is a list of hosts and a time.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/internal/agent"
	"mayfly/internal/base/strictjson"
	"mayfly/internal/fleet/wire"
	"mayfly/lab/bench/host"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/cluster/labapi"
)

// The ports of each role's machine.
const (
	s3Port, adminPort, peerPort, linkPort = 9000, 9090, 9400, 9500
	memberClientPort, memberPeerPort      = 2379, 2380
	objectServerPort, lambdaPort          = 9200, 9300
	localAgent, localScheduler            = "http://127.0.0.1:9600", "http://127.0.0.1:9301"
)

const nodeLog = "node.log"

// MachineCommand is `mayfly-lab peak-machine`.
type MachineCommand struct {
	Step  string     `arg:"" enum:"start,stock,restart,play,stop" help:"start: start this machine's node, and wait until it is ready. stock: write the old files. restart: start gateways and agents anew. play: play the traffic, and write records.json. stop: kill the node."`
	Hosts string     `required:"" type:"existingfile" placeholder:"FILE" help:"JSON with a list of IP addresses for each of backing, scheduler, catalog, gateway and agent. Each list is dealt over the zones."`
	Host  netip.Addr `required:"" placeholder:"IP" help:"Which of those this machine is."`
	Dir   string     `required:"" type:"path" help:"Folder for the node's data, its log and the records."`
	Start int64      `placeholder:"UNIX-SECONDS" help:"For stock and play: when all machines begin, on the real clock."`
	traffic.Settings
	Zones       int      `default:"3" help:"How many zones."`
	Cache       string   `default:"0" help:"Each gateway's cache."`
	Storm       float64  `default:"8" placeholder:"PERCENT" help:"Percentage of the instances to kill, evenly over the duration."`
	Fault       string   `default:"none" enum:"none,gateway-pause,leader-pause,zone-kill,zone-cut" help:"The fault comes half way through. gateway-pause, leader-pause: for 3 s. zone-kill: kill the leader's zone and a tenth of the other agents. zone-cut: kill only the agents, and leave it to you to cut off the rest of that zone at the same time."`
	GatewayFlag []string `sep:"none" placeholder:"FLAG" help:"A further flag for every gateway. Repeatable."`
	AgentFlag   []string `sep:"none" placeholder:"FLAG" help:"The same for agents."`
	Profile     string   `default:"aws" help:"The schedulers' profile. Under bursts, each has an equal part of the limit for a VPC."`
	AccessKey   string   `required:"" env:"AWS_ACCESS_KEY_ID" help:"The key of the object servers, and of the store's one user."`
	SecretKey   string   `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"Its secret."`
}

// machine is one of a run's separate machines.
type machine struct {
	*MachineCommand
	hosts  map[labapi.Role][]netip.Addr
	role   labapi.Role
	number int // among those of its role
	setup  Setup
}

// Run takes one step.
func (c *MachineCommand) Run(ctx context.Context) error {
	m, err := c.locate()
	if err != nil {
		return err
	}
	if c.Start == 0 && (c.Step == "stock" || c.Step == "play") {
		return fmt.Errorf("%s needs --start", c.Step)
	}
	switch {
	case c.Step == "start":
		if err := host.TouchMemory(math.Inf(1)); err != nil {
			return err
		}
		return m.start(ctx)
	case c.Step == "restart" && (m.role == labapi.RoleGateway || m.role == labapi.RoleAgent):
		return m.start(ctx)
	case c.Step == "stock" && m.role == labapi.RoleAgent:
		load := m.load()
		load.Stock = true
		return load.Run(ctx)
	case c.Step == "play":
		return m.play(ctx)
	case c.Step == "stop":
		return m.stop()
	}
	return nil
}

func (c *MachineCommand) locate() (m machine, err error) {
	m.MachineCommand = c
	text, err := os.ReadFile(c.Hosts)
	if err == nil {
		err = strictjson.Unmarshal(text, &m.hosts)
	}
	if err != nil {
		return m, fmt.Errorf("%s: %w", c.Hosts, err)
	}
	for _, role := range []labapi.Role{labapi.RoleBacking, labapi.RoleScheduler, labapi.RoleCatalog, labapi.RoleGateway, labapi.RoleAgent} {
		if len(m.hosts[role]) == 0 {
			return m, fmt.Errorf("%s lists no %s", c.Hosts, role)
		}
		if i := slices.Index(m.hosts[role], c.Host); i >= 0 {
			m.role, m.number = role, i
		}
	}
	switch {
	case m.role == "":
		return m, fmt.Errorf("%s does not list %v", c.Hosts, c.Host)
	case c.Zones < 1 || len(m.hosts[labapi.RoleScheduler])%c.Zones != 0:
		return m, errors.New("every zone needs the same number of schedulers")
	case (Setup{Fault: c.Fault}).losesZone() && c.Zones < 3:
		return m, errors.New("the loss of a zone needs three zones or more")
	}
	c.Machines = len(m.hosts[labapi.RoleAgent])
	m.setup = Setup{WayIn: throughAgents, Gateways: len(m.hosts[labapi.RoleGateway]), Gbit: 25,
		Cache: c.Cache, Storm: c.Storm, Zones: c.Zones, Fault: c.Fault, GatewayFlag: c.GatewayFlag, AgentFlag: c.AgentFlag, UpFlag: []string{"--profile=" + c.Profile}}
	return m, nil
}

func (m machine) name() string { return fmt.Sprintf("%s-%d", m.role, m.number) }

// cores are the node's. A gateway gets its slowed share, and the machine's others are left to its network.
func (m machine) cores() []int {
	all := host.Allowed()
	if m.role != labapi.RoleGateway {
		return all
	}
	return all[max(0, len(all)-int(math.Ceil(m.setup.Gbit*coresPerGbit/slowmotion.Factor))):]
}

func (m machine) path(name string) string { return filepath.Join(m.Dir, name) }

func (m machine) own(port uint16) string { return netip.AddrPortFrom(m.Host, port).String() }

// addresses lists one port of every machine of a role.
func (m machine) addresses(scheme string, role labapi.Role, port uint16) (all []string) {
	for _, ip := range m.hosts[role] {
		all = append(all, scheme+netip.AddrPortFrom(ip, port).String())
	}
	return all
}

// lambdaEndpoints has one entry for each slot of one shard in every zone. Gateways deal the slots over
// that list in order, so each instance runs on a scheduler of its function's zone.
func (m machine) lambdaEndpoints() (endpoints []string) {
	schedulers := m.addresses("http://", labapi.RoleScheduler, lambdaPort)
	for zone := range m.Zones {
		for index := range wire.SlotsPerShard {
			endpoints = append(endpoints, schedulers[(zone+index*m.Zones)%len(schedulers)])
		}
	}
	return endpoints
}

// commandLine starts this machine's node, with programs from the folder bin.
func (m machine) commandLine(bin string) []string {
	mayfly, lab := filepath.Join(bin, "mayfly"), filepath.Join(bin, "mayfly-lab")
	scaled := func(atPeak float64) int { return int(math.Round(atPeak * m.Share)) }
	list := func(role labapi.Role, port uint16) string {
		return strings.Join(m.addresses("http://", role, port), ",")
	}
	zone := fmt.Sprint("--zone=zone-", m.number%m.Zones)
	store := []string{"--name=" + m.name(), "--allow-plain-links",
		"--backing-bucket=mayfly", "--backing-is-s3", "--backing-endpoint=" + list(labapi.RoleBacking, objectServerPort)}
	switch m.role {
	case labapi.RoleBacking:
		return []string{lab, "objectserver", "--listen=" + m.own(objectServerPort), "--dir=data", "--panel=panel", "--bucket=mayfly"}
	case labapi.RoleScheduler:
		return []string{lab, "scheduler", "--listen=" + m.own(lambdaPort), fmt.Sprint("--account-concurrency=", scaled(peakConcurrency)/len(m.hosts[m.role])),
			"--profile=" + m.Profile, fmt.Sprint("--peak-share=", m.Share*float64(m.Zones)/float64(len(m.hosts[m.role])))}
	case labapi.RoleCatalog:
		var members []string
		for i, address := range m.addresses("", m.role, memberPeerPort) {
			members = append(members, fmt.Sprintf("%s-%d=%s", m.role, i, address))
		}
		return append([]string{mayfly, "catalog", "--dir=data", "--members=" + strings.Join(members, ","),
			"--peer-listen=" + m.own(memberPeerPort), "--client-listen=" + m.own(memberClientPort)}, store...)
	case labapi.RoleAgent:
		return slices.Concat([]string{mayfly, "agent", zone, "--gateway=" + list(labapi.RoleGateway, s3Port), "--relay-listen=:9601"}, explainingFlags(), m.AgentFlag)
	}
	gateway := []string{"taskset", "-c", coreList(m.cores()), mayfly, "gateway", zone, "--users-file=users.json", "--scratch-dir=.",
		"--etcd=" + list(labapi.RoleCatalog, memberClientPort), "--lambda-endpoint=" + strings.Join(m.lambdaEndpoints(), ","),
		"--s3-listen=" + m.own(s3Port), "--peer-listen=" + m.own(peerPort), "--link-listen=" + m.own(linkPort),
		fmt.Sprint("--min-instances=", scaled(peakInstances)), fmt.Sprint("--max-instances=", scaled(peakInstances)),
		fmt.Sprint("--recovery-reads=", scaled(peakRecoveryReads)), "--memory-limit=16GB", "--gateway-cache=" + m.Cache}
	for i := range m.Zones {
		gateway = append(gateway, fmt.Sprint("--zones=zone-", i))
	}
	return slices.Concat(gateway, store, explainingFlags(), m.GatewayFlag)
}

// start replaces any node that an earlier step has started. The new one outlives this command.
func (m machine) start(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if _, err := os.Lstat(m.path(nodeLog)); err != nil { // no node has run here
		for _, name := range []string{"users.json", "pid"} {
			if _, err := os.Lstat(m.path(name)); err == nil {
				return fmt.Errorf("%s would be overwritten: give --dir a folder of its own", m.path(name))
			}
		}
	}
	users, err := json.Marshal([]map[string]string{{"name": "peak", "access_key": m.AccessKey, "secret_key": m.SecretKey}})
	if err := errors.Join(err, m.stop(), os.MkdirAll(m.Dir, 0o700), os.WriteFile(m.path("users.json"), users, 0o600)); err != nil {
		return err
	}
	log, err := os.OpenFile(m.path(nodeLog), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := m.commandLine(filepath.Dir(self))
	node := exec.Command(argv[0], argv[1:]...)
	node.Dir = m.Dir
	node.Env = append(os.Environ(), "MAYFLY_ACCESS_KEY="+m.AccessKey, "MAYFLY_SECRET_KEY="+m.SecretKey)
	node.Stdout, node.Stderr = log, log
	node.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := node.Start(); err != nil {
		return err
	}
	if err := os.WriteFile(m.path("pid"), []byte(strconv.Itoa(node.Process.Pid)), 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	go func() {
		_ = node.Wait() // its log has the reason
		cancel()
	}()
	page := map[labapi.Role]string{
		labapi.RoleGateway:   fmt.Sprintf("http://127.0.0.1:%d/readyz", adminPort),
		labapi.RoleAgent:     localAgent + agent.ReadyPath,
		labapi.RoleScheduler: localScheduler + "/stats",
	}[m.role] // ready gateways vouch for the other roles
	for sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) == nil {
		if page == "" || saysReady(&http.Client{Timeout: time.Second}, page, 0) {
			return nil
		}
	}
	return fmt.Errorf("the %s did not become ready: see %s", m.role, log.Name())
}

// node finds the process that start left, if it still runs. Its folder tells it from another that has the same id by now.
func (m machine) node() (process procfs.Proc, alive bool) {
	text, _ := os.ReadFile(m.path("pid")) // without the file, the next line fails
	pid, err := strconv.Atoi(string(text))
	if err != nil {
		return process, false
	}
	ours, errOurs := os.Stat(m.Dir)
	theirs, errTheirs := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	process, err = procfs.NewProc(pid)
	return process, errors.Join(err, errOurs, errTheirs) == nil && os.SameFile(ours, theirs)
}

func (m machine) stop() error {
	process, alive := m.node()
	if !alive {
		return nil
	}
	if err := syscall.Kill(process.PID, syscall.SIGKILL); err != nil {
		return err
	}
	// Its ports are free once its last thread has ended.
	for stat, err := process.Stat(); err == nil && (stat.State != "Z" || stat.NumThreads > 1); stat, err = process.Stat() {
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (m machine) load() *LoadCommand {
	return &LoadCommand{Settings: m.Settings, Machine: m.number, Peers: m.addresses("", labapi.RoleAgent, loadPort), Start: m.Start,
		Out: m.path("records.json"), Endpoint: []string{localAgent}, Bucket: "peak", Region: "us-east-1", AccessKey: m.AccessKey, SecretKey: m.SecretKey}
}
