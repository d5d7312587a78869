//go:build !amd64

package gcm

import "crypto/cipher"

func haveVectors() bool { return false }

func newWide([keySize]byte) cipher.AEAD { panic("gcm: this processor has no wide cipher") }
