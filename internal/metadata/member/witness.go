package member

// This file is a member's part in identity.Prove. It is the witness for gateways, and for other
// members. It also proves its own way to each member that was given the bucket in other words,
// before it joins that one or founds an epoch with it.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

const (
	witnessCall rpc.Method[[]byte, []byte] = "Witness"
	// leaderCall is witnessCall for a question that only the leader may answer.
	leaderCall rpc.Method[[]byte, []byte] = "WitnessAsLeader"
	// proofTimeout allows for several requests in a row.
	proofTimeout = 6 * history.RequestLimit
)

var errNotLeading = errors.New("this member does not lead the catalog")

// witnessForGateway leaves the answer to the leader, whose bucket takes the log.
func (m *Member) witnessForGateway(ctx context.Context, question []byte) ([]byte, error) {
	if leader, known := m.OtherLeader(); known {
		return m.askWitness(ctx, leaderCall, leader, question)
	}
	return m.testify(ctx, question)
}

// testify is watched, because writes wait for it before they commit. A leader that
// has lost the bucket would otherwise see no reason to hand the leadership on.
func (m *Member) testify(ctx context.Context, question []byte) (answer []byte, err error) {
	err = m.cfg.Bucket.ObserveSearch(ctx, func() error {
		answer, err = identity.Node{Bucket: m.cfg.Servers, Direct: m.cfg.Direct}.Testify(ctx, question)
		return err
	})
	return answer, err
}

func (m *Member) newPeerCalls() *rpc.Server {
	server := rpc.NewServer(m.cfg.Secret)
	testify := func(ctx context.Context, question *[]byte) (*[]byte, error) {
		answer, err := m.testify(ctx, *question)
		return &answer, err
	}
	witnessCall.Handle(server, testify)
	// Until the next election, the others call whatever process has the last leader's address. That may have any bucket.
	leaderCall.Handle(server, func(ctx context.Context, question *[]byte) (*[]byte, error) {
		if s := m.incarnation.Load().running(); s == nil || !s.leads() {
			return nil, errNotLeading
		}
		return testify(ctx, question)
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
