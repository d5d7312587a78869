package s3api

import (
	"encoding/xml"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
)

// span is the bytes of an object that a request asks for.
type span struct {
	offset, length int64
	partial        bool // answered with 206, even if it is all of the object
	openEnded      bool
	checksum       object.Checksum // of exactly these bytes, if one is known
}

// absent stands for the missing side of "N-" or "-N".
const absent = -1

// splitRange reads "bytes=FIRST-LAST".
func splitRange(header string) (first, last int64, ok bool) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	left, right, hasDash := strings.Cut(spec, "-")
	first, firstOK := position(left)
	last, lastOK := position(right)
	return first, last, isBytes && hasDash && firstOK && lastOK
}

func position(digits string) (int64, bool) {
	if digits == "" {
		return absent, true
	}
	n, err := strconv.ParseUint(digits, 10, 63)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return int64(n), err == nil
}

// parseRange reads a Range header. As on S3, one that is malformed or names
// several ranges selects the whole object.
func parseRange(header string, size int64) (span, error) {
	first, last, ok := splitRange(header)
	switch {
	case !ok, first == absent && last == absent, last != absent && first > last:
		return span{length: size}, nil
	case first == absent && last == 0, first >= size:
		return span{}, invalidRange{s3err.GetInvalidRangeErr(header, size)}
	case first == absent:
		length := min(last, size)
		return span{offset: size - length, length: length, partial: size > 0}, nil
	case last == absent:
		return span{offset: first, length: size - first, partial: true, openEnded: true}, nil
	}
	return span{offset: first, length: min(last, size-1) - first + 1, partial: true}, nil
}

// invalidRange is a 416 that gives the object's size even if that is 0, which the library
// leaves out. AWS's Common Runtime starts each download with a range, and learns from
// this element that the object is empty.
type invalidRange struct{ s3err.InvalidRangeError }

func (e invalidRange) XMLBody(requestID, _ string) []byte {
	document, _ := xml.Marshal(struct { // strings and numbers always encode
		XMLName                       xml.Name `xml:"Error"`
		Code, Message, RangeRequested string
		ActualObjectSize              int64
		RequestID                     string `xml:"RequestId"`
	}{Code: e.Code, Message: e.Description, RangeRequested: e.RangeRequested, ActualObjectSize: e.ActualObjectSize, RequestID: requestID})
	return append([]byte(xml.Header), document...)
}

// parseCopyRange reads x-amz-copy-source-range, which must be exact.
func parseCopyRange(header string, size int64) (span, error) {
	if header == "" {
		return span{length: size}, nil
	}
	first, last, ok := splitRange(header)
	if !ok || first == absent || first > last {
		return span{}, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceRange, header)
	}
	if last >= size {
		return span{}, apierr.New(http.StatusBadRequest, "InvalidRange",
			"Range specified is not valid for source object of size: "+strconv.FormatInt(size, 10))
	}
	return span{offset: first, length: last - first + 1}, nil
}

// spanOfPart finds an object's nth part, counting from 1. An object that was
// written whole has one.
func spanOfPart(v object.Version, n int) (span, error) {
	if count := max(len(v.Parts), 1); n > count {
		return span{}, apierr.New(http.StatusBadRequest, "InvalidPart", "The object's last part is number "+strconv.Itoa(count))
	}
	if len(v.Parts) == 0 {
		return span{length: v.Size, partial: v.Size > 0, checksum: v.Checksum}, nil
	}
	p := v.Parts[n-1]
	s := span{length: p.Size, partial: p.Size > 0}
	if v.Checksum.Value != "" {
		s.checksum = object.Checksum{Algorithm: v.Checksum.Algorithm, Type: v.Checksum.Type, Value: p.Checksum.Value}
	}
	for _, before := range v.Parts[:n-1] {
		s.offset += before.Size
	}
	return s, nil
}
