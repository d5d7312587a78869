//go:build linux

package member_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/member/memberclient"
)

// The tests run each member as a real process: this binary, started again with
// its settings in the environment.
const settingsVariable = "MEMBER_TEST_SETTINGS"

// timeout bounds every wait. It is for a wedged cluster, not a slow machine.
const patience = 90 * time.Second

type settings struct {
	Name, Dir, Bucket, Client string
	Members                   map[string]string
	Network                   network.Config
	Quota                     int64
	// Trip is how long each request to the bucket takes.
	Trip time.Duration
}

func TestMain(m *testing.M) {
	text := os.Getenv(settingsVariable)
	if text == "" {
		os.Exit(m.Run())
	}
	go func() { // do not outlive the test
		io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	fmt.Fprintln(os.Stderr, runMember(text))
	os.Exit(1)
}

func runMember(text string) error {
	var s settings
	if err := json.Unmarshal([]byte(text), &s); err != nil {
		return err
	}
	nw, err := network.New(s.Network)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("member", s.Name)
	bucket := folder{dir: s.Bucket, trip: s.Trip}
	m, err := member.New(member.Config{
		Name: s.Name, Dir: s.Dir, Members: s.Members, ClientAddress: s.Client, Quota: s.Quota,
		SourceAddress: s.Network.SourceAddress, Network: nw, Bucket: handover.NewWatch(bucket, logger), Servers: bucket,
		Store: identity.Store{Bucket: "folder"},
		Rebuild: func(ctx context.Context, etcd *clientv3.Client, _ catalog.KV, epoch uint64) error {
			_, err := etcd.Put(ctx, "rebuilt", fmt.Sprint(epoch))
			return err
		},
		Examine: func(context.Context) error { return nil },
		Logger:  logger,
	})
	if err != nil {
		return err
	}
	hangSyncsOnDemand(m.Notebook(), s.Dir)
	failSyncsOnDemand(m.Notebook(), s.Dir)
	peers, peerErr := nw.ListenForNodes(s.Network.SourceAddress + peerPort)
	clients, clientErr := nw.ListenForNodes(s.Network.SourceAddress + clientPort)
	if err := errors.Join(peerErr, clientErr); err != nil {
		return err
	}
	return m.Serve(context.Background(), peers, clients)
}

// folder is as much of a bucket as a member uses. It is down while its
// directory is missing.
type folder struct {
	backing.Bucket
	dir  string
	trip time.Duration
}

func (f folder) travel(ctx context.Context) error {
	sleep.For(ctx, f.trip)
	return ctx.Err()
}

func (f folder) Create(ctx context.Context, key string, body ...[]byte) error {
	if err := f.travel(ctx); err != nil {
		return err
	}
	// A link appears whole or not at all, and only where there is none.
	err := os.Symlink(string(body[0]), filepath.Join(f.dir, filepath.Base(key)))
	if errors.Is(err, fs.ErrExist) {
		return backing.ErrExists
	}
	return err
}

func (f folder) Get(ctx context.Context, key string) ([]byte, error) {
	if err := f.travel(ctx); err != nil {
		return nil, err
	}
	body, err := os.Readlink(filepath.Join(f.dir, filepath.Base(key)))
	return []byte(body), err
}

func (f folder) Delete(_ context.Context, keys ...string) (err error) {
	for _, key := range keys {
		err = errors.Join(err, os.RemoveAll(filepath.Join(f.dir, filepath.Base(key))))
	}
	return err
}

func (f folder) List(ctx context.Context, prefix, _ string) (page backing.Page, err error) {
	if err := f.travel(ctx); err != nil {
		return page, err
	}
	names, err := os.ReadDir(f.dir)
	for _, name := range names {
		page.Entries = append(page.Entries, backing.Entry{Key: prefix + name.Name()})
	}
	return page, err
}

// Each cluster has loopback addresses of its own, so the ports can be fixed.
const peerPort, clientPort = ":2380", ":2379"

type cluster struct {
	t      *testing.T
	dir    string
	nodes  [3]*node
	log    *os.File
	caller *network.Network
}

type node struct {
	settings
	process *exec.Cmd
	cut     atomic.Bool
	// smallMTU makes each of its connections fall silent at its first large read.
	smallMTU atomic.Bool
}

func startCluster(t *testing.T, adjust ...func(*settings)) *cluster {
	t.Parallel()
	return startAlone(t, adjust...)
}

// startAlone is for a test with a deadline. Beside ten other clusters, an election can take many seconds.
func startAlone(t *testing.T, adjust ...func(*settings)) *cluster {
	c := &cluster{t: t, dir: t.TempDir()}
	var err error
	c.log, err = os.Create(filepath.Join(c.dir, "log"))
	c.must(err)
	c.must(os.Mkdir(c.bucket(), 0o700))
	t.Cleanup(c.stop)

	subnet, members := randomSubnet(), map[string]string{}
	for i := range c.nodes {
		ip := fmt.Sprint(subnet, i+1)
		n := &node{settings: settings{
			Name: fmt.Sprint("m", i), Dir: filepath.Join(c.dir, fmt.Sprint(i)), Bucket: c.bucket(),
			Client: ip + clientPort, Members: members, Network: network.Config{SourceAddress: ip},
		}}
		for _, f := range adjust {
			f(&n.settings)
		}
		c.nodes[i] = n
	}
	for _, n := range c.nodes {
		members[n.Name] = c.relay(n)
	}
	callerConfig := c.nodes[0].Network
	callerConfig.SourceAddress = ""
	c.caller, err = network.New(callerConfig)
	c.must(err)
	c.start(0, 1, 2)
	c.settle()
	return c
}

func (c *cluster) stop() {
	c.kill(0, 1, 2)
	c.log.Close()
	text, _ := os.ReadFile(c.log.Name())
	for _, sign := range []string{"DATA RACE", "panic"} {
		if strings.Contains(string(text), sign) {
			c.t.Errorf("a member's log holds %q", sign)
		}
	}
	if c.t.Failed() {
		c.t.Logf("the members' log:\n%s", text)
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) note(event string, members []int) {
	fmt.Fprintln(c.log, "---", time.Now().Format(time.StampMilli), event, members)
}

func (c *cluster) bucket() string { return filepath.Join(c.dir, "bucket") }
func (c *cluster) stopBucket()    { c.must(os.Rename(c.bucket(), c.bucket()+".down")) }
func (c *cluster) startBucket()   { c.must(os.Rename(c.bucket()+".down", c.bucket())) }

func (c *cluster) start(members ...int) {
	c.note("start", members)
	for _, i := range members {
		n := c.nodes[i]
		text, err := json.Marshal(n.settings)
		c.must(err)
		n.process = exec.Command(os.Args[0])
		n.process.Env = append(os.Environ(), settingsVariable+"="+string(text), "GORACE=suppressions=testdata/harmless-races.txt")
		n.process.Stderr = c.log
		_, err = n.process.StdinPipe()
		c.must(errors.Join(err, n.process.Start()))
	}
}

func (c *cluster) kill(members ...int) {
	c.note("kill", members)
	for _, i := range members {
		if n := c.nodes[i]; n != nil && n.process != nil {
			n.process.Process.Kill()
			if err := n.process.Wait(); !strings.Contains(fmt.Sprint(err), "killed") {
				c.t.Errorf("%s had ended by itself: %v", n.Name, err)
			}
			n.process = nil
		}
	}
}

// pause returns once the members have stopped. On a busy machine, their threads run on
// for a while after the signal is sent.
func (c *cluster) pause(members ...int) {
	c.signal(syscall.SIGSTOP, members)
	for _, i := range members {
		c.must(unix.Waitid(unix.P_PID, c.nodes[i].process.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil))
	}
}

func (c *cluster) resume(members ...int) { c.signal(syscall.SIGCONT, members) }

func (c *cluster) signal(s syscall.Signal, members []int) {
	c.note(s.String(), members)
	for _, i := range members {
		c.must(c.nodes[i].process.Process.Signal(s))
	}
}

// cut parts members from the other members. Clients still reach them, which is
// what would expose a stale answer.
func (c *cluster) cut(members ...int)  { c.setCut(true, members) }
func (c *cluster) heal(members ...int) { c.setCut(false, members) }

func (c *cluster) setCut(cut bool, members []int) {
	c.note(fmt.Sprint("cut=", cut), members)
	for _, i := range members {
		c.nodes[i].cut.Store(cut)
	}
}

// client calls the given members only.
func (c *cluster) client(members ...int) *memberclient.Client {
	cfg := memberclient.Config{TLS: c.caller.ClientTLS()}
	for _, i := range members {
		cfg.Endpoints = append(cfg.Endpoints, c.nodes[i].Client)
	}
	client, err := memberclient.New(cfg)
	c.must(err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

func (c *cluster) status(i int) (s member.Status) {
	scheme := "http://"
	if c.caller.ClientTLS() != nil {
		scheme = "https://"
	}
	web := http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: c.caller.ClientTLS(), DisableKeepAlives: true}}
	if response, err := web.Get(scheme + c.nodes[i].Network.SourceAddress + peerPort + "/status"); err == nil {
		defer response.Body.Close()
		json.NewDecoder(response.Body).Decode(&s)
	}
	return s
}

func (c *cluster) await(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// settle waits until all three vote in one epoch, and returns it.
func (c *cluster) settle() (epoch uint64) {
	c.t.Helper()
	c.await("all three vote", func() bool {
		a, b, d := c.status(0), c.status(1), c.status(2)
		epoch = a.Epoch
		return a.Led && b.Led && d.Led && b.Epoch == epoch && d.Epoch == epoch
	})
	return epoch
}

// roles returns the leader and the two followers.
func (c *cluster) roles() (leader, second, third int) {
	c.await("there is a leader", func() bool {
		for leader = range c.nodes {
			if c.leads(leader) {
				return true
			}
		}
		return false
	})
	return leader, (leader + 1) % 3, (leader + 2) % 3
}

func (c *cluster) leads(i int) bool {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.nodes[i].Client}, TLS: c.caller.ClientTLS()})
	c.must(err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	status, err := client.Status(ctx, c.nodes[i].Client)
	return err == nil && status.Leader == status.Header.MemberId
}

// relay stands in front of n's peer port, and holds traffic while either end is
// cut. It knows the caller by its source address.
func (c *cluster) relay(n *node) (address string) {
	listener, err := net.Listen("tcp", n.Network.SourceAddress+":0")
	c.must(err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go c.forward(in, n)
		}
	}()
	return listener.Addr().String()
}

func (c *cluster) forward(in net.Conn, to *node) {
	defer in.Close()
	var from *node
	for _, n := range c.nodes {
		if strings.HasPrefix(in.RemoteAddr().String(), n.Network.SourceAddress+":") {
			from = n
		}
	}
	if from == nil {
		c.t.Errorf("a member dialled from %s, not from its source address", in.RemoteAddr())
		return
	}
	out, err := net.Dial("tcp", to.Network.SourceAddress+peerPort)
	if err != nil {
		return
	}
	pump := func(dst, src net.Conn) {
		defer dst.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := src.Read(buffer)
			if n > 1400 && (from.smallMTU.Load() || to.smallMTU.Load()) {
				_, _ = io.Copy(io.Discard, src)
				return
			}
			for (from.cut.Load() || to.cut.Load()) && c.t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if _, writeErr := dst.Write(buffer[:n]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go pump(out, in)
	pump(in, out)
}

func randomSubnet() string { return fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250)) }
