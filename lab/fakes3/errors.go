package fakes3

import (
	"encoding/xml"
	"errors"
	"io"
	"log/slog"

	"mayfly/lab/fakes3/disk"
)

// s3Error is an error as S3 puts it on the wire.
type s3Error struct {
	XMLName xml.Name `xml:"Error"`
	status  int
	Code    string
	Message string
	// ActualObjectSize is how AWS's Common Runtime learns that an object is empty.
	ActualObjectSize *int64
}

func (e *s3Error) Error() string { return e.Code + ": " + e.Message }

func newError(status int, code, message string) *s3Error {
	return &s3Error{status: status, Code: code, Message: message}
}

func invalidArgument(message string) error { return newError(400, "InvalidArgument", message) }
func accessDenied(message string) error    { return newError(403, "AccessDenied", message) }

func errOutside(size int64) error {
	e := newError(416, "InvalidRange", "The requested range is not satisfiable.")
	e.ActualObjectSize = &size
	return e
}

var (
	errInternal       = newError(500, "InternalError", "We encountered an internal error. Please try again.")
	errSlowDown       = newError(503, "SlowDown", "Please reduce your request rate.")
	errNotImplemented = newError(501, "NotImplemented", "The stand-in object server does not implement this.")
	errSignature      = newError(403, "SignatureDoesNotMatch", "The signature does not match the request.")
	errMalformedXML   = newError(400, "MalformedXML", "The XML is not well-formed, or is not what this request takes.")
	errIncompleteBody = newError(400, "IncompleteBody", "The body is not as long as its header says.")
)

func asS3Error(err error) *s3Error {
	if known, ok := errors.AsType[*s3Error](err); ok {
		return known
	}
	switch {
	case errors.Is(err, disk.ErrNoBucket):
		return newError(404, "NoSuchBucket", err.Error())
	case errors.Is(err, disk.ErrNoKey):
		return newError(404, "NoSuchKey", err.Error())
	case errors.Is(err, disk.ErrNoUpload):
		return newError(404, "NoSuchUpload", err.Error())
	case errors.Is(err, disk.ErrBucketNotEmpty):
		return newError(409, "BucketNotEmpty", err.Error())
	case errors.Is(err, disk.ErrPrecondition):
		return newError(412, "PreconditionFailed", err.Error())
	case errors.Is(err, disk.ErrInvalidPart):
		return newError(400, "InvalidPart", err.Error())
	case errors.Is(err, disk.ErrPartOrder):
		return newError(400, "InvalidPartOrder", err.Error())
	case errors.Is(err, disk.ErrPartTooSmall):
		return newError(400, "EntityTooSmall", err.Error())
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errIncompleteBody
	}
	slog.Warn("request failed", "error", err)
	return errInternal
}
