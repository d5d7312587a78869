package cluster

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/process"
	"mayfly/lab/cluster/zones"
)

// restartDelay keeps a node that crashes as it starts from spinning.
const restartDelay = time.Second

// node is one supervised program. Faults on it may overlap: it is down, or
// paused, until the last of them is undone.
type node struct {
	role labapi.Role
	name string
	zone zones.Zone
	ip   netip.Addr     // only gateways, catalog members and hosts have their own
	s3   netip.AddrPort // where a gateway's clients reach it
	argv []string
	// once are further arguments for its first start only.
	once []string
	env  []string
	log  *os.File
	disk *disk // only catalog members have one that faults act on

	slowdown  slowdown
	enterZone func() error // nil unless there are borders, and it is in a zone

	ready   probe
	family  *process.Family
	crashed func(error) // told of an ending that the lab did not cause

	current atomic.Pointer[process.Process] // nil while down; readable during a slow fault

	mu     sync.Mutex
	downs  int
	pauses int
}

// down kills the node with its instances, if any, and keeps it dead until a
// matching call of up.
func (n *node) down() {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch p := n.takeDown(); {
	case p == nil:
	case n.role == labapi.RoleScheduler:
		p.KillTree()
	default:
		p.Kill()
	}
}

// stop is down, after a chance to end cleanly.
func (n *node) stop(grace time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.takeDown(); p != nil {
		p.Terminate(grace)
	}
}

func (n *node) takeDown() *process.Process {
	n.downs++
	n.pauses = 0
	return n.current.Swap(nil)
}

// up undoes one down. A node is created down.
func (n *node) up() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.downs--
	if n.downs > 0 {
		return nil
	}
	p, err := n.family.Start(slices.Concat(n.argv, n.once), n.env, n.log, n.enterZone)
	n.once = nil
	if err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	n.current.Store(p)
	go n.restartIfCrashed(p)
	return nil
}

// expectRefusal runs the program of a node that is down, with a wrong flag. It fails
// unless the program exits by itself, and its last line names the store's bucket.
func (n *node) expectRefusal(flag string) error {
	const limit = 10 * time.Second
	p, err := n.family.Start(append(slices.Clone(n.argv), flag), n.env, n.log, n.enterZone)
	if err != nil {
		return err
	}
	overdue := time.AfterFunc(limit, p.Kill)
	ending := p.Ending()
	if !overdue.Stop() {
		return fmt.Errorf("%s was still running %v after it started with %s", n.name, limit, flag)
	}
	if words := n.lastWords(); !strings.Contains(words, strconv.Quote(backingBucket)) {
		return fmt.Errorf("%s, started with %s, ended (%s) without naming the right bucket: %s", n.name, flag, ending, words)
	}
	return nil
}

func (n *node) restartIfCrashed(p *process.Process) {
	ending := p.Ending()
	n.mu.Lock()
	crashed := n.current.Load() == p
	if crashed {
		n.takeDown()
	}
	n.mu.Unlock()
	if !crashed {
		return
	}
	n.crashed(fmt.Errorf("%s ended (%s): %s", n.name, ending, n.lastWords()))
	time.Sleep(restartDelay)
	if err := n.up(); err != nil {
		slog.Error("cannot restart a node", "error", err)
	}
}

// pause stops the running process. It does not carry over to the next one.
func (n *node) pause() (resume func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.current.Load()
	if p == nil {
		return func() {}
	}
	n.pauses++
	if n.pauses == 1 {
		p.Pause()
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.current.Load() != p {
			return
		}
		n.pauses--
		if n.pauses == 0 {
			p.Resume()
		}
	}
}

func (n *node) paused() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pauses > 0
}

// lastWords is the last line of the node's log.
func (n *node) lastWords() string {
	tail := make([]byte, 2<<10)
	var size int64
	if info, err := n.log.Stat(); err == nil {
		size = info.Size()
	}
	length, _ := n.log.ReadAt(tail, max(0, size-int64(len(tail))))
	text := strings.TrimSpace(string(tail[:length]))
	return strings.TrimPrefix(text[strings.LastIndexByte(text, '\n')+1:], "mayfly: ")
}
