package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/syntax"
)

// S3 and its imitations add features as query parameters and headers. If one that we do
// not know were ignored, "PUT /key?append" would replace the object, and "DELETE
// /bucket?quota" would delete the bucket. vocabulary.go sorts those of today's S3. Any
// other is refused before the request has an effect, if it could change the meaning:
//
//   - A query parameter could. The exceptions are those that S3 leaves to clients (x-*),
//     and name=value on a download, which is how caches are bypassed.
//   - On a request that changes something, a header could if it is S3's (x-amz-*), another
//     store's, a condition or a range, unless its form shows that it asks for nothing.
//     Other headers belong to proxies and HTTP libraries.
//   - A read changes nothing and its answer says what it is, so there only a condition
//     that should have made it fail could.
//
// See journal/understood-requests.md.

// refuseUnknown refuses a request that asks for something that we would silently not do.
func (c *call) refuseUnknown(r route) error {
	for name, values := range c.r.Header {
		lower := strings.ToLower(name)
		if len(values) == 1 && isLeftBlank(lower, values[0]) {
			delete(c.r.Header, name)
		} else if err := c.checkHeader(r, lower, values); err != nil {
			return err
		}
	}
	for name, values := range c.query {
		if err := c.checkParameter(r, name, values); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) checkHeader(r route, name string, values []string) error {
	if r.changes() && len(values) == 1 && c.handler.judgesHeader(name) {
		return nil
	}
	words := &c.vocabulary
	treated, feature := words.treatmentOf(c.served.Operation, name)
	matters := name == "if-match" || name == "if-unmodified-since" || r.changes() && words.meaningful.has(name)
	switch {
	case treated == refused && !switchesOff(name, values[0]):
		return apierr.NotImplemented(feature + ", which " + name + " asks for")
	case !matters:
		return nil
	case treated == unsorted && !switchesOff(name, values[0]) && !isDirective(name):
		return apierr.NotImplemented("the header " + name + " on " + c.served.Operation)
	case len(values) > 1 && !words.repeatable.has(name):
		// A signature covers the lines joined by commas, and we would read only the first.
		return apierr.InvalidArgument(name, values[1], "The header may be given only once")
	case r.changes() && unreadableCondition(name, values[0]) && !c.echoesEmptyETag(name):
		return apierr.InvalidArgument(name, values[0], "The condition cannot be read")
	case treated == honoured:
		return checkChoice(name, values[0])
	}
	return nil
}

// isLeftBlank reports whether a header is a setting that its client has no value for, as s3fs sends x-amz-acl.
// An empty key or condition is not among them: it is more likely a script's mistake, and going on could do harm.
func isLeftBlank(name, value string) bool {
	return value == "" && (name == "x-amz-acl" || name == "x-amz-storage-class" || strings.HasPrefix(name, "x-amz-grant-"))
}

// switchesOff reports whether a header declines a feature. Every switch in S3's model is off unless it is given.
func switchesOff(name, value string) bool {
	isSwitch := strings.HasPrefix(name, "x-amz-") && !strings.Contains(name, "-if-")
	return isSwitch && (strings.EqualFold(value, "false") || strings.EqualFold(value, "off"))
}

// isDirective reports whether a header says what a copy does with some property of its source.
// If we do not know the property, no object has it, and a new value would come in a header of its own.
func isDirective(name string) bool {
	return strings.HasPrefix(name, "x-amz-") && strings.HasSuffix(name, "-directive")
}

// unreadableCondition reports whether a header is a condition that would ask nothing.
func unreadableCondition(name, value string) bool {
	isCondition := strings.HasPrefix(name, "if-") || strings.HasPrefix(name, "x-amz-if-") ||
		strings.HasPrefix(name, "x-amz-copy-source-if-") || strings.HasPrefix(name, "x-amz-rename-source-if-")
	return isCondition && (value == "" || strings.HasSuffix(name, "-since") && syntax.ParseTime(value).IsZero())
}

// checkChoice refuses the other values of a header of which we honour only one.
func checkChoice(header, value string) error {
	switch {
	case header == "x-amz-object-ownership" && value != "BucketOwnerPreferred":
		return apierr.NotImplemented("ownership controls")
	case header == "x-amz-bucket-namespace" && value != "global":
		return apierr.NotImplemented("an account's own namespace of buckets")
	case header == "x-amz-storage-class":
		return checkStorageClass(value)
	}
	return nil
}

func checkStorageClass(class string) error {
	switch class {
	case standardClass, "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR":
		return nil
	case "GLACIER", "DEEP_ARCHIVE":
		return apierr.NotImplemented("storage classes whose objects must be restored before they are read")
	}
	return apierr.New(http.StatusBadRequest, "InvalidStorageClass", "The storage class you specified is not valid")
}

func (c *call) checkParameter(r route, name string, values []string) error {
	lower := strings.ToLower(name)
	isDownload := r.target == onObject && r.subresource == "" && !r.changes()
	switch {
	case len(slices.Compact(slices.Clone(values))) > 1:
		return apierr.InvalidArgument(name, values[1], "The parameter may be given only once")
	case name == r.subresource && name != "", c.vocabulary.parameters[c.served.Operation].has(name):
		return nil
	case name == "versionId" && r.target == onObject:
		return checkVersionID(values[0])
	case name == "partNumber" && c.served.Operation == "PutObject":
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgMissingUploadId, name)
	case c.identity.Presigned && auth.StandsForHeader(name):
		return nil // and has been judged as that header
	case lower == "x-amz-user-agent", strings.HasPrefix(lower, "x-") && !c.vocabulary.meaningful.has(lower):
		return nil
	case isDownload && values[0] != "" && !c.vocabulary.meaningful.has(lower):
		return nil
	}
	return apierr.NotImplemented("the parameter " + auth.Escape(name, "") + " on " + c.served.Operation)
}

// checkVersionID admits the one version that an unversioned bucket has.
func checkVersionID(id string) error {
	if id != nullVersion {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, id)
	}
	return nil
}

// refuseElements refuses a document that has elements for which we have no field.
func refuseElements(unknown []element) error {
	if len(unknown) > 0 {
		return apierr.NotImplemented("the element " + quotable(unknown[0].XMLName.Local) + " here")
	}
	return nil
}
