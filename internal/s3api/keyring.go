package s3api

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/webidentity"
	"mayfly/internal/stripe"
)

// keyring is one version of the users file, checked and indexed. It never changes.
//
// Expiring keys and tickets are stored nowhere, so they cannot be revoked one by one. Each
// carries the fingerprint of its grantor instead, and is honoured only while the keyring has that.
type keyring struct {
	users    map[string]User          // by access key
	weights  map[string]float64       // of every account, by name
	tenants  map[stripe.Tenant]string // the accounts' names
	roles    map[string]grantor       // by name
	grantors map[fingerprint]grantor
	// unknown marks an empty keyring that stands for a file which cannot be read.
	unknown bool
}

// grantor is a key, or one of a key's roles.
type grantor struct {
	fingerprint fingerprint
	user        User
	role        Role           // zero for the key itself
	policy      *policy.Policy // the role's
}

// fingerprint names an access key together with its secret, so it changes when either does.
type fingerprint = [sha256.Size]byte

func (u User) fingerprint() fingerprint {
	return sha256.Sum256([]byte(u.AccessKey + ":" + u.SecretKey))
}

// fingerprint also changes with whom the role trusts. It leaves out the policy, whose
// changes apply to the keys that have been issued already.
func (r Role) fingerprint(of User) fingerprint {
	return sha256.Sum256(fmt.Appendf(nil, "role %q", []string{of.AccessKey, of.SecretKey, r.Name, r.Issuer, r.Audience, r.Subject}))
}

// find returns a grantor, if it still stands. Once a key has a list of roles, the expiring keys
// that it issued outside them end, since it could not issue them now.
func (k *keyring) find(f fingerprint, issued bool) (grantor, bool) {
	g, stands := k.grantors[f]
	outsideRoles := issued && g.role.Name == "" && g.user.Roles != nil
	return g, stands && !outsideRoles
}

// roleTrusting returns a role that trusts the issuer and an audience that a token names: the wanted one, if it does.
func (k *keyring) roleTrusting(token string, wanted Role) Role {
	issuer, audiences := webidentity.Claims(token)
	trusts := func(r Role) bool {
		named := r.Issuer == issuer || r.Issuer == "https://"+issuer // Google leaves out the scheme
		return r.Issuer != "" && named && slices.Contains(audiences, r.Audience)
	}
	if trusts(wanted) {
		return wanted
	}
	for _, g := range k.roles {
		if trusts(g.role) {
			return g.role
		}
	}
	return Role{}
}

func newKeyring(users []User) (*keyring, error) {
	k := &keyring{users: map[string]User{}, weights: map[string]float64{}, tenants: map[stripe.Tenant]string{}, roles: map[string]grantor{}, grantors: map[fingerprint]grantor{}}
	for i, u := range users {
		_, taken := k.users[u.AccessKey]
		switch {
		case u.Name == "" || u.AccessKey == "" || u.SecretKey == "":
			return nil, fmt.Errorf("user %d needs a name, an access_key and a secret_key", i+1)
		case strings.ContainsAny(u.AccessKey, "/:,= "):
			return nil, fmt.Errorf("user %q: an access key cannot hold a space or any of / : , =", u.Name)
		case taken:
			return nil, fmt.Errorf("user %q: the access key is already taken", u.Name)
		case u.Buckets != nil && len(u.Buckets) == 0:
			return nil, fmt.Errorf("user %q: an empty list of buckets would reach nothing; leave it out for no limit", u.Name)
		}
		k.users[u.AccessKey] = u
		if err := k.addWeight(u); err != nil {
			return nil, fmt.Errorf("user %q: %w", u.Name, err)
		}
		k.grantors[u.fingerprint()] = grantor{fingerprint: u.fingerprint(), user: u}
		for _, r := range u.Roles {
			if err := k.addRole(u, r); err != nil {
				return nil, fmt.Errorf("user %q, role %q: %w", u.Name, r.Name, err)
			}
		}
	}
	for _, u := range users {
		k.weights[u.Name] = cmp.Or(k.weights[u.Name], 1)
		k.tenants[stripe.TenantOf(u.Name)] = u.Name
	}
	return k, nil
}

func (k *keyring) hasAccount(name string) bool { return k.weights[name] > 0 }

func (k *keyring) addWeight(u User) error {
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

func (k *keyring) addRole(u User, r Role) (err error) {
	_, taken := k.roles[r.Name]
	forWeb := r.Issuer != "" || r.Audience != "" || r.Subject != ""
	switch {
	case taken || !validIAMName(r.Name):
		return errors.New("a role needs a name of its own, of up to 64 letters, digits or characters of _+=,.@-")
	case r.MaxSeconds < 0:
		return errors.New("max_seconds must not be negative")
	case forWeb && (r.Audience == "" || r.Subject == "" || !webidentity.SafeURL(r.Issuer)):
		return errors.New("a web identity needs an audience, a subject, and an issuer that is an https URL or on loopback")
	}
	g := grantor{fingerprint: r.fingerprint(u), user: u, role: r}
	if r.Policy != nil {
		g.policy, err = policy.Parse(string(r.Policy))
		if err != nil {
			return err
		}
	}
	k.roles[r.Name] = g
	k.grantors[g.fingerprint] = g
	return nil
}
