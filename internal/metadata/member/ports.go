package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/identity"
)

// Both ports stay open for as long as the process runs. What stands behind
// them changes with each incarnation.

const (
	statusPath     = "/status"
	maxStatusBytes = 16 << 10
	// maxPeerCalls lets the commits that a member passes to its leader share one connection.
	maxPeerCalls = 4096
	// deadLinkAfter ends a peer's connection whose data goes unacknowledged.
	// Left to TCP's back-off, a link stays dead long after a cut has healed.
	deadLinkAfter = 3 * time.Second
)

func (m *Member) peerServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Protocols:         &protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxPeerCalls},
		Handler:           http.HandlerFunc(m.servePeer),
		ReadHeaderTimeout: 5 * time.Second,
		IdleTimeout:       deadLinkAfter,
		ErrorLog:          slog.NewLogLogger(m.cfg.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if secure, ok := conn.(*tls.Conn); ok {
				conn = secure.NetConn()
			}
			limitSilence(conn, deadLinkAfter)
			return ctx
		},
	}
}

// servePeer routes the requests at the peer port: to the member itself, to its appender, or to etcd.
func (m *Member) servePeer(w http.ResponseWriter, r *http.Request) {
	if (r.URL.Path == statusPath || r.URL.Path == trialPath) && (m.diskHangs() || m.lacksRoom.Load()) {
		http.Error(w, "this member's disk hangs, or has no room to start on", http.StatusServiceUnavailable)
		return
	}
	if r.URL.Path == statusPath {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(m.Status()) // the poller hung up
		return
	}
	if r.URL.Path == trialPath && r.Method == http.MethodPost {
		m.serveTrial(w, r)
		return
	}
	if r.URL.Path == echoPath && r.Method == http.MethodPost {
		serveEcho(w, r)
		return
	}
	switch strings.TrimPrefix(r.URL.Path, rpc.PathPrefix) {
	case string(witnessCall), string(leaderCall), string(copyCall), string(saveCall), string(noteCall):
		m.peerCalls.ServeHTTP(w, r)
		return
	}
	if m.cfg.Appender != nil && strings.HasPrefix(r.URL.Path, rpc.PathPrefix) {
		m.cfg.Appender.Peers.ServeHTTP(w, r)
		return
	}
	s := m.incarnation.Load().running()
	switch {
	case s == nil:
		http.Error(w, "between two lives", http.StatusServiceUnavailable)
	case strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) && r.Method == http.MethodPost:
		s.peers.ServeHTTP(neverForbid{w}, r)
	default:
		s.peers.ServeHTTP(w, r)
	}
}

// neverForbid protects a member that still writes to this address's previous
// identity. etcd answers that with 403, which the sender takes to mean that it
// has itself been removed, and it shuts down.
type neverForbid struct{ http.ResponseWriter }

func (w neverForbid) WriteHeader(code int) {
	if code == http.StatusForbidden {
		code = http.StatusMisdirectedRequest
	}
	w.ResponseWriter.WriteHeader(code)
}

// poll returns the status of each other member that answers in time.
func (m *Member) poll(ctx context.Context) []Status {
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		answers []Status
	)
	for name, address := range m.cfg.Members {
		if name == m.cfg.Name {
			continue
		}
		asking.Go(func() {
			s, err := m.ask(ctx, address)
			if err == nil && s.Name != name {
				err = fmt.Errorf("the member at %s is named %q", address, s.Name)
			}
			if ctx.Err() == nil {
				m.notePoll(name, err)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, s)
			}
		})
	}
	asking.Wait()
	return answers
}

// notePoll logs when another member stops or starts answering, so that a member which
// cannot begin without the others says what it is waiting for.
func (m *Member) notePoll(name string, err error) {
	previous, _ := m.pollErrors.Swap(name, err)
	wasSilent := previous != nil
	if err != nil && !wasSilent {
		m.cfg.Logger.Warn("another member does not answer, and the catalog needs two of its three", "other", name, "error", err)
	} else if err == nil && wasSilent {
		m.cfg.Logger.Info("another member answers now", "other", name)
	}
}

// ask returns the status of a member of this catalog.
func (m *Member) ask(ctx context.Context, address string) (Status, error) {
	s, err := m.statusAt(ctx, address)
	if err == nil && s.Format != identity.StoreFormat {
		err = fmt.Errorf("the member at %s runs a version of Mayfly that does not write format %d", address, identity.StoreFormat)
	}
	if err == nil && s.Setup != m.cfg.setup() {
		err = fmt.Errorf("the member at %s was given other --members or another cluster secret: restart all with the same", address)
	}
	return s, err
}

func (m *Member) statusAt(ctx context.Context, address string) (s Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.scheme()+"://"+address+statusPath, nil)
	if err != nil {
		return s, err
	}
	silence := m.silenceOf(address)
	silence.Asked(time.Now())
	response, err := m.polls.Do(request)
	if err != nil {
		return s, err
	}
	silence.Answered(time.Now())
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	if err != nil {
		return s, err
	}
	if response.StatusCode != http.StatusOK {
		return s, fmt.Errorf("the member at %s answers %q", address, strings.TrimSpace(string(body)))
	}
	err = json.Unmarshal(body, &s)
	return s, err
}

func (m *Member) scheme() string {
	if m.cfg.Network.ClientTLS() != nil {
		return "https"
	}
	return "http"
}

// acceptClients hangs up on every client unless the member has caught up.
func (m *Member) acceptClients(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil { // out of descriptors, most likely
			time.Sleep(pollEvery)
			continue
		}
		if s := m.incarnation.Load().running(); s == nil || !s.open.Load() || !s.clients.offer(conn) {
			conn.Close()
		}
	}
}

// handoff is a listener whose connections were accepted elsewhere.
type handoff struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoff() *handoff {
	return &handoff{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handoff) offer(conn net.Conn) bool {
	select {
	case h.conns <- conn:
		return true
	case <-h.closed:
		return false
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handoff) Addr() net.Addr { return &net.TCPAddr{} }
