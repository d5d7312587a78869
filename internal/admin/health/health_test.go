package health

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func kinds(problems []Problem) (all []Kind) {
	for _, p := range problems {
		all = append(all, p.Kind)
	}
	return all
}

func members(a, b, c time.Duration) map[string]time.Duration {
	return map[string]time.Duration{"a:1": a * time.Second, "b:1": b * time.Second, "c:1": c * time.Second}
}

func TestObservationsBecomeProblems(t *testing.T) {
	lasting := Streak{Functions: 14, Length: 2 * time.Second}
	broken := func(s Streak) Observations { return Observations{Functions: Functions{MaxInstances: 32, Crashed: s}} }
	for name, c := range map[string]struct {
		observed Observations
		want     []Kind
	}{
		"nothing seen":      {Observations{}, nil},
		"an election":       {Observations{Catalog: Catalog{Silence: members(2, 2, 2)}}, nil},
		"a dead member":     {Observations{Catalog: Catalog{Silence: members(0, 9, 0)}}, []Kind{MemberDown}},
		"no majority":       {Observations{NotReadyFor: time.Minute, Catalog: Catalog{Silence: members(9, 9, 9)}}, []Kind{CatalogUnreachable}},
		"starting":          {Observations{NotReady: "joining", NotReadyFor: time.Second}, nil},
		"half full":         {Observations{Catalog: Catalog{Fullness: 0.5}}, nil},
		"nearly full":       {Observations{Catalog: Catalog{Fullness: 0.9}}, []Kind{CatalogNearlyFull}},
		"full":              {Observations{FailedRequests: 1, Catalog: Catalog{Fullness: 1}}, []Kind{CatalogFull, RequestsFailing}},
		"a member's bucket": {Observations{Catalog: Catalog{WithoutBucket: []string{"a"}}}, []Kind{MemberWithoutBucket}},
		"everyone's bucket": {Observations{BucketError: "cut", Catalog: Catalog{WithoutBucket: []string{"a"}}}, []Kind{BucketUnreachable}},
		"its own bucket":    {Observations{BucketError: "cut", OthersHaveBucket: true, NotReadyFor: time.Minute}, []Kind{GatewayNotReady}},
		"versioning":        {Observations{BucketVersioned: true}, []Kind{BucketVersioned}},
		"lost objects":      {Observations{HistoryAtRisk: true, SweepHeld: 9, WithoutBytes: 1}, []Kind{HistoryAtRisk, BytesMissing, SweepStopped}},
		"the users file":    {Observations{UsersError: "no such file"}, []Kind{UsersFileBroken}},
		"cancelled writes":  {Observations{Catalog: Catalog{MissingKeys: 1}}, []Kind{KeysMissing}},
		"a restore":         {Observations{LifecyclePaused: true, PausedRules: 1}, []Kind{LifecyclePaused}},
		"a backup":          {Observations{GarbageAwaitsBackup: true}, []Kind{GarbageAwaitsBackup}},
		"a silent gateway":  {Observations{GarbageAwaits: []string{"g"}}, []Kind{GarbageAwaitsGateway}},
		"recovery":          {Observations{DegradedStripes: 1}, []Kind{Recovering}},
		"missing functions": {Observations{Functions: Functions{Missing: lasting}}, []Kind{FunctionsMissing}},
		"slow calls":        {Observations{Functions: Functions{Slow: lasting}}, []Kind{FunctionsSlow}},
		"refused calls":     {Observations{Functions: Functions{Refused: lasting}}, []Kind{FunctionsUnreachable}},
		"a blocked port":    {Observations{DegradedStripes: 1, Functions: Functions{Unlinked: lasting}}, []Kind{LinkBlocked}},
		"a broken function": {broken(lasting), []Kind{FunctionsBroken}},
		"a storm":           {broken(Streak{Functions: 14, Length: 50 * time.Millisecond}), nil},
		"one bad instance":  {broken(Streak{Functions: 1, Length: time.Minute}), nil},
		"failures long ago": {broken(Streak{Functions: 14, Length: time.Minute, Age: time.Hour}), nil},
	} {
		if got := kinds(Judge(c.observed)); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v; want %v", name, got, c.want)
		}
	}
}

func TestATrialIsComparedWithWhatIsAssumed(t *testing.T) {
	measured := func(p Platform) Trial { return Trial{Platform: &p} }
	for name, c := range map[string]struct {
		trial Trial
		want  []Kind
	}{
		"as assumed":       {measured(Platform{WakeUps: 18, MedianWakeUpMs: 17, SocketsKept: 17, Bandwidth: 70e6, Calls: &CallLimit{1, true, 9}}), nil},
		"nothing measured": {measured(Platform{}), nil},
		"no limit":         {measured(Platform{Calls: &CallLimit{Burst: 40}}), nil},
		"all worse": {
			measured(Platform{WakeUps: 18, MedianWakeUpMs: 60, Bandwidth: 20e6, Calls: &CallLimit{1, true, 2}}),
			[]Kind{SlowWakeUp, LowBandwidth, LowCallLimit, SocketsLost},
		},
		"failed steps": {Trial{Steps: []Step{{}, {Error: "no", OfMemory: true}, {Error: "no"}}}, []Kind{NotInMemory, TrialFailed}},
	} {
		if got := kinds(JudgeTrial(c.trial)); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v; want %v", name, got, c.want)
		}
	}
}

func TestTheClusterListsEachProblemOnceAndTheGravestFirst(t *testing.T) {
	cluster := Merge(nil, "a", Judge(Observations{DegradedStripes: 1, BucketVersioned: true}))
	cluster = Merge(cluster, "b", Judge(Observations{BucketError: "cut", BucketVersioned: true}))
	cluster = Merge(cluster, "c", Unanswered())
	if !slices.Equal(kinds(cluster), []Kind{BucketUnreachable, BucketVersioned, GatewayUnreachable, Recovering}) ||
		!slices.Equal(cluster[1].Gateways, []string{"a", "b"}) {
		t.Errorf("%+v", cluster)
	}
	if !Grave(cluster) || Grave(cluster[3:]) {
		t.Error("all but a notice need an operator")
	}
}

func TestTheGuideListsEveryProblemThatIsExported(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guide/operate.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range Watched() {
		if !strings.Contains(string(guide), "`"+string(kind)+"`") {
			t.Errorf("the guide does not mention %s", kind)
		}
	}
}

func TestAMemberIsNotToBeStartedWhileTheBucketIsDown(t *testing.T) {
	problems := Judge(Observations{BucketError: "cut", Catalog: Catalog{Silence: members(0, 9, 0)}})
	if len(problems) != 2 || !strings.HasPrefix(problems[1].Fix, "Wait until the bucket is back.") {
		t.Errorf("got %+v", problems)
	}
}
