package cluster

import (
	"net/http"
	"net/netip"

	"mayfly/internal/cluster/network"
)

// secure prepares for --tls and --https. The lab knows the cluster's secret, so
// it can make itself a node's certificate, and lend it to the public ports.
func (l *layout) secure() {
	l.web = http.DefaultClient
	if !l.flags.TLS && !l.flags.HTTPS {
		return
	}
	hosts := []string{"127.0.0.1", "localhost"}
	for _, machine := range l.flags.Machines {
		hosts = append(hosts, machine.Address.String())
	}
	self, err := network.New(network.Config{InternalTLS: true, ClusterSecret: l.home.secrets.Cluster}, hosts...)
	l.note(err)
	if err != nil {
		return
	}
	l.web = &http.Client{Transport: &http.Transport{TLSClientConfig: self.ClientTLS()}}
	if l.flags.HTTPS {
		files, err := self.WriteFiles(l.home.path("tls"))
		l.note(err)
		l.description.CA = files.CA
		l.certificateFlags = []string{"--tls-cert", files.Cert, "--tls-key", files.Key}
	}
}

func urlOver(encrypted bool, address netip.AddrPort) string {
	if encrypted {
		return "https://" + address.String()
	}
	return url(address)
}
