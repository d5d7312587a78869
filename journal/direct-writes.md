# Ask for a witness only where one is needed

## The problem

A bucket's address can come to lead to a copy of the bucket, so [no write is acknowledged on one node's word](bugs/gateway-led-to-a-copy.md). That took a PUT from two trips to the bucket to four.
S3's own endpoint under verified TLS cannot lead to a copy, so there the second node's look proves nothing. `--backing-owner` and `--backing-is-s3` tell a node that it has such an endpoint.
