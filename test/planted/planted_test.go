package planted

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/base/overlay"
	"mayfly/lab/check/validate"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

const root = "../.."

var catching = flag.Bool("catch", false, "see each bug caught, and not only that it still fits the source")

var missedAudit = regexp.MustCompile(`VIOLATED .*\n.*\n *` + validate.NoAudit)

func TestMain(m *testing.M) { labtest.RunSideBySide(m, 2) }

// bug replaces one text in one file.
type bug struct{ file, right, wrong string }

func resumingEarly() bug {
	return bug{"internal/agent/block.go", `b.logger.Debug("resuming a read",`, `b.next--; b.end--; b.logger.Debug("resuming a read",`}
}

func goingOnInANewVersion() bug {
	return bug{"internal/linked/origin.go",
		"func (b *Bucket) readRange(ctx context.Context, o origin, r Request, first, length int64) (*http.Response, error) {",
		`func (b *Bucket) readRange(ctx context.Context, o origin, r Request, first, length int64) (*http.Response, error) {
				if now, err := b.Ask(ctx, Request{Method: http.MethodHead, Key: o.Key}); err == nil {
					now.Body.Close()
					o.marks = marksOf(now.Header, o.Size)
				}`}
}

func skippingTheChecksum() bug {
	return bug{"internal/stripe/key.go",
		"t.ending(column, row, cell[:t.cell])) {", "t.ending(column, row, cell[:t.cell])) && false {"}
}

func leavingARenamesSource() bug {
	return bug{"internal/metadata/catalog/ops_rename.go",
		"s.replace(o.Bucket.Name, o.From, source, nil)", ""}
}

func completingBeforeEarlyParts() bug {
	return bug{"internal/agent/early.go",
		"err = a.uploader.Settle(r.Context(), id)", ""}
}

func spillingAWrongVersion() bug {
	return bug{"internal/s3api/spill.go",
		"func (c agentCall) spillStripe(", `var firstSpilled, firstLock = map[string]stripe.Blob{}, make(chan bool, 1)
			func (c agentCall) spillStripe(t ticket.Ticket, wanted store.Excerpt, at int64) (protocol.Spill, error) {
				firstLock <- true
				if firstSpilled[t.Origin.Key].Size != wanted.Blobs[0].Size { firstSpilled[t.Origin.Key] = wanted.Blobs[0] }
				wanted.Blobs = []stripe.Blob{firstSpilled[t.Origin.Key]}
				<-firstLock
				return c.spillRightStripe(t, wanted, at)
			}
			func (c agentCall) spillRightStripe(`}
}

func freeingWhatAnAppendKeeps() bug {
	return bug{"internal/metadata/catalog/ops_upload.go", "without(loan.Loan, v.Blobs)", "without(loan.Loan, v.Blobs[1:])"}
}

func cachingByPath() bug {
	return bug{"internal/agent/cached.go", "name := diskcache.Name{Content: place.Content, Object: place.Object}\n\tobject :=",
		"name := diskcache.Name{Content: maphash.String(d.lastFound.seed, d.path), Object: `00000000000000000000000000000000`}\n\tobject :="}
}

func TestTheCheckerCatches(t *testing.T) {
	const (
		linkedRun   = "--only=instances-kill --duration=50s --linked --clients=16 --rate=100 --up=--agents=1"
		rivalsRun   = "--rivals --clients=16 --rate=100"
		lateRun     = "--only=instances-kill --duration=25s --late --clients=16 --rate=100 --up=--agents=1"
		expiringRun = "--only=instances-kill --duration=35s --expiring-keys --clients=16 --rate=100"
	)
	all := []checkedBug{
		{"acknowledging before the bucket has the data", bug{"internal/store/tier.go",
			"// Intent is what is known", `import "io"
			func (m MemoryTier) Write(ctx context.Context, blob stripe.Blob, by writing.Options, body io.Reader) error {
				kept := make([]byte, blob.Size)
				if _, err := io.ReadFull(body, kept); err != nil { return err }
				later, sender := io.Pipe()
				go func() { sender.Write(kept); sender.Close() }()
				go func() { m.Writer.Write(context.WithoutCancel(ctx), blob, by, later); later.Close() }()
				return nil
			}
			// Intent is what is known`},
			"--only=instances-duplicate", validate.RuleDurable},
		{"skipping the checksum", skippingTheChecksum(),
			"--only=instances-corrupt", validate.RuleRightBytes},
		{"a stale catalog read, from a cache of 50 ms", bug{"internal/metadata/catalog/remotekv/remotekv.go",
			"func (kv *KV) Get(", `type pastRead struct { values [][]byte; revision int64; at time.Time }
			var pastReads, pastLock = map[string]pastRead{}, make(chan bool, 1)
			func (kv *KV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
				name := fmt.Sprint(keys)
				pastLock <- true; past := pastReads[name]; <-pastLock
				if len(keys) > 1 && time.Since(past.at) < 50*time.Millisecond {
					return past.values, past.revision, nil
				}
				values, revision, err := kv.getAfresh(ctx, keys...)
				if err == nil { pastLock <- true; pastReads[name] = pastRead{values, revision, time.Now()}; <-pastLock }
				return values, revision, err
			}
			func (kv *KV) getAfresh(`},
			"--only=chased-writes --clients=16 --rate=100", validate.RuleLinearizable},
		{"a stale catalog read, from one member's own copy", bug{"internal/metadata/catalog/replica/replica.go",
			"&pb.RangeRequest{Key: []byte(headKey)}", "&pb.RangeRequest{Key: []byte(headKey), Serializable: true}"},
			"--only=alone", validate.RuleNoMajority},
		{"collecting a segment under a running read", bug{"internal/metadata/gc/absent.go",
			"return count.used[b.Content] ||", "return len(count.used) < 0 ||"},
			"--only=instances-kill --duration=70s --time-scale=120 --clients=16 --rate=100", validate.RuleReadsSucceed},
		{"collecting a segment that a copy shares", bug{"internal/metadata/catalog/ops_object.go",
			"s.keep(v.Content)", "s.share(v.Content, 0)"},
			"--only=renames --duration=20s --clients=16 --rate=100", validate.RuleDurable},
		{"a rename that leaves its source", leavingARenamesSource(),
			"--only=renames --duration=20s --clients=16 --rate=100", validate.RuleLinearizable},
		{"a loan that does not keep its source's bytes", bug{"internal/metadata/catalog/ops_loan.go",
			"s.keep(source.Content)", ""},
			"--only=renames --duration=20s --clients=16 --rate=100", validate.RuleDurable},
		{"an append that frees the bytes which it keeps", freeingWhatAnAppendKeeps(),
			"--only=renames --duration=20s --clients=16 --rate=100", validate.RuleDurable},
		{"a disk cache that takes one version for another", cachingByPath(),
			"--only=instances-kill --duration=20s --clients=16 --rate=100 --up=--agents=3 --up=--agent-cache=200MB --relays", validate.RuleRightBytes},
		{"a host's bytes that are not checked", skippingTheChecksum(),
			"--only=instances-corrupt --clients=16 --rate=100 --up=--hosts=14", validate.RuleRightBytes},
		{"a new leader that is slow to append", bug{"internal/metadata/member/appender.go",
			"case <-elected:", "case <-elected: time.Sleep(3 * time.Second)"},
			rivalsRun, validate.RuleStall},
		{"a leader that keeps the leadership without the bucket", bug{"internal/metadata/member/handover/handover.go",
			"if onlySlow {", "if onlySlow || true {"},
			rivalsRun, validate.RuleStall},
		{"a bucket's tags that are acknowledged and not set", bug{"internal/metadata/catalog/ops_bucket.go",
			"change(&b.Tags, o.Settings.Tags)", ""},
			"--only=instances-kill --settings --duration=40s", validate.RuleLinearizable},
		{"a batch of deletes that ignores its conditions", bug{"internal/store/write.go",
			"Key: d.Key, If: d.If}", "Key: d.Key}"},
			"--only=instances-kill --chores --duration=20s", validate.RuleLinearizable},
		{"a part copied from the start of its source", bug{"internal/s3api/copysource.go",
			"reading.Open(ctx, wanted.offset,", "reading.Open(ctx, 0,"},
			"--only=instances-kill --chores --duration=20s", validate.RuleRightBytes},
		{"a completed upload that stays open", bug{"internal/metadata/catalog/ops_upload.go",
			"s.closeUpload(o.Bucket.Name, v.Key, o.ID, content, parts)", ""},
			"--only=instances-kill --chores --duration=20s", validate.RuleLinearizable},
		{"a rebuild that cancels acknowledged intents", bug{"internal/metadata/recovery/rebuild/intents.go",
			"in.State = catalog.Resolved", ""},
			"--only=wipe-behind-a-write --clients=16 --rate=100", validate.RuleLinearizable},
		{"an intent that is resolved although a segment was refused", bug{"internal/store/body.go",
			"		if err == nil && body.CheckStored != nil {", "		if watched.left == 0 && body.CheckStored != nil {"},
			"--only=denied-segments --transfers --clients=16 --rate=100", validate.RuleDurable},
		// The probe keeps its checksum, or no gateway would start.
		{"a segment that is sent without a checksum", bug{"internal/backing/s3.go",
			`required, true, checksum, body)`, `required, true, "", body)`},
			"--only=garbled-bodies --transfers --clients=16 --rate=100", validate.RuleDurable},
		{"a late write whose attempt's number is ignored", bug{"internal/s3api/origin.go",
			`id != "" {`, `id != "" && false {`},
			lateRun, validate.RuleNotUndone},
		{"a client's TCP that is not waited for", bug{"internal/s3api/waiting.go",
			"return network.AwaitAcknowledgement(c.conn.Socket(), c.stallLimit/3)", "return nil"},
			"--only=clients-unheard --quitters=100 --clients=16 --rate=100", validate.RuleNotUndone},
		{"a late write whose date is ignored", bug{"internal/s3api/origin.go",
			"if signed <= 0 {", "if signed <= 0 || true {"},
			lateRun, validate.RuleNotUndone},
		{"an expiry by the gateway's clock alone", bug{"internal/metadata/gc/lifecycle.go",
			"now: c.cfg.Clock.Earlier()", "now: time.Now()"},
			"--only=skew-by-days --clients=16 --rate=100", validate.RuleLinearizable},
		{"a date from the writer's clock alone", bug{"internal/store/commit.go",
			"c.dated = c.store.now()", "c.dated = time.Now()"},
			"--clocks", validate.RuleBucketsClock},
		{"a 304 for another version of the same second", bug{"internal/object/date.go",
			"return !v.Rival.IsZero() &&", "return false &&"},
			"--clocks", validate.RuleLinearizable},
		// It also claims to have reached every entry, or gateways that have seen the lost one would refuse it.
		{"a rebuild that takes a lost entry for the end of the log", bug{"internal/metadata/recovery/rebuild/recover.go",
			"if loss != nil {", `if loss != nil && ended {
				applied, err := r.catalog.Apply(ctx, head, entries)
				if err != nil { return err }
				ready := applied.Head
				ready.Ready, ready.Opening.Number = true, math.MaxUint64
				return r.catalog.Move(ctx, applied.Head, ready)
			}
			if loss != nil {`},
			"--slips", validate.RuleLinearizable},
		// Without the hang-up to cancel it, the write always wins the race that it used to win now and then.
		{"committing a write that its client has given up", bug{"internal/s3api/origin.go",
			"func (c *call) newWrite(", `type patient struct{}
			func (patient) Allowed() error { return nil }
			func (patient) Waiting(catalog.CommandID) error { return nil }
			func (c *call) newWrite(store.Client) *store.Write {
				c.ctx = new(http.Request).Context() // which no hang-up ends
				return c.store.NewWrite(patient{}, catalog.Origin{}, c.start)
			}
			func (c *call) unused(`},
			"--only=gateway-pause --retries --clients=16 --rate=100 --up=--agents=1", validate.RuleNotUndone},
		{"dropping a write for one that was given up before it", bug{"internal/metadata/catalog/fence.go",
			"others.replaced <= c.Fence.Began {", "others.replaced < c.Fence.Began {"},
			"--only=second-thoughts --clients=16 --rate=100", validate.RuleNotUndone},
		{"a block that resumes a byte early", resumingEarly(),
			"--only=crash-loop --stream --clients=16 --rate=100 --up=--agents=2 --up=--gateway-flag=--network-gbit=2", validate.RuleRightBytes},
		{"an expiry that deletes a later version", bug{"internal/metadata/gc/lifecycle.go",
			"If: object.Condition{Stamp: v.Stamp}, ", ""},
			"--only=outrun-expiry --clients=16 --rate=100", validate.RuleLinearizable},
		{"a stale linked read, from a lookup that is kept for 200 ms", bug{"internal/linked/object.go",
			"func (b *Bucket) Lookup(", `var pastLookups, pastLock = map[string]*Object{}, make(chan bool, 1)
			func (b *Bucket) Lookup(ctx context.Context, key string) (*Object, error) {
				pastLock <- true; past := pastLookups[key]; <-pastLock
				if past != nil { return past, nil }
				found, err := b.lookupAfresh(ctx, key)
				pastLock <- true; pastLookups[key] = found; <-pastLock
				expiry, cancel := context.WithTimeout(context.Background(), 200e6)
				context.AfterFunc(expiry, func() { cancel(); pastLock <- true; delete(pastLookups, key); <-pastLock })
				return found, err
			}
			func (b *Bucket) lookupAfresh(`},
			linkedRun, validate.RuleLinearizable},
		{"a linked read that goes on in a new version of the same size", goingOnInANewVersion(),
			"--only=replaced-in-mid-stream --linked --clients=16 --rate=100 --up=--agents=1", validate.RuleRightBytes},
		{"memory that takes all versions of a linked key for one", bug{"internal/linked/origin.go",
			"sha256.Sum256([]byte(encodedOrigin))", `func() [32]byte {
				var o origin
				json.Unmarshal([]byte(encodedOrigin), &o)
				return sha256.Sum256(fmt.Append(nil, o.Key, o.Size))
			}()`},
			linkedRun, validate.RuleRightBytes},
		{"a linked write that was given up, and is sent all the same", bug{"internal/linked/order.go",
			"c := b.newChangeOf(r, body, client, new(limit))", `detach()
			ctx = sending
			client = Client{Since: client.Since, BeforePart: client.BeforePart, Waiting: func() error { return nil }, Record: func([]string) error { return nil }, Admit: func() error { return nil }, Check: func() error { return nil }, Abandoned: func() bool { return false }}
			if r.replaces() && r.Header.Get("If-None-Match") == "" { r.Header.Set("If-None-Match", " ") } // pin takes it for a condition, and the bucket for none
			c := b.newChangeOf(r, body, client, new(limit))`},
			"--only=gateway-pause --retries --linked --clients=16 --rate=100 --up=--agents=1", validate.RuleNotUndone},
		{"a relay that takes one version for another", bug{"internal/s3api/relays.go",
			"ID: store.IDOf(e.Blobs),", "ID: store.IDOf(e.Blobs)[:0],"},
			"--only=instances-kill --duration=20s --relays --clients=16 --rate=100 --up=--agents=5", validate.RuleRightBytes},
		{"a Complete that does not wait for early parts", completingBeforeEarlyParts(),
			"--only=instances-kill --early-parts --clients=16 --rate=100 --up=--agents=2", validate.RuleWritesSucceed},
		{"an early part that dies with its gateway", bug{"internal/agent/early.go",
			"	u.early = sending\n	a.deliver(u)", "	u.early = sending; u.tries = mostTries - 1; a.deliver(u); if u.outcome != nil { return u.judgeOutcome() }"},
			"--only=crash-loop --early-parts --clients=16 --rate=100 --up=--agents=3 --up=--gateways=2", validate.RuleWritesSucceed},
		{"a spilled read of a wrong version", spillingAWrongVersion(),
			"--only=instances-kill --duration=20s --spills --small --clients=16 --rate=100 --up=--agents=2", validate.RuleRightBytes},
		{"a scope that is ignored", bug{"internal/s3api/handler.go",
			"if !c.caller.InScope(c.asked(r)) {", "if !c.caller.InScope(c.asked(r)) && false {"},
			expiringRun, validate.RuleKeysRefused},
		{"an expiry that is ignored", bug{"internal/s3api/access/access.go",
			"if !now.Before(s.EndUnder(int64(from.Role.MaxSeconds))) {", "if false {"},
			expiringRun, validate.RuleKeysRefused},
		{"a revoked key that goes on working", bug{"internal/s3api/users/file.go",
			"f.Revocations.follow(keys, time.Now())\n\tf.keyring.Store(keys)\n\tf.logger",
			"for id, g := range f.keyring.Load().grantors { keys.grantors[id] = g }; f.Revocations.follow(keys, time.Now()); f.keyring.Store(keys)\n\tf.logger"},
			expiringRun, validate.RuleKeysRefused},
		{"an expiring key that only its own gateway knows", bug{"internal/s3api/session/session.go",
			`func (s Sealer) key() seal.Key { return seal.Key{Secret: s.Secret,`, `var own = rand.Text()
			func (s Sealer) key() seal.Key { return seal.Key{Secret: own,`},
			expiringRun, validate.RuleKeysAccepted},
	}
	// A neighbour's load could cause a stall or fail a request, and that would pass for the bug.
	// So the few bugs that show in that way have a turn of their own, a light load, and a sound store beside them.
	timed := []validate.Rule{validate.RuleStall, validate.RuleReadsSucceed, validate.RuleWritesSucceed}
	for _, turn := range []string{"safety", "service"} {
		t.Run(turn, func(t *testing.T) {
			for _, c := range all {
				if slices.Contains(timed, c.rule) == (turn == "service") {
					t.Run(c.name, c.check)
				}
			}
			if turn == "service" && *catching {
				t.Run("no bug", func(t *testing.T) {
					t.Parallel()
					if output, err := runChecker(t, "", rivalsRun); err != nil {
						t.Fatalf("the catches of this turn show nothing, since a run without a bug fails too: %v\n%s", err, output)
					}
				})
			}
		})
	}
}

// checkedBug is a bug that `mayfly check` must catch by a rule, given the flags.
type checkedBug struct {
	name  string
	bug   bug
	flags string
	rule  validate.Rule
}

func (c checkedBug) check(t *testing.T) {
	t.Parallel()
	plant(t, []bug{c.bug}, func(planted string) {
		output, err := runChecker(t, planted, c.flags)
		// A run that broke off has missed its audit, whatever the reason. That shows no lost data.
		output = missedAudit.ReplaceAll(output, []byte(validate.NoAudit))
		expect(t, `VIOLATED \d+ times: `+regexp.QuoteMeta(string(c.rule))+`\n.*\n.*`, output, err)
	})
}

// buildAll builds the programs with the overlay, if there is one, and returns the path of mayfly.
func buildAll(t *testing.T, planted string) string {
	bin := t.TempDir()
	build(t, planted, "-ldflags=-w", "-o", bin, "./cmd/...", "./lab/cmd/...")
	return filepath.Join(bin, "mayfly")
}

func runChecker(t *testing.T, planted, flags string) ([]byte, error) {
	return run(buildAll(t, planted), append([]string{"check", "--seed=1", "--out", t.TempDir()}, strings.Fields(flags)...)...)
}

// The recorder is written in Python, and shares no code with the store. Its scripts take a new folder, a seed, and then these arguments.
func TestTheRecorderCatches(t *testing.T) {
	const calm = "30 --only ^instances$ --clients 14"
	for _, c := range []struct {
		name                      string
		bug                       bug
		script, arguments, broken string
	}{
		{"a rename that leaves its source", leavingARenamesSource(), "record.py", calm, "P3 linearizability"},
		{"a Complete that does not wait for early parts", completingBeforeEarlyParts(), "record.py", calm + " -- --early-parts", "P1[23] "},
		{"a host's bytes that are not checked", skippingTheChecksum(), "record.py", "40 --only ^corruption$ --clients 14 -- --hosts 14 --gateway-cache 0", "P4 bytes"},
		{"a disk cache that takes one version for another", cachingByPath(), "relays.py", "cached", "P3, P4"},
		{"a spilled read of a wrong version", spillingAWrongVersion(), "relays.py", "spilled", "P3, P4"},
		{"an append that frees the bytes which it keeps", freeingWhatAnAppendKeeps(), "files.py", "mounts", "P230, P231"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			plant(t, []bug{c.bug}, func(planted string) {
				mayfly, out := "MAYFLY="+buildAll(t, planted), filepath.Join(t.TempDir(), "run")
				output, err := run("env", append([]string{mayfly, "test/recorder/" + c.script, out, "1"}, strings.Fields(c.arguments)...)...)
				if c.script == "record.py" && err == nil {
					output, err = run("test/recorder/judge.py", out)
				}
				expect(t, "BROKEN "+c.broken+".*", output, err)
			})
		})
	}
}

// A superseded copy's bytes are right, so no client can tell: these take a test from inside.
func TestTheLinkTestsCatch(t *testing.T) {
	for name, b := range map[string]bug{
		"taking a chunk from a superseded generation": {"internal/fleet/link/socket.go",
			"if h.Generation.Compare(r.generation) < 0 {", "if false {"},
		"going back to a superseded copy": {"internal/fleet/link/hub.go",
			"case r.instance().Generation.Compare(inst.Generation) > 0:", "case false:"},
	} {
		t.Run(name, func(t *testing.T) {
			failsTests(t, "./internal/fleet/link", "Superseded", "", b)
		})
	}
}

// These need a pause within the millisecond after a client was seen waiting, which no fault can aim at.
func TestTheStoreTestsCatch(t *testing.T) {
	for name, b := range map[string]bug{
		"applying a write that was overtaken": {"internal/metadata/catalog/fence.go",
			"others.began >= c.Fence.Wanted &&", "others.began > c.Fence.Wanted &&"},
		"dropping a write for one that was given up before it": {"internal/metadata/catalog/fence.go",
			"others.replaced <= c.Fence.Began {", "others.replaced < c.Fence.Began {"},
		"renewing a fence without asking the client": {"internal/store/commit.go",
			"c.checkWanted(); err != nil {", "c.checkWanted(); err != nil && !c.sent {"},
	} {
		t.Run(name, func(t *testing.T) {
			failsTests(t, "./internal/store", "AnAbandoned", "", b)
		})
	}
}

// These take out the fixes of three losses that the checker missed. Each needs requests in an order that only a script gives.
func TestTheScriptsCatch(t *testing.T) {
	for _, c := range []struct {
		name, folder, test, complaint string
		edits                         []bug
	}{
		{"an entry without its judge's name or a verdict in raft", "./internal/metadata/commitlog/simulation", "TestLateSeeds", "violation",
			[]bug{
				{"internal/metadata/catalog/judge.go", "s.put(judgeKeys+j.name, nil)", "s.put(judgeKeys, nil)"},
				{"internal/metadata/catalog/intents.go", "if s.intents.isVoid(h.ID) {", "if false {"},
			}},
		{"a backup that decides open intents by itself", "./internal/backup", "TestABackupHasNoWriteThatTheLogGoesOnToCancel", "the backup has",
			[]bug{{"internal/metadata/recovery/rebuild/undecided.go", "	mark := v.lastEntry\n", `if head, err := v.Head(ctx); err == nil {
					return FindFates(ctx, v.Catalog, head, v.bucket)
				}
				mark := v.lastEntry
				`}}},
		{"a copy onto itself that takes a staged write for an earlier one", "./internal/store", "TestACopyOntoItselfDoesNotUndoAWriteThatWasStagedWhenItsUploadBegan", "",
			[]bug{
				{"internal/metadata/catalog/ops_upload.go", ", versionKey(name, o.Upload.Key)}", "}"},
				{"internal/metadata/catalog/ops_upload.go", "object.StampOf(load(s, versionKey(o.Bucket.Name, o.Upload.Key), summariseVersion))", "s.head.Stamp"},
				{"internal/object/upload.go", "RequiredStamp(source uint64) uint64 {", "RequiredStamp(source uint64) uint64 { if source <= u.Stamp { return source };"},
			}},
	} {
		t.Run(c.name, func(t *testing.T) {
			failsTests(t, c.folder, "^"+c.test+"$", ` *\w+\.go:.*`+c.complaint, c.edits...)
		})
	}
}

func TestTheLinkedTestsCatch(t *testing.T) {
	failsTests(t, "./internal/s3api", "AReadFinishAfterAnOverwrite", "", goingOnInANewVersion())
}

// These tests aim at the middle of a block, and at the step from blocks to one piece.
func TestTheAgentTestsCatch(t *testing.T) {
	for _, c := range []struct {
		name  string
		bug   bug
		tests string
	}{
		{"a block that resumes a byte early", resumingEarly(),
			"GoesOnInTheMiddleOfABlock"},
		{"a step to one piece that goes back to the start of a frame", bug{"internal/agent/download.go",
			"d.sent, d.length)", "d.sent-d.sent%largeBuffer, d.length-d.sent%largeBuffer)"},
			"AStalledClient"},
		{"a forged block that is passed on", bug{"internal/relay/stream.go",
			"if !bytes.Equal(sum[:], hash) {", "if false && !bytes.Equal(sum[:], hash) {"},
			"AnotherAgentThatFails/lies"},
		{"a table that takes one version for another", bug{"internal/s3api/offer.go",
			"Object: reading.ID(),", `Object: "any",`},
			"TheTableLendsNoRights|WhatWasReadAhead"},
		{"reading ahead from the wrong place", bug{"internal/agent/ahead.go",
			"	return opened, nil", "	opened.place.Offset++; return opened, nil"},
			"LaterRangesAreFetchedEarly"},
		{"a relay between two users", bug{"internal/s3api/relays.go",
			"Account: c.caller.User.Name,", ""},
			"OnlyOneUsersAgents"},
		{"a stalled client that keeps its blocks", bug{"internal/agent/download.go",
			"if d.reader != nil && (", "if false && ("},
			"AStalledClient"},
		{"a slow gateway that is taken for a slow client", bug{"internal/agent/download.go",
			"defer func() { progress = time.Now() }()", "d.waited += time.Since(d.began); defer func() { progress = time.Now() }()"},
			"ASlowGateway"},
	} {
		t.Run(c.name, func(t *testing.T) {
			failsTests(t, "./internal/agent", c.tests, "", c.bug)
		})
	}
}

func expect(t *testing.T, pattern string, output []byte, err error) {
	t.Helper()
	caught := regexp.MustCompile(pattern).FindAll(output, -1)
	if err == nil || caught == nil {
		t.Fatalf("not caught:\n%s", output)
	}
	t.Logf("%s", bytes.Join(caught, []byte("\n")))
}

func run(program string, args ...string) ([]byte, error) {
	command := exec.Command(program, args...)
	command.Dir = root
	// Without that variable, the checker starts the programs beside it, which have the bug.
	command.Env = append(os.Environ(), "CGO_ENABLED=0", harness.BinVariable+"=")
	return command.CombinedOutput()
}

// plant gives catch the path of an overlay that has the bugs. Without -catch, it only sees that they fit the source and compile.
func plant(t *testing.T, all []bug, catch func(planted string)) {
	t.Helper()
	var edits []overlay.Edit
	var folders []string
	for _, b := range all {
		path, err := filepath.Abs(filepath.Join(root, b.file))
		if err != nil {
			t.Fatal(err)
		}
		edits = append(edits, overlay.Replace(path, b.right, b.wrong))
		folders = append(folders, filepath.Dir(path))
	}
	planted, err := overlay.Write(t.TempDir(), edits)
	if err != nil {
		t.Fatalf("%v; if the code has moved, move the bug with it", err)
	}
	if *catching {
		catch(planted)
	} else if !testing.Short() {
		build(t, planted, folders...)
	}
}

func build(t *testing.T, planted string, args ...string) {
	t.Helper()
	if output, err := run("go", append([]string{"build", "-overlay", planted}, args...)...); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// failsTests expects the bugs to fail one of a folder's tests, whose first line of output then matches the complaint.
func failsTests(t *testing.T, folder, tests, complaint string, all ...bug) {
	t.Helper()
	plant(t, all, func(planted string) {
		output, err := run("go", "test", "-overlay", planted, "-vet=off", "-run", tests, folder)
		expect(t, `--- FAIL: .*\n`+complaint+`.*`, output, err)
	})
}
