# Power losses and one-way cuts, on separate machines

## The question

On one machine a killed process keeps what it wrote but never synced, and the lab cuts links in both directions. Members now keep their tables in Pebble without syncing each entry, and writes are staged.
Do the promises hold when unsynced writes are really lost, and links fail one way? Ten machines give each role a machine to lose.
