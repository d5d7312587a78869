package member

// This file is a member's part in identity.Prove and in package witness, whose questions share their calls. The member
// answers for gateways, and for other members. It also proves its own way to each member that was given the bucket in
// other words, before it joins that one or founds an epoch with it.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/witness"
)

const (
	// witnessCall asks one member what it sees itself.
	witnessCall rpc.Method[[]byte, []byte] = "Witness"
	// leaderCall passes on a gateway's question, which only the leader may answer.
	leaderCall rpc.Method[[]byte, []byte] = "WitnessAsLeader"
	// proofTimeout allows for several requests in a row.
	proofTimeout = 6 * history.RequestLimit
)

var (
	errNotLeading = errors.New("this member does not lead the catalog")
	errNotVoting  = errors.New("this member does not vote in the catalog yet")
)

// newPanel lets this member ask each of the others, for the time when it leads.
func (m *Member) newPanel() *witness.Panel {
	panel := &witness.Panel{Own: m.look}
	for _, name := range slices.Sorted(maps.Keys(m.cfg.Members)) {
		if name != m.cfg.Name {
			panel.Followers = append(panel.Followers, func(ctx context.Context, question []byte) ([]byte, error) {
				return m.askWitness(ctx, witnessCall, m.cfg.Members[name], question)
			})
		}
	}
	return panel
}

// witnessForGateway leaves the answer to the leader, whose bucket takes the log.
func (m *Member) witnessForGateway(ctx context.Context, question []byte) ([]byte, error) {
	if leader, known := m.OtherLeader(); known {
		return m.askWitness(ctx, leaderCall, leader, question)
	}
	return m.testify(ctx, question, m.panel.Decide)
}

// testify answers a question of identity.Prove itself, and leaves one about a write to decide.
//
// Looks for tokens and segments are watched, because gateways wait for them before they commit. A leader that has lost
// the bucket would otherwise see no reason to hand the leadership on.
func (m *Member) testify(ctx context.Context, question []byte, decide func(context.Context, witness.Question) (witness.Answer, error)) (answer []byte, err error) {
	if q, aboutAWrite := witness.Parse(question); aboutAWrite {
		decision, err := decide(ctx, q)
		return []byte(decision), err
	}
	err = m.cfg.Bucket.ObserveSearch(ctx, func() error {
		answer, err = identity.Testify(ctx, m.cfg.Servers, question)
		return err
	})
	return answer, err
}

// look is this member's vote on a write. A process that does not vote in raft may yet find that it has the wrong bucket.
func (m *Member) look(ctx context.Context, q witness.Question) (answer witness.Answer, err error) {
	if s := m.incarnation.Load().running(); s == nil || !s.open.Load() {
		return "", errNotVoting
	}
	if len(q.Commands) > 0 {
		return m.witness.Look(ctx, q)
	}
	err = m.cfg.Bucket.ObserveSearch(ctx, func() error {
		answer, err = m.witness.Look(ctx, q)
		return err
	})
	return answer, err
}

func (m *Member) newPeerCalls() *rpc.Server {
	server := rpc.NewServer(m.cfg.Secret)
	witnessCall.Handle(server, func(ctx context.Context, question *[]byte) (*[]byte, error) {
		answer, err := m.testify(ctx, *question, m.look)
		return &answer, err
	})
	// Until the next election, the others call whatever process has the last leader's address. That may have any bucket.
	leaderCall.Handle(server, func(ctx context.Context, question *[]byte) (*[]byte, error) {
		if s := m.incarnation.Load().running(); s == nil || !s.leads() {
			return nil, errNotLeading
		}
		answer, err := m.testify(ctx, *question, m.panel.Decide)
		return &answer, err
	})
	return server
}

func (m *Member) askWitness(ctx context.Context, call rpc.Method[[]byte, []byte], address string, question []byte) ([]byte, error) {
	answer, err := call.Call(ctx, m.calls, address, &question)
	if err != nil {
		return nil, err
	}
	return *answer, nil
}

// proofs remembers, by each other member's name, how the proof to its present process stands.
type proofs struct {
	mu     sync.Mutex
	byName map[string]*proof
}

type proof struct {
	boot    string
	done    chan struct{}
	verdict error // valid once done is closed
}

// proven returns those of others that are known to have this member's very bucket. It ends
// the process if one that has been in an epoch has another, and this member has been in none.
func (m *Member) proven(ctx context.Context, others []Status) []Status {
	self := m.Status()
	return slices.DeleteFunc(others, func(other Status) bool {
		if self.Store.SameAddress(other.Store) {
			return false
		}
		p := m.proofTo(ctx, other)
		select {
		case <-p.done:
		default:
			return true
		}
		if errors.Is(p.verdict, identity.ErrUnseen) && other.Highest > 0 && self.Highest == 0 {
			m.fail(fmt.Errorf("%w: member %s has %v, and this one has %v", p.verdict, other.Name, other.Store, self.Store))
		}
		return p.verdict != nil
	})
}

// proofTo begins a proof to another member, unless one has a verdict or is under way.
func (m *Member) proofTo(ctx context.Context, other Status) *proof {
	m.proofs.mu.Lock()
	defer m.proofs.mu.Unlock()
	if p := m.proofs.byName[other.Name]; p != nil && p.boot == other.Boot {
		return p
	}
	p := &proof{boot: other.Boot, done: make(chan struct{})}
	m.proofs.byName[other.Name] = p
	go func() {
		p.verdict = m.prove(ctx, other)
		if p.verdict != nil {
			m.cfg.Logger.Warn("another member is not known to have the same bucket", "other", other.Name, "error", p.verdict)
		}
		if p.verdict == nil || errors.Is(p.verdict, identity.ErrUnseen) {
			close(p.done)
			return
		}
		sleep.For(ctx, refusalPause)
		m.proofs.mu.Lock()
		defer m.proofs.mu.Unlock()
		delete(m.proofs.byName, other.Name)
	}()
	return p
}

func (m *Member) prove(ctx context.Context, other Status) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	return identity.Prove(ctx, m.cfg.Servers, func(ctx context.Context, question []byte) ([]byte, error) {
		return m.askWitness(ctx, witnessCall, m.cfg.Members[other.Name], question)
	})
}
