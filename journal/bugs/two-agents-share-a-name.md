# A paused agent's download of a deleted key broke off, because another agent had its name

**State:** fixed. No byte was wrong. **Found by:** a tester.

**How it showed.** Two agents on one machine were both given `--listen 127.0.0.1:0`. One was paused in a download, the key was deleted, and the gateways restarted. Its bytes were collected, in 2 of 2 runs. With fixed ports they stayed.

**Cause.** An agent's leases run out while a gateway hears its name, and the name was made of the host name and the flag. Agents in containers or on machines that share a host name had one name too.

**Fix.** An agent whose port the kernel picks takes a random name. On Linux the name also covers the kernel's boot and the network namespace (`agent/sign.go`).

**Test.** `TestOnlyAnAgentInAnothersPlaceHasItsName` in `internal/agent`, which fails without the fix. It covers the port, and not the namespace.

**Cost.** Such an agent has a new name after a restart, and so has any after a reboot, in a new container, or once after this upgrade. What its predecessor read in its last 30 s then stays uncollected until those tickets end, as for any agent that has ended.
