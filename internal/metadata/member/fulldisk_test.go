package member

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"mayfly/internal/cluster/network"
)

func TestAMemberOutlivesALogThatEtcdCannotCreate(t *testing.T) {
	peers, err := types.NewURLsMap("a=http://127.0.0.1:1")
	if err != nil {
		t.Fatal(err)
	}
	id := credentials{dir: t.TempDir(), name: "a", peers: peers, founder: true}
	m := &Member{cfg: Config{Network: new(network.Network)}}
	cfg := m.serverConfig(id, slog.New(slog.DiscardHandler))
	cfg.DedicatedWALDir = filepath.Join(os.DevNull, "wal")
	if _, err := newServer(cfg, 1); err == nil || !strings.Contains(err.Error(), "failed to create WAL") {
		t.Error(err)
	}
}
