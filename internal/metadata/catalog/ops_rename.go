package catalog

import (
	"cmp"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// hiddenTokenKeys is beyond every slot of tokenKeys.
const hiddenTokenKeys = tokenKeys + "\xff"

// Rename moves a version to another key of its bucket, in one step. It is never staged, since it notes a deletion in a
// record that other keys share.
type Rename struct {
	Bucket object.BucketRef
	object.Rename
	Time time.Time
}

func (o Rename) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.From)
	codeCondition(c, &o.FromIf)
	c.Text(&o.To)
	codeCondition(c, &o.ToIf)
	codec.Number(c, &o.Token.Name)
	codec.Number(c, &o.Token.Request)
	c.Time(&o.Time)
	return o
}

func (o Rename) scope() scope {
	sc := keyScope(o.Bucket, o.To)
	source := Delete{Bucket: o.Bucket, Key: o.From}.scope()
	sc.reads = append(append(sc.reads, source.reads...), o.tokenPlace().slot)
	sc.changes = append(sc.changes, source.changes...)
	sc.undoes = append(sc.undoes, source.undoes...)
	sc.makes = append(sc.makes, source.makes...)
	sc.regrants = regrant{key: versionKey(o.Bucket.Name, o.To), source: versionKey(o.Bucket.Name, o.From)}
	sc.grows = len(o.To) > len(o.From)
	return sc
}

func (o Rename) dated(now time.Time) Op {
	o.Time = now
	return o
}

// tokenPlace is in a table like those of origin.go, which has the requests of the last half a million tokens.
func (o Rename) tokenPlace() place { return placeOf(tokenKeys, o.Token.Name, "") }

// hiddenPlace is in a second such table. Anybody who guesses a token can work out its tokenPlace, and push it out with 32
// renames. This place depends on the store's id, which no client knows. The first table outlasts that id, as in a backup.
func (o Rename) hiddenPlace(store uint64) place {
	return placeOf(hiddenTokenKeys, o.Token.Name, ordered(store))
}

func (o Rename) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	if o.Token == (object.ClientToken{}) {
		return o.move(s)
	}
	token, hidden := o.tokenPlace(), o.hiddenPlace(s.head.Store)
	request := o.Token.Request | 1 // a rank of 0 stands for none
	switch cmp.Or(hidden.rankIn(s.slotOf(hidden)), token.rankIn(s.slotOf(token))) {
	case request:
		return nil
	case 0:
		err := o.move(s)
		if err == nil {
			s.raiseRank(token, request)
			s.raiseRank(hidden, request)
		}
		return err
	}
	return object.ErrTokenReused
}

func (o Rename) move(s *state) error {
	source, err := s.existing(o.Bucket, o.From)
	if err != nil {
		return err
	}
	if err := s.judgeDates(o.FromIf, source, o.Time); err != nil {
		return err
	}
	old := load(s, versionKey(o.Bucket.Name, o.To), codeVersion)
	if old == nil && !o.ToIf.ModifiedSince.IsZero() {
		return object.ErrPreconditionFailed
	}
	if err := s.judgeDates(o.ToIf, old, o.Time); err != nil || o.From == o.To {
		return err
	}
	moved := *source
	moved.Completed = o.Time // it keeps its date, as on S3, but is new to this key
	s.replaceByCopy(o.Bucket.Name, o.To, old, &moved)
	s.replace(o.Bucket.Name, o.From, source, nil)
	s.noteRename(o.Bucket.Name, o.From, source)
	return nil
}
