package s3api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/store"
)

func (c *ownHandler) createUpload() (err error) {
	u := object.Upload{Key: c.key, Initiator: c.caller.User.Name}
	if u.Initiator == "" {
		return s3err.GetAPIError(s3err.ErrAnonymousCreateMp)
	}
	if !catalog.ListsInOrder(c.key) {
		return apierr.InvalidArgument("key", auth.Escape(c.key, "/"), "In the key of an upload in parts, a NUL must be followed by a character that sorts after 0.")
	}
	u.Attributes, err = c.attributes()
	if err != nil {
		return err
	}
	u.Checksum, err = uploadChecksum(c.header("X-Amz-Checksum-Algorithm"), c.header("X-Amz-Checksum-Type"))
	if err != nil {
		return err
	}
	mark := ""
	if c.header(protocol.EarlyHeader) != "" {
		mark = object.EarlyMark
	}
	id, err := c.change.CreateMarkedUpload(c.ctx, c.bucket.BucketRef, u, mark)
	if err != nil {
		return err
	}
	u.Initiated = object.UploadTime(id)
	c.setAbortDate(u)
	c.set("x-amz-checksum-algorithm", u.Checksum.Algorithm)
	c.set("x-amz-checksum-type", u.Checksum.Type)
	c.setEncryption(u.Attributes)
	return c.replyXML("InitiateMultipartUploadResult", struct {
		Bucket   string
		Key      syntax.KeyText `xml:",omitempty"`
		UploadID string         `xml:"UploadId"`
	}{c.bucketName, c.echoedKey(), id})
}

// uploadChecksum settles the algorithm and type of a new upload's checksum.
func uploadChecksum(name, kind string) (object.Checksum, error) {
	algorithm, err := payload.ParseAlgorithm(name)
	kind = strings.ToUpper(kind)
	switch {
	case err != nil || algorithm == "" && kind == "":
	case kind != "" && kind != fullObject && kind != composite:
		err = s3err.GetInvalidChecksumHeaderErr("x-amz-checksum-type")
	case algorithm == "":
		err = s3err.GetAPIError(s3err.ErrChecksumTypeWithAlgo)
	case kind == fullObject && !algorithm.IsCRC(), kind == composite && algorithm == payload.CRC64NVME:
		err = s3err.GetChecksumSchemaMismatchErr(types.ChecksumAlgorithm(algorithm), types.ChecksumType(kind))
	case algorithm == payload.CRC64NVME:
		kind = fullObject
	case kind == "":
		kind = composite
	}
	return object.Checksum{Algorithm: string(algorithm), Type: kind}, err
}

func (c *exchange) partNumber() (int, error) {
	n, err := strconv.Atoi(c.query.Get("partNumber"))
	if err != nil || n < 1 || n > object.MaxParts {
		return 0, s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, c.query.Get("partNumber"))
	}
	return n, nil
}

func (c *ownHandler) putOrCopyPart() error {
	if id := c.header(protocol.AnsweredHeader); len(id) == requestIDLength {
		c.served.AnsweredAs = id
	}
	number, err := c.partNumber()
	if err != nil {
		return err
	}
	u, err := c.change.ReadUpload(c.ctx, c.bucket.BucketRef, c.key, c.query.Get("uploadId"))
	if err != nil && !c.tookEffectEarlier() { // the upload may have been closed since
		return err
	}
	if _, ok := c.r.Header[copySourceHeader]; ok {
		return c.copyPart(u, number)
	}
	return c.putPart(u, number)
}

func (c *ownHandler) putPart(u object.Upload, number int) error {
	promise, from, err := c.uploadSource()
	if err != nil {
		return err
	}
	if wanted := payload.Algorithm(u.Checksum.Algorithm); wanted != "" {
		if promise.Algorithm != "" && promise.Algorithm != wanted {
			return s3err.GetChecksumTypeMismatchErr(types.ChecksumAlgorithm(wanted), types.ChecksumAlgorithm(promise.Algorithm))
		}
		promise.Algorithm = wanted
	}
	body, release := c.upload(promise, u.Attributes, from)
	defer release()
	body.Continues = u.Continues
	if !body.Spread { // an agent has put its parts in order
		place, finish := c.arrivals.Enter(c.r, u.ID), body.Finish
		defer place.Leave()
		body.Finish = func() (object.Digest, error) {
			place.Arrived()
			return finish()
		}
	}
	if c.header(protocol.EarlyHeader) != "" && object.TakesEarlyParts(u.ID) { // an agent of release 62376a93 asks for any upload
		c.previewPart(&body)
	}
	part, err := c.change.PutPart(c.ctx, c.bucket.BucketRef, c.key, u.ID, number, body)
	if err != nil {
		c.noteFailedAfterPreview()
		return err
	}
	c.setEncryption(u.Attributes)
	describePart(c.w.Header(), part.Digest)
	return c.reply(http.StatusOK)
}

func describePart(answer http.Header, d object.Digest) {
	answer["ETag"] = []string{quoted(d.ETag)}
	if d.Checksum.Value != "" {
		answer[payload.Algorithm(d.Checksum.Algorithm).Header()] = []string{d.Checksum.Value}
	}
}

// previewPart prepares the answer that an agent may give early, as soon as the body has passed its checks. It names no
// encryption, since the bucket has confirmed none yet.
func (c *ownHandler) previewPart(body *store.Body) {
	body.Unhurried = true
	answer, finish := c.w.Header().Clone(), body.Finish
	body.Finish = func() (object.Digest, error) {
		digest, err := finish()
		if err == nil && c.config.Agents.ReachesBucket != nil && c.config.Agents.ReachesBucket() {
			describePart(answer, digest)
			c.preview.Store(&answer)
		}
		return digest, err
	}
}

// noteFailedAfterPreview marks the access log's line of a try whose client may have been told 200 all the same.
func (c *ownHandler) noteFailedAfterPreview() {
	if c.preview.Load() != nil && c.served.AnsweredAs == "" {
		c.served.AnsweredAs = c.served.RequestID
	}
}

func (c *ownHandler) abortUpload() error {
	if err := c.change.Abort(c.ctx, c.bucket.BucketRef, c.key, c.query.Get("uploadId")); err != nil {
		return err
	}
	return c.reply(http.StatusNoContent)
}

// partPage is a page of ListParts, or of GetObjectAttributes.
type partPage struct {
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Part                 []listedPart
}

type listedPart struct {
	PartNumber   int
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Size         int64
	Checksum     *element
}

func newPartPage(marker, limit string) (page partPage, err error) {
	page.PartNumberMarker, err = parseCount("part-number-marker", marker, 0)
	if err != nil {
		return page, err
	}
	page.MaxParts, err = parseCount("max-parts", limit, object.MaxPage)
	page.MaxParts = min(page.MaxParts, object.MaxPage)
	return page, err
}

func (p *partPage) add(part listedPart) {
	p.Part = append(p.Part, part)
	p.NextPartNumberMarker = part.PartNumber
}

func (c *ownHandler) listParts() error {
	page, err := newPartPage(c.query.Get("part-number-marker"), c.query.Get("max-parts"))
	if err != nil {
		return err
	}
	u, parts, truncated, err := c.store.Parts(c.ctx, c.bucket.BucketRef, c.key, c.query.Get("uploadId"), page.PartNumberMarker, page.MaxParts)
	if err != nil {
		return err
	}
	c.setAbortDate(u)
	page.IsTruncated = truncated
	for _, p := range parts {
		page.add(listedPart{p.Number, syntax.XMLTime(p.Modified), quoted(p.ETag), p.Size, checksumElement(p.Checksum)})
	}
	return c.replyXML("ListPartsResult", struct {
		Bucket string
		listedUpload
		partPage
	}{c.bucketName, c.describeUpload(u), page})
}
