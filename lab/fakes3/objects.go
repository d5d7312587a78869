package fakes3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"mayfly/lab/fakes3/disk"
)

const (
	maxPartNumber = 10000
	tagsHeader    = "X-Amz-Tagging" // an object keeps its tags as they came, among its headers
	// overrun is how long after its drawn wait a write must end for the machine to be at fault.
	// S3 has no disk that fills up with work, so a benchmark with overruns has measured the lab.
	overrun = 100 * time.Millisecond
)

func quote(etag string) string   { return `"` + etag + `"` }
func unquote(etag string) string { return strings.Trim(etag, `"`) }

// setETag spells the header as S3 does: some clients do not recognise Go's "Etag".
func (x *exchange) setETag(etag string) { x.w.Header()["ETag"] = []string{quote(etag)} }

// keptHeaders returns the request's headers that are stored with an object.
func (x *exchange) keptHeaders() map[string]string {
	kept := map[string]string{}
	content := []string{"Cache-Control", "Content-Disposition", "Content-Language", "Content-Type", "Expires", tagsHeader}
	for name, values := range x.r.Header {
		if slices.Contains(content, name) || strings.HasPrefix(name, "X-Amz-Meta-") {
			kept[name] = strings.Join(values, ",")
		}
	}
	if encoding := strings.Trim(strings.Replace(strings.Join(x.r.Header["Content-Encoding"], ","), "aws-chunked", "", 1), ", "); encoding != "" {
		kept["Content-Encoding"] = encoding
	}
	if class := x.r.Header.Get(classHeader); class != "" && class != standardClass {
		kept[classHeader] = class
	}
	maps.Copy(kept, x.encryptionHeaders())
	return kept
}

// encryptionHeaders are those that report the pretended encryption. What a request asks for is
// ignored, as some of S3's imitations do, so a client learns the truth only from the answer.
func (x *exchange) encryptionHeaders() map[string]string {
	headers := map[string]string{}
	algorithm, key, _ := strings.Cut(x.encryption, ",")
	if algorithm != "" {
		headers["X-Amz-Server-Side-Encryption"] = algorithm
	}
	if key != "" {
		headers["X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"] = key
	}
	return headers
}

func (x *exchange) condition() (disk.Condition, error) {
	noneMatch := x.r.Header.Get("If-None-Match")
	if noneMatch != "" && noneMatch != "*" {
		return disk.Condition{}, errNotImplemented
	}
	return disk.Condition{Absent: noneMatch == "*", ETag: unquote(x.r.Header.Get("If-Match"))}, nil
}

// store makes the body durable, then has commit name it in the index.
func (x *exchange) store(commit func(disk.Object) error) error {
	size, err := x.bodySize(maxBody)
	if err != nil {
		return err
	}
	if size, err = x.meetAccident(size); err != nil {
		return err
	}
	record, err := x.write(size, func(draft io.Writer) (string, error) { return x.receive(draft, size) })
	if err != nil {
		return err
	}
	record.Headers = x.keptHeaders()
	if err := commit(record); err != nil {
		return err
	}
	x.noteOverrun()
	x.setETag(record.ETag)
	x.reportEncryption()
	return x.answer(http.StatusOK)
}

// write makes durable what fill writes, and returns its record at the moment when the request should take effect.
func (x *exchange) write(size int64, fill func(draft io.Writer) (etag string, err error)) (disk.Object, error) {
	draft, err := x.disk.NewDraft(size)
	if err != nil {
		return disk.Object{}, err
	}
	etag, err := fill(draft)
	if err != nil {
		draft.Discard()
		return disk.Object{}, err
	}
	piece, err := draft.Finish()
	if err != nil {
		return disk.Object{}, err
	}
	x.halfway()
	return disk.Object{Size: size, ETag: etag, Modified: time.Now(), Pieces: []disk.Piece{piece}}, nil
}

func (x *exchange) noteOverrun() {
	if time.Since(x.received) > x.wait+overrun {
		x.panel.overruns.Add(1)
	}
}

func (x *exchange) reportEncryption() {
	for name, value := range x.encryptionHeaders() {
		x.w.Header().Set(name, value)
	}
}

func (x *exchange) putObject() error {
	cond, err := x.condition()
	if err != nil {
		return err
	}
	return x.store(func(o disk.Object) error { return x.disk.Put(x.bucket, x.key, o, cond) })
}

func (x *exchange) getObject() error {
	x.halfway()
	object, err := x.disk.Read(x.bucket, x.key)
	if err != nil {
		return err
	}
	defer object.Close()
	if match := x.r.Header.Get("If-Match"); match != "" && match != "*" && unquote(match) != object.ETag {
		return disk.ErrPrecondition
	}
	x.setETag(object.ETag)
	if noneMatch := x.r.Header.Get("If-None-Match"); noneMatch == "*" || unquote(noneMatch) == object.ETag {
		return x.answer(http.StatusNotModified)
	}
	status, offset, length := http.StatusOK, int64(0), object.Size
	if first, last, ok := parseRange(x.r.Header.Get("Range"), object.Size); ok {
		if first > last {
			return errOutside(object.Size)
		}
		status = http.StatusPartialContent
		offset = first
		length = last - first + 1
		x.w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, object.Size))
	}
	x.describe(object.Object, length)
	if err := x.answer(status); err != nil || x.r.Method == http.MethodHead {
		return err
	}
	if err := http.NewResponseController(x.w).Flush(); err != nil {
		return err
	}
	return object.Each(offset, length, func(source io.Reader, n int64) error { return x.send(source, n, length) })
}

// findObject is for a request that wants an object's record, and none of its bytes.
func (x *exchange) findObject() (disk.Object, error) {
	x.halfway()
	object, err := x.disk.Read(x.bucket, x.key)
	if err != nil {
		return disk.Object{}, err
	}
	defer object.Close()
	return object.Object, nil
}

func tagsOf(o disk.Object) url.Values {
	tags, _ := url.ParseQuery(o.Headers[tagsHeader]) // what is malformed is no tag
	return tags
}

func (x *exchange) getTags() error {
	object, err := x.findObject()
	if err != nil {
		return err
	}
	type tag struct{ Key, Value string }
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Tagging"`
		TagSet  struct{ Tag []tag }
	}
	tags := tagsOf(object)
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		result.TagSet.Tag = append(result.TagSet.Tag, tag{key, tags.Get(key)})
	}
	return x.answerXML(http.StatusOK, result)
}

func (x *exchange) describe(o disk.Object, length int64) {
	header := x.w.Header()
	header.Set("Content-Type", "binary/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	header.Set("Last-Modified", o.Modified.UTC().Format(http.TimeFormat))
	header.Set("Accept-Ranges", "bytes")
	for name, value := range o.Headers {
		if strings.HasPrefix(name, "X-Amz-Meta-") {
			name = strings.ToLower(name) // as S3 spells it, and boto3 keeps it
		}
		header[name] = []string{value}
	}
	header.Del(tagsHeader)
	if count := len(tagsOf(o)); count > 0 {
		header.Set("X-Amz-Tagging-Count", strconv.Itoa(count))
	}
}

// parseRange reads a single byte range. S3 ignores any other Range header, which is !ok here.
// A range that is well formed but outside the object has first > last.
func parseRange(header string, size int64) (first, last int64, ok bool) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	from, to, hasDash := strings.Cut(spec, "-")
	if !isBytes || !hasDash {
		return 0, 0, false
	}
	start, startErr := strconv.ParseUint(from, 10, 63)
	end, endErr := strconv.ParseUint(to, 10, 63)
	switch {
	case from == "":
		return max(0, size-int64(end)), size - 1, endErr == nil
	case to == "":
		return int64(start), size - 1, startErr == nil
	}
	return int64(start), min(int64(end), size-1), startErr == nil && endErr == nil && start <= end
}

func (x *exchange) deleteObject() error {
	cond, err := x.condition()
	if err != nil {
		return err
	}
	x.halfway()
	if err := x.disk.Delete(x.bucket, []string{x.key}, cond); err != nil {
		return err
	}
	return x.answer(http.StatusNoContent)
}

func (x *exchange) deleteObjects() error {
	type named struct{ Key string }
	var request struct {
		Quiet  bool
		Object []named
	}
	if len(x.digests()) == 0 {
		return newError(400, "InvalidRequest", "Missing required header: Content-MD5 or x-amz-checksum-*")
	}
	if err := x.receiveXML(&request); err != nil {
		return err
	}
	if len(request.Object) == 0 || len(request.Object) > maxPage {
		return errMalformedXML
	}
	var keys []string
	for _, object := range request.Object {
		keys = append(keys, object.Key)
	}
	if err := x.admit(x.bucket, keys, true); err != nil {
		return err
	}
	x.halfway()
	if err := x.disk.Delete(x.bucket, keys, disk.Condition{}); err != nil {
		return err
	}
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
		Deleted []named
	}
	if !request.Quiet {
		result.Deleted = request.Object
	}
	return x.answerXML(http.StatusOK, result)
}

func (x *exchange) upload() disk.Upload {
	return disk.Upload{Bucket: x.bucket, Key: x.key, ID: x.query.Get("uploadId")}
}

func (x *exchange) beginUpload() error {
	x.halfway()
	upload, err := x.disk.Begin(x.bucket, x.key, x.keptHeaders())
	if err != nil {
		return err
	}
	return x.answerXML(http.StatusOK, struct {
		XMLName     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
		Bucket, Key string
		ID          string `xml:"UploadId"`
	}{Bucket: x.bucket, Key: x.key, ID: upload.ID})
}

// listUploads gives only the first page.
func (x *exchange) listUploads() error {
	if x.query.Has("key-marker") || x.query.Has("delimiter") || x.query.Has("max-uploads") {
		return errNotImplemented
	}
	x.halfway()
	open, err := x.disk.Uploads(x.bucket, x.query.Get("prefix"))
	if err != nil {
		return err
	}
	type listed struct{ Key, UploadId, Initiated string }
	var page struct {
		XMLName     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListMultipartUploadsResult"`
		IsTruncated bool
		Upload      []listed
	}
	for _, u := range open[:min(len(open), maxPage)] {
		page.Upload = append(page.Upload, listed{u.Key, u.ID, u.Initiated.UTC().Format(timeLayout)})
	}
	page.IsTruncated = len(open) > maxPage
	return x.answerXML(http.StatusOK, page)
}

func (x *exchange) partNumber() (int, error) {
	number, err := strconv.Atoi(x.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxPartNumber {
		return 0, invalidArgument("A part's number is from 1 to 10000.")
	}
	return number, nil
}

func (x *exchange) putPart() error {
	number, err := x.partNumber()
	if err != nil {
		return err
	}
	return x.store(func(part disk.Object) error { return x.disk.PutPart(x.upload(), number, part) })
}

func (x *exchange) listParts() error {
	parts, err := x.disk.Parts(x.upload())
	if err != nil {
		return err
	}
	after, _ := strconv.Atoi(x.query.Get("part-number-marker")) // none is 0
	limit, err := strconv.Atoi(cmp.Or(x.query.Get("max-parts"), "1000"))
	if err != nil || limit < 0 {
		return invalidArgument("max-parts is a count.")
	}
	type listed struct {
		PartNumber         int
		LastModified, ETag string
		Size               int64
	}
	var page struct {
		XMLName              xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
		IsTruncated          bool
		NextPartNumberMarker int
		Part                 []listed
	}
	maps.DeleteFunc(parts, func(number int, _ disk.Object) bool { return number <= after })
	for _, number := range slices.Sorted(maps.Keys(parts))[:min(limit, 1000, len(parts))] {
		part := parts[number]
		page.Part = append(page.Part, listed{number, part.Modified.UTC().Format(timeLayout), quote(part.ETag), part.Size})
		page.NextPartNumberMarker = number
	}
	page.IsTruncated = len(page.Part) < len(parts)
	return x.answerXML(http.StatusOK, page)
}

func (x *exchange) completeUpload() error {
	cond, err := x.condition()
	if err != nil {
		return err
	}
	// Here a checksum header is about the object, not about this request's body.
	for name := range x.r.Header {
		if strings.HasPrefix(name, "X-Amz-Checksum-") {
			x.r.Header.Del(name)
		}
	}
	var request struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if err := x.receiveXML(&request); err != nil {
		return err
	}
	if len(request.Part) == 0 {
		return errMalformedXML
	}
	var chosen []disk.PartChoice
	for _, part := range request.Part {
		chosen = append(chosen, disk.PartChoice{Number: part.PartNumber, ETag: unquote(part.ETag)})
	}
	x.halfway()
	etag, err := x.disk.Complete(x.upload(), chosen, cond)
	if err != nil {
		return err
	}
	return x.answerXML(http.StatusOK, struct {
		XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
		Bucket, Key, ETag string
	}{Bucket: x.bucket, Key: x.key, ETag: quote(etag)})
}

func (x *exchange) abortUpload() error {
	x.halfway()
	if err := x.disk.Abort(x.upload()); err != nil {
		return err
	}
	return x.answer(http.StatusNoContent)
}
