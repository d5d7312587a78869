package member

// If a leader's links lose only large packets, as with a wrong MTU, the followers go on hearing its heartbeats, and nobody
// campaigns. But commands do not reach it, or its entries do not leave it, so nothing is committed. It cannot hand the
// leadership on either, since a successor must first get its entries. So a leader keeps trying its links with a
// large message, and if that fails towards all the others, it falls silent until they have elected one of themselves.
//
// Raft allows for any silence. See journal/bugs/leader-that-loses-large-packets-stays.md.

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
)

const (
	echoPath = "/echo"
	// largeEcho is more than a jumbo frame holds.
	largeEcho = 10_000
	echoEvery = time.Second
	// A large echo counts as lost once so many small ones have overtaken it, which are pollEvery apart. A member that is merely late answers none.
	overtakers = 10
	// silentFor outlasts raft's longest timeout, and an election.
	silentFor = 2*electionTicks*tickMillis*time.Millisecond + 500*time.Millisecond
	// silenceRest keeps the members from silencing themselves in turn without end, if the whole network loses large packets.
	silenceRest = time.Minute
)

// yieldWithoutLargePackets runs until ctx ends.
func (l *incarnation) yieldWithoutLargePackets(ctx context.Context, s *server) {
	for sleep.For(ctx, echoEvery) {
		if !s.leads() || !l.member.losesLargePacketsToAll(ctx, council{l.member, s}.Voters()) || !s.leads() {
			continue
		}
		l.logger.Warn("this member's links to the others lose large packets, so it lets them elect another leader: check its MTU")
		s.etcd.PauseSending()
		sleep.For(ctx, silentFor)
		s.etcd.ResumeSending()
		sleep.For(ctx, silenceRest)
	}
}

// losesLargePacketsToAll is false unless the others are enough to elect a leader.
func (m *Member) losesLargePacketsToAll(ctx context.Context, others []string) bool {
	var losing atomic.Int32
	var trying sync.WaitGroup
	for _, address := range others {
		trying.Go(func() {
			if m.losesLargePackets(ctx, address) {
				losing.Add(1)
			}
		})
	}
	trying.Wait()
	return int(losing.Load()) >= quorum(len(others)+1)
}

func (m *Member) losesLargePackets(ctx context.Context, address string) bool {
	outstanding, ended := context.WithCancel(ctx)
	var large sync.WaitGroup
	defer large.Wait()
	defer ended()
	large.Go(func() {
		defer ended()
		_ = m.echo(outstanding, m.polls.Transport.RoundTrip, address, largeEcho) // a failure that is told is no silent loss
	})
	for range overtakers {
		if !sleep.For(outstanding, pollEvery) || m.echo(outstanding, m.polls.Do, address, 1) != nil {
			return false
		}
	}
	return outstanding.Err() == nil
}

// echo sends so many bytes there and back. Any answer will do, also the 404 of release 62376a93.
func (m *Member) echo(ctx context.Context, send func(*http.Request) (*http.Response, error), address string, size int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.scheme()+"://"+address+echoPath, bytes.NewReader(make([]byte, size)))
	if err != nil {
		return err
	}
	response, err := send(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, largeEcho+1))
	return err
}

func serveEcho(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(deadLinkAfter)) // which every connection supports
	if body, err := io.ReadAll(io.LimitReader(r.Body, largeEcho)); err == nil {
		_, _ = w.Write(body) // the leader hung up
	}
}
