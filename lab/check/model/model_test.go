package model

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/anishathalye/porcupine"

	"mayfly/lab/check/history"
)

func version(n uint32) history.Version {
	if n == 0 {
		return history.Version{}
	}
	return history.Version{Write: n, Content: history.NewContent(n, 100)}
}

func put(n uint32) history.Op {
	return history.Op{Kind: history.Put, Key: "k", Version: version(n), Outcome: history.Done}
}

func del() history.Op { return history.Op{Kind: history.Delete, Key: "k", Outcome: history.Done} }

func get(n uint32) history.Op {
	op := history.Op{Kind: history.Get, Key: "k", Version: version(n), Outcome: history.Done}
	if n == 0 {
		op.Outcome = history.Absent
	}
	return op
}

func list(n uint32) history.Op {
	return history.Op{Kind: history.List, Outcome: history.Done, Listed: map[string]history.Content{"k": version(n).Content}}
}

func copyOut(n uint32) history.Op {
	content := version(n).Content
	return history.Op{Kind: history.Copy, Key: "other", Source: "k", IfMatch: content, Version: history.Version{Write: 99, Content: content}, Outcome: history.Done}
}

func deleteMany(each ...history.Op) history.Op {
	return history.Op{Kind: history.DeleteMany, Each: each, Outcome: history.Done}
}

func expiring(n uint32) history.Op { op := put(n); op.Expires = true; return op }

// onUpload leaves list n of parts in the upload "k", so that get(n) is its ListParts.
func onUpload(kind history.Kind, n uint32) history.Op {
	return history.Op{Kind: kind, Key: "other", Source: "source", Upload: "k", Parts: version(n), Outcome: history.Done}
}

func listUploads(n uint32) history.Op {
	return history.Op{Kind: history.ListUploads, Key: "k", Version: version(n), Outcome: history.Done}
}

func ends(outcome history.Outcome, op history.Op) history.Op { op.Outcome = outcome; return op }
func lost(op history.Op) history.Op                          { return ends(history.Failed, op) }
func ifAbsent(op history.Op) history.Op                      { op.IfAbsent = true; return op }
func ifHolds(n uint32, op history.Op) history.Op             { op.IfMatch = version(n).Content; return op }

func inTurn(ops ...history.Op) []history.Op {
	for i := range ops {
		ops[i].Call, ops[i].Answer = history.Time(10*i), history.Time(10*i+5)
	}
	return ops
}

func TestLegalHistoriesPass(t *testing.T) {
	for name, ops := range map[string][]history.Op{
		"plain":                          inTurn(get(0), put(1), get(1), list(1), copyOut(1), del(), get(0), list(0)),
		"a lost write never lands":       inTurn(put(1), lost(put(2)), get(1)),
		"a lost write lands much later":  inTurn(lost(put(1)), put(2), del(), get(0), get(1)),
		"a lost write explains a 412":    inTurn(lost(put(1)), ends(history.Refused, ifAbsent(put(2)))),
		"lost writes land in a chain":    inTurn(put(1), lost(ifHolds(2, put(3))), lost(ifAbsent(put(2))), lost(del()), get(3)),
		"two lost deletes land in turn":  inTurn(lost(del()), lost(del()), put(1), get(0), put(2), get(0)),
		"conditional delete of no value": inTurn(ifHolds(1, del())),
	} {
		if anomalies, _ := Check(ops); len(anomalies) > 0 {
			t.Errorf("%s: rejected at %v", name, anomalies[0].Stuck)
		}
	}
}

func TestTheLastAnswerOfEachIllegalHistoryIsCaught(t *testing.T) {
	for name, ops := range map[string][]history.Op{
		"stale read":                      inTurn(put(1), put(2), get(1)),
		"stale read that broke off":       inTurn(put(1), put(2), ends(history.Broken, get(1))),
		"stale list":                      inTurn(put(1), put(2), list(1)),
		"stale copy":                      inTurn(put(1), put(2), copyOut(1)),
		"copy of the deleted":             inTurn(put(1), del(), copyOut(1)),
		"lost write":                      inTurn(put(1), get(0)),
		"revived delete":                  inTurn(put(1), del(), get(0), get(1)),
		"a retry applied twice":           inTurn(lost(put(1)), get(1), del(), get(1)),
		"one lost delete used twice":      inTurn(lost(del()), put(1), get(0), put(2), get(0)),
		"a refused write took effect":     inTurn(put(1), ends(history.Refused, ifAbsent(put(2))), get(2)),
		"an unsent write took effect":     inTurn(ends(history.Unsent, put(1)), get(1)),
		"two creators won":                inTurn(ifAbsent(put(1)), ifAbsent(put(2))),
		"two swaps won":                   inTurn(put(1), ifHolds(1, put(2)), ifHolds(1, put(3))),
		"refused for no reason":           inTurn(put(1), ends(history.Refused, ifHolds(1, put(2)))),
		"a lost swap broke its condition": inTurn(put(1), put(2), lost(ifHolds(1, put(3))), get(3)),
		"416 within the object":           inTurn(put(1), history.Op{Kind: history.Get, Key: "k", Offset: 99, Outcome: history.TooShort}),
	} {
		anomalies, _ := Check(ops)
		if len(anomalies) != 1 || anomalies[0].GaveUp || anomalies[0].Stuck != &ops[len(ops)-1] {
			t.Errorf("%s: got %d anomalies, want one at the last answer", name, len(anomalies))
		} else if err := anomalies[0].Draw(filepath.Join(t.TempDir(), "picture.html")); err != nil {
			t.Error(err)
		}
	}
}

func TestAWriteCannotLandBeforeItsCall(t *testing.T) {
	if anomalies, _ := Check(inTurn(get(1), lost(put(1)))); len(anomalies) == 0 {
		t.Error("accepted")
	}
}

func TestManyLostWritesDoNotExplodeTheSearch(t *testing.T) {
	ops := []history.Op{put(1), put(2)}
	for n := range uint32(100) {
		ops = append(ops, lost(put(10+n)), lost(del()), get(2))
	}
	if anomalies, _ := Check(inTurn(append(ops, get(1))...)); len(anomalies) != 1 || anomalies[0].GaveUp {
		t.Errorf("got %+v, want one anomaly", anomalies)
	}
}

func TestFailedPutsThatMayExpireDoNotExplodeTheSearch(t *testing.T) {
	var r register
	var s state
	play := func(op history.Op) {
		project(&op, func(_ string, next step, doubtful bool) {
			e := event{step: next, doubtful: doubtful, index: len(r.doubtful)}
			if doubtful {
				r.doubtful = append(r.doubtful, next)
			}
			after := r.apply(s, e)
			if len(after) != 1 {
				t.Fatalf("%d states can follow %v", len(after), op)
			}
			s = after[0].(state)
		})
	}
	for n := range uint32(30) {
		play(lost(expiring(1 + n)))
	}
	for _, op := range []history.Op{expiring(31), get(0), expiring(32), list(0)} {
		play(op)
	}
}

// The textbook model gives a write of unknown fate an endless interval.
func textbookAccepts(ops []history.Op) bool {
	var operations []porcupine.Operation
	for i := range ops {
		project(&ops[i], func(_ string, s step, doubtful bool) {
			operation := porcupine.Operation{Input: s, Output: doubtful, Call: int64(ops[i].Call), Return: int64(ops[i].Answer)}
			if doubtful {
				operation.Return = 1 << 60
			}
			operations = append(operations, operation)
		})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return history.Version{} },
		Step: func(state, input, doubtful any) (bool, any) {
			s := input.(step)
			passes := s.test.passes(state.(history.Version))
			if passes && s.writes {
				state = s.next
			}
			return passes || doubtful.(bool), state
		},
	}, operations)
}

func TestLazyLandingAgreesWithTheTextbookModel(t *testing.T) {
	agreeWithTheTextbook(t, put)
}

func TestExpiriesAgreeWithTheTextbookModel(t *testing.T) {
	agreeWithTheTextbook(t, expiring)
}

func agreeWithTheTextbook(t *testing.T, write func(uint32) history.Op) {
	const histories = 5000
	random, legal := rand.New(rand.NewPCG(1, 1)), 0
	for range histories {
		ops := make([]history.Op, 8)
		for i := range ops {
			some, fresh := 1+random.Uint32N(uint32(i+1)), write(uint32(i+1))
			choices := []history.Op{
				fresh, del(), get(some), get(0), ifAbsent(fresh), ends(history.Refused, ifAbsent(fresh)), ends(history.Refused, ifHolds(some, fresh)),
				lost(fresh), lost(fresh), lost(del()), lost(ifAbsent(fresh)), lost(ifHolds(some, fresh)), lost(ifHolds(some, del())),
			}
			ops[i] = choices[random.IntN(len(choices))]
			ops[i].Call, ops[i].Answer = history.Time(10*i), history.Time(10*i+1+random.IntN(25))
		}
		anomalies, _ := Check(ops)
		if want := textbookAccepts(ops); want != (len(anomalies) == 0) {
			t.Fatalf("the textbook says %v of %+v", want, ops)
		} else if want {
			legal++
		}
	}
	if legal < histories/5 || legal > histories*4/5 {
		t.Errorf("%d of %d histories are legal, which tests one side too little", legal, histories)
	}
}

func TestOnlyARaceExcusesAnAbortedCreation(t *testing.T) {
	made := history.Op{Kind: history.Put, Key: "k", Version: history.Version{Write: 1}, Outcome: history.Done, Call: 0, Answer: 1}
	aborted := made
	aborted.Outcome, aborted.Call, aborted.Answer = history.Raced, 10, 20
	for deletedAt, legal := range map[history.Time]bool{5: false, 15: true, 25: false} {
		deleted := history.Op{Kind: history.Delete, Key: "k", Outcome: history.Done, Call: deletedAt, Answer: deletedAt + 1}
		if anomalies, _ := Check([]history.Op{made, aborted, deleted}); (len(anomalies) == 0) != legal {
			t.Errorf("with a delete at %d: %d anomalies", deletedAt, len(anomalies))
		}
	}
}

func TestChoresAreJudgedToo(t *testing.T) {
	begin, part := onUpload(history.Begin, 1), onUpload(history.CopyPart, 2)
	abort, complete := onUpload(history.Abort, 0), onUpload(history.Complete, 0)
	partOut := copyOut(1)
	partOut.Kind = history.CopyPart
	for name, c := range map[string]struct {
		ops          []history.Op
		legal, wrong history.Op
	}{
		"a batch deletes":                {[]history.Op{put(1), deleteMany(del())}, get(0), get(1)},
		"a batch's refusal spares":       {[]history.Op{put(1), deleteMany(ends(history.Refused, ifHolds(2, del())))}, get(1), get(0)},
		"a batch keeps its conditions":   {[]history.Op{put(1)}, deleteMany(ifHolds(1, del())), deleteMany(ifHolds(2, del()))},
		"a lost batch lands once":        {[]history.Op{lost(deleteMany(del())), put(1), get(0), put(2)}, get(2), get(0)},
		"a part's source is fresh":       {[]history.Op{put(1), put(2)}, ends(history.Refused, partOut), partOut},
		"a part is listed":               {[]history.Op{begin, part}, get(2), get(1)},
		"a refused part is not":          {[]history.Op{begin, ends(history.Absent, part)}, get(1), get(2)},
		"a lost part reopens nothing":    {[]history.Op{begin, lost(part), abort}, get(0), get(2)},
		"an open upload is listed":       {[]history.Op{begin}, listUploads(1), listUploads(0)},
		"a completed one is not":         {[]history.Op{begin, part, complete}, listUploads(0), listUploads(1)},
		"an open upload can be aborted":  {[]history.Op{begin}, abort, ends(history.Absent, abort)},
		"expiry spares the next version": {[]history.Op{expiring(1), put(2)}, get(2), get(0)},
		"what expired stays gone":        {[]history.Op{expiring(1), get(1), get(0)}, get(0), get(1)},
	} {
		if anomalies, _ := Check(inTurn(append(c.ops, c.legal)...)); len(anomalies) > 0 {
			t.Errorf("%s: rejected at %v", name, anomalies[0].Stuck)
		}
		if anomalies, _ := Check(inTurn(append(c.ops, c.wrong)...)); len(anomalies) != 1 {
			t.Errorf("%s: %d anomalies in a history that breaks it", name, len(anomalies))
		}
	}
}
