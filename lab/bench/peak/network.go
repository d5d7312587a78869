package peak

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/cluster"
)

const (
	machineGbit = 25
	linkQueue   = 2 * time.Millisecond
	// linkBurst must exceed the 64 KiB that the kernel sends at a time, or tbf would cut those up.
	linkBurst = 256 << 10
	// leastRetransmitTimeout is Linux's own.
	leastRetransmitTimeout = 200 * time.Millisecond
	// mtu is EC2's.
	mtu = 9001
)

// Each kind of machine has a block of 1,024 addresses in 10.0.0.0/16.
const (
	hubNet = iota
	gatewayNet
	pipelineNet
)

func address(net, host int) netip.Addr {
	number := net<<10 + host + 1
	return netip.AddrFrom4([4]byte{10, 0, byte(number >> 8), byte(number)})
}

func gatewayName(i int) string { return fmt.Sprintf("gateway-%d", i) }

// machineName names a pipeline's machine after its agent, which is how the cluster knows it.
func machineName(i int) string { return fmt.Sprintf("agent-%d", i) }

// buildNetwork must run in network and mount namespaces of the run's own, so that all it makes
// vanishes with the run. That network namespace is the hub: it has a bridge, and the stand-ins and
// the catalog run in it with no limit on their links. Each other machine is a namespace on the bridge.
func (c *Command) buildNetwork(cores corePlan) (cluster.Machines, error) {
	// ip keeps the names of namespaces under /run.
	if err := unix.Mount("none", "/run", "tmpfs", 0, ""); err != nil {
		return nil, fmt.Errorf("mount a private /run: %w", err)
	}
	nsenter, err := exec.LookPath("nsenter")
	if err != nil {
		return nil, err
	}
	machines := cluster.Machines{}
	script := []string{"ip link set lo up", fmt.Sprintf("ip link add name hub mtu %d up type bridge", mtu)}
	for i, name := range []string{"backing", "scheduler", "catalog-0", "catalog-1", "catalog-2"} {
		machines[name] = cluster.Machine{Address: address(hubNet, i)}
		script = append(script, fmt.Sprintf("ip address add %v/16 dev hub noprefixroute", address(hubNet, i)))
	}
	script = append(script, route("hub"))
	add := func(name string, ip netip.Addr, gbit float64, cores []int) {
		machines[name] = cluster.Machine{Address: ip, Enter: []string{nsenter, "--net=/run/netns/" + name, "taskset", "-c", coreList(cores)}}
		script = append(script, connect(name, ip, gbit)...)
	}
	for i := range c.Gateways {
		add(gatewayName(i), address(gatewayNet, i), c.Gbit, cores.gateways[i])
	}
	for i := range c.Machines {
		add(machineName(i), address(pipelineNet, i), machineGbit, cores.others)
	}
	shell := exec.Command("sh", "-e")
	shell.Stdin = strings.NewReader(strings.Join(script, "\n")) // with 400 machines it is too long for an argument
	if output, err := shell.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the network: %w: %s", err, output)
	}
	return machines, nil
}

// connect returns the commands that make a machine, with a token bucket on each end of its link.
// The hub's end has the machine's name, and the machine's is eth0.
func connect(name string, ip netip.Addr, gbit float64) []string {
	inside := "nsenter --net=/run/netns/" + name + " "
	tbf := fmt.Sprintf("root tbf rate %.0fbit burst %d limit %.0f", gbit*1e9/slowmotion.Factor, linkBurst, gbit*1e9/8*linkQueue.Seconds())
	hardware := net.HardwareAddr(append([]byte{2, 0}, ip.AsSlice()...))
	return []string{
		"ip netns add " + name,
		fmt.Sprintf("ip link add name %s mtu %d master hub up type veth peer name eth0 address %[3]v mtu %[2]d netns %[1]s", name, mtu, hardware),
		// The hub answers ARP itself, as EC2's network does. It would otherwise copy each question to every machine,
		// and the thousands of first contacts in a crowd would take much of the host's processor time.
		fmt.Sprintf("ip neighbour add %v lladdr %v dev hub nud permanent", ip, hardware),
		fmt.Sprintf("bridge fdb add %v dev %s master static", hardware, name),
		"bridge link set dev " + name + " neigh_suppress on",
		"tc qdisc add dev " + name + " " + tbf,
		inside + "tc qdisc add dev eth0 " + tbf,
		inside + "ip link set lo up",
		inside + "ip link set eth0 up",
		inside + fmt.Sprintf("ip address add %v/16 dev eth0 noprefixroute", ip),
		inside + route("eth0"),
	}
}

// route returns the command that routes a machine's traffic, and that slows its timer for retransmissions like every
// other clock, or a lost packet would cost too little. A timer in the route would override a socket's own, so that is only for kernels
// which have no setting for it, and no option for sockets either.
func route(device string) string {
	least := leastRetransmitTimeout * slowmotion.Factor
	return fmt.Sprintf(`sh -c 'if echo %[1]d > /proc/sys/net/ipv4/tcp_rto_min_us; then %[3]s; else %[3]s rto_min %[2]dms; fi'`,
		least.Microseconds(), least.Milliseconds(), "ip route add 10.0.0.0/16 dev "+device)
}

// queue is what has passed one end of a link.
type queue struct{ Bytes, Drops float64 }

// link is both directions of a machine's link.
type link struct{ In, Out queue }

func (l link) minus(m link) link {
	return link{queue{l.In.Bytes - m.In.Bytes, l.In.Drops - m.In.Drops}, queue{l.Out.Bytes - m.Out.Bytes, l.Out.Drops - m.Out.Drops}}
}

func readLink(machine string) (l link, err error) {
	if l.In, err = readQueue("-s", "-j", "qdisc", "show", "dev", machine); err != nil {
		return l, err
	}
	l.Out, err = readQueue("-n", machine, "-s", "-j", "qdisc", "show", "dev", "eth0")
	return l, err
}

func readQueue(arguments ...string) (queue, error) {
	output, err := exec.Command("tc", arguments...).Output()
	if err != nil {
		return queue{}, fmt.Errorf("tc %v: %w", arguments, err)
	}
	var queues [1]queue
	err = json.Unmarshal(output, &queues)
	return queues[0], err
}
