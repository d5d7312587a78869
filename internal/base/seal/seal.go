// Package seal encrypts the small records that gateways hand to clients and later take back.
//
// Every gateway that has the cluster's secret can open them, so none has to remember what
// another has issued. Nobody else can read, change or make one. The package does no I/O.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
)

// saltSize is the random bytes from which each record's own key is derived. One
// key for all records would be used more often than AES-GCM allows.
const saltSize = 16

// Key seals one kind of record.
type Key struct {
	Secret string
	// Label names the kind and its layout. A record does not open under another label.
	Label string
}

// Seal returns text that is safe in a header or a URL. It opens only for the same holder.
func (k Key) Seal(plain []byte, holder string) (string, error) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	aead, err := k.cipher(salt)
	if err != nil {
		return "", err
	}
	return base64.RawURLEncoding.EncodeToString(aead.Seal(salt, nil, plain, []byte(holder))), nil
}

// Open undoes Seal.
func (k Key) Open(text, holder string) ([]byte, error) {
	sealed, err := base64.RawURLEncoding.Strict().DecodeString(text)
	// The decoder skips line breaks, which would give one record many spellings.
	if err != nil || len(sealed) < saltSize || base64.RawURLEncoding.EncodedLen(len(sealed)) != len(text) {
		return nil, errors.New("not a sealed record")
	}
	aead, err := k.cipher(sealed[:saltSize])
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, sealed[saltSize:], []byte(holder))
}

func (k Key) cipher(salt []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, []byte(k.Secret), salt, k.Label, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
