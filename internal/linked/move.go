package linked

// This file has the two steps that turn a copy into a rename: keeping all that the source has, and deleting it.
//
// The copy locks both keys at once before its last byte, and the source is deleted before they are released. So no other
// change through Mayfly comes between the two, and renames that cross cannot each delete the other's copy.

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"mayfly/internal/object"
)

// Named is one version of a key.
type Named struct{ Key, ID string }

// Deletion is the request that deletes that version and no other.
func (m Named) Deletion() Request {
	return Request{Method: http.MethodDelete, Key: m.Key, Header: http.Header{"If-Match": {m.ID}}}
}

// deleteMoved goes on if the client has left, since the lock keeps it from undoing anything. The copy has been made, so
// its error is no Refusal.
func (c *change) deleteMoved(ctx context.Context) error {
	client := c.client
	client.Abandoned = func() bool { return false }
	c.deletion = c.newChangeOf(c.request.Moves.Deletion(), Body{}, client, c.limit)
	c.deletion.enter = noChecks
	c.deletion.hold.Store(c.hold.Load())
	err := c.deletion.findThreats(ctx)
	if err == nil {
		_, err = c.deletion.run(ctx)
	}
	switch {
	case err == errOtherVersion: // a direct writer has replaced it
		return nil
	case statusOf(err) != 0:
		return c.unavailable(fmt.Errorf("deleting the source of a rename: %w", err))
	}
	return err
}

// Placement returns the headers that give a new object the encryption and the storage class of one that was found.
func (o *Object) Placement() http.Header {
	h := http.Header{}
	for name, values := range o.Header {
		if strings.HasPrefix(name, object.EncryptionHeader) || name == "X-Amz-Storage-Class" {
			h[name] = values
		}
	}
	return h
}

// Grants returns the headers that give a new object the grants of a key's. It returns none for a private object, since
// most buckets refuse any, and none if the link may not read them.
func (b *Bucket) Grants(ctx context.Context, key string) (http.Header, error) {
	var acl struct {
		Owner  string `xml:"Owner>ID"`
		Grants []struct {
			ID         string `xml:"Grantee>ID"`
			URI        string `xml:"Grantee>URI"`
			Email      string `xml:"Grantee>EmailAddress"`
			Permission string
		} `xml:"AccessControlList>Grant"`
	}
	err := b.askXML(ctx, Request{Method: http.MethodGet, Key: key, Query: url.Values{"acl": {""}}}, &acl)
	switch status := statusOf(err); {
	case status == http.StatusNotFound:
		return nil, object.ErrChanged
	case status != 0:
		return nil, nil
	case err != nil:
		return nil, err
	}
	h, private := http.Header{}, true
	for _, g := range acl.Grants {
		grantee := `id="` + g.ID + `"`
		if g.URI != "" {
			grantee = `uri="` + g.URI + `"`
		} else if g.ID == "" {
			grantee = `emailAddress="` + g.Email + `"`
		}
		name := "X-Amz-Grant-" + strings.ReplaceAll(g.Permission, "_", "-")
		h.Set(name, strings.TrimPrefix(h.Get(name)+", "+grantee, ", "))
		private = private && g.ID == acl.Owner
	}
	if private {
		return nil, nil
	}
	return h, nil
}
