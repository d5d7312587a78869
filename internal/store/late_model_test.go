package store_test

import (
	"fmt"

	"mayfly/internal/object"
)

// A model of one bucket with two keys and a few uploads. A write that was given up may take
// effect at any time, except after an acknowledged write of its subject that was sent later.

const lateUploads = 6

type lateValue struct{ etag, tag string }

type lateState struct {
	owner, tag string // of the bucket; no owner if it is absent
	keys       [2]lateValue
	uploads    [lateUploads]struct {
		open bool
		part string
	}
	sent [3 + lateUploads]int64 // for each subject, when its latest acknowledged write was sent
}

type lateOp struct {
	kind, owner, value string
	key, from, upload  int
	match              string // "", "-" for absent, or an ETag
	sent, gaveUp       int64
	err                error
	saw                [2]lateValue
}

func (o *lateOp) condition() object.Condition {
	switch o.match {
	case "":
		return object.Condition{}
	case "-":
		return object.Condition{NoneMatch: []string{object.Any}}
	}
	return object.Condition{Match: []string{o.match}}
}

func (o *lateOp) holds(v lateValue) bool {
	return o.match == "" || o.match == "-" && v.etag == "" || o.match == v.etag
}

func (o *lateOp) subject() int {
	switch o.kind {
	case "mb", "rb", "bucket tag":
		return 2
	case "open", "part", "abort":
		return 3 + o.upload
	}
	return o.key
}

func (o *lateOp) apply(s lateState) (lateState, bool) {
	if o.kind == "mb" {
		return lateState{owner: o.value, sent: s.sent}, s.owner == ""
	}
	if o.kind == "bucket" {
		return s, s.owner == o.saw[0].etag && s.tag == o.saw[0].tag
	}
	if s.owner != o.owner {
		return s, false
	}
	v, u, ok := &s.keys[o.key], &s.uploads[o.upload], true
	switch o.kind {
	case "get":
		ok = *v == o.saw[0]
	case "list":
		ok = s.keys[0].etag == o.saw[0].etag && s.keys[1].etag == o.saw[1].etag
	case "parts":
		ok = u.open && (o.err != nil || u.part == o.saw[0].etag)
	case "put":
		ok, *v = o.holds(*v), lateValue{etag: o.value}
	case "delete":
		ok, *v = v.etag == "" || o.holds(*v), lateValue{}
	case "copy":
		ok = s.keys[o.from].etag != "" && o.holds(*v)
		*v = s.keys[o.from]
	case "tag":
		ok, v.tag = v.etag != "", o.value
	case "bucket tag":
		s.tag = o.value
	case "rb":
		return lateState{sent: s.sent}, s.keys == [2]lateValue{}
	case "open":
		u.open = true
	case "part":
		ok, u.part = u.open, o.value
	case "abort":
		ok, u.open, u.part = u.open, false, ""
	case "complete":
		if v.etag == fmt.Sprint("upload", o.upload) {
			return s, true
		}
		ok = u.open && u.part == o.value && o.holds(*v)
		*v, u.open, u.part = lateValue{etag: fmt.Sprint("upload", o.upload)}, false, ""
	}
	return s, ok
}

func (o *lateOp) reads() bool {
	return o.kind == "get" || o.kind == "list" || o.kind == "parts" || o.kind == "bucket"
}

func lateStep(state, input, _ any) []any {
	s, o := state.(lateState), input.(*lateOp)
	next, ok := o.apply(s)
	switch {
	case o.gaveUp != 0 && ok && s.sent[o.subject()] < o.gaveUp:
		return []any{s, next}
	case o.gaveUp != 0:
		return []any{s}
	case o.err != nil && (o.kind == "get" || o.kind == "list"):
		ok = s.owner == o.owner
		fallthrough
	case o.err != nil:
		if ok {
			return nil
		}
		return []any{s}
	case !ok:
		return nil
	}
	if !o.reads() && o.kind != "complete" || o.kind == "complete" && next != s {
		next.sent[o.subject()] = max(next.sent[o.subject()], o.sent)
	}
	return []any{next}
}
