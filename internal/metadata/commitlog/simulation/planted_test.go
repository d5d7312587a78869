package simulation

import (
	"os/exec"
	"regexp"
	"testing"

	"mayfly/internal/base/overlay"
	"mayfly/internal/metadata/commitlog/simulation/replay"
)

// Each bug is an edit to a copy of one source file, which only the compiler's overlay ever sees.
type plantedBug struct{ name, file, right, wrong string }

var plantedBugs = []plantedBug{
	{"apply before the bucket has the entry", "../appender.go",
		"f.err = history.CreateEntry(ctx, a.bucket, f.entry.Number, data, &a.latencies, notReplaced)", "go history.CreateEntry(ctx, a.bucket, f.entry.Number, data, &a.latencies, notReplaced)"},
	{"acknowledge on winning a number", "../appender.go",
		"settle(f.requests, applied.Results)",
		"settle(f.requests, func() map[catalog.CommandID]catalog.Result { for _, r := range f.requests { if _, ok := applied.Results[r.ID]; !ok { applied.Results[r.ID] = catalog.Result{Copied: &catalog.Copied{}} } }; return applied.Results }())"},
	{"take another's entry for one's own", "../history/entries.go",
		"bytes.Equal(found, data)", "bytes.Equal(found, found)"},
	{"take a try that failed for one that won", "../history/entries.go",
		"return creation{holdsData: true}, err", "return creation{holdsData: true}, nil"},
	{"send a commit again under a new id", "../deliver.go",
		"if !sleep.For(ctx, pause) {", "offer.Commands = append([]catalog.Command(nil), offer.Commands...); for i := range offer.Commands { offer.Commands[i].ID.Nonce[9]++; offer.Commands[i].First = offer.Commands[i].ID }; if !sleep.For(ctx, pause) {"},
	{"apply an entry that has no copy", "../history/entries.go",
		"case !p.Copy.exists:", "case !p.Copy.exists && p.Number > 0: return nil; case false:"},
	{"refuse a write of unknown fate", "../log.go",
		`confirmed: %w", object.ErrUnavailable`, `confirmed: %w", object.ErrPreconditionFailed`},
	// The check for lost entries would stop this bug too, so that is left out as well.
	{"replay without looking at the checkpoint again", "../../recovery/rebuild/recover.go",
		"covered || err != nil {", "func() bool { loss = nil; return covered && false }() || err != nil {"},
	{"truncate one entry too many", "../upkeep/truncate.go",
		"history.Numbered(history.LogPrefix, at.Number+1)", "history.Numbered(history.LogPrefix, at.Number+2)"},
	{"judge a repeated command again", "../../catalog/judge.go",
		"earlier != nil {", "earlier != nil && false {"},
	{"apply without compare-and-swap", "../../catalog/apply.go",
		"If: done.Head.guard()", `If: Pair{Key: "absent"}`},
	{"judge without the entries that are on their way", "../../catalog/view.go",
		"i >= 0 && !changed;", "i >= 0 && false;"},
	{"judge on a catalog that is being rebuilt", "../../catalog/view.go",
		"return ErrConflict", "return nil"},
	{"apply the outcomes of a void entry", "../../catalog/apply.go",
		"if e.Previous == head.Hash {", "if true {"},
	{"read a half-built catalog", "../../catalog/read.go",
		"err == nil && !head.Ready", "err == nil && head.Epoch == 0"},
	{"release bytes that a copy shares", "../../catalog/ops_object.go",
		"s.keep(v.Content)", "s.share(v.Content, 0)"},
}

var plantedIntentBugs = []plantedBug{
	{"release the old version with the resolution", "../../catalog/verdicts.go",
		"	in.due = time.Now().Add(settleWithin)",
		`in.due = time.Now().Add(settleWithin)
		s := newState(context.Background(), j.view)
		s.drop(in.dropped)
		in.dropped, in.writes = nil, append(in.writes, sorted(s.writes)...)`},
	{"publish a verdict without changing the head", "../../catalog/verdicts.go", "next.Verdicts++", ""},
	{"cancel an intent before raft has it as void", "../appender.go", "f.voids = a.judge.Voids()", ""},
	{"resolve a new key without a note", "../intents.go", "if r.verdict.NeedsNote {", "if false {"},
	{"note only the newest claims", "../intents.go", "append(c.open, more...)", "more"},
	{"cancel without a plug", "../../recovery/rebuild/intents.go", "plug: true}", "plug: false}"},
	{"serve before the verdicts", "../../recovery/rebuild/recover.go", "if ended && !r.trial {", "if false {"},
	{"let a write give way to an intent", "../../catalog/intents.go",
		"recent{began: h.Fence.Began}", "recent{began: h.Fence.Began, replaced: h.Fence.Began}"},
	{"settle only one's own resolutions", "../../catalog/verdicts.go",
		"return j, j.inherit(ctx)", "err := j.inherit(ctx); for _, in := range j.intents.all { in.State = Open }; return j, err"},
	{"leave no receipt of a verdict", "../../recovery/rebuild/intents.go",
		"in.State = catalog.Resolved", "in.State, in.First = catalog.Resolved, catalog.CommandID{}"},
	{"keep an intent whose source has changed", "../../catalog/intents.go", "range t.readers[key] {", `range t.readers[key+"?"] {`},
}

// A judge's name and raft's verdicts each keep a late entry from cancelling a resolved intent. So these are planted in
// judges that all have the same name.
var plantedLateBugs = []plantedBug{
	{"stage a write that raft has as void", "../../catalog/intents.go", "if s.intents.isVoid(h.ID) {", "if false {"},
	{"forget a void verdict before its entry is applied", "../../catalog/verdicts.go", "v.entry <= applied", "v.entry <= applied+2"},
}

func withoutNames() overlay.Edit {
	return overlay.Replace("../../catalog/judge.go", "s.put(judgeKeys+j.name, nil)", "s.put(judgeKeys, nil)")
}

var plantedRepeatBugs = []plantedBug{
	{"repeat a write that has taken effect", "../../../store/repeat.go", "w.earlier = &result", ""},
}

var plantedUploadBugs = []plantedBug{
	{"acknowledge an intent without resolving it", "../../../store/commit.go",
		"return staged.Resolve(ctx, confirmSegments)", "return true, nil"},
	{"stage a part with a bad checksum", "../../../store/body.go",
		"r.Digest, bad = body.Finish()", "r.Digest, _ = body.Finish()"},
	{"commit a part again after a resolution of unknown fate", "../../catalog/intents.go",
		"s.conclude(in.First, in.result)", ""},
	{"settle a part that is not in the bucket", "../../recovery/rebuild/finder.go",
		"return !lacking, err", "return !lacking || true, err"},
	{"keep an intent that another command meets", "../../catalog/judge.go",
		"s.cancelIntentsMetBy(h.scope)", ""},
	{"stage a write over another's intent", "../../catalog/intents.go",
		"s.intents.metBy(h.scope) != nil || s.mayBeLate(h)", "false"},
	{"resolve a part that was swept", "../../catalog/ops_garbage.go",
		"sc.changes = append(sc.changes, tombstoneKey(a.Content, a.Attempt))", "_ = a"},
	{"sweep a part", "../../catalog/sift.go",
		"return visit(keeper{BlobsKeptBy(p), p.Number == object.LoanNumber})", "return nil"},
}

var plantedCheckpointBugs = []plantedBug{
	{"publish a checkpoint whose base has been replaced", "../upkeep/truncate.go",
		"overtaken && base.Exists() {", "overtaken && false {"},
	{"delete a table that a newer draft names", "../checkpoint/collect.go",
		"append(folders, m.Folder)", "append(folders[:0], m.Folder)"},
}

var plantedWitnessBugs = []plantedBug{
	{"ask no member for the entry", "../confirm.go",
		"return l.cfg.Witnesses.ConfirmCommands(ctx, sought, l.witnessed.Load())", "return nil"},
	{"take the leader's word for the segments", "../../witness/panel.go",
		"case alone, q.AtS3:", "case alone, q.AtS3, len(q.Commands) == 0:"},
	{"take one follower's word for the entry", "../../witness/panel.go",
		"needsLeader := len(q.Commands) == 0", "needsLeader := len(q.Commands) == 0; if !needsLeader { a, err := p.Followers[1](ctx, q.encoded); return Answer(a), err }"},
	{"never ask the other follower", "../../witness/panel.go", "spare.Reset(wait)", "_ = wait"},
}

func TestPlantedWitnessBugsAreCaught(t *testing.T) {
	expectCaught(t, plantedWitnessBugs, "^(TestAGatewayAndOneMemberThatAreLedToACopyAcknowledgeNothing|TestOneFollowersFaultStallsNoWitnessedWrite)$")
}

func TestPlantedCheckpointBugsAreCaught(t *testing.T) {
	expectCaught(t, plantedCheckpointBugs, "^TestRivalCheckpointsKeepEachOthersTables$")
}

func TestPlantedBugsAreCaught(t *testing.T) {
	expectCaught(t, plantedBugs, "^(TestALeaderDiesWithAnEntryBeyondAGap|TestSeeds|TestACheckpointOvertakesARebuild)$")
}

func TestPlantedUploadBugsAreCaught(t *testing.T) {
	expectCaught(t, plantedUploadBugs, "^(TestUploadSeeds|TestARebuildMeetsAPartWithoutItsBytes)$")
}

func TestPlantedIntentBugsAreCaught(t *testing.T) {
	expectCaught(t, plantedIntentBugs, "^TestIntent")
	expectCaught(t, plantedRepeatBugs, "^TestRepeatedSeeds$")
}

func TestPlantedLateBugsAreCaught(t *testing.T) {
	for _, test := range []string{"TestLateSeeds", "TestALateEntryOfADeadLeaderCancelsNothing", "TestAnEntryBehindARefusedOneCancelsNothing"} {
		expectCaught(t, plantedLateBugs, "^"+test+"$", withoutNames())
	}
}

func TestRaftsVerdictsSufficeWithoutTheJudgesNames(t *testing.T) {
	if out, err := runWith(t, "Late(Seeds|Entry)|BehindARefusedOne|^TestIntent", withoutNames()); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// expectCaught builds the simulation with each bug in turn, and expects one of tests to report a violation.
func expectCaught(t *testing.T, bugs []plantedBug, tests string, besides ...overlay.Edit) {
	violation := regexp.MustCompile(`violation .*`)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			out, _ := runWith(t, tests, append([]overlay.Edit{overlay.Replace(bug.file, bug.right, bug.wrong)}, besides...)...)
			if !violation.Match(out) {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s", violation.Find(out))
		})
	}
}

// runWith runs some tests of the simulation in a build that has some edits.
func runWith(t *testing.T, tests string, edits ...overlay.Edit) ([]byte, error) {
	if !thorough {
		t.Skip("builds the simulation anew for each bug, so it runs without the race detector only")
	}
	runtime, err := overlay.Runtime()
	if err != nil {
		t.Fatal(err)
	}
	planted, err := overlay.Write(t.TempDir(), append(replay.Edits(runtime, "replay"), edits...))
	if err != nil {
		t.Fatal(err)
	}
	return exec.Command("go", "test", "-overlay", planted, "-vet", "off", "-ldflags", "-s -w", "-run", tests, "-failfast", ".").CombinedOutput()
}
