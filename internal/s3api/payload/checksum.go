package payload

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/versity/versitygw/s3err"
	"github.com/zeebo/xxh3"
)

// Algorithm names one of the x-amz-checksum-* family, in upper case.
type Algorithm string

// The algorithms with rules of their own.
const (
	CRC32     Algorithm = "CRC32"
	CRC32C    Algorithm = "CRC32C"
	CRC64NVME Algorithm = "CRC64NVME"
)

const checksumPrefix = "x-amz-checksum-"

// ParseAlgorithm reads an algorithm's name in any case. No name is no algorithm.
func ParseAlgorithm(name string) (Algorithm, error) {
	a := Algorithm(strings.ToUpper(name))
	if a != "" && a.New() == nil {
		return "", s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
	}
	return a, nil
}

// New returns a hash of the algorithm, or nil if there is no such algorithm.
func (a Algorithm) New() hash.Hash {
	switch a {
	case CRC32:
		return crc32.NewIEEE()
	case CRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case CRC64NVME:
		return crc64nvme.New()
	case "SHA1":
		return sha1.New()
	case "SHA256":
		return sha256.New()
	case "SHA512":
		return sha512.New()
	case "MD5":
		return md5.New()
	case "XXHASH64":
		return xxhash.New()
	case "XXHASH3":
		return xxh3.New()
	case "XXHASH128":
		return xxh3.New128()
	}
	return nil
}

// Header is the name of the header that carries the algorithm's checksum.
func (a Algorithm) Header() string { return checksumPrefix + strings.ToLower(string(a)) }

// IsCRC tells whether the checksums of parts add up to that of the whole.
func (a Algorithm) IsCRC() bool { return a == CRC32 || a == CRC32C || a == CRC64NVME }

func (a Algorithm) wellFormed(value string) bool {
	_, err := a.decode(value)
	return err == nil
}

func (a Algorithm) decode(value string) ([]byte, error) {
	raw, err := base64.StdEncoding.DecodeString(value)
	if err != nil || len(raw) != a.New().Size() {
		return nil, fmt.Errorf("%q is no %s checksum", value, a)
	}
	return raw, nil
}

// ChecksumHeader finds the one x-amz-checksum-* value among the headers, if any.
func ChecksumHeader(h http.Header) (algorithm Algorithm, value string, err error) {
	for name := range h {
		suffix, ok := strings.CutPrefix(strings.ToLower(name), checksumPrefix)
		if !ok || suffix == "algorithm" || suffix == "type" || suffix == "mode" {
			continue
		}
		if algorithm != "" {
			return "", "", s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
		}
		algorithm, err = ParseAlgorithm(suffix)
		if err != nil || algorithm == "" {
			return "", "", s3err.GetAPIError(s3err.ErrInvalidChecksumHeader)
		}
		value = h.Get(name)
	}
	return algorithm, value, nil
}
