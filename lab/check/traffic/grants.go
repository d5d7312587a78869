package traffic

// This file has the clients of Config.ExpiringKeys. Every way in has two:
//
//   - A tenant asks STS there for a key that lasts a few seconds and reaches one prefix. It then races
//     for that prefix with the newest key, wherever that was issued, and renews it again and again.
//   - An intruder uses keys that have expired or been revoked, and valid ones outside their prefix.
//     It tries them on keys that others read, so a refused write that took effect would show.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"mayfly/lab/check/history"
)

const (
	scopedPrefix = "scoped/"
	scopedPolicy = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::%[1]s/%[2]s*"},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::%[1]s", "Condition": {"StringLike": {"s3:prefix": "%[2]s*"}}}]}`
	shortLife = 4 * time.Second
	// A key is revoked every revokeEvery. Its parent has then been in the users file for three such turns.
	revokeEvery  = 4 * time.Second
	spareParents = 3
)

// grant is an expiring key.
type grant struct {
	history.Grant
	key aws.CredentialsProvider
}

// grants is a list for concurrent use.
type grants struct {
	mu  sync.Mutex
	all []grant
}

func (g *grants) add(issued grant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.all = append(g.all, issued)
}

// recent returns the newest but age, or else the oldest.
func (g *grants) recent(age int) (grant, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.all) == 0 {
		return grant{}, false
	}
	return g.all[max(0, len(g.all)-1-age)], true
}

func (t *Traffic) startExpiringKeys(ctx context.Context) {
	keys, issued, revoked := newKeyspace(scopedPrefix, 2), new(grants), new(grants)
	for i := range t.gateways {
		tenant, intruder := t.newClient(i), t.newClient(i)
		t.repeat(func() history.Op { return tenant.renewAndRace(ctx, keys, issued) })
		t.repeat(func() history.Op { return intruder.intrude(ctx, keys, issued, revoked) })
	}
	if t.target.UsersFile != "" {
		t.workers.Go(func() { t.revoke(ctx, revoked) })
	}
}

// signingWith returns the same client with another key.
func (c client) signingWith(key aws.CredentialsProvider) *client {
	c.s3 = s3.New(c.s3.Options(), func(o *s3.Options) { o.Credentials = key })
	return &c
}

func (c *client) holding(g grant) *client {
	holder := c.signingWith(g.key)
	holder.grant = &g.Grant
	return holder
}

// refusesKey reports whether the answer is one for a key without the right. The answer to a HEAD has no code.
func refusesKey(op *history.Op) bool {
	if op.Kind == history.Head {
		return op.Status == http.StatusBadRequest || op.Status == http.StatusForbidden
	}
	return slices.Contains([]string{"ExpiredToken", "InvalidToken", "InvalidAccessKeyId", "AccessDenied"}, op.Code)
}

func (c *client) assumeRole(ctx context.Context, life time.Duration) (g grant, last history.Op) {
	o := c.s3.Options()
	service := sts.New(sts.Options{BaseEndpoint: o.BaseEndpoint, Region: o.Region, Credentials: o.Credentials, Retryer: o.Retryer, HTTPClient: o.HTTPClient})
	last = c.do(ctx, history.Op{Kind: history.AssumeRole}, func(ctx context.Context, op *history.Op) error {
		answer, err := service.AssumeRole(ctx, &sts.AssumeRoleInput{
			RoleArn: new("arn:aws:iam::000000000000:role/check"), RoleSessionName: new(fmt.Sprint("client-", c.id)),
			DurationSeconds: new(int32(life.Seconds())), Policy: new(fmt.Sprintf(scopedPolicy, c.bucket, scopedPrefix)),
		})
		if err != nil {
			return err
		}
		key := answer.Credentials
		g.key = credentials.NewStaticCredentialsProvider(*key.AccessKeyId, *key.SecretAccessKey, *key.SessionToken)
		g.Expires = c.recorder.At(*key.Expiration)
		// The time is in whole seconds, and from the gateway's clock.
		if g.Expires < op.Call+life-2*time.Second || g.Expires > c.recorder.Now()+life+time.Second {
			op.Lie = fmt.Sprintf("a key that was to last %v expires at %v", life, g.Expires)
		}
		return nil
	})
	return g, last
}

func (c *client) renewAndRace(ctx context.Context, keys *keyspace, issued *grants) history.Op {
	defer sleep(c.running, 100*time.Millisecond)
	g, found := issued.recent(0)
	if found && c.random.IntN(5) > 0 {
		return c.holding(g).race(ctx, keys)
	}
	g, last := c.assumeRole(ctx, shortLife)
	if last.Outcome == history.Done {
		issued.add(g)
	}
	return last
}

func (c *client) intrude(ctx context.Context, keys *keyspace, issued, revoked *grants) history.Op {
	defer sleep(c.running, 300*time.Millisecond)
	draw := c.random.IntN(6)
	g, found := issued.recent(0)
	switch draw {
	case 0, 1:
		g, found = issued.recent(c.random.IntN(16 * len(c.gateways)))
	case 2:
		g, found = revoked.recent(c.random.IntN(8))
	default:
		g.OutOfScope = true
	}
	switch {
	case !found:
		return history.Op{Outcome: history.Unsent}
	case !g.OutOfScope:
		return c.holding(g).race(ctx, keys)
	case draw == 3 && c.config.Linked:
		return c.holding(g).race(ctx, c.linkedKeys)
	case draw == 4:
		return c.holding(g).copy(ctx, hotKey(0), keys.cold(c.random).any(c.random).name, c.hot[0])
	}
	return c.holding(g).race(ctx, c.keys)
}

// user is an entry of the users file.
type user struct {
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// revoke keeps some spare keys of the first user in the users file. Each turn, the oldest issues a key
// for an hour and is then removed. If the file cannot be changed, the run fails for want of revoked keys.
func (t *Traffic) revoke(ctx context.Context, revoked *grants) {
	var lasting, spares []user
	data, _ := os.ReadFile(t.target.UsersFile)
	if json.Unmarshal(data, &lasting) != nil {
		return
	}
	for turn := 0; t.running.Err() == nil; turn++ {
		var g grant
		spares = append(spares, user{lasting[0].Name, rand.Text(), rand.Text()})
		if len(spares) > spareParents {
			parent := credentials.NewStaticCredentialsProvider(spares[0].AccessKey, spares[0].SecretKey, "")
			g, _ = t.newClient(turn).signingWith(parent).assumeRole(ctx, time.Hour)
			spares = spares[1:]
		}
		data, _ = json.Marshal(slices.Concat(lasting, spares)) // strings always encode
		draft := t.target.UsersFile + ".new"
		if os.WriteFile(draft, data, 0o600) != nil || os.Rename(draft, t.target.UsersFile) != nil {
			return
		}
		if g.key != nil {
			g.Revoked = t.recorder.Now()
			revoked.add(g)
		}
		sleep(t.running, revokeEvery)
	}
}
