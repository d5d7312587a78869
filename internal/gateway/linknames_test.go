package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/linked"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/member/etcdtest"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestANameStaysReservedWhileEveryGatewayThatLinksItIsDown(t *testing.T) {
	r := storetest.New(t)
	for _, step := range []struct {
		gateway         string
		links, reserved bool
	}{
		{"retired", true, true}, {"lacks-the-link", false, true}, {"successor", true, true}, {"lacks-the-link", false, true}, {"successor", false, false},
	} {
		g := &gateway{catalog: r.Catalog, commits: r.CommitLog, config: Config{Name: step.gateway}}
		if err := startAloneAndStop(t, g, step.links); err != nil {
			t.Fatal(err)
		}
		err := r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "refs"}})
		if step.reserved && !errors.Is(err, object.ErrBucketExists) || !step.reserved && err != nil {
			t.Fatalf("after %+v, CreateBucket gives %v", step, err)
		}
	}
}

// startAloneAndStop has a gateway, the only live one, do what it does about the name "refs" when it starts.
func startAloneAndStop(t *testing.T, g *gateway, links bool) (err error) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var parts sync.WaitGroup
	defer parts.Wait()
	defer stop()
	g.roster = membership.New(etcdtest.Start(t).Client, membership.Gateway{Name: g.config.Name}, slog.New(slog.DiscardHandler))
	parts.Go(func() { g.roster.Run(ctx) })
	if links {
		link := linked.Link{Bucket: "refs", AccessKey: "key", SecretKey: "secret", Users: []string{"ada"}, IsS3: true}
		g.linked, err = linked.New(ctx, linked.Config{Region: "us-east-1", Links: []linked.Link{link}})
		err = errors.Join(err, g.reserveName(ctx, "refs"))
	}
	return errors.Join(err, g.freeNames(ctx), ctx.Err())
}

// Format 3 reserved names without notes.
func TestANameWithoutNotesIsNotFreedByAGatewayThatNeverLinkedIt(t *testing.T) {
	r := storetest.New(t)
	_, err := r.CommitLog.Commit(t.Context(), catalog.LinkName{Name: "refs"})
	g := &gateway{catalog: r.Catalog, commits: r.CommitLog, config: Config{Name: "lacks-the-link"}}
	if err = errors.Join(err, startAloneAndStop(t, g, false)); err != nil {
		t.Fatal(err)
	}
	if reserved, err := r.Catalog.IsLinked(t.Context(), "refs"); !reserved {
		t.Errorf("the name is free (%v)", err)
	}
}

// The log is the same as in the test above. Here no gateway that had the link is left.
func TestALinkThatIsDroppedInTheUpgradeFromFormat3FreesItsName(t *testing.T) {
	r := storetest.New(t)
	_, err := r.CommitLog.Commit(t.Context(), catalog.LinkName{Name: "refs"})
	g := &gateway{catalog: r.Catalog, commits: r.CommitLog, config: Config{Name: "had-the-link"}}
	if err = errors.Join(err, startAloneAndStop(t, g, false)); err != nil {
		t.Fatal(err)
	}
	err = r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "refs"}})
	if err != nil && !errors.Is(err, object.ErrBucketExists) {
		t.Fatal(err)
	}
	knownissue.Expect(t, "bugs/linked-name-outlasts-an-upgrade.md", err)
}
