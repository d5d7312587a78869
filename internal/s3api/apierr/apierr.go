// Package apierr makes the errors that S3 clients are answered with, beyond those that package s3err has ready.
package apierr

import (
	"net/http"

	"github.com/versity/versitygw/s3err"
)

// New returns an error with any status and code.
func New(status int, code, message string) s3err.S3Error {
	return s3err.APIError{HTTPStatusCode: status, Code: code, Description: message}
}

// AccessDenied refuses a caller who lacks the right.
func AccessDenied() s3err.S3Error { return s3err.GetAPIError(s3err.ErrAccessDenied) }

// MalformedXML refuses a document that does not follow its schema.
func MalformedXML() s3err.S3Error { return s3err.GetAPIError(s3err.ErrMalformedXML) }

// Unavailable is a 503, which clients retry.
func Unavailable() s3err.S3Error {
	return New(http.StatusServiceUnavailable, "ServiceUnavailable", "The service is unable to handle the request. Please try again.")
}

// OperationAborted refuses a change that conflicts with one under way.
func OperationAborted() s3err.S3Error {
	return New(http.StatusConflict, "OperationAborted", "A conflicting operation is in progress against this bucket. Try again.")
}

// RequestTimeout ends a request whose client has stalled.
func RequestTimeout() s3err.S3Error {
	return New(http.StatusBadRequest, "RequestTimeout",
		"Your socket connection to the server was not read from or written to within the timeout period.")
}

// NotImplemented refuses a feature of S3 that Mayfly lacks, and names it.
func NotImplemented(what string) s3err.S3Error {
	return New(http.StatusNotImplemented, "NotImplemented", "Mayfly does not implement "+what+".")
}

// InvalidRequest refuses a request that is wrong as a whole.
func InvalidRequest(message string) s3err.S3Error {
	return New(http.StatusBadRequest, "InvalidRequest", message)
}

// InvalidArgument refuses the value of one header, parameter or element.
func InvalidArgument(name, value, message string) s3err.S3Error {
	return s3err.InvalidArgumentError{ArgumentName: name, ArgumentValue: value, Description: message}
}
