package agent_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"mayfly/internal/protocol"
	"mayfly/internal/relay"
)

// An agent gives another only milliseconds, and a busy machine may take longer. That costs a fetch and
// never a byte. So these tests check every byte of every try, and try until they have seen a relay.
//
// A try needs three downloads within the 1.5 s for which a home remembers a block's readers. Under the race detector
// the other tests of this process slow them beyond that, so these do not run in parallel.

const oneBlock = 3<<20 + 17

func TestACrowdOfAgentsIsServedByTwoReadsOfEachBlock(t *testing.T) {
	eachTransportInTurn(t, func(t *testing.T, tls bool) {
		s := startSite(t, options{gateways: 1, tls: tls, mayKeep: true})
		s.eventually("six agents have had a block that the gateway read twice", func() bool {
			data := s.putLong("/bkt/k", oneBlock)
			before := s.tier.opened.Load()
			var responses []*http.Response
			for range 6 {
				responses = append(responses, s.open("GET "+s.startAgent("ada")+"/bkt/k"))
			}
			for _, response := range responses {
				s.expect(response, 200, data)
			}
			return s.tier.opened.Load()-before == 2*oneBlock
		})
	})
}

// impostor asks the gateway for /bkt/k as an agent would, and offers a port of its own.
type impostor struct {
	*site
	user   string
	offer  relay.Offer
	ticket []byte
}

func (s *site) newImpostor(user string, serve func(net.Conn, relay.Key), headers ...string) impostor {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	s.t.Cleanup(func() { l.Close() })
	i := impostor{site: s, user: user, offer: relay.Offer{Port: l.Addr().(*net.TCPAddr).AddrPort().Port(), Key: relay.Key(random(16))}}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				serve(conn, i.offer.Key)
			}()
		}
	}()
	got := s.do("GET http://"+s.gateways[0].address+"/bkt/k", nil, append(headers, "As: "+user, protocol.HolderHeader+": "+user, protocol.BlockHeader+": 1")...)
	i.ticket = []byte(got.Header.Get(protocol.TicketHeader))
	return i
}

func (i impostor) ask() answer {
	return i.do("POST http://"+i.gateways[0].address+protocol.ResumePath, i.ticket,
		"As: "+i.user, protocol.OffsetHeader+": 0", protocol.OfferHeader+": "+i.offer.String())
}

func seal(key relay.Key, plain []byte) []byte {
	block, _ := aes.NewCipher(key[:])
	sealed := make([]byte, len(plain))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(sealed, plain)
	return sealed
}

func TestAnotherAgentThatFailsGivesNobodyAWrongByte(t *testing.T) {
	// Each is given the right answer, and says what it sends of it, and whether it then hangs up.
	for name, spoil := range map[string]func(right []byte) (sent []byte, hangsUp bool){
		"lies":                     func(b []byte) ([]byte, bool) { b[100] ^= 1; return b, true },
		"lies in its last byte":    func(b []byte) ([]byte, bool) { b[len(b)-1] ^= 1; return b, true },
		"sends frames in disorder": func(b []byte) ([]byte, bool) { copy(b[1+relay.Frame:], b[1:][:relay.Frame]); return b, true },
		"vanishes":                 func(b []byte) ([]byte, bool) { return b[:len(b)/2], true },
		"stalls":                   func(b []byte) ([]byte, bool) { return b[:len(b)/2], false },
		"says nothing":             func([]byte) ([]byte, bool) { return nil, false },
		"has dropped the block":    func([]byte) ([]byte, bool) { return []byte("n"), true },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, options{gateways: 1, mayKeep: true})
			s.eventually("an agent has been sent to the impostor", func() bool {
				data := s.putLong("/bkt/k", oneBlock)
				plain, _ := io.ReadAll(data.cut(0, oneBlock))
				var asked atomic.Bool
				sealed := map[relay.Key][]byte{}
				var sealing sync.WaitGroup
				sealing.Add(1)
				bad := s.newImpostor("ada", func(conn net.Conn, key relay.Key) {
					_, _ = io.ReadFull(conn, make([]byte, 40))
					sealing.Wait()
					sent, hangsUp := spoil(sealed[key])
					asked.Store(true)
					if _, _ = conn.Write(sent); !hangsUp {
						_, _ = io.Copy(io.Discard, conn)
					}
				})
				sealed[bad.offer.Key] = append([]byte("y"), seal(bad.offer.Key, plain)...)
				sealing.Done()
				victim := s.startAgent("ada")
				bad.ask().is(200)
				bad.ask().is(200) // which is hashed
				s.expect(s.open("GET "+victim+"/bkt/k"), 200, data)
				return asked.Load()
			})
		})
	}
}

func TestAnAgentWhoseSourceVanishesGetsTheRestFromAnother(t *testing.T) {
	s := startSite(t, options{gateways: 1, mayKeep: true})
	s.eventually("the rest has come without a third read at the gateway", func() bool {
		data := s.putLong("/bkt/k", oneBlock)
		half, _ := io.ReadAll(data.cut(0, oneBlock/2))
		var asked atomic.Bool
		bad := s.newImpostor("ada", func(conn net.Conn, key relay.Key) {
			_, _ = io.ReadFull(conn, make([]byte, 40))
			asked.Store(true)
			_, _ = conn.Write(append([]byte("y"), seal(key, half)...))
		})
		bad.offer.Room = 1
		good, victim, before := s.startAgent("ada"), s.startAgent("ada"), s.tier.opened.Load()
		bad.ask().is(200)
		s.expect(s.open("GET "+good+"/bkt/k"), 200, data)
		s.expect(s.open("GET "+victim+"/bkt/k"), 200, data)
		return asked.Load() && s.tier.opened.Load()-before == 2*oneBlock
	})
}

func TestATicketForTheEndOfABlockGetsNoKeyToItsStart(t *testing.T) {
	s := startSite(t, options{gateways: 1, mayKeep: true})
	s.eventually("the block had sources to name", func() bool {
		s.putLong("/bkt/k", oneBlock)
		idle := func(net.Conn, relay.Key) {}
		first, other, narrow := s.newImpostor("ada", idle), s.newImpostor("ada", idle), s.newImpostor("ada", idle, fmt.Sprintf("Range: bytes=%d-", relay.Frame))
		first.ask().is(200)
		first.ask().is(200)
		narrow.offer.Had = relay.Frame
		narrow.ask().is(200)
		return other.ask().StatusCode == protocol.StatusReferred
	})
}

func TestOnlyOneUsersAgentsAreSentToEachOther(t *testing.T) {
	s := startSite(t, options{gateways: 1, mayKeep: true})
	s.eventually("an agent of the same user has been referred", func() bool {
		s.putLong("/bkt/k", oneBlock)
		s.do("PUT /bkt/k?acl", nil, "X-Amz-Grant-Read: id=bob").is(200)
		idle := func(net.Conn, relay.Key) {}
		first, other, bob := s.newImpostor("ada", idle), s.newImpostor("ada", idle), s.newImpostor("bob", idle)
		first.ask().is(200)
		first.ask().is(200)
		bob.ask().is(200)
		return other.ask().StatusCode == protocol.StatusReferred
	})
}

func TestARevokedTicketIsReferredToNobody(t *testing.T) {
	s := startSite(t, options{gateways: 1, mayKeep: true})
	s.eventually("the guest had been referred just before", func() bool {
		s.putLong("/bkt/k", oneBlock)
		s.do("PUT /bkt/k?acl", nil, "X-Amz-Grant-Read: id=bob").is(200)
		idle := func(net.Conn, relay.Key) {}
		first, other := s.newImpostor("bob", idle), s.newImpostor("bob", idle)
		first.ask().is(200)
		first.ask().is(200)
		before := other.ask().StatusCode
		s.do("PUT /bkt/k?acl", nil, "X-Amz-Acl: private").is(200)
		if source := other.ask().is(403).Header.Get(protocol.SourceHeader); source != "" {
			t.Fatalf("the refusal names the source %s", source)
		}
		return before == protocol.StatusReferred
	})
}

func TestAnAgentSendsBlocksOnlyEncryptedAndOnlyForTheirKey(t *testing.T) {
	s := startSite(t, options{gateways: 1, mayKeep: true})
	s.eventually("an agent has relayed the block", func() bool {
		data := s.putLong("/bkt/k", oneBlock)
		plain, _ := io.ReadAll(data.cut(0, oneBlock))
		asker := s.newImpostor("ada", func(net.Conn, relay.Key) {})
		for _, url := range []string{s.startAgent("ada"), s.startAgent("ada")} {
			s.expect(s.open("GET "+url+"/bkt/k"), 200, data)
		}
		source, err := relay.ParseSource(asker.ask().Header.Get(protocol.SourceHeader))
		if err != nil {
			return false
		}
		show := func(token []byte) []byte {
			conn, err := net.Dial("tcp", source.Address.String())
			must(t, err)
			defer conn.Close()
			_, _ = conn.Write(append(token, make([]byte, 8)...)) // from offset 0
			got, _ := io.ReadAll(conn)
			return got
		}
		token := sha256.Sum256(fmt.Appendf(nil, "mayfly relay v1\n%s", source.Key[:]))
		got := show(token[:])
		if stranger := show(random(32)); len(stranger) > 1 || bytes.Contains(got, plain[:32]) {
			t.Fatalf("a stranger got %d bytes, or the block was sent in the clear", len(stranger))
		}
		return len(got) > 0 && bytes.Equal(got[1:], seal(source.Key, plain))
	})
}
