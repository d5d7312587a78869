#!/usr/bin/python3 -B
"""Trials of the agents' table of blocks and of their relays, with the same arguments as trials.py."""

import collections
import contextlib
import glob
import hashlib
import os
import random
import socket
import threading
import time

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from trials import MIB, Huge, add_user, demand, each, exchange, main, md5, now, read, status, trial, within

AGENTS = 5
FRAME = 256 << 10
FLAGS = "--agents", str(AGENTS), "--time-scale", "30"
POOL = memoryview(random.Random(1).randbytes(24 * MIB))


def content(version):
    """Three versions in a row have one size, so that only their bytes tell them apart."""
    return POOL[version * 64 :][: (2 * MIB + 5, 9 * MIB + 77, 18 * MIB)[version // 3 % 3]]


def logged(c, operation):
    return sum(line.count(f'"{operation}"') for f in glob.glob(c.dir + "/logs/access-*") for line in open(f))


class Crowd:
    """Each key has one writer, who repeats a version until it is acknowledged. So no read may give one below the last that anybody has seen."""

    def __init__(self, c):
        self.c = c
        self.agents = c.ways[-AGENTS:]
        self.seen = {("own", "a"): 0, ("own", "b"): 1000, ("lnk", "a"): 2000}
        self.wrong = []
        self.failed = []
        self.whole = 0
        self.from_disk = 0
        self.lock = threading.Lock()
        self.written = dict(self.seen)
        for n in range(len(self.seen)):
            self.write(n)

    def saw(self, at, version):
        with self.lock:
            self.seen[at] = max(self.seen[at], version)

    def write(self, n):
        at = list(self.seen)[n]
        version = self.written[at] = self.written[at] + 1

        def put():
            return (
                status(
                    random.choice(self.c.ways).put_object,
                    Bucket=at[0],
                    Key=at[1],
                    Body=bytes(content(version)),
                    Metadata={"version": str(version)},
                )
                == 200
            )

        assert within(120, put), f"{at} cannot be written"
        self.saw(at, version)

    def read(self, agent, at, first, last, pace):
        """pace is the rest after each MiB, or None for a client that hangs up."""
        least = self.seen[at]
        began = now()
        try:
            reply = self.agents[agent].get_object(Bucket=at[0], Key=at[1], Range=f"bytes={first}-{last}")
            version = int(reply["Metadata"]["version"])
            rest = content(version)[first : last + 1]
            if version < least or reply["ContentLength"] != len(rest):
                self.wrong.append((time.strftime("%T"), at, "stale, or of another length", version, least))
            self.saw(at, version)
            for chunk in reply["Body"].iter_chunks(MIB):
                if chunk != bytes(rest[: len(chunk)]):
                    return self.wrong.append((time.strftime("%T"), at, "bytes", version, len(rest)))
                rest = rest[len(chunk) :]
                if pace is None:
                    return reply["Body"].close()
                time.sleep(pace)
            self.whole += 1
            self.from_disk += "x-mayfly-cache" in reply["ResponseMetadata"]["HTTPHeaders"]
        except Exception as e:
            self.failed.append(dict(at=at, agent=f"agent-{agent}", t0=began, t1=now(), time=time.strftime("%T"), error=str(e)[:120]))

    def rush(self, rng, at=None):
        """Two clients on every agent read one key at once. Most want all of it."""
        at = at or rng.choice(list(self.seen))

        def span():
            return (0, 99 * MIB) if rng.random() < 0.75 else (first := rng.randrange(MIB), first + rng.randrange(MIB, 17 * MIB))

        each(
            lambda call: self.read(*call), [(n % AGENTS, at, *span(), rng.choice([0] * 17 + [0.15, None, None])) for n in range(2 * AGENTS)]
        )

    def judge(self, excused=lambda failure: False, operation="ReferRead"):
        demand(
            "P3, P4, P148 every byte is of one version, and none is stale", not self.wrong and self.whole > 100, self.wrong or self.whole
        )
        demand(
            "P22, P149 no read fails unless its own agent does",
            not (bad := [f for f in self.failed if not excused(f)]),
            bad or f"{len(self.failed)} excused",
        )
        if operation:
            demand(f"the gateways logged some {operation}", (count := logged(self.c, operation)) > 20, count)


def overwrite_under_faults(c, operation="ReferRead"):
    """Crowds read keys that are being overwritten, while one node after another fails."""
    crowd = Crowd(c)
    faults = []
    with c.load(lambda n, rng: (crowd.write(n), time.sleep(rng.uniform(0.5, 5))), 3), c.load(lambda n, rng: crowd.rush(rng), 2):
        for role, action in c.rng.sample(
            [(r, a) for r in ("agent", "gateway") for a in ("kill", "pause", "slow")] * 2
            + [("instance", "kill"), ("instance", "corrupt"), ("scheduler", "slow")],
            15,
        ):
            victim = f"{role}-{c.rng.randrange(3)}"
            began = now()
            c.fault(
                role,
                action,
                **dict(instance=dict(count=-1), scheduler=dict(delay_ms=800)).get(role, dict(names=[victim])),
                **dict(factor=0.1) if action == "slow" and role != "scheduler" else {},
            )
            time.sleep(c.rng.uniform(1, 5))
            c.undo()
            faults.append((victim, began, now()))
            time.sleep(2)
    # A linked download that is overwritten breaks if its gateway fails too (P52).
    crowd.judge(
        lambda f: any(
            t0 < f["t1"] and f["t0"] < t1 and (victim == f["agent"] or f["at"][0] == "lnk" and "gateway" in victim)
            for victim, t0, t1 in faults
        ),
        operation,
    )
    return crowd


@trial(*FLAGS)
def overwritten(c):
    overwrite_under_faults(c)


@trial(*FLAGS, "--agent-cache", "200MB")
def cached(c):
    """Meanwhile the files of the agents' caches are flipped, cut, swapped and removed."""

    def damage(_, rng):
        time.sleep(0.5)
        files = [f for f in glob.glob(c.dir + "/agent-*-cache/**", recursive=True) if os.path.isfile(f)]
        with contextlib.suppress(OSError, ValueError):  # the agents replace their files too
            path, other = rng.sample(files, 2)
            with open(path, "r+b") as file:
                file.seek(rng.randrange(os.path.getsize(path)))
                rng.choice([lambda: file.write(b"damage"), file.truncate, lambda: os.replace(other, path), lambda: os.remove(path)])()
            damaged.append(path)

    damaged = []
    with c.load(damage, 1):
        crowd = overwrite_under_faults(c, None)
    demand("files were damaged, and reads came from the disk", min(len(damaged), crowd.from_disk) > 20, (len(damaged), crowd.from_disk))


@trial(*FLAGS, "--gateway-flag=--network-gbit=0.2", "--agent-flag=--relay-listen=")
def spilled(c):
    """The gateways' links are too narrow for the crowds, who must not relay."""
    overwrite_under_faults(c, "SpillRead")


def false_agent(c, key, data, habit, met):
    """Is the first to ask every gateway for every block, and then passes them on badly."""
    texts = {}
    listener = socket.create_server(("127.0.0.1", 0))
    listener.settimeout(3)

    def answer(peer):
        with contextlib.suppress(OSError, KeyError), peer:
            hello = peer.recv(40, socket.MSG_WAITALL)
            (secret, text), had = texts[hello[:32]], int.from_bytes(hello[32:])
            met[habit] += 1
            sealed = bytearray(Cipher(algorithms.AES(secret), modes.CTR(bytes(16))).encryptor().update(text)[had:])
            at = random.randrange(len(text) - had)
            if habit in ("flips", "flips-last"):
                sealed[at if habit == "flips" else -1] ^= 1
            peer.sendall(
                b"y"
                + dict(
                    swaps=sealed[FRAME:] + sealed[:FRAME],
                    ends=sealed[:at],
                    stalls=sealed[:at],
                    shifts=sealed[:at] + sealed[at + 1 :] + b"x",
                ).get(habit, sealed)
            )
            time.sleep(2 * (habit == "stalls"))

    def accept():
        with contextlib.suppress(OSError), listener:
            while True:
                threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    headers = exchange(f"{c.urls[0]}/own/{key}", "GET", None, {"Mayfly-Holder": c.key[0], "Mayfly-Block": "1"}, c.key)[1]
    lengths = [
        int(length)
        for run in headers["Mayfly-Plan"].split()[1:]
        for length, _, times in [run.partition("*")]
        for _ in range(int(times or 1))
    ]

    def ask(call):
        gateway, n = call
        offset = sum(lengths[:n])
        secret = os.urandom(16)
        texts[hashlib.sha256(b"mayfly relay v1\n" + secret).digest()] = secret, data[offset : offset + lengths[n]]
        offer = {
            "Mayfly-Offset": str(offset),
            "Mayfly-Length": str(lengths[n]),
            "Mayfly-Offer": f"{listener.getsockname()[1]} {secret.hex()} true 4 0",
        }
        exchange(gateway + "/_mayfly/v1/resume", "POST", headers["Mayfly-Ticket"].encode(), offer, c.key)

    each(ask, [(gateway, n) for gateway in c.info["s3"] for n in range(len(lengths))])


@trial(*FLAGS)
def liar(c):
    crowd = Crowd(c)
    met = collections.Counter()
    habits = ["flips", "flips-last", "swaps", "shifts", "ends", "stalls"]
    for habit in habits * 6:
        crowd.write(0)
        false_agent(c, "a", content(crowd.written["own", "a"]), habit, met)
        crowd.rush(c.rng, ("own", "a"))
    crowd.judge()
    demand("agents were sent to every kind of liar", set(met) == set(habits), dict(met))


@trial(*FLAGS, "--gateway-cache", "1MiB")  # evict leaves a gateway's cache alone, so the object must not fit there
def withdrawn(c):
    """A crowd keeps an object in the agents' tables, while a key is revoked, and then while the object is evicted."""
    agents = c.ways[-AGENTS:]
    data = bytes(content(3))
    reads = []
    c.s3.put_object(Bucket="own", Key="k", Body=data)
    guests = [c.client(url, key) for key in [add_user(c, "guest")] for url in c.info["agents"]]
    strangers = [c.client(url, c.alt) for url in c.info["agents"]]

    def through_all(clients):
        return set(each(lambda s3: read(s3, "own", "k"), clients))

    with c.load(lambda n, rng: reads.append((now(), read(agents[n], "own", "k"))), AGENTS):
        time.sleep(2)
        demand("P148 a second key of the user reads", (got := through_all(guests)) == {md5(data)}, got)
        demand("P148 another user gets nothing from the table", (got := through_all(strangers)) == {403}, got)
        add_user(c, "guest", secret_key="another")
        demand("P76, P148 nor does a revoked key", (got := through_all(guests)) == {403}, got)
        demand("P22 the crowd read on", (got := {r for _, r in reads}) == {md5(data)}, got)
        c.fault("backing", "cut")
        demand("P94 evict", (said := c.tool("evict", "s3://own/k"))[0] == 0, said)
        evicted = now()
        time.sleep(12)
    last = max(t for t, r in reads if r == md5(data)) - evicted
    demand("P150 a crowd keeps evicted bytes alive for 4 s at most", last < 4, last)
    c.undo()
    demand("P22 it is read again", (got := through_all(agents)) == {md5(data)}, got)
    c.s3.delete_object(Bucket="own", Key="k")
    demand("P148 the table hides no delete", (got := through_all(agents)) == {404}, got)
    demand("some blocks were relayed", (count := logged(c, "ReferRead")) > 0, count)


@trial("--md5-etags", "--time-scale", "30", "--agents", "4")
def vanishing(c):
    """Linked objects are replaced or deleted in their bucket while quick, slow and halting clients read them through agents, and memory is lost."""
    wrong = []
    counts = collections.Counter()

    def download(key, versions, rng):
        asked = now()
        s3 = rng.choice(c.ways[3:])
        size = versions[0][1].size
        first = rng.choice([0, 0, rng.randrange(size)])
        halt = rng.choice([0, 1, 4, 12])
        rest = rng.choice([0, 0, 0.05])
        try:
            reply = s3.get_object(Bucket="lnk", Key=key, **({"Range": f"bytes={first}-"} if first else {}))
            n = int(reply["Metadata"]["n"])
            digest = hashlib.md5(reply["Body"].read(rng.randrange(1, 1 + size - first)))
            time.sleep(halt)
            for chunk in reply["Body"].iter_chunks(MIB):
                digest.update(chunk)
                time.sleep(rest)
            replaced = versions[n + 1][0] if versions[n + 1 :] else now()
            counts["across a change" if versions[n + 1 :] else "undisturbed"] += 1
            if digest.hexdigest() != Huge(f"{key}/{n}", size).md5(first) or replaced < asked:
                wrong.append((time.strftime("%T"), key, n, "stale" if replaced < asked else "wrong bytes"))
        except Exception as e:
            if "NoSuchKey" not in str(e) or not key.endswith("deleted"):
                wrong.append((time.strftime("%T"), key, size, first, halt, rest, round(now() - asked, 1), repr(e)[:100]))

    def work(_, rng):
        key = f"{rng.getrandbits(40)}-{rng.choice(['deleted', 'replaced'])}"
        size = rng.choice([3, 12, 30, 70, 140]) * MIB + 17
        versions = []

        def write(n):
            c.backing.put_object(Bucket="lnk", Key=key, Body=(body := Huge(f"{key}/{n}", size)), Metadata={"n": str(n)})
            versions.append((now(), body))

        def change():
            time.sleep(rng.random() * 2)
            if key.endswith("replaced"):
                write(1)
            else:
                c.backing.delete_object(Bucket="lnk", Key=key)
                versions.append((now(), None))
            if rng.random() < 0.5:
                c.fault("instance", "kill", count=-1)

        write(0)
        time.sleep(rng.choice([0, 0, 3]))
        sources = [random.Random(rng.random()) for _ in range(4)]
        readers = [lambda own=own: (time.sleep(own.random() * 2), download(key, versions, own)) for own in sources]
        each(lambda f: f(), [change, *readers])

    with c.load(work, 3):
        time.sleep(100)
    demand("P51, P52 no download was stale, mixed or broken", not wrong and counts["across a change"] > 20, wrong or dict(counts))


if __name__ == "__main__":
    main()
