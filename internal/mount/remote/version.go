package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/protocol"
)

// These are the names in an object's metadata. The first two are s3fs's.
const (
	modeName  = "mode"
	timeName  = "mtime"
	writeName = "mayfly-write"
)

// LongestLink is the longest target of a symbolic link.
const LongestLink = 4095

// Attributes are what a file has besides its bytes.
type Attributes struct {
	Mode     uint32 // with the type's bits
	Modified time.Time
}

// Version is one state of a key. The zero Version is its absence.
type Version struct {
	ETag string
	Size int64
	Attributes
	// WriteID is the ID of the Write that made it, if a mount did.
	WriteID string

	headers headers
}

// Exists reports whether the key has an object.
func (v Version) Exists() bool { return v.ETag != "" }

// headers are what an object's writer said about its bytes.
type headers struct {
	metadata                                                   map[string]string
	contentType, encoding, language, disposition, cacheControl *string
}

// Head returns a key's latest version.
func (b *Bucket) Head(ctx context.Context, key string) (Version, error) {
	o, _, err := insist(ctx, func() (*s3.HeadObjectOutput, error) {
		return b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key})
	})
	if errors.Is(err, syscall.ENOENT) {
		return Version{}, nil
	}
	if err != nil {
		return Version{}, err
	}
	h := headers{o.Metadata, o.ContentType, o.ContentEncoding, o.ContentLanguage, o.ContentDisposition, o.CacheControl}
	return h.version(key, aws.ToString(o.ETag), aws.ToInt64(o.ContentLength), aws.ToTime(o.LastModified)), nil
}

// PartSizes returns those of a version, in a bucket that takes short parts. It returns none in any other case, which only
// costs an append more bytes.
func (b *Bucket) PartSizes(ctx context.Context, key string, v Version) (sizes []int64) {
	input := &s3.GetObjectAttributesInput{Bucket: &b.name, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesEtag, types.ObjectAttributesObjectParts}}
	for {
		o, _, err := insist(ctx, func() (*s3.GetObjectAttributesOutput, error) { return b.client.GetObjectAttributes(ctx, input) })
		if err != nil || headerOf(o.ResultMetadata, protocol.ShortPartsHeader) == "" || aws.ToString(o.ETag) != strings.Trim(v.ETag, `"`) || o.ObjectParts == nil {
			return nil
		}
		for _, part := range o.ObjectParts.Parts {
			sizes = append(sizes, aws.ToInt64(part.Size))
		}
		if !aws.ToBool(o.ObjectParts.IsTruncated) {
			return sizes
		}
		input.PartNumberMarker = o.ObjectParts.NextPartNumberMarker
	}
}

// version reads the attributes. Whatever cannot be read has its default.
func (h headers) version(key, etag string, size int64, stored time.Time) Version {
	v := Version{ETag: etag, Size: size, WriteID: h.metadata[writeName], headers: h, Attributes: Attributes{syscall.S_IFREG | 0o644, stored}}
	if strings.HasSuffix(key, "/") {
		v.Mode = syscall.S_IFDIR | 0o755
	}
	if mode, err := strconv.ParseUint(h.metadata[modeName], 10, 16); err == nil {
		v.Mode = v.Mode&syscall.S_IFMT | uint32(mode)&0o7777
		if mode&syscall.S_IFMT == syscall.S_IFLNK && v.Mode&syscall.S_IFREG != 0 && 0 < size && size <= LongestLink {
			v.Mode = syscall.S_IFLNK | 0o777
		}
	}
	whole, fraction, _ := strings.Cut(h.metadata[timeName], ".")
	seconds, wholeErr := strconv.ParseInt(whole, 10, 64)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 64)
	if wholeErr == nil && fractionErr == nil {
		v.Modified = time.Unix(seconds, int64(nanoseconds))
	}
	return v
}

// with returns the headers with a write's own entries in their metadata.
func (h headers) with(w Write) headers {
	metadata := map[string]string{}
	maps.Copy(metadata, h.metadata)
	metadata[modeName] = strconv.FormatUint(uint64(w.Mode), 10)
	metadata[timeName] = fmt.Sprintf("%d.%09d", w.Modified.Unix(), w.Modified.Nanosecond())
	metadata[writeName] = w.ID
	h.metadata = metadata
	return h
}
