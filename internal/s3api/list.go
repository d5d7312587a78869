package s3api

import (
	"cmp"
	"context"
	"encoding/base64"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/syntax"
)

const (
	standardClass = "STANDARD"
	nullVersion   = "null"
)

// listing is the parameters that all listings of keys share.
type listing struct {
	object.Query
	asked    int    // the page size, before it was capped
	encoding string // "url", or empty
}

func (c *ownHandler) parseListing(limitName, after string) (l listing, err error) {
	l.asked, err = c.count(limitName, object.MaxPage)
	if err != nil {
		return l, err
	}
	l.encoding = c.query.Get("encoding-type")
	if c.query.Has("encoding-type") && l.encoding != "url" {
		return l, apierr.InvalidArgument("encoding-type", l.encoding, "Invalid Encoding Method specified in Request")
	}
	if delimiter := c.query.Get("delimiter"); !utf8.ValidString(delimiter) { // it would cut a character, which no answer can spell
		return l, apierr.InvalidArgument("delimiter", auth.Escape(delimiter, ""), "The delimiter is not valid UTF-8")
	}
	l.Query = object.Query{Prefix: c.query.Get("prefix"), Delimiter: c.query.Get("delimiter"), After: after, Limit: min(l.asked, object.MaxPage), Summary: true}
	l.Ages = c.header(protocol.AskAgesHeader) != ""
	return l, nil
}

// count reads a query parameter that is a natural number.
func (c *ownHandler) count(name string, fallback int) (int, error) {
	return parseCount(name, c.query.Get(name), fallback)
}

func parseCount(name, text string, fallback int) (int, error) {
	if text == "" {
		return fallback, nil
	}
	n, err := strconv.ParseInt(text, 10, 32)
	if err != nil {
		return 0, s3err.GetInvalidArgMaxLimiter(name, text)
	}
	if n < 0 {
		return 0, s3err.GetInvalidArgNegativeMaxLimiter(name, text)
	}
	return int(n), nil
}

func (l listing) spell(key string) syntax.KeyText {
	if l.encoding == "" {
		return syntax.KeyText(key)
	}
	return syntax.KeyText(auth.Escape(key, "/*"))
}

// pageFields are the elements that all listings of keys share.
type pageFields struct {
	Prefix       syntax.KeyText
	Delimiter    syntax.KeyText `xml:",omitempty"`
	EncodingType string         `xml:",omitempty"`
	IsTruncated  bool
}

type commonPrefix struct{ Prefix syntax.KeyText }

func (l listing) fields(truncated bool) pageFields {
	return pageFields{l.spell(l.Prefix), l.spell(l.Delimiter), l.encoding, truncated}
}

func (l listing) prefixes(names []string) []commonPrefix {
	out := make([]commonPrefix, len(names))
	for i, name := range names {
		out[i].Prefix = l.spell(name)
	}
	return out
}

type listedObject struct {
	Key               syntax.KeyText
	VersionID         string `xml:"VersionId,omitempty"`
	IsLatest          bool   `xml:",omitempty"`
	LastModified      string
	ETag              string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
	Size              int64
	Owner             *account
	StorageClass      string
}

func (l listing) objects(versions []object.Version, owner *account) []listedObject {
	out := make([]listedObject, len(versions))
	for i, v := range versions {
		out[i] = listedObject{Key: l.spell(v.Key), LastModified: syntax.XMLTime(v.Modified), ETag: quoted(v.ETag), Size: v.Size,
			ChecksumAlgorithm: v.Checksum.Algorithm, ChecksumType: v.Checksum.Type, Owner: owner, StorageClass: classOf(v.Attributes)}
	}
	return out
}

func (c *ownHandler) listKeys(after string) (listing, object.Page[object.Version], error) {
	arrived := c.scans.arrive()
	l, err := c.parseListing("max-keys", after)
	if err == nil {
		err = c.awaitListingTurn()
	}
	if err != nil {
		return l, object.Page[object.Version]{}, err
	}
	page, err := c.scans.page(c.ctx, arrived, scanQuery{c.bucket.BucketRef, l.Query}, func() (object.Page[object.Version], error) {
		return c.store.List(c.ctx, c.bucket.BucketRef, l.Query)
	})
	return l, page, err
}

type objectListing struct {
	Name string
	pageFields
	MaxKeys int

	Marker     *syntax.KeyText // in version 1
	NextMarker syntax.KeyText  `xml:",omitempty"`

	KeyCount              *int           // in version 2
	StartAfter            syntax.KeyText `xml:",omitempty"`
	ContinuationToken     *string
	NextContinuationToken string `xml:",omitempty"`

	Contents       []listedObject
	CommonPrefixes []commonPrefix
}

func (c *ownHandler) listObjects() error {
	if err := c.checkListType(); err != nil {
		return err
	}
	if c.query.Get("list-type") == "2" {
		return c.listObjectsV2()
	}
	l, page, err := c.listKeys(c.query.Get("marker"))
	if err != nil {
		return err
	}
	out := objectListing{Name: c.bucketName, pageFields: l.fields(page.Truncated), MaxKeys: l.asked, Marker: new(l.spell(l.After)),
		Contents: l.objects(page.Items, accountOf(c.bucket.Owner)), CommonPrefixes: l.prefixes(page.Prefixes)}
	if l.encoding != "" && !strings.ContainsFunc(l.Prefix, syntax.ForbiddenInXML) {
		// In version 1 boto3 does not decode the prefix, and other SDKs do. Escaping
		// only what decoding would change suits both.
		out.Prefix = syntax.KeyText(strings.NewReplacer("%", "%25", "+", "%2B").Replace(l.Prefix))
	}
	if page.Truncated && l.Delimiter != "" { // otherwise the last key is the marker
		out.NextMarker = l.spell(page.Next)
	}
	return c.replyXML("ListBucketResult", out)
}

func (c *ownHandler) listObjectsV2() error {
	c.served.Operation = "ListObjectsV2"
	resume, err := c.continuation()
	if err != nil {
		return err
	}
	l, page, err := c.listKeys(cmp.Or(resume, c.query.Get("start-after")))
	if err != nil {
		return err
	}
	var owner *account
	if wanted, _ := strconv.ParseBool(c.query.Get("fetch-owner")); wanted {
		owner = accountOf(c.bucket.Owner)
	}
	out := objectListing{Name: c.bucketName, pageFields: l.fields(page.Truncated), MaxKeys: l.asked,
		KeyCount: new(len(page.Items) + len(page.Prefixes)), StartAfter: l.spell(c.query.Get("start-after")),
		Contents: l.objects(page.Items, owner), CommonPrefixes: l.prefixes(page.Prefixes)}
	if c.query.Has("continuation-token") {
		out.ContinuationToken = new(c.query.Get("continuation-token"))
	}
	if page.Truncated {
		out.NextContinuationToken = continuationToken(page.Next)
	}
	return c.replyXML("ListBucketResult", out)
}

// tokenMark tells our tokens from any other text that happens to be base64.
const tokenMark = "1"

func continuationToken(after string) string {
	return tokenMark + base64.RawURLEncoding.EncodeToString([]byte(after))
}

func (c *ownHandler) continuation() (after string, err error) {
	token := c.query.Get("continuation-token")
	if token == "" {
		return "", nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(token[1:])
	if err != nil || token[:1] != tokenMark {
		return "", apierr.InvalidArgument("continuation-token", token, "The continuation token provided is incorrect")
	}
	return string(raw), nil
}

type versionListing struct {
	Name string
	pageFields
	MaxKeys             int
	KeyMarker           syntax.KeyText
	VersionIDMarker     string         `xml:"VersionIdMarker"`
	NextKeyMarker       syntax.KeyText `xml:",omitempty"`
	NextVersionIDMarker string         `xml:"NextVersionIdMarker,omitempty"`
	Version             []listedObject
	CommonPrefixes      []commonPrefix
}

func (c *ownHandler) listVersions() error {
	after := c.query.Get("key-marker")
	afterVersion := c.query.Get("version-id-marker")
	if afterVersion != "" && after == "" {
		return apierr.InvalidArgument("version-id-marker", afterVersion, "A version-id marker cannot be specified without a key marker.")
	}
	if err := checkVersionID(cmp.Or(afterVersion, nullVersion)); err != nil {
		return err
	}
	l, page, err := c.listKeys(after)
	if err != nil {
		return err
	}
	out := versionListing{Name: c.bucketName, pageFields: l.fields(page.Truncated), MaxKeys: l.asked,
		KeyMarker: l.spell(after), VersionIDMarker: afterVersion,
		Version: l.objects(page.Items, accountOf(c.bucket.Owner)), CommonPrefixes: l.prefixes(page.Prefixes)}
	for i := range out.Version {
		out.Version[i].VersionID = nullVersion
		out.Version[i].IsLatest = true
	}
	if page.Truncated {
		out.NextKeyMarker = l.spell(page.Next)
		out.NextVersionIDMarker = nullVersion
	}
	return c.replyXML("ListVersionsResult", out)
}

type uploadListing struct {
	Bucket string
	pageFields
	MaxUploads         int
	KeyMarker          syntax.KeyText
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      syntax.KeyText
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Upload             []listedUpload
	CommonPrefixes     []commonPrefix
}

type listedUpload struct {
	Key               syntax.KeyText `xml:",omitempty"`
	UploadID          string         `xml:"UploadId"`
	Initiator         *account
	Owner             *account
	StorageClass      string
	Initiated         string `xml:",omitempty"`
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
}

func (c *ownHandler) describeUpload(u object.Upload) listedUpload {
	return listedUpload{Key: c.echoedKey(), UploadID: u.ID, Initiator: accountOf(u.Initiator), Owner: accountOf(u.Initiator),
		StorageClass: classOf(u.Attributes), ChecksumAlgorithm: u.Checksum.Algorithm, ChecksumType: u.Checksum.Type}
}

func (c *ownHandler) listUploads() error {
	l, err := c.parseListing("max-uploads", c.query.Get("key-marker"))
	if err != nil {
		return err
	}
	if l.After != "" {
		l.AfterUpload = c.query.Get("upload-id-marker")
	}
	if err := c.awaitListingTurn(); err != nil {
		return err
	}
	page, err := c.store.Uploads(c.ctx, c.bucket.BucketRef, l.Query)
	if err != nil {
		return err
	}
	out := uploadListing{Bucket: c.bucketName, pageFields: l.fields(page.Truncated), MaxUploads: l.Limit,
		KeyMarker: l.spell(l.After), UploadIDMarker: l.AfterUpload, CommonPrefixes: l.prefixes(page.Prefixes)}
	for _, u := range page.Items {
		listed := c.describeUpload(u)
		listed.Key = l.spell(u.Key)
		listed.Initiated = syntax.XMLTime(u.Initiated)
		out.Upload = append(out.Upload, listed)
		out.NextKeyMarker = listed.Key
		out.NextUploadIDMarker = u.ID
	}
	if page.Truncated {
		out.NextKeyMarker = l.spell(page.Next)
		out.NextUploadIDMarker = page.NextUpload
	}
	return c.replyXML("ListMultipartUploadsResult", out)
}

// checkListType refuses a starting point of the other version of ListObjects. Ignoring it
// would list keys that the client meant to skip, and give it the same page for ever.
func (c *ownHandler) checkListType() error {
	var foreign []string
	switch version := c.query.Get("list-type"); version {
	case "", "1":
		foreign = []string{"continuation-token", "start-after"}
	case "2":
		foreign = []string{"marker"}
	default:
		return apierr.InvalidArgument("list-type", version, "Invalid List Type specified in Request")
	}
	for _, name := range foreign {
		if value := c.query.Get(name); value != "" {
			return apierr.InvalidArgument(name, value, "The parameter belongs to the other version of ListObjects")
		}
	}
	return nil
}

// awaitListingTurn waits until a listing may be made. The turn lasts until its answer is ready.
func (c *ownHandler) awaitListingTurn() error {
	if c.endListing != nil { // it is served again, since its bucket was made anew
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.stallLimit*2/3)
	defer cancel()
	c.endListing = c.listings.enter(ctx.Done(), c.bucketName, c.query.Get("prefix"))
	if c.endListing == nil {
		return object.ErrBusy
	}
	return nil
}
