package remote

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

// These are s3fs's names in an object's metadata.
const (
	modeName = "mode"
	timeName = "mtime"
)

// LongestLink is the longest target of a symbolic link.
const LongestLink = 4095

const defaultMode = syscall.S_IFREG | 0o644

// Attributes are what a file has besides its bytes.
type Attributes struct {
	Mode     uint32 // with the type's bits
	Modified time.Time
}

// Version is one state of a key. The zero Version is its absence.
type Version struct {
	// ID is new at each change, even one that leaves the bytes and their ETag as they were. Every condition names it.
	ID   string
	ETag string
	Size int64
	Attributes
	// WriteID is the ID of the Write that made it, if a mount did.
	WriteID string
	// Settles, unless it is zero, is until when an identical write could get the same ID. That needs a linked bucket without
	// versions, and an object that no mount has written.
	Settles time.Time

	properties properties
}

// Exists reports whether the key has an object.
func (v Version) Exists() bool { return v.ID != "" }

// IsSameWrite reports whether a later version is this one, perhaps with other tags or grants.
func (v Version) IsSameWrite(later Version) bool {
	return object.SameWrite(v.ID, later.ID) && v.ETag == later.ETag && v.WriteID == later.WriteID
}

// Head returns a key's latest version.
func (b *Bucket) Head(ctx context.Context, key string) (Version, error) {
	o, err := insist(ctx, func() (*s3.HeadObjectOutput, error) {
		return b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key})
	})
	if errors.Is(err, syscall.ENOENT) {
		return Version{}, nil
	}
	if err != nil {
		return Version{}, err
	}
	return versionOf(key, headerOf(o.ResultMetadata), o.Metadata, aws.ToInt64(o.ContentLength), aws.ToTime(o.LastModified)), nil
}

// PartSizes returns those of a version, in a bucket that takes short parts. It returns none in any other case, which only
// costs an append more bytes.
func (b *Bucket) PartSizes(ctx context.Context, key string, v Version) (sizes []int64) {
	input := &s3.GetObjectAttributesInput{Bucket: &b.name, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesEtag, types.ObjectAttributesObjectParts}}
	for {
		o, err := insist(ctx, func() (*s3.GetObjectAttributesOutput, error) { return b.client.GetObjectAttributes(ctx, input) })
		if err != nil || headerOf(o.ResultMetadata).Get(protocol.ShortPartsHeader) == "" || aws.ToString(o.ETag) != strings.Trim(v.ETag, `"`) || o.ObjectParts == nil {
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

// versionOf reads the answer to a HEAD or a GET. An attribute that cannot be read has its default.
func versionOf(key string, header http.Header, metadata map[string]string, size int64, stored time.Time) Version {
	id, etag := header.Get(protocol.VersionHeader), header.Get("ETag") // some linked servers have objects without an ETag
	v := Version{
		ID: cmp.Or(id, etag), ETag: cmp.Or(etag, id), Size: size,
		Attributes: Attributes{defaultMode, stored}, WriteID: metadata[protocol.WriteName], properties: propertiesOf(header, metadata),
	}
	if wait, err := time.ParseDuration(header.Get(protocol.UnsettledHeader)); err == nil && v.WriteID == "" {
		v.Settles = time.Now().Add(wait)
	}
	if strings.HasSuffix(key, "/") {
		v.Mode = syscall.S_IFDIR | 0o755
	}
	if mode, err := strconv.ParseUint(metadata[modeName], 10, 16); err == nil {
		v.Mode = v.Mode&syscall.S_IFMT | uint32(mode)&0o7777
		if mode&syscall.S_IFMT == syscall.S_IFLNK && v.Mode&syscall.S_IFREG != 0 && 0 < size && size <= LongestLink {
			v.Mode = syscall.S_IFLNK | 0o777
		}
	}
	whole, fraction, _ := strings.Cut(metadata[timeName], ".")
	seconds, wholeErr := strconv.ParseInt(whole, 10, 64)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 64)
	if wholeErr == nil && fractionErr == nil {
		v.Modified = time.Unix(seconds, int64(nanoseconds))
	}
	return v
}
