package object

import (
	"errors"
	"maps"
	"strings"
)

// The headers in which S3 names an encryption. An object keeps them among its Headers.
const (
	EncryptionHeader    = "X-Amz-Server-Side-Encryption"
	EncryptionKeyHeader = "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"
)

// Encryption is how a bucket encrypts bytes at rest. The zero value claims nothing.
type Encryption struct {
	Algorithm string // AES256, aws:kms or aws:kms:dsse
	KeyID     string // the KMS key, as the bucket names it
}

// UsesKMS reports whether the key is one that its owner can disable.
func (e Encryption) UsesKMS() bool { return strings.HasPrefix(e.Algorithm, "aws:kms") }

// ErrKeyRefused means that the bucket will not decrypt some bytes.
var ErrKeyRefused = errors.New("the KMS key is disabled or deleted, or Mayfly may not use it")

// RefusesKey reports whether an error of S3 means that. A failure or a rate limit of KMS does not.
func RefusesKey(code, message string) bool {
	switch code {
	case "KMS.DisabledException", "KMS.KMSInvalidStateException", "KMS.InvalidStateException", "KMS.NotFoundException", "KMS.AccessDeniedException":
		return true
	}
	// Such a message names the action, as in kms:Decrypt, or else the key.
	return code == "AccessDenied" && (strings.Contains(message, "kms:") || strings.Contains(message, "master key"))
}

// Encryption returns what the writer asked for. The bucket confirmed it for every segment then, but may not have kept it.
func (a Attributes) Encryption() Encryption {
	return Encryption{Algorithm: a.Headers[EncryptionHeader], KeyID: a.Headers[EncryptionKeyHeader]}
}

// WithEncryption returns attributes that claim e, in place of whatever a claims.
func (a Attributes) WithEncryption(e Encryption) Attributes {
	headers := map[string]string{EncryptionHeader: e.Algorithm, EncryptionKeyHeader: e.KeyID}
	for name, value := range a.Headers {
		if name != EncryptionHeader && name != EncryptionKeyHeader {
			headers[name] = value
		}
	}
	maps.DeleteFunc(headers, func(_, value string) bool { return value == "" })
	a.Headers = headers
	return a
}
