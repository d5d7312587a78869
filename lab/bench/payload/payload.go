// Package payload makes up objects' bytes from a seed, and checks them, at memory speed and
// without holding an object. Every block of an object is the XOR of two stretches of fixed
// noise, chosen by the seed and the block's number. So the bytes do not compress, and a block
// of another object, or from another offset, passes for the right one once in 2^34 times.
package payload

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
)

const (
	blockSize = 8 << 10
	stretches = 1 << 17 // few enough for the noise to stay in a core's cache
	half      = stretches + blockSize
)

// ErrWrongBytes says that a store returned bytes that were not written.
var ErrWrongBytes = errors.New("wrong bytes")

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, 2*half)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	return data
})

// Content is an endless run of bytes; an object is its beginning.
type Content uint64

// ReadAt fills p, and never fails.
func (c Content) ReadAt(p []byte, offset int64) (int, error) {
	noise := noise()
	for done := 0; done < len(p); {
		at := uint64(offset) + uint64(done)
		choice, skip := scramble(scramble(uint64(c))+at/blockSize), at%blockSize
		first, second := choice%stretches, half+(choice>>32)%stretches
		n := min(blockSize-skip, uint64(len(p)-done))
		done += subtle.XORBytes(p[done:], noise[first+skip:][:n], noise[second+skip:][:n])
	}
	return len(p), nil
}

// scramble is the SplitMix64 step.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Section returns length bytes from offset.
func (c Content) Section(offset, length int64) *io.SectionReader {
	return io.NewSectionReader(c, offset, length)
}

// Check returns ErrWrongBytes unless got is the content at offset.
func (c Content) Check(got []byte, offset int64) error {
	var block [blockSize]byte
	for len(got) > 0 {
		want := block[:min(blockSize-offset%blockSize, int64(len(got)))]
		_, _ = c.ReadAt(want, offset)
		if !bytes.Equal(got[:len(want)], want) {
			return fmt.Errorf("%w among the %d at offset %d", ErrWrongBytes, len(want), offset)
		}
		got = got[len(want):]
		offset += int64(len(want))
	}
	return nil
}
