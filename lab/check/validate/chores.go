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

// overtakenCopies returns the Completes of a copy onto itself that got 412 or NoSuchKey, if another
// change of that key may have taken effect since the first part was asked for.
func overtakenCopies(ops []history.Op) map[*history.Op]bool {
	began := map[string]history.Time{}
	for _, op := range ops {
		if first, seen := began[op.Upload]; op.Kind == history.CopyPart && op.Source == op.Key && (!seen || op.Call < first) {
			began[op.Upload] = op.Call
		}
	}
	overtaken := map[*history.Op]bool{}
	for i := range ops {
		op := &ops[i]
		first, ontoItself := began[op.Upload]
		if !ontoItself || op.Kind != history.Complete || op.Code != "ConditionalRequestConflict" && op.Code != "NoSuchKey" {
			continue
		}
		overtaken[op] = slices.ContainsFunc(ops, func(other history.Op) bool {
			return other.Upload != op.Upload && other.Call < op.Return && first < other.Return && mayChange(other, op.Key)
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
