#!/usr/bin/python3 -B
"""Records real clients (boto3 and the AWS CLI, at their default settings) while nodes fail. judge.py checks the record.

    record.py OUT SEED SECONDS [OPTIONS] [-- FLAGS OF mayfly up]

README.md says what the clients do, and what the options are."""

import argparse
import contextlib
import glob
import hashlib
import http.client
import io
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor

import boto3
import botocore.config
import botocore.exceptions as bx
from plain import Plain

MIB = 1 << 20
now = time.monotonic
POOL = memoryview(random.Random(1).randbytes(64 * MIB))
MAYFLY = os.environ.get("MAYFLY", os.path.abspath("bin/mayfly"))
KEYS = ["hot/a", "hot/b c", "hot/d+é", "hot/e/f"]
OPEN = dict(Bucket="own", Key="open")  # an upload that stays open for the whole run
WIDE = [(kind, "own", k) for k in ("tagged", "bucket-tags") for kind in ("tag", "tags")]
WIDE += [(kind, "own", "fleeting") for kind in ("create", "remove", "exists", "exists")] + [
    (kind, "own", "open") for kind in ("part", "parts")
]
LINGERERS = 57, 58, 59
THRONG = 100  # the number of the first light client
# The headers by which an agent says that it has answered in a way of its own, and the flag of `mayfly up` that turns each way on.
MARKS = {"X-Mayfly-Not-Yet-Durable": "--early-parts", "X-Mayfly-Cache": "--agent-cache"}
local = threading.local()
resolve = socket.getaddrinfo


def body(c):
    """A content is an offset and a length in POOL, so the judge can make its bytes again."""
    return bytes(POOL[c[0] : c[0] + c[1]])


def etags(data):
    """What the bytes may be called: after one PUT, in parts of 5 MiB, and in the 8 MiB of boto3 and the CLI."""

    def parts(n):
        sums = [hashlib.md5(data[i : i + n]).digest() for i in range(0, len(data), n)]
        return f"{hashlib.md5(b''.join(sums)).hexdigest()}-{len(sums)}"

    return [hashlib.md5(data).hexdigest(), parts(5 * MIB)] + ([parts(8 * MIB)] if len(data) >= 8 * MIB else [])


class Client:
    """Makes one call at a time. self.r is its record, and self.attempts has each request that the SDK sent for it."""

    r: dict  # the record of the call that is under way

    def __init__(self, info, args, number, way, url, emit):
        self.info = info
        self.args = args
        self.number = number
        self.way = way
        self.url = url
        self.emit = emit
        self.rng = random.Random(f"{args.seed}/{number}")
        self.count = 0
        self.seen = {}
        self.dates = {}
        self.headers = {}
        self.attempts = []
        self.kept = []
        # An upload whose parts an agent answers early must keep to that agent, so only gateways get the one that all share.
        self.wide = [call for call in WIDE if not (call[2] == "open" and way.startswith("agent") and "--early-parts" in args.up)]
        keys = info["backing"] if way == "bucket" else info
        self.keys = keys["access_key"], keys["secret_key"]
        config = botocore.config.Config(retries={"mode": "standard"}) if number % 2 else None
        self.s3 = boto3.session.Session().client(
            "s3", "us-east-1", endpoint_url=url, aws_access_key_id=self.keys[0], aws_secret_access_key=self.keys[1], config=config
        )
        self.s3.meta.events.register("before-call.s3", self.amend)
        self.s3.meta.events.register("before-send.s3", lambda **_: setattr(local, "t0", now()))
        # The default retries raise the last attempt's exception from their own handler, so one that came after it would miss that attempt.
        self.s3.meta.events.register_first(
            "needs-retry.s3", lambda response, **more: None if response else self.attempted(response, **more)
        )
        self.s3.meta.events.register_last("needs-retry.s3", lambda response, **more: response and self.attempted(response, **more))

    def amend(self, params, model, **_):
        """Adds what Debian's boto3 does not know. A rename is an empty PUT to it."""
        params["headers"].update(self.headers.get(model.name, {}))
        if self.r["kind"] == "rename":
            params["url"] += "?renameObject"

    def attempted(self, response, operation, caught_exception, **_):
        name = "RenameObject" if self.r["kind"] == "rename" else operation.name
        if response and (marks := [mark for mark in MARKS if mark in response[0].headers]):
            self.r["marks"] = marks
            if "X-Mayfly-Not-Yet-Durable" in marks:
                self.r.setdefault("early", []).append(response[0].headers.get("x-amz-request-id"))
        status, code = (
            (response[0].status_code, response[1].get("Error", {}).get("Code")) if response else (0, type(caught_exception).__name__)
        )
        way = getattr(local, "led", "dns") if self.way == "dns" else self.way
        self.r.setdefault("ids", []).append([name, status, response and response[0].headers.get("x-amz-request-id"), local.t0, now()])
        self.attempts.append([name, local.t0, now(), status, code, way])

    def content(self, least=0):
        r = self.rng.random()
        size = self.rng.randint(
            *((16, 4200) if r < 0.3 else (4200, 300_000) if r < 0.8 else (MIB, 3 * MIB) if r < 0.95 else (9 * MIB, 19 * MIB))
        )
        self.count += 1
        c = (self.count * 64 + self.number, max(size, least))
        data = body(c)
        self.r.update(content=c, etags=etags(data))
        return data

    def label(self):
        return {"content": str(self.r["content"][0])}

    def condition(self, operation, key, kinds=("none", "none", "match", "absent")):
        kind = self.rng.choice(kinds)
        known = self.seen.get(key)
        if kind == "match" and known:
            self.r["match"], self.headers = known, {operation: {"If-Match": f'"{known}"'}}
        elif kind == "absent":
            self.r["absent"], self.headers = True, {operation: {"If-None-Match": "*"}}

    def saw(self, key, etag):
        self.r["etag"] = self.seen[key] = etag.strip('"')

    def put(self, b, k):
        data = self.content()
        self.condition("PutObject", (b, k))
        more = {"ChecksumAlgorithm": self.rng.choice(["CRC32", "SHA256"])} if self.rng.random() < 0.2 else {}
        self.saw((b, k), self.s3.put_object(Bucket=b, Key=k, Body=data, Metadata=self.label(), **more)["ETag"])

    def multipart(self, b, k):
        data = self.content(self.rng.choice([0, 0, 6 * MIB]))
        self.condition("CompleteMultipartUpload", (b, k))
        self.finish(b, k, len(data), lambda at, n, i, j: self.s3.upload_part(**at, PartNumber=n, Body=data[i:j])["ETag"])

    def finish(self, b, k, size, send):
        at = dict(Bucket=b, Key=k, UploadId=self.s3.create_multipart_upload(Bucket=b, Key=k)["UploadId"])
        try:
            parts = [{"PartNumber": n, "ETag": send(at, n, i, min(size, i + 5 * MIB))} for n, i in enumerate(range(0, size, 5 * MIB), 1)]
            listed = (
                [{"PartNumber": p["PartNumber"], "ETag": p["ETag"]} for p in self.s3.list_parts(**at).get("Parts", [])]
                if b == "own"
                else parts
            )
            if listed != parts:
                self.r["wrong"] = f"P12 sent {parts}, listed {listed}"
            self.saw((b, k), self.s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts})["ETag"])
            if b == "own" and not self.args.gentle and self.rng.random() < 0.2:
                self.complete_with_other_parts(at, parts)
        except Exception:
            with contextlib.suppress(Exception):
                self.s3.abort_multipart_upload(**at)
            raise

    def complete_with_other_parts(self, at, parts):
        """This can change nothing, so its requests are left out of the record."""
        sent = len(self.attempts)
        with contextlib.suppress(bx.ClientError, bx.BotoCoreError):
            self.s3.complete_multipart_upload(**at, MultipartUpload={"Parts": [dict(p, ETag=f'"{"0" * 32}"') for p in parts]})
            self.r["other_parts"] = True
        del self.attempts[sent:]

    def managed(self, b, k):
        self.s3.upload_fileobj(io.BytesIO(self.content(9 * MIB)), b, k)

    def source(self, b, k):
        sb = b if self.way == "bucket" or self.rng.random() < 0.6 else self.rng.choice(self.args.buckets)
        self.r["source"] = source = self.rng.choice(self.kept) if self.kept and self.rng.random() < 0.2 else (sb, self.rng.choice(KEYS))
        return source

    def copy(self, b, k):
        source = self.source(b, k)
        more = {}
        if source == (b, k):
            more.update(MetadataDirective="REPLACE", Metadata={"n": str(now())})
        if self.seen.get(source) and self.rng.random() < 0.3:
            self.r["source_match"] = self.seen[source]
            more["CopySourceIfMatch"] = f'"{self.seen[source]}"'
        self.saw(
            (b, k),
            self.s3.copy_object(Bucket=b, Key=k, CopySource=dict(Bucket=source[0], Key=source[1]), **more)["CopyObjectResult"]["ETag"],
        )

    def copy_parts(self, b, k):
        sb, sk = self.source(b, k)
        if (sb, sk) == (b, k) and self.args.gentle:
            return
        head = self.s3.head_object(Bucket=sb, Key=sk)
        self.r["source_match"] = head["ETag"].strip('"')
        self.finish(
            b,
            k,
            head["ContentLength"],
            lambda at, n, i, j: self.s3.upload_part_copy(
                **at, PartNumber=n, CopySource=dict(Bucket=sb, Key=sk), CopySourceIfMatch=head["ETag"], CopySourceRange=f"bytes={i}-{j - 1}"
            )["CopyPartResult"]["ETag"],
        )

    def rename(self, b, k, source):
        """It names the source's ETag, so that the judge knows what has moved. Its token makes all attempts one."""
        self.count += 1
        self.r.update(source=source, source_match=self.seen[source])
        self.condition("PutObject", (b, k))
        self.headers.setdefault("PutObject", {}).update(
            {
                "x-amz-rename-source": urllib.parse.quote(source[1]),
                "x-amz-rename-source-if-match": f'"{self.seen[source]}"',
                "x-amz-client-token": f"{self.number}-{self.count}",
            }
        )
        self.s3.put_object(Bucket=b, Key=k)

    def look_and_rename(self):
        source, target = self.target("head", "own"), self.target("copy", "own")
        if source[0] == "own" and source != target and "etag" in self.one("head", *source):
            self.one("rename", *target, source=source)

    def delete(self, b, k):
        if b == "own" and (b, k) in self.dates and not self.args.gentle and self.rng.random() < 0.3:
            self.r["match_date"], date = self.dates[b, k]
            self.headers = {"DeleteObject": {"x-amz-if-match-last-modified-time": date.strftime("%a, %d %b %Y %H:%M:%S GMT")}}
        elif b == "own":
            self.condition("DeleteObject", (b, k), ("none", "match"))
        self.s3.delete_object(Bucket=b, Key=k)

    def batch(self, b, k):
        self.r["keys"] = self.rng.sample(KEYS, 2)
        reply = self.s3.delete_objects(Bucket=b, Delete={"Objects": [{"Key": k} for k in self.r["keys"]]})
        self.r.update(deleted=[d["Key"] for d in reply.get("Deleted", [])], errors=[e["Code"] for e in reply.get("Errors", [])])

    def listing(self, b, k):
        self.r["pages"], more = [], {}
        first = self.rng.random() < 0.4
        n = self.rng.choice([1, 2, 1000])
        for _ in range(8):
            page = (self.s3.list_objects if first else self.s3.list_objects_v2)(Bucket=b, Prefix="hot/", MaxKeys=n, **more)
            found = [(o["Key"], o["ETag"].strip('"'), o["Size"]) for o in page.get("Contents", [])]
            self.r["pages"].append([*self.attempts[-1][1:3], found, page["IsTruncated"]])
            if not page["IsTruncated"]:
                return
            more = {"Marker": found[-1][0]} if first else {"ContinuationToken": page["NextContinuationToken"]}

    def get(self, b, k, plain=False, rest=0):
        more = {}
        known = self.seen.get((b, k))
        r = 1 if plain else self.rng.random()
        if r < 0.15 and known:
            self.r["match"], more["IfMatch"] = known, f'"{known}"'
        elif r < 0.3 and known:
            self.r["unless"], more["IfNoneMatch"] = known, f'"{known}"'
        elif r < 0.4 and (b, k) in self.dates and (b == "own" or not self.args.gentle) and self.way != "bucket":
            self.r["unless_date"], more["IfModifiedSince"] = self.dates[b, k]
        elif r < 0.5 and (b, k) in self.dates and not self.args.gentle and self.way != "bucket":
            self.r["match_date"], more["IfUnmodifiedSince"] = self.dates[b, k]
        r = 1 if plain else self.rng.random()
        if r < 0.35:
            i = self.rng.choice([0, 7, self.rng.randrange(16)])
            self.r["range"] = more["Range"] = self.rng.choice(
                [
                    f"bytes={i}-",
                    f"bytes=-{self.rng.randint(1, 2 * MIB)}",
                    f"bytes={i}-{i + self.rng.randint(0, 12 * MIB)}",
                    f"bytes={i}-{i + self.rng.randint(0, 9000)}",
                ]
            )
        elif r < 0.4 and b == "own":
            self.r["part"] = more["PartNumber"] = 1
        reply = self.s3.get_object(Bucket=b, Key=k, **more)
        self.saw((b, k), reply["ETag"])
        self.dates[b, k] = self.r["etag"], reply["LastModified"]
        self.r.update(
            span=reply.get("ContentRange"),
            length=reply["ContentLength"],
            got=0,
            crc=0,
            gap=0,
            date=reply["LastModified"].timestamp(),
            label=reply["Metadata"].get("content"),
        )
        slow = not plain and self.rng.random() < 0.15
        last = now()
        try:
            for chunk in reply["Body"].iter_chunks(256 << 10):
                self.r.update(got=self.r["got"] + len(chunk), crc=zlib.crc32(chunk, self.r["crc"]), gap=max(self.r["gap"], now() - last))
                time.sleep(rest or 0.04 * slow)
                last = now()
        except Exception as e:
            self.r.update(broken=type(e).__name__, gap=max(self.r["gap"], now() - last))

    def head(self, b, k):
        reply = self.s3.head_object(Bucket=b, Key=k)
        self.saw((b, k), reply["ETag"])
        self.r.update(size=reply["ContentLength"], date=reply["LastModified"].timestamp(), label=reply["Metadata"].get("content"))

    def empty_refused(self, b, k):
        with contextlib.suppress(bx.ClientError):
            self.s3.put_object(Bucket="absent", Key="_SUCCESS", Body=b"")
        self.attempts.clear()

    def tag(self, b, k):
        """This and the next few set or read one value that is no object. Their key names it."""
        self.count += 1
        self.r["sets"] = value = f"{self.number}-{self.count}"
        tags = {"TagSet": [{"Key": "n", "Value": value}]}
        if k == "bucket-tags":
            self.s3.put_bucket_tagging(Bucket=b, Tagging=tags)
        else:
            self.s3.put_object_tagging(Bucket=b, Key=k, Tagging=tags)

    def tags(self, b, k):
        self.r["reads"] = None
        tags = (self.s3.get_bucket_tagging(Bucket=b) if k == "bucket-tags" else self.s3.get_object_tagging(Bucket=b, Key=k))["TagSet"]
        self.r["reads"] = tags[0]["Value"] if tags else None

    def create(self, b, k):
        self.r["sets"] = "there"
        self.s3.create_bucket(Bucket=k)

    def remove(self, b, k):
        self.r["sets"] = None
        self.s3.delete_bucket(Bucket=k)

    def exists(self, b, k):
        self.r["reads"] = None
        if self.rng.random() < 0.5:
            self.s3.head_bucket(Bucket=k)
        elif k not in [found["Name"] for found in self.s3.list_buckets()["Buckets"]]:
            return
        self.r["reads"] = "there"

    def part(self, b, k):
        data = self.content()
        self.r["sets"] = self.r["etags"][0]
        self.s3.upload_part(**OPEN, UploadId=self.info["upload"], PartNumber=1, Body=data)

    def parts(self, b, k):
        self.r["reads"] = None
        listed = self.s3.list_parts(**OPEN, UploadId=self.info["upload"]).get("Parts")
        self.r["reads"] = listed[0]["ETag"].strip('"') if listed else None

    def close_upload(self, b, k):
        """The part that is listed last must still have its bytes."""
        self.parts(b, k)
        self.s3.complete_multipart_upload(
            **OPEN, UploadId=self.info["upload"], MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": self.r["reads"]}]}
        )
        self.r["md5"] = hashlib.md5(self.s3.get_object(**OPEN)["Body"].read()).hexdigest()

    def spoilt(self, b, k):
        self.s3.put_object(
            Bucket=b, Key=k, Body=self.content(), **self.rng.choice([{"ChecksumCRC32": "AAAAAA=="}, {"ContentMD5": "A" * 22 + "=="}])
        )

    def linger(self, b, k):
        """Reads an object for about 40 s, and deletes it as soon as that has begun. The collector must wait."""
        self.count += 1
        first = self.r
        data = body((self.count * 64 + self.number, 40 * MIB))
        first.update(kind="put", content=(self.count * 64 + self.number, len(data)), etags=etags(data))
        self.saw((b, k), self.s3.put_object(Bucket=b, Key=k, Body=data, Metadata=self.label())["ETag"])
        self.emit(dict(first, t1=now(), attempts=self.attempts))
        self.r, self.attempts = dict(kind="get", bucket=b, key=k, client=self.number, way=self.way, t0=now(), lingers=True), []
        other = Client(self.info, self.args, self.number, self.way, self.url, self.emit)
        deleting = threading.Timer(2, other.one, ("delete", b, k))
        deleting.start()
        try:
            self.get(b, k, plain=True, rest=0.25)
        finally:
            deleting.join()

    def cli(self, b, k):
        path = f"{self.args.out}/cli-{self.number}"
        kind = self.rng.choice(["put", "put", "get", "get", "delete", "listing"])
        self.r.update(kind="cli_" + kind, ways=self.way)
        argv = {
            "put": ["s3", "cp", path, f"s3://{b}/{k}"],
            "get": ["s3api", "get-object", "--bucket", b, "--key", k, path],
            "delete": ["s3", "rm", f"s3://{b}/{k}"],
            "listing": ["s3api", "list-objects-v2", "--bucket", b, "--prefix", "hot/"],
        }[kind]
        if kind == "put":
            with open(path, "wb") as f:
                f.write(self.content(self.rng.choice([0, 9 * MIB])))
        env = dict(
            os.environ, AWS_ACCESS_KEY_ID=self.keys[0], AWS_SECRET_ACCESS_KEY=self.keys[1], AWS_DEFAULT_REGION="us-east-1", LC_ALL="C.UTF-8"
        )
        done = subprocess.run(["/usr/bin/aws", "--endpoint-url", self.url, *argv], env=env, capture_output=True, text=True, timeout=240)
        self.r.update(exit=done.returncode, said=done.stderr[-1000:])
        if done.returncode == 0 and kind == "get":
            data = open(path, "rb").read()
            reply = json.loads(done.stdout)
            self.r.update(
                etag=reply["ETag"].strip('"'), length=reply["ContentLength"], got=len(data), crc=zlib.crc32(data), span=None, gap=0
            )
        if done.returncode == 0 and kind == "listing":
            self.r["pages"] = [
                [
                    self.r["t0"],
                    now(),
                    [(o["Key"], o["ETag"].strip('"'), o["Size"]) for o in json.loads(done.stdout or "{}").get("Contents", [])],
                    False,
                ]
            ]

    def one(self, kind, b, k, **more):
        self.r, self.attempts, self.headers = dict(kind=kind, bucket=b, key=k, client=self.number, way=self.way, t0=now()), [], {}
        try:
            getattr(self, kind)(b, k, **more)
        except Exception as e:
            self.r["error"] = f"{type(e).__name__}: {e}"[:200]
        self.r.update(t1=now(), attempts=self.attempts)
        self.emit(self.r)
        return self.r

    def target(self, kind, b):
        """Mostly a contested key. The next write would hide a loss there, so some calls are for keys that are written once."""
        if self.way != "bucket" and self.rng.random() < 0.15:
            if kind in ("put", "multipart", "managed", "copy", "copy_parts"):
                self.kept.append((b, f"kept/{self.number}-{len(self.kept)}"))
                return self.kept[-1]
            if kind in ("get", "head", "delete") and self.kept:
                return self.rng.choice(self.kept)
        return b, self.rng.choice(KEYS)

    def run(self, stop, cli):
        mix = dict(
            put=18,
            multipart=4,
            managed=0.6,
            copy=7,
            copy_parts=2,
            delete=4,
            batch=1.5,
            listing=8,
            get=42,
            head=10,
            empty_refused=0 if self.args.gentle else 0.05,
        )
        if self.way == "bucket":
            mix = dict(put=2, delete=0.5, get=5, head=3, listing=1)
        while self.number in LINGERERS and self.args.wide and not stop.is_set():
            self.one("linger", "own", f"kept/{self.number}-{now()}")
            time.sleep(1)
        while not stop.is_set():
            if self.args.wide and not cli and self.way != "bucket" and self.rng.random() < 0.2:
                self.one(
                    *self.rng.choice(self.wide + [("spoilt", b, self.rng.choice(KEYS)) for b in self.args.buckets if self.number % 2])
                )  # the others would repeat it
            if not (cli or self.way == "bucket" or self.args.upgrade_from) and self.rng.random() < 0.06:
                self.look_and_rename()
            b = "lnk" if self.way == "bucket" else self.rng.choice(["own", *self.args.buckets])
            kind = "cli" if cli else self.rng.choices(list(mix), mix.values())[0]
            self.one(kind, *self.target(kind, b))
            time.sleep(self.rng.random() * (1.5 if cli else 0.04))


class LightClient:
    """One of the many clients of --rate. Its records are like a Client's, but it only puts, gets, heads and deletes, and sends each request once."""

    def __init__(self, info, args, number, way, url, emit):
        self.args = args
        self.number = number
        self.way = way
        self.emit = emit
        self.rng = random.Random(f"{args.seed}/{number}")
        self.plain = Plain(url, (info["access_key"], info["secret_key"]), info.get("ca"))
        self.kept = []

    def one(self, kind, b, k):
        r, data, headers = dict(kind=kind, bucket=b, key=k, client=self.number, way=self.way), None, {}
        if kind == "put":
            least, most = self.rng.choices([(16, 4200), (4200, 70_000), (70_000, 1_500_000)], [50, 47, 3])[0]
            r["content"] = self.rng.randrange(40 * MIB), self.rng.randint(least, most)
            data = body(r["content"])
            r["etags"], headers["x-amz-meta-content"] = [hashlib.md5(data).hexdigest()], str(r["content"][0])
        name, r["t0"] = kind.title() + "Object", now()
        try:
            reply = self.plain.send(kind.upper(), f"/{b}/{k}", data, headers)
        except (OSError, http.client.HTTPException) as e:
            r["error"] = "EndpointConnectionError" if isinstance(e, ConnectionRefusedError) else type(e).__name__
            r["attempts"] = [[name, r["t0"], now(), 0, r["error"], self.way]]
        else:
            r["attempts"] = [[name, r["t0"], now(), reply.status, None, self.way]]
            r["ids"] = [[name, reply.status, reply.getheader("x-amz-request-id"), r["t0"], now()]]
            self.take(reply, r)
        r["t1"] = now()
        self.emit(r)
        return r

    def take(self, reply, r):
        got, gap, last = [], 0, now()
        length = reply.getheader("Content-Length")
        with contextlib.suppress(OSError, http.client.HTTPException):
            while chunk := reply.read(256 << 10):
                got.append(chunk)
                gap, last = max(gap, now() - last), now()
        data = b"".join(got)
        short = r["kind"] != "head" and len(data) < int(length or 0)
        if short:
            self.plain.connection.close()
        if reply.status >= 300:
            code = re.search(rb"<Code>(\w+)", data)
            r["error"] = r["attempts"][0][4] = code[1].decode() if code else str(reply.status)
        elif r["kind"] != "delete":
            r["etag"] = reply.getheader("ETag").strip('"')
            if r["kind"] == "head":
                r.update(size=int(length), label=reply.getheader("x-amz-meta-content"))
            if r["kind"] == "get":
                r.update(span=None, length=int(length), got=len(data), crc=zlib.crc32(data), label=reply.getheader("x-amz-meta-content"))
                r.update(gap=max(gap, now() - last), **{"broken": "IncompleteRead"} if short else {})

    def run(self, stop, _):
        """Each client owes ten requests a second. Few of the keys are busy, and every third PUT is of a key that is written once."""
        due = now() + self.rng.random()
        while not stop.is_set():
            time.sleep(max(0, due - now()))
            due = max(due, now() - 1) + self.rng.uniform(0, 0.2)
            kind = self.rng.choices(["put", "delete", "get", "head"], [16, 2, 62, 20])[0]
            key = f"many/{int(self.args.rate * self.rng.random() ** 2)}"
            if kind == "put" and self.rng.random() < 1 / 3:
                self.kept.append(key := f"kept/light-{self.number}-{len(self.kept)}")
            elif kind != "put" and self.kept and self.rng.random() < 0.2:
                key = self.rng.choice(self.kept)
            if not 0 < self.one(kind, "own", key)["attempts"][0][3] < 500:
                time.sleep(0.3)


def worker(info, args, plan, stop, name):
    def lead(host, port, *more):  # "localhost" stands for a DNS name of all gateways
        if host == "localhost":
            local.led, port = random.choice(info["dns"])
        return resolve("127.0.0.1" if host == "localhost" else host, port, *more)

    socket.getaddrinfo = lead
    with open(f"{args.out}/{name}.jsonl", "w") as out:
        lock = threading.Lock()

        def emit(r):
            with lock:
                out.write(json.dumps(r) + "\n")

        threads = [
            threading.Thread(target=(Client if n < THRONG else LightClient)(info, args, n, way, url, emit).run, args=(stop, cli))
            for n, way, url, cli in plan
        ]
        for t in threads:
            t.start()
        for t in threads:
            t.join()


def fill(info, numbers):
    """Adds objects that no client touches again."""
    s3 = boto3.session.Session().client(
        "s3",
        "us-east-1",
        endpoint_url=random.choice(info["s3"]),
        aws_access_key_id=info["access_key"],
        aws_secret_access_key=info["secret_key"],
        config=botocore.config.Config(max_pool_connections=60),
    )
    with ThreadPoolExecutor(60) as pool:
        list(
            pool.map(
                lambda n: s3.put_object(
                    Bucket="own", Key=f"cold/run-{n % 97}/sample-{n}.vcf", Body=os.urandom(9000 if n % 10 == 0 else 600)
                ),
                numbers,
            )
        )


class Relay:
    """A TCP proxy before a gateway. While it is stuck, it resets its clients and delivers their requests later."""

    def __init__(self, port):
        self.port = port
        self.flowing = threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.flowing.set()
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            threading.Thread(target=self.relay, args=(self.listener.accept()[0],), daemon=True).start()

    def relay(self, near):
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", self.port)) as far:

            def back():
                with contextlib.suppress(OSError):
                    while data := far.recv(MIB):
                        near.sendall(data)
                with contextlib.suppress(OSError):
                    near.shutdown(socket.SHUT_RDWR)

            threading.Thread(target=back, daemon=True).start()
            while data := near.recv(MIB):
                if not self.flowing.is_set():
                    near.settimeout(1.3)
                    with contextlib.suppress(OSError):
                        while more := near.recv(MIB):
                            data += more
                    near.shutdown(socket.SHUT_RDWR)
                    self.flowing.wait()
                    far.sendall(data)
                    return time.sleep(3)
                far.sendall(data)
            far.shutdown(socket.SHUT_RDWR)


class LostEntry:
    """Takes the newest entry of the commit log out of the bucket, as an operator's slip might."""

    def __init__(self, backing):
        self.s3 = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=backing["endpoint"],
            aws_access_key_id=backing["access_key"],
            aws_secret_access_key=backing["secret_key"],
        )
        names = [
            o["Key"]
            for page in self.s3.get_paginator("list_objects_v2").paginate(Bucket="mayfly", Prefix="log/")
            for o in page.get("Contents", [])
        ]
        self.key = max((name for name in names if re.fullmatch(r"log/\d+", name)), default=None)
        if self.key:
            self.data = self.s3.get_object(Bucket="mayfly", Key=self.key)["Body"].read()
            self.s3.delete_object(Bucket="mayfly", Key=self.key)

    def put_back(self):
        """Unless the store has used its number again."""
        self.s3.meta.events.register("before-call.s3.PutObject", lambda params, **_: params["headers"].update({"If-None-Match": "*"}))
        with contextlib.suppress(bx.ClientError):
            if self.key:
                self.s3.put_object(Bucket="mayfly", Key=self.key, Body=self.data)


def watch_machine(seconds):
    """Notes for each second which share of our cores was idle, which the host withheld, and how late a sleeper woke.
    The judge prints that beside each stall, so that one of the machine's can be told from one of the store's."""

    def ticks():
        rows = [
            list(map(int, line.split()[1:9]))
            for line in open("/proc/stat")
            if re.match(r"cpu\d", line) and int(line.split()[0][3:]) in os.sched_getaffinity(0)
        ]
        return [sum(map(sum, rows)), sum(r[3] + r[4] for r in rows), sum(r[7] for r in rows)]

    while True:
        began = now()
        before = ticks()
        late = 0
        while (asleep := now()) < began + 1:
            time.sleep(0.02)
            late = max(late, now() - asleep - 0.02)
        total, idle, withheld = (b - a for a, b in zip(before, ticks()))
        seconds.append([began, now(), idle / max(total, 1), withheld / max(total, 1), late])


def read_kept(info, args, ways, emit):
    """Reads each key that was written once, and each key of the light clients."""
    records = (json.loads(line) for f in glob.glob(args.out + "/w*.jsonl") for line in open(f))
    kept = sorted({(r["client"] >= THRONG, r["bucket"], r["key"]) for r in records if r["key"].startswith(("kept/", "many/"))})

    def read(kind, keys, threads):
        def share(i):
            way, url = ways[i % len(ways)]
            reader = kind(info, args, 63, way, url, emit)
            for b, k in keys[i::threads]:
                reader.one("get", b, k, **{"plain": True} if kind is Client else {})

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(share, range(threads)))

    read(Client, [(b, k) for light, b, k in kept if not light], 10)
    read(LightClient, [(b, k) for light, b, k in kept if light], 1 + args.rate // 20)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("out")
    parser.add_argument("seed", type=int)
    parser.add_argument("seconds", type=int)
    parser.add_argument("up", nargs="*")
    parser.add_argument("--gentle", action="store_true")
    parser.add_argument("--skip", default="^$")
    parser.add_argument("--only", default="")
    parser.add_argument("--clients", type=int, default=28)
    parser.add_argument("--rate", type=int, default=0)
    parser.add_argument("--objects", type=int, default=0)
    parser.add_argument("--hold", type=float)
    parser.add_argument("--versitygw", action="store_true")
    parser.add_argument("--upgrade-from")
    parser.add_argument("--wide", action="store_true")
    parser.add_argument("--zones", action="store_true")
    args = parser.parse_intermixed_args()
    if args.clients > (57 if args.wide else 60):
        parser.error("at most 60 clients, or 57 with --wide")
    if (args.wide or args.zones) and args.upgrade_from:
        parser.error("--wide and --zones need this build's lab")
    server, args.buckets = ["--md5-etags", "--linked-bucket", "lnk"], ["own", "lnk"]
    if args.versitygw:  # which cannot be linked for writing
        args.buckets = ["own"]
        server = [
            "--versitygw",
            subprocess.check_output(["go", "tool", "-C", "test/testdata/versitygw", "-n", "versitygw"], text=True).strip(),
        ]
    server += ["--zones", "3", "--agents", "3"] if args.zones else ["--agents", "2"]
    os.makedirs(args.out)
    rng = random.Random(args.seed)
    faults = []
    notes = dict(argv=sys.argv[1:], rate=args.rate, buckets=args.buckets, began=time.time(), zero=now(), machine=[])

    def start(program):
        return subprocess.Popen(
            [
                program,
                "up",
                "--dir",
                args.out + "/up",
                "--port",
                "0",
                "--gateways",
                "3",
                "--seed",
                str(args.seed),
                "--instance-memory",
                "128MiB",
                "--max-instances",
                "60" if args.zones else "32",
                "--time-scale",
                "30",
                *server,
                *args.up,
            ],
            stdout=open(args.out + "/up.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def await_cluster():
        """What cluster.json says, and every way in."""
        for _ in range(300):
            if os.path.exists(args.out + "/up/cluster.json"):
                break
            time.sleep(0.2)
        info = json.load(open(args.out + "/up/cluster.json"))
        os.environ.update(AWS_EC2_METADATA_DISABLED="true", **({"AWS_CA_BUNDLE": info["ca"]} if info.get("ca") else {}))
        return info, [(f"gateway-{i}", u) for i, u in enumerate(info["s3"])] + [(f"agent-{i}", u) for i, u in enumerate(info["agents"])]

    up = start(args.upgrade_from or MAYFLY)
    stop = multiprocessing.Event()
    workers = []
    try:
        info, ways = await_cluster()

        def lab(method, path, data=None):
            try:
                with urllib.request.urlopen(
                    urllib.request.Request(info["lab"] + path, data and json.dumps(data).encode(), method=method), timeout=60
                ) as reply:
                    return json.loads(reply.read() or "null")
            except urllib.error.HTTPError as e:
                print("the lab refused", data, e.read(), flush=True)
                return {"victims": []}

        quick = botocore.config.Config(retries={"total_max_attempts": 1}, read_timeout=4)

        def probe(u):
            return boto3.client(
                "s3",
                "us-east-1",
                endpoint_url=u,
                aws_access_key_id=info["access_key"],
                aws_secret_access_key=info["secret_key"],
                config=quick,
            )

        first = probe(ways[0][1])
        first.create_bucket(Bucket="own")
        if args.wide:
            [first.put_object(Bucket=b, Key="tagged", Body=b"x" * 9000) for b in args.buckets]
            info["upload"] = first.create_multipart_upload(**OPEN)["UploadId"]
        first.close()
        backing = info["backing"]
        if "lnk" in args.buckets:
            boto3.client(
                "s3",
                "us-east-1",
                endpoint_url=backing["endpoint"],
                aws_access_key_id=backing["access_key"],
                aws_secret_access_key=backing["secret_key"],
            ).put_object(Bucket="lnk", Key="probe", Body=b"x" * 9000)
        if args.objects:
            with multiprocessing.Pool(10) as pool:
                pool.starmap(fill, [(info, range(i, args.objects, 10)) for i in range(10)])

        def port(u):
            return urllib.parse.urlsplit(u).port

        info["dns"] = [(name, port(u)) for name, u in ways[:3]]
        relay = Relay(port(info["s3"][0])) if not args.gentle else None
        if relay:
            info["dns"] += [("relay", relay.listener.getsockname()[1])] * 3
        dns = ("dns", info["s3"][0].split(":")[0] + "://localhost:1")
        cycle = ways + ways[3:] + [dns, dns]
        plan = [(n, *cycle[n % len(cycle)], False) for n in range(args.clients)]
        plan += [(60, "bucket", info["backing"]["endpoint"], False)] * ("lnk" in args.buckets) + [
            (61, *ways[1], True),
            (62, *ways[3], True),
        ]
        plan += [(n, *way, False) for n, way in zip(LINGERERS, (ways[0], ways[2], ways[4])) if args.wide]
        workers = [multiprocessing.Process(target=worker, args=(info, args, plan[i::6], stop, f"w{i}")) for i in range(6)]
        light = [(THRONG + n, *ways[n % len(ways)], False) for n in range(args.rate // 10)]
        workers += [multiprocessing.Process(target=worker, args=(info, args, light[i::4], stop, f"w{6 + i}")) for i in range(4) if light]
        for w in workers:
            w.start()
        threading.Thread(target=watch_machine, args=(notes["machine"],), daemon=True).start()
        probes = [probe(u) for _, u in ways]

        def served():
            """Waits until every way in serves. Linked writes may take longer (P101), so the judge times those."""
            end = now() + 60
            for s3 in probes:
                while now() < end:
                    with contextlib.suppress(Exception):
                        s3.put_object(Bucket="own", Key="probe", Body=b"x" * 9000)
                        for b in args.buckets:
                            s3.get_object(Bucket=b, Key="probe")["Body"].read()
                        break
                    time.sleep(0.1)

        def leader():
            """The member that said so last."""
            said = [
                (line.split()[0], os.path.basename(f)[:-4])
                for f in glob.glob(args.out + "/up/logs/catalog-*.log")
                for line in open(f)
                if "leading the catalog" in line
            ]
            return max(said)[1]

        def said_of_slowness():
            """The lines of `mayfly status` that speak of it."""
            done = subprocess.run(
                ["sh", "-c", f'. {args.out}/up/env.sh; exec "$0" status', MAYFLY], capture_output=True, text=True, timeout=60
            )
            return [line for line in done.stdout.splitlines() if re.search(r"\bslow", line, re.I)]

        def episode(name, *hits, seconds=None):
            made = []
            lost = None
            for role, action, more in hits:
                if "leader" in more:
                    more = {k: v for k, v in more.items() if k != "leader"} | dict(names=[leader().replace("catalog", role)])
                f = dict(episode=name, role=role, action=action, t0=now(), **more)
                if action == "drain":
                    victim = rng.choice([p for p in lab("GET", "/processes") if p["role"] == role])
                    os.kill(victim["pid"], signal.SIGTERM)
                    f["victims"] = [victim["name"]]
                    while (
                        args.wide and os.path.exists(f"/proc/{victim['pid']}") and now() < f["t0"] + 60
                    ):  # a slow download keeps it for 30 s
                        time.sleep(0.1)
                    f["draining"] = now() - f["t0"]
                elif role == "log":
                    time.sleep(0.2)  # for the bucket to finish what the dead had sent
                    lost = LostEntry(backing)
                    f["victims"] = [lost.key]
                elif role == "relay":
                    relay.flowing.clear()
                    f["victims"] = ["relay"]
                else:
                    f["victims"] = lab("POST", "/faults", dict(role=role, action=action, **more))["victims"]
                f["hit"] = now()
                if role == "host":  # which may cost no more than a fault of its instances
                    f["role"] = "instance"
                # A zone's fault counts as one of each node in it, since the other zones must fare as under one gateway's.
                made += (
                    [dict(f, role=r, victims=[v.replace("zone", r) for v in more["names"]]) for r in ("gateway", "catalog", "agent")]
                    if role == "zone"
                    else [f]
                )
                time.sleep(rng.random() * (3 if name == "storm" else 0.7) if name not in ("everything", "lost-entry") else 0)
            if lost:
                lab("DELETE", "/faults")
                time.sleep(5)
            time.sleep(seconds or rng.choice([1, 3, 5, 7, 12]))
            if made[0]["action"] == "slow":
                time.sleep(max(0, made[0]["hit"] + 16 - now()))
                made[0]["status"] = said_of_slowness()
            undoing = now()
            if lost:
                lost.put_back()
            lab("DELETE", "/faults")
            if relay:
                relay.flowing.set()
            undone = now()
            served()
            faults.extend(dict(f, undoing=min(undoing, f["t0"] + f.get("for_s", 1e9)), undone=undone, served=now()) for f in made)
            print(f"{undone - notes['zero']:6.1f} {name} {[f['victims'][:3] for f in made]} served after {now() - undone:.1f}", flush=True)
            time.sleep(1.5 + rng.random() * 2)

        def draw():
            """Every episode that was asked for, once, in random order."""

            def one(role, *actions, **more):
                possible = [
                    a
                    for a in actions
                    if not args.versitygw or a not in ("cut_bucket", "refused") and (role != "backing" or a in ("kill", "pause"))
                ]
                return possible and (role, rng.choice(possible), more)

            def gateway():
                return one("gateway", "kill", "pause", "pause", "cut", "cut_bucket", "cut_peers")

            def member():
                return one("catalog", "kill", "pause", "cut", "wipe", "rollback", "cut_bucket", "cut_peers", "cut_gateways")

            def instances():
                return one("instance", "kill", "pause", "cut", "duplicate", "corrupt", "forget", count=rng.choice([4, 12, -1]))

            def agent():
                return one("agent", "kill", "pause")

            def bucket():
                return one("backing", "kill", "pause", "cut")

            e = {
                "gateway-kill": [one("gateway", "kill")],
                "gateway-pause": [one("gateway", "pause")],
                "gateway-cut": [one("gateway", "cut")],
                "gateway-partly": [one("gateway", "cut_bucket", "cut_peers")],
                "member": [member()],
                "agent-kill": [one("agent", "kill")],
                "agent-pause": [one("agent", "pause")],
                "instances": [instances(), instances()],
                "scheduler": [one("scheduler", "kill", "pause")],
                "bucket-kill": [one("backing", "kill")],
                "bucket-pause": [one("backing", "pause")],
                "bucket-cut": [one("backing", "cut")],
                "bucket-flaky": [one("backing", "errors", "resets", "hangs", rate=0.2), one("backing", "lost_replies", rate=0.2)],
                "majority": [one("catalog", "kill", "pause", "cut", "wipe", "rollback", count=rng.choice([2, 3]))],
                "mild": [gateway(), member(), instances()],
                "wild": rng.sample([gateway(), gateway(), member(), agent(), bucket(), instances()], 4),
                "drain": [one("gateway", "drain")],
                "member-stop": [one("catalog", "drain")],
            }
            if not args.gentle:
                e.update(
                    {
                        "skew": [one("gateway", "skew", by_s=120)],
                        "relay": [one("relay", "stuck")],
                        "relay-again": [one("relay", "stuck")],
                        "bucket-slow": [one("backing", "throttle", total_mb_s=20), one("instance", "kill", count=-1)],
                        "lost-entry": [one("catalog", "wipe", count=-1), one("gateway", "kill", count=-1), one("log", "lose")],
                    }
                )
            if args.wide:

                def of_leader():
                    return one("catalog", "kill", "pause", "pause", "cut", "cut_bucket", "cut_peers", leader=True)

                hits = [rng.choice([gateway, gateway, member, of_leader, of_leader, agent, bucket, instances])() for _ in range(20)]
                e["storm"] = [(role, action, dict(more, for_s=rng.choice([0.1, 0.5, 1.5, 3, 6]))) for role, action, more in hits]
                # Nodes act on a silence of 120 ms, so these pauses end while others are taking over.
                e["flutter"] = [
                    one(role, "pause", for_s=rng.uniform(0.1, 0.6), **dict(leader=True) if role == "catalog" else {})
                    for role in ["catalog", "gateway"] * 12
                ]
                e.update(
                    {
                        "leader-down": [one("catalog", "kill", "pause", "wipe", "rollback", leader=True)],
                        "leader-cut": [one("catalog", "cut", "cut_peers", "cut_gateways", leader=True)],
                        "leader-bucket": [one("catalog", "cut_bucket", leader=True)],
                        "leader-skew": [one("catalog", "skew", leader=True, by_s=rng.choice([-600, 600]))],
                        "skew-back": [one("gateway", "skew", by_s=-120)],
                        "gateways": [one("gateway", "kill", "pause", count=rng.choice([2, 3]))],
                        "gateway-one-way": [one("gateway", "cut_in", "cut_out", "cut_clients", "lose_hang_ups")],
                        "leader-one-way": [one("catalog", "cut_in", "cut_out", leader=True)],
                        "gateway-refused": [one("gateway", "refused")],
                        "leader-refused": [one("catalog", "refused", leader=True)],
                        "bucket-conflicts": [one("backing", "conflicts", rate=0.2)],
                        "bucket-garbles": [one("backing", "garbles", rate=0.2)],
                        "bucket-denies": [one("backing", "denies_segments", rate=0.3)],
                    }
                )
                e.update(
                    {
                        "slow-gateway": [one("gateway", "slow", factor=0.1)],
                        "slow-leader": [one("catalog", "slow", factor=0.1, leader=True)],
                        "slow-member": [one("catalog", "slow", factor=0.1)],
                        "slow-invocations": [one("scheduler", "slow", delay_ms=800)],
                    }
                )

                # The log takes a write while its bytes are late or refused, or the other way round. Then those who know of it are lost.
                def apart():
                    return one("backing", "hangs", "denies_segments", "lost_replies", rate=0.3)

                disks = one("catalog", "wipe", count=-1)
                e.update(
                    {
                        "staged-gateway": [apart(), one("gateway", "kill", "pause")],
                        "staged-leader": [apart(), one("catalog", "kill", "pause", "cut_peers", leader=True)],
                        "staged-disks": [apart(), ("catalog", "wipe", dict(count=-1, for_s=0.1))],
                        "staged-both": [apart(), one("gateway", "kill", "pause"), disks],
                    }
                )
            if hosts := int(info["flags"].get("hosts", 0)):
                e.update(
                    {f"hosts-{action}": [one("host", action, count=rng.choice([1, hosts // 2]))] for action in ("kill", "pause", "cut")}
                )
                e["corruption"] = [one("instance", "corrupt", count=-1)]
                del e["scheduler"]
            if args.zones:
                e.update({f"zone-{action}-leader": [one("zone", action, leader=True)] for action in ("kill", "cut")})
                e.update({f"zone-{action}": [one("zone", action, names=[f"zone-{rng.randrange(3)}"])] for action in ("kill", "cut")})
            chosen = [
                (name, hits) for name, hits in e.items() if all(hits) and re.search(args.only, name) and not re.search(args.skip, name)
            ]
            return rng.sample(chosen, len(chosen))

        time.sleep(5)
        end = now() + args.seconds
        queue = []
        while now() < end:
            queue = queue or draw()
            name, hits = queue.pop()
            episode(name, *hits, seconds=args.hold)
        threading.Timer(0.3, stop.set).start()
        episode(
            "everything",
            ("gateway", "wipe", dict(count=-1)),
            ("catalog", "wipe", dict(count=-1)),
            ("instance", "kill", dict(count=-1)),
            ("backing", "kill", {}),
            seconds=1,
        )
        for w in workers:
            w.join(200)
        crashes = 0
        if args.upgrade_from:
            crashes = lab("GET", "/stats")["nodes"]["crashes"]
            up.terminate()
            up.wait()
            up = start(MAYFLY)
            info, ways = await_cluster()
            probes = [probe(u) for _, u in ways]
        with open(args.out + "/last.jsonl", "w") as out:
            for _ in range(2):
                for way, url in ways:
                    reader = Client(info, args, 63, way, url, lambda r: out.write(json.dumps(r) + "\n"))
                    [reader.one("get", b, k, plain=True) for b in args.buckets for k in KEYS]
                    for call in reader.wide:
                        if args.wide and call[0] in ("tags", "exists", "parts"):
                            reader.one(*call)
                if not _:
                    episode(
                        "everything",
                        ("gateway", "wipe", dict(count=-1)),
                        ("catalog", "wipe", dict(count=-1)),
                        ("instance", "kill", dict(count=-1)),
                        seconds=1,
                    )
            if args.wide:
                closer = reader if reader.wide == WIDE else Client(info, args, 63, "gateway-0", info["s3"][0], reader.emit)
                closer.one("close_upload", "own", "open")
            kept = []
            read_kept(info, args, ways, kept.append)
            out.writelines(json.dumps(r) + "\n" for r in kept)
        fsck = subprocess.run(
            [
                MAYFLY,
                "fsck",
                "--etcd",
                ",".join(info["etcd"]),
                "--backing-endpoint",
                info["backing"]["endpoint"],
                "--backing-bucket",
                "mayfly",
                *(["--internal-tls"] * ("--tls" in args.up)),
            ],
            env=dict(
                os.environ,
                AWS_ACCESS_KEY_ID=info["backing"]["access_key"],
                AWS_SECRET_ACCESS_KEY=info["backing"]["secret_key"],
                MAYFLY_CLUSTER_SECRET=json.load(open(args.out + "/up/secrets.json"))["cluster"],
            ),
            capture_output=True,
            text=True,
            timeout=120,
        )
        notes.update(stats=lab("GET", "/stats"), fsck=[fsck.returncode, fsck.stdout + fsck.stderr], faults=faults, ended=time.time())
        notes["stats"]["nodes"]["crashes"] += crashes
        json.dump(notes, open(args.out + "/notes.json", "w"))
    finally:
        for w in workers:
            w.kill()
        up.terminate()
        up.wait()
        for disk in "backing", "versitygw", "copies", "catalog-0", "catalog-1", "catalog-2":
            shutil.rmtree(f"{args.out}/up/{disk}", ignore_errors=True)


if __name__ == "__main__":
    main()
