package catalog

// How commands become an entry.
//
// The leader judges each command once, and the log holds only what came of it. It sends an entry to the
// bucket without waiting for the one before, so it judges on a state that no member has yet:
//
//	the KV, after entry 7   +   entries 8 and 9, on their way   +   the commands so far of entry 10
//
// If entry 8 loses its number to a rival's, entries 9 and 10 name hashes that never counted. They are void,
// and their commands are judged again by a new Judge. Nobody hears of a verdict until Apply has published it.
//
// That holds even if the rival has judged the same commands on the same state, because each judge draws a name, and
// puts it in all its entries. So an entry can follow another judge's only if its own judge has read that from the
// catalog. That is a second guard for intents, beside their verdicts in raft (verdicts.go).

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

const (
	receiptSweep = 64  // entries between sweeps of old receipts
	fetchWindow  = 200 // large records that are read together

	judgeNameBytes = 12
)

// Judge makes a chain of entries. It changes nothing, and only one goroutine may use it.
type Judge struct {
	name    string
	view    *view
	intents *intents
	// swept is the entry up to which this judge's own entries have cleared the receipts. A receipt is a command's stored
	// result, which answers a repeat of that command.
	swept uint64
	// The judge's entries raise the store's level, which says which builds can read it, to at least this. Only a leader's
	// judge sets it. See level.go.
	level uint64
	// earlierVoids is how many of intents.voids were there before the judge's last entry. That entry has added the rest.
	earlierVoids int
	// promised are the Creates that a leader of 62376a93 had answered and not logged when this judge took over (promised.go).
	promised []Command
}

// NewJudge returns a Judge whose first entry follows a head of the catalog. It knows of no intents, so a leader uses TakeOver.
func (c *Catalog) NewJudge(from Head) *Judge {
	name := make([]byte, judgeNameBytes)
	rand.Read(name)
	return &Judge{name: string(name), view: newView(c.kv, from), intents: newIntents()}
}

// Head returns the head that the catalog will have once all the judge's entries are applied. Only its Verdicts may differ.
func (j *Judge) Head() Head { return j.view.end }

// Rest tells the judge that all its entries have been applied, so that it need not keep them while it is idle.
func (j *Judge) Rest() { j.view = newView(j.view.kv, j.view.end) }

// Outdated reports whether the catalog is known to have a head that the judge's entries do not lead to. It asks no other member.
func (j *Judge) Outdated(ctx context.Context) bool {
	_, err := j.view.get(ctx, nil)
	return errors.Is(err, ErrConflict)
}

// Decide judges as many of the leading commands as one entry has room for, after it has settled intents. It returns
// that entry, which has a verdict for each, and its bytes. It returns ErrConflict if the catalog has
// got a head that this judge's entries do not lead to. After any error no entry has been made, and the judge must be dropped.
func (j *Judge) Decide(ctx context.Context, commands []Command) (Entry, []byte, error) {
	j.view.dropApplied()
	j.intents.forgetVoids(j.view.start.Number)
	j.earlierVoids = len(j.intents.voids)
	s := newState(ctx, j.view)
	e := Entry{Number: s.head.Number + 1, Previous: s.head.Hash}
	if len(commands) == 0 { // so nothing else would show that the head has moved
		_, s.err = j.view.get(ctx, nil)
	}
	// An entry's layout is fixed, so the name goes in as the deletion of a key that never exists.
	s.put(judgeKeys+j.name, nil)
	s.head.Level = max(s.head.Level, j.level)
	s.intents = j.intents
	s.settleIntents()
	var ahead []preparedCommand // the next commands, which the state has read for
	for len(e.Verdicts) < len(commands) && !s.size.full() && s.err == nil {
		if len(ahead) == 0 {
			ahead = nextWindow(commands[len(e.Verdicts):])
			s.fetchReadable(ahead)
		}
		e.Verdicts = append(e.Verdicts, Verdict{ahead[0].ID, s.judgeReadable(ahead[0])})
		s.forgetPromise(ahead[0].Command)
		ahead = ahead[1:]
	}
	if s.err != nil {
		return Entry{}, nil, s.err
	}
	j.sweep(s, e.Number)
	e.Applied = j.view.seen.Number
	e.Clears = s.clears
	e.Writes = sorted(s.writes)
	e.Buckets = s.buckets
	e.Totals = s.head.totals()
	data := e.Seal()
	j.view.add(e)
	return e, data, nil
}

// sweep clears, now and then, the receipts and the fences' records that no command can need any more.
// A judge's first sweep starts from the beginning, since an earlier one may have been in a void entry.
func (j *Judge) sweep(s *state, entry uint64) {
	if entry%receiptSweep != 0 {
		return
	}
	s.forgetOutlived(entry)
	s.forgetLongMissing()
	if entry > CommandLife {
		if j.swept == 0 { // release 62376a93 has left receipts for made-up ids beyond the log's end
			s.clear(Range{receiptsAt(entry), under(receiptKeys).To})
		}
		s.clear(Range{receiptsAt(j.swept), receiptsAt(entry - CommandLife)})
		j.swept = entry - CommandLife
	}
}

// preparedCommand is a command that is about to be judged, with all that can be worked out before the state is read.
type preparedCommand struct {
	Command
	scope
	receipt string
	// checked are the records of the fence that could refuse it, and raised those that it raises.
	checked, raised []string
	// signed are the places that note its signature's date.
	signed []dated
	// unreadable is set once it is known to need records that are lost.
	unreadable bool
}

func (c Command) prepare() preparedCommand {
	h := preparedCommand{Command: c, scope: c.Op.scope(), receipt: c.ID.receiptKey()}
	if c.Fence != nil {
		h.checked, h.raised = c.Fence.keys(h.scope)
		h.signed = c.Fence.Origin.datesToNote(h.makes)
	}
	return h
}

// keys appends the records that judging the command will read, as far as they are known yet.
func (h preparedCommand) keys(keys []string) []string {
	keys = append(append(keys, h.receipt), h.reads...)
	keys = append(append(keys, h.checked...), h.raised...)
	if h.First != (CommandID{}) {
		keys = append(keys, h.First.receiptKey())
	}
	for _, p := range h.signed {
		keys = append(keys, p.slot)
	}
	if h.Fence != nil && h.Fence.Origin.Attempt > 0 {
		keys = append(keys, h.Fence.Origin.attemptPlace().slot)
	}
	return keys
}

// nextWindow returns the leading commands that name about fetchWindow versions and uploads. A small
// command can name a large record, so reading for all at once could take gigabytes.
func nextWindow(commands []Command) (window []preparedCommand) {
	large := map[string]bool{}
	for len(window) < min(len(commands), object.MaxPage) && len(large) < fetchWindow {
		h := commands[len(window)].prepare()
		window = append(window, h)
		for _, key := range h.reads {
			if strings.HasPrefix(key, versionKeys) || strings.HasPrefix(key, uploadKeys) {
				large[key] = true
			}
		}
	}
	return window
}

// judge applies a command, and returns its result. One that has been judged before only gets its earlier result.
func (s *state) judge(h preparedCommand) Result {
	if s.expired(h.ID) || h.First != (CommandID{}) && s.expired(h.First) {
		return s.unjudged()
	}
	if earlier := load(s, h.receipt, codeResult); earlier != nil {
		return *earlier
	}
	if concluded := s.conclusion(h.First); concluded != nil {
		concluded.Entry = s.head.Number + 1 // the gateway will look for this command, so name its entry and not the first try's
		return *concluded
	}
	s.head.Stamp++
	s.first = h.First
	s.datedAfter = h.DatedAfter
	s.copied = nil
	s.dated = time.Time{}
	s.made = ""
	result := s.stageOrPerform(h)
	result.Entry = s.head.Number + 1
	s.put(h.receipt, codec.Encode(result, codeResult))
	return result
}

// expired is also true of an id that has seen more than the log holds. A client can make one up for a Recall, and no sweep
// would reach its receipt.
func (s *state) expired(id CommandID) bool {
	return id.Seen > s.head.Number || id.Seen+CommandLife <= s.head.Number
}

func (s *state) stageOrPerform(h preparedCommand) Result {
	if h.Stage {
		return s.stage(h)
	}
	s.cancelIntentsMetBy(h.scope)
	if refusal, refused := errors.AsType[object.Refusal](s.perform(h)); refused {
		return Result{Refusal: refusal}
	}
	result := s.success(h)
	s.conclude(h.First, result)
	if len(s.intents.missing) > 0 && slices.Contains(h.changes, versionKey(h.bucket, h.key)) {
		s.forgetMissing(h.bucket, h.key)
	}
	return result
}

// success is the result of a command whose op has just been applied.
func (s *state) success(h preparedCommand) Result {
	if h.First == (CommandID{}) {
		return Result{Copied: s.copied, Modified: s.dated}
	}
	return Result{Copied: cmp.Or(s.copied, h.made), Modified: s.dated, Made: cmp.Or(h.upload, s.made)}
}
