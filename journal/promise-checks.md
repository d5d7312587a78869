# Checks against the list of promises

The numbers are those of [the list](../docs/testing/promise-list.md), and the runs are [the recorder's](../test/recorder/README.md).
