package backing

// A lifecycle rule on the store's bucket deletes or archives objects that the store still needs,
// days after it acknowledged them. This file finds such a rule, so that writes can be refused and
// the operator told while there is time. There are two sources: the bucket's rules, which take a
// right that a node may lack, and the x-amz-expiration header, with which S3 marks each object
// that a rule will delete.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/base/sleep"
)

// S3 acts on a rule hours after it was set, at the earliest. So these only need to be short beside that, and
// long enough to cost nothing.
const (
	// probeLifecycleEvery is for a gateway that takes only tiny writes, and so stores nothing itself.
	probeLifecycleEvery = 1500 * time.Millisecond
	readLifecycleEvery  = 10 * time.Second
)

// storeFolders begin the keys of everything but segments. See docs/design/format.md.
var storeFolders = []string{
	"log/", "log-copies/", "checkpoints/", "checkpoint-parts/", "salvage-parts/", "epochs/", "epoch-starts/", "-applied/",
	"marks/", "whole/", "servers/", "gateways/", "leases/", "pins/", "probe/", "holds/", "backups/", "backed-up/",
}

// segmentPrefix matches whatever a segment's key may begin with.
var segmentPrefix = regexp.MustCompile(`^([0-9a-f]?$|[0-9a-f]{2}($|/))`)

// MayPrefixStoreKeys reports whether one of the store's keys could begin with prefix.
func MayPrefixStoreKeys(prefix string) bool {
	overlaps := func(folder string) bool {
		return strings.HasPrefix(folder, prefix) || strings.HasPrefix(prefix, folder)
	}
	return segmentPrefix.MatchString(prefix) || slices.ContainsFunc(storeFolders, overlaps)
}

// harm says what a rule would do to the store's current objects, or is empty.
func harm(rule types.LifecycleRule, tieringArchives func() bool) string {
	filter := cmp.Or(rule.Filter, &types.LifecycleRuleFilter{})
	all := cmp.Or(filter.And, &types.LifecycleRuleAndOperator{})
	//lint:ignore SA1019 S3 still honours rules that were set in the old form.
	prefix := aws.ToString(cmp.Or(all.Prefix, filter.Prefix, rule.Prefix))
	needsTag := filter.Tag != nil || len(all.Tags) > 0 // the store tags nothing
	if rule.Status != types.ExpirationStatusEnabled || needsTag || !MayPrefixStoreKeys(prefix) {
		return ""
	}
	if e := rule.Expiration; e != nil && (aws.ToInt32(e.Days) > 0 || e.Date != nil) {
		return "delete"
	}
	for _, t := range rule.Transitions {
		// Objects of the other classes can be read at once.
		if t.StorageClass == types.TransitionStorageClassGlacier || t.StorageClass == types.TransitionStorageClassDeepArchive {
			return "archive"
		}
		if t.StorageClass == types.TransitionStorageClassIntelligentTiering && tieringArchives() {
			return "let Intelligent-Tiering archive"
		}
	}
	return ""
}

// expiry is an x-amz-expiration header, and the object that it came with.
type expiry struct{ key, header string }

// lifecycleEvidence is what one server has shown of its rules.
type lifecycleEvidence struct {
	rule   atomic.Pointer[error]  // a harmful one, at the last reading of the rules
	expiry atomic.Pointer[expiry] // the latest, until its object is seen without one
	puts   atomic.Uint64
}

// note takes the header of an answer about key, which is nil if it had none.
func (e *lifecycleEvidence) note(key, header string) {
	if header != "" {
		e.expiry.Store(&expiry{key, header})
	} else if known := e.expiry.Load(); known != nil && known.key == key {
		e.expiry.CompareAndSwap(known, nil)
	}
}

func (e *lifecycleEvidence) err() error {
	if rule := e.rule.Load(); rule != nil {
		return *rule
	}
	if known := e.expiry.Load(); known != nil {
		return fmt.Errorf("a lifecycle rule of the backing bucket would delete stored data (%s)", known.header)
	}
	return nil
}

// readRules reads the bucket's lifecycle rules, and notes a harmful one. If it may not read them, the last verdict
// stands, because no header would reveal a rule that archives.
func (b *S3) readRules(ctx context.Context) (readable bool) {
	out, err := b.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: b.bucket})
	if err != nil {
		noRules := codeOf(err) == "NoSuchLifecycleConfiguration"
		if noRules || statusOf(err) == http.StatusNotImplemented {
			b.lifecycle.rule.Store(nil)
		}
		return noRules
	}
	var found *error
	var unknown error
	tieringArchives := sync.OnceValue(func() (archives bool) {
		archives, unknown = b.tieringArchives(ctx)
		return archives
	})
	for _, rule := range out.Rules {
		if verb := harm(rule, tieringArchives); verb != "" {
			found = new(fmt.Errorf("the backing bucket's lifecycle rule %q would %s stored data", aws.ToString(rule.ID), verb))
		}
	}
	if found != nil || unknown == nil {
		b.lifecycle.rule.Store(found)
	}
	return true
}

// tieringArchives reports whether the store's objects would reach an archive tier of Intelligent-Tiering, which is
// set apart from the rules. Those tiers are off by default, and count as off for a node that may not read about them.
func (b *S3) tieringArchives(ctx context.Context) (bool, error) {
	for in := (s3.ListBucketIntelligentTieringConfigurationsInput{Bucket: b.bucket}); ; {
		out, err := b.client.ListBucketIntelligentTieringConfigurations(ctx, &in)
		if err = Classify("read", "the archive tiers", err); errors.Is(err, ErrRejected) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		for _, c := range out.IntelligentTieringConfigurationList {
			filter := cmp.Or(c.Filter, &types.IntelligentTieringFilter{})
			all := cmp.Or(filter.And, &types.IntelligentTieringAndOperator{})
			needsTag := filter.Tag != nil || len(all.Tags) > 0
			if c.Status == types.IntelligentTieringStatusEnabled && !needsTag && MayPrefixStoreKeys(aws.ToString(cmp.Or(all.Prefix, filter.Prefix))) {
				return true, nil
			}
		}
		if !aws.ToBool(out.IsTruncated) || aws.ToString(out.NextContinuationToken) == aws.ToString(in.ContinuationToken) {
			return false, nil
		}
		in.ContinuationToken = out.NextContinuationToken
	}
}

// recheckExpiry asks again about the object that was to expire.
func (b *S3) recheckExpiry(ctx context.Context) {
	known := b.lifecycle.expiry.Load()
	if known == nil || known.key == reachKey { // the probe is written again instead
		return
	}
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: &known.key})
	if err == nil {
		b.lifecycle.note(known.key, aws.ToString(out.Expiration))
	} else if statusOf(err) == http.StatusNotFound {
		// It was a scratch object, or garbage. The verdict stands until a probe has been written.
		b.lifecycle.expiry.CompareAndSwap(known, &expiry{reachKey, known.header})
	}
}

// sample asks about the first object in a folder, and returns its key or nil.
func (b *S3) sample(ctx context.Context, folder string) (key *string) {
	page, err := b.firstKeys(ctx, &s3.ListObjectsV2Input{Bucket: b.bucket, Prefix: &folder, MaxKeys: aws.Int32(1)})
	if err != nil || len(page.Contents) == 0 {
		return nil
	}
	b.askAbout(ctx, page.Contents[0].Key)
	return page.Contents[0].Key
}

func (b *S3) askAbout(ctx context.Context, key *string) (found bool) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: key})
	if err == nil {
		b.lifecycle.note(aws.ToString(key), aws.ToString(out.Expiration))
	}
	return err == nil
}

// Lifecycle watches a bucket for rules that would take the store's objects away.
type Lifecycle struct {
	servers []*S3
	asked   atomic.Bool // since the last probe
	samples atomic.Uint64
	entry   atomic.Pointer[string] // the key of one that the log had
}

// LifecycleOf takes a bucket as Flags.Open returned it.
func LifecycleOf(bare Bucket) *Lifecycle { return &Lifecycle{servers: servers(bare)} }

// Err names a rule that would delete or archive the store's objects, if one is known.
func (l *Lifecycle) Err() error {
	for _, server := range l.servers {
		if err := server.lifecycle.err(); err != nil {
			return err
		}
	}
	return nil
}

// AllowWrite is Err for a client's write. It sends no request, but has Watch look more often.
func (l *Lifecycle) AllowWrite() error {
	l.asked.Store(true)
	return l.Err()
}

// Read reads the rules of every server. Without the right to, it looks for x-amz-expiration on objects that a gateway
// may never write itself: an entry of the log, and an object from each of the store's folders in turn.
func (l *Lifecycle) Read(ctx context.Context) {
	for i, server := range l.servers {
		if !server.readRules(ctx) && i == 0 {
			if entry := l.entry.Load(); entry == nil || !server.askAbout(ctx, entry) { // a listing costs twelve times as much
				l.entry.Store(server.sample(ctx, LogFolder))
			}
			server.sample(ctx, storeFolders[l.samples.Add(1)%uint64(len(storeFolders))])
		}
		server.recheckExpiry(ctx)
	}
}

// Watch keeps Err up to date until ctx ends. It writes its probes through b.
func (l *Lifecycle) Watch(ctx context.Context, b Bucket) {
	first := &l.servers[0].lifecycle
	lastRead := time.Now()
	var lastAsked time.Time
	for puts := first.puts.Load(); sleep.For(ctx, probeLifecycleEvery); {
		if l.asked.Swap(false) {
			lastAsked = time.Now()
		}
		// A probe is needed only if clients are writing and yet this gateway sends no PUT, whose answer would show a
		// rule.
		unseen := time.Since(lastAsked) < readLifecycleEvery && first.puts.Load() == puts
		if known := first.expiry.Load(); unseen || known != nil && known.key == reachKey {
			_ = b.Put(ctx, reachKey, AnyEncryption, []byte("reached")) // only the answer's header matters
		}
		puts = first.puts.Load()
		if time.Since(lastRead) >= readLifecycleEvery || l.Err() != nil {
			l.Read(ctx)
			lastRead = time.Now()
		}
	}
}
