#!/usr/bin/python3 -B
"""More trials, with the same arguments as trials.py. Most run a store of their own beside `mayfly up`, whose ways to the bucket can be led elsewhere."""

import collections
import contextlib
import glob
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import boto3
import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.exceptions as bx
from trials import (
    MAYFLY,
    MIB,
    Node,
    address,
    demand,
    each,
    exchange,
    further_catalog,
    further_gateway,
    listed,
    main,
    md5,
    now,
    read,
    serve,
    status,
    trial,
    within,
)

QUIET = "--max-instances", "0", "--gateways", "1"


class Way:
    """Passes connections on to a server. look(bytes) sees what is sent there, may take its time, and may return an answer of its own."""

    def __init__(self, server):
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.open = []
        self.look = lambda data: None
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.lead(server)
        threading.Thread(target=self.accept, daemon=True).start()

    def lead(self, server):
        self.server, old, self.open = server, self.open, []
        for s in old:
            self.end(s)

    def end(self, s):
        with contextlib.suppress(OSError):
            s.shutdown(socket.SHUT_RDWR)

    def accept(self):
        while near := self.listener.accept()[0]:
            try:
                opened = self.open
                far = socket.create_connection(self.server.at.split(":"))
            except ConnectionError:
                near.close()
                continue
            opened.append(near)
            if opened is not self.open:
                self.end(near)
            for ends in (near, far, True), (far, near, False):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, to, outward):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if outward and (answer := self.look(data)):
                    source.sendall(answer)
                    break
                to.sendall(data)
        self.end(to)
        self.end(source)
        source.close()


class Server:
    """An object server with the bucket `mayfly`."""

    def __init__(self, c):
        self.at = address()
        folder = f"{c.dir}/copies/server-{len(c.further)}"
        os.makedirs(folder)
        shutil.copy(c.dir + "/backing.panel", folder + ".panel")
        Node(
            c,
            "objectserver",
            "--listen",
            self.at,
            "--dir",
            folder,
            "--panel",
            folder + ".panel",
            "--bucket",
            "mayfly,data",
            "--md5-etags",
            program=MAYFLY + "-lab",
        )
        self.key = c.info["backing"]["access_key"], c.info["backing"]["secret_key"]
        self.s3 = c.client("http://" + self.at, self.key, attempts=3)
        within(20, lambda: status(self.s3.list_buckets) == 200)

    def keys(self, prefix=""):
        return [o["Key"] for o in listed(self.s3, "mayfly", Prefix=prefix)]

    def segments(self):
        return {k for k in self.keys() if re.match("[0-9a-f]{2}/[0-9a-f]", k)}

    def get(self, key):
        with contextlib.suppress(bx.ClientError):
            return self.s3.get_object(Bucket="mayfly", Key=key)["Body"].read()

    def save(self):
        keys = self.keys()
        return {k: body for k, body in zip(keys, each(self.get, keys)) if body is not None}

    def restore(self, saved):
        self.lose(set(self.keys()) - set(saved))
        if set(each(lambda k: exchange(f"http://{self.at}/mayfly/{urllib.parse.quote(k)}", "PUT", saved[k], key=self.key)[0], saved)) != {
            200
        }:
            raise OSError("the restore failed")
        return self

    def lose(self, keys):
        each(lambda k: self.s3.delete_object(Bucket="mayfly", Key=k), keys)


class Store:
    """Three members, which share a way to the bucket, and gateways with one each."""

    def __init__(self, c, gateways=2, *flags, program=MAYFLY):
        self.c = c
        self.server = Server(c)
        self.flags = flags
        self.program = program
        self.member_flags = []
        self.way = Way(self.server)
        self.ways = [Way(self.server) for _ in range(gateways)]
        self.members, self.etcd = further_catalog(c, "abc", "mayfly", endpoint=self.way.url, program=program)
        self.gateways = each(self.gateway, range(gateways), 1)
        self.gateways[0].s3.create_bucket(Bucket="own")

    def gateway(self, n, *flags):
        g = further_gateway(
            self.c,
            self.etcd,
            "mayfly",
            "--name",
            f"g{n}",
            *self.flags,
            *flags,
            endpoint=self.ways[n].url,
            instances=0,
            program=self.program,
        )
        g.admin = "http://" + g.args[g.args.index("--admin-listen") + 1]
        return g

    def stop(self, nodes):
        for node in nodes:
            node.kill()
            node.wait()

    def start_members(self):
        self.members = [
            m if m.poll() is None else Node(self.c, *m.args[1:], *set(self.member_flags) - set(m.args), program=self.program)
            for m in self.members
        ]

    def start(self):
        """Starts the nodes that have ended."""
        self.start_members()
        self.gateways = each(
            lambda n: self.gateways[n] if self.gateways[n].poll() is None else self.gateway(n), range(len(self.gateways)), 1
        )

    def serves(self, seconds=60):
        return within(seconds, lambda: all(status(g.s3.put_object, Bucket="own", Key="probe") == 200 for g in self.gateways))

    def rebuild(self):
        self.stop(self.members + self.gateways)
        self.start()
        return self.serves()

    def lead_through(self, handle, seconds=60):
        """Puts a proxy before the bucket. See serve."""
        proxy = serve(handle)
        proxy.socket.listen(512)
        proxy.at = f"127.0.0.1:{proxy.server_port}"
        for way in (self.way, *self.ways):
            way.lead(proxy)
        self.serves(seconds)

    def pass_on(self, request, body):
        code, headers, answer = exchange(f"http://{self.server.at}{request.path}", request.command, body or None, dict(request.headers))
        return code, [h for h in headers.items() if h[0] not in ("Transfer-Encoding", "Connection")], answer

    def problems(self):
        return set(
            re.findall(
                r'mayfly_problem{problem="(.*?)"} 1',
                "".join(self.c.http("GET", g.admin + "/metrics")[1].decode() for g in self.gateways if g.poll() is None),
            )
        )

    def put(self, key, n=0, size=9000):
        self.gateways[n].s3.put_object(Bucket="own", Key=key, Body=(body := self.c.rng.randbytes(size)))
        return {key: md5(body)}

    def differing(self, wanted, n=0):
        return self.c.differing(wanted, self.gateways[n].s3)

    def tool(self, *argv):
        node = Node(self.c, *argv, "--etcd", ",".join(self.etcd), "--backing-endpoint", self.way.url, "--backing-bucket", "mayfly")
        return node.wait(120), open(node.log).read()


def begin_upload(s3, key, *bodies):
    at = dict(Bucket="own", Key=key, UploadId=s3.create_multipart_upload(Bucket="own", Key=key)["UploadId"])
    return at, [{"PartNumber": n, "ETag": s3.upload_part(**at, PartNumber=n, Body=body)["ETag"]} for n, body in enumerate(bodies, 1)]


@trial(*QUIET)
def astray(c):
    """One node after another is led to a copy of the bucket, beside clients that write each key once."""
    s = Store(c)
    copy = Server(c)
    wanted = {}
    codes = collections.Counter()

    def work(n, rng):
        s3 = rng.choice(s.gateways).s3
        key = f"k{rng.getrandbits(60)}"
        body = rng.randbytes(rng.choice([9, 9000]))
        kind = rng.choice(["put", "put", "delete", "copy", "parts"])
        if kind == "parts":
            try:
                at, parts = begin_upload(s3, key, body)
                code = status(rng.choice(s.gateways).s3.complete_multipart_upload, **at, MultipartUpload={"Parts": parts})
            except Exception:
                code = 503
        else:
            code = status(s3.put_object, Bucket="own", Key=key, Body=body)
        codes[code] += 1
        if code == 200 and kind != "delete":
            wanted[key] = md5(body)
        if code == 200 and kind == "delete" and status(rng.choice(s.gateways).s3.delete_object, Bucket="own", Key=key) == 204:
            wanted[key] = 404
        if (
            code == 200
            and kind == "copy"
            and status(rng.choice(s.gateways).s3.copy_object, Bucket="own", Key=key + "-copy", CopySource="own/" + key) == 200
        ):
            wanted[key + "-copy"] = md5(body)
        time.sleep(0.2)

    for way in c.rng.sample([s.way, *s.ways] * 2, 6):
        copy.restore(s.server.save())
        with c.load(work, 6):
            time.sleep(c.rng.choice([0, 0, 0.5]))
            way.lead(copy)
            time.sleep(seconds := c.rng.choice([0.3, 1, 3, 12]))
            way.lead(s.server)
            time.sleep(4)
        print(time.strftime("%T"), "led", "the members" if way is s.way else s.ways.index(way), seconds, dict(codes), flush=True)
        s.start()
        demand("P32, P123 service returns", s.serves(), s.problems())
        demand("P123 a rebuild has all that was acknowledged", s.rebuild() and not s.differing(wanted), (len(wanted), s.differing(wanted)))
    demand("P123 some writes were refused, and none wrongly", codes[503] and set(codes) <= {0, 200, 503}, codes)
    old = s.put("target")
    before = s.server.segments()
    at, parts = begin_upload(s.gateways[0].s3, "target", c.rng.randbytes(9000))
    s.put("source")
    time.sleep(1)
    s.server.lose(s.server.segments() - before)
    got = [status(g.s3.complete_multipart_upload, **at, MultipartUpload={"Parts": parts}) for g in s.gateways] + [
        status(g.s3.copy_object, Bucket="own", Key="target", CopySource="own/source") for g in s.gateways
    ]
    demand("P123 a Complete or a copy whose bytes are gone gets 503", set(got) == {503} and not s.differing(old), got)


@trial(*QUIET)
def elsewhere(c):
    """The bucket's address comes to lead to an empty bucket, and then to another store."""
    other = Store(c, 1, "--time-scale", "60")
    theirs = other.put("theirs")
    other.stop(other.members + other.gateways)
    s = Store(c, 2, "--time-scale", "60")
    empty = Server(c)
    codes = collections.Counter()
    wanted = s.put("a") | s.put("b", size=9)
    before = other.server.save()

    def work(n, rng):
        body = rng.randbytes(rng.choice([9, 9000]))
        codes[code := status(rng.choice(s.gateways).s3.put_object, Bucket="own", Key=(key := f"k{rng.random()}"), Body=body)] += 1
        if code == 200:
            wanted.update({key: md5(body)})
        status(rng.choice(s.gateways).s3.put_object, Bucket="own", Key="churn", Body=bytes(9000))
        time.sleep(0.1)

    def lead(server):
        return [way.lead(server) for way in (s.way, *s.ways)]

    with c.load(work, 4):
        time.sleep(3)
        lead(empty)
        time.sleep(1)
        acknowledged = codes[200]
        time.sleep(20)
        demand(
            "P126 at a bucket without an id all stay, refuse writes and say so",
            all(n.poll() is None for n in s.members + s.gateways) and codes[200] == acknowledged and s.problems(),
            (codes, s.problems()),
        )
        demand("P126 and write nothing there", not empty.keys(), empty.keys())
        lead(s.server)
        demand("P32 service returns", s.serves(20))
        time.sleep(3)
        lead(other.server)
        demand("P126 at another store all exit", all(said := [n.last_words() for n in s.members + s.gateways]), said)
    demand("P126 and have changed nothing there", (after := other.server.save()) == before, set(after.items()) ^ set(before.items()))
    lead(s.server)
    s.start()
    other.start()
    demand(
        "P2 both stores are whole", s.serves() and other.serves() and not s.differing(wanted) and not other.differing(theirs), len(wanted)
    )
    s.stop(s.members + s.gateways)
    two = [Node(c, *[a + ",http://" + empty.at if a == s.way.url else a for a in m.args[1:]]) for m in s.members]
    demand("P126 members with another number of servers exit", all(said := [m.last_words() for m in two]), said)


@trial(*QUIET)
def putback(c):
    s = Store(c, 2, "--time-scale", "60")
    earlier = s.put("replaced") | s.put("deleted") | s.put("kept") | {"new": 404}
    time.sleep(2)
    saved = s.server.save()

    def go_on():
        s.gateways[0].s3.delete_object(Bucket="own", Key="deleted")
        later = earlier | s.put("replaced") | s.put("new", 1) | {"deleted": 404}
        return s.differing(later, 0) or s.differing(later, 1) or later

    def answers():
        return {read(g.s3, "own", k) for g in s.gateways for k in earlier} | {
            status(g.s3.put_object, Bucket="own", Key="w") for g in s.gateways
        }

    def says_so(g):
        return b"earlier state" in c.http("GET", g.admin + "/readyz")[1]

    later = go_on()
    s.stop(s.members)
    time.sleep(1)
    newer = s.server.save()
    s.server.restore(saved)
    s.start()
    time.sleep(10)
    demand("P124 gateways that have seen more answer 503, and say so", (got := answers()) == {503} and all(map(says_so, s.gateways)), got)
    s.stop(s.members)
    s.server.restore(newer)
    demand("P124 with the later objects back, nothing is lost", s.rebuild() and not s.differing(later), s.differing(later))

    time.sleep(2)
    earlier = later
    restored = Server(c).restore(s.server.save())
    segments, later, codes = restored.segments(), go_on(), set()
    for way in (s.way, *s.ways):
        way.lead(restored)
    with c.load(lambda n, rng: (codes.add(status(s.gateways[n].s3.put_object, Bucket="own", Key="kept", Body=b"x")), time.sleep(0.1)), 2):
        time.sleep(25)
    demand(
        "P124 under running members, no write is acknowledged and nothing is collected",
        codes == {503} and segments <= restored.segments(),
        (codes, segments - restored.segments()),
    )
    demand("P124 and a gateway says so", any(map(says_so, s.gateways)))
    print("after a restart:", s.rebuild() or s.tool("salvage", "--accept-loss"), flush=True)
    if s.serves() and read(s.gateways[0].s3, "own", "new") == 403:  # the entry that settles the last write went to the restored bucket
        s3 = s.gateways[0].s3
        candidates = {read(s3, "own", o["Key"]) for o in listed(s3, "own", Prefix=".salvaged/new/")}
        demand("P133 a key in doubt has its restored bytes as a candidate", earlier["new"] in candidates, candidates)
        earlier["new"] = 403
    demand(
        "P124 every restored key has its bytes",
        s.serves() and not s.differing(earlier := {k: v for k, v in earlier.items() if k != "kept"}),
        s.differing(earlier),
    )

    wanted = earlier | s.put("last", size=9)
    s.stop(s.members + s.gateways)
    saved = restored.save()
    copy = Server(c)
    for way in (s.way, *s.ways):
        way.lead(copy)
    for end in "f", max(k for k in saved if k.startswith("log-copies/")):
        copy.restore({k: body for k, body in saved.items() if k < end})
        s.start()
        demand(
            f"P124 a copy that has got as far as {end} is not served",
            (got := {read(g.s3, "own", k) for g in s.gateways for k in wanted}) <= {0, 503},
            got,
        )
        s.stop(s.members + s.gateways)
    copy.restore(saved)
    s.start()
    demand("P124 and is once it has ended", s.serves() and not s.differing(wanted))


@trial(*QUIET)
def collector(c):
    s = Store(c, 2, "--time-scale", "60")

    def segments_of(write):
        before = s.server.segments()
        write()
        return s.server.segments() - before

    older = segments_of(lambda: s.put("older"))
    s.gateways[1].send_signal(signal.SIGSTOP)
    time.sleep(40)
    s.gateways[0].s3.delete_object(Bucket="own", Key="older")
    time.sleep(5)
    newer = segments_of(lambda: s.put("newer"))
    s.gateways[0].s3.delete_object(Bucket="own", Key="newer")
    demand(
        "P134 a silent gateway holds up only older garbage",
        within(30, lambda: not newer & s.server.segments()) and older <= s.server.segments(),
    )
    s.gateways[1].send_signal(signal.SIGCONT)
    demand("P47 which leaves when it is back", within(30, lambda: not older & s.server.segments()))

    denial = b"<Error><Code>AccessDenied</Code></Error>"
    for way in s.ways:
        way.look = lambda data: (
            re.match(rb"POST /mayfly/?\?delete|DELETE /mayfly/[0-9a-f]{2}/[0-9a-f]", data)
            and b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(denial) + denial
        )
    s.put("churn")
    s.put("churn")
    demand("P134 a failing collector is reported", within(90, lambda: "garbage-stays" in s.problems()), s.problems())
    for way in s.ways:
        way.look = lambda data: None
    demand("P89 and only while it fails", within(30, lambda: not s.problems()), s.problems())

    for what, first, end in ("an object", "oown/lost", "oown/losu"), ("a part", "p", "q"):
        body = c.rng.randbytes(9000)
        wanted = s.put("lost")
        at, parts = begin_upload(s.gateways[0].s3, "parts", body)
        time.sleep(8)
        before = s.server.segments()
        removed = subprocess.run([MAYFLY + "-lab", "lose-records", "--etcd", s.etcd[0], first, end], capture_output=True, text=True).stdout
        demand(
            f"P134 the sweep holds if the catalog lacks {what}",
            removed.strip() == "1"
            and within(40, lambda: "sweep-stopped" in s.problems())
            and not time.sleep(12)
            and before <= s.server.segments(),
            (removed, s.problems()),
        )
        s.rebuild()
        s.gateways[0].s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts})
        demand("P134 and a rebuild has it again", not s.differing(wanted | {"parts": md5(body)}))


@trial(*QUIET)
def doubled(c):
    """A Complete is refused, because its upload was closed before a checkpoint. Then an entry of another key is lost, and salvaged."""
    s = Store(c, 2, "--time-scale", "60")
    wanted = {}
    cases = []
    s3, slow = (g.s3 for g in s.gateways)
    for key in "other-parts", "aborted", "replaced", "deleted", "resent":
        bodies = [c.rng.randbytes(5 * MIB), c.rng.randbytes(9000)]
        wanted |= s.put(key)
        cases.append((key, bodies, *begin_upload(s3, key, *bodies)))

    def batch(i):
        return s3.delete_objects(Bucket="own", Delete={"Objects": [{"Key": f"tmp/{i}/{j}"} for j in range(1000)], "Quiet": True})

    each(batch, range(19), 2)
    held = threading.Event()
    release = threading.Event()
    s.ways[1].look = lambda data: re.match(rb"HEAD /mayfly/[0-9a-f]{2}/", data) and (held.set(), release.wait()) and None
    with ThreadPoolExecutor(5) as pool:
        losers = [pool.submit(status, slow.complete_multipart_upload, **at, MultipartUpload={"Parts": parts}) for _, _, at, parts in cases]
        held.wait(10)
        time.sleep(0.3)
        began = now()

        def close(case):
            key, bodies, at, parts = case
            if key == "aborted":
                return s3.abort_multipart_upload(**at)
            if key == "resent":  # its Complete is refused, and its gateway sends another
                return s3.upload_part(**at, PartNumber=2, Body=bodies[1]), wanted.update({key: md5(b"".join(bodies))})
            s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts[:1] if key == "other-parts" else parts})
            wanted.update(s.put(key) if key == "replaced" else {key: md5(bodies[0])})
            if key == "deleted" and s3.delete_object(Bucket="own", Key=key):
                wanted.update({key: 404})

        each(close, cases)
        if not os.environ.get("NO_CHECKPOINT"):
            batch(19)
            within(8, lambda: s.server.keys("checkpoints/"))
        s.put("bystander", size=9)
        release.set()
        print("held for", now() - began, "checkpoints", s.server.keys("checkpoints/"), flush=True)
        demand("P13 the slower Completes are refused, but for the last", (got := [f.result() for f in losers]) == [404] * 4 + [200], got)
    time.sleep(5)
    demand("P13 and change nothing", not s.differing(wanted), s.differing(wanted))
    s.stop(s.members + s.gateways)
    s.server.lose([k for k in s.server.keys("log") if b"bystander" in s.server.get(k)])
    s.members = [Node(c, *m.args[1:]) for m in s.members]
    within(90, lambda: any("whole history" in open(m.log).read() for m in s.members))
    time.sleep(1)
    print(*s.tool("salvage", "--accept-loss"), flush=True)
    s.start()
    wanted |= {"resent": 403, ".salvaged/resent/1": wanted["resent"]}  # it was written after the lost entry
    demand("P133 salvage carries none of them out", s.serves() and not s.differing(wanted), s.differing(wanted))
    demand("P92 fsck passes", (said := s.tool("fsck"))[0] == 0, said)


@trial(*QUIET)
def doubts(c):
    """Clients write, move and delete while garbage is collected. An entry is lost and salvaged, twice: under running gateways, and without."""
    s = Store(c, 2, "--time-scale", "60")
    held = {f"key-{n}-{i}.": 404 for n in range(6) for i in range(40)}

    def put_if(s3, key, condition):
        return exchange(f"{s3.meta.endpoint_url}/own/{key}", "PUT", b"refused", condition, c.key)[0]

    def work(n, rng):
        s3, (key, other), body = (
            rng.choice(s.gateways).s3,
            rng.sample([k for k in held if k.startswith(f"key-{n}-")], 2),
            rng.randbytes(rng.choice([9, 9000])),
        )
        kind = rng.choice(["put", "put", "parts", "delete", "move", "refused"])
        if kind == "refused":
            if not (held[key] == 404):
                put_if(s3, key, {"If-None-Match": "*"})
        elif kind == "delete" or kind == "move" and held[key] != 404:
            if kind == "move":
                s3.copy_object(Bucket="own", Key=other, CopySource="own/" + key)
                held[other] = held[key]
            s3.delete_object(Bucket="own", Key=key)
            held[key] = 404
        elif kind == "parts":
            at, parts = begin_upload(s3, key, body)
            s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts})
            held[key] = md5(body)
        else:
            s3.put_object(Bucket="own", Key=key, Body=body)
            held[key] = md5(body)

    for gateways_stop in False, True:
        with c.load(work, 6):
            time.sleep(20)
        s.differing(held, 0)
        s.differing(held, 1)
        s.stop(s.members + s.gateways * gateways_stop)
        entries = [(k, re.findall(r"key-\d+-\d+\.", s.server.get(k).decode("latin1"))) for k in s.server.keys("log/")[-150:]]
        lost, hurt = c.rng.choice([e for e in entries[:-30] if e[1]])
        s.server.lose([lost, lost.replace("log/", "log-copies/")])
        hurt = set(hurt)
        for _, named in entries[entries.index((lost, next(n for k, n in entries if k == lost))) :]:  # a copy spreads the loss
            hurt |= set(named) if any(a != b and a.split("-")[1] == b.split("-")[1] and a in hurt for a in named for b in named) else set()
        s.members = [Node(c, *m.args[1:]) for m in s.members]
        within(60, lambda: any("whole history" in open(m.log).read() for m in s.members))
        time.sleep(1)
        code, said = s.tool("salvage", "--accept-loss")
        print(lost, len(hurt), said[:600], flush=True)
        s.start()
        demand("P93 service returns after the salvage", code == 0 and s.serves(), s.problems())
        time.sleep(15)  # for the collector
        s3 = s.gateways[0].s3
        got = dict(zip(held, each(lambda k: read(s.gateways[0].s3, "own", k), held)))
        candidates = {
            k: {read(s3, "own", o["Key"]): o["Key"] for o in listed(s3, "own", Prefix=f".salvaged/{k}/")} for k in held if got[k] == 403
        }
        demand("P3 both gateways agree", not s.differing(got, 1), s.differing(got, 1))
        wrong = [
            (k, got[k], held[k]) for k in set(held) - hurt if got[k] != held[k] and (got[k] != 403 or held[k] not in (404, *candidates[k]))
        ]
        demand("P133 a key is right, or in doubt with the right candidate", candidates and not wrong, wrong or (len(candidates), len(hurt)))
        demand(
            "P133 every candidate can be read",
            all(isinstance(digest, str) for found in candidates.values() for digest in found),
            candidates,
        )
        key = next(iter(candidates))
        at = dict(Bucket="own", Key=key)
        upload = begin_upload(s3, "target")[0]
        asked = [
            status(call, **at, **more)
            for call, more in [
                (s3.head_object, {}),
                (s3.get_object, dict(Range="bytes=0-0")),
                (s3.get_object, dict(IfNoneMatch='"in-doubt"')),
                (s3.get_object_tagging, {}),
                (s3.get_object_attributes, dict(ObjectAttributes=["ETag"])),
                (s3.put_object_tagging, dict(Tagging={"TagSet": []})),
            ]
        ]
        asked += [
            put_if(s3, key, {"If-None-Match": "*"}),
            put_if(s3, key, {"If-Match": '"in-doubt"'}),
            status(s3.copy_object, Bucket="own", Key="target", CopySource=at),
            status(s3.upload_part_copy, **upload, PartNumber=1, CopySource=at),
        ]
        demand("P133 nothing rests on a key in doubt", set(asked) == {403}, asked)
        for k in set(held) & hurt | set(candidates):
            if held[k] in candidates.get(k, {}):
                s3.copy_object(Bucket="own", Key=k, CopySource="own/" + candidates[k][held[k]])
            else:
                s3.delete_object(Bucket="own", Key=k)
                held[k] = 404
        each(lambda o: s3.delete_object(Bucket="own", Key=o["Key"]), listed(s3, "own", Prefix=".salvaged/"))
        time.sleep(15)
        demand(
            "P133 the picks outlive their candidates, the collector and a rebuild", s.rebuild() and not s.differing(held), s.differing(held)
        )
        demand("P92 fsck passes", (said := s.tool("fsck"))[0] == 0, said)


@trial("--max-instances", "0")
def late(c):
    """Honest clients share a key and an access key. One has a clock that is behind."""

    def send(connection, url, method, path, behind):
        request = botocore.awsrequest.AWSRequest(method=method, url=url + path, data=b"x" * (method == "PUT"))
        auth = botocore.auth.S3SigV4Auth(botocore.credentials.Credentials(*c.key), "s3", "us-east-1")
        request.context["timestamp"] = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() - behind))
        auth._modify_request_before_signing(request)
        auth._inject_signature_to_request(request, auth.signature(auth.string_to_sign(request, auth.canonical_request(request)), request))
        connection.request(method, path, request.data, dict(request.headers))
        reply = connection.getresponse()
        return reply.read() and 0 or reply.status

    codes = collections.Counter()

    def work(n, rng):
        codes[status(rng.choice(c.ways).put_object, Bucket=rng.choice(["own", "lnk"]), Key="shared", Body=b"y")] += 1
        time.sleep(0.3)

    def behind(case):
        url, bucket, seconds = case
        with contextlib.closing(http.client.HTTPConnection(url.split("/")[2], timeout=40)) as connection:
            return case, [send(connection, url, "PUT", f"/{bucket}/shared", seconds) for _ in range(5)]

    with c.load(work, 3):
        time.sleep(2)
        got = each(behind, [(url, b, seconds) for url in (c.urls[0], c.urls[3]) for b in ("own", "lnk") for seconds in (3, 5, 60, 800)], 2)
    demand("P129 clients that are on time are never refused", set(codes) == {200}, codes)
    demand(
        "P129 one that is behind succeeds at its next attempt",
        all(set(seen[1:]) == {200} for _, seen in got),
        [case for case in got if set(case[1][1:]) != {200}] or collections.Counter(seen[0] for _, seen in got),
    )
    for url in c.urls[0], c.urls[3]:
        status(c.s3.delete_object, Bucket="own", Key="shared")
        with contextlib.closing(http.client.HTTPConnection(url.split("/")[2], timeout=40)) as connection:
            demand(
                "P6 a write that was signed 4 s before a delete is refused",
                send(connection, url, "PUT", "/own/shared", 4) == 503 and read(c.s3, "own", "shared") == 404,
            )


@trial(*QUIET)
def moves(c):
    s = Store(c, 3)
    old = Server(c)
    new = Server(c)

    def link(n, server=None, **more):
        s.gateways[n].terminate()
        s.gateways[n].wait()
        links = (
            [
                dict(
                    bucket="data",
                    endpoint="http://" + server.at,
                    users=[json.load(open(c.dir + "/users.json"))[0]["name"]],
                    is_s3=True,
                    **more,
                )
            ]
            if server
            else []
        )
        with open(os.open(path := f"{c.dir}/links-{len(c.further)}.json", os.O_WRONLY | os.O_CREAT, 0o600), "w") as f:
            json.dump(links, f)
        s.gateways[n] = s.gateway(n, *["--linked-buckets", path] * bool(server))
        if server:
            within(15, lambda: status(s.gateways[n].s3.list_objects_v2, Bucket="data") == 200)

    def reads(key):
        return [read(g.s3, "data", key) for g in s.gateways]

    def put(n, key, body):
        return status(s.gateways[n].s3.put_object, Bucket="data", Key=key, Body=body)

    old.s3.put_object(Bucket="data", Key="ref/a", Body=(ref := c.rng.randbytes(90_000)))
    for n in range(3):
        link(n, old, immutable_prefixes=["ref/"])
    demand("P114 an immutable object is read", reads("ref/a") + reads("ref/a") == [md5(ref)] * 6)
    link(0, old)
    code = put(0, "ref/a", b"second")
    demand(
        "P130 other prefixes make no read stale", set(got := reads("ref/a")) <= {503, md5(b"second" if code == 200 else ref)}, (code, got)
    )

    link(0)
    link(1)
    demand(
        "P130 the name is not freed while a gateway links it",
        (got := status(s.gateways[0].s3.create_bucket, Bucket="data")) in (409, 503),
        got,
    )
    link(2)
    demand("P130 and is once none does", within(20, lambda: status(s.gateways[0].s3.create_bucket, Bucket="data") == 200))
    put(0, "k", b"own")
    link(2, new)
    demand("P57, P130 it is then never served as a link", (got := reads("k"))[:2] == [md5(b"own")] * 2 and got[2] in (0, 503), got)


@trial("--max-instances", "0", "--immutable-prefix", "a/")
def spellings(c):
    """For `-- --versitygw PROGRAM`, which takes keys for paths."""
    for key in ("a/b", "loose"):
        c.backing.put_object(Bucket="lnk", Key=key, Body=b"kept")
    demand("P114 an immutable object is read", within(20, lambda: read(c.s3, "lnk", "a/b") == md5(b"kept")))
    upload = c.backing.create_multipart_upload(Bucket="lnk", Key="u")["UploadId"]
    c.backing.upload_part(Bucket="lnk", Key="u", UploadId=upload, PartNumber=1, Body=b"part")
    folder = f".sgwtmp/multipart/{hashlib.sha256(b'u').hexdigest()}/{upload}"
    targets = folder + "/1", "loose", "../mayfly/whole/end", "..\\mayfly\\whole\\end"
    reached = [
        (key, got)
        for key in [way + target for target in targets for way in ("", "/", "./", "a/../", "a/x/../../", "a\\..\\", "../lnk/", ".//")]
        for got in [
            status(call, Bucket="lnk", Key=key) for call in (c.s3.get_object, c.s3.head_object, c.s3.put_object, c.s3.delete_object)
        ]
        + [
            status(c.s3.copy_object, Bucket="own", Key="k", CopySource=dict(Bucket="lnk", Key=key)),
            status(c.s3.list_objects_v2, Bucket="lnk", Prefix=key[:-1]),
        ]
        if got < 400
    ]
    reached += [
        (id, got)
        for id in ("..", ".", f"../{folder.split('/')[2]}/{upload}", "../../../../mayfly", "%2e%2e")
        for call in (c.s3.list_parts, c.s3.abort_multipart_upload)
        if (got := status(call, Bucket="lnk", Key="a/other", UploadId=id)) < 400
    ]
    demand(
        "P131 no key, prefix or upload id leaves the immutable prefix",
        not reached and len(c.backing.list_parts(Bucket="lnk", Key="u", UploadId=upload)["Parts"]) == 1,
        reached,
    )
    widened = [
        query
        for query in (
            "",
            "prefix=a",
            "prefix=a%2F&prefix=",
            "prefix=&prefix=a%2F",
            "prefix=a%2F&Prefix=",
            "prefix=a%2F&marker=b&delimiter=o",
            "prefix=a%2F%00",
            "prefix=a%2F..%2F",
        )
        for kind in ("", "list-type=2&", "versions=&", "uploads=&")
        if re.search(b"loose|>u<", c.http("GET", f"{c.urls[0]}/lnk?{kind}{query}", key=c.key)[1])
    ]
    demand(
        "P137 no listing shows another key, and one of the prefix works",
        not widened and len(listed(c.s3, "lnk", Prefix="a/")) == 1,
        widened,
    )
    at = dict(Bucket="lnk", Key="a/new")
    changes = [
        status(c.s3.put_object, **at),
        status(c.s3.create_multipart_upload, **at),
        status(c.s3.copy_object, **at, CopySource="lnk/a/b"),
        status(c.s3.delete_object, Bucket="lnk", Key="a/b"),
        status(c.s3.put_object_tagging, Bucket="lnk", Key="a/b", Tagging={"TagSet": []}),
        status(c.s3.delete_objects, Bucket="lnk", Delete={"Objects": [{"Key": "a/b"}, {"Key": "loose"}]}),
    ]
    demand(
        "P137 nothing can be changed",
        [o["Key"] for o in listed(c.backing, "lnk")] == ["a/b", "loose"] and set(changes[:-1]) == {403},
        changes,
    )
    with open(glob.glob(c.dir + "/**/lnk/a", recursive=True)[0] + "/growing", "wb", 0) as file:
        for _ in range(3):
            file.write(b"x" * 100_000)
            time.sleep(3)
            for s3 in c.ways:
                read(s3, "lnk", "a/growing")
        file.write(b"end")
    demand(
        "P122 a file that was read while it was copied in is read whole afterwards",
        (got := {read(s3, "lnk", "a/growing") for s3 in c.ways}) == {md5(b"x" * 300_000 + b"end")},
        got,
    )
    link = dict(bucket="more", endpoint=c.info["backing"]["endpoint"])
    for asks, way_out in (dict(users=["a"], immutable_prefixes=[""]), '"readers"'), (dict(readers=["a"]), '"immutable_prefixes"'):
        with open(os.open(path := c.dir + "/more-links.json", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
            json.dump([link | asks], f)
        said = further_gateway(c, c.info["etcd"], "mayfly", "--linked-buckets", path, instances=0).last_words()
        demand("P137 a links file that asks for more is refused with the way out", way_out in said and "is_s3" in said, said)


@trial(*QUIET)
def notes(c):
    """The whole site stops, and comes back on another bucket, or with other disks."""
    s = Store(c, 2, "--time-scale", "60")
    empty = Server(c)
    files = [m.args[m.args.index("--dir") + 1] + "/history" for m in s.members]

    def take_notes():
        return [open(f, "rb").read() for f in files]

    def restart(server, notes=None):
        s.stop(s.members + s.gateways)
        for file, note in zip(files, notes or []):
            with open(file, "wb") as f:
                f.write(note or b"")
            if note is None:
                os.remove(file)
        for way in (s.way, *s.ways):
            way.lead(server)
        s.members = [Node(c, *m.args[1:]) for m in s.members]
        s.gateways = [Node(c, *g.args[1:]) for g in s.gateways]
        for g in s.gateways:
            g.s3, g.admin = (
                c.client("http://" + g.args[g.args.index("--s3-listen") + 1], c.key),
                "http://" + g.args[g.args.index("--admin-listen") + 1],
            )

    def refuses(what):
        said = within(30, lambda: any("mayfly restore" in open(m.log).read() for m in s.members))
        got = each(
            lambda ask: ask(),
            [
                ask
                for g in s.gateways
                for ask in (lambda g=g: read(g.s3, "own", "deleted"), lambda g=g: status(g.s3.create_bucket, Bucket="another"))
            ],
        )
        demand(f"P140 {what} is not served, and a member names the way out", said and set(got) <= {0, 503}, (said, got))

    earlier = s.put("replaced") | s.put("deleted") | {"new": 404}
    time.sleep(2)
    backup = s.server.save()
    old = take_notes()
    s.gateways[0].s3.delete_object(Bucket="own", Key="deleted")
    later = s.put("replaced") | s.put("new", size=9) | {"deleted": 404}
    time.sleep(2)
    new = take_notes()
    put_back = Server(c).restore(backup)
    damaged = [re.sub(rb'"entry":', b'"entry":9', note) for note in new]

    def only(rest):
        return [new[n] if n == keeper else rest[n] for keeper in [c.rng.randrange(3)] for n in range(3)]

    restart(empty, only([None] * 3))
    refuses("with one note, an emptied bucket")
    demand("P140 and nothing is written to it", not empty.keys(), empty.keys())
    restart(put_back, only(old))
    refuses("with one new note and two old ones, a bucket that was put back")
    restart(put_back)
    refuses("after another restart, it still")
    restart(put_back, only(damaged))
    refuses("with one note and two damaged ones, it")
    s.stop([m for m, f in zip(s.members, files) if open(f, "rb").read() in new])
    time.sleep(8)
    refuses("while the member with the note is dead, it")
    for what, kept in ("old notes", old), ("damaged notes", [damaged[0], b"", new[2][:40]]):
        restart(s.server, kept)
        demand(f"P141 the right bucket is served whole with {what}", s.serves(40) and not s.differing(later), s.differing(later))
    time.sleep(2)
    new = take_notes()
    restart(put_back)
    refuses("the bucket that was put back")

    def restore(*flags):
        return Node(c, "restore", "--backing-endpoint", s.way.url, "--backing-bucket", "mayfly", *flags).wait(60)

    demand("P142 restore does nothing without --accept-loss", restore() == 1 and not put_back.keys("epochs/-restore"))
    demand(
        "P142 with it, waiting members serve the backup",
        restore("--accept-loss") == 0 and s.serves(40) and not s.differing(earlier),
        s.differing(earlier),
    )
    restored = earlier | s.put("after")
    time.sleep(2)
    newest = take_notes()
    restart(put_back, new)
    demand("P141 disks from before the restore raise no alarm", s.serves(40) and not s.differing(restored), s.differing(restored))
    restart(Server(c).restore(backup), newest)
    refuses("the same backup, put back a second time,")
    restart(s.server, newest)
    refuses("the history that was given up")
    restart(empty, newest)
    refuses("an emptied bucket")
    demand(
        "P142 restore makes a new store of it",
        restore("--accept-loss") == 0 and within(40, lambda: status(s.gateways[0].s3.create_bucket, Bucket="own") == 200),
    )


@trial(*QUIET)
def expiry(c):
    """The store's bucket gets lifecycle rules. A proxy tells them, and marks the objects that they select, as S3 does."""
    s = Store(c, 2)
    state = dict(rule=None, readable=True)

    def handle(request, body):
        rule = state["rule"]
        key = urllib.parse.unquote(request.path.partition("?")[0]).removeprefix("/mayfly").lstrip("/")
        if "?lifecycle" in request.path:
            code, text = (
                (403, "<Error><Code>AccessDenied</Code></Error>")
                if not state["readable"]
                else (404, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>")
                if not rule
                else (200, f"<LifecycleConfiguration><Rule><ID>r</ID><Status>Enabled</Status>{rule[0]}</Rule></LifecycleConfiguration>")
            )
            return code, [], text.encode()
        code, headers, answer = s.pass_on(request, body)
        size = len(body) or int(dict(headers).get("Content-Range", "/" + dict(headers).get("Content-Length", "0")).split("/")[1])
        marks = [("x-amz-expiration", 'expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="r"')] * bool(
            rule and key and code < 300 and rule[1](key, size)
        )
        return code, headers + marks, answer

    s.lead_through(handle)
    wanted = s.put("kept", size=200_000) | s.put("tiny", size=9)
    expire = "<Expiration><Days>30</Days></Expiration>"

    def never(key, size):
        return False

    def under(prefix):
        return (f"<Filter><Prefix>{prefix}</Prefix></Filter>{expire}", lambda key, size: key.startswith(prefix))

    large = f"<Filter><ObjectSizeGreaterThan>131072</ObjectSizeGreaterThan></Filter>{expire}", lambda key, size: size > 131072

    def move(to):
        return (f"<Filter/><Transition><Days>30</Days><StorageClass>{to}</StorageClass></Transition>", never)

    def writes(sizes=(9, 200000)):
        return {status(g.s3.put_object, Bucket="own", Key="w", Body=bytes(size)) for g in s.gateways for size in sizes}

    for what, rule, readable in [
        ("everything", under(""), True),
        ("Glacier", move("GLACIER"), True),
        ("everything", under(""), False),
        ("log/", under("log/"), False),
        ("large objects", large, False),
        ("epochs/", under("epochs/"), False),
    ]:
        what += "" if readable else ", which it may not read,"
        state.update(rule=rule, readable=readable)
        demand(f"P143 a later rule for {what} stops writes", within(180 if "epochs/" in what else 25, lambda: writes() == {503}), writes())
        demand("P143 but no read, and is reported", not s.differing(wanted) and within(10, s.problems), s.problems())
        if what.startswith("everything"):
            doctor = Node(
                c,
                "doctor",
                "--admin-url",
                s.gateways[0].admin,
                "--endpoint",
                "http://" + s.gateways[0].at,
                AWS_ACCESS_KEY_ID=c.key[0],
                AWS_SECRET_ACCESS_KEY=c.key[1],
            )
            demand("P91 doctor names it", doctor.wait(120) == 1 and "lifecycle" in open(doctor.log).read(), open(doctor.log).read())
        if rule[1]("log/", 0) and rule[1]("", 0):
            s.stop(s.members + s.gateways)
            s.start()
            demand("P143 after a restart too", (got := writes()) == {503} and not s.differing(wanted), (got, s.differing(wanted)))
        state.update(rule=None)
        demand("P143 writes return once it is gone", within(25, lambda: writes() == {200}), writes())
    for rule in [
        under("backups/"),
        move("STANDARD_IA"),
        (
            "<Filter/><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
            "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
            never,
        ),
    ]:
        state.update(rule=rule, readable=True)
        time.sleep(12)
        demand("P143 a harmless rule is allowed", writes() == {200}, rule[0])


@trial("--max-instances", "0")
def slips(c):
    """One edit of the users file removes a key, and leaves a slip. Then a holder of Version 2 URLs tries to list."""
    path = c.dir + "/users.json"
    goes = ("goes", "goes-secret-0123456789")
    users = json.load(open(path))
    entry = dict(name=users[0]["name"], access_key=goes[0], secret_key=goes[1])
    rest = json.dumps(users, indent=1)

    def write(text):
        with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as f:
            f.write(text if isinstance(text, bytes) else text.encode())
        os.rename(path + ".new", path)

    leavers = [c.client(url, goes) for url in c.info["s3"]]

    def puts(clients):
        return {status(s3.put_object, Bucket="own", Key="k") for s3 in clients}

    for what, text in {
        "an unknown field": rest.replace('"name"', '"note": "x", "name"', 1),
        "a last comma, in UTF-16": (rest[:-1] + ",]").encode("utf-16"),
        "a lost quote": rest.replace('"name"', 'name"', 1),
        "a lost brace, with CRLF": rest.replace("}", "", 1).replace("\n", "\r\n"),
        "a comment": rest[:-1] + f"// ,{json.dumps(entry)}\n]",
        "a comment, and a lost quote": rest.replace('"name"', 'name"', 1)[:-1] + f"/* ,{json.dumps(entry, indent=1)} */]",
        "a second list": rest + "[]",
        "a note of who left": rest.replace('"name"', '"removed": "goes", "name"', 1),
    }.items():
        write(json.dumps(users + [entry]))
        before = within(10, lambda: puts(leavers) == {200})
        write(text)
        demand(
            f"P78 with {what}, the key stops and the others go on",
            before and within(10, lambda: puts(leavers) == {403}) and puts(c.ways) == {200},
            (before, puts(leavers), puts(c.ways)),
        )
    write(rest)
    v2 = boto3.session.Session().client(
        "s3",
        "us-east-1",
        endpoint_url=c.urls[0],
        aws_access_key_id=c.key[0],
        aws_secret_access_key=c.key[1],
        config=botocore.config.Config(signature_version="s3"),
    )
    for bucket in "own", "lnk":
        c.s3.put_object(Bucket=bucket, Key="hidden-name")
        c.s3.put_object(Bucket=bucket, Key="open/k")
        c.s3.create_multipart_upload(Bucket=bucket, Key="hidden-name")

        def sign(call, **more):
            return v2.generate_presigned_url(call, dict(Bucket=bucket, **more))

        urls = (
            [sign(call, Prefix="open/") for call in ("list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads")]
            + [sign("get_object", Key=key) for key in ("open/k", "/")]
            + [
                sign("get_bucket_" + setting)
                for setting in "acl location tagging versioning lifecycle cors policy logging website notification request_payment replication accelerate_configuration".split()
            ]
        )
        shown = [
            url
            for signed in urls
            for more in ("", "&list-type=2", "&uploads", "&versions", "&prefix=", "&encryption")
            if b"hidden-name" in c.http("GET", url := re.sub("prefix=open[^&]*&", "", signed) + more)[1]
        ]
        demand(f"P144 no Version 2 URL lists {bucket}, and one for an object works", not shown and c.http("GET", urls[4])[0] == 200, shown)


@trial(*QUIET)
def kms(c):
    """A proxy gives the bucket a default KMS key, and then another. The first is disabled while its objects are hot, and then the second."""
    s = Store(c, 2)
    state: dict = dict(default="arn:aws:kms:us-east-1:111122223333:key/first", disabled=set())
    keys = {}

    def handle(request, body):
        path = request.path.partition("?")[0]
        key = state["default"] if request.command == "PUT" else keys.get(path)
        if key in state["disabled"] and request.command in ("GET", "PUT"):
            return 400, [], b"<Error><Code>KMS.DisabledException</Code><Message>The key is disabled.</Message></Error>"
        code, headers, answer = s.pass_on(request, body)
        if request.command == "PUT" and code == 200:
            keys[path] = key
        headers = [h for h in headers if "encryption" not in h[0].lower()]
        return (
            code,
            headers
            + [("x-amz-server-side-encryption", "aws:kms"), ("x-amz-server-side-encryption-aws-kms-key-id", key)]
            * bool(key and code < 300),
            answer,
        )

    s.lead_through(handle)
    s3 = s.gateways[0].s3
    first = state["default"]

    def claim(reply):
        return reply.get("SSEKMSKeyId") or reply.get("ServerSideEncryption")

    demand(
        "P86 a write claims what the bucket has confirmed",
        claim(s3.put_object(Bucket="own", Key="asked", Body=b"x", ServerSideEncryption="aws:kms")) == first,
    )
    demand(
        "P86 no read or plain copy does",
        not any(
            map(
                claim,
                [
                    s3.head_object(Bucket="own", Key="asked"),
                    s3.get_object(Bucket="own", Key="asked"),
                    s3.copy_object(Bucket="own", Key="copy", CopySource="own/asked"),
                ],
            )
        ),
    )
    older = s.put("older", size=200_000)
    state["default"] = second = first.replace("first", "second")
    demand(
        "P86 the former default is not claimed",
        (got := status(s3.put_object, Bucket="own", Key="k", Body=bytes(9000), ServerSideEncryption="aws:kms", SSEKMSKeyId=first)) != 200,
        got,
    )
    newer = s.put("newer", size=200_000) | s.put("tiny", size=9)

    def answers(wanted):
        return {read(g.s3, "own", k) for g in s.gateways for k in wanted}

    answers(older | newer)
    answers(older | newer)
    state["disabled"].add(first)
    began = now()
    demand(
        "P145 reads of an earlier key's hot object stop in two minutes",
        within(125, lambda: answers(older) == {403}),
        (now() - began, answers(older)),
    )
    demand(
        "P145 and so do copies, but not the other objects",
        status(s3.copy_object, Bucket="own", Key="out", CopySource="own/older") == 403 and not s.differing(newer),
        s.differing(newer),
    )
    state["disabled"] = set()
    demand("P145 they return with the key", within(10, lambda: answers(older) == set(older.values())))
    state["disabled"], began = {second}, now()
    demand(
        "P145 reads stop in two minutes if it is the default key",
        within(125, lambda: answers(newer) <= {403, 503}),
        (now() - began, answers(newer)),
    )
    state["disabled"] = set()
    demand("P32 service returns", s.serves(20) and within(10, lambda: not s.differing(older | newer)))


@trial("--max-instances", "0")
def copies(c):
    """Each AWS CLI in CLIS copies in parts, while the source is replaced just before one of its requests."""
    gateway = collections.namedtuple("Gateway", "at")(c.urls[0].split("/")[2])
    way = Way(gateway)
    config = c.dir + "/aws-config"
    with open(config, "w") as f:
        f.write("[default]\ns3 =\n  max_concurrent_requests = 1\n  multipart_threshold = 5MB\n  multipart_chunksize = 5MB\n")
    env = dict(
        os.environ,
        AWS_CONFIG_FILE=config,
        AWS_ACCESS_KEY_ID=c.key[0],
        AWS_SECRET_ACCESS_KEY=c.key[1],
        AWS_DEFAULT_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    )
    moments = {
        "never": rb"$^",
        "the upload": rb"POST \S*\?uploads",
        "part 1": rb"PUT \S*partNumber=1",
        "part 2": rb"PUT \S*partNumber=2",
        "the Complete": rb"POST \S*uploadId",
    }
    for cli in os.environ.get("CLIS", "/usr/bin/aws").split(":"):
        for source, target in (
            ("own/k", "own/t"),
            ("own/k", "own/k"),
            ("lnk/k", "lnk/t"),
            ("lnk/k", "lnk/k"),
            ("lnk/k", "own/t"),
            ("own/k", "lnk/t"),
        ):
            seen = {}
            for moment, size in [("never", 0), ("the upload", 9), ("the upload", 6), ("part 1", 9), ("part 2", 7), ("the Complete", 9)]:

                def put(body):
                    return c.ways[1].put_object(Bucket=source[:3], Key="k", Body=body) and md5(body)

                c.s3.delete_object(Bucket=target[:3], Key="t")
                versions = [put(c.rng.randbytes(7 * MIB))]
                way.look = lambda data: (
                    len(versions) == 1 and re.match(moments[moment], data) and versions.append(put(c.rng.randbytes(size * MIB))) and None
                )
                code = subprocess.run(
                    [
                        cli,
                        "--endpoint-url",
                        way.url,
                        "s3",
                        "cp",
                        "s3://" + source,
                        "s3://" + target,
                        "--metadata",
                        "a=b",
                        "--metadata-directive",
                        "REPLACE",
                    ],
                    env=env,
                    capture_output=True,
                ).returncode
                got = read(c.s3, *target.split("/"))
                right = got == versions[-1] if source == target else got in versions if code == 0 else got == 404
                seen[moment, size] = code, right and (code == 0 if moment == "never" else len(versions) == 2)
            demand(f"P10, P11 {cli} copies {source} to {target} whole or not at all", all(ok for _, ok in seen.values()), seen)


@trial("--max-instances", "0")
def dates(c):
    """Readers quote the time of their last download, beside writes and deletes that faults hold up."""

    def get(url, key, **headers):
        return exchange(f"{url}/{key}", "GET", None, {k.replace("_", "-"): v for k, v in headers.items()}, c.key)

    def at(t):
        return time.strftime("%a, %d %b %Y %H:%M:%S GMT", time.gmtime(t))

    keys = ["own/a", "own/b", "lnk/a"]
    counts = collections.Counter()
    wrong = []
    c.s3.put_object(Bucket="own", Key="first", Body=b"x")
    time.sleep(2)
    for url in c.urls:
        got = [
            get(url, "own/first", **{h: at(time.time() + ahead)})[0]
            for h in ("If_Modified_Since", "If_Unmodified_Since")
            for ahead in (-60, 0, 600)
        ]
        demand("P121 an object that replaced nothing is judged as on S3", got == [200, 304, 304, 412, 200, 200], got)

    def work(n, rng):
        url = rng.choice(c.urls)
        key = rng.choice(keys)
        with contextlib.suppress(OSError, http.client.HTTPException):
            if n < 3:
                return exchange(
                    f"{url}/{key}", rng.choice(["PUT", "PUT", "DELETE"]), rng.randbytes(rng.choice([9, 9000])), {}, c.key
                ), time.sleep(rng.uniform(0, 4))
            began = time.time()
            code, had, body = get(url, key)
            own_time = rng.random() < 0.5
            since = at(began) if own_time else had["Last-Modified"]
            _ = time.sleep(rng.uniform(0, 3))
            if code != 200:
                return
            url = rng.choice(c.urls)
            header = rng.choice(["If_Modified_Since", "If_Unmodified_Since", "copy"])
            if header == "copy":
                code = exchange(
                    f"{url}/own/copy-{n}", "PUT", None, {"x-amz-copy-source": key, "x-amz-copy-source-if-unmodified-since": since}, c.key
                )[0]
                copied, (_, told, source) = get(url, f"own/copy-{n}"), get(url, key)
                if code == 200 and (
                    copied[0] != 200 or copied[2] == body or copied[2] != source
                ):  # right, or the copied version's date is unknown
                    told = had
            else:
                code, told, _ = get(url, key, **{header: since})
            counts[header, code] += 1
            same_second = own_time and told["Last-Modified"] == since
            if code == (304 if header == "If_Modified_Since" else 200) and told["ETag"] not in (None, had["ETag"]):
                (unsure if same_second else wrong).append((key, header, since, had["Last-Modified"], told["Last-Modified"], own_time))

    unsure = []
    with c.load(work, 16):
        c.storm(60)
    print(len(unsure), "answers fell in HTTP's own second", flush=True)
    demand("P121 no date takes one version for another", not wrong and counts["If_Modified_Since", 304], wrong or dict(counts))


if __name__ == "__main__":
    main()
