package agent

// This file tells a mount which tries of its change may take effect (protocol.TriesHeader). The mount can then repeat
// the change safely even if this agent dies, as the agent does when a gateway dies (repeat.go).

import (
	"cmp"
	"net/http"

	"mayfly/internal/protocol"
)

func (u *upload) tellsTries() bool { return u.r.Header.Get(protocol.TriesHeader) != "" }

// takeTries has the gateway recall the tries that the mount names, if it names any.
func (u *upload) takeTries() {
	if !u.tellsTries() {
		return
	}
	u.w.Header().Set(protocol.TriesHeader, protocol.NoTry)
	if ids := u.r.Header.Get(protocol.TriesHeader); ids != protocol.NoTry {
		u.id = ids
		u.held = true
	}
}

// tellTries passes a gateway's question on. The client's TCP must acknowledge that before the gateway gets its reply.
// The final answer will have the same header.
func (u *upload) tellTries() {
	if u.tellsTries() && u.begun == nil {
		u.w.Header().Set(protocol.TriesHeader, cmp.Or(u.id, protocol.UnnamedTry))
		u.w.WriteHeader(http.StatusProcessing)
	}
}

// withdrawTries passes on a gateway's word that no try has taken effect, or ever will.
func (u *upload) withdrawTries(answer *http.Response) {
	if u.tellsTries() && answer.Header.Get(protocol.UnmadeHeader) != "" {
		u.w.Header().Set(protocol.TriesHeader, protocol.NoTry)
	}
}
