package payload

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
)

// Promise is what a request's headers say its body will be.
type Promise struct {
	Size      int64     // without framing; -1 if not given
	Algorithm Algorithm // of the checksum to compute, if any

	checksum   string // base64; empty if it comes in the trailer, or not at all
	md5        []byte
	sha256     []byte
	chunked    bool
	trailer    string
	signatures Signatures
}

// SHA256 returns the body's promised hash in hex, or "" if none was promised.
func (p Promise) SHA256() string { return hex.EncodeToString(p.sha256) }

// Parse reads the promise of a request. contentSHA256 is the signed value of
// x-amz-content-sha256, and signatures is nil unless it was signed with Version 4.
func Parse(r *http.Request, contentSHA256 string, signatures Signatures) (p Promise, err error) {
	p.Size = r.ContentLength
	if _, given := r.Header["Content-Length"]; !given {
		p.Size = -1
	}
	if err := p.parseFraming(r.Header, contentSHA256, signatures); err != nil {
		return p, err
	}
	if decoded := r.Header.Get("X-Amz-Decoded-Content-Length"); decoded != "" && !p.chunked && decoded != strconv.FormatInt(p.Size, 10) {
		// The body has framing that x-amz-content-sha256 does not announce, and we would store it.
		return p, s3err.GetInvalidArgumentErr(s3err.InvalidArgSHA256Payload, contentSHA256)
	}
	if values, ok := r.Header["Content-Md5"]; ok {
		p.md5, err = base64.StdEncoding.DecodeString(values[0])
		if err != nil || len(p.md5) != md5.Size {
			return p, s3err.GetInvalidDigestErr(values[0])
		}
	}
	return p, p.parseChecksum(r.Header)
}

func (p *Promise) parseFraming(h http.Header, contentSHA256 string, signatures Signatures) (err error) {
	switch contentSHA256 {
	case "", "UNSIGNED-PAYLOAD":
		return nil
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		p.signatures = signatures
		if signatures == nil {
			return s3err.GetAPIError(s3err.ErrUnsupportedAnonymousSignedStreaming)
		}
	default:
		p.sha256, err = hex.DecodeString(contentSHA256)
		if err != nil || len(p.sha256) != sha256.Size {
			return s3err.GetInvalidArgumentErr(s3err.InvalidArgSHA256Payload, contentSHA256)
		}
		return nil
	}
	size, err := strconv.ParseUint(h.Get("X-Amz-Decoded-Content-Length"), 10, 63)
	if err != nil {
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	p.chunked = true
	p.Size = int64(size)
	return nil
}

func (p *Promise) parseChecksum(h http.Header) (err error) {
	p.Algorithm, p.checksum, err = ChecksumHeader(h)
	if err != nil {
		return err
	}
	if p.Algorithm != "" && !p.Algorithm.wellFormed(p.checksum) {
		return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(p.Algorithm)) // no body could match it
	}
	p.trailer = strings.ToLower(h.Get("X-Amz-Trailer"))
	if p.trailer != "" {
		if p.Algorithm != "" {
			return s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
		}
		name, ok := strings.CutPrefix(p.trailer, checksumPrefix)
		p.Algorithm, _ = ParseAlgorithm(name)
		if !ok || p.Algorithm == "" {
			return s3err.GetAPIError(s3err.ErrTrailerHeaderNotSupported)
		}
		if !p.chunked {
			return s3err.GetAPIError(s3err.ErrMalformedTrailer)
		}
	}
	announced, err := ParseAlgorithm(h.Get("X-Amz-Sdk-Checksum-Algorithm"))
	switch {
	case err != nil || announced == "" || announced == p.Algorithm:
		return err
	case p.Algorithm == "":
		return s3err.GetAPIError(s3err.ErrChecksumSDKAlgoMismatch)
	}
	return s3err.GetInvalidChecksumHeaderErr("x-amz-sdk-checksum-algorithm")
}
