package stripe

// Anybody can make a CRC fit, so it does not show that an instance returned what it was given.
// A tag does, because only gateways have the key. What a cell ends in depends on whether its
// blob was written under the key that the gateways have now:
//
//	the blob was written       in the bucket           in memory
//	under this key             tag (12), CRC (4)       the same
//	under another key          its tag (12), CRC (4)   tag (16)
//	before there were keys     CRC (4)                 tag (4)
//
// The bucket is trusted, and is read by the CRC alone. So to lose or change the key loses no data.
// In the first case an instance can load a chunk from the bucket by itself. In the others
// only a gateway can, which tags the cells as it reads them.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
)

// KeyID tells one Key from another, and is no secret. Blobs from before there were keys have 0.
type KeyID uint16

// Key makes and checks tags. No instance may learn it. The zero Key deals cells without a tag.
type Key struct {
	ID      KeyID
	hashKey [16]byte
	macKey  [32]byte
}

// NewKey derives a key from the cluster's secret.
func NewKey(secret string) Key {
	b, err := hkdf.Key(sha256.New, []byte(secret), nil, "mayfly cell tags v1", 16+32+2)
	must(err)
	id := 1 + binary.BigEndian.Uint16(b[48:])%math.MaxUint16
	return Key{ID: KeyID(id), hashKey: [16]byte(b), macKey: [32]byte(b[16:])}
}

// Authentic reports whether b is exactly what a holder of the key made of these rows of this data column.
func (k Key) Authentic(p Span, column int, b []byte) bool {
	if _, length := p.InChunk(); len(b) != length {
		return false
	}
	t := k.newTagger(p.Stripe)
	for row, cell := range p.eachCell(b) {
		if !hmac.Equal(cell[t.cell:], t.ending(column, row, cell[:t.cell])) {
			return false
		}
	}
	return true
}

// Adopt turns rows of a data column that came from the bucket, and passed Verify, into what memory holds.
func (k Key) Adopt(p Span, column int, b []byte) {
	if p.Stripe.Key == k.ID {
		return
	}
	t := k.newTagger(p.Stripe)
	for row, cell := range p.eachCell(b) {
		copy(cell[t.cell:], t.ending(column, row, cell[:t.cell]))
	}
}

// tagger computes how the cells of one stripe end in memory.
//
// A tag is an HMAC of the cell's place and of a keyed hash of its bytes. That hash is GMAC, which is several
// times faster than HMAC. Its nonce can be fixed, and the tag cut short, only because its value is never shown.
type tagger struct {
	summer
	stripe  Stripe
	cell    int
	stored  bool // the bucket holds the same bytes
	gmac    cipher.AEAD
	mac     hash.Hash
	nonce   [12]byte
	scratch [64]byte
}

func (k Key) newTagger(s Stripe) *tagger {
	block, err := aes.NewCipher(k.hashKey[:])
	must(err)
	gmac, err := cipher.NewGCM(block)
	must(err)
	return &tagger{summer: newSummer(s), stripe: s, cell: s.cell(), stored: s.Key == k.ID, gmac: gmac, mac: hmac.New(sha256.New, k.macKey[:])}
}

// ending returns what follows a cell's object bytes. It is good until the next call.
func (t *tagger) ending(column, row int, bytes []byte) []byte {
	size := t.stripe.endingSize()
	if !t.stored {
		return t.tag(column, row, bytes)[:size]
	}
	tag := t.tag(column, row, bytes)[:size-sumSize]
	return binary.LittleEndian.AppendUint32(tag, t.sum(column, row, bytes, tag))
}

func (t *tagger) tag(column, row int, bytes []byte) []byte {
	t.mac.Reset()
	t.mac.Write(t.place(column, row))
	rest := binary.BigEndian.AppendUint16(append(t.scratch[:0], t.stripe.Data), uint16(t.stripe.Key))
	t.mac.Write(t.gmac.Seal(rest, t.nonce[:], nil, bytes))
	return t.mac.Sum(t.scratch[:0])
}
