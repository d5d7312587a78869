package gcm_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"

	"mayfly/internal/base/gcm"
)

func bothFor(t testing.TB, key []byte) (ours, standard cipher.AEAD) {
	block, err := aes.NewCipher(key)
	if err == nil {
		standard, err = cipher.NewGCM(block)
	}
	if err == nil {
		ours, err = gcm.New(key)
	}
	if err != nil {
		t.Fatal(err)
	}
	return ours, standard
}

func noise(random *rand.ChaCha8, size int) []byte {
	b := make([]byte, size)
	random.Read(b)
	return b
}

func TestEveryLengthAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	sizes := []int{4063, 4064, 4065, 16<<10 + 1, 1<<20 + 77} // the counter carries out of one byte, and of two
	for size := range 800 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		ours, standard := bothFor(t, noise(random, 16))
		nonce, long, short := noise(random, 12), noise(random, size), noise(random, size%37)
		for _, c := range [][2][]byte{{long, short}, {short, long}} {
			plaintext, additional := c[0], c[1]
			want := standard.Seal([]byte("head"), nonce, plaintext, additional)
			after := noise(random, 100)
			room := slices.Concat([]byte("head"), plaintext, after)
			got := ours.Seal(room[:4], nonce, room[4:][:len(plaintext)], additional)
			if !bytes.Equal(got, want) || !bytes.Equal(room[len(want):], after[16:]) {
				t.Fatalf("sealing %d bytes with %d more gave other bytes, or wrote beyond them", len(plaintext), len(additional))
			}
			opened, err := ours.Open(got[:4], nonce, got[4:], additional)
			if err != nil || !bytes.Equal(opened[4:], plaintext) || !bytes.Equal(got[len(opened):], want[len(opened):]) {
				t.Fatalf("opening %d bytes with %d more gave other bytes, or wrote beyond them (%v)", len(plaintext), len(additional), err)
			}
		}
	}
}

func TestAnyChangeIsRefused(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	ours, _ := bothFor(t, noise(random, 16))
	nonce, additional := noise(random, 12), noise(random, 21)
	sealed := ours.Seal(nil, nonce, noise(random, 600), additional)
	for _, input := range [][]byte{nonce, additional, sealed} {
		for bit := range 8 * len(input) {
			input[bit/8] ^= 1 << (bit % 8)
			if _, err := ours.Open(nil, nonce, sealed, additional); err == nil {
				t.Fatalf("bit %d of %d bytes may change", bit, len(input))
			}
			input[bit/8] ^= 1 << (bit % 8)
		}
	}
	for size := range len(sealed) {
		if _, err := ours.Open(nil, nonce, sealed[:size], additional); err == nil {
			t.Fatalf("it may be cut to %d bytes", size)
		}
	}
}

func BenchmarkARecord(b *testing.B) {
	ours, standard := bothFor(b, make([]byte, 16))
	nonce, record, room := make([]byte, 12), make([]byte, 16<<10), make([]byte, 0, 17<<10)
	for name, aead := range map[string]cipher.AEAD{"ours": ours, "standard": standard} {
		for use, inputs := range map[string][2][]byte{"sealed": {record, nil}, "tagged": {nil, record}} {
			b.Run(use+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(len(record)))
				for b.Loop() {
					aead.Seal(room, nonce, inputs[0], inputs[1])
				}
			})
		}
	}
}
