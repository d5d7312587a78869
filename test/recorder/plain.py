"""A client of S3 that takes a tenth of boto3's time for a request, so that a few cores can make a heavy load. It never retries."""

import functools
import hashlib
import hmac
import http.client
import ssl
import time
import urllib.parse


@functools.cache
def signing_key(secret, scope):
    return functools.reduce(lambda key, part: hmac.digest(key, part.encode(), "sha256"), scope.split("/"), f"AWS4{secret}".encode())


class Plain:
    """One connection, which is made again after a failure."""

    def __init__(self, url, keys, ca=None):
        self.host, self.keys = urllib.parse.urlsplit(url).netloc, keys
        self.connection = (
            http.client.HTTPSConnection(self.host, timeout=60, context=ssl.create_default_context(cafile=ca))
            if url.startswith("https")
            else http.client.HTTPConnection(self.host, timeout=60)
        )

    def send(self, method, path, body=None, headers=()):
        """Returns the answer with its body unread. The path must need no escaping."""
        date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = date[:8] + "/us-east-1/s3/aws4_request"
        headers = dict(headers, host=self.host) | {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": date}
        names = ";".join(sorted(headers))
        request = "\n".join([method, path, "", *(f"{n}:{v}" for n, v in sorted(headers.items())), "", names, "UNSIGNED-PAYLOAD"])
        signed = f"AWS4-HMAC-SHA256\n{date}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        signature = hmac.digest(signing_key(self.keys[1], scope), signed.encode(), "sha256").hex()
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.keys[0]}/{scope}, SignedHeaders={names}, Signature={signature}"
        try:
            self.connection.request(method, path, body, headers)
            return self.connection.getresponse()
        except Exception:
            self.connection.close()
            raise
