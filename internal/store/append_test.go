package store_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// edit replaces or appends a piece of a key's version, and keeps most of the rest. Other steps may come in between.
func (l *lenders) edit(r *rand.Rand) error {
	ctx, key := l.t.Context(), fmt.Sprint(r.IntN(3))
	source, err := l.Get(ctx, l.bucket, key)
	if err != nil {
		return err
	}
	defer source.Close()
	old, err := storetest.ReadRange(ctx, source.Again(), 0, source.Version.Size)
	l.must(err)
	id, err := l.CreateUpload(ctx, l.bucket, object.Upload{Key: key})
	l.must(err)
	defer l.Abort(ctx, l.bucket, key, id)

	var want []byte
	var kept []object.Part
	var written []int
	fresh := bytes.Repeat(fmt.Appendf(nil, "%016x", r.Uint64()), lentSize/16)
	for offset, number := 0, 1; offset <= len(old) && number < 6; number++ {
		size := min(lentSize-r.IntN(8)/7, len(old)-offset) // now and then it ends within a blob
		if size == 0 || r.IntN(4) == 0 {
			written = append(written, number)
			want = append(want, fresh...)
		} else {
			digest, _ := storetest.Body(old[offset:][:size]).Finish()
			kept = append(kept, object.Part{Number: number, Offset: int64(offset), Size: int64(size), Digest: digest})
			want = append(want, old[offset:][:size]...)
		}
		offset += max(size, 1)
	}
	if len(kept) == 0 {
		return nil
	}
	if err := l.BorrowParts(ctx, l.bucket, key, id, kept, source); err != nil {
		return err
	}
	for _, number := range written {
		u, err := l.Upload(ctx, l.bucket, key, id)
		l.must(err)
		body := storetest.Body(fresh)
		body.Continues = u.Continues
		if r.IntN(10) == 0 { // and the part may still name the loan's content
			l.must(l.RepayAll(ctx, l.bucket, key, id))
		}
		if _, err := l.PutPart(ctx, l.bucket, key, id, number, body); err != nil {
			return err
		}
	}
	if r.IntN(4) == 0 {
		_, err := l.Copy(ctx, l.bucket, fmt.Sprint(r.IntN(3)), object.Condition{}, object.Copy{From: l.bucket, FromKey: key})
		l.must(err)
	}
	if err = l.completeAll(key, id, want); errors.Is(err, object.ErrLoanRemains) {
		l.must(l.RepayAll(ctx, l.bucket, key, id))
		l.repaid.Add(1)
		err = l.completeAll(key, id, want)
	}
	return err
}

// completeAll goes straight to the log, which takes parts of any size. The version's ETag is that of the bytes that it should have.
func (l *lenders) completeAll(key, id string, want []byte) error {
	u, snapshot, err := l.Catalog.Upload(l.t.Context(), l.bucket, key, id)
	if err != nil {
		return err
	}
	records, err := snapshot.PartsAndLoan(l.t.Context(), u)
	l.must(err)
	loan, parts := object.SplitLoan(records)
	v := object.Version{Key: key, Size: int64(len(want)), Parts: parts, Blobs: catalog.BlobsOf(parts...)}
	v.ETag = fmt.Sprintf("%x", md5.Sum(want))
	v.Content, _ = object.UploadContent(id)
	if loan != nil {
		v.Upload = v.Content
		v.Content = loan.Loan[0].Content
		v.Blobs = loan.ContinuedBy(parts)
	}
	_, err = l.CommitLog.Commit(l.t.Context(), catalog.Complete{Bucket: l.bucket, ID: id, Version: v})
	if err == nil && loan != nil {
		l.whole.Add(1)
	}
	return err
}

func TestAppendsNeitherFreeNorLeakTheBytesThatTheyKeep(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := &lenders{Rig: storetest.NewIn(t, true), t: t}
		l.play(func(r *rand.Rand) {
			ctx, key, other := t.Context(), fmt.Sprint(r.IntN(3)), fmt.Sprint(r.IntN(3))
			var err error
			switch r.IntN(12) {
			case 0, 1:
				body := storetest.Body(bytes.Repeat(fmt.Appendf(nil, "%016x", r.Uint64()), lentSize/16))
				_, err = l.Put(ctx, l.bucket, key, object.Attributes{}, object.Condition{}, body)
			case 2:
				_, err = l.Copy(ctx, l.bucket, key, object.Condition{}, object.Copy{From: l.bucket, FromKey: other})
			case 3:
				err = l.Rename(ctx, l.bucket, object.Rename{From: other, To: key})
			case 4:
				err = l.Delete(ctx, l.bucket, key, object.Condition{})
			default:
				err = l.edit(r)
			}
			l.must(err)
		})
	})
}

// The log takes the blobs on trust, so this stores none of their bytes.
func TestAContentIsNotContinuedOnceItHasShedTooMuch(t *testing.T) {
	run(t, func(f fixture) {
		const kept, replaced = 1 << 20, 300 << 20
		ctx := f.t.Context()
		commit := func(op catalog.Op) {
			_, err := f.CommitLog.Commit(ctx, op)
			f.want(err, nil)
		}
		var v object.Version
		appends := -1
		for ; appends < 10; appends++ {
			id := f.upload().id
			next := object.Version{Key: "k", Size: kept + replaced, Parts: []object.Part{{Number: 1, Size: kept}, {Number: 2, Size: replaced}}}
			next.Content, _ = object.UploadContent(id)
			if appends >= 0 {
				first := object.Part{Number: 1, Size: kept, Borrowed: true}
				commit(catalog.BorrowParts{Bucket: f.b, Key: "k", ID: id, Parts: []object.Part{first}, From: catalog.Lender{Bucket: f.b, Key: "k", Blobs: stripe.NameOf(v.Blobs)}})
				u, err := f.Upload(ctx, f.b, "k", id)
				if f.want(err, nil); u.Continues != v.Content {
					break
				}
				next.Upload = next.Content
				next.Content = v.Content
				next.Blobs = v.Blobs[:1:1]
			}
			for _, p := range next.Parts[len(next.Blobs):] {
				p.Blob = stripe.NewPart(next.Content, p.Number, p.Size, storetest.Tier{}.PartShape(p.Number, p.Size))
				commit(catalog.PutPart{Bucket: f.b, Key: "k", ID: id, Part: p})
				next.Blobs = append(next.Blobs, p.Blob)
			}
			commit(catalog.Complete{Bucket: f.b, ID: id, Version: next})
			v = next
		}
		if appends != 5 { // which shed just over four times its size
			f.t.Errorf("the content was continued %d times", appends)
		}
	})
}
