Stands

# What a read byte costs, and sealing it once

**A chunk is sealed once for the link to instances, and no stored format changes.** A cipher and a TLS record layer of our own
are [a trial](trials/own-tls-records.patch) only.

**A stalled instance** is invoked again after 140 ms of quiet, and not 44, since the profile `bursts` keeps a busy one silent for up to 100 ms.

## Spills were the slowest small reads

A gateway that was a quarter full took its demand for its capacity.
