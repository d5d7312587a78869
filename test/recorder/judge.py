#!/usr/bin/python3 -B
"""Checks a record of record.py against journal/runs/promise-list.md.

judge.py OUT [--plant stale|revived|byte|lost|late|twice|part|batch|label|tags|rename] [--as-plain]"""

import argparse
import bisect
import collections
import contextlib
import datetime
import glob
import json
import multiprocessing
import re
import statistics
import sys
import zlib

from record import KEYS, MARKS, POOL

# A test of a key's ETag is whether it is in a set, or is not. None stands for no object.
ANY = (False, frozenset())
UNKNOWN = "?"


def among(*v):
    return (True, frozenset(v))


def none_of(*v):
    return (False, frozenset(v))


def holds(test, v):
    return v == UNKNOWN or (v in test[1]) == test[0]


Op = collections.namedtuple("Op", "t0 t1 test values sure record")  # values: what it may write; () for a read


def linearize(ops, strict, every_value=False):
    """Returns the calls that no order explains. A failed write may land at any later time, or if strict until a later write has.
    A failed copy may have written one of many values. Where a call needs just any, only one is tried, unless every_value is set."""
    events = sorted([(o.t0, 0, i) for i, o in enumerate(ops)] + [(o.t1, 1, i) for i, o in enumerate(ops) if o.sure])
    states = {(None, frozenset()): frozenset()}
    running = set()
    failed = []
    barrier = 0
    bad = []
    for _, ends, i in events:
        if not ends:
            if ops[i].sure:
                running.add(i)
            else:
                failed.append(i)
            continue
        if i not in running:
            continue
        found = {}
        seen = {}
        stack = [(v, done, used, 0) for (v, done), used in states.items()]
        while stack:
            v, done, used, depth = stack.pop()
            reads = [j for j in running if j not in done and not ops[j].values and holds(ops[j].test, v)]
            if reads:
                done = done.union(reads)
                depth = 0
            if (v, done, depth) in seen:
                if seen[v, done, depth] <= used:
                    continue
                used &= seen[v, done, depth]
            seen[v, done, depth] = used
            if i in done:
                key = v, done - {i}
                found[key] = found.get(key, used) & used
                continue
            rest = [j for j in running if j not in done]
            stack += [
                (ops[j].values[0], done | {j}, used, 0)
                for j in rest
                if ops[j].values and holds(ops[j].test, v) and (not depth or ops[j].test != ANY)
            ]
            blocked = [ops[j].test for j in rest if not holds(ops[j].test, v)]
            if blocked and depth < 3:  # a failed write is tried only where some call needs it
                floor = max([barrier] + [ops[j].t0 for j in done if ops[j].values]) if strict else 0
                live = [j for j in failed if j not in used and ops[j].t1 >= floor]
                tried = set()
                blocked += [
                    ops[j].test
                    for j in live
                    if ops[j].test[0] and not holds(ops[j].test, v) and any(holds(t, w) for w in ops[j].values for t in blocked)
                ]
                named = {w for j in rest for w in ops[j].test[1]} | {w for t in blocked for w in t[1]} | {None}
                for j in live if strict else reversed(live):
                    for w in ops[j].values if holds(ops[j].test, v) else ():
                        kind = w if w in named else (j, w) if every_value else j if strict or len(tried) < 6 else "other"
                        if w != v and kind not in tried and any(holds(t, w) for t in blocked):
                            tried.add(kind)
                            stack.append((w, done, used | {j}, depth + 1))
        running.discard(i)
        if not found:
            bad.append(i)
            failed += [j for j in running if ops[j].values]
            running = set()
            found = {(UNKNOWN, frozenset()): frozenset()}
        elif ops[i].values and strict:
            barrier = max(barrier, ops[i].t0)
            failed = [j for j in failed if ops[j].t1 >= barrier]
        states = found
    return bad


def judge_value(r, add, report):
    """Takes in a call of --wide that sets or reads a value: tags, a bucket's existence, or a part."""
    for _, t0, t1, status, code, _ in r["attempts"] if "sets" in r else ():
        if status in (200, 204) or status >= 500 or status == 0 and code != "EndpointConnectionError":
            add(t0, t1, among("there") if r["kind"] == "remove" else ANY, [r["sets"]], status in (200, 204))
        elif status == 404:
            add(t0, t1, among(None))
    answered = [a for a in r["attempts"] if a[3] in (200, 404) and re.match("List|Head|Get.*Tagging", a[0])]
    if "reads" in r and answered:
        add(*answered[-1][1:3], among(r["reads"]))
    if r["client"] == 63 and (not answered or r["kind"] == "close_upload" and r.get("md5", "") != r["reads"]):
        report("P2, P12 a value or a part cannot be read after the rebuild", r)


def date_proves_nothing(r, status):
    """The answer to a condition whose date could mean two versions."""
    return status == 501 and "match_date" in r


def has_cause(r, name, status, code):
    """Whether such a request can get that 4xx at all. Whether it was true at the time is for linearize."""
    conditional = any(k in r for k in ("match", "absent", "match_date", "source_match")) or tuple(r.get("source", ())) == (
        r["bucket"],
        r["key"],
    )
    if status == 404:
        return (
            r["key"] == "fleeting"
            or code == "NoSuchTagSet"
            or name == "HeadObject"
            or code == "NoSuchUpload"
            and re.match("Abort|Complete", name)
            or code == "NoSuchKey"
            and (name == "GetObject" or "source" in r or "match" in r)
        )
    if status == 400:
        return r["kind"] == "spoilt" and code == "BadDigest"
    return conditional and (status == 412 or code == "ConditionalRequestConflict") or code == "OperationAborted" and r["key"] == "fleeting"


def logged_at(out, notes, message):
    """When a member's log said so, on the record's clock, and which member's."""
    return [
        (datetime.datetime.fromisoformat(line.split()[0][5:]).timestamp() - notes["began"] + notes["zero"], f.split("/")[-1][:-4])
        for f in glob.glob(out + "/up/logs/catalog-*.log")
        for line in open(f, errors="replace")
        if f'msg="{message}' in line
    ]


def judge_slowness(f, records, broken):
    """A slow node stops for 450 ms at a time, so most who wait for it take over 200 ms. Small reads otherwise take a few."""
    if not any(re.search("[Ii]nvocations" if f["role"] == "scheduler" else f["victims"][0], line) for line in f["status"]):
        broken["P153 status does not name what is slow"].append(str(f))
    small = [
        r
        for r in records
        if r["way"].startswith("agent") and r["bucket"] == "own" and r["kind"] in ("get", "head") and r.get("length", 0) < 250_000
    ]
    waits = [r["attempts"][-1][2] - r["t0"] + r.get("gap", 0) for r in small if f["hit"] + 10 < r["t0"] < f["undoing"]]
    waited = sum(w > 0.2 for w in waits)
    print(f"{f['episode']}: from 10 s on, {waited} of {len(waits)} small reads through agents took over 200 ms")
    if waited > len(waits) / 20:
        broken["P153 agents still wait for what is slow"].append(f"{waited} of {len(waits)} {f}")


def both(item):
    strict = linearize(item[1], True) and linearize(item[1], True, every_value=True)
    return item[0], strict, strict and linearize(item[1], False)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("out")
    parser.add_argument("--plant")
    parser.add_argument("--as-plain", action="store_true")
    args = parser.parse_args()
    out = args.out
    plant = args.plant
    notes = json.load(open(out + "/notes.json"))
    records = sorted((json.loads(line) for f in glob.glob(out + "/*.jsonl") for line in open(f)), key=lambda r: r["t0"])
    content = {e: tuple(r["content"]) for r in records for e in r.get("etags", ())}
    alike = {e: r["etags"] for r in records for e in r.get("etags", ())}
    broken = collections.defaultdict(list)
    ops = collections.defaultdict(list)
    zero = notes["zero"]
    if plant:
        sow(plant, records)

    def report(promise, r, why=""):
        near = [
            f"{f['role']} {f['action']} {f['victims'][:3]} {f['t0'] - zero:.1f}-{f['undone'] - zero:.1f}-{f['served'] - zero:.1f}"
            for f in notes["faults"]
            if f["t0"] < r["t1"] and r["t0"] < f["served"] + 2
        ]
        tries = [(a[0], round(a[1] - zero, 3), round(a[2] - zero, 3), *a[3:]) for a in r["attempts"]]
        fields = {k: v for k, v in r.items() if k not in ("attempts", "t0", "t1", "etags", "crc", "ids")}
        if meanwhile := [s for s in notes["machine"] if s[0] < r["t1"] and r["t0"] < s[1]]:
            why += f" (cores {statistics.mean(s[2] for s in meanwhile):.0%} idle, {statistics.mean(s[3] for s in meanwhile):.0%} withheld, a sleeper {max(s[4] for s in meanwhile):.2f} s late)"
        broken[f"{promise} [{r['bucket']}]"].append(f"{r['t0'] - zero:.3f}-{r['t1'] - zero:.3f} {why} {fields} {tries} {near}")

    for r in records:  # a client names only ETags that the store has told it
        for e in (r[k] for k in ("source_match", "match_date", "unless_date") if k in r and r[k] not in content):
            report("P60 ETag", r, f"nobody wrote {e}")
            alike[e] = [e, e]

    labelled = {((r["bucket"], r["key"]), r["etags"][0]) for r in records if r["kind"] == "put" and r["key"].startswith("kept/")}
    held = collections.defaultdict(list)  # what each key was seen or asked to hold, and when
    for r in (r for r in records if r["kind"] != "spoilt"):
        for e in r.get("etags", []) + alike.get(r.get("etag"), []):
            held[r["bucket"], r["key"]].append((r["t0"], r["t1"], e))
        for page in r.get("pages", ()):
            for k, e, _ in page[2]:
                held[r["bucket"], k] += [(r["t0"], r["t1"], x) for x in alike.get(e, [])]
        if r["kind"] == "rename":
            held[r["bucket"], r["key"]] += [(r["t0"], r["t1"], x) for x in alike[r["source_match"]]]
        if "source" in r:
            held[tuple(r["source"])] += [(r["t0"], r["t1"], x) for x in alike.get(r.get("etag"), [])]
    early = "--early-parts" in notes["argv"]

    def lost_early_parts(r, code):
        """P213: they die with their agent."""
        killed = (f for f in notes["faults"] if f["action"] == "kill" and r["way"].startswith("agent") and r["way"] in f["victims"])
        return early and code == "InvalidPart" and any(f["t0"] < r["t1"] and r["t0"] < f["served"] for f in killed)

    races = []
    for r in records:
        key = (r["bucket"], r["key"])
        kind = r["kind"]
        etag = r.get("etag")

        def add(t0, t1, test, values=(), sure=True, key=key):
            return ops[key].append(Op(t0, t1, test, tuple(values), sure, r))

        def named(*names):
            return [a for a in r["attempts"] if a[0] in names and a[4] != "EndpointConnectionError"]

        def unsure(a):
            return a[3] == 0 or a[3] >= 500 and not date_proves_nothing(r, a[3])

        test = among(r["match"]) if "match" in r else among(None) if "absent" in r else ANY
        refused = (not test[0], test[1])
        if "sets" in r or "reads" in r:
            judge_value(r, add, report)
            continue
        if r["kind"] == "spoilt":  # it is given no effect, so whoever reads its bytes is reported
            if "error" not in r:
                report("P8 a wrong checksum was accepted", r)
            continue
        if "wrong" in r:
            report("P12 parts are listed", r)
        if "other_parts" in r:
            report("P13 a Complete with other parts got 200", r)
        if etag and (etag not in content or etag not in r.get("etags", [etag])):
            report("P60 ETag", r)
            continue
        if r.get("label") and r["label"] != str(content[etag][0]):
            report("P102 another version's metadata", r)
        if etag and "label" in r and not r["label"] and (key, etag) in labelled:
            report("P102 metadata is missing", r)
        if r["client"] == 63 and ("broken" in r or not etag and "NoSuchKey" not in r.get("error", "")):
            report("P2 a key cannot be read after the rebuild", r)
        if "length" in r:
            start, size = content[etag]
            first, last, total = map(int, re.findall(r"\d+", r["span"])) if r["span"] else (0, size - 1, size)
            if "range" in r:
                i, j = r["range"][6:].split("-")
                wanted = (max(0, size - int(j)), size - 1) if not i else (int(i), min(size - 1, int(j or size)))
            else:
                wanted = (0, last if "part" in r else size - 1)
            if (
                (first, last) != wanted
                or total != size
                or r["length"] != last - first + 1
                or r["got"] != r["length"]
                and "broken" not in r
                or zlib.crc32(POOL[start + first : start + first + r["got"]]) != r["crc"]
            ):
                report("P4 bytes", r)
        if "size" in r and r["size"] != content[etag][1]:
            report("P4 bytes", r)
        after = ""
        for t0, t1, found, more in r.get("pages", ()):
            names = [f[0] for f in found]
            if (
                names != sorted(set(names) & set(KEYS))
                or names
                and names[0] <= after
                or any(content.get(e, (0, -1))[1] != n for _, e, n in found)
            ):
                report("P14 listing", r)
            for k in KEYS:
                if k > after and (not more or names and k <= names[-1]):
                    add(t0, t1, among(next((e for name, e, _ in found if name == k), None)), key=(r["bucket"], k))
            after = names[-1] if names else after
        if kind in ("get", "head") and r["attempts"]:
            _, t0, t1, status, *_ = r["attempts"][-1]
            if etag:
                add(t0, t1, among(etag))
                if etag != r.get("match", etag) or etag == r.get("unless"):
                    report("P9 a read's condition", r)
                if etag != r.get("match_date", etag) or "match_date" in r and r["bucket"] == "lnk":
                    report("P4 If-Unmodified-Since passed on a date that could mean another version", r)
            elif status == 404:
                add(t0, t1, among(None))
            elif status == 304:
                add(t0, t1, among(r["unless"]) if "unless" in r else among(*alike[r["unless_date"]]))
            elif status == 412 or date_proves_nothing(r, status):
                add(t0, t1, none_of(None, r.get("match")))
        if kind == "cli_get" and (etag or "NoSuchKey" in r.get("said", "")):
            add(r["t0"], r["t1"], among(etag))
        if kind in ("cli_put", "cli_delete"):  # its attempts are not seen, so two more are allowed for
            value = None if kind == "cli_delete" else r["etags"][2 if len(r["etags"]) > 2 else 0]
            for sure in r.get("exit") == 0, False, False:
                add(r["t0"], r["t1"], ANY, [value], sure)
        for a in named("PutObject", "DeleteObject"):
            value = r["etags"][0] if a[0] == "PutObject" else None
            passes = among(r["match"], None) if a[0] == "DeleteObject" and "match" in r else test
            if "match_date" in r:  # a date may be refused if two versions share it, but must never take another one
                if a[3] == 204 or unsure(a):
                    add(a[1], a[2], ANY if args.as_plain else among(*alike[r["match_date"]], None), [None], not unsure(a))
            elif a[3] in (200, 204) or unsure(a):
                add(a[1], a[2], passes, [value], not unsure(a))
            elif a[3] in (404, 412):
                add(a[1], a[2], among(None) if a[3] == 404 else refused)
        for a in named("DeleteObjects"):
            for k in r["keys"]:
                add(a[1], a[2], ANY, [None], a[3] == 200 and k in r.get("deleted", ()), key=(r["bucket"], k))
        source = tuple(r.get("source", ()))
        for a in named("CopyObject"):
            if a[3] == 200 and etag:
                if r.get("source_match", etag) not in alike[etag]:
                    report("P9 a copy's condition", r)
                add(a[1], a[2], among(*alike[etag]) if source == key else ANY, [etag])
                if not (source == key):
                    add(a[1], a[2], among(*alike[etag]), key=source)
            elif unsure(a):
                values = (
                    alike[r["source_match"]]
                    if "source_match" in r
                    else {e for t0, t1, e in held[source] if t0 < a[2] + 30 and (t1 > a[1] - 30 or source[1].startswith("kept/"))}
                )
                if source != key:
                    add(a[1], a[2], ANY, values, False)
                else:
                    for e in values:
                        if alike[e][0] != e:
                            add(a[1], a[2], among(e), alike[e][:1], False)
            elif a[3] == 404:
                add(a[1], a[2], among(None), key=source)
            elif a[3] == 412 and "source_match" in r and source != key:
                add(a[1], a[2], none_of(None, r["source_match"]), key=source)
        if tries := named("RenameObject"):  # its token lets it take effect once at most
            t0, (_, t_last, t1, status, *_), moved = tries[0][1], tries[-1], r["source_match"]
            if status == 200 or any(map(unsure, tries)):
                add(t0, t1, among(moved), [None], status == 200, key=source)
                add(t0, t1, test, [moved], status == 200)
            elif status == 404 and "match" not in r:
                add(t_last, t1, among(None), key=source)
            elif status == 412 and test == ANY:
                add(t_last, t1, none_of(moved), key=source)
        for a in named("UploadPartCopy"):
            if a[3] in (200, 404, 412):
                add(a[1], a[2], {200: among(r["source_match"]), 404: among(None), 412: none_of(r["source_match"])}[a[3]], key=source)
        if tries := named("CompleteMultipartUpload"):  # an upload is completed once at most
            value = r["etags"][2 if kind == "managed" else 1] if "etags" in r else alike[r["source_match"]][1]
            last = tries[-1]
            if etag and etag != value:
                report("P13 the ETag of an upload", r)
            if last[3] == 200 or any(map(unsure, tries)):
                add(
                    tries[0][1], last[2], among(r["source_match"]) if source == key and not args.as_plain else test, [value], last[3] == 200
                )
            elif source == key and last[3] in (404, 409, 412) or last[4] == "ConditionalRequestConflict" and test != ANY:
                races.append((r, key))  # it lost one, perhaps to a version with the same ETag
            elif last[3] == 412 or last[4] == "NoSuchKey":
                add(last[1], last[2], refused if last[3] == 412 else among(None))
            elif not lost_early_parts(r, last[4]):
                report("P13 Complete was refused", r)

    for r, key in races:
        if not any(
            o.record is not r and (o.values or o.record.get("source") == list(key)) and o.t0 < r["t1"] and (o.t1 > r["t0"] or not o.sure)
            for o in ops[key]
        ):
            report("P13 Complete lost a race against nobody", r)

    with multiprocessing.Pool(4) as pool:
        for key, strict, loose in pool.map(both, ops.items()):
            for i in strict:
                o = ops[key][i]
                what = (
                    "P11 a copy onto itself"
                    if o.values and tuple(o.record.get("source", ())) == key
                    else "P9 a delete by date"
                    if o.values and "match_date" in o.record
                    else "P3 a 304 by date"
                    if "unless_date" in o.record and o.record["attempts"][-1][3] == 304 and i in loose
                    else "P3 linearizability"
                    if i in loose
                    else "P6 a failed write undid a later one"
                )
                report(what, dict(o.record, bucket=key[0]), f"key {key}")

    offered = {e: r["t0"] for r in reversed(records) for e in r.get("etags", ())}
    for r in records:  # a date is whole seconds of the bucket's clock, which a gateway knows to within a few
        if "date" in r and r["bucket"] == "own" and r.get("etag") in offered:
            if not offered[r["etag"]] - 5 <= r["date"] - notes["began"] + zero <= r["t1"] + 5:
                report("P16 a date is not by the bucket's clock", r)

    slow = [f for f in notes["faults"] if f["action"] == "slow"]  # these excuse no failure, even of the victim's own clients
    for f in slow:
        judge_slowness(f, records, broken)
    faults = [f for f in notes["faults"] if f not in slow]
    voting = logged_at(out, notes, "caught up and voting")
    founded = [t for t, _ in logged_at(out, notes, "founding a new epoch") if t > faults[0]["t0"]]
    for i, f in enumerate(faults):
        behind = [
            v
            for g in faults[:i]
            if g["role"] == "catalog" and g["action"] != "skew" and f["t0"] < g["undone"] + 20
            for v in g["victims"]
            if not any(who == v and g["undoing"] < t < f["t0"] for t, who in voting)
        ]  # members that may not have caught up yet
        f["grave"] = (
            f["role"] in ("backing", "log") or f["role"] == "catalog" and f["action"] != "skew" and len({*f["victims"], *behind}) > 1
        )
        f["grave"] |= f["role"] == "gateway" and len(f["victims"]) > 1
        f["grave"] |= f["role"] == "gateway" and any(g is not f and g["role"] == "gateway" and g["undone"] == f["undone"] for g in faults)
        if f["served"] - f["undone"] > 20:
            broken["P32 recovery"].append(str(f))
        if f.get("draining", 0) > 35:
            broken["P110 a process outlasted its drain"].append(str(f))
    for t in founded if "--upgrade-from" not in notes["argv"] else ():
        if not any(f["role"] == "catalog" and f["grave"] and f["t0"] < t < f["served"] + 2 for f in faults):
            broken["P106 a rebuild without the loss of a majority"].append(f"{t - zero:.1f}")
    # What may hold up a change of a linked key for 60 s: a write of that key whose fate is unknown, or a rebuild.
    doubts = collections.defaultdict(list)
    rebuilds = [
        f
        for f in faults
        if f["role"] == "catalog"
        and f["grave"]
        and any(
            g["role"] == "catalog" and g["action"] in ("kill", "wipe", "rollback") and g["t0"] <= f["served"] and f["t0"] < g["undone"] + 20
            for g in faults
        )
    ]
    rebuilds = [f for f in rebuilds if any(f["t0"] < t < f["served"] + 2 for t in founded)]

    def subjects(r, name):
        return (
            [(r["key"], r["t0"])]
            if "UploadPart" in name
            else []
            if re.match("Create|Abort|Head|Get|List", name)
            else r.get("keys", [r["key"]])
        )

    def beside(t0, t1):
        return {f["role"] for f in faults if f["role"] != "instance" and f["action"] != "skew" and f["t0"] < t1 and t0 < f["served"]}

    for r in records:
        for name, t0, t1, status, code, _ in (
            r["attempts"] if r["bucket"] == "lnk" and r["way"] != "bucket" and r["kind"] != "spoilt" else ()
        ):
            if (status == 0 and code != "EndpointConnectionError" or status >= 500) and (
                "backing" in beside(t0, t1) if code == "SlowDown" else beside(t0, t1)
            ):  # the lock's own refusal prolongs nothing
                for k in subjects(r, name):
                    doubts[k].append((t0, t1))
    for r in records:
        if r["bucket"] == "lnk" and r["kind"] in ("cli_put", "cli_delete") and beside(r["t0"], r["t1"]):
            doubts[r["key"]].append((r["t0"], r["t1"]))

    def held_up(keys, t0, t1):
        return (
            any(f["t0"] < t1 and t0 < f["served"] + 60 for f in rebuilds)
            or keys
            and all(any(d0 < t1 and t0 < d1 + 60 and (d0, d1) != (t0, t1) for d0, d1 in doubts[k]) for k in keys)
        )

    excused = 0
    for r in records:
        steps = r["attempts"] + (
            [["body", r["attempts"][-1][2], r["t1"], 0 if "broken" in r else 200, r.get("broken"), r["attempts"][-1][5]]]
            if "gap" in r and r["attempts"]
            else []
        )
        for name, t0, t1, status, code, way in steps if r["way"] != "bucket" else ():
            near = [f for f in faults if f["t0"] < t1 and t0 < f["served"] + 0.5]
            way = "dns" if r["way"] == "dns" else way  # its pool may hold connections to any gateway
            mine = [
                f for f in near if f["action"] != "skew" and (way in f["victims"] or way == "dns" and f["role"] in ("gateway", "relay"))
            ]
            grave = any(f["grave"] for f in near)
            writes = not re.match("Get|Head|List|body", name)
            asked = r["source"][0] if name == "HeadObject" and "source" in r else r["bucket"]  # a copy in parts first looks at its source
            silence = r["gap"] if name == "body" else t1 - t0
            if date_proves_nothing(r, status):  # it is held to all that holds for any refused condition
                status = 412
            failed = status == 0 or status >= 500
            if silence > 30 and not any(f["action"] == "pause" or f["role"] == "relay" for f in mine):
                report("P33 a hang", r, name)
            if (
                400 <= status < 500
                and not (has_cause(r, name, status, code) or lost_early_parts(r, code))
                or status >= 500
                and status != 503
                and not (code is None and re.search("Copy|Complete", name) and t1 - t0 > 10)
            ):
                report(f"P58 {name} got {status} {code}", r)
            for f in near:
                if (
                    f["role"] == "backing"
                    and f["victims"]
                    and f["action"] in ("kill", "pause", "cut")
                    and not mine
                    and name != "body"
                    and (writes or asked == "lnk")
                ):
                    if (
                        f["hit"] < t0
                        and status in (200, 204, 206, 304)
                        and t1 < f["undoing"]
                        and (name != "DeleteObjects" or r.get("deleted"))
                        and not (name == "UploadPart" and "X-Mayfly-Not-Yet-Durable" in r.get("marks", ()))
                    ):
                        report("P28 a write without the bucket" if writes else "P55 a linked read without the bucket", r, name)
                    if min(t1, f["undoing"]) - max(t0, f["hit"]) > 10 and len(near) == 1:
                        report("P28, P55 no refusal in 10 s", r, name)
            if (
                failed
                and asked == "own"
                and re.match("Head|ListObjects|ListBuckets|Get.*Tagging", name)
                and near
                and all(f["role"] in ("backing", "instance") for f in near)
            ):
                report(f"P29 {name} failed, and needs no bucket", r)
            slow_bucket = grave and all(f["action"] == "throttle" or f["role"] == "instance" for f in near)
            if slow_bucket and failed and not writes and asked == "own":
                report(f"P30 {name} failed beside a slow bucket", r)
            if mine or grave:
                continue
            # One key in doubt gives its whole batch SlowDown.
            causes = [[key] for key in r["keys"]] if name == "DeleteObjects" else [subjects(r, name)]
            if r["bucket"] == "lnk" and writes and code == "SlowDown" and any(held_up(keys, t0, t1) for keys in causes):
                excused += 1
                continue
            if (
                r["bucket"] == "lnk"
                and status == 200
                and "SlowDown" in r.get("errors", ())
                and not held_up(set(r["keys"]) - set(r["deleted"]), t0, t1)
            ):
                report("P101 a batch was refused a key that was not in doubt", r)
            # An agent repeats a write that the victim had, unless it is linked. A gateway that has lost only the bucket answers for itself.
            at_risk = [
                f
                for f in near
                if f["role"] == "gateway"
                and (f["action"] not in ("drain", "skew") if r["bucket"] == "lnk" else f["action"] in ("cut_bucket", "refused"))
            ]
            moved = not any(t0 < f["hit"] + 10 for f in at_risk)  # the agents have had time to leave the victim
            if (
                name == "DeleteObjects"
                and status == 200
                and any(e != "SlowDown" or r["bucket"] == "own" for e in r.get("errors", ()))
                and (moved or not way.startswith("agent"))
            ):
                report("P19-25 a batch failed for a key", r)
            if (
                failed
                and name == "body"
                and r["bucket"] == "lnk"
                and any(o.values and o.t0 < t1 and o.t1 > r["t0"] for o in ops["lnk", r["key"]])
            ):
                report("P52 an overwrite broke off a download", r)
            elif failed and not (writes and status == 503 and way.startswith("agent") and not moved):
                report(f"P19-25 {name} failed with {status} {code}", r)
            elif (
                silence > 3
                and not failed
                and any(f["role"] in ("gateway", "catalog") for f in near)
                and not (writes and way.startswith("agent"))
            ):
                report("P21-25 a stall over 3 s", r, f"{name} {silence:.1f}")
            elif silence > 10 and writes and way.startswith("agent") and any(f["role"] in ("gateway", "catalog") for f in near):
                report("P23-24 an agent's write took over 10 s", r, f"{name} {silence:.1f}")
            elif silence > 3 and not failed and near and all(f["role"] == "agent" for f in near):
                report("P35 a stall over 3 s beside another's agent", r, f"{name} {silence:.1f}")
        if (
            r.get("exit")
            and "NoSuchKey" not in r["said"]
            and not any(f["role"] != "instance" and f["t0"] < r["t1"] and r["t0"] < f["served"] + 0.5 for f in faults)
        ):
            if r["bucket"] == "own" or "SlowDown" not in r["said"] or not held_up([r["key"]], r["t0"], r["t1"]):
                report("P58 the CLI failed beside no fault", r)
    lines = collections.defaultdict(list)
    for f in glob.glob(out + "/up/logs/access-*"):
        for line in open(f):
            with contextlib.suppress(ValueError):
                line = json.loads(line)
                lines[line.get("request_id")].append(line)
    stored_later = {line.get("answered_as") for same in lines.values() for line in same if line.get("status") == 200}

    def tried_again(r, id):
        """An early answer has the id of a try that can fail afterwards. A completed upload then needs a later try that names it."""
        return id in stored_later or not any(a[0] == "CompleteMultipartUpload" and a[3] == 200 for a in r["attempts"])

    logged = 0
    for r in records if not plant else ():
        for name, status, id, t0, t1 in r.get("ids", ()) if r["way"] != "bucket" and r["kind"] != "empty_refused" else ():
            killed = any(
                f["role"] == "gateway" and f["action"] in ("kill", "wipe") and t0 < f["served"] and f["t0"] < r["t1"] + 1.5 for f in faults
            )
            if id and not killed and (lines[id] or status != 503 or not r["way"].startswith("agent")):
                logged += 1
                if status == 500 and re.search("Copy|Complete", name) and t1 - t0 > 10:
                    status = 503  # boto3 shows any error in the body of a long copy or Complete as a 500
                if name == "UploadPart" and id in r.get("early", ()) and lines[id] and lines[id][0]["status"] == 503:
                    status = 503 if tried_again(r, id) else status
                if [(line["operation"].replace("V2", ""), line["status"]) for line in lines[id]] != [(name.replace("V2", ""), status)]:
                    report("P87 the access log", r, f"{name} {status} {lines[id]}")
    info = json.load(open(out + "/up/secrets.json"))
    secrets = re.findall(r'"[^"]*(?:secret|cluster|password)[^"]*": "([^"]{16,})"', json.dumps(info), re.I)
    for f in glob.glob(out + "/up/logs/*"):
        text = open(f, errors="replace").read()
        if any(secret in text for secret in secrets + ["X-Amz-Signature="]):
            broken["P85 a secret in a log"].append(f)
    if lingering := [r for r in records if r.get("lingers") and "length" in r]:
        print(f"{sum('broken' not in r for r in lingering)} of {len(lingering)} slow downloads of a deleted key ended whole")
    print(f"{excused} linked changes were held up, as P101 allows")
    print(f"{logged} requests were looked for in the access log, and {len(secrets)} secrets in all logs")
    drains = sum(f["action"] == "drain" for f in faults)
    panics = [f for f in glob.glob(out + "/up/logs/*.log") if re.search("^(panic|fatal error):", open(f, errors="replace").read(), re.M)]
    if notes["stats"]["nodes"]["crashes"] > drains or panics:
        broken["P34 a crash"].append(f"{notes['stats']['nodes']} {drains} {panics}")
    acknowledged = collections.Counter(r["bucket"] for r in records if r["kind"] == "put" and "etag" in r and r["way"] != "bucket")
    print(f"acknowledged PUTs: {dict(acknowledged)}; {sum(k.startswith('kept/') for _, k in ops)} keys were written once")
    if min(acknowledged[b] for b in notes["buckets"]) < 50:
        broken["the run proves too little"].append(str(acknowledged))
    marked = collections.Counter(mark for r in records for mark in r.get("marks", ()))
    print(f"calls that an agent marked: {dict(marked)}")
    for mark, flag in MARKS.items():
        if not marked[mark] and any(argument.startswith(flag) for argument in notes["argv"]):
            broken["the run proves too little"].append(f"no answer had {mark}")
    served = sorted(a[2] for r in records if r["client"] != 63 for a in r["attempts"] if 0 < a[3] < 500)
    onsets = {f["undone"]: f["t0"] for f in reversed(notes["faults"]) if f["t0"] < served[-1]}.values()
    rate = statistics.median(bisect.bisect(served, t) - bisect.bisect(served, t - 1) for t in onsets)
    print(
        f"{len(served) / (served[-1] - served[0]):.0f} requests were served a second, and {rate:.0f} in the median second before an episode"
    )
    if rate < notes.get("rate", 0) / 2:
        broken["the run proves too little"].append(f"the faults met only {rate} requests a second")
    if notes["fsck"][0]:
        broken["P92 fsck"].append(notes["fsck"][1])
    good = collections.Counter(r["kind"] for r in records if "error" not in r and not r.get("exit"))
    statuses = collections.Counter(a[3] for r in records for a in r["attempts"])
    print(
        f"{len(records)} calls, {sum(statuses.values())} requests {dict(statuses)}, {len(faults)} faults, slowest recovery {max(f['served'] - f['undone'] for f in faults):.1f} s\nsucceeded: {dict(good)}"
    )
    for what, cases in sorted(broken.items()):
        print(f"BROKEN {what}: {len(cases)}")
    if not plant:
        json.dump(broken, open(out + ("/broken-as-plain.json" if args.as_plain else "/broken.json"), "w"), indent=1, ensure_ascii=False)
    sys.exit(bool(broken))


def sow(plant, records):
    """Spoils the record as a broken store would."""
    own = [r for r in records if r["bucket"] == "own" and r["key"] == KEYS[0] and len(r["attempts"]) == 1]
    puts = [r for r in own if r["kind"] == "put" and "etag" in r and "match" not in r and "absent" not in r]
    heads = [r for r in own if r["kind"] == "head"]
    head = next(r for r in heads if ("etag" in r) == (plant != "revived") and r["t0"] > puts[10]["t1"])
    if plant in ("stale", "revived", "late"):
        head.update(etag=puts[0]["etag"], size=puts[0]["content"][1])
    if plant == "late":
        puts[0]["attempts"][0][3] = 503
        for r in records:  # nobody else saw it, so it may have landed only now
            if r is not head and r is not puts[0] and puts[0]["etag"] in json.dumps(r):
                r["attempts"], r["pages"] = [], []
    if plant == "lost":
        last = [r for r in records if r["client"] == 63 and "etag" in r][-1]
        last["attempts"][-1][3] = 404
        del last["etag"], last["length"], last["gap"], last["label"]
    if plant == "byte":
        next(r for r in own if "crc" in r)["crc"] ^= 1
    if plant == "part":
        next(a for r in records if r["bucket"] == "own" and r["way"] != "bucket" for a in r["attempts"] if a[0] == "UploadPart")[3:5] = (
            404,
            "NoSuchUpload",
        )
    if plant == "batch":
        for r in [r for r in records if r["bucket"] == "own" and r.get("deleted")][:10]:
            r["errors"] = ["InternalError"]
    if plant == "label":
        [
            r
            for r in records
            if r["client"] == 63
            and r.get("label")
            and any(p["kind"] == "put" and p["key"] == r["key"] for p in records if p.get("etag") == r["etag"])
        ][-1]["label"] = None
    if plant == "tags":  # needs --wide
        reads = [r for r in records if r["kind"] == "tags" and r["key"] == "bucket-tags" and r["reads"]]
        reads[-1]["reads"] = reads[0]["reads"]
    if plant == "rename":  # those that found another ETag have moved it
        for r in [r for r in records if r["kind"] == "rename" and r["attempts"][-1][3] == 412]:
            r["attempts"][-1][3] = 200
    if plant == "twice":
        for r in [r for r in own if r["kind"] == "put" and "absent" in r and r["attempts"][0][3] == 412][:10]:
            r["attempts"][0][3] = 200


if __name__ == "__main__":
    main()
