# With wide stripes, decoding takes a gateway past its memory limit

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With `--stripe 24+8`, the coder grew with every piece that needed parity.

**Cause.** The library keeps the inverted matrix of each set of columns for ever. A read decodes from whichever columns come first, and there are ten million such sets.

**Fix.** That cache is off, for every shape.

**Test.** `TestDecodingKeepsNothingForEachSetOfColumns` in `internal/stripe`, which fails without the fix.

**Cost.** One small matrix is inverted for each piece that needs parity. Not measured.
