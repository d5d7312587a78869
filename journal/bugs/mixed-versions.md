# Nodes of different versions worked together, and the older ones ignored what they did not know

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** By reading. An older gateway did not hold parts to their upload's encryption, so an object's claim could be false. An older member could not read newer entries, and reported lost history.
The CDK stack rolls any upgrade, and so mixes versions by itself.

**Cause.** Only a starting node compared formats, and two releases shared format 2.

**Fix.** [Format 3](../../docs/design/format.md#versions) keeps them apart. Members of two formats take each other for silent, and so never share an epoch. The catalog's head, which every read and commit begins with,
has a format that older gateways refuse by name, and new gateways refuse the older one. An old gateway's writes to a linked bucket do not touch the catalog, and nothing in this version can stop them.

**Test.** `TestTheHeadKeepsProgramsOfDifferentFormatsApart` in `internal/metadata/catalog` and `TestMembersOfTwoFormatsTakeEachOtherForSilent` in `internal/metadata/etcdnode`, which fail without the fix. `TestAnUpgradeUnderLoadLosesNothing` in `test` upgrades from real programs, as the guide says and one node at a time.

**Cost.** The upgrade to this version stops the store until the catalog has been rebuilt. A member's status has `member` in place of `name`.
