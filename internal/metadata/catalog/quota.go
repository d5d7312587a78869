package catalog

// How quotas are kept.
//
// Each bucket, and each user who owns buckets, has an account: a record of the objects and bytes that it stores, and of
// its quota. The judge changes the account in the same entry as the versions and parts, so whatever rebuilds those
// rebuilds it too. A copy counts in full, as on S3, and so do the parts of open uploads.
//
// The judge refuses an op that would take an account past its quota. An op that adds nothing always passes, so
// deletes and smaller overwrites go on. An intent is counted only when it is settled, since it may yet be
// cancelled. But nothing can refuse it then, so while it is open the judge keeps its room free.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// A gateway remembers the owners of knownBuckets buckets. If no quota applied to one, it skips the check for
// unlimitedFor. A write of alwaysAsked bytes or more is checked anyway, since it will not notice one more read.
const (
	knownBuckets = 1024
	unlimitedFor = time.Second
	alwaysAsked  = 16 << 20
)

// Holder names an account: a bucket's if Bucket is set, and otherwise a user's.
type Holder struct {
	Bucket string `json:"bucket,omitempty"`
	User   string `json:"user,omitempty"`
}

const bucketAccounts, userAccounts = accountKeys + "b", accountKeys + "u"

func (h Holder) key() string {
	if h.Bucket != "" {
		return bucketAccounts + h.Bucket
	}
	return userAccounts + h.User
}

func holderAt(key string) Holder {
	if name, isBucket := strings.CutPrefix(key, bucketAccounts); isBucket {
		return Holder{Bucket: name}
	}
	return Holder{User: strings.TrimPrefix(key, userAccounts)}
}

// holdersOf returns the accounts in which a bucket's contents count.
func holdersOf(bucket, owner string) []Holder { return []Holder{{Bucket: bucket}, {User: owner}} }

// Amount is what is stored, or a change to that.
type Amount struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

func (a Amount) plus(b Amount) Amount  { return Amount{a.Objects + b.Objects, a.Bytes + b.Bytes} }
func (a Amount) minus(b Amount) Amount { return Amount{a.Objects - b.Objects, a.Bytes - b.Bytes} }

// amountOf is zero for an absent version.
func amountOf(v *object.Version) Amount {
	if v == nil {
		return Amount{}
	}
	return Amount{Objects: 1, Bytes: v.Size}
}

// amountOfParts counts a loan in full, since it keeps all its bytes stored, and so nothing for the parts that borrow them.
func amountOfParts(parts ...object.Part) (sum Amount) {
	for _, p := range parts {
		if !p.Borrowed {
			sum.Bytes += p.Size
		}
	}
	return sum
}

// Quota is the most that an account may store. A nil field sets no limit.
type Quota struct {
	Objects *int64 `json:"objects,omitempty"`
	Bytes   *int64 `json:"bytes,omitempty"`
}

// Account is what a bucket or a user stores, and may store.
type Account struct {
	Holder
	Used  Amount `json:"used"`
	Quota Quota  `json:"quota"`
}

// record has no value for an account that stores nothing and has no quota, which deletes its key.
func (a Account) record() Pair {
	if a == (Account{Holder: a.Holder}) {
		return Pair{Key: a.key()}
	}
	return Pair{a.key(), codec.Encode(a, codeAccount)}
}

func parseAccount(p Pair) (a Account, err error) {
	if p.Value != nil {
		a, err = codec.Decode(p.Value, codeAccount)
	}
	a.Holder = holderAt(p.Key)
	return a, err
}

// refusal says why the account cannot grow so, or is nil.
func (a Account) refusal(growth Amount) error {
	exceeds := func(used, more int64, limit *int64) bool { return limit != nil && more > 0 && used+more > *limit }
	objects := exceeds(a.Used.Objects, growth.Objects, a.Quota.Objects)
	bytes := exceeds(a.Used.Bytes, growth.Bytes, a.Quota.Bytes)
	switch {
	case objects && a.Bucket != "":
		return object.ErrBucketObjectsQuota
	case objects:
		return object.ErrUserObjectsQuota
	case bytes && a.Bucket != "":
		return object.ErrBucketBytesQuota
	case bytes:
		return object.ErrUserBytesQuota
	}
	return nil
}

func (s *state) account(h Holder) Account {
	key := h.key()
	a, err := parseAccount(Pair{key, s.get(key)})
	s.check(err)
	return a
}

func (s *state) addTo(h Holder, change Amount) {
	a := s.account(h)
	a.Used = a.Used.plus(change)
	record := a.record()
	s.put(record.Key, record.Value)
}

// accountsOf returns the keys of the accounts in which some buckets count. A name may be repeated, or empty.
func (s *state) accountsOf(buckets []string) (keys []string) {
	slices.Sort(buckets)
	for _, bucket := range slices.Compact(buckets) {
		if bucket == "" {
			continue
		}
		for _, holder := range s.holders(bucket) {
			keys = append(keys, holder.key())
		}
	}
	return keys
}

// holders returns none for a bucket that is gone. The uploads that it left behind stopped counting then.
func (s *state) holders(bucket string) []Holder {
	b := load(s, bucketKey(bucket), skimBucket)
	if b == nil {
		return nil
	}
	return holdersOf(bucket, b.Owner)
}

// count is told of every change to what a bucket stores.
func (s *state) count(bucket string, change Amount) {
	if s.staging != nil {
		s.staging.growth = s.staging.growth.plus(change)
	} else if change != (Amount{}) {
		for _, h := range s.holders(bucket) {
			s.addTo(h, change)
		}
	}
}

// checkQuotas refuses a change for which the bucket or its owner has no room.
func (s *state) checkQuotas(bucket string, growth Amount) error {
	return s.checkQuotasWithout(Amount{}, bucket, growth)
}

// checkQuotasWithout is checkQuotas, as if something that the bucket stores had left already.
func (s *state) checkQuotasWithout(leaving Amount, bucket string, growth Amount) error {
	for _, h := range s.holders(bucket) {
		a := s.account(h)
		if a.Quota == (Quota{}) {
			continue
		}
		a.Used = a.Used.plus(s.intents.reservedIn(h)).minus(leaving)
		if err := a.refusal(growth); err != nil {
			return err
		}
	}
	return nil
}

// reservedIn returns the most that the open intents can add to an account. Room that one would free does not count,
// since it may be cancelled.
func (t *intents) reservedIn(h Holder) (sum Amount) {
	for _, in := range t.all {
		if slices.Contains(in.holders, h) {
			sum = sum.plus(Amount{max(in.growth.Objects, 0), max(in.growth.Bytes, 0)})
		}
	}
	return sum
}

// SetQuota sets the limits that it gives, and keeps the other. If it gives none, it removes both.
// A bucket's quota stays with its name, so that its owner cannot shed it by making the bucket anew.
type SetQuota struct {
	Holder
	Quota Quota `json:"quota"`
}

func (o SetQuota) code(c *codec.Coder) Op {
	c.Text(&o.Bucket)
	c.Text(&o.User)
	codeQuota(c, &o.Quota)
	return o
}

func (o SetQuota) scope() scope {
	return scope{reads: []string{o.key(), bucketKey(o.Bucket)}, undoes: []string{o.key()}, makes: []string{o.key()}}
}

func (o SetQuota) apply(s *state) error {
	a := s.account(o.Holder)
	if o.Bucket != "" && s.get(bucketKey(o.Bucket)) == nil && a.Quota == (Quota{}) {
		return object.ErrNoSuchBucket
	}
	if o.Quota.Objects != nil || o.Quota == (Quota{}) {
		a.Quota.Objects = o.Quota.Objects
	}
	if o.Quota.Bytes != nil || o.Quota == (Quota{}) {
		a.Quota.Bytes = o.Quota.Bytes
	}
	return s.store(a.record())
}

// TryQuota changes nothing. It is refused if a quota would now refuse a version of that Size, or that Part of an Upload.
type TryQuota struct {
	Bucket      object.BucketRef
	Key, Upload string
	Part        int // 0 for a version
	Size        int64
}

func (o TryQuota) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.Upload)
	codec.Number(c, &o.Part)
	codec.Number(c, &o.Size)
	return o
}

// record is the key of what the write would replace.
func (o TryQuota) record() string {
	if o.Part == 0 {
		return versionKey(o.Bucket.Name, o.Key)
	}
	content, _ := object.UploadContent(o.Upload)
	return partKey(content, o.Part)
}

// most is what the write adds if it replaces nothing.
func (o TryQuota) most() Amount {
	if o.Part == 0 {
		return Amount{Objects: 1, Bytes: o.Size}
	}
	return Amount{Bytes: o.Size}
}

func (o TryQuota) scope() scope {
	return scope{bucket: o.Bucket.Name, reads: []string{bucketKey(o.Bucket.Name), o.record()}}
}

func (o TryQuota) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	var replaced Amount
	if o.Part == 0 {
		replaced = amountOf(load(s, o.record(), summariseVersion))
	} else if old := load(s, o.record(), codePartRecord); old != nil {
		replaced = amountOfParts(*old)
	}
	for _, h := range s.holders(o.Bucket.Name) { // without the intents, since one may be an earlier try at the same write
		if err := s.account(h).refusal(o.most().minus(replaced)); err != nil {
			return err
		}
	}
	return nil
}

// knownBucket is what NearQuota remembers.
type knownBucket struct {
	owner     string
	unlimited time.Time // when no quota applied
}

// NearQuota reports whether a write is so near to a quota that it is worth committing o first. Only the judge can
// refuse it, since the accounts that readers see lack the staged writes of the last moment, which may have freed room.
func (c *Catalog) NearQuota(ctx context.Context, o TryQuota) (near bool, _ error) {
	b, known := c.knownBuckets.Get(o.Bucket)
	if o.Size < alwaysAsked && time.Since(b.unlimited) < unlimitedFor {
		return false, nil
	}
	if !known {
		s, _, err := c.readIn(ctx, o.Bucket)
		if err != nil {
			return false, err
		}
		b.owner = s.bucket.Owner
	}
	b.unlimited = time.Now()
	holders := holdersOf(o.Bucket.Name, b.owner)
	_, values, err := c.read(ctx, holders[0].key(), holders[1].key())
	if err != nil {
		return false, err
	}
	for i, value := range values {
		a, err := parseAccount(Pair{holders[i].key(), value})
		if err != nil {
			return false, err
		}
		if a.Quota != (Quota{}) {
			b.unlimited = time.Time{}
		}
		near = near || a.refusal(o.most()) != nil
	}
	c.knownBuckets.Add(o.Bucket, b)
	return near, nil
}

// Accounts returns those that store anything or have a quota: first the buckets', and then the users', each by name.
func (s *Snapshot) Accounts(ctx context.Context) ([]Account, error) {
	all := accounts{}
	err := s.each(ctx, under(accountKeys), func(p Pair) (err error) {
		all[holderAt(p.Key)], err = parseAccount(p)
		return err
	})
	if err != nil {
		return nil, err
	}
	unsettled, err := s.Unsettled(ctx)
	if err != nil {
		return nil, err
	}
	ahead := map[string]Amount{}
	for _, in := range unsettled {
		ahead[in.Bucket] = ahead[in.Bucket].plus(in.growth)
	}
	buckets, err := s.ListBuckets(ctx)
	for _, b := range buckets {
		for _, h := range holdersOf(b.Name, b.Owner) {
			all.add(h, ahead[b.Name])
		}
	}
	return all.sorted(), err
}

type accounts map[Holder]Account

func (all accounts) add(h Holder, change Amount) {
	all[h] = Account{h, all[h].Used.plus(change), all[h].Quota}
}

// sorted leaves out those that have no record.
func (all accounts) sorted() []Account {
	list := slices.SortedFunc(maps.Values(all), func(a, b Account) int { return strings.Compare(a.key(), b.key()) })
	return slices.DeleteFunc(list, func(a Account) bool { return a.record().Value == nil })
}

// Records visits a catalog's records, in the order of their keys. Snapshot.Records is one.
type Records = func(ctx context.Context, visit func(Pair) error) error

// WithAccounts returns the same records, but with accounts that are counted from the others. It keeps the quotas.
func WithAccounts(records Records) Records {
	return func(ctx context.Context, visit func(Pair) error) error {
		t := tally{accounts: accounts{}, owners: map[string]string{}, stored: map[string]Amount{}, parts: map[stripe.ContentID]Amount{}}
		err := records(ctx, func(p Pair) error {
			if err := t.note(p); err != nil || strings.HasPrefix(p.Key, accountKeys) {
				return err
			}
			return visit(p)
		})
		if err != nil {
			return err
		}
		for _, a := range t.result() { // whose keys sort last
			if err := visit(a.record()); err != nil {
				return err
			}
		}
		return nil
	}
}

// tally needs the records in order: buckets and parts come before uploads.
type tally struct {
	accounts
	owners map[string]string // by bucket
	stored map[string]Amount // likewise
	parts  map[stripe.ContentID]Amount
}

func (t tally) note(p Pair) error {
	kind, name := p.Key[:1], p.Key[1:]
	bucket, _, _ := strings.Cut(name, "/")
	switch kind {
	case bucketKeys:
		b, err := codec.Decode(p.Value, skimBucket)
		t.owners[name] = b.Owner
		return err
	case versionKeys:
		v, err := codec.Decode(p.Value, summariseVersion)
		t.stored[bucket] = t.stored[bucket].plus(amountOf(&v))
		return err
	case partKeys:
		part, err := codec.Decode(p.Value, codePartRecord)
		content := stripe.ContentID([]byte(name))
		t.parts[content] = t.parts[content].plus(amountOfParts(part))
		return err
	case uploadKeys:
		u, err := codec.Decode(p.Value, codeUploadRecord)
		if _, exists := t.owners[bucket]; exists {
			content, _ := object.UploadContent(u.ID)
			t.stored[bucket] = t.stored[bucket].plus(t.parts[content])
		}
		return err
	case accountKeys:
		a, err := parseAccount(p)
		t.accounts[a.Holder] = Account{Holder: a.Holder, Quota: a.Quota}
		return err
	}
	return nil
}

func (t tally) result() []Account {
	for bucket, stored := range t.stored {
		t.add(Holder{Bucket: bucket}, stored)
		if owner, known := t.owners[bucket]; known { // salvage may have lost the bucket's record
			t.add(Holder{User: owner}, stored)
		}
	}
	return t.sorted()
}
