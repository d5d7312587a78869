package linked

// This file asks the bucket what an upload in parts needs to know, in case it copies its own key.

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"mayfly/internal/object"
)

// KeyState is all that a write or a tagging can change of a key. It is zero if the bucket shows no object.
type KeyState struct {
	ETag string // without quotes
	Rest string // a hash of its date, size, version id, attributes and tags
	// Grants is their HashOfGrants, if an upload carries them over. StateBefore leaves it empty.
	Grants string `json:",omitempty"`
}

// HashOfGrants takes what Grants has returned. It does not depend on the order in which the bucket lists them.
func HashOfGrants(grants http.Header) string {
	sorted := map[string][]string{}
	for name := range grants {
		sorted[name] = slices.Sorted(strings.SplitSeq(grants.Get(name), ", "))
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", sorted)))
}

// StateBefore returns the state of the key that a change is for. isAttribute picks the headers, by their names in
// lower case, that a writer gives to an object.
func (b *Bucket) StateBefore(ctx context.Context, change Request, isAttribute func(name string) bool) (KeyState, error) {
	if err := b.admitChange(ctx, change); err != nil {
		return KeyState{}, err
	}
	if change.Query.Has("uploads") { // most such keys are new, and only a GET says whose 404 it is
		answer, err := b.newExchange(ctx, firstStall).send(ProbeOf(change.Key), unsignedBody, http.NoBody, 0)
		if errors.Is(err, object.ErrNoSuchKey) {
			return KeyState{}, nil
		}
		if err == nil { // any other failure may be that of the bytes alone
			answer.Body.Close()
		}
	}
	answer, err := b.head(ctx, Request{Method: http.MethodHead, Key: change.Key})
	if statusOf(err) == http.StatusNotFound {
		return KeyState{}, nil
	}
	if err != nil {
		return KeyState{}, err
	}
	answer.Body.Close()
	attributes := http.Header{TagCount: answer.Header[TagCount]}
	for name, values := range answer.Header {
		if isAttribute(strings.ToLower(name)) {
			attributes[name] = values
		}
	}
	var tags map[string]string
	if answer.Header.Get(TagCount) != "" {
		tags, err = b.Tags(ctx, change.Key)
		if err != nil && statusOf(err) == 0 { // a link may lack the right, and must be able to upload all the same
			return KeyState{}, err
		}
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%v %q %q", marksOf(answer.Header, answer.ContentLength), attributes, tags))
	return KeyState{ETag: strings.Trim(answer.Header.Get("ETag"), `"`), Rest: fmt.Sprintf("%.16x", sum)}, nil
}

// UploadAlgorithm returns the checksum algorithm that a multipart upload was begun with, or "".
// If the bucket will not say, it is taken to be none: the bucket refuses a part that lacks one.
// The only refusal that it returns is the one that IsNoSuchUpload reports. Its success does not show that the upload is still open.
func (b *Bucket) UploadAlgorithm(ctx context.Context, key, id string) (string, error) {
	if algorithm, known := b.algorithms.Get(uploadName(key, id)); known {
		return algorithm, nil
	}
	upload, err := b.describeUpload(ctx, key, id)
	if err == nil {
		b.algorithms.Add(uploadName(key, id), upload.ChecksumAlgorithm)
	}
	if statusOf(err) != 0 && !IsNoSuchUpload(err) {
		return "", nil
	}
	return upload.ChecksumAlgorithm, err
}

// NoteAlgorithm takes that of an upload which the bucket has just begun, and spares UploadAlgorithm its question.
func (b *Bucket) NoteAlgorithm(key, id, algorithm string) {
	b.algorithms.Add(uploadName(key, id), algorithm)
}

// recentUploads have their algorithms remembered, which never change. Asking took each copied part a third of its time.
const recentUploads = 4096

func uploadName(key, id string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%q %s", key, id))
}

// LacksUpload reports whether the bucket says that a key has no such upload. It fails only if the bucket gives no answer.
func (b *Bucket) LacksUpload(ctx context.Context, key, id string) (bool, error) {
	_, err := b.describeUpload(ctx, key, id)
	if statusOf(err) != 0 {
		return IsNoSuchUpload(err), nil
	}
	return false, err
}

// ListedPart is a part that the bucket holds.
type ListedPart struct {
	Number int    `xml:"PartNumber"`
	ETag   string // without quotes
	Size   int64
	Others []struct {
		XMLName xml.Name
		Value   string `xml:",chardata"`
	} `xml:",any"`
}

// Has reports whether the bucket lists a part with that checksum.
func (p ListedPart) Has(sum object.Checksum) bool {
	for _, field := range p.Others {
		if strings.EqualFold(field.XMLName.Local, "Checksum"+sum.Algorithm) {
			return sum.Value != "" && field.Value == sum.Value
		}
	}
	return false
}

type partListing struct {
	ChecksumAlgorithm string
	IsTruncated       bool
	Parts             []ListedPart `xml:"Part"`
}

// listParts lists up to limit parts of an upload, from a number on.
func (b *Bucket) listParts(ctx context.Context, key, id string, from, limit int) (listing partListing, err error) {
	query := url.Values{"uploadId": {id}, "max-parts": {strconv.Itoa(limit)}, "part-number-marker": {strconv.Itoa(from - 1)}}
	err = b.askXML(ctx, Request{Method: http.MethodGet, Key: key, Query: query}, &listing)
	return listing, err
}

// describeUpload is listParts without the parts.
func (b *Bucket) describeUpload(ctx context.Context, key, id string) (partListing, error) {
	return b.listParts(ctx, key, id, object.MaxParts, 1)
}

// Parts returns all of an upload's parts, by number.
func (b *Bucket) Parts(ctx context.Context, key, id string) (map[int]ListedPart, error) {
	const page = 1000
	parts := map[int]ListedPart{}
	for from := 1; ; {
		listing, err := b.listParts(ctx, key, id, from, page)
		known := len(parts)
		for _, p := range listing.Parts {
			p.ETag = strings.Trim(p.ETag, `"`)
			parts[p.Number] = p
			from = p.Number + 1
		}
		if err != nil || !listing.IsTruncated || len(parts) == known {
			return parts, err
		}
	}
}

var errNoSuchUpload = Refusal{http.StatusNotFound, "NoSuchUpload", "The specified upload does not exist."}

// IsNoSuchUpload reports whether the bucket has said that a request's key has no open upload of its id.
func IsNoSuchUpload(err error) bool {
	refusal, _ := errors.AsType[Refusal](err)
	return refusal.Code == "NoSuchUpload"
}
