package admin

// This file limits guesses at the password. It counts them for each sender, so that a stranger locks out nobody but itself.

import (
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	guessesAtOnce = 30
	guessEvery    = 2 * time.Second
	mostGuessers  = 4096
)

type logins struct {
	mu       sync.Mutex
	guessers *simplelru.LRU[netip.Prefix, *rate.Limiter]
}

func newLogins() *logins {
	guessers, _ := simplelru.NewLRU[netip.Prefix, *rate.Limiter](mostGuessers, nil) // fails only for a size of 0
	return &logins{guessers: guessers}
}

// mayJudge counts a login, and reports whether its sender may learn the outcome. A sender without guesses left is refused
// even with the right password, or it could go on guessing.
func (l *logins) mayJudge(remote string, isRight bool) bool {
	sender := senderOf(remote)
	l.mu.Lock()
	defer l.mu.Unlock()
	guesses, known := l.guessers.Get(sender)
	if isRight {
		return !known || guesses.Tokens() >= 1
	}
	if !known {
		guesses = rate.NewLimiter(rate.Every(guessEvery), guessesAtOnce)
		l.guessers.Add(sender, guesses)
	}
	return guesses.Allow()
}

// senderOf takes an IPv6 network for one sender, since a machine has all its addresses.
func senderOf(remote string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(remote) // net/http's own, for a TCP connection
	address := parsed.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}
