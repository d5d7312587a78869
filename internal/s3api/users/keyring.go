package users

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mayfly/internal/base/strictjson"
	"mayfly/internal/object"
	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/webidentity"
	"mayfly/internal/stripe"
)

// Keyring is one version of the users file, checked and indexed. It never changes.
//
// Expiring keys and tickets are stored nowhere, so they cannot be revoked one by one. Each
// carries the fingerprint of its grantor instead, and is honoured only while the keyring has that (but see Revocations).
type Keyring struct {
	users    map[string]User          // by access key
	weights  map[string]float64       // of every account, by name
	tenants  map[stripe.Tenant]string // the accounts' names
	roles    map[string]Grantor       // by name
	grantors map[Fingerprint]Grantor
	// unknown marks an empty keyring that stands for a file which cannot be read.
	unknown bool
}

// Grantor is a key, or one of a key's roles.
type Grantor struct {
	Fingerprint Fingerprint
	User        User
	Role        Role           // zero for the key itself
	Policy      *policy.Policy // the role's
}

// Fingerprint names an access key together with its secret, so it changes when either does.
type Fingerprint = [sha256.Size]byte

// Fingerprint returns the key's fingerprint.
func (u User) Fingerprint() Fingerprint {
	return sha256.Sum256([]byte(u.AccessKey + ":" + u.SecretKey))
}

// fingerprint also changes with whom the role trusts. It leaves out the policy, whose
// changes apply to the keys that have been issued already.
func (r Role) fingerprint(of User) Fingerprint {
	return sha256.Sum256(fmt.Appendf(nil, "role %q", []string{of.AccessKey, of.SecretKey, r.Name, r.Issuer, r.Audience, r.Subject}))
}

// Unknown reports whether the keyring is empty because the file could not be read.
func (k *Keyring) Unknown() bool { return k.unknown }

// User returns the entry that has an access key.
func (k *Keyring) User(accessKey string) (User, bool) {
	u, found := k.users[accessKey]
	return u, found
}

// Role returns the role of that name, or the zero Grantor.
func (k *Keyring) Role(name string) Grantor { return k.roles[name] }

// Grantor returns the key or role that has a fingerprint, or the zero Grantor.
func (k *Keyring) Grantor(f Fingerprint) Grantor { return k.grantors[f] }

// Weight returns an account's weight, or 0 if there is no such account.
func (k *Keyring) Weight(account string) float64 { return k.weights[account] }

// HasAccount reports whether some key belongs to an account.
func (k *Keyring) HasAccount(name string) bool { return k.Weight(name) > 0 }

// Find returns a grantor, unless it has been revoked. Once a key has a list of roles, the expiring keys
// that it issued outside them end, since it could not issue them now.
func (k *Keyring) Find(f Fingerprint, issued bool) (Grantor, bool) {
	g, stands := k.grantors[f]
	outsideRoles := issued && g.Role.Name == "" && g.User.Roles != nil
	return g, stands && !outsideRoles
}

// Reliance is what the users file must go on saying for an access to a bucket to stay allowed.
type Reliance struct {
	Grantor Fingerprint
	Issued  bool // the key was an expiring one
	Account string
	Listed  bool // the key had a list of buckets, and so reached them whoever owns them
	Bucket  string
}

// Upholds returns the grantor as it is now, and whether it still gives what was relied on.
func (k *Keyring) Upholds(r Reliance) (Grantor, bool) {
	if r.Grantor == (User{}).Fingerprint() { // an anonymous request rests on ACLs alone
		return Grantor{}, true
	}
	g, stands := k.Find(r.Grantor, r.Issued)
	reaches := slices.Contains(g.User.Buckets, r.Bucket) || g.User.Buckets == nil && !r.Listed
	return g, stands && reaches && g.User.Name == r.Account
}

// RoleTrusting returns a role that trusts the issuer and an audience that a token names: the wanted one, if it does.
func (k *Keyring) RoleTrusting(token string, wanted Role) Role {
	issuer, audiences := webidentity.Claims(token)
	trusts := func(r Role) bool {
		named := r.Issuer == issuer || r.Issuer == "https://"+issuer // Google leaves out the scheme
		return r.Issuer != "" && named && slices.Contains(audiences, r.Audience)
	}
	if trusts(wanted) {
		return wanted
	}
	for _, g := range k.roles {
		if trusts(g.Role) {
			return g.Role
		}
	}
	return Role{}
}

func newKeyring(users []User) (*Keyring, error) {
	k := &Keyring{users: map[string]User{}, weights: map[string]float64{}, tenants: map[stripe.Tenant]string{}, roles: map[string]Grantor{}, grantors: map[Fingerprint]Grantor{}}
	for i, u := range users {
		if err := k.add(i, u); err != nil {
			return nil, strictjson.EntryError{Index: i, Err: err}
		}
	}
	for _, u := range users {
		k.weights[u.Name] = cmp.Or(k.weights[u.Name], 1)
		k.tenants[stripe.TenantOf(u.Name)] = u.Name
	}
	return k, nil
}

func (k *Keyring) add(i int, u User) error {
	_, taken := k.users[u.AccessKey]
	switch {
	case u.Name == "" || u.AccessKey == "" || u.SecretKey == "":
		return fmt.Errorf("user %d needs a name, an access_key and a secret_key", i+1)
	case strings.ContainsAny(u.AccessKey, "/:,= "):
		return fmt.Errorf("user %q: an access key cannot hold a space or any of / : , =", u.Name)
	case taken:
		return fmt.Errorf("user %q: the access key is already taken", u.Name)
	case u.Buckets != nil && len(u.Buckets) == 0:
		return fmt.Errorf("user %q: an empty list of buckets would reach nothing; leave it out for no limit", u.Name)
	}
	for _, bucket := range u.Buckets {
		if err := object.CheckBucketName(bucket); err != nil {
			return fmt.Errorf("user %q: %w", u.Name, err)
		}
	}
	k.users[u.AccessKey] = u
	if err := k.addWeight(u); err != nil {
		return fmt.Errorf("user %q: %w", u.Name, err)
	}
	k.grantors[u.Fingerprint()] = Grantor{Fingerprint: u.Fingerprint(), User: u}
	for _, r := range u.Roles {
		if err := k.addRole(u, r); err != nil {
			return fmt.Errorf("user %q, role %q: %w", u.Name, r.Name, err)
		}
	}
	return nil
}

func (k *Keyring) addWeight(u User) error {
	const least, most = 0.01, 1000
	if u.Weight == nil {
		return nil
	}
	if *u.Weight < least || *u.Weight > most {
		return fmt.Errorf("a weight must be from %v to %v", least, most)
	}
	if earlier, given := k.weights[u.Name]; given && earlier != *u.Weight {
		return fmt.Errorf("its keys give the weights %v and %v, but an account has only one", earlier, *u.Weight)
	}
	k.weights[u.Name] = *u.Weight
	return nil
}

func (k *Keyring) addRole(u User, r Role) (err error) {
	_, taken := k.roles[r.Name]
	forWeb := r.Issuer != "" || r.Audience != "" || r.Subject != ""
	switch {
	case taken || !ValidIAMName(r.Name):
		return errors.New("a role needs a name of its own, of up to 64 letters, digits or characters of _+=,.@-")
	case forWeb && (r.Audience == "" || r.Subject == "" || !webidentity.SafeURL(r.Issuer)):
		return errors.New("a web identity needs an audience, a subject, and an issuer that is an https URL or on loopback")
	}
	g := Grantor{Fingerprint: r.fingerprint(u), User: u, Role: r}
	if r.Policy != nil {
		g.Policy, err = policy.Parse(string(r.Policy))
		if err != nil {
			return err
		}
	}
	k.roles[r.Name] = g
	k.grantors[g.Fingerprint] = g
	return nil
}
