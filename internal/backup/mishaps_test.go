package backup

// These tests are of what operators and damaged buckets do to a store or its backup between two runs.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func (s *site) expectRefusal(to backing.Bucket) {
	s.t.Helper()
	if _, err := Run(s.t.Context(), s.config(to)); !errors.Is(err, ErrRefused) {
		s.t.Errorf("the backup is not refused: %v", err)
	}
}

func keysWith(bucket *backingtest.Fake, text string) []string {
	return slices.DeleteFunc(bucket.Keys(), func(key string) bool { return !strings.Contains(key, text) })
}

// acceptLoss does what mayfly salvage does.
func acceptLoss(t *testing.T, bucket backing.Bucket) {
	left, err := salvage.Read(t.Context(), bucket)
	must(t, err)
	defer left.Close()
	must(t, left.Accept(t.Context(), func() error { return nil }))
}

func TestABucketThatHasGoneBackAndOnDoesNotReplaceItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		earlier := copyOf(t, s.bucket)
		s.put("only in the backup")
		s.backUp(to)
		again, err := open(t, earlier)
		must(t, err)
		for range 5 {
			again.put("later")
		}
		again.expectRefusal(to)
		expectOneOf(t, to, s.written)
		s.backUp(to)
	})
}

func TestASalvagedStoreDoesNotReplaceTheBackupOfWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.checkpoint()
		s.put("lost")
		s.backUp(to)
		time.Sleep(time.Second) // for the mark
		damaged := copyOf(t, s.bucket)
		must(t, damaged.Delete(t.Context(), keysWith(damaged, "log")...))
		acceptLoss(t, damaged)
		salvaged, err := open(t, damaged)
		must(t, err)
		salvaged.expectRefusal(to)
		expectOneOf(t, to, s.written)

		anew := backingtest.New()
		salvaged.backUp(anew)
		salvaged.backUp(anew)
	})
}

func TestARebuiltStoreUpdatesItsBackupAndAnOlderCopyOfThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		older := copyOf(t, to)
		s.backUp(to)
		rebuilt, err := open(t, copyOf(t, s.bucket))
		must(t, err)
		rebuilt.put("b")
		for _, to := range []*backingtest.Fake{to, older} {
			rebuilt.backUp(to)
			expectOneOf(t, to, rebuilt.written)
		}
	})
}

func TestACatalogThatLacksARecordDoesNotReplaceItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a", "lost"), backingtest.New()
		s.backUp(to)
		time.Sleep(time.Second)
		snapshot, err := s.catalog.Snapshot(t.Context())
		must(t, err)
		must(t, history.WriteCheckpoint(t.Context(), s.bucket, snapshot.Head.Position, func(ctx context.Context, visit func(catalog.Pair) error) error {
			return snapshot.Records(ctx, func(p catalog.Pair) error {
				if catalog.VersionRecords("b", "lost").Contains(p.Key) {
					return nil
				}
				return visit(p)
			})
		}))
		if _, err := Run(t.Context(), s.config(to)); err == nil {
			t.Error("the backup claims to have finished")
		}
		expectOneOf(t, to, s.written)
		s.backUp(backingtest.New()) // what is left can still be saved
	})
}

func TestABackupMendsATableThatIsDamagedInTheTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.checkpoint()
		s.backUp(to)
		m, err := history.NewestCheckpoint(t.Context(), to)
		must(t, err)
		for _, key := range keysWith(to, m.Tables[0].Prefix) {
			must(t, to.Put(t.Context(), key, backing.AnyEncryption, make([]byte, m.Tables[0].Size)))
		}
		s.backUp(to)
		expectOneOf(t, to, s.written)
	})
}

func TestACopyThatItsServerDoesNotVouchForIsReadBack(t *testing.T) {
	for _, garbles := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, to := newSite(t, "a"), backingtest.New()
			cfg := s.config(to)
			cfg.CopyOnServer = func(ctx context.Context, key string, _ uint32) error {
				data, err := s.bucket.Get(ctx, key)
				if garbles {
					data[0]++
				}
				return errors.Join(err, to.Put(ctx, key, backing.AnyEncryption, data), backing.ErrCopyUnverified)
			}
			to.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Op == "delete" {
					t.Errorf("a DELETE of %s could arrive late, and take the sound segment", c.Key)
				}
				return backingtest.None
			})
			_, err := Run(t.Context(), cfg)
			must(t, err)
			expectOneOf(t, to, s.written)
		})
	}
}

func TestACopyThatFindsItsKeyTakenIsReadBack(t *testing.T) {
	for _, garbled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, to := newSite(t, "a"), backingtest.New()
			cfg := s.config(to)
			cfg.CopyOnServer = func(ctx context.Context, key string, _ uint32) error {
				data, err := s.bucket.Get(ctx, key)
				if garbled {
					data[0]++
				}
				return errors.Join(err, to.Put(ctx, key, backing.AnyEncryption, data), backing.ErrExists)
			}
			result, err := Run(t.Context(), cfg)
			if err != nil || result.Copied != 1 {
				t.Errorf("it has copied %d segments: %v", result.Copied, err)
			}
			expectOneOf(t, to, s.written)
		})
	}
}

func TestATrustedTargetIsNotReadForACopyThatFindsItsKeyTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		cfg := s.config(to)
		cfg.Recheck = None
		cfg.HasSum = func(context.Context, string, uint32) bool { return true }
		cfg.CopyOnServer = func(ctx context.Context, key string, _ uint32) error {
			data, err := s.bucket.Get(ctx, key)
			to.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Op == "get" && c.Key == key {
					t.Errorf("%s is read", key)
				}
				return backingtest.None
			})
			return errors.Join(err, to.Put(ctx, key, backing.AnyEncryption, data), backing.ErrExists)
		}
		_, err := Run(t.Context(), cfg)
		must(t, err)
	})
}

func TestABackupOpensWithoutAnyOneObjectButASegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.checkpoint()
		s.backUp(to)
		s.backUp(to)
		for _, key := range to.Keys() {
			if slices.Contains(segmentsIn(to), key) {
				continue
			}
			damaged := copyOf(t, to)
			must(t, damaged.Delete(t.Context(), key))
			if opened, err := open(t, damaged); err != nil || !maps.Equal(opened.written, s.written) {
				t.Errorf("without %s: %v", key, err)
			}
		}
	})
}

func TestAPausedBackupLeavesAloneATargetThatWasEmptiedForAnotherStore(t *testing.T) {
	atEachStep(t, func(t *testing.T, pause func(Config) func() error) {
		s, other, to := newSite(t, "a"), newSite(t, "b", "c", "d"), backingtest.New()
		resume := pause(s.config(to))
		must(t, to.Delete(t.Context(), to.Keys()...))
		cfg := other.config(to)
		cfg.Store.ID = "OTHER"
		_, err := Run(t.Context(), cfg)
		must(t, err)
		manifests := keysWith(to, history.ManifestPrefix)
		hadLooked := len(keysWith(s.bucket, "holds/")) == 0 // it may be past its last look at the target
		if err := resume(); !hadLooked && (err == nil || !slices.Equal(manifests, keysWith(to, history.ManifestPrefix))) {
			t.Errorf("it ends with %v, and leaves %q", err, keysWith(to, history.ManifestPrefix))
		}
		expectOneOf(t, to, other.written)
	})
}

// ownBucket stands for the store's bucket "b", reached through a gateway.
type ownBucket struct {
	backing.Bucket
	site *site
}

func (b ownBucket) Create(ctx context.Context, key string, body ...[]byte) error {
	_, err := b.site.Put(ctx, b.site.ref(), key, object.Attributes{}, object.Condition{}, storetest.Body(slices.Concat(body...)))
	return errors.Join(err, b.Bucket.Create(ctx, key, body...))
}

func TestAStoreIsNotBackedUpIntoItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, "a")
		s.expectRefusal(ownBucket{backingtest.New(), s})
		s.backUp(backingtest.New()) // which has only the name in common
	})
}

func TestABackupThatIsCopiedOverAStoreDoesNotOpenInItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, s, to := t.Context(), newSite(t, "a"), backingtest.New()
		s.backUp(to)
		restored, err := open(t, copyOf(t, to))
		must(t, err)
		restored.put("only here")
		restored.remove("a")
		for range 10 {
			s.put("b")
		}
		s.backUp(to)
		mixed := copyOf(t, restored.bucket)
		copyOver(t, to, mixed) // the job that made the copy runs again
		if err := rebuild.Recover(ctx, slog.New(slog.DiscardHandler), catalog.New(memkv.New()), mixed, 2); !errors.Is(err, rebuild.ErrIncomplete) {
			t.Fatalf("the rebuild ends with %v", err)
		}
		acceptLoss(t, mixed)
		salvaged, err := open(t, mixed)
		must(t, err)
		if got := salvaged.written; got[".salvaged/only here/1"] != restored.written["only here"] || got["a"] == s.written["a"] || got["b"] != "" {
			t.Errorf("salvage leaves %v", got)
		}
	})
}

func TestARunningStoreReportsABackupThatIsCopiedOverIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running, s, to := storetest.New(t), newSite(t, strings.Split("abcdefghij", "")...), backingtest.New()
		s.backUp(to)
		copyOver(t, to, running.Backing)
		time.Sleep(15 * time.Second)
		if !running.Upkeep.Health().AtRisk {
			t.Error("no rebuild would succeed, and nobody is told")
		}
	})
}

func TestOnlyASalvageEndsTheNoteOfLeftovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		_, err := (&run{Config: Config{Target: to, Store: s.config(to).Store}}).claim(t.Context())
		must(t, err)
		restored, err := open(t, to)
		must(t, err)
		restored.put("b")
		restarted, err := open(t, copyOf(t, to))
		must(t, err)
		damaged := copyOf(t, restarted.bucket)
		must(t, damaged.Delete(t.Context(), keysWith(damaged, "log")...))
		acceptLoss(t, damaged)
		if before, after := keysWith(restarted.bucket, "leftovers"), keysWith(damaged, "leftovers"); len(before) != 1 || len(after) != 0 {
			t.Errorf("the notes are %q, and after a salvage %q", before, after)
		}
	})
}
