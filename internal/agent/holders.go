package agent

// This file keeps a download's ticket usable when the agent's profile comes to name another key or role.
//
// A ticket is sealed to its holder: the key or the role from which the agent's expiring keys then came. So for each
// holder the agent remembers its latest key, and where to get another, and shows each ticket with its own holder's.

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// mostHolders is more rotations than a download outlasts.
const mostHolders = 16

// sourcedKey is a key, and the configuration that yielded it.
type sourcedKey struct {
	aws.Credentials
	source aws.CredentialsProvider
}

// noteHolder records that gateways know a key as that holder's.
func (s *signer) noteHolder(holder string, key aws.Credentials) {
	if fetched := s.fetched.Load(); fetched != nil && fetched.AccessKeyID == key.AccessKeyID {
		s.byHolder.Add(holder, *fetched)
	}
	s.holder.Store(&holder)
}

// keyOf returns the key with which to show a holder's tickets.
func (s *signer) keyOf(ctx context.Context, holder string) aws.Credentials {
	latest, known := s.byHolder.Get(holder)
	if known && holder != *s.holder.Load() { // so keepKey no longer renews it
		if renewed, err := latest.source.Retrieve(ctx); err == nil {
			return renewed
		}
	}
	if known && !latest.Expired() { // no gateway may have said yet whose a newer key is
		return latest.Credentials
	}
	return s.key()
}
