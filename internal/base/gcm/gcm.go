// Package gcm is AES-GCM for processors that can encrypt and multiply four blocks with one instruction (VAES and VPCLMULQDQ).
//
// The standard library takes one block at a time, and a byte passes its cipher up to six times between a client and an instance.
// The package guarantees the same bytes and verdicts as crypto/cipher's, in a time that depends only on the lengths.
// On other processors, for longer keys, and in FIPS mode, it returns the standard library's. Delete it once that is as quick.
// See journal/write-path-cores.md.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
)

// The sizes of NIST SP 800-38D, in bytes.
const keySize, nonceSize, blockSize = 16, 12, aes.BlockSize

// IsWide reports whether New is quicker than the standard library for a key of 16 bytes.
func IsWide() bool { return haveVectors() && !fips140.Enabled() }

// New is cipher.NewGCM for an AES key. The result may be used concurrently.
func New(key []byte) (cipher.AEAD, error) {
	if len(key) == keySize && IsWide() {
		return newWide([keySize]byte(key)), nil
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
