# Metadata that ends in a no-break space can get 503 in a linked bucket

**State:** open. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** Such a PUT, or a copy from an own bucket, got 503 at every try. The lab's server took the same value directly.

**Cause.** A link signs with Go's SDK, which [trims Unicode's spaces from a value, and sends it whole](no-break-space-spoils-a-signature.md). A server that trims only plain ones answers SignatureDoesNotMatch, which counts as a fault of the link. versitygw accepts it, and S3 was not tried.

**What was tried.** Nothing was built. To trim the value would store another. To sign it whole needs a signer of our own, and both spellings in turn while it is not known which S3 wants.

No one spelling serves both kinds of server: a test holds that versitygw takes such a value at the first try. So a link would also have to probe its bucket for the spelling. A search of public issue threads did not show which one S3 wants.

**Cost.** None.

**Test.** `TestALinkSignsTheNoBreakSpaceThatItSends` in `internal/linked` is expected to fail.
