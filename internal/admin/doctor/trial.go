package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/internal/admin/residency"
	"mayfly/internal/base/sleep"
)

const (
	// trialSize fills one stripe.
	trialSize   = 10_000_000
	trialKey    = "trial"
	stepTimeout = time.Minute
	// memoryTimeout outlasts the longest that a shard's owner waits before it tries a function again.
	memoryTimeout = 15 * time.Second
	memoryPoll    = 250 * time.Millisecond
	// verdictAge is a little more than the time between two verdicts of a gateway.
	verdictAge = 1100 * time.Millisecond
)

// Diagnosis is what `mayfly doctor` finds.
type Diagnosis struct {
	// Skipped says which part of the trial was left out, and why.
	Skipped string `json:"skipped,omitempty"`
	health.Trial
	Problems []health.Problem `json:"problems"`
}

// Diagnose uses the store as a client does, on a bucket of its own that it deletes afterwards,
// and adds what the gateways report. It fails only if the admin port does not answer, or ctx ends.
func Diagnose(ctx context.Context, c admin.Client, store *s3.Client) (Diagnosis, error) {
	status, err := c.Status(ctx)
	if err == nil && refusesWrites(status) {
		sleep.For(ctx, verdictAge) // that may just have ended
		status, err = c.Status(ctx)
	}
	if err != nil {
		return Diagnosis{}, err
	}
	if refusesWrites(status) {
		return Diagnosis{Skipped: "the whole trial, because writes are refused", Problems: status.Problems}, nil
	}
	t := trial{admin: c, store: store, bucket: "mayfly-doctor-" + strings.ToLower(rand.Text())}
	t.run(ctx, status.Fleet.MaxInstances > 0)
	// A gateway learns of some mistakes, and of their repair, only from work such as the trial's.
	if !sleep.For(ctx, verdictAge) {
		return Diagnosis{}, context.Cause(ctx)
	}
	status, err = c.Status(ctx)
	if err != nil {
		return Diagnosis{}, err
	}
	t.Problems = append(status.Problems, health.JudgeTrial(t.Trial)...)
	return t.Diagnosis, nil
}

func refusesWrites(s admin.Status) bool {
	return health.Has(s.Problems, health.BucketUnreachable, health.CatalogUnreachable, health.CatalogFull)
}

type trial struct {
	Diagnosis
	admin  admin.Client
	store  *s3.Client
	bucket string
	data   []byte
}

func (t *trial) run(ctx context.Context, hasInstances bool) {
	t.do(ctx, health.Step{Name: "create a bucket"}, t.createBucket)
	if t.failed() {
		return
	}
	defer t.do(context.WithoutCancel(ctx), health.Step{Name: "delete the object and the bucket " + t.bucket}, t.delete)
	t.do(ctx, health.Step{Name: "write 10 MB"}, t.write)
	if t.failed() {
		return
	}
	t.do(ctx, health.Step{Name: "read it back"}, t.read)
	if !hasInstances {
		t.Skipped = "memory, because --max-instances is 0"
		return
	}
	t.do(ctx, health.Step{Name: "find it in memory", OfMemory: true}, t.awaitMemory)
	if t.failed() {
		return
	}
	t.do(ctx, health.Step{Name: "read it from its instances on every gateway, and measure them", OfMemory: true}, t.examine)
}

func (t *trial) do(ctx context.Context, step health.Step, action func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	began := time.Now()
	if err := action(ctx); err != nil {
		step.Error = err.Error()
	}
	step.Ms = float64(time.Since(began).Milliseconds())
	t.Steps = append(t.Steps, step)
}

// failed reports whether the latest step did.
func (t *trial) failed() bool { return t.Steps[len(t.Steps)-1].Error != "" }

func (t *trial) createBucket(ctx context.Context) error {
	_, err := t.store.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &t.bucket})
	return err
}

func (t *trial) write(ctx context.Context) error {
	t.data = make([]byte, trialSize)
	rand.Read(t.data)
	_, err := t.store.PutObject(ctx, &s3.PutObjectInput{Bucket: &t.bucket, Key: new(trialKey), Body: bytes.NewReader(t.data)})
	return err
}

func (t *trial) read(ctx context.Context) error {
	object, err := t.store.GetObject(ctx, &s3.GetObjectInput{Bucket: &t.bucket, Key: new(trialKey)})
	if err != nil {
		return err
	}
	defer object.Body.Close()
	got, err := io.ReadAll(object.Body)
	if err == nil && !bytes.Equal(got, t.data) {
		return errors.New("the bytes differ from those written")
	}
	return err
}

// awaitMemory gives up early once the gateways know why the object will not get there.
func (t *trial) awaitMemory(ctx context.Context) error {
	for deadline := time.Now().Add(memoryTimeout); ; sleep.For(ctx, memoryPoll) {
		found, err := t.admin.Residency(ctx, residency.Request{Action: residency.Stat, Bucket: t.bucket}, func(int64) {})
		if err != nil || found.BytesInMemory == trialSize {
			return err
		}
		status, err := t.admin.Status(ctx)
		if err != nil {
			return err
		}
		explained := health.Has(status.Problems, health.OfFunctions()...)
		if explained || time.Now().After(deadline) {
			return errors.New("it is only in the bucket")
		}
	}
}

func (t *trial) examine(ctx context.Context) error {
	platform, err := t.admin.Examine(ctx, t.bucket, trialKey)
	if err != nil {
		return err
	}
	t.Platform = &platform
	if gateways := slices.Sorted(maps.Keys(platform.Unread)); len(gateways) > 0 {
		return fmt.Errorf("%s failed: %s", strings.Join(gateways, ", "), platform.Unread[gateways[0]])
	}
	return nil
}

func (t *trial) delete(ctx context.Context) error {
	if _, err := t.store.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &t.bucket, Key: new(trialKey)}); err != nil {
		return err
	}
	_, err := t.store.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &t.bucket, Key: new(trialKey)})
	if err == nil {
		return errors.New("the deleted object can still be read")
	}
	if _, gone := errors.AsType[*types.NotFound](err); !gone {
		return err
	}
	_, err = t.store.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &t.bucket})
	return err
}
