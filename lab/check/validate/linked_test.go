package validate

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func wantRule(t *testing.T, name string, h *history.History, rule Rule) {
	t.Helper()
	got := broken(h, Demands{})
	if want := slices.DeleteFunc([]Rule{rule}, func(r Rule) bool { return r == "" }); !slices.Equal(got, want) {
		t.Errorf("%s: got %q, want %q", name, got, want)
	}
}

func ending(op history.Op, outcome history.Outcome) history.Op {
	op.Outcome = outcome
	return op
}

func TestTheTableForALinkedBucket(t *testing.T) {
	var (
		noBucket   = fault(labapi.RoleBacking, labapi.Cut, "backing")
		noMajority = fault(labapi.RoleCatalog, labapi.Kill, "catalog-0", "catalog-1")
		brokenOff  = ending(get(101, 102, 200), history.Broken)
		absent     = get(1000, 1001, 404)
	)
	absent.Version = history.Version{}
	for name, c := range map[string]struct {
		faults []history.Fault
		ops    []history.Op
		want   Rule
	}{
		"breaks off across a write":      {nil, []history.Op{brokenOff, put(101.5, 103, 200)}, RuleReadsSucceed},
		"breaks off with no write":       {nil, []history.Op{brokenOff, put(102.5, 103, 200)}, RuleReadsSucceed},
		"gets 503 across a write":        {nil, []history.Op{get(101, 102, 503), put(101.5, 103, 200)}, RuleReadsSucceed},
		"needs no catalog":               {noMajority, []history.Op{get(101, 102, 200)}, ""},
		"is refused without the bucket":  {noBucket, []history.Op{get(101, 110, 503)}, ""},
		"is refused late":                {noBucket, []history.Op{get(101, 112, 503)}, RuleLinkedAsks},
		"may have been past its HEAD":    {noBucket, []history.Op{get(99.9, 112, 503)}, RuleLinkedAsks},
		"is answered without the bucket": {noBucket, []history.Op{get(101, 102, 200)}, RuleLinkedAsks},
		"is answered once that is back":  {noBucket, []history.Op{get(114, 116, 200)}, ""},
	} {
		h := run(c.faults, c.ops...)
		for i := range h.Ops {
			h.Ops[i].Key = history.LinkedPrefix + "k"
			h.Ops[i].Hot = false
		}
		if c.faults != nil {
			h.Ops = append(h.Ops, put(110, 111, 503), ending(absent, history.Absent)) // the fault must be seen to bite
		}
		wantRule(t, name, h, c.want)
	}
}

func TestALinkedKeyMayBeRefusedOnlyForAMinuteAfterAWriteOfUnknownFate(t *testing.T) {
	killed := fault(labapi.RoleGateway, labapi.Kill, "gateway-0")
	for name, c := range map[string]struct {
		key, code string
		at        float64
		excused   bool
	}{
		"soon":          {"k", "SlowDown", 150, true},
		"too late":      {"k", "SlowDown", 165, false},
		"another key":   {"other", "SlowDown", 150, false},
		"another error": {"k", "ServiceUnavailable", 150, false},
	} {
		unknown, refused := put(101, 102, 503), put(c.at, c.at+1, 503)
		unknown.Key = history.LinkedPrefix + "k"
		refused.Key = history.LinkedPrefix + c.key
		refused.Code = c.code
		if got := broken(run(killed, unknown, refused), Demands{}); slices.Contains(got, RuleWritesSucceed) == c.excused {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestALinkedDownloadMayBreakOnlyIfBothItsVersionAndItsGatewayAreLost(t *testing.T) {
	brokenOff, overwrite := ending(get(101, 102, 200), history.Broken), put(101.5, 103, 200)
	for name, c := range map[string]struct {
		ops     []history.Op
		excused bool
	}{
		"both":                {[]history.Op{viaAgent("gateway-1", brokenOff), overwrite}, true},
		"no overwrite":        {[]history.Op{viaAgent("gateway-1", brokenOff)}, false},
		"on the live gateway": {[]history.Op{brokenOff, overwrite}, false},
	} {
		h := run(fault(labapi.RoleGateway, labapi.Kill, "gateway-1"), c.ops...)
		for i := range h.Ops {
			h.Ops[i].Key = history.LinkedPrefix + "k"
		}
		if got := broken(h, Demands{}); slices.Contains(got, RuleReadsSucceed) == c.excused {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestAllLinkedKeysMayBeRefusedOnlyForAMinuteAfterARebuild(t *testing.T) {
	for name, c := range map[string]struct {
		action  labapi.Action
		at      float64
		excused bool
	}{
		"soon":             {labapi.Wipe, 170, true},
		"too late":         {labapi.Wipe, 180, false},
		"no rebuild":       {labapi.Pause, 150, false},
		"only cut off":     {labapi.Cut, 150, false},
		"killed":           {labapi.Kill, 170, true},
		"killed, too late": {labapi.Kill, 180, false},
	} {
		refused := put(c.at, c.at+1, 503)
		refused.Key = history.LinkedPrefix + "k"
		refused.Code = "SlowDown"
		lost := fault(labapi.RoleCatalog, c.action, "catalog-0", "catalog-1", "catalog-2")
		if got := broken(run(lost, refused), Demands{}); slices.Contains(got, RuleWritesSucceed) == c.excused {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestExpiringKeys(t *testing.T) {
	var (
		served  = get(120, 121, 200)
		refused = ending(get(120, 121, 403), history.Denied)
		paused  = fault(labapi.RoleGateway, labapi.Pause, "gateway-0")
	)
	for name, c := range map[string]struct {
		faults []history.Fault
		op     history.Op
		grant  history.Grant
		want   Rule
	}{
		"valid":                       {nil, served, history.Grant{Expires: at(200)}, ""},
		"valid, and refused":          {nil, refused, history.Grant{Expires: at(200)}, RuleKeysAccepted},
		"expires on the way":          {nil, served, history.Grant{Expires: at(120.5)}, ""},
		"expires on the way, refused": {nil, refused, history.Grant{Expires: at(120.5)}, ""},
		"expired":                     {nil, served, history.Grant{Expires: at(119)}, RuleKeysRefused},
		"out of scope":                {nil, served, history.Grant{Expires: at(200), OutOfScope: true}, RuleKeysRefused},
		"just revoked":                {nil, served, history.Grant{Expires: at(200), Revoked: at(111)}, ""},
		"revoked":                     {nil, served, history.Grant{Expires: at(200), Revoked: at(109)}, RuleKeysRefused},
		"revoked during a pause":      {paused, served, history.Grant{Expires: at(200), Revoked: at(101)}, ""},
		"revoked long before a pause": {paused, served, history.Grant{Expires: at(200), Revoked: at(59)}, RuleKeysRefused},
	} {
		c.op.Grant = &c.grant
		wantRule(t, name, run(c.faults, c.op), c.want)
	}
}

func TestFaultsFromOutsideAreJudgedByTheTable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	listed := `[{"role": "backing", "action": "cut", "victims": ["backing"], "from": 1100, "to": 1115}]`
	if err := os.WriteFile(path, []byte(listed), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		op   history.Op
		want Rule
	}{
		"a write fails before the fault":    {put(97, 98, 503), RuleWritesSucceed},
		"a write fails during it":           {put(102, 103, 503), ""},
		"a write is acknowledged during it": {put(102, 103, 200), RuleNoBucket},
	} {
		h := run(nil, c.op, put(110, 111, 503))
		h.Start = "1970-01-01T00:16:40Z" // 1,000 in Unix seconds
		if err := h.LoadFaults(path); err != nil {
			t.Fatal(err)
		}
		wantRule(t, name, h, c.want)
	}
}

// The bucket hangs from 100 s to 115 s, and its time to recover ends at 135 s.
func TestASlowDownLocksALinkedKeyOnlyIfTheBucketMayHaveLeftItsChangeUnanswered(t *testing.T) {
	var (
		hangs     = fault(labapi.RoleBacking, labapi.Hangs, "backing")
		throttled = fault(labapi.RoleBacking, labapi.Throttle, "backing")
		paused    = fault(labapi.RoleGateway, labapi.Pause, "gateway-0")
		instances = fault(labapi.RoleInstance, labapi.Pause, "an instance")
	)
	for name, c := range map[string]struct {
		faults  []history.Fault
		first   history.Op
		key     string
		at      float64
		excused bool
	}{
		"unanswered":                    {hangs, put(101, 123, 503), "k", 182, true},
		"unanswered by a slow bucket":   {throttled, put(101, 123, 503), "k", 182, true},
		"unanswered across a pause":     {paused, put(101, 123, 503), "k", 182, true},
		"over a minute later":           {hangs, put(101, 123, 503), "k", 184, false},
		"another key":                   {hangs, put(101, 123, 503), "other", 150, false},
		"refused behind another":        {hangs, put(101, 103, 503), "k", 150, false},
		"refused after waiting in line": {hangs, put(101, 117, 503), "k", 150, false},
		"refused by a slow bucket":      {throttled, put(101, 103, 503), "k", 150, false},
		"sent after the fault":          {hangs, put(116, 138, 503), "k", 150, false},
		"beside a sound bucket":         {instances, put(101, 123, 503), "k", 150, false},
	} {
		later := put(c.at, c.at+2, 503)
		c.first.Key, later.Key = history.LinkedPrefix+"k", history.LinkedPrefix+c.key
		c.first.Code, later.Code = "SlowDown", "SlowDown"
		blamed := slices.ContainsFunc(Judge(run(c.faults, c.first, later), Demands{}).Violations, func(v Violation) bool {
			return v.Rule == RuleWritesSucceed && v.At == later.Return
		})
		if blamed == c.excused {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

func TestAValidKeyMayBeDeniedOnlyByAClockThatIsWrong(t *testing.T) {
	const expired, threeDays = "ExpiredToken", 3 * 24 * 3600
	for name, c := range map[string]struct {
		victim string
		by     int64
		op     history.Op
		code   string
		want   Rule
	}{
		"expired by that clock":      {"gateway-0", threeDays, get(101, 102, 400), expired, ""},
		"so, for a HEAD":             {"gateway-0", threeDays, request(history.Head, 101, 102, 400), "BadRequest", ""},
		"a HEAD's date":              {"gateway-0", -threeDays, request(history.Head, 101, 102, 403), "Forbidden", ""},
		"not expired even by that":   {"gateway-0", 1800, get(101, 102, 400), expired, RuleKeysAccepted},
		"the clock is slow":          {"gateway-0", -threeDays, get(101, 102, 400), expired, RuleKeysAccepted},
		"another error":              {"gateway-0", threeDays, get(101, 102, 403), "AccessDenied", RuleKeysAccepted},
		"another gateway's clock":    {"gateway-1", threeDays, get(101, 102, 400), expired, RuleKeysAccepted},
		"once the clock is right":    {"gateway-0", threeDays, get(116, 117, 400), expired, RuleKeysAccepted},
		"a HEAD, once that is right": {"gateway-0", threeDays, request(history.Head, 116, 117, 403), "Forbidden", RuleKeysAccepted},
	} {
		skew := fault(labapi.RoleGateway, labapi.Skew, c.victim)
		skew[0].ByS = c.by
		c.op.Code, c.op.Grant = c.code, &history.Grant{Expires: at(3600)}
		wantRule(t, name, run(skew, ending(c.op, history.Denied)), c.want)
	}
}

func TestALinkedChangeMayBeRefusedOnlyIfItsBucketFailedThatChange(t *testing.T) {
	const linked = history.LinkedPrefix + "k"
	for name, c := range map[string]struct {
		op             history.Op
		key, failedKey string
		failedAt       float64
		want           Rule
	}{
		"that change":         {put(101, 102, 503), linked, linked, 101.5, ""},
		"an earlier one":      {put(101, 102, 503), linked, linked, 100.5, RuleWritesSucceed},
		"a later one":         {put(101, 102, 503), linked, linked, 102.5, RuleWritesSucceed},
		"another key's":       {put(101, 102, 503), linked, linked + "2", 101.5, RuleWritesSucceed},
		"with another status": {put(101, 102, 500), linked, linked, 101.5, RuleWritesSucceed},
		"a read":              {get(101, 102, 503), linked, linked, 101.5, RuleReadsSucceed},
		"in the store's own":  {put(101, 102, 503), "k", "k", 101.5, RuleWritesSucceed},
	} {
		h := run(nil, c.op)
		for i := range h.Ops {
			h.Ops[i].Key = c.key
		}
		h.FailedChanges = map[string][]history.Time{c.failedKey: {at(c.failedAt)}}
		wantRule(t, name, h, c.want)
	}
}
