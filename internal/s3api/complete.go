package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
)

// completion is what a client expects of the object that its parts will make.
type completion struct {
	parts    []object.ChosenPart
	checksum object.Checksum
	size     string
}

func (c *ownHandler) completeUpload() error {
	asked, text, err := c.readCompletion()
	if err != nil {
		return err
	}
	if asked.parts, err = parseChosenParts(text); err != nil {
		return err
	}
	for i := range asked.parts {
		asked.parts[i].Short = c.header(protocol.ShortPartsHeader) == "true"
	}
	finish := func(u object.Upload, parts []object.Part) (object.Digest, error) {
		if err := c.requireKeysOfParts(parts); err != nil {
			return object.Digest{}, err
		}
		return asked.digest(u, parts)
	}
	id := c.query.Get("uploadId")
	v, err := c.change.Complete(c.ctx, c.bucket.BucketRef, c.key, id, asked.parts, c.writeCondition(), finish)
	for try := 1; errors.Is(err, object.ErrLoanRemains) && try < copyTries; try++ {
		if err = c.storeBorrowedParts(id); err == nil {
			v, err = c.change.Complete(c.ctx, c.bucket.BucketRef, c.key, id, asked.parts, c.writeCondition(), finish)
		}
	}
	if err != nil {
		return err
	}
	if !asked.describes(v) { // another Complete came first
		return object.ErrNoSuchUpload
	}
	c.setExpirationOfWritten(v)
	c.tellID(c.change.MadeID)
	return c.replyXML("CompleteMultipartUploadResult", struct {
		Location, Bucket string
		Key              syntax.KeyText `xml:",omitempty"`
		ETag             string
		Checksum         *element
		ChecksumType     string `xml:",omitempty"`
	}{c.location(), c.bucketName, c.echoedKey(), quoted(v.ETag), checksumElement(v.Checksum), v.Checksum.Type})
}

func (c *ownHandler) location() string {
	scheme := "http://"
	if c.config.TLS != nil {
		scheme = "https://"
	}
	return scheme + c.r.Host + auth.Escape(c.r.URL.Path, "/")
}

// readCompletion leaves the list of parts as text.
func (c *exchange) readCompletion() (_ completion, parts []byte, _ error) {
	algorithm, value, err := payload.ChecksumHeader(c.r.Header)
	if err != nil {
		return completion{}, nil, err
	}
	if algorithm != "" { // it is the object's, and must not be held against this body
		c.r.Header.Del(algorithm.Header())
	}
	parts, err = c.readDocument(maxDocument)
	sum := object.Checksum{Algorithm: string(algorithm), Type: strings.ToUpper(c.header("X-Amz-Checksum-Type")), Value: value}
	return completion{checksum: sum, size: c.header("X-Amz-Mp-Object-Size")}, parts, err
}

func parseChosenParts(text []byte) ([]object.ChosenPart, error) {
	var document struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []struct {
			PartNumber *int
			ETag       *string
			Others     []element `xml:",any"`
		}
	}
	if syntax.DecodeXML(text, &document) != nil || len(document.Part) == 0 {
		return nil, apierr.MalformedXML()
	}
	parts := make([]object.ChosenPart, len(document.Part))
	for i, p := range document.Part {
		if p.PartNumber == nil || p.ETag == nil {
			return nil, apierr.MalformedXML()
		}
		if *p.PartNumber < 1 {
			return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgCompleteMpPartNumber, strconv.Itoa(*p.PartNumber))
		}
		parts[i] = object.ChosenPart{Number: *p.PartNumber, ETag: unquoted(*p.ETag)}
		for _, other := range p.Others {
			second := other.Text != "" && parts[i].Checksum != "" // a part has only one
			if second || !strings.HasPrefix(other.XMLName.Local, "Checksum") {
				return nil, apierr.MalformedXML()
			}
			parts[i].Checksum += other.Text
		}
	}
	return parts, nil
}

// describes reports whether v is the object that was asked for. The store recognises a repeated Complete by its parts'
// numbers alone. A version may not have kept their ETags, so they are checked here, through the version's own ETag.
func (asked completion) describes(v object.Version) bool {
	for i, p := range asked.parts {
		if kept := v.Parts[i].Checksum.Value; p.Checksum != "" && kept != "" && p.Checksum != kept {
			return false
		}
	}
	etag, ok := object.ETagOfParts(asked.parts)
	return ok && v.ETag == etag && asked.hasSize(v.Size) && asked.hasChecksum(v.Checksum)
}

func (asked completion) hasSize(size int64) bool {
	return asked.size == "" || asked.size == strconv.FormatInt(size, 10)
}

func (asked completion) hasChecksum(sum object.Checksum) bool {
	bare, _, _ := strings.Cut(sum.Value, "-")
	return slices.Contains([]string{"", sum.Value, bare}, asked.checksum.Value)
}

// digest computes the object's ETag and checksum, and holds them to what was asked.
func (asked completion) digest(u object.Upload, parts []object.Part) (object.Digest, error) {
	var stored []object.ChosenPart
	size := int64(0)
	for _, p := range parts {
		stored = append(stored, object.ChosenPart{ETag: p.ETag})
		size += p.Size
	}
	etag, ok := object.ETagOfParts(stored)
	if !ok {
		return object.Digest{}, errors.New("the stored ETag of a part is no MD5")
	}
	if !asked.hasSize(size) {
		return object.Digest{}, apierr.InvalidRequest(fmt.Sprintf(
			"The provided 'x-amz-mp-object-size' header value %s does not match what was computed: %d", asked.size, size))
	}
	sum, err := asked.wholeChecksum(u.Checksum, parts)
	return object.Digest{ETag: etag, Checksum: sum}, err
}

func (asked completion) wholeChecksum(sum object.Checksum, parts []object.Part) (_ object.Checksum, err error) {
	if sum.Algorithm == "" && asked.checksum.Algorithm != "" { // not announced, but the parts may have it
		kind := asked.checksum.Type
		if payload.Algorithm(asked.checksum.Algorithm).IsCRC() && !strings.Contains(asked.checksum.Value, "-") {
			kind = cmp.Or(kind, fullObject)
		}
		sum, err = uploadChecksum(asked.checksum.Algorithm, kind)
		if err != nil {
			return sum, err
		}
	}
	algorithm := types.ChecksumAlgorithm(sum.Algorithm)
	switch {
	case sum.Algorithm == "":
		return sum, nil
	case cmp.Or(asked.checksum.Type, sum.Type) != sum.Type:
		return sum, s3err.GetChecksumTypeMismatchOnMpErr(types.ChecksumType(sum.Type))
	case cmp.Or(asked.checksum.Algorithm, sum.Algorithm) != sum.Algorithm:
		return sum, s3err.GetChecksumTypeMismatchErr(algorithm, types.ChecksumAlgorithm(asked.checksum.Algorithm))
	}
	sum.Value, err = joinChecksums(sum, parts)
	if err != nil {
		return sum, err
	}
	if !asked.hasChecksum(sum) {
		return sum, s3err.GetChecksumBadDigestErr(algorithm)
	}
	return sum, nil
}

func joinChecksums(sum object.Checksum, parts []object.Part) (string, error) {
	pieces := make([]payload.Piece, len(parts))
	for i, p := range parts {
		if p.Checksum.Algorithm != sum.Algorithm {
			return "", apierr.InvalidRequest(fmt.Sprintf("Part %d has no %s checksum.", p.Number, sum.Algorithm))
		}
		pieces[i] = payload.Piece{Checksum: p.Checksum.Value, Size: p.Size}
	}
	if sum.Type == fullObject {
		return payload.Algorithm(sum.Algorithm).Concatenate(pieces)
	}
	return payload.Algorithm(sum.Algorithm).Compose(pieces)
}

// requireKeysOfParts keeps the client waiting while the bucket is asked, which takes long for a huge upload.
func (c *ownHandler) requireKeysOfParts(parts []object.Part) error {
	if !c.kms.InUse() {
		return nil
	}
	defer c.keepAlive(time.Now())()
	return c.kms.RequireParts(c.ctx, parts)
}
