# Zones

**The problem.** With one fleet over three zones, two thirds of the bytes cross a border twice, at $0.02 a GB.

**The design.** Each zone has its own shards, functions and [homes](homes.md), and the bucket is the way across. There is one catalog and one roster.
Shards are numbered across all zones, so a delete, an eviction and a pin reach each zone by the calls that were there already.

`--zones` lists the zones, and without it nothing changes. Taking zones from the roster alone would have needed no list, but a gateway that learnt its zone
from EC2 after an upgrade would have called functions that do not exist, and the size of each zone's fleet would have depended on who is alive.
