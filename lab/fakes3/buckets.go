package fakes3

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"mayfly/lab/fakes3/disk"
)

const (
	maxPage    = 1000
	timeLayout = "2006-01-02T15:04:05.000Z"

	// A storage class is only told back.
	classHeader   = "X-Amz-Storage-Class"
	standardClass = "STANDARD"
)

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

func (x *exchange) listBuckets() error {
	x.halfway()
	names, err := x.disk.Buckets()
	if err != nil {
		return err
	}
	type bucket struct{ Name, CreationDate string }
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
		Owner   account
		Buckets []bucket `xml:"Buckets>Bucket"`
	}
	result.Owner = owner
	for _, name := range names {
		result.Buckets = append(result.Buckets, bucket{name, time.Unix(0, 0).UTC().Format(timeLayout)})
	}
	return x.answerXML(http.StatusOK, result)
}

func (x *exchange) createBucket() error {
	if !bucketName.MatchString(x.bucket) {
		return newError(400, "InvalidBucketName", "The bucket's name is not valid.")
	}
	x.halfway()
	if err := x.disk.CreateBucket(x.bucket); err != nil {
		return err
	}
	return x.answer(http.StatusOK)
}

func (x *exchange) findBucket() error {
	x.halfway()
	names, err := x.disk.Buckets()
	if err == nil && !slices.Contains(names, x.bucket) {
		return disk.ErrNoBucket
	}
	return err
}

func (x *exchange) headBucket() error {
	if err := x.findBucket(); err != nil {
		return err
	}
	return x.answer(http.StatusOK)
}

func (x *exchange) bucketLocation() error {
	if err := x.findBucket(); err != nil {
		return err
	}
	return x.answerXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
		Region  string   `xml:",chardata"`
	}{Region: x.verifier.region})
}

// bucketVersioning answers as for a bucket that has never had versioning on.
func (x *exchange) bucketVersioning() error {
	if err := x.findBucket(); err != nil {
		return err
	}
	return x.answerXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ VersioningConfiguration"`
	}{})
}

// neverSet answers the read of a setting that no bucket here has.
func (x *exchange) neverSet(code string) func() error {
	return func() error {
		return cmp.Or[error](x.findBucket(), newError(404, code, "The bucket has no such setting."))
	}
}

// account is the one user, who owns everything.
type account struct{ ID string }

var owner = account{hashOf([]byte("lab"))}

func (x *exchange) getACL() (err error) {
	if x.key == "" {
		err = x.findBucket()
	} else {
		_, err = x.findObject()
	}
	if err != nil {
		return err
	}
	type grantee struct {
		Schema string `xml:"xmlns:xsi,attr"`
		Type   string `xml:"xsi:type,attr"`
		account
	}
	return x.answerXML(http.StatusOK, struct {
		XMLName    xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ AccessControlPolicy"`
		Owner      account
		Grantee    grantee `xml:"AccessControlList>Grant>Grantee"`
		Permission string  `xml:"AccessControlList>Grant>Permission"`
	}{Owner: owner, Grantee: grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", owner}, Permission: "FULL_CONTROL"})
}

func (x *exchange) deleteBucket() error {
	x.halfway()
	if err := x.disk.DeleteBucket(x.bucket); err != nil {
		return err
	}
	return x.answer(http.StatusNoContent)
}

// listResult serves both versions of ListObjects; clients ignore the other version's fields.
type listResult struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	MaxKeys, KeyCount     int
	IsTruncated           bool
	NextMarker            string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []listedPrefix
}

type listedObject struct {
	Key, LastModified, ETag, StorageClass string
	Size                                  int64
}

type listedPrefix struct{ Prefix string }

func (x *exchange) listQuery() (disk.Query, error) {
	limit, err := strconv.Atoi(cmp.Or(x.query.Get("max-keys"), strconv.Itoa(maxPage)))
	if err != nil || limit < 0 {
		return disk.Query{}, invalidArgument("max-keys must be a number, 0 or more.")
	}
	token, err := base64.RawURLEncoding.DecodeString(x.query.Get("continuation-token"))
	if err != nil {
		return disk.Query{}, invalidArgument("The continuation token is incorrect.")
	}
	return disk.Query{
		Prefix: x.query.Get("prefix"), Delimiter: x.query.Get("delimiter"), Limit: x.pageLimit(limit),
		After: cmp.Or(string(token), x.query.Get("start-after"), x.query.Get("marker")),
	}, nil
}

func (x *exchange) listObjects() error {
	query, err := x.listQuery()
	if err != nil {
		return err
	}
	x.halfway()
	page, more, err := x.disk.List(x.bucket, query)
	if err != nil {
		return err
	}
	encoding := x.query.Get("encoding-type")
	encode := func(name string) string {
		if encoding == "url" {
			return httpbinding.EscapePath(name, false)
		}
		return name
	}
	result := listResult{
		Name: x.bucket, Prefix: encode(query.Prefix), Delimiter: encode(query.Delimiter), EncodingType: encoding,
		MaxKeys: query.Limit, KeyCount: len(page), IsTruncated: more && len(page) > 0,
	}
	for _, entry := range page {
		if o := entry.Object; o != nil {
			modified := o.Modified.UTC().Format(timeLayout)
			result.Contents = append(result.Contents, listedObject{encode(entry.Name), modified, quote(o.ETag), cmp.Or(o.Headers[classHeader], standardClass), o.Size})
		} else {
			result.CommonPrefixes = append(result.CommonPrefixes, listedPrefix{encode(entry.Name)})
		}
	}
	if result.IsTruncated {
		if last := page[len(page)-1].Name; x.query.Get("list-type") == "2" {
			result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last))
		} else {
			result.NextMarker = encode(last)
		}
	}
	return x.answerXML(http.StatusOK, result)
}
