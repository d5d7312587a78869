# Slow readers of an appended or copied object took a gateway past its memory limit

**State:** fixed. **Found by:** a tester. 1,000 slow readers of an object of 2,000 parts took a gateway of 500 MB to 856 MB, once the object had been appended to while one earlier reader went on.

**Cause.** Readers share their version's lists of blobs and parts. The gateway kept one such layout for each content, but appends and copies in parts give a content many. Each reader of a second layout kept its own lists.
Two more ways led to the same: a copy in many parts of a source with few blobs was never shared, and nothing charged for readers of different objects.

**Fix.** A layout is known by a hash of all that it says, and is compared whole before it is shared. Each is charged to the ledger once, as the number of requests that would cost as much, under the user of its first reader.

**Cost.** A read of an object of 64 parts or more hashes its lists, beside comparing them as before. A gateway whose memory is full gives SlowDown to a read that needs another large layout, where it used to pass its limit.
By the ledger's prices, and not by a measurement, that takes about 35 different objects of 10,000 parts at once at 256 MiB.

**Not built.** A stream needs only the blobs, which are a sixth of a layout. Letting go of the parts once the answer has begun would admit more readers.

**Tests.** `TestReadersShareEachLayoutOfAContentAndPayForItOnce`, `TestAFullGatewayRefusesOnlyReadsThatNeedAnotherLargeLayout` and `TestWhatAUserHoldsCountsAsItsRequestsDo`.
