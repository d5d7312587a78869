package wire

// On links with TLS a chunk is encrypted once, on its way to an instance. The instance keeps it so, and sends it as it is,
// for every read. So chunk bytes travel outside TLS, and only the frames' headers inside. Each header has its body's key.
//
// The cipher keeps the bytes secret from the network. It need not authenticate them, since a gateway believes no instance either,
// and checks each cell's tag (stripe.Key). So bytes that are changed on the way are treated as a corrupt chunk is.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"

	"mayfly/internal/stripe"
)

// Seal is the key of one copy of one chunk, for AES in counter mode. It encrypts nothing else, so it needs no nonce.
// The zero Seal stands for a body that is not encrypted, which travels inside TLS if the link has that.
type Seal [16]byte

// NewSeal returns the seal for a chunk that is about to be stored over a link. It is zero if the link is plain.
// It is also zero for a stripe from before there were keys, whose tags of 32 bits would protect it less than TLS does.
func NewSeal(linkIsSecure bool, s stripe.Stripe) (seal Seal) {
	if linkIsSecure && s.Key != 0 {
		rand.Read(seal[:])
	}
	return seal
}

// IsZero reports whether s stands for no encryption.
func (s Seal) IsZero() bool { return s == Seal{} }

// From returns the stream that seals or opens a chunk's bytes from an offset on.
func (s Seal) From(offset int) cipher.Stream {
	block, _ := aes.NewCipher(s[:]) // it fails only for a key of another size
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}
