package gc

import (
	"slices"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

func TestNoRuleRunsUntilThePauseIsEnded(t *testing.T) {
	r := newRig(t)
	r.put("k", nil)
	r.setRules(object.Rule{ExpireOn: time.Unix(1, 0)}, object.Rule{ExpireAfterDays: 1, Disabled: true})
	r.must(identity.PauseLifecycle(t.Context(), r.Backing))
	r.must(identity.PauseLifecycle(t.Context(), r.Backing)) // as a second restore does

	r.collector.cfg.Bucket = backingtest.New()
	if r.collector.expire(t.Context()) == nil {
		t.Error("an empty server is believed")
	}
	r.collector.cfg.Bucket = r.Backing
	r.expire()
	r.expectKeys("k")
	if paused, rules := r.collector.LifecyclePause(); !paused || rules != 1 {
		t.Errorf("paused is %v, for %d rules", paused, rules)
	}

	r.must(New(Config{Catalog: r.Catalog, Bucket: r.Backing, Server: rpc.NewServer(secret)}).ResumeLifecycle(t.Context())) // on another gateway
	r.expire()
	r.expectKeys()
	if paused, _ := r.collector.LifecyclePause(); paused {
		t.Error("the pause is still shown")
	}
}

func TestAPauseThatBeginsBesideARunningCatalogStopsTheRules(t *testing.T) {
	r := newRig(t)
	r.setRules(object.Rule{ExpireOn: time.Unix(1, 0)})
	r.expire()
	r.put("k", nil)
	r.must(identity.PauseLifecycle(t.Context(), r.Backing))
	r.collector.pause.lookedAt = time.Now().Add(-pauseUnseenFor)
	r.expire()
	r.expectKeys("k")
	if paused, rules := r.collector.LifecyclePause(); !paused || rules != 1 {
		t.Errorf("paused is %v, for %d rules", paused, rules)
	}
}

func TestTheCollectorDeletesNoForeignObject(t *testing.T) {
	r := newRig(t)
	foreign := []string{"gateways/site-plan.pdf", "leases/README"}
	for _, key := range foreign {
		r.must(r.Backing.Put(t.Context(), key, backing.AnyEncryption))
	}
	r.put("k", nil)
	r.delete("k")
	r.collect()
	r.expectSegments(0) // nor does it wait for a gateway of that name
	if gone := slices.DeleteFunc(foreign, func(key string) bool { return slices.Contains(r.Backing.Keys(), key) }); len(gone) > 0 {
		t.Errorf("it has deleted %q", gone)
	}
}
