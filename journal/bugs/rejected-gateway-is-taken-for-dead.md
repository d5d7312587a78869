# A gateway that a firewall cut off with rejections was taken for dead, and bytes were collected under its reads

**State:** open only behind a firewall that forges TCP resets, and cuts it off from the bucket too. Its reads may fail. Taking it for silent would end that, and keep a dead gateway's garbage for six hours; that was not tried. The rest is fixed. **Found by:** a tester, by reading.

**How it showed.** A firewall that rejects, and does not drop, answers as a machine does whose process has ended. A few seconds after such a cut the collector deleted replaced objects that the gateway was still sending.
It also struck the gateway from [the register](bytes-collected-under-a-paused-gateway.md) for up to ten minutes, so that it was not spared in a later pause either.

**Cause.** A refused connection was the proof of death.

**Fix.** A gateway that has not reached the catalog for a second says so in the bucket, and again every 2 s. While that note is fresh the collector takes it for silent, and spares what it may be reading. Afterwards it registers anew.

A machine refuses with a TCP reset, and a firewall by default with an ICMP message. A dial fails alike after both, but Linux keeps the message for a socket that asks (`network.PortIsClosed`).
Only a reset now counts as death. `TestAFirewallThatRejectsIsNoClosedPort` in `internal/cluster/network` tries that with nftables in a network namespace, and is skipped without root or those tools.

A gateway that is cut off from the bucket too, behind forged resets, gives no sign that a dead one does not. Its reads of objects that are replaced meanwhile may fail, as after six hours of silence. They give no wrong byte.

**Why no fix keeps both promises.** Such a gateway and a dead process send every other node, and the bucket, the very same packets. So the collector must treat them alike. If it spares both, an ordinary crash
keeps garbage for six hours, where seconds are promised. If it spares neither, these reads can fail. Nobody else has checked this argument.

**Test.** `TestAGatewayBehindAFirewallThatRejectsIsNotTakenForDead` in `internal/metadata/gc`, which fails without the fix. `TestAGatewayBehindForgedResetsIsNotTakenForDead` is expected to fail.

**Cost.** Format 4. While the catalog is away, each gateway sends a PUT every 2 s. One that dies then keeps older garbage for 15 s more. One that dies behind a firewall that rejects keeps it for six hours, as a silent one does.
