package gcm

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	rounds = 10
	// together is how many blocks are hashed with one reduction.
	together = 16
	// longest is the most bytes under one nonce. After them the counter would repeat.
	longest = (1<<32 - 2) * blockSize
)

var errForged = errors.New("gcm: message authentication failed")

func haveVectors() bool {
	x := &cpu.X86
	return x.HasAES && x.HasBMI2 && x.HasAVX512F && x.HasAVX512BW && x.HasAVX512VL && x.HasAVX512VAES && x.HasAVX512VPCLMULQDQ
}

type block = [blockSize]byte

// element is a block with its bytes reversed, the low word first. RFC 8452's appendix A shows how GHASH is computed in that form.
type element [2]uint64

type (
	roundKeys [4 * (rounds + 1)]uint32
	// powers begins with those of the hash key, the highest first. The rest is zeros, which a vector at its end may read.
	powers [together + 3]element
)

type wide struct {
	keys   roundKeys
	powers powers
}

// substitute applies AES's S-box to each byte.
func substitute(word uint32) uint32

// xorStream sets dst to src XOR the key stream that begins with a counter block. dst must be as long as src.
//
//go:noescape
func xorStream(keys *roundKeys, counter *block, dst, src []byte)

// absorb adds data to a hash, with zeros up to the end of its last block.
//
//go:noescape
func absorb(powers *powers, sum *element, data []byte)

func newWide(key [keySize]byte) cipher.AEAD {
	w := &wide{keys: expand(key)}
	var zero, h block
	xorStream(&w.keys, &zero, h[:], zero[:])
	high, low := binary.BigEndian.Uint64(h[:]), binary.BigEndian.Uint64(h[8:])
	carry := -(high >> 63)
	power := element{low<<1 ^ carry&1, (high<<1 | low>>63) ^ carry&(0xc2<<56)} // h times x
	for i := together - 1; i >= 0; i-- {
		w.powers[i] = power
		absorb(&w.powers, &power, zero[:]) // one block of zeros multiplies by the first power
	}
	return w
}

// expand is the key schedule of FIPS 197, in little-endian words.
func expand(key [keySize]byte) (keys roundKeys) {
	constants := [rounds]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}
	for i := range keys {
		switch {
		case i < 4:
			keys[i] = binary.LittleEndian.Uint32(key[4*i:])
		case i%4 == 0:
			keys[i] = keys[i-4] ^ substitute(bits.RotateLeft32(keys[i-1], -8)) ^ constants[i/4-1]
		default:
			keys[i] = keys[i-4] ^ keys[i-1]
		}
	}
	return keys
}

func (*wide) NonceSize() int { return nonceSize }
func (*wide) Overhead() int  { return blockSize }

// Seal implements cipher.AEAD.
func (w *wide) Seal(dst, nonce, plaintext, additional []byte) []byte {
	if len(plaintext) > longest {
		panic("gcm: message too large")
	}
	all, sealed := extend(dst, len(plaintext)+blockSize)
	xorStream(&w.keys, new(counter(nonce, 2)), sealed, plaintext)
	tag := w.tag(nonce, sealed[:len(plaintext)], additional)
	copy(sealed[len(plaintext):], tag[:])
	return all
}

// Open implements cipher.AEAD. It decrypts nothing unless the tag is right.
func (w *wide) Open(dst, nonce, sealed, additional []byte) ([]byte, error) {
	size := len(sealed) - blockSize
	if size < 0 || size > longest {
		return nil, errForged
	}
	if tag := w.tag(nonce, sealed[:size], additional); subtle.ConstantTimeCompare(tag[:], sealed[size:]) != 1 {
		return nil, errForged
	}
	all, plaintext := extend(dst, size)
	xorStream(&w.keys, new(counter(nonce, 2)), plaintext, sealed[:size])
	return all, nil
}

func (w *wide) tag(nonce, ciphertext, additional []byte) (tag block) {
	var sum element
	absorb(&w.powers, &sum, additional)
	absorb(&w.powers, &sum, ciphertext)
	lengths := bigEndian(8*uint64(len(additional)), 8*uint64(len(ciphertext)))
	absorb(&w.powers, &sum, lengths[:])
	hashed := bigEndian(sum[1], sum[0])
	xorStream(&w.keys, new(counter(nonce, 1)), tag[:], hashed[:])
	return tag
}

func counter(nonce []byte, count byte) (b block) {
	if len(nonce) != nonceSize {
		panic("gcm: wrong length of nonce")
	}
	copy(b[:], nonce)
	b[blockSize-1] = count
	return b
}

func bigEndian(high, low uint64) (b block) {
	binary.BigEndian.PutUint64(b[:], high)
	binary.BigEndian.PutUint64(b[8:], low)
	return b
}

// extend makes a slice longer, and leaves the added bytes as they are if it has the room.
func extend(b []byte, n int) (all, added []byte) {
	all = slices.Grow(b, n)[:len(b)+n]
	return all, all[len(b):]
}
