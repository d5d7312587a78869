package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/metadata/member/memberclient"
)

// The keys of one shard end in its number.
const (
	claimPrefix      = "shards/claim/"      // its owner; the key's revision is the term
	handoffPrefix    = "shards/legacy/"     // its instances, for the next owner
	pinsPrefix       = "shards/pins/"       // its pins, for the next owner
	recoveringPrefix = "shards/recovering/" // present while it draws on the recovery budget

	ledgerTimeout = time.Second
)

var errClaimLost = errors.New("the shard's claim has changed")

// shardRecords is the keepers' records in the catalog. Every write is conditional on the
// shard's claim. Only the pins are in the bucket too: the rest is rebuilt by running.
type shardRecords struct{ etcd *memberclient.Client }

type claimRecord struct {
	Owner   string `json:"owner"`
	Address string `json:"address"`
}

// read returns all claims, and the number of shards that are recovering.
func (l shardRecords) read(ctx context.Context) (r ownership.Reading, recovering int, err error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	reply, err := l.etcd.Txn(ctx).Then(
		clientv3.OpGet(memberclient.EpochKey), clientv3.OpGet(claimPrefix, clientv3.WithPrefix()), countRecovering(),
	).Commit()
	if err != nil {
		return r, 0, err
	}
	r = ownership.Reading{Revision: uint64(reply.Header.Revision), Claims: map[int]ownership.Claim{}}
	r.Epoch, err = epochOf(reply)
	if err != nil {
		return r, 0, err
	}
	for _, kv := range reply.Responses[1].GetResponseRange().Kvs {
		var record claimRecord
		shard, err := strconv.Atoi(strings.TrimPrefix(string(kv.Key), claimPrefix))
		err = errors.Join(err, json.Unmarshal(kv.Value, &record))
		if err != nil {
			return r, 0, fmt.Errorf("claim %s: %w", kv.Key, err)
		}
		r.Claims[shard] = ownership.Claim{Owner: record.Owner, Address: record.Address, Epoch: r.Epoch, Term: uint64(kv.ModRevision)}
	}
	return r, int(reply.Responses[2].GetResponseRange().Count), nil
}

// take replaces the expected claim, and returns what the last owner saved. Its Pins are nil only if they have no record.
func (l shardRecords) take(ctx context.Context, shard int, expect ownership.Claim, self claimRecord) (c ownership.Claim, handoff pool.Handoff, err error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	record, _ := json.Marshal(self)
	reply, err := l.etcd.Txn(ctx).If(claimIs(shard, expect)...).Then(
		clientv3.OpGet(memberclient.EpochKey),
		clientv3.OpGet(key(handoffPrefix, shard)),
		clientv3.OpPut(key(claimPrefix, shard), string(record)),
		clientv3.OpDelete(key(recoveringPrefix, shard)),
		clientv3.OpGet(key(pinsPrefix, shard)),
	).Commit()
	if err != nil {
		return c, handoff, err
	}
	if !reply.Succeeded {
		return c, handoff, errClaimLost
	}
	if saved := reply.Responses[1].GetResponseRange().Kvs; len(saved) > 0 && json.Unmarshal(saved[0].Value, &handoff) != nil {
		handoff = pool.Handoff{} // the shard starts cold
	}
	if saved := reply.Responses[4].GetResponseRange().Kvs; len(saved) > 0 {
		handoff.Pins = append([]pool.Pin{}, decodePins(saved[0].Value, time.Now())...)
	}
	c = ownership.Claim{Owner: self.Owner, Address: self.Address, Term: uint64(reply.Header.Revision)}
	c.Epoch, err = epochOf(reply)
	return c, handoff, err
}

// save records a shard's state, and returns the number of shards that are recovering.
func (l shardRecords) save(ctx context.Context, shard int, c ownership.Claim, handoff pool.Handoff, recovering bool) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	record, _ := json.Marshal(handoff)
	flag := clientv3.OpDelete(key(recoveringPrefix, shard))
	if recovering {
		flag = clientv3.OpPut(key(recoveringPrefix, shard), "")
	}
	reply, err := l.etcd.Txn(ctx).If(claimIs(shard, c)...).Then(
		clientv3.OpPut(key(handoffPrefix, shard), string(record)), flag, countRecovering(),
	).Commit()
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, errClaimLost
	}
	return int(reply.Responses[2].GetResponseRange().Count), nil
}

func (l shardRecords) savePins(ctx context.Context, shard int, c ownership.Claim, record []byte) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	reply, err := l.etcd.Txn(ctx).If(claimIs(shard, c)...).Then(clientv3.OpPut(key(pinsPrefix, shard), string(record))).Commit()
	if err == nil && !reply.Succeeded {
		return errClaimLost
	}
	return err
}

func key(prefix string, shard int) string { return prefix + strconv.Itoa(shard) }

// claimIs compares the epoch too: a shard that nobody has claimed has the revision 0 in every epoch.
func claimIs(shard int, c ownership.Claim) []clientv3.Cmp {
	same := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key(claimPrefix, shard)), "=", int64(c.Term))}
	if c.Epoch != 0 {
		same = append(same, clientv3.Compare(clientv3.Value(memberclient.EpochKey), "=", strconv.FormatUint(c.Epoch, 10)))
	}
	return same
}

func countRecovering() clientv3.Op {
	return clientv3.OpGet(recoveringPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
}

// epochOf reads the epoch from a transaction's first operation, so that it and the
// revision come from one and the same catalog.
func epochOf(reply *clientv3.TxnResponse) (uint64, error) {
	kvs := reply.Responses[0].GetResponseRange().Kvs
	if len(kvs) == 0 {
		return 0, nil
	}
	return strconv.ParseUint(string(kvs[0].Value), 10, 64)
}
