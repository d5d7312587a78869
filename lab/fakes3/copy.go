package fakes3

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"mayfly/lab/fakes3/disk"
)

// A copy counts as a read of its source's prefix and a write of its own. Its bytes move as fast as
// those of one connection, which is our assumption, and are not traffic: no counter or cap sees them.

const sourceHeader = "X-Amz-Copy-Source"

func (x *exchange) copyObject() error {
	cond, err := x.condition()
	if err != nil {
		return err
	}
	source, ontoItself, err := x.openSource()
	if err != nil {
		return err
	}
	defer source.Close()
	if ontoItself && !x.replaces("Metadata") && x.r.Header.Get(classHeader) == "" {
		return newError(400, "InvalidRequest", "A copy onto itself must replace the object's metadata.")
	}
	record, crc, err := x.copyBytes(source, 0, source.Size)
	if err != nil {
		return err
	}
	record.Headers = x.headersOfCopy(source.Headers)
	if err := x.disk.Put(x.bucket, x.key, record, cond); err != nil {
		return err
	}
	return x.answerCopy("CopyObjectResult", record, crc)
}

func (x *exchange) copyPart() error {
	number, err := x.partNumber()
	if err != nil {
		return err
	}
	source, _, err := x.openSource()
	if err != nil {
		return err
	}
	defer source.Close()
	offset, length := int64(0), source.Size
	if wanted := x.r.Header.Get(sourceHeader + "-Range"); wanted != "" {
		first, last, _ := parseRange(wanted, source.Size)
		if first > last || wanted != fmt.Sprintf("bytes=%d-%d", first, last) { // unlike a GET's, it must name both ends, within the source
			return invalidArgument("The range must be bytes=first-last, within the source.")
		}
		offset = first
		length = last - first + 1
	}
	record, crc, err := x.copyBytes(source, offset, length)
	if err != nil {
		return err
	}
	if err := x.disk.PutPart(x.upload(), number, record); err != nil {
		return err
	}
	return x.answerCopy("CopyPartResult", record, crc)
}

func (x *exchange) openSource() (source *disk.Reading, ontoItself bool, err error) {
	escaped, version, _ := strings.Cut(x.r.Header.Get(sourceHeader), "?versionId=")
	path, err := url.QueryUnescape(escaped) // as on S3, a plus is a space
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || key == "" || version != "" && version != "null" {
		return nil, false, invalidArgument("The source must be BUCKET/KEY, and objects here have one version.")
	}
	if err := x.admit(bucket, []string{key}, false); err != nil {
		return nil, false, err
	}
	source, err = x.disk.Read(bucket, key)
	if err == nil && !x.sourceIsAsAsked(source.Object) {
		source.Close()
		err = disk.ErrPrecondition
	}
	return source, bucket == x.bucket && key == x.key, err
}

// sourceIsAsAsked judges the conditions on a source. As on S3, one on its ETag overrules its like on its date.
func (x *exchange) sourceIsAsAsked(o disk.Object) bool {
	// A pair of conditions names a version, which the source should be, or should not be.
	passes := func(byETag, byDate string, should bool) bool {
		if etag := unquote(x.r.Header.Get(sourceHeader + byETag)); etag != "" {
			return should == (etag == "*" || etag == o.ETag)
		}
		since, err := http.ParseTime(x.r.Header.Get(sourceHeader + byDate))
		return err != nil || should == !o.Modified.Truncate(time.Second).After(since)
	}
	return passes("-If-Match", "-If-Unmodified-Since", true) && passes("-If-None-Match", "-If-Modified-Since", false)
}

func (x *exchange) replaces(what string) bool {
	return x.r.Header.Get("X-Amz-"+what+"-Directive") == "REPLACE"
}

func (x *exchange) headersOfCopy(source map[string]string) map[string]string {
	given := x.keptHeaders()
	choose := func(what string) map[string]string {
		if x.replaces(what) {
			return given
		}
		return source
	}
	headers := map[string]string{}
	maps.Copy(headers, choose("Metadata"))
	headers[tagsHeader] = choose("Tagging")[tagsHeader]
	maps.DeleteFunc(headers, func(name, _ string) bool {
		return strings.HasPrefix(name, "X-Amz-Server-Side-Encryption") || name == classHeader
	})
	if class := given[classHeader]; class != "" {
		headers[classHeader] = class
	}
	maps.Copy(headers, x.encryptionHeaders())
	return headers
}

// copyBytes also returns the CRC-32C of the bytes, if the request asks for that algorithm.
func (x *exchange) copyBytes(source *disk.Reading, offset, length int64) (made disk.Object, crc string, err error) {
	if length > maxBody {
		return made, "", newError(400, "InvalidRequest", "One request copies at most 5 GiB.")
	}
	made, err = x.write(length, func(draft io.Writer) (string, error) {
		hasMD5 := length == source.Size && !strings.Contains(source.ETag, "-")
		hashes, sum := !hasMD5 && x.wantsMD5(length), md5.New()
		if hashes {
			draft = io.MultiWriter(draft, sum)
		}
		if x.r.Header.Get("X-Amz-Checksum-Algorithm") == "CRC32C" {
			summed := crc32.New(crc32.MakeTable(crc32.Castagnoli))
			draft = io.MultiWriter(draft, summed)
			defer func() { crc = base64.StdEncoding.EncodeToString(summed.Sum(nil)) }()
		}
		err := source.Each(offset, length, func(run io.Reader, n int64) error {
			_, err := io.CopyN(draft, run, n)
			return err
		})
		if x.connRate > 0 { // the wait begins once the bytes have moved, as it does for an upload
			x.received = x.received.Add(seconds(float64(length) / (x.connRate * x.panel.throttleFactor())))
		}
		switch {
		case hasMD5:
			return source.ETag, err
		case hashes:
			return hex.EncodeToString(sum.Sum(nil)), err
		}
		return randomETag(), err
	})
	return made, crc, err
}

func (x *exchange) answerCopy(root string, made disk.Object, crc string) error {
	x.noteOverrun()
	x.reportEncryption()
	return x.answerXML(http.StatusOK, struct {
		XMLName            xml.Name
		LastModified, ETag string
		ChecksumCRC32C     string `xml:",omitempty"`
	}{xml.Name{Space: "http://s3.amazonaws.com/doc/2006-03-01/", Local: root}, made.Modified.UTC().Format(timeLayout), quote(made.ETag), crc})
}
