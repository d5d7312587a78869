#!/usr/bin/python3
"""Tries the promises that record.py does not look at, each trial on a new cluster of `mayfly up`.

    trials.py OUT SEED TRIAL [-- FLAGS OF mayfly up]

It prints a line for each demand, and exits with 1 if one is not met. README.md lists the trials."""

import collections
import contextlib
import glob
import hashlib
import http.client
import http.server
import io
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
import zipfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.exceptions as bx

MIB = 1 << 20
now = time.monotonic
TRIALS = {}
broken = []
MAYFLY = os.environ.get("MAYFLY", os.path.abspath("bin/mayfly"))


def md5(data):
    return hashlib.md5(data).hexdigest()


def trial(*flags):
    return lambda f: TRIALS.setdefault(f.__name__, (f, flags))[0]


def demand(promise, ok, seen=""):
    print(time.strftime("%T"), "holds " if ok else "BROKEN", promise, str(seen)[: 200 if ok else 1500], flush=True)
    if not ok:
        broken.append(promise)


def within(seconds, ready):
    end = now() + seconds
    while not (done := ready()) and now() < end:
        time.sleep(0.25)
    return done


def status(call, **arguments):
    """The HTTP status, or 0 if no whole answer came."""
    try:
        reply = call(**arguments)
        if "Body" in reply:
            reply["Body"].read()
        return reply["ResponseMetadata"]["HTTPStatusCode"]
    except bx.ClientError as e:
        return e.response["ResponseMetadata"]["HTTPStatusCode"]
    except Exception:
        return 0


def read(s3, bucket, key, **more):
    """The MD5 of the body, or else the status."""
    try:
        digest = hashlib.md5()
        for chunk in s3.get_object(Bucket=bucket, Key=key, **more)["Body"].iter_chunks(MIB):
            digest.update(chunk)
        return digest.hexdigest()
    except bx.ClientError as e:
        return e.response["ResponseMetadata"]["HTTPStatusCode"]
    except Exception:
        return 0


def listed(s3, bucket, **more):
    return [o for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, **more) for o in page.get("Contents", [])]


def each(f, items, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(f, items))


class Cluster:
    def __init__(self, out, seed, flags):
        self.dir = out + "/up"
        self.rng = random.Random(seed)
        self.further = []
        self.argv = [
            MAYFLY,
            "up",
            "--dir",
            self.dir,
            "--port",
            "0",
            "--gateways",
            "3",
            "--agents",
            "2",
            "--linked-bucket",
            "lnk",
            "--seed",
            str(seed),
            "--instance-memory",
            "128MiB",
            "--max-instances",
            "32",
            *flags,
        ]
        os.makedirs(out)

    def start(self):
        with contextlib.suppress(OSError):
            os.remove(self.dir + "/cluster.json")
        self.up = subprocess.Popen(self.argv, stdout=open(self.dir + ".log", "a"), stderr=subprocess.STDOUT)
        within(90, lambda: os.path.exists(self.dir + "/cluster.json"))
        self.info = i = json.load(open(self.dir + "/cluster.json"))
        self.key, self.alt = (i["access_key"], i["secret_key"]), (i["alt_access_key"], i["alt_secret_key"])
        self.urls = i["s3"] + i["agents"]
        self.ways = [self.client(u, self.key) for u in self.urls]
        self.s3, self.patient = self.ways[0], self.client(i["agents"][0], self.key, attempts=10)
        self.backing = self.client(i["backing"]["endpoint"], (i["backing"]["access_key"], i["backing"]["secret_key"]), attempts=3)

    def client(self, url, key, attempts=1):
        config = botocore.config.Config(
            retries={"total_max_attempts": attempts, "mode": "standard"}, signature_version="s3v4", max_pool_connections=64
        )
        return boto3.session.Session().client(
            "s3",
            "us-east-1",
            endpoint_url=url,
            aws_access_key_id=key[0],
            aws_secret_access_key=key[1],
            aws_session_token=key[2] if key[2:] else None,
            config=config,
            verify=self.info.get("ca"),
        )

    def http(self, method, url, body=None, headers=None, key=None):
        """The status and the body; signed if there is a key."""
        headers = headers or {}
        if key:
            request = botocore.awsrequest.AWSRequest(method=method, url=url, headers=headers, data=body)
            botocore.auth.S3SigV4Auth(botocore.credentials.Credentials(*key), "s3", "us-east-1").add_auth(request)
            headers = dict(request.headers)
        try:
            with urllib.request.urlopen(
                urllib.request.Request(url, body, headers, method=method),
                timeout=70,
                context=ssl.create_default_context(cafile=self.info.get("ca")),
            ) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as e:
            return e.code, e.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, str(e).encode()

    def lab(self, path):
        return json.loads(self.http("GET", self.info["lab"] + path)[1])

    def fault(self, role, action, **more):
        code, said = self.http("POST", self.info["lab"] + "/faults", json.dumps(dict(role=role, action=action, **more)).encode())
        print(time.strftime("%T"), "fault ", role, action, more, code, said[:70].decode().strip(), flush=True)

    def undo(self):
        self.http("DELETE", self.info["lab"] + "/faults")
        return within(60, lambda: all(status(s3.put_object, Bucket="own", Key="probe", Body=b"") == 200 for s3 in self.ways))

    def destroy(self):
        for role, action in ("gateway", "wipe"), ("catalog", "wipe"), ("instance", "kill"):
            self.fault(role, action, count=-1)
        demand("P27 service returns after the loss of every node", self.undo())

    def storm(self, seconds):
        """One short fault after another."""
        end = now() + seconds
        while now() < end:
            role, actions, counts = self.rng.choice(
                [
                    ("gateway", "kill pause cut cut_peers", [1]),
                    ("gateway", "kill pause", [1, 2]),
                    ("catalog", "kill pause wipe rollback cut", [1, 1, 2, 3]),
                    ("agent", "kill pause", [1]),
                    ("instance", "kill corrupt duplicate", [5, -1]),
                    ("backing", "kill pause lost_replies", [1]),
                ]
            )
            self.fault(role, self.rng.choice(actions.split()), count=self.rng.choice(counts), for_s=self.rng.choice([0.5, 2, 4]))
            time.sleep(self.rng.uniform(2, 8))
        demand("P32 service returns", self.undo())

    @contextlib.contextmanager
    def load(self, work, threads):
        """Calls work(thread, rng) over and over, while the block runs."""
        stop = threading.Event()

        def loop(n, rng):
            while not stop.is_set():
                work(n, rng)

        with ThreadPoolExecutor(threads) as pool:
            running = [pool.submit(loop, n, random.Random(self.rng.random())) for n in range(threads)]
            try:
                yield
            finally:
                stop.set()
            for r in running:
                r.result()

    def tool(self, *argv):
        i = self.info
        env = dict(os.environ, AWS_EC2_METADATA_DISABLED="true", **({"SSL_CERT_FILE": self.info["ca"]} if self.info.get("ca") else {}))
        if argv[0] in ("fsck", "salvage"):
            argv += (
                "--etcd",
                ",".join(i["etcd"]),
                "--backing-endpoint",
                i["backing"]["endpoint"],
                "--backing-bucket",
                "mayfly",
                *["--internal-tls"] * ("--tls" in self.argv),
            )
            env.update(
                AWS_ACCESS_KEY_ID=i["backing"]["access_key"],
                AWS_SECRET_ACCESS_KEY=i["backing"]["secret_key"],
                MAYFLY_CLUSTER_SECRET=json.load(open(self.dir + "/secrets.json"))["cluster"],
            )
        script = 'exec "$@"' if argv[0] in ("fsck", "salvage") else f'. {self.dir}/env.sh; exec "$@"'
        done = subprocess.run(["sh", "-c", script, "sh", MAYFLY, *argv], env=env, capture_output=True, text=True, timeout=300)
        return done.returncode, done.stdout + done.stderr

    def peaks(self, role):
        """The most memory that each live process of the role has held, in MB."""
        return [
            int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{p['pid']}/status").read())[1]) * 1024 // 10**6
            for p in self.lab("/processes")
            if p["role"] == role
        ]

    def fill(self, count, prefix="k", sizes=(10, 5000, 200_000)):
        bodies = {f"{prefix}{n}": self.rng.randbytes(self.rng.choice(sizes)) for n in range(count)}
        each(lambda k: self.patient.put_object(Bucket="own", Key=k, Body=bodies[k]), bodies)
        return {k: md5(body) for k, body in bodies.items()}

    def differing(self, wanted, s3=None):
        return [(k, got) for k, got in zip(wanted, each(lambda k: read(s3 or self.patient, "own", k), wanted)) if got != wanted[k]]


class Huge(io.RawIOBase):
    """A file of any size that takes no room, and has no two blocks alike."""

    def __init__(self, seed, size):
        self.block = random.Random(seed).randbytes(MIB - 8)
        self.size = size
        self.at = 0

    def seek(self, offset, whence=0):
        self.at = offset + (0, self.at, self.size)[whence]
        return self.at

    def read(self, n=-1):
        end = self.size if n < 0 else min(self.size, self.at + n)
        pieces = []
        while self.at < end:
            number, i = divmod(self.at, MIB)
            j = min(MIB, i + end - self.at)
            pieces.append(number.to_bytes(8, "big")[i:j] + self.block[max(0, i - 8) : max(0, j - 8)])
            self.at += j - i
        return b"".join(pieces)

    def readinto(self, buffer):
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def md5(self, start=0, end=None):
        digest = hashlib.md5()
        end = end or self.size
        for at in range(start, end, MIB):
            self.seek(at)
            digest.update(self.read(min(MIB, end - at)))
        self.seek(0)
        return digest.hexdigest()

    readable = seekable = lambda _: True


@trial(
    "--md5-etags",
    "--time-scale",
    "30",
    "--gateway-flag=--memory-limit=400MB",
    "--gateway-cache",
    "32MiB",
    "--agent-flag=--block-memory=85MB",
)
def large(c):
    """Objects of over 2 GiB, so that offsets pass 31 bits."""
    size = 2048 * MIB + 12345
    sums = {k: Huge(k, size).md5() for k in ("put", "parts", "linked")}
    with c.load(lambda *_: (c.fault("instance", "kill", count=6), time.sleep(8)), 1):
        etags = each(
            lambda f: f(),
            [
                lambda: c.ways[3].put_object(Bucket="own", Key="put", Body=Huge("put", size))["ETag"],
                lambda: c.ways[1].put_object(Bucket="lnk", Key="linked", Body=Huge("linked", size))["ETag"],
                lambda: c.patient.upload_fileobj(Huge("parts", size), "own", "parts"),
            ],
        )
    demand("P60, P61 the ETags of 2 GiB", etags[:2] == [f'"{sums["put"]}"', f'"{sums["linked"]}"'], etags)
    demand("P65 gateways' memory", max(c.peaks("gateway")) <= 400, c.peaks("gateway"))
    c.s3.copy_object(Bucket="own", Key="copy", CopySource="own/put")
    with ThreadPoolExecutor(4) as pool:
        reads = {
            (k, way): pool.submit(read, c.ways[way], b, k)
            for b, k, way in (("own", "put", 3), ("own", "parts", 4), ("lnk", "linked", 4), ("own", "put", 2))
        }
        time.sleep(2)
        c.s3.delete_object(Bucket="own", Key="put")
        c.s3.put_object(Bucket="own", Key="parts", Body=b"new")
        while not all(r.done() for r in reads.values()):
            c.fault("instance", c.rng.choice(["kill", "corrupt", "pause"]), count=8, for_s=4)
            c.fault("gateway", c.rng.choice(["kill", "pause", "cut"]), names=[f"gateway-{c.rng.randrange(2)}"], for_s=3)
            time.sleep(9)
    for (k, way), got in reads.items():
        demand(f"P19, P22, P46 {k} is read whole through faults by way {way}", got.result() == sums[k], got.result())
    c.undo()
    demand("P65, P66 memory", max(c.peaks("gateway")) <= 400 and max(c.peaks("agent")) <= 256, (c.peaks("gateway"), c.peaks("agent")))
    c.destroy()
    demand("P2, P10 the copy outlives its source and every node", read(c.ways[4], "own", "copy") == sums["put"])
    for b, k, seed in ("own", "copy", "put"), ("lnk", "linked", "linked"):
        spans = [
            (i, min(size, i + c.rng.randint(1, 9 * MIB)))
            for i in [2**31 - 1, 2**31, size - 1, 2**31 - 4 * MIB] + [c.rng.randrange(size) for _ in range(16)]
        ]
        demand(
            f"P4 ranges of {k}",
            all(read(c.rng.choice(c.ways), b, k, Range=f"bytes={i}-{j - 1}") == Huge(seed, size).md5(i, j) for i, j in spans),
        )
    demand("P92 fsck --read", (said := c.tool("fsck", "--read"))[0] == 0, said)


@trial("--md5-etags", "--time-scale", "60")
def garbage(c, faults=lambda c: c.storm(110)):
    """Many keys that share bytes through copies. Each has one writer, so that a loss is not hidden by the next write."""
    may = collections.defaultdict(lambda: {404})
    wrong = []
    names = {}
    changed = []
    counts = collections.Counter()

    def work(n, rng):
        s3, key, source = rng.choice(c.ways), *(f"{n}/{i}" for i in rng.sample(range(8), 2))
        kind = rng.choice(["put", "put", "copy", "copy", "parts", "part-copy", "delete", "get", "get", "retag", "abandon"])
        body = rng.randbytes(rng.choice([9, 5000, 90_000, 1_200_000]))
        at = dict(Bucket="own", Key=key)
        new = {md5(body)}
        if kind == "get":
            if (got := read(s3, "own", key)) not in (0, 503) and got not in may[key]:
                wrong.append((time.strftime("%T"), key, got, set(may[key])))
            return
        if kind == "put":
            code = status(s3.put_object, **at, Body=body)
        elif kind == "delete":
            code = status(s3.delete_object, **at)
            new = {404}
        elif kind == "copy":
            code = status(s3.copy_object, **at, CopySource="own/" + source)
            new = may[source] - {404}
        elif kind == "retag":
            return status(s3.copy_object, **at, CopySource="own/" + key, MetadataDirective="REPLACE", Metadata={"n": str(now())})
        else:
            try:
                at["UploadId"] = s3.create_multipart_upload(**at)["UploadId"]
                rng.choice(c.ways).upload_part(**at, PartNumber=3, Body=body[::-1])
                if kind == "part-copy":
                    etag = s3.upload_part_copy(**at, PartNumber=3, CopySource="own/" + source)["CopyPartResult"]["ETag"]
                    new = may[source] - {404}
                else:
                    etag = s3.upload_part(**at, PartNumber=3, Body=body)["ETag"]
            except Exception:
                return time.sleep(0.1)
            if kind == "abandon":
                return
            code = status(rng.choice(c.ways).complete_multipart_upload, **at, MultipartUpload={"Parts": [{"PartNumber": 3, "ETag": etag}]})
        counts[code] += 1
        if code in (200, 204):
            may[key] = new
        elif code == 0 or code >= 500:
            may[key] = may[key] | new
            time.sleep(0.2)

    def watch(*_):
        with contextlib.suppress(bx.ClientError, bx.BotoCoreError):
            changed.extend(
                o["Key"]
                for o in listed(c.backing, "mayfly")  # docs/design/format.md has these exceptions
                if o["Size"] and not re.match("leases/|log-copies/", o["Key"]) and names.setdefault(o["Key"], o["ETag"]) != o["ETag"]
            )
        time.sleep(2)

    with c.load(work, 20), c.load(watch, 1):
        faults(c)
        demand("P92 fsck beside traffic", (said := c.tool("fsck"))[0] == 0, said)
    demand("P3, P5, P6, P10 each read was of a version that the key could have", not wrong and counts[200] > 500, (dict(counts), wrong))
    demand("P103 no object of the bucket changed", not changed, (len(names), sorted(set(changed))))
    time.sleep(20)
    before = {k: read(c.patient, "own", k) for k in may}
    c.destroy()
    demand(
        "P2, P46 each key after collection",
        all(before[k] in may[k] for k in may),
        [(k, before[k], may[k]) for k in may if before[k] not in may[k]],
    )
    demand("P104 and after a rebuild", not c.differing(before), c.differing(before))
    demand("P92 fsck --read", (said := c.tool("fsck", "--read"))[0] == 0, said)
    each(lambda k: c.patient.delete_object(Bucket="own", Key=k), [*may, "probe"])
    c.patient.delete_bucket(Bucket="own")

    def left():
        return [o["Key"] for o in listed(c.backing, "mayfly") if re.match("[0-9a-f]{2}/", o["Key"])]

    demand(
        "P47 all garbage leaves",
        within(120, lambda: not left()),
        (left()[:5], collections.Counter(o["Key"].split("/")[0] for o in listed(c.backing, "mayfly"))),
    )
    demand("P54 nothing is left in the linked bucket", not listed(c.backing, "lnk"))


@trial("--md5-etags", "--time-scale", "120")
def absence(c):
    """The same, but gateways stay away until they have been given up, and the catalog may be rebuilt meanwhile."""

    def faults(c):
        for action in c.rng.sample(["pause", "cut", "cut_bucket"], 3):
            time.sleep(8)
            c.fault("gateway", action, for_s=50)
            time.sleep(c.rng.uniform(1, 10))
            c.fault("catalog", c.rng.choice(["wipe", "rollback", "pause"]), count=c.rng.choice([1, 3]), for_s=3)
            time.sleep(50)
        demand("P32 service returns", c.undo())

    garbage(c, faults)


@trial("--md5-etags", "--time-scale", "120")
def stutter(c):
    """The same, but every node is stopped again and again for a moment, which widens each race. Once all stop together, as on a machine that is suspended.
    Meanwhile others raise one counter by If-Match, and send the same part and the same Complete by two ways at once."""
    raised = []
    wrong = []
    uploads = []
    freezing = threading.Event()
    c.s3.put_object(Bucket="own", Key="counter", Body=b"0")

    def stop(pids, seconds):
        for sign in signal.SIGSTOP, signal.SIGCONT:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, sign)
            time.sleep(seconds * (sign == signal.SIGSTOP))

    def twitch(n, rng):
        time.sleep(rng.uniform(0, 0.6))
        if not freezing.is_set():
            stop(
                [rng.choice([p["pid"] for p in c.lab("/processes") if p["role"] != "instance" and p["pid"] > 0])],
                rng.choice([0.02, 0.05, 0.1, 0.3, 0.3, 1, 2.5]),
            )

    def count(n, rng):
        least = max(raised, default=0)
        try:
            reply = rng.choice(c.ways).get_object(Bucket="own", Key="counter")
            value = int(reply["Body"].read())
        except Exception:
            return time.sleep(0.2)
        if not (value >= least):
            wrong.append(("stale", value, least))
        if (
            c.http(
                "PUT",
                rng.choice(c.urls) + "/own/counter",
                b"%d" % (value + 1) + b" " * rng.choice([0, 9000]),
                {"If-Match": reply["ETag"], "Content-Type": "text/plain"},
                c.key,
            )[0]
            == 200
        ):
            raised.append(value + 1)

    def race(n, rng):
        """Two bodies race for one part, and then two Completes and an abort for the upload."""
        at = dict(Bucket="own", Key=f"race/{rng.getrandbits(60)}")
        bodies = [rng.randbytes(rng.choice([9, 5000, 400_000])) for _ in range(2)]
        ways = rng.sample(c.ways, 3)
        try:
            at["UploadId"] = ways[0].create_multipart_upload(**at)["UploadId"]
        except Exception:
            return time.sleep(0.2)
        sent = each(lambda i: status(ways[i].upload_part, **at, PartNumber=1, Body=bodies[i]), range(2))
        calls = [
            lambda i=i: status(
                ways[i].complete_multipart_upload, **at, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": md5(bodies[i])}]}
            )
            for i in range(2)
        ]
        calls.append(
            lambda: rng.random() < 0.3 and not time.sleep(rng.uniform(0, 0.2)) and status(ways[2].abort_multipart_upload, **at) or 404
        )
        ended = each(lambda call: call(), calls)
        won = [i for i in range(3) if ended[i] in (200, 204)]
        unsure = [i for i in range(3) if ended[i] == 0 or ended[i] >= 500]
        if len(won) > 1 or sent == [200, 200] and not won + unsure:
            wrong.append((at["Key"], sent, ended))
        uploads.append((at["Key"], {[*map(md5, bodies), 404][i] for i in won or unsure + [2]}))

    def faults(c):
        with c.load(twitch, 2), c.load(count, 4), c.load(race, 4):
            c.storm(50)
            time.sleep(20)
            freezing.set()
            time.sleep(3)
            stop([p["pid"] for p in c.lab("/processes") if p["pid"] > 0], 40)
            freezing.clear()
            time.sleep(30)
        demand("P32 service returns", c.undo())
        c.destroy()
        last = int(c.patient.get_object(Bucket="own", Key="counter")["Body"].read())
        demand(
            "P3, P9 no value was raised twice or lost",
            len(set(raised)) == len(raised) > 20 and last >= max(raised),
            (len(raised), len(set(raised)), last),
        )
        found = each(lambda u: read(c.patient, "own", u[0]), uploads)
        wrong.extend((*u, got) for u, got in zip(uploads, found) if got not in u[1])
        demand("P3, P12, P13 no stale counter, and each upload has one end", not wrong and len(uploads) > 50, (len(uploads), wrong))
        each(lambda k: c.patient.delete_object(Bucket="own", Key=k), ["counter", *dict(uploads)])

    garbage(c, faults)


@trial("--time-scale", "4320", "--max-instances", "0")
def lifecycle(c):
    """A day lasts 20 s."""

    def rule(name, selects, **does):
        return dict(ID=name, Status="Enabled", Filter=selects, **does or dict(Expiration={"Days": 1}))

    c.s3.put_bucket_lifecycle_configuration(
        Bucket="own",
        LifecycleConfiguration={
            "Rules": [
                rule("prefix", {"Prefix": "tmp/"}),
                rule("tag", {"Tag": {"Key": "t", "Value": "x"}}),
                dict(rule("off", {"Prefix": "off/"}), Status="Disabled"),
                rule("both", {"And": {"Prefix": "big/", "Tags": [{"Key": "u", "Value": "y"}]}}),
                rule("uploads", {"Prefix": "tmp/"}, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 1}),
            ]
        },
    )
    fates = {
        "tmp/a": ("", 404),
        "tmp": ("", 200),
        "off/a": ("", 200),
        "tagged": ("t=x", 404),
        "other": ("t=xx", 200),
        "big/a": ("u=y", 404),
        "big/b": ("", 200),
        "c": ("u=y", 200),
        "saved": ("t=x", 200),
    }
    for k, (tags, _) in fates.items():
        c.s3.put_object(Bucket="own", Key=k, Body=b"x" * 9000, **{"Tagging": tags} if tags else {})
    c.s3.delete_object_tagging(Bucket="own", Key="saved")
    [c.s3.create_multipart_upload(Bucket="own", Key=k) for k in ("tmp/u", "u")]
    early = []
    looks = []

    def work(n, rng):
        """Rewrites its key at about the age at which the rule takes it."""
        began = now()
        key = f"tmp/{n}"
        if status(rng.choice(c.ways).put_object, Bucket="own", Key=key, Body=b"y" * 9000) != 200:
            return time.sleep(0.5)
        end = began + rng.uniform(15, 45)
        while now() < end:
            time.sleep(0.5)
            looks.append(got := read(rng.choice(c.ways), "own", key))
            if got == 404:
                return now() - began < 20 and early.append((key, now() - began))

    with c.load(work, 60):
        c.storm(100)
    demand("P48 nothing expires early", not early and 404 in looks, (early, collections.Counter(looks)))

    def seen():
        return {k: status(c.patient.head_object, Bucket="own", Key=k) for k in fates}

    demand(
        "P48 a rule takes what it selects, and no more", within(60, lambda: seen() == {k: fate for k, (_, fate) in fates.items()}), seen()
    )
    demand(
        "P48 and so for uploads",
        (open_ := [u["Key"] for u in c.s3.list_multipart_uploads(Bucket="own").get("Uploads", [])]) == ["u"],
        open_,
    )
    before = seen()
    c.destroy()
    demand("P104 a rebuild agrees", seen() == before)


@trial("--time-scale", "30")
def history(c):
    """The bucket loses objects of the log and of checkpoints, beside a writer."""
    wanted = c.fill(200)

    def stored(pattern):
        return [o["Key"] for p in ("log", "checkpoint") for o in listed(c.backing, "mayfly", Prefix=p) if re.fullmatch(pattern, o["Key"])]

    def lose(keys):
        return [print("lost", k, c.backing.delete_object(Bucket="mayfly", Key=k) and "", flush=True) for k in keys]

    def work(n, rng):
        key = f"w{rng.random()}"
        body = rng.randbytes(rng.choice([9, 9000]))
        if status(rng.choice(c.ways).put_object, Bucket="own", Key=key, Body=body) == 200:
            wanted[key] = md5(body)
            if rng.random() < 0.3:
                wanted.pop(key)
                if status(rng.choice(c.ways).delete_object, Bucket="own", Key=key) == 204:
                    wanted[key] = 404
        time.sleep(0.3)

    def entry():
        return [k := c.rng.choice(stored(r"log/\d+")[:-20] or stored(r"log/\d+")), k.replace("log/", "log-copies/")]

    def part(pattern):
        return [k := stored(pattern)[-1], k + ".copy"]

    with c.load(work, 4):
        for pick in entry, lambda: part(r"checkpoints/\d+"), lambda: part(r"checkpoint-parts/.*\d"):
            lose(pick())
            time.sleep(15)
            demand("P42 a running catalog repairs the loss", (said := c.tool("fsck"))[0] == 0, said)
            lose(pick()[:1])
            c.destroy()
            time.sleep(14)
    demand("P2, P5, P42 every key", not c.differing(wanted), (len(wanted), c.differing(wanted)))
    late = c.fill(1, "lost", [9000])
    keys = [k := stored(r"log/\d+")[-1], k.replace("log/", "log-copies/")]
    wanted |= c.fill(20, "later")
    for role in "gateway", "catalog":
        c.fault(role, "wipe", count=-1)
    saved = {k: c.backing.get_object(Bucket="mayfly", Key=k)["Body"].read() for k in keys}
    lose(keys)
    c.http("DELETE", c.info["lab"] + "/faults")
    time.sleep(12)
    demand(
        "P41 without an entry and its copy, answers are 503", set(got := each(lambda s3: read(s3, "own", "lost0"), c.ways)) <= {503, 0}, got
    )
    names = stored(".*")
    demand(
        "P93 salvage alone names the loss, and changes nothing", "Lost" in (said := c.tool("salvage"))[1] and names == stored(".*"), said
    )
    if c.rng.random() < 0.5:
        [c.backing.put_object(Bucket="mayfly", Key=k, Body=body) for k, body in saved.items()]
        wanted |= late
    else:
        print(c.tool("salvage", "--accept-loss"))
        c.undo()
        for candidate in listed(c.patient, "own", Prefix=".salvaged/later"):  # these were written after the loss, and are in doubt
            c.patient.copy_object(Bucket="own", Key=candidate["Key"].split("/")[1], CopySource="own/" + candidate["Key"])
    demand("P41, P93 service returns, with every other key", c.undo() and not c.differing(wanted), c.differing(wanted))
    demand("P92 fsck passes", (said := c.tool("fsck", "--read"))[0] == 0, said)
    before = {o["Key"] for o in listed(c.backing, "mayfly")}
    c.fill(1, "damaged", [90_000])
    lose([next(o["Key"] for o in listed(c.backing, "mayfly") if o["Key"] not in before and o["Key"][2] == "/")])
    demand("P92 fsck fails for a lost segment, and names its key", (said := c.tool("fsck"))[0] == 1 and "damaged0" in said[1], said)


@trial("--time-scale", "30")
def access(c):
    def allow(action, path):
        return {"Effect": "Allow", "Action": action, "Resource": "arn:aws:s3:::" + path}

    def issue(*statements, key=c.key, seconds=900):
        sts = boto3.client(
            "sts",
            "us-east-1",
            endpoint_url=c.urls[0],
            aws_access_key_id=key[0],
            aws_secret_access_key=key[1],
            aws_session_token=key[2] if key[2:] else None,
            config=botocore.config.Config(parameter_validation=False),
            verify=c.info.get("ca"),
        )
        try:
            issued = sts.assume_role(
                RoleArn="arn:aws:iam::000000000000:role/any",
                RoleSessionName="trial",
                DurationSeconds=seconds,
                **{"Policy": json.dumps({"Statement": statements})} if statements else {},
            )["Credentials"]
        except bx.ClientError as e:
            return e.response["ResponseMetadata"]["HTTPStatusCode"]
        return issued["AccessKeyId"], issued["SecretAccessKey"], issued["SessionToken"]

    def answers(key, b, k):
        """What the key gets for each kind of request, by every way in."""
        at = dict(Bucket=b, Key=k)
        upload = dict(at, UploadId=c.s3.create_multipart_upload(**at)["UploadId"])
        calls = [
            ("get_object", at),
            ("head_object", at),
            ("put_object", at),
            ("delete_object", at),
            ("list_objects_v2", dict(Bucket=b)),
            ("list_object_versions", dict(Bucket=b)),
            ("get_object_tagging", at),
            ("create_multipart_upload", at),
            ("list_parts", upload),
            ("upload_part", dict(upload, PartNumber=1)),
            ("abort_multipart_upload", upload),
            ("list_multipart_uploads", dict(Bucket=b)),
            ("copy_object", dict(Bucket="own", Key="mine/x", CopySource=f"{b}/{k}")),
            ("put_object_acl", dict(at, ACL="public-read")),
            ("get_object_attributes", dict(at, ObjectAttributes=["ETag"])),
            ("delete_bucket", dict(Bucket=b)),
            ("put_bucket_acl", dict(Bucket=b, ACL="public-read")),
        ]
        clients = [c.client(u, key) for u in c.urls]
        for s3 in clients:
            status(s3.delete_objects, Bucket=b, Delete={"Objects": [{"Key": k}]})
        return [(name, code) for s3 in clients for name, more in calls if (code := status(getattr(s3, name), **more)) not in (403, 501)]

    secret = c.rng.randbytes(2 * MIB)
    [c.s3.put_object(Bucket=b, Key="secret", Body=secret) for b in ("own", "lnk")]
    narrow = issue(allow("s3:*", "own/mine/*"), allow("s3:*", "lnk/mine/*"))
    for b in "own", "lnk":
        demand(f"P56, P71 another user gets nothing of {b}", not (got := answers(c.alt, b, "secret")), got)
        demand(f"P75 nor does a key for another prefix of {b}", not (got := answers(narrow, b, "secret")), got)
        demand(
            "P79 nor a caller without a key",
            (got := {c.http(m, f"{u}/{b}/secret")[0] for u in c.urls for m in ("GET", "DELETE")}) == {403},
            got,
        )
        for k in "mine/../secret", "mine//../secret", "mine/..\\secret", "../mayfly/whole/end":
            demand(f"P56, P61 {k} is no path in {b}", (got := read(c.client(c.urls[3], narrow), b, k)) in (400, 403, 404), got)
        demand("P71 and nothing changed", read(c.s3, b, "secret") == md5(secret))
        url = c.ways[3].generate_presigned_url("get_object", dict(Bucket=b, Key="secret"), 5)
        altered = [
            c.http("DELETE", url),
            c.http("GET", url.replace("secret", "probe")),
            c.http("GET", url.replace("Expires=5", "Expires=500")),
            c.http("GET", url + "&tagging"),
        ]
        demand(
            "P73 a presigned URL works, and cannot be altered",
            c.http("GET", url) == (200, secret) and {a[0] for a in altered} == {403},
            [a[0] for a in altered],
        )
    brief = issue(seconds=5)
    demand("P74 every gateway takes a new key", {read(c.client(u, brief), "own", "secret") for u in c.urls} == {md5(secret)})
    demand("P75 an expiring key issues none", issue(key=narrow) == 403)
    time.sleep(6)
    demand(
        "P73, P76 expired and forged keys fail",
        c.http("GET", url)[0] == 403
        and {read(c.client(u, key), "own", "secret") for u in c.urls for key in (brief, narrow[:2], narrow[:2] + brief[2:])} <= {400, 403},
    )
    c.fault("catalog", "pause", count=-1)
    c.fault("backing", "pause")
    demand("P74 issuing needs neither catalog nor bucket", type(issue()) is tuple)
    c.undo()

    guests = [c.client(u, c.alt) for u in c.urls]
    wrong = []
    counts = collections.Counter()
    guest = guests[0].list_buckets()["Owner"]["ID"]

    def work(n, rng):
        """Grants a right or takes it, and tries it at once by another way in."""
        bucket = f"shared-{n}"
        granted = rng.random() < 0.5
        if n % 2:
            code = status(
                rng.choice(c.ways).put_bucket_acl, Bucket=bucket, **{"GrantWrite": f"id={guest}"} if granted else {"ACL": "private"}
            )
            got = status(rng.choice(guests).put_object, Bucket=bucket, Key="new", Body=b"x" * 9000)
        else:
            code = status(
                rng.choice(c.ways).put_object_acl, Bucket=bucket, Key="k", **{"GrantRead": f"id={guest}"} if granted else {"ACL": "private"}
            )
            got = status(rng.choice(guests).get_object, Bucket=bucket, Key="k")
        counts[code, got] += 1
        if code == 200 and got not in (0, 503, 200 if granted else 403):
            wrong.append((time.strftime("%T"), bucket, granted, got))
        time.sleep(0.05)

    for n in range(16):
        c.s3.create_bucket(Bucket=f"shared-{n}")
        c.s3.put_object(Bucket=f"shared-{n}", Key="k", Body=secret[:50_000])
    with c.load(work, 16):
        c.storm(70)
    demand("P72 an ACL holds everywhere once acknowledged", not wrong and counts[200, 403] > 100, (dict(counts), wrong))

    path = c.dir + "/users.json"
    users, issued = json.load(open(path)), [c.client(u, issue(key=c.alt)) for u in c.urls]

    def write(text):
        return (open(path + ".new", "w").write(text), os.rename(path + ".new", path))

    write(json.dumps(users)[:-1] + ",]")
    time.sleep(8)
    demand(
        "P78 a broken users file is reported, and the keys that it has go on working",
        within(10, lambda: "users-file-broken" in c.tool("status", "--json")[1])
        and {status(s3.list_buckets) for s3 in guests + issued} == {200},
    )
    write(json.dumps([u for u in users if u["access_key"] != c.alt[0]]))
    demand(
        "P76, P77 a revoked key ends with those that it issued",
        within(6, lambda: {status(s3.list_buckets) for s3 in guests + issued} == {403}),
    )
    admin = c.info["dashboard"]
    demand("P84 open paths name nothing", not re.search(b'shared-|secret"|' + guest.encode() + b'"', c.http("GET", admin + "/metrics")[1]))
    demand(
        "P84 other sites are refused",
        (
            got := {
                c.http("GET", admin + "/metrics/users", headers=h)[0] for h in ({"Host": "evil.example"}, {"Sec-Fetch-Site": "cross-site"})
            }
        )
        <= {401, 403, 421},
        got,
    )


@trial("--time-scale", "30", "--md5-etags")
def limits(c):
    for b in "own", "lnk":
        c.s3.put_object(Bucket=b, Key="k", Body=b"old" * 3000)
        refused = [
            (q, h, code)
            for u in (c.urls[0], c.urls[3])
            for method in ("PUT", "DELETE")
            for q, h in [
                ("?append", {}),
                ("?versionId=7", {}),
                ("?retention", {}),
                ("", {"Content-Range": "bytes 0-2/9"}),
                ("", {"If-Unmodified-Since": "Thu, 01 Jan 1970 00:00:00 GMT"}),
                ("", {"If-Match": ""}),
                ("", {"x-amz-write-offset-bytes": "9000"}),
                ("", {"x-amz-object-lock-mode": "COMPLIANCE"}),
                ("", {"x-oss-forbid-overwrite": "true"}),
                ("", {"x-amz-server-side-encryption-customer-algorithm": "AES256"}),
            ]
            if (code := c.http(method, f"{u}/{b}/k{q}", b"new" if method == "PUT" else None, h, c.key)[0]) not in (400, 501)
        ]
        demand(f"P59 what is not understood changes nothing in {b}", not refused and read(c.s3, b, "k") == md5(b"old" * 3000), refused)
        demand(
            "P62 a refused upload gets its answer",
            (got := [c.http("PUT", f"{u}/{b}/k", bytes(30 * MIB), key=c.alt)[0] for u in c.urls]) == [403] * 5,
            got,
        )
    names = ["é" * 512, "a/../b", "a//b", "/", " ", "a%2Fb", "a+b", "a?b#c", "a\\b", "<&>", "\U0001f600", "\uffee", "x\ty", "x\ry", "."]
    wanted = {k: md5(k.encode()) for k in names}
    for k in names:
        c.rng.choice(c.ways).put_object(Bucket="own", Key=k, Body=k.encode())
    demand("P61 a key of 1,025 bytes is refused", status(c.s3.put_object, Bucket="own", Key="x" * 1025) == 400)
    at = dict(Bucket="own", Key="parts")
    at["UploadId"] = c.s3.create_multipart_upload(**at)["UploadId"]
    sent = {}

    def body(n):
        return n.to_bytes(2, "big") * (5 * MIB // 2 if n % 1000 == 0 else 5)

    with ThreadPoolExecutor(1) as pool:
        storm = pool.submit(c.storm, 25)
        each(lambda n: within(90, lambda: status(c.ways[n % 5].upload_part, **at, PartNumber=n, Body=body(n)) == 200), range(1, 10001), 60)
        storm.result()
    demand("P61 part 10,001 is refused", status(c.s3.upload_part, **at, PartNumber=10001, Body=b"x") == 400)
    c.destroy()
    sent = {p["PartNumber"]: p["ETag"].strip('"') for page in c.patient.get_paginator("list_parts").paginate(**at) for p in page["Parts"]}
    demand("P12, P61 10,000 parts outlive every node", sent == {n: md5(body(n)) for n in range(1, 10001)}, len(sent))
    chosen = [*range(1000, 10000, 1000), 9999]
    c.patient.complete_multipart_upload(**at, MultipartUpload={"Parts": [{"PartNumber": n, "ETag": sent[n]} for n in chosen]})
    wanted["parts"] = md5(b"".join(map(body, chosen)))
    pids = [p["pid"] for p in c.lab("/processes")]
    c.fault("gateway", "pause")
    c.up.kill()
    c.up.wait()

    def alive():
        return [pid for pid in pids if os.path.exists(f"/proc/{pid}") and "zombie" not in open(f"/proc/{pid}/status").read()]

    demand("P99 no process outlives `up`", within(10, lambda: not alive()), alive())
    c.start()
    demand(
        "P120 cluster.json is private, and comes once all serve",
        os.stat(c.dir + "/cluster.json").st_mode & 0o777 == 0o600 and {status(s3.list_buckets) for s3 in c.ways} == {200},
    )
    demand("P13, P61, P99 the same objects afterwards", not c.differing(wanted), c.differing(wanted))
    demand(
        "P14 odd keys are listed in order",
        (got := [o["Key"] for o in listed(c.ways[3], "own", PaginationConfig={"PageSize": 2})])
        == sorted([*wanted, "k", "probe"], key=str.encode),
        got,
    )


@trial("--time-scale", "60", "--gateway-cache", "0", "--immutable-prefix", "ref/", "--churn", "0")
def operate(c):
    wanted = c.fill(8, "hot", [4 * MIB])

    def stat(what, part):
        return c.lab("/stats")[what][part]

    def problems():
        return set(re.findall(r'mayfly_problem{problem="(.*?)"} 1', "".join(c.http("GET", u)[1].decode() for u in c.info["metrics"])))

    def ready():
        return [c.http("GET", u.replace("metrics", "readyz"))[0] for u in c.info["metrics"]]

    def from_memory():
        """The log is read from the bucket too, but is small."""
        before = stat("backing", "get_bytes")
        return not c.differing(wanted) and stat("backing", "get_bytes") - before < MIB

    demand("P94 warm", (said := c.tool("warm", "s3://own/hot"))[0] == 0 and from_memory(), said)
    before = stat("instances", "bytes_out")
    time.sleep(3)
    c.differing(wanted)
    demand("P70 without a cache, each read is fetched", stat("instances", "bytes_out") - before >= 32 * MIB)
    demand("P91 doctor passes a sound store", (said := c.tool("doctor"))[0] == 0, said)
    c.fault("instance", "kill", count=-1)
    demand("P20 hot data is back within 20 s", not c.differing(wanted) and within(20, from_memory))
    demand("P89 no false alarm", within(15, lambda: not problems()), problems())
    c.backing.put_object(Bucket="lnk", Key="ref/a", Body=(ref := c.rng.randbytes(MIB)))
    time.sleep(3)
    for s3 in c.ways[:3] * 2:
        read(s3, "lnk", "ref/a")
    c.tool("warm", "s3://lnk/ref/")
    c.tool("warm", "s3://own/hot")
    demand(
        "P56 an immutable prefix cannot be changed",
        {status(c.s3.put_object, Bucket="lnk", Key="ref/a"), status(c.s3.delete_object, Bucket="lnk", Key="ref/a")} == {403},
    )
    c.fault("backing", "cut")
    code, said = c.http("PUT", c.urls[0] + "/own/refused", bytes(9000), key=c.key)
    demand(
        "P28, P119 a refused write is logged with its id",
        code == 503 and re.search("<RequestId>(.*?)<", said.decode())[1] in open(c.dir + "/logs/gateway-0.log").read(),
        code,
    )
    demand(
        "P89, P90 an outage of the bucket is reported, and all stay ready",
        within(15, lambda: "bucket-unreachable" in problems()) and ready() == [200] * 3,
        (problems(), ready()),
    )
    demand("P29 what is in memory is read", not any(got := [c.differing(wanted, s3) for s3 in c.ways]), got)
    demand("P114 and so is a warm immutable object", (got := {read(s3, "lnk", "ref/a") for s3 in c.ways}) == {md5(ref)}, got)
    demand("P91 doctor fails", c.tool("doctor")[0] == 1)
    c.undo()
    for count, problem, readiness in (1, "member-down", 200), (2, "catalog-unreachable", 503):
        c.fault("catalog", "pause", count=count)
        demand(f"P89, P90 {problem}", within(15, lambda: problem in problems() and ready() == [readiness] * 3), (problems(), ready()))
        c.undo()
    demand("P89 the problems end", within(20, lambda: not problems()), problems())
    for role in "gateway", "catalog":
        c.fault(role, "wrong_bucket")
        demand(f"P39 a {role} with the wrong bucket changes nothing", not c.differing(wanted) and c.undo())
        time.sleep(5)
    c.fault("gateway", "kill", count=-1)
    began = now()
    demand("P36 an agent without gateways says 503 in 10 s", read(c.ways[3], "own", "hot0") == 503 and now() - began < 10, now() - began)
    c.undo()
    c.tool("warm", "s3://own/hot")
    demand("P94 evict", (said := c.tool("evict", "s3://own/hot"))[0] == 0, said)
    c.fault("backing", "cut")
    demand("P29, P117 no evicted byte is served", (got := set(each(lambda k: read(c.s3, "own", k), wanted))) == {503}, got)
    c.undo()
    other = [c.client(u, c.alt) for u in c.urls]
    other[0].create_bucket(Bucket="theirs")
    for s3 in other:
        s3.put_object(Bucket="theirs", Key="k", Body=bytes(10_000))
        read(s3, "theirs", "k")
    time.sleep(1)
    said = c.tool("usage", "--json", *glob.glob(c.dir + "/logs/access-*"))[1]
    demand("P88 usage adds up", len(re.findall(r"\b50000\b", json.dumps(json.loads(said)["users"]))) == 2, " ".join(said.split()))
    demand("P69 no instance after 90 platform minutes", within(90, lambda: stat("instances", "alive") == 0), c.lab("/stats")["instances"])
    demand("P69 the fleet grows back", not c.differing(wanted) and within(20, from_memory))


@trial("--time-scale", "30")
def restarts(c):
    """Each node is restarted in turn, and no request may fail. The clients use agents, and never repeat a request."""
    wanted = c.fill(30, sizes=(9000, 3 * MIB))
    failed = []
    counts = collections.Counter()

    def work(n, rng):
        s3 = c.ways[3 + n % 2]
        key = rng.choice([*wanted])
        bucket = rng.choice(["own", "lnk"])
        body = rng.randbytes(rng.choice([9, 90_000, 2 * MIB]))
        got = status(s3.put_object, Bucket=bucket, Key=f"new{n}", Body=body), read(s3, bucket, f"new{n}"), read(s3, "own", key)
        counts[bucket] += 1
        if got != (200, md5(body), wanted[key]):
            failed.append((time.strftime("%T"), bucket, got))

    with c.load(work, 12):
        for name in [f"{role}-{i}" for _ in range(2) for role in ("catalog", "gateway") for i in range(3)]:

            def pid():
                return next((p["pid"] for p in c.lab("/processes") if p["name"] == name), None)

            os.kill(old := pid(), signal.SIGTERM)
            print(time.strftime("%T"), "stopped", name, flush=True)
            within(40, lambda: pid() not in (old, None))
            time.sleep(6)
    demand("P37, P96 no request fails", not failed and counts["own"] > 100, (dict(counts), failed))


@trial()
def lapse(c):
    """After a rebuild, the gateways are restarted one at a time."""
    c.destroy()
    began = now()
    with c.load(
        lambda *_: [
            (now() < began + 100 and c.fault("gateway", "drain", names=[f"gateway-{i}"], for_s=0.1), time.sleep(10)) for i in range(3)
        ],
        1,
    ):
        within(160, lambda: status(c.ways[3].put_object, Bucket="lnk", Key="new", Body=b"x") == 200)
        demand("P101 linked changes are refused for 60 s at most", now() - began < 60, now() - began)


@trial("--gateway-flag=--memory-limit=400MB", "--gateway-flag=--scratch-limit=500MB", "--gateway-cache", "32MiB")
def crowd(c):
    """Clients that stall, on one gateway, beside one that is slow and one that is not."""
    big = c.rng.randbytes(30 * MIB)
    url = c.urls[0]
    slowest = [0]
    failed = []
    c.s3.put_object(Bucket="own", Key="big", Body=big)
    host, port = url.split("/")[2].split(":")

    def begin(method, key, length=0):
        s = socket.socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        s.connect((host, int(port)))
        target = c.s3.generate_presigned_url(method.lower() + "_object", dict(Bucket="own", Key=key)).removeprefix(url)
        s.sendall(f"{method} {target} HTTP/1.1\r\nHost: {host}:{port}\r\nContent-Length: {length}\r\n\r\n".encode())
        return s

    def work(n, rng):
        began = now()
        body = rng.randbytes(rng.choice([100, MIB]))
        if (got := status(c.s3.put_object, Bucket="own", Key=f"k{n}", Body=body)) != 200:
            failed.append(got)
        middle = now()
        if (got := read(c.s3, "own", f"k{n}")) != md5(body):
            failed.append(got)
        slowest.append(max(middle - began, now() - middle))
        time.sleep(0.2)

    with c.load(work, 3):
        slow = begin("PUT", "slow", 60 * 2000)
        stalled = []
        for _ in range(330):
            stalled += begin("GET", "big"), begin("PUT", "big", 20 * MIB), socket.create_connection((host, port))
            stalled[-2].send(big[:50_000])
            stalled[-1].send(b"GET / HTTP/1.1\r\nX: " + b"y" * 20_000)
        for _ in range(60):
            slow.sendall(big[:2000])
            time.sleep(1)
    demand("P63, P68 others succeed within 3 s", not failed and max(slowest) < 3, (len(slowest), max(slowest), failed))
    demand(
        "P64 a slow upload succeeds, and a stalled one changes nothing",
        [within(10, lambda: read(c.s3, "own", "slow") == md5(big[:2000] * 60)), read(c.s3, "own", "big")] == [True, md5(big)],
    )
    demand("P65 memory", max(c.peaks("gateway")) <= 400, c.peaks("gateway"))


@trial("--catalog-flag=--disk-limit=16MiB", "--max-instances", "0")
def full(c):
    wanted = {}

    def put(n):
        body = c.rng.randbytes(1000)
        if (code := status(c.ways[n % 5].put_object, Bucket="own", Key=f"{n}" + "k" * 900, Body=body, Metadata={"m": "x" * 1500})) == 200:
            wanted[f"{n}" + "k" * 900] = md5(body)
        return code

    codes = collections.Counter()
    while 507 not in codes and codes.total() < 20_000:
        codes.update(each(put, range(codes.total(), codes.total() + 500), 50))
    demand("P44 a full catalog says 507", set(codes) == {200, 507}, codes)
    for role in "gateway", "catalog":
        c.fault(role, "wipe", count=-1, for_s=1)
    time.sleep(3)
    demand("P44 it can be rebuilt, and read", within(60, lambda: status(c.patient.list_buckets) == 200) and not c.differing(wanted))
    demand("P7 a refused object is not there", {o["Key"] for o in listed(c.patient, "own")} == set(wanted))
    demand("P44 deletes succeed", set(each(lambda k: status(c.patient.delete_object, Bucket="own", Key=k), wanted, 50)) == {204})
    began = now()
    demand("P44, P106 there is room again in ten minutes", within(660, lambda: put(0) == 200), now() - began)


@trial("--time-scale", "60", "--min-instances", "16", "--pretend-encryption", "AES256", "--gateway-flag=--drain-delay=3s")
def settings(c):
    wanted = c.fill(20)
    tiny = c.rng.randbytes(100)
    big = c.rng.randbytes(30 * MIB)
    answers = [
        c.s3.put_object(Bucket="own", Key="tiny", Body=tiny, ServerSideEncryption="AES256"),
        c.s3.put_object(Bucket="own", Key="big", Body=big),
        c.s3.head_object(Bucket="own", Key="tiny"),
    ]
    claims = (
        [a.get("ServerSideEncryption") for a in answers],
        status(c.s3.put_object, Bucket="own", Key="k", ServerSideEncryption="aws:kms"),
    )
    demand("P86 only a confirmed encryption is claimed", claims == (["AES256", None, None], 400), claims)
    demand(
        "P117 an encrypted tiny object is not in the log",
        not any(
            tiny in c.backing.get_object(Bucket="mayfly", Key=o["Key"])["Body"].read() for o in listed(c.backing, "mayfly", Prefix="log/")
        ),
    )
    c.s3.put_object(Bucket="lnk", Key="k", Body=tiny, Metadata={"a": "b"}, ContentType="x/y")
    c.backing.put_object(Bucket="lnk", Key="direct", Body=tiny, Metadata={"a": "b"}, ContentType="x/y")
    kept = [[c.backing.head_object(Bucket="lnk", Key=k)[field] for field in ("Metadata", "ContentType", "ETag")] for k in ("k", "direct")]
    demand("P115 a linked write keeps what a direct one does", kept[0] == kept[1], kept)
    demand(
        "P57, P115 a link's name cannot be created or deleted",
        status(c.client(c.urls[0], c.alt).create_bucket, Bucket="lnk") == 409 and status(c.s3.delete_bucket, Bucket="lnk") >= 400,
    )

    def another(*flags, **env):
        """What a further gateway says as it exits, or None if it stays."""
        i = c.info
        argv = [
            "--name",
            "another",
            "--etcd",
            ",".join(i["etcd"]),
            "--users-file",
            c.dir + "/users.json",
            "--max-instances",
            "32",
            "--backing-endpoint",
            i["backing"]["endpoint"],
            "--backing-bucket",
            "mayfly",
        ]
        env |= dict(
            AWS_ACCESS_KEY_ID=i["backing"]["access_key"],
            AWS_SECRET_ACCESS_KEY=i["backing"]["secret_key"],
            MAYFLY_CLUSTER_SECRET=json.load(open(c.dir + "/secrets.json"))["cluster"],
        )
        listens = [
            f"--{port}-listen=127.0.0.1:{socket.create_server(('127.0.0.1', 0)).getsockname()[1]}"
            for port in ("s3", "admin", "peer", "link")
        ]
        with contextlib.suppress(subprocess.TimeoutExpired):
            return subprocess.run(
                [MAYFLY, "gateway", *argv, *listens, *flags], env=env, capture_output=True, text=True, timeout=20
            ).stderr.splitlines()[-1]

    def file(content):
        with open(os.open(c.dir + "/given.json", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
            json.dump(content, f)
        return c.dir + "/given.json"

    demand("P82 no open admin port", "needs a login" in str(said := another("--admin-listen=0.0.0.0:0")), said)
    demand(
        "P82 no plain link off loopback", "plain" in str(said := another("--peer-listen=0.0.0.0:0", "--peer-advertise=192.0.2.1:1")), said
    )
    demand("P97 an unknown key is an error", "memroy" in str(said := another("--config", file({"memroy-limit": "1GB"}))), said)
    demand(
        "P97 the environment wins over the file",
        "/env" in str(said := another("--config", file({"linked-buckets": "/file"}), MAYFLY_LINKED_BUCKETS="/env")),
        said,
    )
    demand("P97 and a flag over that", "/flag" in str(said := another("--linked-buckets=/flag", MAYFLY_LINKED_BUCKETS="/env")), said)
    for name in "mayfly", "own":
        link = dict(c.info["backing"], bucket=name, users=["main"], is_s3=True)
        demand(
            f"P57 the bucket {name} cannot be linked",
            re.search(f"link.*\\b{name}\\b|\\b{name}\\b.*link", str(said := another("--linked-buckets", file([link])))[8:])
            and not c.differing(wanted),
            said,
        )

    download = c.s3.get_object(Bucket="own", Key="big")["Body"]
    digest = hashlib.md5()
    os.kill(next(p["pid"] for p in c.lab("/processes") if p["name"] == "gateway-0"), signal.SIGTERM)
    time.sleep(1)
    demand(
        "P110 a draining gateway is unready, and serves",
        c.http("GET", c.info["dashboard"] + "/readyz")[0] == 503 and read(c.s3, "own", "tiny") == md5(tiny),
    )
    for chunk in download.iter_chunks(MIB):
        digest.update(chunk)
        time.sleep(0.7)
    demand("P110 and finishes a download of 21 s", digest.hexdigest() == md5(big))
    demand("P112 the floor outlives 20 idle platform minutes", (alive := c.lab("/stats")["instances"]["alive"]) >= 16, alive)
    wanted |= dict(big=md5(big), tiny=md5(tiny))
    for flags in (
        ["--max-instances", "20", "--gateway-flag=--stripe=3+1"],
        ["--max-instances", "0", "--min-instances", "0"],
        ["--max-instances", "40", "--catalog-flag=--old-catalog-stopped"],
    ):
        c.up.terminate()
        c.up.wait()
        if "40" in flags:
            secrets = json.load(open(c.dir + "/secrets.json"))
            json.dump(secrets | dict(cluster=secrets["cluster"][::-1]), open(c.dir + "/secrets.json", "w"))
        c.argv += flags
        c.start()
        wanted |= c.fill(5, flags[1])
        demand(
            f"P105, P109 nothing is lost with {flags}" + " and a new secret" * ("40" in flags),
            not any(got := [c.differing(wanted, s3) for s3 in c.ways]),
            got,
        )


def address():
    with socket.create_server(("127.0.0.1", 0)) as s:
        return f"127.0.0.1:{s.getsockname()[1]}"


class Node(subprocess.Popen):
    """A further process beside the cluster, with its secrets. It ends with the trial."""

    # Only a gateway has these.
    at: str
    s3: Any
    ready: bool

    def __init__(self, c, *argv, program=MAYFLY, **env):
        self.log = f"{c.dir}/logs/further-{len(c.further)}.log"
        usual = dict(
            AWS_EC2_METADATA_DISABLED="true",
            AWS_ACCESS_KEY_ID=c.info["backing"]["access_key"],
            AWS_SECRET_ACCESS_KEY=c.info["backing"]["secret_key"],
            MAYFLY_CLUSTER_SECRET=json.load(open(c.dir + "/secrets.json"))["cluster"],
            MAYFLY_BACKING_IS_S3=os.environ.get("MAYFLY_BACKING_IS_S3"),
        )
        super().__init__(
            [program, *argv], env={k: v for k, v in (usual | env).items() if v}, stdout=open(self.log, "w"), stderr=subprocess.STDOUT
        )
        c.further.append(self)

    def last_words(self, seconds=25):
        """Its last line, or nothing if it stays."""
        return within(seconds, lambda: self.poll() is not None) and open(self.log).read().splitlines()[-1] or ""


def further_catalog(c, names, bucket, *flags, endpoint=None, **env):
    peers, clients = ({n: address() for n in names} for _ in range(2))
    return [
        Node(
            c,
            "catalog",
            "--name",
            n,
            "--dir",
            f"{c.dir}/copies/{peers[n]}",
            "--peer-listen",
            peers[n],
            "--client-listen",
            clients[n],
            "--members",
            ",".join(map("=".join, peers.items())),
            "--backing-endpoint",
            endpoint or c.info["backing"]["endpoint"],
            "--backing-bucket",
            bucket,
            *flags,
            **env,
        )
        for n in names
    ], ["http://" + a for a in clients.values()]


def further_gateway(c, etcd, bucket, *flags, endpoint=None, at=None, instances=32, **env):
    at = at or address()
    admin = address()
    g = Node(
        c,
        "gateway",
        "--name",
        f"further-{len(c.further)}",
        "--etcd",
        ",".join(etcd),
        "--users-file",
        c.dir + "/users.json",
        "--s3-listen",
        at,
        "--admin-listen",
        admin,
        "--peer-listen",
        address(),
        "--link-listen",
        address(),
        "--max-instances",
        str(instances),
        "--instance-memory",
        "128MiB",
        "--lambda-endpoint",
        c.info["lambda"],
        "--backing-endpoint",
        endpoint or c.info["backing"]["endpoint"],
        "--backing-bucket",
        bucket,
        *flags,
        **env,
    )
    g.at, g.s3 = at, c.client("http://" + at, c.key)
    g.ready = within(25, lambda: g.poll() is not None or c.http("GET", f"http://{admin}/readyz")[0] == 200) and g.poll() is None
    return g


def serve(handle, port=0):
    """An HTTP server that answers with handle(request, body): a status, headers and a body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def answer(self):
            code, headers, body = handle(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response_only(code)
            for h in headers:
                self.send_header(*h)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = answer

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def exchange(url, method, body=None, headers=None, key=None):
    """The status, the headers and the body; signed if there is a key."""
    headers = headers or {}
    if key:
        request = botocore.awsrequest.AWSRequest(
            method=method, url=url, headers={k: v for k, v in headers.items() if not k.startswith("Mayfly-")}, data=body
        )
        botocore.auth.S3SigV4Auth(botocore.credentials.Credentials(*key), "s3", "us-east-1").add_auth(request)
        headers = headers | dict(request.headers)
    _, _, host, path = url.split("/", 3)
    with contextlib.closing(http.client.HTTPConnection(host, timeout=40)) as connection:
        connection.request(method, "/" + path, body, headers)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()


def add_user(c, name, /, **more):
    users = [u for u in json.load(open(c.dir + "/users.json")) if u["access_key"] != name]
    with open(os.open(c.dir + "/users.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
        json.dump(users + [dict(name=users[0]["name"], access_key=name, secret_key=name + "-secret") | more], f)
    os.rename(c.dir + "/users.new", c.dir + "/users.json")
    time.sleep(5)
    return name, name + "-secret"


@trial()
def twins(c):
    wanted = c.fill(20)
    i = c.info

    def epochs():
        return [o["Key"] for o in listed(c.backing, "mayfly", Prefix="epochs/") if re.match(r"epochs/\d", o["Key"])]

    before = epochs()
    same = [f"catalog-{n}" for n in range(3)]
    failed = []
    with c.load(lambda n, rng: status(c.ways[n].put_object, Bucket="own", Key="beside", Body=b"x") == 200 or failed.append(n), 2):
        for flags in [], ["--old-catalog-stopped"]:
            for what, names, env in (
                ("other names", "abc", {}),
                ("other addresses", same, {}),
                ("another secret", same, dict(MAYFLY_CLUSTER_SECRET=c.rng.randbytes(32).hex())),
            ):
                members = further_catalog(c, names, "mayfly", *flags, **env)[0]
                within(25, lambda: any(m.poll() for m in members))
                time.sleep(2)
                demand(
                    f"P40, P107 members with {what} {flags} exit, and open no epoch",
                    any(said := [m.last_words(0) for m in members]) and epochs() == before,
                    said,
                )
                for m in members:
                    m.kill()
    demand("P40 the first catalog served throughout", not failed and not c.differing(wanted), failed)

    c.backing.create_bucket(Bucket="second")
    theirs = further_catalog(c, "x", "second")[1]
    foreign = further_gateway(c, theirs, "second", instances=0)
    foreign.s3.create_bucket(Bucket="own")
    [foreign.s3.put_object(Bucket="own", Key=k, Body=b"foreign") for k in wanted]
    mixed = further_gateway(c, theirs + i["etcd"], "mayfly")
    demand(
        "P108 a gateway with one foreign address serves, and logs it",
        mixed.ready and not c.differing(wanted, mixed.s3) and within(10, lambda: theirs[0][7:] in open(mixed.log).read()),
    )
    wrong = []
    with c.load(
        lambda n, rng: (
            read(mixed.s3, "own", k := rng.choice(list(wanted))) in (wanted[k], 503)
            and status(mixed.s3.put_object, Bucket="own", Key="mixed") in (200, 503)
            or wrong.append(k)
        ),
        4,
    ):
        for count in 1, 3:
            c.fault("catalog", "pause", count=count)
            time.sleep(6)
            c.undo()
    demand(
        "P108 and never turns to it while members are paused",
        not wrong and read(foreign.s3, "own", "mixed") == 404 and mixed.poll() is None,
        wrong,
    )

    agent = Node(
        c, "agent", "--gateway", "http://" + mixed.at, "--listen", at := address(), MAYFLY_ACCESS_KEY=c.key[0], MAYFLY_SECRET_KEY=c.key[1]
    )
    through = c.client("http://" + at, c.key, attempts=5)
    got = []
    demand("P81 a further agent serves", within(20, lambda: not c.differing(wanted, through)))
    mixed.kill()
    mixed.wait()

    def pass_on(request, body):
        """The stranger has a true gateway answer for it."""
        got.append(request.path)
        code, headers, body = exchange(i["s3"][0] + request.path, request.command, body, dict(request.headers))
        return code, headers.items(), body

    stranger = serve(pass_on, int(mixed.at.split(":")[1]))
    differing = [c.differing(wanted, through) + [time.sleep(0.5)][1:] for _ in range(10)]
    demand(
        "P81 a stranger at a gateway's address is only greeted",
        got and all(p.startswith("/_mayfly/v1/status") for p in got) and not any(differing),
        (len(got), differing),
    )
    stranger.shutdown()
    stranger.server_close()
    heir = further_gateway(c, theirs, "second", at=mixed.at, instances=0)
    c.fault("gateway", "kill", count=-1)
    time.sleep(5)
    demand(
        "P81 nor does another store's gateway there get a request",
        heir.ready and (said := read(c.client("http://" + at, c.key), "own", "k0")) == 503,
        said,
    )
    c.undo()
    agent.kill()


@trial()
def careless(c):
    """The bucket is behind a proxy that takes If-None-Match out, and signs anew."""
    backing = c.info["backing"]
    puts = []

    def pass_on(request, body):
        if request.command == "PUT":
            puts.append(request.path)
        kept = {
            k: v
            for k, v in request.headers.items()
            if k.lower() == "range" or k.lower().startswith(("x-amz-checksum", "content-md5")) or k.lower() == "if-none-match" and heed
        }
        code, headers, body = exchange(
            backing["endpoint"] + request.path, request.command, body, kept, (backing["access_key"], backing["secret_key"])
        )
        return code, headers.items(), body

    proxy, heed = f"http://127.0.0.1:{serve(pass_on).server_port}", False
    c.backing.create_bucket(Bucket="second")
    c.backing.create_bucket(Bucket="third")
    said = further_catalog(c, "x", "second", endpoint=proxy)[0][0].last_words()
    demand(
        "P45 a member exits, and has written only probes and what opens an epoch",
        "conditional" in said and all(re.match("/second/(probe|epochs|servers|whole)/", p) for p in puts),
        (said, puts),
    )
    etcd = further_catalog(c, "x", "third")[1]
    puts.clear()
    said = further_gateway(c, etcd, "third", endpoint=proxy, instances=0).last_words()
    demand("P45 a gateway exits, and has written only probes", "conditional" in said and all("/probe/" in p for p in puts), (said, puts))
    heed = True
    demand(
        "P45 with the condition passed on, it serves",
        status(further_gateway(c, etcd, "third", endpoint=proxy, instances=0).s3.create_bucket, Bucket="own") == 200,
    )


@trial()
def tickets(c):
    data = c.rng.randbytes(30 * MIB)
    gateways = c.info["s3"]
    signer = add_user(c, "signer", roles=[dict(name="short", max_seconds=6)])
    for bucket in "own", "lnk":
        c.s3.put_object(Bucket=bucket, Key="k", Body=data)
        time.sleep(3)
        ticket = exchange(f"{gateways[0]}/{bucket}/k", "GET", None, {"Range": "bytes=1000-100999", "Mayfly-Holder": c.key[0]}, signer)[1][
            "Mayfly-Ticket"
        ].encode()

        def resume(offset, length, key=c.key, text=ticket):
            return exchange(
                gateways[1] + "/_mayfly/v1/resume", "POST", text, {"Mayfly-Offset": str(offset), "Mayfly-Length": str(length)}, key
            )[::2]

        demand(
            f"P80 {bucket}: a ticket gives its bytes on another gateway",
            resume(0, 100_000) == (200, data[1000:101_000]) and resume(99_999, 1) == (200, data[100_999:101_000]),
        )
        demand(
            "P80 and no others",
            set(got := [resume(*at)[0] for at in [(-1, 5), (0, 100_001), (100_000, 1), (1, 2**63 - 1), (2**63 - 1, 2), (5, -1)]]) == {400},
            got,
        )
        spoilt = [ticket[:n] + (b"A" if ticket[n] != 65 else b"B") + ticket[n + 1 :] for n in range(0, len(ticket) - 2, 23)]
        demand(
            "P80 to nobody else, and not if it is altered",
            set(got := [resume(0, 5, key)[0] for key in (c.alt, signer, None)] + [resume(0, 5, text=t)[0] for t in spoilt]) == {403},
            got,
        )
        c.s3.put_object(Bucket=bucket, Key="k", Body=data[::-1])
        demand(
            "P80 nor those of a later version",
            (got := resume(0, 100_000)) == (200, data[1000:101_000]) or bucket == "lnk" and got[0] == 410,
            got[0],
        )

    with open(c.dir + "/profile", "w") as f:
        f.write(
            "[profile task]\nrole_arn=arn:aws:iam::000000000000:role/short\nsource_profile=parent\n[profile parent]\naws_access_key_id=%s\naws_secret_access_key=%s\n"
            % signer
        )
    Node(
        c,
        "agent",
        "--gateway",
        gateways[0],
        "--listen",
        at := address(),
        AWS_CONFIG_FILE=c.dir + "/profile",
        AWS_PROFILE="task",
        AWS_ACCESS_KEY_ID="",
        AWS_SECRET_ACCESS_KEY="",
    )
    through = c.client("http://" + at, c.key)
    wanted = c.fill(10)
    failed = []
    demand("P116 an agent gets a key of 6 s", within(20, lambda: not c.differing(wanted, through)))
    with c.load(lambda n, rng: (got := read(through, "own", k := rng.choice(list(wanted)))) == wanted[k] or failed.append(got), 2):
        download = through.get_object(Bucket="own", Key="k")["Body"]
        digest = hashlib.md5()
        c.s3.delete_object(Bucket="own", Key="k")
        for n, chunk in enumerate(download.iter_chunks(MIB)):
            if not (n % 10):
                c.fault("gateway", "kill", names=[f"gateway-{n // 10}"], for_s=6)
            digest.update(chunk)
            time.sleep(1)
    demand(
        "P116 no read fails across its renewals, while each gateway dies in turn",
        not failed and digest.hexdigest() == md5(data[::-1]),
        failed,
    )
    c.undo()
    demand(
        "P116 nor does a write",
        not (
            got := [
                s for _ in range(40) if (s := status(through.put_object, Bucket="own", Key="w", Body=data[:9000])) != 200 or time.sleep(0.3)
            ]
        ),
        got,
    )
    ticket = exchange(gateways[0] + "/lnk/k", "GET", None, {"Range": "bytes=0-99999", "Mayfly-Holder": c.key[0]}, signer)[1][
        "Mayfly-Ticket"
    ].encode()
    add_user(c, "signer", secret_key="another")
    demand("P80 a ticket ends with the key that signed its read", (got := resume(0, 5, text=ticket)[0]) == 403, got)
    demand("P116 with a revoked key the agent answers 503", (got := read(through, "own", "k0")) == 503, got)


@trial("--gateway-flag=--memory-limit=300MB", "--gateway-flag=--scratch-limit=150MB", "--gateway-cache", "0")
def scratch(c):
    """Slow readers and writers overfill one gateway's scratch files, which are then damaged from outside."""
    data = c.rng.randbytes(24 * MIB)
    peak = [0]
    seen = collections.Counter()
    spoilt = [0]
    others = collections.Counter()
    for b in ("own", "lnk"):
        for n in range(4):
            c.s3.put_object(Bucket=b, Key=f"big{n}", Body=data)
    pid = next(p["pid"] for p in c.lab("/processes") if p["name"] == "gateway-0")

    def watch(n, rng):
        """Stops the gateway for an instant, so that the sizes are of one moment."""
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.005)
        total = 0
        for path in glob.glob(f"/proc/{pid}/fd/*"):
            with contextlib.suppress(OSError):
                if "mayfly-spool" in os.readlink(path):
                    total += (size := os.stat(path).st_size)
                    if damage and size > 10 and rng.random() < 0.05:
                        with open(path, "r+b") as f:
                            if rng.random() < 0.3:
                                f.truncate(size // 2)
                            else:
                                f.seek(rng.randrange(size - 8))
                                f.write(b"spoiled!")
                        spoilt[0] += 1
        os.kill(pid, signal.SIGCONT)
        peak[0] = max(peak[0], total)
        time.sleep(0.3)

    def slow(n):
        bucket = "lnk" if n % 4 > 2 else "own"
        digest = hashlib.md5()
        with contextlib.suppress(Exception):
            if n % 3:
                for i, chunk in enumerate(c.s3.get_object(Bucket=bucket, Key=f"big{n % 4}")["Body"].iter_chunks(MIB)):
                    digest.update(chunk)
                    time.sleep(0.6 * (i < 16))
                return "read" if digest.hexdigest() == md5(data) else "WRONG read"
            key = f"slow-{damage}-{n}"
            pieces = (time.sleep(0.5) or data[i : i + MIB] for i in range(0, len(data), MIB))
            code = 0
            with contextlib.suppress(OSError):
                code = exchange(
                    c.s3.generate_presigned_url("put_object", dict(Bucket=bucket, Key=key)),
                    "PUT",
                    pieces,
                    {"Content-Length": str(len(data))},
                )[0]
            return f"write {code}" if read(c.ways[1], bucket, key) in [md5(data)] + [404] * (code != 200) else "WRONG write"
        return "FAILED read"

    def brisk(n, rng):
        others[status(c.s3.put_object, Bucket="own", Key="brisk", Body=data[:MIB])] += 1
        others[200 if read(c.s3, "own", "brisk") == md5(data[:MIB]) else "read"] += 1
        time.sleep(0.3)

    for damage in False, True:
        with c.load(watch, 1), c.load(brisk, 1):
            seen = collections.Counter(each(slow, range(45), 45))
        demand(
            f"P67 with a full disk and {spoilt[0]} files damaged, only slow writers are refused",
            all(k.islower() for k in seen) and set(others) == {200} and damage == bool(spoilt[0]),
            (seen, others),
        )
    demand("P118 the files stay within their limit", 50e6 < peak[0] <= 150e6, peak)
    names = {os.readlink(p) for p in glob.glob(f"/proc/{pid}/fd/*") if os.path.exists(p)}
    demand(
        "P118 and none is left",
        not [n for n in names if "mayfly-spool" in n]
        and not glob.glob("/tmp/mayfly-spool-*") + glob.glob(c.dir + "/**/mayfly-spool-*", recursive=True),
    )


@trial(
    "--churn",
    "0",
    "--gateway-cache",
    "0",
    "--time-scale",
    "30",
    "--gateway-flag=--recovery-reads=20",
    "--scheduler-flag=--duplicate-rate=0",
)
def fleet(c):
    wanted = c.fill(30, "secret-name-", [2 * MIB])

    def stats():
        return c.lab("/stats")

    def lost():
        return sum(
            float(n)
            for url in c.info["metrics"]
            for n in re.findall(r'instance_events_total\{event="lost".*\} (\S+)', c.http("GET", url)[1].decode())
        )

    def instances():
        return [p["pid"] for p in c.lab("/processes") if p["role"] == "instance"]

    time.sleep(5)
    before = stats()
    gets = []
    demand(
        "P100 the counters have the bytes that were written",
        60 * MIB <= before["backing"]["put_bytes"] < 70 * MIB and before["instances"]["alive"] == len(instances()),
        before,
    )
    victims = instances()
    c.fault("instance", "kill", count=10)
    for _ in range(45):
        gets.append(stats()["backing"]["get_requests"])
        time.sleep(1)
    after = stats()
    demand(
        "P100 a kill bites, and is counted",
        sum(not os.path.exists(f"/proc/{p}") for p in victims) >= 10 == after["instances"]["killed"],
        after["instances"],
    )
    rates = [b - a for a, b in zip(gets, gets[1:])]
    demand(
        "P113 recovery writes nothing",
        after["backing"]["put_bytes"] - before["backing"]["put_bytes"] < 20_000
        and after["instances"]["bytes_in"] > before["instances"]["bytes_in"] + MIB,
        after["backing"],
    )
    demand(
        "P113 and adds at most its 20 reads a second",
        max(sum(rates[n : n + 10]) for n in range(35)) <= 10 * 20 + sum(rates[-10:]) + 20,
        rates,
    )
    c.fault("backing", "cut")
    demand(
        "P100, P113 memory is whole again, and a cut bites",
        not (got := c.differing(wanted, c.s3)) and status(c.s3.put_object, Bucket="own", Key="k") == 503,
        got,
    )
    c.undo()

    found = set()
    urls = set()
    for pid in instances():
        with contextlib.suppress(OSError), open(f"/proc/{pid}/mem", "rb", 0) as memory:
            for start, end in re.findall(r"(?m)^(\w+)-(\w+) rw", open(f"/proc/{pid}/maps").read()):
                memory.seek(int(start, 16))
                held = memory.read(int(end, 16) - int(start, 16))
                found |= {
                    s
                    for s in (
                        c.key[1],
                        c.info["backing"]["secret_key"],
                        json.load(open(c.dir + "/secrets.json"))["cluster"],
                        "secret-name-",
                    )
                    if s.encode() in held
                }
                urls |= {
                    u.decode().replace("\\u0026", "&") for u in re.findall(rb"http://[ -!#-~]{50,600}?X-Amz-Signature=[0-9a-f]{64}", held)
                }
    demand("P83 no instance's memory has a secret or a name", not found, found)
    usable = [u for u in urls if c.http("GET", u)[0] == 200][:10]
    demand(
        "P83 the URLs that it has can only read",
        usable and {c.http(method, u, b"x")[0] for u in usable for method in ("PUT", "DELETE", "POST")} == {403},
        len(usable),
    )

    before = lost()
    got = each(lambda n: read(c.ways[n % 3], "own", "secret-name-0"), range(600), 12)
    demand("P111 a rate limit costs no instance", set(got) == {wanted["secret-name-0"]} and lost() == before, lost() - before)
    c.fault("instance", "duplicate", count=-1)
    got = [c.differing(wanted, s3) for s3 in c.ways * 2]
    demand(
        "P111 nor does a duplicate, and none exits",
        not any(got) and (s := stats()["instances"])["zombie_calls"] > 0 == s["resets"] and lost() == before,
        (stats()["instances"], lost() - before),
    )
    for n in range(3):
        c.fault("gateway", "pause", names=[f"gateway-{n}"])
        time.sleep(8)
        c.undo()
    demand(
        "P111 former owners that wake change nothing",
        not any(got := [c.differing(wanted, s3) for s3 in c.ways]) and stats()["instances"]["resets"] == 0,
        got,
    )


@trial()
def provision(c):
    Node(c, "scheduler", "--listen", at := address(), "--control-listen", address(), "--prefix=", program=MAYFLY + "-lab")
    api = boto3.client(
        "lambda",
        "us-east-1",
        endpoint_url="http://" + at,
        aws_access_key_id="a",
        aws_secret_access_key="b",
        config=botocore.config.Config(retries={"max_attempts": 10}),
    )
    api.meta.events.register(
        "before-sign.lambda", lambda request, **_: setattr(request, "url", re.sub(r"/functions/(\?|$)", r"/functions\1", request.url))
    )  # as later SDKs spell it

    def names():
        return {f["FunctionName"] for page in api.get_paginator("list_functions").paginate() for f in page["Functions"]}

    with zipfile.ZipFile(c.dir + "/function.zip", "w") as archive:
        archive.write("/bin/true", "bootstrap")

    def run(n, *flags):
        return Node(
            c,
            "provision",
            "--lambda-endpoint",
            "http://" + at,
            "--max-instances",
            str(n),
            "--zip",
            c.dir + "/function.zip",
            "--role",
            "arn:aws:iam::000000000000:role/r",
            *flags,
        )

    time.sleep(2)
    api.create_function(
        FunctionName="mayfly-9-9",
        Runtime="provided.al2023",
        Handler="b",
        Role="arn:aws:iam::000000000000:role/other",
        Code={"ZipFile": open(c.dir + "/function.zip", "rb").read()},
    )
    run(16, "--function-prefix", "mayfly-0").wait()
    foreign = names()
    for _ in range(5):
        interrupted = run(30)
        time.sleep(c.rng.uniform(0.5, 3))
        interrupted.kill()
    demand(
        "P95 a run after five interrupted ones ends",
        run(30).wait() == 0 and len(own := names() - foreign) == 30 and len(foreign) == 17,
        len(names()),
    )
    demand(
        "P95 each function has its reservation",
        {api.get_function(FunctionName=n).get("Concurrency", {}).get("ReservedConcurrentExecutions") for n in own} == {1},
    )
    demand("P95 a smaller fleet keeps its own", run(20, "--delete").wait() == 0 and len(names() - foreign) == 20 and foreign < names())
    demand("P95 and no foreign function is deleted", run(0, "--delete").wait() == 0 and names() == foreign, names() ^ foreign)


@trial()
def backlog(c):
    data = c.rng.randbytes(8 * MIB)
    ends = []
    clients = [
        boto3.session.Session().client(
            "s3", "us-east-1", endpoint_url=c.urls[n % 5], aws_access_key_id=c.key[0], aws_secret_access_key=c.key[1]
        )
        for n in range(40)
    ]
    c.fault("backing", "throttle", total_mb_s=30)
    with c.load(lambda n, rng: status(clients[n].put_object, Bucket="own", Key=f"k{n}", Body=data) == 200 and ends.append(now()), 40):
        began = now()
        time.sleep(60)
    share = sum(end <= began + 60 for end in ends) * len(data) / (60 * 30e6)
    demand("P31 70 % of a slow bucket becomes acknowledged writes, and P100 no more than it has", 0.7 <= share <= 1.02, share)


@trial("--time-scale", "30")
def log(c):
    """The largest commands that a client can make, many at once."""
    long = "é" * 505
    tags = "&".join(f"{n}{'k' * 120}={'v' * 250}" for n in range(10))
    wanted = c.fill(20)

    def state():
        return [(o["Key"], o["ETag"], o["LastModified"]) for o in listed(c.patient, "own") if o["Key"] != "probe"]

    def work(n, rng):
        at = dict(Bucket="own", Key=f"{long}{rng.randrange(300)}")
        s3 = c.ways[n % 5]
        more = dict(Metadata={"m": "x" * 2000}, Tagging=tags, ContentDisposition="d" * 1000)
        if n == 0:
            length = rng.choice([10, 100, 300, 600, 1000])
            rules = [
                dict(ID=f"{i}", Status="Enabled", Filter={"Prefix": f"none{i}" + "p" * length}, Expiration={"Days": 9}) for i in range(1000)
            ]
            seen["rules", status(s3.put_bucket_lifecycle_configuration, Bucket="own", LifecycleConfiguration={"Rules": rules})] += 1
        elif n < 3:
            seen[
                "batch",
                status(
                    s3.delete_objects, Bucket="own", Delete={"Objects": [{"Key": f"{long}{i}"} for i in range(200, 1200)], "Quiet": True}
                ),
            ] += 1
        elif n % 2:
            seen["put", status(s3.put_object, **at, Body=rng.randbytes(4096), **more)] += 1
        else:
            seen["copy", status(s3.copy_object, **at, CopySource=dict(Bucket="own", Key=f"{long}{rng.randrange(200)}"))] += 1

    seen = collections.Counter()
    with c.load(work, 24):
        for _ in range(3):
            time.sleep(12)
            c.fault("catalog", "kill", for_s=2)
    demand("P43 commits go on", c.undo() and seen["put", 200] and seen["batch", 200] > 25 and seen["rules", 200], seen)

    def entries():
        return [int(o["Key"][4:]) for o in listed(c.backing, "mayfly", Prefix="log/0")]

    demand("P43 the log was truncated", within(30, lambda: min(entries(), default=2) > 1), len(entries()))
    before = state()
    c.destroy()
    demand("P43 and replays to the same state", state() == before and not c.differing(wanted) and c.tool("fsck")[0] == 0, len(before))


def delete_batches(c, count, threads):
    """The statuses of so many DeleteObjects, of 1,000 keys each."""
    return set(
        each(
            lambda i: status(
                c.s3.delete_objects, Bucket="own", Delete={"Objects": [{"Key": f"tmp/{i}/{j}"} for j in range(1000)], "Quiet": True}
            ),
            range(count),
            threads,
        )
    )


def rebuild_time(c):
    began = now()
    c.destroy()
    return now() - began


@trial("--gateway-flag=--memory-limit=300MB")
def rules(c):
    other = c.client(c.urls[1], c.alt)
    waits = []
    tags = [dict(Key=f"k{n}", Value="v") for n in range(8)]
    many = [
        dict(
            ID=f"expire-scratch-of-run-{n:05}",
            Status="Enabled",
            Filter={"And": {"Prefix": f"projects/run-{n:05}/scratch/", "Tags": tags}},
            Expiration={"Days": 30},
        )
        for n in range(1000)
    ]
    other.create_bucket(Bucket="other")
    c.s3.put_object(Bucket="own", Key="big", Body=c.rng.randbytes(20 * MIB))
    c.s3.put_bucket_lifecycle_configuration(Bucket="own", LifecycleConfiguration={"Rules": many})
    _, _, host, path = c.s3.generate_presigned_url("get_object", dict(Bucket="own", Key="big")).split("/", 3)

    def stall(_):
        reader = socket.create_connection(host.split(":"), 40)
        reader.sendall(f"GET /{path} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
        reader.recv(12)
        return reader

    readers = each(stall, range(900))
    demand("P65 stalled readers of a bucket with 1,000 rules stay within the memory limit", max(peaks := c.peaks("gateway")) <= 300, peaks)
    [reader.close() for reader in readers]

    def bystand(n, rng):
        began = now()
        waits.append(now() - began if status(other.put_object, Bucket="other", Key="k") == 200 else float("inf"))

    with c.load(bystand, 1):
        codes = delete_batches(c, 8, 4)
    demand("P43 batch deletes there succeed, and stall no other user", codes == {200} and max(waits) <= 3, (codes, max(waits)))
    demand("P32 nor do they slow a rebuild", (took := rebuild_time(c)) <= 20, took)


@trial("--catalog-flag=--disk-limit=16MiB", "--max-instances", "0")
def receipts(c):
    demand("P44 batch deletes succeed", (codes := delete_batches(c, 200, 2)) == {200}, codes)
    began = now()
    demand(
        "P44, P106 the empty store has room in ten minutes",
        within(660, lambda: status(c.s3.put_object, Bucket="own", Key="k") == 200),
        now() - began,
    )


@trial("--max-instances", "0")
def cleanup(c):
    before = rebuild_time(c)
    demand("P58 batch deletes succeed", (codes := delete_batches(c, 500, 2)) == {200}, codes)
    demand("P32, P38 the empty store is still rebuilt in 20 s", (took := rebuild_time(c)) <= 20, (before, took))


def main():
    (out, seed, name), flags = sys.argv[1:4], sys.argv[5:]
    run, own_flags = TRIALS[name]
    c = Cluster(out, int(seed), [f for f in own_flags if f != "--md5-etags" or "--versitygw" not in flags] + flags)
    try:
        c.start()
        c.s3.create_bucket(Bucket="own")
        run(c)
        demand(
            "P34 no node crashed",
            not [f for f in glob.glob(c.dir + "/logs/*.log") if re.search("^(panic|fatal error):", open(f, errors="replace").read(), re.M)],
        )
    finally:
        for node in c.further:
            node.kill()
        c.up.terminate()
        c.up.wait()
        for disk in "backing", "versitygw", "copies", "catalog-0", "catalog-1", "catalog-2":
            shutil.rmtree(f"{c.dir}/{disk}", ignore_errors=True)
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
