package target

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// CatalogLeader returns the lab's name for the member that leads, given the members' plain addresses in order.
func CatalogLeader(ctx context.Context, members []string) (string, error) {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: members, Context: ctx})
	if err != nil {
		return "", err
	}
	defer etcd.Close()
	for i, member := range members {
		if status, err := etcd.Status(ctx, member); err == nil && status.Leader == status.Header.MemberId {
			return fmt.Sprintf("catalog-%d", i), nil
		}
	}
	return "", errors.New("no member of the catalog says that it leads")
}
