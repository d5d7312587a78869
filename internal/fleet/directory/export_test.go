package directory

// Owners returns the name of each shard's owner, or "" where none is known.
func (k *Keeper) Owners() []string {
	k.mu.RLock()
	defer k.mu.RUnlock()
	owners := make([]string, len(k.shards))
	for i := range owners {
		owners[i] = k.table.Claim(i).Owner
	}
	return owners
}
