package store_test

import (
	"context"
	"fmt"
	"strconv"

	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

func lateBody(value string, size int) store.Body {
	body := storetest.Body(append(make([]byte, size-1), value...))
	body.Finish = func() (object.Digest, error) { return object.Digest{ETag: value}, nil }
	return body
}

func (w *lateWorld) client(ctx context.Context, name string, steps int, kinds []string) {
	var b object.Bucket
	seen := "-"
	one := func(o *lateOp, do func(*store.Write) error) {
		w.call(func(by *store.Write) []error { return []error{do(by)} }, o)
	}
	for step := range steps {
		look := &lateOp{kind: "bucket"}
		one(look, func(by *store.Write) error {
			b, _ = w.Bucket(ctx, "b")
			look.saw[0] = lateValue{b.Owner, b.Tags["tag"]}
			return nil
		})
		o := &lateOp{kind: kinds[w.n(len(kinds))], owner: b.Owner, value: fmt.Sprint(name, step), key: w.n(4) / 3, from: w.n(2)}
		if b.Owner == "" {
			o.kind = "mb"
		}
		if (o.kind == "put" || o.kind == "copy" || o.kind == "delete" || o.kind == "complete") && w.n(4) == 0 {
			o.match = []string{"-", seen}[w.n(2)]
		}
		ref, size := b.BucketRef, 1+w.n(2)*object.MaxInline
		var u lateUpload
		if o.kind == "part" || o.kind == "parts" || o.kind == "abort" || o.kind == "complete" || o.kind == "open" {
			w.mu.Lock()
			o.key, o.upload = 0, max(0, len(w.uploads)-1)
			if o.kind == "open" && len(w.uploads) < lateUploads {
				o.upload = len(w.uploads)
				w.uploads = append(w.uploads, &lateUpload{bucket: b})
			} else if o.kind == "open" || len(w.uploads) == 0 || w.uploads[o.upload].id == "" {
				o.kind, o.match = "get", ""
			} else {
				u = *w.uploads[o.upload]
				ref, o.owner = u.bucket.BucketRef, u.bucket.Owner
			}
			w.mu.Unlock()
		}
		key := strconv.Itoa(o.key)
		switch o.kind {
		case "mb":
			one(o, func(by *store.Write) error {
				return by.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}, Owner: o.value})
			})
		case "rb":
			one(o, func(by *store.Write) error { return by.DeleteBucket(ctx, ref) })
		case "bucket tag":
			one(o, func(by *store.Write) error { return by.SetBucket(ctx, ref, tags(o.value)) })
		case "get":
			one(o, func(by *store.Write) error {
				v, err := w.Head(ctx, ref, key)
				o.saw[0] = lateValue{v.ETag, v.Tags["tag"]}
				if v.ETag != "" {
					seen = v.ETag
				}
				if err == object.ErrNoSuchKey {
					return nil
				}
				return err
			})
		case "list":
			one(o, func(by *store.Write) error {
				page, err := w.List(ctx, ref, object.Query{Limit: 10})
				for _, v := range page.Items {
					o.saw[v.Key[0]-'0'].etag = v.ETag
				}
				return err
			})
		case "put":
			one(o, func(by *store.Write) error {
				_, err := by.Put(ctx, ref, key, object.Attributes{}, o.condition(), lateBody(o.value, size))
				return err
			})
		case "delete":
			one(o, func(by *store.Write) error { return by.Delete(ctx, ref, key, o.condition()) })
		case "many":
			ops := []*lateOp{{key: 0, match: seen}, {key: 0}, {key: 1}, {key: 0}}[w.n(2) : 3+w.n(2)]
			var deletions []object.Deletion
			for _, d := range ops {
				d.kind, d.owner = "delete", o.owner
				deletions = append(deletions, object.Deletion{Key: strconv.Itoa(d.key), If: d.condition()})
			}
			w.call(func(by *store.Write) []error {
				errs, err := by.DeleteMany(ctx, ref, deletions)
				if err != nil {
					return []error{err}
				}
				return errs
			}, ops...)
		case "copy":
			one(o, func(by *store.Write) error {
				_, err := by.Copy(ctx, ref, key, o.condition(), object.Copy{From: ref, FromKey: strconv.Itoa(o.from)})
				return err
			})
		case "tag":
			one(o, func(by *store.Write) error { return by.SetObject(ctx, ref, key, object.Condition{}, tags(o.value)) })
		case "open":
			one(o, func(by *store.Write) error {
				id, err := by.CreateUpload(ctx, ref, object.Upload{Key: key})
				w.mu.Lock()
				defer w.mu.Unlock()
				if err == nil {
					w.uploads[o.upload].id = id
				}
				return err
			})
		case "part":
			one(o, func(by *store.Write) error {
				_, err := by.PutPart(ctx, ref, key, u.id, 1, lateBody(o.value, size))
				w.mu.Lock()
				defer w.mu.Unlock()
				w.uploads[o.upload].part = o.value
				return err
			})
		case "parts":
			one(o, func(by *store.Write) error {
				_, parts, _, err := w.Parts(ctx, ref, key, u.id, 0, 10)
				for _, p := range parts {
					o.saw[0].etag = p.ETag
				}
				return err
			})
		case "abort":
			one(o, func(by *store.Write) error { return by.Abort(ctx, ref, key, u.id) })
		case "complete":
			o.value = u.part + map[bool]string{true: "none"}[u.part == ""]
			digest := func(object.Upload, []object.Part) (object.Digest, error) {
				return object.Digest{ETag: fmt.Sprint("upload", o.upload)}, nil
			}
			one(o, func(by *store.Write) error {
				_, err := by.Complete(ctx, ref, key, u.id, []object.ChosenPart{{Number: 1, ETag: o.value}}, o.condition(), digest)
				return err
			})
		}
	}
}
