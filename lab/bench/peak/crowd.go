package peak

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"mayfly/lab/bench/host"
	"mayfly/lab/bench/peak/traffic"
)

const (
	// crowdGoalMS is the longest that a crowd's p99 should be.
	crowdGoalMS = 150
	// crowdLookEvery is short beside a crowd's read, so that each has counters of its own.
	crowdLookEvery = 20 * time.Millisecond
)

// moment is what happened in a short span of a run of crowds.
type moment struct {
	From, To time.Duration
	// These are the bytes that the stand-ins sent.
	FromInstances, FromBucket int64
	// Host describes the cores that the gateways leave.
	Host host.Use
}

// follow looks at the cluster and the host from the start until the load has ended.
func (t trial) follow(ctx context.Context, start time.Time, loadEnded <-chan struct{}) (looks []look, _ error) {
	for next := start; ; next = time.Now().Add(crowdLookEvery) {
		ended := false
		select {
		case <-loadEnded:
			ended = true
		case <-time.After(time.Until(next)):
		}
		now, err := t.lookAround(ctx, start)
		looks = append(looks, now)
		if err != nil || ended {
			return looks, err
		}
	}
}

func (t trial) moments(looks []look) (moments []moment) {
	for i := 1; i < len(looks); i++ {
		a, b := looks[i-1], looks[i]
		moments = append(moments, moment{
			From: a.at, To: b.at, Host: b.Since(a.State, t.stage.cores.others),
			FromInstances: b.stats.Instances.BytesOut - a.stats.Instances.BytesOut, FromBucket: b.stats.Backing.GetBytes - a.stats.Backing.GetBytes,
		})
	}
	return moments
}

// dropsAtPipelines counts the packets that have been dropped on their way in to the pipelines' machines.
func (t trial) dropsAtPipelines() (drops float64, _ error) {
	for i := range t.traffic.Machines {
		l, err := readLink(machineName(i))
		if err != nil {
			return 0, err
		}
		drops += l.In.Drops
	}
	return drops, nil
}

func (r result) readsOf(key string) []traffic.Record {
	return slices.DeleteFunc(slices.Clone(r.Records), func(r traffic.Record) bool { return r.Key != key || !isRead(r) || r.Error != "" })
}

// during sums up the moments in which any of the reads ran. The host's use is their mean.
func (r result) during(reads []traffic.Record) (sum moment) {
	var count float64
	for _, m := range r.Timeline {
		if slices.ContainsFunc(reads, func(r traffic.Record) bool { return r.Due < m.To && m.From < r.Due+r.Wait }) {
			sum.FromInstances += m.FromInstances
			sum.FromBucket += m.FromBucket
			count++
			sum.Host.Busy += (m.Host.Busy - sum.Host.Busy) / count
			sum.Host.Stolen += (m.Host.Stolen - sum.Host.Stolen) / count
		}
	}
	return sum
}

func printCrowds(w io.Writer, run, bucket result) {
	fmt.Fprintf(w, "== crowds on a file of 100 MB, in ten ranges, from %d machines; %s ==\n", run.Traffic.Machines, run.describe())
	fmt.Fprintf(w, "ms\tn\tp50\tp99\tfloor\tbucket p50\tp99\tgoal\tcopies a link took in\tinstances sent\tthe bucket\thost busy\twithheld\n")
	wait := func(r traffic.Record) time.Duration { return r.Wait }
	floor := pool{run}.floor()[0]
	for _, key := range traffic.CrowdCases() {
		reads := run.readsOf(key)
		if len(reads) == 0 {
			continue
		}
		bucketKey := traffic.CrowdFresh
		if key == traffic.CrowdOneMachine {
			bucketKey = key
		}
		ours, theirs := sorted(reads, wait), sorted(bucket.readsOf(bucketKey), wait)
		var mostReceived int64
		for _, r := range reads {
			mostReceived = max(mostReceived, r.Received)
		}
		meanwhile, size := run.during(reads), float64(reads[0].Size)
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%d %s\t%.1f\t%.1f\t%.1f\t%.0f%%\t%.1f%%\n", key, len(ours), ours.ms(0.5), ours.ms(0.99),
			sorted(floor.readsOf(key), wait).ms(0.99), theirs.ms(0.5), theirs.ms(0.99), crowdGoalMS, atMost(ours.ms(0.99), crowdGoalMS),
			float64(mostReceived)/size, float64(meanwhile.FromInstances)/size, float64(meanwhile.FromBucket)/size, 100*meanwhile.Host.Busy, 100*meanwhile.Host.Stolen)
	}
	fmt.Fprintf(w, "%.0f packets were dropped on their way to the readers.\n", run.Drops)
	fmt.Fprintln(w, "What instances and the bucket sent is in copies of the file. With the host over 80 % busy, the lab is the limit: use a larger SLOW.")
}
