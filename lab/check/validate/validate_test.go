package validate

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func at(seconds float64) history.Time { return history.Time(seconds * float64(time.Second)) }

func object() history.Version {
	return history.Version{Write: 1, Content: history.NewContent(1, 1<<20)}
}

// request is on gateway 0, and waits all its time without progress.
func request(kind history.Kind, from, to float64, status int) history.Op {
	op := history.Op{
		Kind: kind, Key: "k", Version: object(), Outcome: history.Done, Status: status, Hot: kind == history.Get,
		Call: at(from), Answer: at(to), Return: at(to), Stall: at(to - from),
	}
	if status != 200 {
		op.Outcome = history.Failed
	}
	return op
}

func get(from, to float64, status int) history.Op { return request(history.Get, from, to, status) }
func put(from, to float64, status int) history.Op { return request(history.Put, from, to, status) }

// fault lasts from 100 s to 115 s.
func fault(role labapi.Role, action labapi.Action, victims ...string) []history.Fault {
	return []history.Fault{{
		Fault: labapi.Fault{Role: role, Action: action}, Victims: victims,
		Asked: at(100), Began: at(100), Undoing: at(115), Undone: at(115),
	}}
}

// run is a faultless history, with more added.
func run(faults []history.Fault, ops ...history.Op) *history.History {
	return &history.History{
		Faults: faults, Phases: []history.Phase{{Kind: history.Audit, From: at(1000)}},
		Ops: append(ops, put(0, 1, 200), get(1, 2, 200), get(2, 3, 200), get(1000, 1001, 200)),
	}
}

func broken(h *history.History, demands Demands) (rules []Rule) {
	for _, violation := range Judge(h, demands).Violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

func TestEachRowOfTheTable(t *testing.T) {
	var (
		instances = fault(labapi.RoleInstance, labapi.Pause, "an instance")
		own       = fault(labapi.RoleGateway, labapi.Cut, "gateway-0")
		another   = fault(labapi.RoleGateway, labapi.Cut, "gateway-1")
		member    = fault(labapi.RoleCatalog, labapi.Kill, "catalog-0")
		majority  = slices.Concat(member, fault(labapi.RoleCatalog, labapi.Cut, "catalog-1"))
		noBucket  = fault(labapi.RoleBacking, labapi.Pause, "backing")
		throttle  = fault(labapi.RoleBacking, labapi.Throttle, "backing")
		crowd     = fault(history.RoleClient, history.Stall)
	)
	ofTheCrowd := get(101, 110, 200)
	ofTheCrowd.Crowd = true
	slowDown, lie, stale := put(101, 102, 503), get(101, 102, 200), get(101, 102, 200)
	slowDown.Code, lie.Lie, stale.Version.Write = "SlowDown", "wrong bytes", 7
	for name, c := range map[string]struct {
		faults []history.Fault
		op     history.Op
		want   Rule
	}{
		"calm, read fails":            {nil, get(50, 51, 503), RuleReadsSucceed},
		"instances, read is slow":     {instances, get(101, 111, 200), ""},
		"instances, read fails":       {instances, get(101, 102, 503), RuleReadsSucceed},
		"instances, write fails":      {instances, put(101, 102, 503), RuleWritesSucceed},
		"victim fails":                {own, get(134, 135, 503), ""},
		"victim fails too late":       {own, get(135.1, 136, 503), RuleReadsSucceed},
		"victim lies":                 {own, lie, RuleRightBytes},
		"victim is stale":             {own, stale, RuleLinearizable},
		"victim hangs":                {own, get(101, 131, 0), RuleNoHang},
		"bystander stalls":            {another, put(101, 103.9, 200), ""},
		"bystander stalls too long":   {another, put(101, 104.1, 200), RuleStall},
		"bystander fails":             {another, put(101, 102, 503), RuleWritesSucceed},
		"slow clients, stall":         {crowd, put(101, 103.9, 200), ""},
		"slow clients, long stall":    {crowd, put(101, 104.1, 200), RuleSlowClients},
		"slow clients, read fails":    {crowd, get(101, 102, 503), RuleReadsSucceed},
		"slow client itself stalls":   {crowd, ofTheCrowd, ""},
		"member, stall too long":      {member, get(101, 104.1, 200), RuleStall},
		"one member hit twice":        {slices.Concat(member, member), get(101, 102, 503), RuleReadsSucceed},
		"no majority, 503":            {majority, get(101, 110, 503), ""},
		"no majority, 500":            {majority, get(101, 102, 500), RuleRefusal},
		"no majority, answered":       {majority, get(101, 102, 200), RuleNoMajority},
		"majority back, still 503":    {majority, get(135.1, 136, 503), RuleReadsSucceed},
		"no bucket, refused":          {noBucket, put(101, 110.9, 503), ""},
		"no bucket, refused late":     {noBucket, put(101, 111.1, 503), RuleQuickRefusal},
		"no bucket, acknowledged":     {noBucket, put(101, 102, 200), RuleNoBucket},
		"no bucket, hot read fails":   {noBucket, get(101, 102, 503), RuleMemoryServes},
		"no bucket and no instances":  {slices.Concat(noBucket, instances), get(101, 102, 503), ""},
		"slow bucket, SlowDown":       {throttle, slowDown, ""},
		"slow bucket, other refusal":  {throttle, put(101, 102, 503), RuleSlowDown},
		"slow bucket, read is failed": {throttle, get(101, 102, 503), RuleReadsSucceed},
	} {
		got := broken(run(c.faults, c.op), Demands{})
		if want := slices.DeleteFunc([]Rule{c.want}, func(r Rule) bool { return r == "" }); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestRulesOfTheWholeRun(t *testing.T) {
	phase := func(p history.Phase) func(*history.History, *Demands) {
		return func(h *history.History, _ *Demands) { h.Phases = append(h.Phases, p) }
	}
	sample := func(s history.Sample) func(*history.History, *Demands) {
		return func(h *history.History, _ *Demands) { h.Samples = append(h.Samples, s) }
	}
	idle := func(role labapi.Role, action labapi.Action) func(*history.History, *Demands) {
		return func(h *history.History, _ *Demands) { h.Faults = fault(role, action, "someone") }
	}
	for name, c := range map[string]struct {
		spoil func(*history.History, *Demands)
		want  Rule
	}{
		"unreadable at the end": {func(h *history.History, d *Demands) { h.Ops[3].Outcome, d.SafetyOnly = history.Broken, true }, RuleDurable},
		"no client was slow":    {func(h *history.History, d *Demands) { h.Faults, d.Crowd = fault(history.RoleClient, history.Stall), 10 }, RuleEvidence},
		"no audit":              {func(h *history.History, _ *Demands) { h.Phases = nil }, RuleDurable},
		"slow recovery":         {phase(history.Phase{Kind: history.Recovery, To: at(20.1)}), RuleRecovery},
		"wasted bandwidth":      {phase(history.Phase{Kind: history.Backlog, To: at(10), Bandwidth: 1e6}), RuleGoodput},
		"fat gateway":           {sample(history.Sample{GatewayMemory: 1}), RuleMemoryLimit},
		"crash":                 {sample(history.Sample{Stats: labapi.Stats{Nodes: labapi.NodeStats{Crashes: 1}}}), RuleNoCrash},
		"too few operations":    {func(_ *history.History, d *Demands) { d.MinOps = 5 }, RuleEvidence},
		"too few faults":        {func(_ *history.History, d *Demands) { d.MinFaults = 1 }, RuleEvidence},
		"a fault left out":      {func(_ *history.History, d *Demands) { d.Faults = []string{"gateway cut"} }, RuleEvidence},
		"no chore done":         {func(_ *history.History, d *Demands) { d.Chores = true }, RuleEvidence},
		"nothing spilled":       {func(_ *history.History, d *Demands) { d.Spills = true }, RuleEvidence},
		"nothing relayed":       {func(_ *history.History, d *Demands) { d.Relays = true }, RuleEvidence},
		"an upload left unread": {func(h *history.History, _ *Demands) {
			h.Ops = append(h.Ops, history.Op{Kind: history.Abort, Key: "k", Upload: "u", Outcome: history.Absent})
		}, RuleDurable},
		"no garbage collected": {func(_ *history.History, d *Demands) { d.NeedsGC = true }, RuleEvidence},
		"no zombie answered":   {idle(labapi.RoleInstance, labapi.Duplicate), RuleEvidence},
		"no instance died":     {idle(labapi.RoleInstance, labapi.Kill), RuleEvidence},
		"nothing forgotten":    {idle(labapi.RoleInstance, labapi.Forget), RuleEvidence},
		"nothing corrupted":    {idle(labapi.RoleInstance, labapi.Corrupt), RuleEvidence},
		"a kill did not bite":  {idle(labapi.RoleGateway, labapi.Kill), RuleEvidence},
		"a pause did not bite": {func(h *history.History, d *Demands) {
			h.Faults, d.Faults = fault(labapi.RoleGateway, labapi.Pause, "gateway-0"), []string{"gateway pause"}
		}, RuleEvidence},
		"few striped reads": {func(h *history.History, _ *Demands) { h.Ops[1].Kind, h.Ops[2].Kind = history.Head, history.Head }, RuleEvidence},
	} {
		h, demands := run(nil), Demands{}
		c.spoil(h, &demands)
		if got := broken(h, demands); !slices.Equal(got, []Rule{c.want}) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestListingsOfUploadsAndPagesNeitherBluntARunNorPadIt(t *testing.T) {
	const upload = "k" + history.UploadMark + "1"
	for name, listing := range map[string]history.Op{
		"uploads":     {Kind: history.ListUploads, Key: upload, Outcome: history.Done},
		"parts":       {Kind: history.Get, Key: upload, Outcome: history.Absent},
		"later pages": {Kind: history.List, After: "j", Outcome: history.Done},
	} {
		h := run(nil, slices.Repeat([]history.Op{listing}, 10)...)
		if got := broken(h, Demands{MinOps: 4}); got != nil {
			t.Errorf("%s: got %q", name, got)
		}
		if got := broken(h, Demands{MinOps: 5}); !slices.Equal(got, []Rule{RuleEvidence}) {
			t.Errorf("%s, with too few other operations: got %q", name, got)
		}
		h.Ops[11].Kind, h.Ops[12].Kind = history.Head, history.Head
		if got := broken(h, Demands{}); !slices.Equal(got, []Rule{RuleEvidence}) {
			t.Errorf("%s, with too few striped reads: got %q", name, got)
		}
	}
}

func TestASoakMustHaveSlowReadsAnOutageAndABacklog(t *testing.T) {
	if got := broken(run(nil), Demands{Soak: true}); !slices.Equal(got, []Rule{RuleEvidence, RuleEvidence, RuleEvidence}) {
		t.Errorf("got %q", got)
	}
}

func TestASavedHistoryGetsTheSameVerdict(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	if err := run(fault(labapi.RoleBacking, labapi.Pause, "backing"), put(101, 102, 200)).Save(path); err != nil {
		t.Fatal(err)
	}
	h, err := history.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if got := broken(h, Demands{}); !slices.Equal(got, []Rule{RuleNoBucket}) {
		t.Errorf("got %q", got)
	}
}

func TestAnUploadThatTheAuditCannotFinishIsLost(t *testing.T) {
	complete := func(from float64, status int) history.Op {
		op := request(history.Complete, from, from+1, status)
		op.Upload = "u"
		return op
	}
	listed, closed := get(1000, 1001, 200), ending(get(1004, 1005, 404), history.Absent)
	listed.Key, closed.Key = "u", "u"
	for name, c := range map[string]struct {
		ops  []history.Op
		lost bool
	}{
		"fails to the end":       {[]history.Op{listed, complete(1002, 503)}, true},
		"succeeds when repeated": {[]history.Op{listed, complete(1002, 503), complete(1004, 200)}, false},
		"fails, but took effect": {[]history.Op{listed, complete(1002, 503), closed}, false},
	} {
		if got := broken(run(nil, c.ops...), Demands{}); slices.Contains(got, RuleDurable) != c.lost {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
