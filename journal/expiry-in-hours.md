Stands

# Expiring objects after hours

S3's lifecycle rules count days, rounded up to midnight, so an intermediate lived for 24 to 48 hours at least. Nothing here was timed.

- **An `Hours` element in the rule.** The SDKs refuse to send an element that they do not know, and drop it when they read. A tool that adds a rule of its own would write ours back without its hours. Not built.
- **A setting of Mayfly's own, through the admin port.** It needs a new record, a second kind of rule for the collector, `x-amz-expiration` and salvage to know, and the operator's password for what is a bucket owner's choice. Not built.
- **The hours in the rule's ID.** Chosen. Every client can set it, it survives every round trip, and no format changes. Copied to S3 itself, the rule deletes later and never sooner.
  The danger is somebody who raises `Days` to keep data longer and leaves the ID. So the days must be the hours rounded up, and any other pair is refused.

`mayfly expire` is then a plain S3 client. Its preview is a listing, judged by the `Date` of the store's answers.

A scan that keeps 500,000 objects was repeated only once a day. Rules in hours now have a scan of their own, every 15 minutes at that size, so a small scratch prefix does not have a large bucket scanned more often.
