#!/usr/bin/python3 -B
"""Trials of what caps a user's ages, dollars and share of a gateway. They take the same arguments as trials.py."""

import collections
import json
import time

import botocore.exceptions as bx
from trials import MIB, add_user, demand, each, listed, main, md5, now, read, status, trial, within


@trial("--time-scale", "360", "--max-instances", "0")
def hours(c):
    """An hour lasts 10 s."""

    def expire(prefix, *flags):
        return c.tool("expire", "s3://own/" + prefix, "--endpoint", c.rng.choice(c.urls), *flags)

    def rules():
        return c.patient.get_bucket_lifecycle_configuration(Bucket="own")["Rules"]

    def rule(name, **more):
        return dict(ID=name, Status="Enabled", Expiration={"Days": 1}) | more

    tag = {"Key": "t", "Value": ""}
    c.s3.put_bucket_lifecycle_configuration(
        Bucket="own",
        LifecycleConfiguration={
            "Rules": [
                rule("mayfly-hours=1 off", Filter={}, Status="Disabled"),
                rule("mayfly-hours=1 tag", Filter={"Tag": tag}),
                rule("mayfly-hours=1 old style", Prefix="old/"),
                rule("mayfly-hours=1 both", Filter={"And": {"Prefix": "saved/", "Tags": [dict(tag, Key="u")]}}),
                rule("years", Filter={"Prefix": ""}, Expiration={"Days": 900}),
            ]
        },
    )
    before = rules()
    odd = ["a b+é&<%41/", "trailing ", "two//", "dots/../", "cr\r", "q?x#", "bell\a"]
    doomed = [p + "x" for p in ["work/", "old/", *odd[:-1]]]
    spared = [
        "work",
        "works/x",
        "Work/x",
        "saved/x",
        "a b é&<A/x",
        "trailingx",
        "two/x",
        "dots/x",
        "x",
        "cr\nx",
        "crx",
        "qx",
        "bell\ufffdx",
        "bellx",
        "undone/x",
        "later/x",
    ]
    each(lambda k: c.s3.put_object(Bucket="own", Key=k, Body=bytes(9000)), doomed + spared)
    code, said = expire("work/", "--after", "2h", "--json")
    demand(
        "P158 a preview counts the prefix, and changes nothing",
        code == 0 and json.loads(said)["later"] == dict(objects=1, bytes=9000) and rules() == before,
        said,
    )
    demand(
        "P158 bad times are refused",
        all(expire("", "--after=" + bad, "--set")[0] for bad in ("0h", "-1h", "90m", "721h", ""))
        and expire("", "--set")[0]
        and rules() == before,
    )
    for name, days in (
        ("mayfly-hours=1", 30),
        ("mayfly-hours=0", 1),
        ("mayfly-hours=-1", 1),
        ("mayfly-hours=1.5", 1),
        ("mayfly-hours=25", 1),
    ):
        code = status(
            c.s3.put_bucket_lifecycle_configuration,
            Bucket="own",
            LifecycleConfiguration={"Rules": [rule(name, Filter={}, Expiration={"Days": days})]},
        )
        demand(f"P158 {name} with {days} days is refused", code == 400, code)
    said = [expire(p, "--after", "2h", "--set") for p in ["work/", *odd[:-1]]]
    expire(odd[-1], "--after", "2h", "--set")  # XML cannot carry this one, so it may be refused, but must not become another
    said += [
        expire("undone/", "--after", "9h", "--set"),
        expire("undone/", "--remove"),
        expire("later/", "--after", "9h", "--set"),
        expire("later/", "--after", "700h", "--set"),
    ]
    demand(
        "P158 rules are set, and the others stay as they were",
        not any(code for code, _ in said) and rules()[: len(before)] == before,
        (said, rules()),
    )
    early = []
    looks = []

    def work(n, rng):
        """Rewrites its key at about the age at which the rule takes it."""
        began = now()
        key = f"work/{n}"
        if status(rng.choice(c.ways).put_object, Bucket="own", Key=key, Body=bytes(rng.choice([9, 9000]))) != 200:
            return time.sleep(0.5)
        time.sleep(15)
        for _ in range(rng.randrange(50)):
            time.sleep(0.25)
            looks.append(got := read(rng.choice(c.ways), "own", key))
            if got == 404:
                return now() - began < 20 and early.append((key, now() - began))

    with c.load(work, 30):
        c.fault("gateway", "skew", count=2, by_s=c.rng.choice([-120, 120]), for_s=25)
        time.sleep(25)
        c.storm(70)
    demand("P48 nothing expires early", not early and 404 in looks, (early, collections.Counter(looks)))

    def left():
        return {k for k in doomed + spared if status(c.patient.head_object, Bucket="own", Key=k) != 404}

    demand("P48 a rule takes what it selects, and no more", within(30, lambda: left() == set(spared)), left() ^ set(spared))
    before = left()
    c.destroy()
    demand("P104 a rebuild agrees", left() == before)


@trial("--gateway-cache", "0", "--churn", "0", "--min-instances", "20", "--max-instances", "20")
def budget(c):
    """The same load runs without a budget, and then with half of what it cost. The dollars are the platform's own count."""
    wanted = c.fill(12, sizes=[3 * MIB])
    wrong = []

    def work(n, rng):
        due = now() + 1
        key = rng.choice(list(wanted))
        s3 = rng.choice(c.ways[3:] if n % 2 else c.ways[:2])
        if n == 0:
            if not ((got := status(s3.put_object, Bucket="own", Key="new", Body=bytes(3 * MIB))) == 200):
                wrong.append(("new", got))
        elif (got := read(s3, "own", key)) != wanted[key]:
            wrong.append((key, got))
        time.sleep(max(0, due - now()) * rng.uniform(0.5, 1.5))

    def dollars_an_hour():
        time.sleep(10)
        began = now()
        before = c.lab("/stats")["instances"]
        _ = time.sleep(30)
        after = c.lab("/stats")["instances"]
        return (
            sum((after[k] - before[k]) * price for k, price in (("billed_gb_seconds", 0.0000166667), ("invocations", 0.2e-6)))
            * 3600
            / (now() - began)
        )

    with c.load(work, 8):
        cap = dollars_an_hour() / 2
    c.up.terminate()
    c.up.wait()
    c.argv.append(f"--gateway-flag=--function-budget={cap:.6f}")
    c.start()
    with c.load(work, 8):
        time.sleep(20)  # the new fleet is empty
        demand("P159 the bill is within a tenth of the budget", 0.9 <= (share := dollars_an_hour() / cap) <= 1.1, (share, cap))
        demand("P159 status says so", "budget" in (said := c.tool("status")[1]), said)
        c.fault("gateway", "kill", names=["gateway-2"])
        demand("P159 also without one gateway", 0.9 <= (share := dollars_an_hour() / cap) <= 1.1, share)
        c.undo()
        c.fault("instance", "kill", count=12, over_s=40)
        demand("P159 and while instances die", (share := dollars_an_hour() / cap) <= 1.1, share)
    demand("P159 no request failed", not wrong, wrong)


@trial("--gateway-flag=--network-gbit=0.1", "--gateways", "2", "--time-scale", "30")
def flood(c):
    """Two users, of weights 3 and 1, ask far more of one gateway than its link carries. A third asks for little. Nobody repeats a request."""
    keys = {name: add_user(c, name, name=name, weight=weight) for name, weight in (("heavy", 3), ("light", 1), ("quiet", 1))}
    ways = {name: [c.client(url, key) for url in c.info["s3"]] for name, key in keys.items()}
    pool = c.rng.randbytes(2 * MIB)
    may = collections.defaultdict(lambda: {404})
    wrong = []
    calls = []

    def call(name, key, size, writes, way, rng):
        began = now()
        s3 = ways[name][way]
        body = pool[(start := rng.randrange(MIB)) : start + size]
        try:
            if writes:
                s3.put_object(Bucket=name, Key=key, Body=body)
                may[name, key] = {md5(body)}
            elif (got := md5(s3.get_object(Bucket=name, Key=key)["Body"].read())) not in may[name, key]:
                wrong.append((name, key, got))
            code = "ok"
        except (bx.ClientError, bx.BotoCoreError) as e:
            code = e.response["Error"]["Code"] if isinstance(e, bx.ClientError) else type(e).__name__
            if writes and code != "SlowDown":
                may[name, key].add(md5(body))
        calls.append((name, code, began, now() - began))
        time.sleep(0.3 * (code != "ok" or name == "quiet"))

    for name in ways:
        ways[name][0].create_bucket(Bucket=name)
        each(lambda n: call(name, str(n), 100_000 if name == "quiet" else MIB, True, n % 2, c.rng), range(30), 4)
    for writes in False, True:
        what = "PUTs" if writes else "GETs"
        began = now()
        with (
            c.load(lambda n, rng: call(("heavy", "light")[n % 2], str(n // 2), MIB, writes, 0, rng), 60),
            c.load(lambda n, rng: call("quiet", str(n), 100_000, n % 2, 0, rng), 2),
        ):
            time.sleep(35)

        def of(name, since=0):
            return [(code, took) for who, code, t0, took in calls if who == name and t0 > began + since]

        seen = {name: collections.Counter(code for code, _ in of(name, 10)) for name in ways}
        demand(
            f"P160 beside {what}, the quiet user is never refused, and waits 3 s at most",
            {code for code, _ in of("quiet")} == {"ok"} and max(t for _, t in of("quiet")) <= 3,
            (seen["quiet"], max(t for _, t in of("quiet"))),
        )
        demand("P160 the others share by weight", 2 <= seen["heavy"]["ok"] / max(seen["light"]["ok"], 1) <= 4.5, seen)
        demand(
            "P161 what is too much gets SlowDown, and nothing else fails",
            {code for code, _ in of("heavy") + of("light")} == {"ok", "SlowDown"},
            seen,
        )
        demand(
            "P33 nothing hangs",
            max(t for *_, t in calls) < 30,
            {code: max(t for got, t in of("heavy", 10) + of("light", 10) if got == code) for code in seen["light"]},
        )
    with c.load(lambda n, rng: call(("heavy", "light")[n % 2], str(n // 2), MIB, rng.random() < 0.5, rng.randrange(2), rng), 60):
        c.storm(30)
    time.sleep(6)
    calls.clear()
    each(lambda at: call(at[0], at[1], 0, False, 0, c.rng), list(may), 2)
    demand("P161 shedding ends with the flood", {code for _, code, *_ in calls} == {"ok"})
    demand("P3, P7 every read was right, and no refused write took effect", not wrong, wrong)


@trial("--max-instances", "0", "--time-scale", "60")
def quota(c):
    """Writers race for the last room of a bucket and of its owner, beside faults. While they only add, any excess stays to be seen."""
    most_objects = 40
    most_bytes = 3_000_000
    buckets = ["own", "second"]
    c.s3.create_bucket(Bucket="second")
    assert (
        c.tool("quota", "--bucket", "own", "--objects", str(most_objects))[0]
        == c.tool("quota", "--user", "main", "--bytes", str(most_bytes))[0]
        == 0
    )
    may = collections.defaultdict(lambda: {404})
    codes = collections.Counter()

    def write(n, rng, adding):
        s3 = rng.choice(c.ways)

        def name():
            return (rng.choice(buckets), f"{n}/{rng.randrange(6)}")

        (b, k), source = (rng.choice(buckets), f"new/{rng.random()}") if adding else name(), name()
        kind = rng.choice(["put", "put", "copy", "parts"] + ["delete"] * (not adding))
        body = rng.randbytes(rng.choice([20, 20, 9000, 9000, 60_000, 60_000, 1_100_000]))
        at = dict(Bucket=b, Key=k)
        new = {md5(body)}
        if kind == "delete":
            code = status(s3.delete_object, **at)
            new = {404}
        elif kind == "copy":
            code = status(s3.copy_object, **at, CopySource="/".join(source))
            new = may[source] - {404}
        elif kind == "put":
            code = status(s3.put_object, **at, Body=body)
        else:
            try:
                at["UploadId"] = s3.create_multipart_upload(**at)["UploadId"]
                etags = [
                    s3.upload_part(**at, PartNumber=number, Body=part)["ETag"]
                    for number, part in ((1, bytes(9000)), (2, bytes(9000)), (1, body))
                ]
            except (bx.ClientError, bx.BotoCoreError):
                return adding or "UploadId" in at and status(s3.abort_multipart_upload, **at)
            if adding:
                return
            code = status(s3.complete_multipart_upload, **at, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etags[2]}]})
        codes[kind, code] += 1
        may[b, k] = new if code in (200, 204) else may[b, k] | (new if code == 0 or code >= 500 else set())
        time.sleep(0.1)

    def judge(when):
        time.sleep(6)  # for the intents of dead gateways
        used = {}
        for b in buckets:
            uploads = [u for page in c.patient.get_paginator("list_multipart_uploads").paginate(Bucket=b) for u in page.get("Uploads", [])]
            parts = sum(each(lambda u: c.patient.list_parts(Bucket=b, Key=u["Key"], UploadId=u["UploadId"]).get("Parts", []), uploads), [])
            objects = listed(c.patient, b)
            used[b] = dict(objects=len(objects), bytes=sum(o["Size"] for o in objects + parts))
            there = {o["Key"] for o in objects}
            wrong = [
                (k, got)
                for (bucket, k) in list(may)
                if bucket == b and (got := read(c.patient, b, k) if k in there else 404) not in may[b, k]
            ]
            demand(f"P2, P7 {when}, {b} has what was acknowledged and nothing that was refused", not wrong, wrong)
        used["main"] = {what: sum(used[b][what] for b in buckets) for what in ("objects", "bytes")}
        told = {a.get("bucket") or a["user"]: a["used"] for a in json.loads(c.tool("quota", "--json")[1])}
        demand("P164 the accounts are exact", told == used, (told, used))
        demand("P164 and within their quotas", used["own"]["objects"] <= most_objects and used["main"]["bytes"] <= most_bytes)

    c.undo()  # its probe needs room too
    for _ in range(3):
        with c.load(lambda n, rng: write(n, rng, False), 12):
            c.storm(15)
        with c.load(lambda n, rng: write(n, rng, True), 12):
            time.sleep(c.rng.random() * 0.4)
            c.fault(*c.rng.choice([("catalog", "wipe"), ("gateway", "kill")]), count=-1)
            c.undo()
            time.sleep(4)
        judge("after faults")
        for b, k in [at for at in may if at[1].startswith("new/") and may[at] != {404}]:
            may[b, k] = c.patient.delete_object(Bucket=b, Key=k) and {404}
    c.destroy()
    judge("after a rebuild")
    demand(
        "P164 writes were refused, and no delete",
        codes["put", 403] > 20 and codes["put", 200] > 50 and not codes["delete", 403],
        dict(codes),
    )


if __name__ == "__main__":
    main()
