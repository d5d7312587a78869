package remote

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"

	"mayfly/internal/protocol"
)

// mostTargets is how many versions of its target a linked rename tries to replace, while others keep writing there.
const mostTargets = 20

// Write is one attempt at a new version of a key.
type Write struct {
	Key string
	// Over is the version that the key must have.
	Over Version
	Attributes
	// ID is stored in the version's metadata. It shows that the write has taken effect, but not that the version is the
	// write's own, since other clients carry metadata over to their versions.
	ID string

	tries *tries
	etag  *string // that the version would have. It is set when the write fails
}

// NewWrite returns a Write with an ID of its own.
func NewWrite(key string, over Version, a Attributes) Write {
	return Write{key, over, a, rand.Text(), &tries{}, new("")}
}

// Made reports whether a version is that of a write which has seemed to fail.
func (w Write) Made(v Version) bool {
	return v.isLike(Version{ETag: *w.etag, Attributes: w.Attributes, WriteID: w.ID})
}

// isLike goes by the date alone for an object that no mount has written, which a rename keeps.
func (v Version) isLike(made Version) bool {
	return v.WriteID == made.WriteID && v.ETag == made.ETag && v.Mode == made.Mode && v.Modified.Equal(made.Modified)
}

func (w Write) conditions() (ifMatch, ifNoneMatch *string) {
	if w.Over.Exists() {
		return &w.Over.ID, nil
	}
	return nil, new("*")
}

// change describes the write. A version never comes back, but a key's absence does, so only a version guards it.
func (w Write) change() change {
	return change{key: w.Key, tries: w.tries, guarded: w.Over.Exists(), replaces: w.Over.ID, shows: func(v Version) bool { return v.WriteID == w.ID }}
}

// made is what the answer to a write says of the new version. The id can be missing.
type made struct{ etag, id string }

func madeOf(etag *string, answer middleware.Metadata) made {
	return made{aws.ToString(etag), headerOf(answer).Get(protocol.VersionHeader)}
}

// contents are those of the version that a write makes.
type contents struct {
	properties
	size int64
	etag func() string // as far as it can be foreseen, which it cannot under a linked bucket's KMS key
}

// commit sends the request that makes a write take effect.
func (b *Bucket) commit(ctx context.Context, w Write, c change, of contents, send func(option) (made, error)) (Version, error) {
	var m made
	err := b.once(ctx, c, func(listen option) (err error) {
		m, err = send(listen)
		return err
	})
	if m.etag == "" {
		m.etag = of.etag()
	}
	if err != nil {
		*w.etag = m.etag
		return Version{}, staleIfAbsent(err)
	}
	return b.identify(ctx, w.Key, Version{ID: m.id, ETag: m.etag, Size: of.size, Attributes: w.Attributes, WriteID: w.ID, properties: of.properties}), nil
}

// identify completes a version that this mount has just made, if no answer has told its id. If the key no longer shows
// it, it gets an id that matches nothing, so that whatever is made from it fails with ESTALE.
func (b *Bucket) identify(ctx context.Context, key string, v Version) Version {
	if v.ID != "" {
		return v
	}
	latest, _ := b.Head(ctx, key) // the change itself has succeeded
	if latest.isLike(v) {
		return latest
	}
	v.ID = noETag
	return v
}

// CheckMayWrite fails if the store says that the mount's key may not write under a key, or if the gateways are too old to
// keep an object's properties. It asks by sending a part to an upload that does not exist, which changes nothing. Any
// other failure is left for the real write to meet.
func (b *Bucket) CheckMayWrite(ctx context.Context, key string) error {
	input := &s3.UploadPartInput{Bucket: &b.name, Key: &key, UploadId: new("may-the-mount-write"), PartNumber: new(int32(1))}
	_, err := b.client.UploadPart(ctx, input, sending(http.Header{protocol.KeepHeader: {"true"}}))
	switch errno, _ := judge(err); errno {
	case syscall.EACCES:
		return fmt.Errorf("%w: %w", errno, err)
	case syscall.EOPNOTSUPP:
		return fmt.Errorf("%w: are the gateways older than this mount? %w", errno, err)
	}
	return nil
}

// Put publishes a short file.
func (b *Bucket) Put(ctx context.Context, w Write, body io.ReaderAt, size int64) (Version, error) {
	p := w.forNewBytes()
	etag := func() string {
		sum := md5.New()
		_, _ = io.Copy(sum, io.NewSectionReader(body, 0, size)) // a wrong ETag only makes the version pass for another's
		return fmt.Sprintf(`"%x"`, sum.Sum(nil))
	}
	return b.commit(ctx, w, w.change(), contents{p, size, etag}, func(listen option) (made, error) {
		input := &s3.PutObjectInput{Bucket: &b.name, Key: &w.Key, Metadata: p.metadata, ContentType: p.contentType, Body: io.NewSectionReader(body, 0, size)}
		input.IfMatch, input.IfNoneMatch = w.conditions()
		o, err := b.client.PutObject(ctx, input, unsignedBody, sending(p.header), w.inheriting(), listen)
		if err != nil {
			return made{}, err
		}
		return madeOf(o.ETag, o.ResultMetadata), nil
	})
}

// SetAttributes publishes the same bytes and properties with other attributes.
func (b *Bucket) SetAttributes(ctx context.Context, w Write) (Version, error) {
	p := w.Over.properties.with(w)
	input := &s3.CopyObjectInput{
		Bucket: &b.name, Key: &w.Key, CopySource: b.source(w.Key), CopySourceIfMatch: &w.Over.ID, IfMatch: &w.Over.ID,
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: p.metadata, ContentType: p.contentType,
	}
	return b.commit(ctx, w, w.change(), w.Over.copiedWith(p), func(listen option) (made, error) {
		o, err := b.client.CopyObject(ctx, input, sending(p.header), sending(http.Header{protocol.KeepHeader: {"true"}}), listen)
		if err != nil {
			return made{}, err
		}
		return madeOf(o.CopyObjectResult.ETag, o.ResultMetadata), nil
	})
}

func (v Version) copiedWith(p properties) contents {
	return contents{p, v.Size, func() string { return v.ETag }}
}

func (b *Bucket) source(key string) *string {
	return new("/" + url.PathEscape(b.name) + "/" + httpbinding.EscapePath(key, false))
}

// Delete removes a key that has lately had that version. It names the version only after a try that may have taken
// effect, since a key that is replaced all the time could not be removed otherwise.
func (b *Bucket) Delete(ctx context.Context, key string, seen Version) error {
	return b.delete(ctx, key, seen, false)
}

// Withdraw removes a key only if it has that version.
func (b *Bucket) Withdraw(ctx context.Context, key string, made Version) error {
	return b.delete(ctx, key, made, true)
}

func (b *Bucket) delete(ctx context.Context, key string, seen Version, onlySeen bool) error {
	// A folder's marker has nothing that a later one could have inherited, so it is enough that the one seen is gone.
	gone := func(v Version) bool { return !v.Exists() || strings.HasSuffix(key, "/") }
	c := change{key: key, tries: &tries{}, guarded: true, deletes: true, shows: gone}
	return b.once(ctx, c, func(listen option) error {
		input := &s3.DeleteObjectInput{Bucket: &b.name, Key: &key}
		if onlySeen || c.tries.hasUnnamed() {
			input.IfMatch = &seen.ID
		}
		_, err := b.client.DeleteObject(ctx, input, listen)
		return err
	})
}

// Rename moves a version to another key, and returns it as it is there. If replace is false, that key must be absent.
func (b *Bucket) Rename(ctx context.Context, from, to string, moved Version, replace bool) (Version, error) {
	input := &s3.RenameObjectInput{Bucket: &b.name, Key: &to, RenameSource: b.source(from), SourceIfMatch: &moved.ID, ClientToken: new(rand.Text())}
	if !replace {
		input.DestinationIfNoneMatch = new("*")
	}
	// The log remembers the token, and so answers a repeat as it did the try that took effect.
	o, err := insist(ctx, func() (*s3.RenameObjectOutput, error) { return b.client.RenameObject(ctx, input) })
	if errors.Is(err, syscall.EOPNOTSUPP) {
		return b.renameLinked(ctx, from, to, moved, replace)
	}
	if err != nil {
		return Version{}, staleIfAbsent(err)
	}
	renamed := moved
	renamed.ID = headerOf(o.ResultMetadata).Get(protocol.VersionHeader)
	return b.identify(ctx, to, renamed), nil
}

// renameLinked has a gateway copy and delete under the locks of both keys. Nothing there remembers a token, so it names
// the target's version too, or a repeat could replace what was written after the first try's copy.
func (b *Bucket) renameLinked(ctx context.Context, from, to string, moved Version, replace bool) (_ Version, err error) {
	var target Version
	for tried := range mostTargets {
		refused := target
		if replace {
			var headErr error
			if target, headErr = b.Head(ctx, to); headErr != nil {
				return Version{}, headErr
			}
		}
		if tried > 0 && target.ID == refused.ID { // then it is the source that has changed
			break
		}
		var renamed Version
		if renamed, err = b.renameOver(ctx, from, moved, NewWrite(to, target, moved.Attributes)); !errors.Is(err, syscall.ESTALE) {
			return renamed, err
		}
	}
	return Version{}, err
}

func (b *Bucket) renameOver(ctx context.Context, from string, moved Version, w Write) (Version, error) {
	input := &s3.RenameObjectInput{Bucket: &b.name, Key: &w.Key, RenameSource: b.source(from), SourceIfMatch: &moved.ID}
	input.DestinationIfMatch, input.DestinationIfNoneMatch = w.conditions()
	entries := http.Header{}
	for name, value := range w.entries() {
		entries.Set("X-Amz-Meta-"+name, value)
	}
	c := w.change()
	c.guarded = true // by the source's version
	return b.commit(ctx, w, c, moved.copiedWith(moved.properties.with(w)), func(listen option) (made, error) {
		o, err := b.client.RenameObject(ctx, input, sending(entries), listen)
		if err != nil {
			return made{}, err
		}
		return madeOf(new(headerOf(o.ResultMetadata).Get("ETag")), o.ResultMetadata), nil
	})
}
