package validate

import (
	"fmt"
	"slices"

	"mayfly/lab/check/history"
)

// Chores counts what the clients of that name got done.
type Chores struct{ Batches, CopiedParts, PartLists, UploadLists, Expiries, LaterPages int }

func (c Chores) String() string {
	return fmt.Sprintf("%d batches deleted, %d parts copied, %d listings of parts and %d of uploads, %d expiries seen, %d later pages of listings",
		c.Batches, c.CopiedParts, c.PartLists, c.UploadLists, c.Expiries, c.LaterPages)
}

// countChores takes a key that has vanished since it was given an expiring version for an
// expiry: no client deletes those.
func countChores(ops []history.Op) (c Chores) {
	uploads, doomed := map[string]bool{}, map[string]history.Time{}
	for i := range ops {
		op := &ops[i]
		if since, ok := doomed[op.Key]; ok && op.Outcome == history.Absent && since < op.Call {
			c.Expiries++
			delete(doomed, op.Key)
		}
		switch {
		case !op.Outcome.Succeeded():
		case op.After != "":
			c.LaterPages++
		case op.Kind == history.DeleteMany:
			c.Batches++
		case op.Kind == history.CopyPart && op.Outcome == history.Done:
			c.CopiedParts++
		case op.Kind == history.ListUploads:
			c.UploadLists++
		case op.Kind == history.Begin:
			uploads[op.Upload] = true
		case uploads[op.Key]:
			c.PartLists++
		case op.Expires:
			doomed[op.Key] = op.Return
		}
	}
	return c
}

// selfCopies returns, by upload, the request that began each copy of a key onto itself.
func selfCopies(ops []history.Op) map[string]history.Op {
	ontoItself := map[string]bool{}
	for _, op := range ops {
		if op.Kind == history.CopyPart && op.Source == op.Key {
			ontoItself[op.Upload] = true
		}
	}
	began := map[string]history.Op{}
	for _, op := range ops {
		if op.Kind == history.Begin && ontoItself[op.Upload] {
			began[op.Upload] = op
		}
	}
	return began
}

// undoingCopies returns the Completes of a copy onto itself that succeeded, although the key had surely been written since its upload began.
func undoingCopies(ops []history.Op) (undoing []history.Op) {
	began := selfCopies(ops)
	for _, op := range ops {
		begin, ontoItself := began[op.Upload]
		if !ontoItself || op.Kind != history.Complete || op.Outcome != history.Done {
			continue
		}
		if slices.ContainsFunc(ops, func(other history.Op) bool {
			writes := other.Kind == history.Put || other.Kind == history.Copy
			return writes && other.Key == begin.Key && other.Outcome == history.Done && begin.Return < other.Call && other.Return < op.Call
		}) {
			undoing = append(undoing, op)
		}
	}
	return undoing
}

// overtakenCopies returns the Completes of a copy onto itself that got 412 or NoSuchKey, if another
// change of that key may have taken effect since its upload began.
func overtakenCopies(ops []history.Op) map[*history.Op]bool {
	began := selfCopies(ops)
	overtaken := map[*history.Op]bool{}
	for i := range ops {
		op := &ops[i]
		begin, ontoItself := began[op.Upload]
		if !ontoItself || op.Kind != history.Complete || op.Code != "ConditionalRequestConflict" && op.Code != "NoSuchKey" {
			continue
		}
		overtaken[op] = slices.ContainsFunc(ops, func(other history.Op) bool {
			return other.Upload != op.Upload && other.Call < op.Return && begin.Call < other.Return && mayChange(other, op.Key)
		})
	}
	return overtaken
}

func mayChange(op history.Op, key string) bool {
	if op.Outcome != history.Done && op.Outcome != history.Failed {
		return false
	}
	switch op.Kind {
	case history.Put, history.Copy, history.Complete, history.Delete:
		return op.Key == key
	case history.DeleteMany:
		return slices.ContainsFunc(op.Each, func(each history.Op) bool { return each.Key == key && each.Outcome != history.Refused })
	}
	return false
}
