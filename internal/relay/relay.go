// Package relay lets the agents of one user pass a block on to each other, so that a crowd
// of readers does not queue at the link of the block's home.
//
// It guarantees that:
//   - no agent can give another a wrong byte: each frame is checked against a hash from the
//     home before anybody sees it, and only the home's hashes count;
//   - an agent gets a block only if the home has just accepted its own ticket for it, and
//     the bytes travel encrypted under a key that only the home hands out;
//   - an agent never has the only copy. If it vanishes, stalls, lies or takes no connections,
//     the home sends the rest;
//   - nothing is stored, and nothing outlives a few seconds.
//
// The exchange, for three agents A, B and C that want the same bytes:
//
//  1. Each asks the home with its ticket, and adds an Offer: the port of its Server, and a fresh
//     key under which it will pass these bytes on.
//  2. The home sends A the bytes. Most blocks have one reader, and cost nothing more.
//  3. It sends B the bytes too, and hashes each frame as it goes (Tee). But if A's download is large and
//     its bytes have yet to leave, it hashes those, and treats B like C.
//  4. It answers C with a Source, which is A's address and key, and with the hashes as they come.
//     A hash thus also says that the sources should have that frame by now.
//  5. C dials A, shows a digest of the key, and gets the bytes as A gets them (Stream). It is
//     itself a source from step 4 on, so a crowd forms a tree, through which frames flow
//     without waiting for the whole block.
//  6. If that fails, C asks the home again for the rest, and names the Failure. It is sent to another
//     source, and keeps its own children. Only if that fails too does the home send the bytes.
//
// home.go and hashes.go are the gateway's side, and server.go and stream.go are the agent's. journal/relays.md has the measurements.
package relay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
)

const (
	// Frame is how many bytes each hash covers, counted from the start of what was asked for.
	Frame    = 256 << 10
	hashSize = 32
)

// HashBytes is the length of the hashes for so many bytes.
func HashBytes(length int64) int64 { return (length + Frame - 1) / Frame * hashSize }

// Key is the right to one agent's copy of one run of bytes.
type Key [16]byte

func newKey() (k Key) {
	rand.Read(k[:])
	return k
}

// token shows a key without telling it to whoever listens.
type token = [sha256.Size]byte

func (k Key) token() token { return sha256.Sum256(append([]byte("mayfly relay v1\n"), k[:]...)) }

// cipher needs no nonce, because a key only ever encrypts one text. The hashes do the authenticating.
// It starts at an offset in that text, which must be that of a frame.
func (k Key) cipher(offset int64) cipher.Stream {
	block, _ := aes.NewCipher(k[:]) // it fails only for a key of another size
	return cipher.NewCTR(block, binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize)))
}

// Source is where to get some bytes, and with which key.
type Source struct {
	Address netip.AddrPort
	Key     Key
}

func (s Source) String() string { return fmt.Sprintf("%s %x", s.Address, s.Key) }

// ParseSource is the inverse of Source.String.
func ParseSource(text string) (s Source, err error) {
	var address, key string
	if _, err := fmt.Sscan(text, &address, &key); err != nil || len(key) != 2*len(s.Key) {
		return s, errors.New("malformed source of a relay")
	}
	if _, err := hex.Decode(s.Key[:], []byte(key)); err != nil {
		return s, err
	}
	s.Address, err = netip.ParseAddrPort(address)
	return s, err
}

// Offer is an agent's word that it will pass on the bytes that it asks for. The home supplies the
// host itself, from the request's connection, so that no agent can send others to a third machine.
type Offer struct {
	Port uint16
	Key  Key
	// Direct asks for the bytes themselves, and not for a source.
	Direct bool
	// Room is for how many other agents it would like to be the source.
	Room uint8
	// Had is how many bytes, in whole frames, it has already. They come just before those that it asks for.
	Had int64
}

func (o Offer) String() string {
	return fmt.Sprintf("%d %x %t %d %d", o.Port, o.Key, o.Direct, o.Room, o.Had)
}

// ParseOffer is the inverse of Offer.String.
func ParseOffer(text string) (o Offer, ok bool) {
	var key []byte
	_, err := fmt.Sscanf(text, "%d %x %t %d %d", &o.Port, &key, &o.Direct, &o.Room, &o.Had)
	copy(o.Key[:], key)
	return o, err == nil && len(key) == len(o.Key) && o.Port != 0 && startsFrame(o.Had)
}

func startsFrame(offset int64) bool { return 0 <= offset && offset < longestRun && offset%Frame == 0 }

// hello is all that a receiver says to its source.
type hello struct {
	Token token
	Had   int64 // as in an Offer
}

// Failure is why a source did not deliver.
type Failure struct {
	Address netip.AddrPort
	// Blame is false if the source merely no longer had the bytes, or was busy.
	Blame bool
}

func (f Failure) String() string { return fmt.Sprintf("%s %t", f.Address, f.Blame) }

// ParseFailure returns the zero Failure unless text is what Failure.String gives.
func ParseFailure(text string) (f Failure) {
	var address string
	if _, err := fmt.Sscanf(text, "%s %t", &address, &f.Blame); err == nil {
		f.Address, _ = netip.ParseAddrPort(address)
	}
	return f
}
