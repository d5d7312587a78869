package memberclient

import (
	"maps"
	"sync"

	"mayfly/internal/cluster/storeid"
)

// One of a client's addresses may lead to another store's catalog, by a slip or because the
// address has been reused. No call may go there: a scan or a watch does not say whose keys it brings.
// Three facts rule that out, at no cost to any call:
//
//  1. An etcd is bound to one store for good (identity.Bind).
//  2. A connection is dialled only once, so it leads to one etcd for as long as it lasts.
//  3. No call uses a connection until a probe on it has found the client's own store.
//
// The client's own store is the first that any member names. Whether that is the store in
// the bucket is for the caller to check, once, with identity.InCatalog, and to correct with KeepTo.

// storeCheck keeps a client to one store.
type storeCheck struct {
	off bool

	mu        sync.Mutex
	own       storeid.Store
	strangers map[string]storeid.Store // by address
}

// admit reports whether calls may go to the member at address, which has named that store.
func (c *storeCheck) admit(address string, named storeid.Store) bool {
	if c.off || named.ID == "" {
		return c.off
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own.ID == "" {
		c.own = named
	}
	if !c.own.Is(named) {
		c.strangers[address] = named
		return false
	}
	return true
}

// forget is called when the connection to address has ended.
func (c *storeCheck) forget(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.strangers, address)
}

// KeepTo makes store the client's own. Calls may go to the former one for as long as a probe takes,
// so the caller must not have begun to rely on them, and waits until identity.InCatalog names store.
func (c *Client) KeepTo(store storeid.Store) {
	c.stores.mu.Lock()
	defer c.stores.mu.Unlock()
	c.stores.own = store
	maps.DeleteFunc(c.stores.strangers, func(_ string, named storeid.Store) bool { return store.Is(named) })
}

// Strangers returns the addresses at which another store's catalog answers now, and those stores.
func (c *Client) Strangers() map[string]storeid.Store {
	c.stores.mu.Lock()
	defer c.stores.mu.Unlock()
	return maps.Clone(c.stores.strangers)
}
