# One presigned upload could be turned into a lifecycle rule or an ACL

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An application presigned one upload with boto3's defaults, and the type that the uploader named. With no key, the uploader used
that signature to give the bucket a rule that expired all its objects, or to grant itself full control.

**Cause.** Signature Version 2 signs lines, and puts parameters on the last one unescaped. A type with line breaks spelt the whole of another request,
and the value of `?lifecycle=` swallowed the real one's remaining lines.

**Fix.** `swallows` in `s3api/auth/v2.go` refuses a signed parameter with a line break, and a value for a subresource that has none. Headers cannot
hold a line break either, so each signed line now has one meaning. What remains is in the protocol: an application that signs a value with
`&response-...=` in it has signed two parameters.

**Test.** `TestWhoeverChoosesAnUploadsTypeCannotSpellAnotherRequestInIt` in `internal/s3api` fails without the fix. `FuzzASignatureFitsOneRequest` in
`internal/s3api/auth` looks for two requests with one signature, in all four forms.

**Cost.** A Version 2 URL whose `response-*` value has a line break gets 400.
