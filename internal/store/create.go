package store

// This file opens uploads, and finds those that have no record yet. catalog/promises.go tells the protocol.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// CreateUpload opens a multipart upload, and returns its id.
func (w *Write) CreateUpload(ctx context.Context, b object.BucketRef, u object.Upload) (string, error) {
	if w.earlier != nil {
		return w.earlier.Made, nil
	}
	s := w.store
	if err := s.tryQuota(ctx, catalog.TryQuota{Bucket: b, Key: u.Key}); err != nil { // or all its parts would be sent in vain
		return "", err
	}
	u.Initiated = s.now()
	u.ID = object.NewUploadID(u.Initiated, newContent(ctx))
	// Only the log can tell whether a guest is still allowed to write.
	if s.ids.Secret == "" || !s.log.IsDirect() || w.currentOrigin().Guest || len(carriedOf(catalog.Promise{Upload: u})) > maxCarried {
		return u.ID, w.commit(ctx, catalog.CreateUpload{Bucket: b, Upload: u})
	}
	return w.createByPromise(ctx, b, u)
}

// createByPromise waits for the entry only if the leader makes no promise.
func (w *Write) createByPromise(ctx context.Context, b object.BucketRef, u object.Upload) (string, error) {
	op := catalog.CreateUpload{Bucket: b, Upload: u}
	if err := w.checkDate(ctx, op); err != nil {
		return "", err
	}
	found, err := w.store.catalog.Lookup(ctx, b, u.Key)
	if err != nil {
		return "", err
	}
	w.noteRead(b, found.Entry)
	u.Stamp = object.StampOf(found.Version)
	c := &commit{Write: w}
	if _, err := c.draft(ctx, []catalog.Op{op}, 0); err != nil {
		return "", err
	}
	p := catalog.Promise{ID: c.first, Bucket: b, Upload: u}
	if p.Upload.ID, err = w.store.sealedID(p); err != nil {
		return "", err
	}
	if promised, err := w.store.log.Promise(ctx, c.fence, p); promised || err != nil {
		return p.Upload.ID, err
	}
	c.sent = true
	_, err = c.plainlyOne(ctx, p.Command().Op)
	return p.Upload.ID, err
}

// maxCarried leaves room within object.MaxUploadID for the seal, and for the command's position and stamp.
const maxCarried = 320

func carriedOf(p catalog.Promise) []byte {
	p.Bucket = object.BucketRef{}
	p.Upload.Key = ""
	p.Upload.ID = ""
	return p.Encode()
}

// sealedID returns an upload's id with its command. Without the seal, a client could give an upload an ACL that its policy forbids.
func (s *Store) sealedID(p catalog.Promise) (string, error) {
	sealed, err := s.ids.Seal(carriedOf(p), s.holderOf(p.Bucket, p.Upload.Key, p.Upload.ID))
	return p.Upload.ID + "." + sealed, err
}

// holderOf is what an id is bound to, and so need not hold.
func (s *Store) holderOf(b object.BucketRef, key, name string) string {
	return fmt.Sprintf("%x %x %s %s/%s", s.catalog.Store(), b.Incarnation, name, b.Name, key)
}

// promiseIn returns the command that an id carries, if it carries one for that key.
func (s *Store) promiseIn(b object.BucketRef, key, id string) (p catalog.Promise, carried bool) {
	name, sealed, _ := strings.Cut(id, ".")
	if _, wellFormed := object.UploadContent(id); !wellFormed || sealed == "" || s.ids.Secret == "" {
		return p, false
	}
	plain, err := s.ids.Open(sealed, s.holderOf(b, key, name))
	if err == nil {
		p, err = catalog.DecodePromise(plain)
	}
	p.Bucket = b
	p.Upload.Key = key
	p.Upload.ID = id
	return p, err == nil
}

// findUpload returns an open upload, and a snapshot from which to read its parts.
func (s *Store) findUpload(ctx context.Context, b object.BucketRef, key, id string) (object.Upload, *catalog.Snapshot, error) {
	p, carried := s.promiseIn(b, key, id)
	if carried {
		u, standing, snapshot, err := s.catalog.PromisedUpload(ctx, p)
		if standing != catalog.Forgotten {
			return u, snapshot, err
		}
		if err := s.log.AwaitPromise(ctx, p); err != nil {
			return object.Upload{}, nil, err
		}
	}
	return s.catalog.Upload(ctx, b, key, id)
}

// awaitCreate returns once the log has judged the command that opens an upload. If that is refused, so is the caller's own.
func (s *Store) awaitCreate(ctx context.Context, b object.BucketRef, key, id string) error {
	p, carried := s.promiseIn(b, key, id)
	if !carried {
		return nil
	}
	err := s.log.AwaitPromise(ctx, p)
	if errors.Is(err, object.ErrNoSuchBucket) || errors.Is(err, object.ErrBucketReplaced) {
		return nil
	}
	return err
}

// commitOnUpload commits an op that brings no bytes. It follows its upload's command at once, since it is nearly always
// judged after that. If not, it is refused, and sent again.
func (w *Write) commitOnUpload(ctx context.Context, b object.BucketRef, key, id string, op catalog.Op) error {
	refusal := w.commit(ctx, op)
	if _, carried := w.store.promiseIn(b, key, id); !carried || !errors.Is(refusal, object.ErrNoSuchUpload) {
		return refusal
	}
	if err := w.store.awaitCreate(ctx, b, key, id); err != nil {
		return err
	}
	if _, err := w.store.Upload(ctx, b, key, id); err != nil {
		return err
	}
	return w.commit(ctx, op)
}
