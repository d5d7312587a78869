//go:build !linux

package member

// keepEtcdInMemory needs Linux's files in memory. Elsewhere etcd's database stays on the disk.
func keepEtcdInMemory() {}
