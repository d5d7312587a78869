#!/usr/bin/python3 -B
"""Trials of writes that are caught half way, and of a migration that is. They take the same arguments as trials.py."""

import collections
import concurrent.futures
import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import botocore.exceptions as bx
from judge import ANY, Op, among, linearize
from mishaps import QUIET, Server, Store, Way, begin_upload
from trials import MAYFLY, MIB, Node, address, demand, each, listed, main, md5, now, read, status, trial, within


def unsure(code):
    return code == 0 or code >= 500


def put_if(c, s3, key, body, condition):
    """Debian's boto3 cannot send a PUT's conditions."""
    return c.http("PUT", f"{s3.meta.endpoint_url}/own/{key}", body, condition, c.key)[0]


class History:
    """Clients write a few keys in every way, and never repeat a request. Each key is left alone for long enough that a loss is seen."""

    def __init__(self, c, ways):
        self.c = c
        self.ways = ways
        self.codes = collections.Counter()
        self.began = now()
        bodies = {f"source-{n}": c.rng.randbytes(9000) for n in range(200)}  # each is copied once, so that no two writes look alike
        each(lambda k: ways()[0].put_object(Bucket="own", Key=k, Body=bodies[k]), bodies)
        self.ops = {f"key-{n}": [] for n in range(40)}
        self.sources = {"own/" + k: md5(body) for k, body in bodies.items()}

    def read(self, key, s3):
        t0 = now()
        got = read(s3, "own", key)
        if got not in (0, 503):
            self.ops[key].append(Op(t0, now(), among(None if got == 404 else got), (), True, "read"))
        return got

    def write(self, n, rng):
        key = rng.choice(list(self.ops))
        s3 = rng.choice(self.ways())
        body = rng.randbytes(rng.choice([20, 9000, 9000, 200_000, 200_000, 3 * MIB]))
        kind = rng.choice(["put", "put", "put", "conditional", "delete", "copy", "parts", "parts"])
        test = ANY
        value = md5(body)
        if kind == "conditional" and (seen := self.read(key, s3)) not in (0, 503):
            test = among(None) if seen == 404 else among(seen)

            def send():
                return put_if(self.c, s3, key, body, {"If-None-Match": "*"} if seen == 404 else {"If-Match": f'"{seen}"'})
        elif kind == "delete":
            value = None

            def send():
                return status(s3.delete_object, Bucket="own", Key=key)
        elif kind == "copy" and self.sources:
            source, value = self.sources.popitem()

            def send():
                return status(s3.copy_object, Bucket="own", Key=key, CopySource=source)

            # A copy that succeeds must outlive its source.
            threading.Timer(rng.random() * 0.5, status, [rng.choice(self.ways()).delete_object], dict(Bucket="own", Key=source[4:])).start()
        elif kind == "parts":
            try:
                at, parts = begin_upload(s3, key, body)
            except (bx.ClientError, bx.BotoCoreError):
                return time.sleep(0.3)
            if rng.random() < 0.4:  # the Complete must fail if this part is first, and keep its own bytes if not
                threading.Timer(rng.random() * 0.1, status, [s3.upload_part], dict(at, PartNumber=1, Body=rng.randbytes(9000))).start()

            def send():
                return status(rng.choice(self.ways()).complete_multipart_upload, **at, MultipartUpload={"Parts": parts})
        else:
            kind = "put"

            def send():
                return status(s3.put_object, Bucket="own", Key=key, Body=body)

        t0 = now()
        code = send()
        self.codes[kind, code] += 1
        if code in (200, 204) or unsure(code):
            self.ops[key].append(Op(t0, now(), test, (value,), not unsure(code), f"{kind} {code}"))
        self.read(key, rng.choice(self.ways()))
        time.sleep(rng.random() * 0.3)

    def work(self, n, rng):
        if n > 1:
            self.write(n, rng)
        else:
            self.read(rng.choice(list(self.ops)), rng.choice(self.ways()))
            time.sleep(0.03)

    def read_all(self):
        """Returns the keys that cannot be read."""
        return [k for k, got in zip(self.ops, each(lambda k: self.read(k, self.c.rng.choice(self.ways())), self.ops, 4)) if got in (0, 503)]

    def wrong(self):
        found = []
        for key, ops in self.ops.items():
            for bad in [ops[i] for i in linearize(ops, True)]:
                found.append(key)
                for o in sorted(o[:2] + (str(o[2:]),) for o in ops if o.t0 <= bad.t1 and (o.values or o.t1 > bad.t0 - 20))[-25:]:
                    print(
                        key,
                        time.strftime("%T", time.localtime(time.time() - now() + o[0])),
                        f"{o[0] - self.began:.3f}-{o[1] - self.began:.3f}",
                        o[2],
                    )
        return found


@trial(*QUIET)
def staged(c):
    """A proxy holds back segments, entries, or the answers to them. Nodes are lost meanwhile, and others take over.
    What was held then arrives, as late as after every key has been read, or never."""
    s = Store(c, 2, "--time-scale", "60", "--gateway-cache", "0")
    hold: dict = dict(what="")
    held = collections.Counter()

    def handle(request, body):
        rule = dict(hold)
        what = (
            "segments"
            if re.match("/mayfly/[0-9a-f]{2}/", request.path)
            else "entries"
            if request.path.startswith("/mayfly/log")
            else "other"
        )
        caught = request.command == "PUT" and what in rule["what"] and random.random() < 0.7
        answer = s.pass_on(request, body) if not caught or "answers" in rule["what"] else None
        if caught:
            held[rule["what"]] += 1
            rule["released"].wait()
        return answer or (s.pass_on(request, body) if random.random() < 0.7 else (503, [], b""))

    s.lead_through(handle)
    h = History(c, lambda: [g.s3 for g in s.gateways])

    def leader():
        return [max(s.members, key=lambda m: max([line for line in open(m.log) if "leading the catalog" in line], default=""))]

    losses = {
        "a gateway": lambda: s.gateways[:1],
        "the leader": leader,
        "every disk": lambda: s.members,
        "all": lambda: s.members + s.gateways,
        "a paused gateway": lambda: s.gateways[:1],
        "a paused leader": leader,
        "every disk beside a paused gateway": lambda: s.gateways[:1],
    }
    rounds = [
        (what, loss) for loss in losses for what in ("segments", c.rng.choice(["answers to segments", "entries", "answers to entries"]))
    ]
    for what, loss in c.rng.sample(rounds, len(rounds)):
        print(time.strftime("%T"), "hold  ", what, "and lose", loss, flush=True)
        with c.load(h.work, 12):
            time.sleep(1)
            before = held[what]
            hold.update(what=what, released=threading.Event())
            within(3, lambda: held[what] >= before + 4)
            time.sleep(c.rng.choice([0.1, 0.3, 0.6]))
            victims = losses[loss]()
            paused = []
            if "paused" in loss:
                paused = victims
                victims = s.members * ("disk" in loss)
            for node in paused:
                node.send_signal(signal.SIGSTOP)
            s.stop(victims)
            for m in victims:
                if m in s.members:
                    shutil.rmtree(m.args[m.args.index("--dir") + 1])
            hold.update(what="")
            s.start()
            if c.rng.random() < 0.6:
                within(60, lambda: status(s.gateways[1].s3.put_object, Bucket="own", Key="probe") == 200)
                each(lambda k: h.read(k, s.gateways[1].s3), h.ops, 4)
            time.sleep(c.rng.random() * 3)
            hold["released"].set()
            time.sleep(c.rng.random())
            for node in paused:
                node.send_signal(signal.SIGCONT)
        demand("P32 service returns", s.serves(), s.problems())
        demand("P1, P154 every version that is seen has its bytes", not (got := h.read_all()), got)
        if c.rng.random() < 0.2:
            demand("P2 also after a rebuild", s.rebuild() and not (got := h.read_all()), got)
    time.sleep(20)  # for the collector
    demand("P2, P46 and after the collector and a last rebuild", s.rebuild() and not (got := h.read_all()), got)
    demand("P3, P6, P154 one order explains every answer", not (got := h.wrong()), got or dict(h.codes))
    demand("P92 fsck", (said := s.tool("fsck"))[0] == 0, said)
    demand("writes were caught half way", held["segments"] > 10, dict(held))


@trial(*QUIET)
def misled(c):
    """A gateway stores its segments in a copy of the bucket, and every node is lost before the leader has looked for them."""
    s = Store(c, 1, "--time-scale", "60")
    looking = threading.Event()
    lost = threading.Event()
    old = {k: v for n in range(4) for k, v in s.put(f"key-{n}").items()}

    def look(data):
        if re.match(rb"HEAD /mayfly/[0-9a-f]{2}/", data) and not lost.is_set():
            looking.set()
            lost.wait()

    time.sleep(1)
    s.ways[0].lead(Server(c).restore(s.server.save()))
    s.way.look = look
    with ThreadPoolExecutor(4) as pool:
        writes = [pool.submit(status, s.gateways[0].s3.put_object, Bucket="own", Key=k, Body=bytes(9000)) for k in old]
        demand("the leader looks for the segments", looking.wait(10))
        time.sleep(0.5)
        s.stop(s.gateways + s.members)
        lost.set()
    demand("P123 no write is acknowledged", all(unsure(w.result()) for w in writes))
    # for the collector
    s.ways[0].lead(s.server)
    s.start()
    s.serves()
    time.sleep(15)
    s3 = s.gateways[0].s3
    got = dict(s.differing(old))
    kept = [k for k in got if got[k] == 403 and old[k] in [read(s3, "own", o["Key"]) for o in listed(s3, "own", Prefix=f".salvaged/{k}/")]]
    demand(
        "P2, P7 each key has its acknowledged version, or is in doubt with that as a candidate",
        len(kept) == len(got),
        (got, len(s.server.segments()), "segments are left"),
    )


class Deaf(Way):
    """Stands between agents and a gateway. While it is deaf, it holds back each write's success, and then breaks the connection."""

    deaf = False
    writing: dict
    hearing: threading.Event

    def carry(self, source, to, outward):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if outward and (asked := re.match(rb"(GET|HEAD|PUT|POST|DELETE) /(own)?", data)):
                    self.writing[source] = asked[2] and asked[1] not in (b"GET", b"HEAD")
                if not outward and self.deaf and self.writing.get(to) and re.search(rb"HTTP/1.1 20[04]", data):
                    time.sleep(1.5)
                    self.hearing.wait()
                    break
                to.sendall(data)
        self.end(to)
        self.end(source)
        source.close()


@trial(*QUIET)
def repeated(c):
    """One gateway's answers to an agent are lost, or it stops. A rival undoes each write as soon as it shows, which is
    before the agent tries again elsewhere. The second try must change nothing, and tell the first one's outcome."""
    wanted = {}
    wrong = []
    failed = []
    between = collections.Counter()
    fault = dict(grave=False)
    s = Store(c, 2, "--time-scale", "30")
    at = address()
    way = Deaf(s.gateways[0])
    way.writing, way.hearing = {}, threading.Event()

    def restart_victim():
        s.stop(s.gateways[:1])
        s.gateways[0] = way.server = s.gateway(0, "--s3-advertise", way.url[7:])

    restart_victim()
    way.hearing.set()
    Node(c, "agent", "--gateway", "http://" + s.gateways[1].at, "--listen", at, "--access-key", c.key[0], MAYFLY_SECRET_KEY=c.key[1])
    agent = c.client("http://" + at, c.key)
    within(20, lambda: status(agent.list_buckets) == 200)

    def rival():
        return s.gateways[1].s3

    def insist(call, **arguments):
        assert within(120, lambda: status(getattr(rival(), call), Bucket="own", **arguments) in (200, 204))

    def work(n, rng):
        key = f"{n}/{rng.getrandbits(60)}"
        kind = ["put", "tiny", "absent", "copy", "complete", "delete", "batch"][n % 7]
        body = rng.randbytes(20 if kind == "tiny" else rng.choice([9000, 300_000]))
        other = rng.randbytes(20)
        after = 404 if kind in ("delete", "batch") else md5(body)
        if kind in ("copy", "delete", "batch"):
            insist("put_object", Key=key + "-source" * (kind == "copy"), Body=body)
        if kind == "complete":
            try:
                at, parts = begin_upload(agent, key, body)
            except (bx.ClientError, bx.BotoCoreError) as e:
                return fault["grave"] or failed.append((time.strftime("%T"), "part", str(e)))
        send = {
            "absent": lambda: put_if(c, agent, key, body, {"If-None-Match": "*"}),
            "copy": lambda: status(agent.copy_object, Bucket="own", Key=key, CopySource=f"own/{key}-source"),
            "complete": lambda: status(agent.complete_multipart_upload, **at, MultipartUpload={"Parts": parts}),
            "delete": lambda: status(agent.delete_object, Bucket="own", Key=key),
            "batch": lambda: status(
                lambda: succeeded(agent.delete_objects(Bucket="own", Delete={"Objects": [{"Key": key + "-absent"}, {"Key": key}]}))
            ),
        }.get(kind, lambda: status(agent.put_object, Bucket="own", Key=key, Body=body))
        with ThreadPoolExecutor(1) as pool:
            grave = fault["grave"]
            call = pool.submit(send)
            undone = None
            while undone is None and concurrent.futures.wait([call], 0.15).not_done:
                if read(rival(), "own", key) == after:
                    undone = md5(other) if after == 404 or rng.random() < 0.3 else 404
                    if undone == 404:
                        insist("delete_object", Key=key)
                    else:
                        insist("put_object", Key=key, Body=other)
                    if kind == "copy":
                        insist("delete_object", Key=key + "-source")
                    between[kind] += not call.done()
        if (code := call.result()) not in (200, 204) and not (code == 503 and (grave or fault["grave"])):
            (failed if unsure(code) else wrong).append((time.strftime("%T"), kind, key, code))
        if undone or code in (200, 204):
            wanted[key] = undone or after
            if (got := read(rival(), "own", key)) not in (0, 503, wanted[key]):
                wrong.append((time.strftime("%T"), kind, key, code, got, wanted[key]))

    def succeeded(reply):
        return dict(ResponseMetadata=dict(HTTPStatusCode=503)) if reply.get("Errors") else reply

    with c.load(work, 14):
        for then in c.rng.sample(["nothing", "nothing", "pause", "kill", "rebuild"] * 2, 10):
            fault.update(grave=then == "rebuild")
            time.sleep(2)
            print(time.strftime("%T"), "lose answers, and", then, flush=True)
            way.deaf = True
            time.sleep(c.rng.uniform(0.1, 0.5) if then != "nothing" else 3)
            if then == "pause":
                s.gateways[0].send_signal(signal.SIGSTOP)
                time.sleep(4)
                s.gateways[0].send_signal(signal.SIGCONT)
            if then == "rebuild":
                way.hearing.clear()
                s.stop(s.members)
                s.start()
                s.serves()
                time.sleep(0.5)
                way.hearing.set()
            if then == "kill":
                restart_victim()
            way.deaf = False
            demand("P32 service returns", s.serves())
            time.sleep(5 if fault["grave"] else 2)
    demand("P5, P23 no write took effect twice, or was refused for its own first try", not wrong, wrong)
    demand("P23 no write failed under one gateway's fault", not failed, (len(failed), failed))
    demand("P5, P6 every key is as its last call left it", not (got := s.differing(wanted)), got or len(wanted))
    demand("P104 and after a rebuild", s.rebuild() and not (got := s.differing(wanted)), got)
    demand("every kind was undone before it was answered", len(+between) == 7, dict(between))


def repeats(c):
    """How many writes the agents have repeated. They log that at the level debug."""
    return sum(open(f).read().count("repeating a write") for f in glob.glob(c.dir + "/logs/agent-*"))


@trial("--md5-etags", "--time-scale", "30", "--max-instances", "0", "--agent-flag=--log-level=debug")
def outpaced(c):
    """One gateway is slow until agents take their writes from it. The bucket halts again and again meanwhile,
    so that first tries are still on their way to the log when they are repeated, and rivals race both."""
    h = History(c, lambda: c.ways[3:] * 3 + c.ways[:1])

    def shunned(n):
        return b"slower" in c.http("GET", c.info["metrics"][n].replace("metrics", "readyz"))[1]

    def halt_bucket(n, rng):
        c.fault("backing", "pause", for_s=rng.choice([0.05, 0.4]))
        time.sleep(0.8)

    for victim in [1, 2] * 3:
        with c.load(h.work, 32):
            time.sleep(1)
            c.fault("gateway", "slow", names=[f"gateway-{victim}"], factor=c.rng.choice([0.03, 0.1]))
            with c.load(halt_bucket, 1):
                demand("P153 the gateway finds that it is slow", within(10, lambda: shunned(victim)))
                time.sleep(1.5)
            c.undo()
        demand("P1, P154 every version that is seen has its bytes", not (got := h.read_all()), got or repeats(c))
        within(60, lambda: not shunned(victim))
    demand("P153 no write failed", not [kind for kind, code in h.codes if unsure(code)], dict(h.codes))
    c.destroy()
    demand("P2, P46 every key is read after the collector and a rebuild", not (got := h.read_all()), got)
    demand("P3, P9, P23 one order explains every answer, with each write in it once", not (got := h.wrong()), got or h.codes.total())
    demand("P92 fsck", (said := c.tool("fsck"))[0] == 0, said)
    demand("writes were repeated", repeats(c) >= 40, repeats(c))


@trial("--max-instances", "0", "--gateway-cache", "0", "--agent-flag=--log-level=debug")
def lengthy(c):
    """Copies through agents take so long, beside a slow bucket, that their answers begin. Then one gateway fails, or all do."""
    body = c.rng.randbytes(32 * MIB)
    c.s3.put_object(Bucket="own", Key="source", Body=body)

    def copy(key):
        """Asks for a new checksum, so that the bytes must be moved. Returns the copy's ETag."""
        try:
            reply = c.rng.choice(c.ways[3:]).copy_object(Bucket="own", Key=key, CopySource="own/source", ChecksumAlgorithm="SHA1")
            return reply.get("CopyObjectResult", {}).get("ETag", "a success without an ETag").strip('"')
        except Exception as e:
            print(time.strftime("%T"), key, repr(e)[:150], flush=True)
            return "failed"

    def got_slow_down(key):
        """boto3 does not tell the code of an error that follows a 200, so this asks the access logs about the copy's last try."""
        tries = [json.loads(line) for f in glob.glob(c.dir + "/logs/access-*") for line in open(f) if f'"{key}"' in line and "Copy" in line]
        return "SlowDown" in max(tries, key=lambda t: t["time"], default={}).values()

    for action, count in ("kill", 1), ("pause", 1), ("cut", 1), ("kill", -1):
        keys = [f"{action}{count}/{n}" for n in range(6)]
        c.fault("backing", "throttle", total_mb_s=20)
        with ThreadPoolExecutor(len(keys)) as pool:
            answers = pool.map(copy, keys)
            time.sleep(12)
            c.fault("gateway", action, count=count)
        c.undo()
        answers = dict(zip(keys, answers))
        slowed = [key for key in keys if answers[key] == "failed" and got_slow_down(key)]
        demand("P31 the slow bucket refuses a third of the copies at most", len(slowed) <= len(keys) / 3, slowed)
        demand("P62 a refused copy is whole or absent", all(read(c.patient, "own", key) in (404, md5(body)) for key in slowed), slowed)
        for key, answer in (answers | {key: copy(key) for key in slowed}).items():  # as an SDK would repeat them
            got = read(c.patient, "own", key)
            excused = answer == "failed" and got in (404, md5(body)) and count < 0
            demand(
                "P23, P31, P62 a copy succeeds whole, or fails with the last gateway",
                answer == got == md5(body) or excused,
                (key, answer, got),
            )
        if action == "cut":
            demand("copies were repeated", repeats(c) > 0, repeats(c))


@trial(*QUIET)
def migration(c):
    """The program in $EARLIER fills a store, and is killed under load. This build's members are then killed again and again,
    each time just before or just after one of their writes to the bucket, and a later one each time."""
    s = Store(c, 2, "--time-scale", "60", program=os.environ["EARLIER"])
    wanted = {}
    uploads = {}
    lock = threading.Lock()
    dead = threading.Event()
    steps = collections.Counter()
    kills = set()
    dead.set()

    def work(n, rng):
        s3 = rng.choice(s.gateways).s3
        key = f"{n}/é {rng.randrange(25)}"
        body = rng.randbytes(rng.choice([0, 20, 4096, 9000, 300_000]))
        kind = rng.choice(["put", "put", "delete", "copy", "parts", "open"])
        # a key whose write fails is left out
        source = f"{n}/é {rng.randrange(25)}"
        before = wanted.pop(key, None)
        with contextlib.suppress(bx.ClientError, bx.BotoCoreError):
            if kind == "delete":
                s3.delete_object(Bucket="own", Key=key)
                return wanted.update({key: 404})
            if kind == "copy" and wanted.get(source, 404) != 404:
                s3.copy_object(Bucket="own", Key=key, CopySource=dict(Bucket="own", Key=source))
                return wanted.update({key: wanted[source]})
            if kind == "open":
                if before:
                    wanted.update({key: before})
                return uploads.update({md5(body): begin_upload(s3, f"open/{rng.random()}", body)})
            if kind == "parts":
                at, parts = begin_upload(s3, key, body)
                s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts})
            else:
                s3.put_object(Bucket="own", Key=key, Body=body, Metadata={"n": str(n)}, ContentType="text/x-vcf", Tagging=f"n={n}")
            wanted[key] = md5(body)

    def described(key):
        s3 = s.gateways[0].s3
        head = s3.head_object(Bucket="own", Key=key)
        return (
            [head[f] for f in ("ETag", "LastModified", "ContentType", "Metadata")],
            s3.get_object_tagging(Bucket="own", Key=key)["TagSet"],
            s3.get_object_acl(Bucket="own", Key=key)["Grants"],
        )

    def handle(request, body):
        step = request.command + " " + re.sub(r"[0-9A-Z]{6,}|[0-9a-f]{8,}|\?x-id.*", "", request.path)
        fatal = None
        with lock:
            if request.command not in ("GET", "HEAD") and not re.search("probe|challenge", step) and not dead.is_set():
                steps[step] += 1
                fatal = next((when for when in ("before", "after") if (when, step, min(steps[step], 3)) not in kills), None)
            if fatal:
                kills.add((fatal, step, min(steps[step], 3)))
                if fatal == "after":
                    s.pass_on(request, body)
                s.stop(s.members)
                dead.set()
                print(time.strftime("%T"), "killed", fatal, request.command, request.path[:70], flush=True)
        return (503, [], b"") if fatal else s.pass_on(request, body)

    with c.load(work, 8):
        time.sleep(6)
        for _ in range(21):  # enough for a checkpoint
            s.gateways[0].s3.delete_objects(Bucket="own", Delete={"Objects": [{"Key": f"absent-{i}"} for i in range(1000)], "Quiet": True})
        demand("the old store has a checkpoint", within(60, lambda: s.server.keys("checkpoints/")))
    details = {k: described(k) for k, v in wanted.items() if v != 404}
    with c.load(lambda n, rng: s.members[0].poll() is None and work(n + 8, rng), 8):
        time.sleep(5)
        s.stop(s.members + s.gateways)
    s.program, s.member_flags = MAYFLY, ["--old-catalog-stopped"]
    s.lead_through(handle, 0)
    while dead.is_set():
        time.sleep(0.5)
        steps.clear()
        dead.clear()
        s.start_members()
        within(60, lambda: dead.is_set() or any("leading the catalog" in open(m.log).read() for m in s.members))
        dead.wait(3)
    dead.set()
    time.sleep(1)
    s.start()
    demand("P49, P155 the store opens", s.serves() and len(kills) >= 2, f"after {len(kills)} kills")
    for when in "at once", "after the collector and a rebuild":
        demand(f"P49, P155 every key is right {when}", not (got := s.differing(wanted)), got or len(wanted))
        demand(
            "P102 with its date, headers, tags and ACL",
            not (got := [(k, was, described(k)) for k, was in details.items() if wanted[k] != 404 and described(k) != was]),
            got or len(details),
        )
        for digest, (upload, parts) in [uploads.popitem() for _ in range(len(uploads) // 2)]:
            s.gateways[0].s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
            wanted[upload["Key"]] = digest
        for key in c.rng.sample(list(wanted), len(wanted) // 3):  # what shares its bytes must keep them
            s.gateways[0].s3.delete_object(Bucket="own", Key=key)
            wanted[key] = 404
        time.sleep(20)
        s.rebuild()
    demand("P12, P46 and at the end", not (got := s.differing(wanted)), got)
    demand("P92 fsck", (said := s.tool("fsck"))[0] == 0, said)


if __name__ == "__main__":
    main()
