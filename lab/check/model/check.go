package model

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/check/history"
)

// searchLimit bounds the search on one key. Reaching it fails the check.
const searchLimit = 2 * time.Minute

// Anomaly is a key for whose history no legal order was found.
type Anomaly struct {
	Key string
	// GaveUp means that the search ran out of time.
	GaveUp bool
	// Stuck is the first answer that the longest legal order leaves out.
	Stuck *history.Op

	model porcupine.Model
	info  porcupine.LinearizationInfo
}

// Draw writes the key's history as a web page.
func (a Anomaly) Draw(path string) error { return porcupine.VisualizePath(a.model, a.info, path) }

// Check returns the keys that are not linearizable, earliest first, and how
// many keys it checked.
func Check(ops []history.Op) (anomalies []Anomaly, keys int) {
	byKey := map[string][]event{}
	for i := range ops {
		project(&ops[i], func(key string, s step, doubtful bool) {
			byKey[key] = append(byKey[key], event{step: s, doubtful: doubtful, op: &ops[i]})
		})
	}
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for key, events := range byKey {
		workers.Go(func() error {
			if anomaly, found := checkKey(key, events); found {
				mu.Lock()
				defer mu.Unlock()
				anomalies = append(anomalies, anomaly)
			}
			return nil
		})
	}
	_ = workers.Wait() // they return no errors
	slices.SortFunc(anomalies, func(a, b Anomaly) int { return cmp.Compare(a.Stuck.Call, b.Stuck.Call) })
	return anomalies, len(byKey)
}

// project says what op did to, or learned of, each key that it touched.
func project(op *history.Op, emit func(key string, s step, doubtful bool)) {
	if op.ByDate && op.Outcome == history.Refused {
		return
	}
	if op.Upload != "" {
		projectUpload(op, emit)
	}
	if op.Expires {
		emit(op.Key, expiryOf(op.Version), true)
	}
	switch op.Kind {
	case history.Get, history.Head:
		switch op.Outcome {
		case history.Done, history.Broken, history.Absent:
			emit(op.Key, step{test: test{is: exactly, version: op.Version}}, false)
		case history.TooShort:
			emit(op.Key, step{test: test{is: endingBy, offset: op.Offset}}, false)
		}
	case history.List:
		for key, content := range op.Listed {
			emit(key, step{test: onContent(holding, content)}, false)
		}
	case history.Put, history.Complete, history.Delete:
		projectWrite(op, op.Key, step{test: condition(op), writes: true, next: op.Version}, emit)
	case history.Copy:
		if op.Outcome == history.Done || op.Outcome == history.Failed {
			emit(op.Key, step{writes: true, next: op.Version}, op.Outcome == history.Failed)
		}
		fallthrough
	case history.CopyPart:
		if op.Outcome.Succeeded() {
			projectWrite(op, op.Source, step{test: condition(op)}, emit)
		}
	case history.Rename:
		if op.Outcome == history.Done || op.Outcome == history.Failed {
			emit(op.Key, step{writes: true, next: op.Version}, op.Outcome == history.Failed)
		}
		projectWrite(op, op.Source, step{test: condition(op), writes: true}, emit)
	case history.DeleteMany:
		for _, each := range op.Each {
			if op.Outcome != history.Done {
				each.Outcome = op.Outcome
			}
			project(&each, emit)
		}
	case history.ListUploads:
		if op.Outcome == history.Done && op.Version.Exists() {
			emit(op.Key, step{test: test{is: present}}, false)
		} else if op.Outcome == history.Done {
			emit(op.Key, step{test: test{is: exactly}}, false)
		}
	}
}

// projectUpload says what op did to its upload, which must be open for all but Begin.
func projectUpload(op *history.Op, emit func(string, step, bool)) {
	write := step{test: test{is: present}, writes: true, next: op.Parts}
	if op.Kind == history.Begin {
		write.test.is = exactly
	}
	// Any other 404 or 412 speaks of an object.
	if op.Outcome == history.Done || op.Outcome == history.Failed || op.Kind == history.Abort {
		projectWrite(op, op.Upload, write, emit)
	}
}

func projectWrite(op *history.Op, key string, write step, emit func(string, step, bool)) {
	switch {
	case op.Outcome == history.Done, op.Outcome == history.Failed:
		emit(key, write, op.Outcome == history.Failed)
	case op.Outcome == history.Absent:
		emit(key, step{test: test{is: exactly}}, false)
	case op.Outcome == history.Raced: // it changed nothing, and the key both was and was not
		emit(key, step{test: test{is: present}}, false)
		emit(key, step{test: test{is: exactly}}, false)
	case op.Outcome == history.Refused && op.IfAbsent:
		emit(key, step{test: test{is: present}}, false)
	case op.Outcome == history.Refused:
		emit(key, step{test: onContent(notHolding, op.IfMatch)}, false)
	}
}

func condition(op *history.Op) test {
	switch {
	case op.IfAbsent:
		return test{is: exactly}
	case op.IfMatch == 0:
		return test{}
	case op.Kind == history.Delete:
		return onContent(holdingOrAbsent, op.IfMatch) // deleting nothing succeeds
	}
	return onContent(holding, op.IfMatch)
}

func onContent(is relation, content history.Content) test {
	return test{is: is, version: history.Version{Content: content}}
}

func checkKey(key string, events []event) (Anomaly, bool) {
	var r register
	operations := make([]porcupine.Operation, len(events))
	lanes := map[int]int{} // the picture has a row for each number up to the largest
	for i, e := range events {
		end := e.op.Answer
		if e.doubtful {
			e.index = len(r.doubtful)
			end = e.op.Call
			r.doubtful = append(r.doubtful, e.step)
		}
		if _, seen := lanes[e.op.Client]; !seen {
			lanes[e.op.Client] = len(lanes)
		}
		operations[i] = porcupine.Operation{ClientId: lanes[e.op.Client], Input: e, Call: int64(e.op.Call), Return: int64(end)}
	}
	model := r.model()
	if porcupine.CheckOperationsTimeout(model, operations, searchLimit) == porcupine.Ok {
		return Anomaly{}, false
	}
	result, info := porcupine.CheckOperationsVerbose(model, operations, searchLimit)
	return Anomaly{Key: key, GaveUp: result != porcupine.Illegal, Stuck: stuckAt(events, info), model: model, info: info}, true
}

func stuckAt(events []event, info porcupine.LinearizationInfo) *history.Op {
	var longest []int
	for _, partition := range info.PartialLinearizations() {
		for _, order := range partition {
			if len(order) > len(longest) {
				longest = order
			}
		}
	}
	stuck, found := events[0].op, false
	for i, e := range events {
		if (!found || e.op.Answer < stuck.Answer) && !e.doubtful && !slices.Contains(longest, i) {
			stuck = e.op
			found = true
		}
	}
	return stuck
}
