package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/backing"
	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

const (
	// repairLimit is how long the cluster may take to replace a lost entry by a checkpoint.
	repairLimit = 30 * time.Second
	// refusing is how long a rebuild must do without lost entries. It outlasts
	// a rebuild, and ends within the 20 s for which the wipe excuses a 503.
	refusing = 9 * time.Second
	// tailLength exceeds the entries that can be on their way, so that some of a lost tail were acknowledged.
	tailLength = 20
)

// EverySlip lists the faults that Slips plays, as history.Fault names them.
func EverySlip() []string {
	return []string{"gateway wrong_bucket", "catalog wrong_bucket", "backing lose", "catalog wipe"}
}

// Slips plays an operator's mistakes: nodes that start with the wrong bucket, and objects
// of the log and of a checkpoint that vanish. It repeats them until the clock says until.
// It is a plan apart, so that a seed's tour and soak stay what they were.
func (in *Injector) Slips(ctx context.Context, until history.Time) error {
	random := rand.New(rand.NewPCG(in.Seed, 5))
	if _, err := in.s3().CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(labapi.OtherBucket)}); err != nil {
		return err
	}
	sleep(ctx, 5*time.Second) // for a history worth losing
	for round := 0; round == 0 || in.Recorder.Now() < until; round++ {
		cast := scene{hold: 3 * time.Second, gateway: round % len(in.Cluster.S3), member: in.leader(ctx)}
		var last act
		for _, e := range slips() {
			last = act{episodes: []episode{e}}
			if err := in.perform(ctx, last, cast, random); err != nil {
				return err
			}
		}
		if err := in.settle(ctx, last, random); err != nil {
			return err
		}
	}
	page, err := in.bucket(labapi.OtherBucket).List(ctx, "", "")
	if err == nil && len(page.Entries) > 0 {
		return fmt.Errorf("a node wrote %s into the wrong bucket", page.Entries[0].Key)
	}
	return err
}

// slips go from mild to grave. The first that loses an entry leaves a checkpoint for the later ones.
func slips() []episode {
	return []episode{
		{name: "member-wrong-bucket", play: func(s *scene) { s.suffer(onMembers(labapi.WrongBucket, s.member), s.hold) }},
		{name: "gateway-wrong-bucket", play: func(s *scene) { s.suffer(s.onGateway(labapi.WrongBucket), s.hold) }},
		{name: "lost-entry-repaired", play: repairedInTime},
		{name: "lost-manifest", play: func(s *scene) { s.loseWithTheCatalog("checkpoints/", s.anyOne) }},
		{name: "lost-part", play: func(s *scene) { s.loseWithTheCatalog("checkpoint-parts/", s.anyOne) }},
		{name: "lost-entry", play: func(s *scene) {
			s.loseEntriesForAWhile(func(keys []string) []string { return keys[len(keys)/2:][:1] })
		}},
		{name: "lost-tail", play: func(s *scene) {
			s.loseEntriesForAWhile(func(keys []string) []string { return keys[max(0, len(keys)-tailLength):] })
		}},
	}
}

// repairedInTime loses an entry for good, and wipes the catalog only once there is a newer checkpoint.
func repairedInTime(s *scene) {
	before := s.keys("checkpoints/")
	s.lose("log/", func(keys []string) []string { return keys[len(keys)/2:][:1] })
	for began := time.Now(); s.ctx.Err() == nil && slices.Equal(before, s.keys("checkpoints/")); s.wait(500 * time.Millisecond) {
		if time.Since(began) > repairLimit {
			s.fail(errors.New("the cluster did not repair a lost entry of the log"))
		}
	}
	s.suffer(onAll(labapi.RoleCatalog, labapi.Wipe), time.Second)
}

func (s *scene) anyOne(keys []string) []string { return keys[s.random.IntN(len(keys)):][:1] }

// loseWithTheCatalog wipes the catalog first, so that nothing is left to repair from.
func (s *scene) loseWithTheCatalog(prefix string, choose func([]string) []string) map[string][]byte {
	s.wait(s.hold) // for the log to grow again
	wipe := onAll(labapi.RoleCatalog, labapi.Wipe)
	wipe.ForS = 2
	s.start(wipe)
	lost := s.lose(prefix, choose)
	s.wait(seconds(wipe.ForS))
	return lost
}

// loseEntriesForAWhile gives a rebuild the chance to serve without some entries. Then it puts them back, as an operator would.
func (s *scene) loseEntriesForAWhile(choose func([]string) []string) {
	lost := s.loseWithTheCatalog("log/", choose)
	s.wait(refusing)
	for key, data := range lost {
		err := s.bucket(s.Cluster.Backing.Bucket).Create(s.ctx, key, data)
		if err != nil && !errors.Is(err, backing.ErrExists) { // a store that went on has lost writes, which the history will show
			s.fail(err)
		}
	}
}

// lose deletes some of the objects under prefix from the store's bucket, and returns what they held.
func (s *scene) lose(prefix string, choose func([]string) []string) map[string][]byte {
	record := history.Fault{Episode: s.name, Asked: s.Recorder.Now(), Undoing: never, Undone: never}
	record.Role = labapi.RoleBacking
	record.Action = history.Lose
	keys := s.keys(prefix)
	if len(keys) == 0 {
		s.fail(fmt.Errorf("the bucket has nothing under %s to lose", prefix))
		return nil
	}
	record.Victims = s.withCopies(choose(keys))
	bucket, lost := s.bucket(s.Cluster.Backing.Bucket), map[string][]byte{}
	for _, key := range record.Victims {
		data, err := bucket.Get(s.ctx, key)
		if errors.Is(err, backing.ErrNotFound) {
			continue // a gateway has truncated it since the listing, behind a checkpoint
		}
		if err != nil {
			s.fail(err)
		}
		lost[key] = data
	}
	if err := bucket.Delete(s.ctx, record.Victims...); err != nil {
		s.fail(err)
	}
	record.Began = s.Recorder.Now()
	s.Recorder.Update(func(h *history.History) { h.Faults = append(h.Faults, record) })
	return lost
}

// withCopies adds the copies of those keys that are entries of the log. With its copy left, an entry is not lost.
func (s *scene) withCopies(keys []string) []string {
	copies := slices.DeleteFunc(s.keys("log-copies/"), func(key string) bool {
		return !slices.Contains(keys, "log/"+path.Base(key))
	})
	return slices.Concat(keys, copies)
}

func (s *scene) keys(prefix string) (keys []string) {
	err := backing.Walk(s.ctx, s.bucket(s.Cluster.Backing.Bucket), prefix, "", func(e backing.Entry) error {
		keys = append(keys, e.Key)
		return nil
	})
	if err != nil {
		s.fail(err)
	}
	return keys
}

func (in *Injector) bucket(name string) backing.Bucket {
	return backing.WithRetry(backing.NewS3(backing.Config{
		Endpoint: in.Cluster.Backing.Endpoint, Region: in.Cluster.Region, Bucket: name, Credentials: in.credentials(),
	}))
}

func (in *Injector) s3() *s3.Client {
	return s3.New(s3.Options{BaseEndpoint: &in.Cluster.Backing.Endpoint, Region: in.Cluster.Region, UsePathStyle: true, Credentials: in.credentials()})
}

func (in *Injector) credentials() aws.CredentialsProvider {
	return credentials.NewStaticCredentialsProvider(in.Cluster.Backing.AccessKey, in.Cluster.Backing.SecretKey, "")
}
