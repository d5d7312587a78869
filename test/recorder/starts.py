#!/usr/bin/python3 -B
"""Trials of nodes that start as another build, or on a checkpoint that is slow to come. They take the same arguments as trials.py."""

import collections
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import time

import botocore.exceptions as bx
from mishaps import QUIET, Store
from trials import MAYFLY, Node, demand, each, exchange, listed, main, md5, read, status, trial, within
from writes import History, unsure


def later_build(c):
    """This source with the next level, which it raises after 8 s and not after an hour."""
    edits = {"catalog": (r"const Level = \d+", r"\g<0> + 1"), "member": ("levelSettles = time.Hour", "levelSettles = 8 * time.Second")}
    folder = os.path.abspath(c.dir + "/copies")
    overlay = {}
    os.makedirs(folder, exist_ok=True)
    for package, (old, new) in edits.items():
        path = os.path.abspath(f"internal/metadata/{package}/level.go")
        text, found = re.subn(old, new, open(path).read())
        assert found == 1, path
        overlay[path] = f"{folder}/{package}.go"
        with open(overlay[path], "w") as f:
            f.write(text)
    subprocess.run(
        ["go", "build", "-overlay", "/dev/stdin", "-o", folder + "/later", "./cmd/mayfly"],
        input=json.dumps({"Replace": overlay}),
        text=True,
        env=dict(os.environ, CGO_ENABLED="0"),
        check=True,
    )
    return folder + "/later"


@trial(*QUIET)
def levels(c):
    """A build of the next level is rolled out under load, taken back, and rolled out for good. Nodes of the earlier one then return."""
    later = later_build(c)
    s = Store(c, 3, "--time-scale", "60")
    h = History(c, lambda: [g.s3 for g in s.gateways])

    def raised():
        return any("raising the store's level" in open(node.log).read() for node in c.further)

    def roll(program, nodes):
        s.program = program
        for node in c.rng.sample(nodes, len(nodes)):
            node.terminate()
            node.wait()
            s.start()
            time.sleep(4)
        demand("P96 the store serves", s.serves(20))

    with c.load(h.work, 8):
        roll(later, s.members + s.gateways[:2])
        time.sleep(12)
        roll(MAYFLY, s.members[:1])
        roll(later, s.gateways[2:])
        time.sleep(12)
        demand("P162 one earlier gateway or member keeps the level down", not raised())
        roll(MAYFLY, s.members[1:] + s.gateways)
        demand("P162 the upgrade can be taken back", s.rebuild())
        roll(later, s.members + s.gateways[:2])
        old = s.gateways[2]
        old.send_signal(signal.SIGSTOP)
        demand("the level rises while the earlier gateway is away", within(60, raised))
        old.send_signal(signal.SIGCONT)
        time.sleep(3)
        got = [
            read(old.s3, "own", "probe"),
            status(old.s3.list_objects_v2, Bucket="own"),
            status(old.s3.put_object, Bucket="own", Key="probe"),
            status(old.s3.delete_object, Bucket="own", Key="probe"),
            status(old.s3.create_bucket, Bucket="another"),
        ]
        demand("P162 it then answers 503", set(got) == {503}, got)
        roll(later, [old])
        s.program = MAYFLY
        s.stop(s.members[:1])
        s.start_members()
        demand("P162 an earlier member exits", "later version" in (said := s.members[0].last_words()), said)
        s.stop(s.members)
        s.start_members()
        demand(
            "P162 and so do three, which would have to rebuild",
            any("later version" in words for words in (each(Node.last_words, s.members))),
            [open(m.log).read()[-300:] for m in s.members],
        )
        s.program = later
        demand("P2 the later build opens the store again", s.rebuild())
    demand("P3, P162 one order explains every answer", not (got := h.read_all() + h.wrong()), got or dict(h.codes))


@trial(*QUIET)
def lazy(c):
    """After a rebuild, some parts of the checkpoint hang, fail or are garbled for 30 s. Meanwhile clients change old keys, a member
    is lost and must copy from one that lacks those parts, and an entry is lost, so that such a member must save a checkpoint."""
    s = Store(c, 2, "--time-scale", "60")
    writers = 8
    wrong = []
    counts = collections.Counter()
    keys = [f"{n // 50:03}/{n % 50:02}" for n in range(7000)]

    def fill(key):
        body = os.urandom(4000)  # which the catalog holds itself
        assert within(
            60,
            lambda: (
                exchange(f"http://{s.gateways[0].at}/own/{key}", "PUT", body, {"x-amz-meta-ballast": os.urandom(900).hex()}, c.key)[0]
                == 200
            ),
        )
        return {md5(body)}

    may = dict(zip(keys, each(fill, keys, 60)))

    def compare(key, got):
        if got not in (0, 503) and got not in may[key]:
            wrong.append((time.strftime("%T"), key, got, may[key]))

    def work(n, rng):
        s3 = rng.choice(s.gateways).s3
        folder = f"{rng.randrange(n, len(keys) // 50, writers):03}/"
        key = f"{folder}{rng.randrange(50):02}"
        body = rng.choice([None, rng.randbytes(3000), rng.randbytes(9000)])
        compare(key, got := read(s3, "own", key))
        if got in (0, 503) and rng.random() < 0.8:  # a write of such a key holds up all others
            return
        code = status(s3.put_object, Bucket="own", Key=key, Body=body) if body else status(s3.delete_object, Bucket="own", Key=key)
        may[key] = {md5(body) if body else 404} | (may[key] if unsure(code) else set())
        counts[code] += bool(withheld)
        with contextlib.suppress(bx.ClientError, bx.BotoCoreError):
            found = {o["Key"]: o["ETag"].strip('"') for o in listed(s3, "own", Prefix=folder)}
            for k in keys:
                if k.startswith(folder):
                    compare(k, found.get(k, 404))
        time.sleep(0.1)

    def handle(request, body):
        key = request.path.split("?")[0].removeprefix("/mayfly/").removesuffix(".copy")
        code, headers, answer = s.pass_on(request, body)
        if request.command == "GET" and key in withheld and next(withheld.get(key, itertools.count())):  # the rebuild first checks it once
            if how == "hang":
                within(60, lambda: not withheld)
            return {"fail": (500, [], b""), "garble": (code, headers, answer[::-1])}.get(how, (code, headers, answer))
        return code, headers, answer

    def lose_an_entry():
        s.server.lose([k for k in s.server.keys("log/") if re.fullmatch(r"log/\d+", k)][-3:-2])

    def checkpoint():
        before = s.server.keys("checkpoints/")
        for _ in range(4):
            s.put("probe")
        lose_an_entry()
        demand("P42 a lost entry leads to a checkpoint", within(60, lambda: set(s.server.keys("checkpoints/")) - set(before)))
        time.sleep(5)

    withheld = {}
    s.lead_through(handle)
    for how in c.rng.sample(["hang", "fail", "garble"], 3):
        checkpoint()  # the replay of a longer tail would need the parts, and nothing would be served without them
        stored = s.server.keys("checkpoint-parts/")
        parts = [
            k for k in stored if re.search("/00000[1-6]$", k) and k[:-1] + str(int(k[-1]) + 2) in stored
        ]  # all reads of a table need its index, at the end
        with c.load(work, writers):
            s.stop(s.members)
            withheld = {key: itertools.count() for key in c.rng.sample(parts, 1 + len(parts) // 4)}
            s.start_members()
            time.sleep(14)
            lose_an_entry()
            s.stop([c.rng.choice(s.members)])
            s.start_members()
            time.sleep(16)
            print(time.strftime("%T"), how, len(withheld), "parts", dict(counts), s.problems(), flush=True)
            withheld = {}
            demand(f"P32 service returns after parts {how}", s.serves(20))
            time.sleep(10)
    demand("P2 a last rebuild", s.rebuild())
    found = {o["Key"]: o["ETag"].strip('"') for o in listed(s.gateways[0].s3, "own")}
    for k in keys:
        compare(k, found.get(k, 404))
    demand("P163 no answer was stale or wrong", not wrong, wrong)
    demand("writes were acknowledged while parts were missing", counts[200] > 20, dict(counts))
    demand("P92 fsck", (said := s.tool("fsck"))[0] == 0, said)


if __name__ == "__main__":
    main()
