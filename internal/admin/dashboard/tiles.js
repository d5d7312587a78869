// The headline figures, each with a chart of its recent past.
import { newChart, spanMs } from "./chart.js";
import { byId, bytes, call, count, element } from "./dom.js";

// A list of [time, the tiles' values by id].
let past = null;

const tiles = [
  { id: "read", title: "Read", value: s => s.traffic.read_bytes_per_second, format: v => `${bytes(v)}/s`,
    note: s => `${s.traffic.requests_per_second.toFixed(0)} requests/s in all` },
  { id: "p99", title: "Wait for a read's last byte, p99", value: s => s.traffic.reads ? s.traffic.read_p99_ms : null,
    format: v => `${count(v)} ms`, note: s => `${count(s.traffic.reads)} reads` },
  { id: "share", title: "Served from memory", value: s => s.traffic.memory_share, format: v => `${(100 * v).toFixed(1)} %`,
    tick: v => `${100 * v} %`, note: s => `${bytes(s.fleet.object_bytes)} hot`, top: () => 1 },
  { id: "cost", title: "Function bill, at list prices", value: s => s.dollars_per_hour, format: v => `$${v.toFixed(2)}/h`,
    top: () => 0.02 },
  { id: "write", title: "Write", value: s => s.traffic.write_bytes_per_second, format: v => `${bytes(v)}/s` },
  { id: "backlog", title: "Writes on their way to the bucket", value: s => s.traffic.write_backlog_bytes, format: bytes,
    note: s => `limit ${bytes(s.traffic.write_backlog_limit_bytes)}`, top: s => s.traffic.write_backlog_limit_bytes },
  { id: "recovery", title: "Stripes below full redundancy", value: s => s.fleet.degraded_stripes, format: count,
    note: s => `${count(s.fleet.recovery_backlog)} rebuilds queued`, tone: "wary" },
  { id: "failures", title: "Failed requests", value: s => s.traffic.failures_per_second,
    format: v => `${v ? v.toFixed(1) : 0}/s`, tone: "bad" },
].map(build);

function build(tile) {
  const parts = { figure: element("span", {}), remark: element("span", { className: "note" }), chart: newChart(tile.tick ?? tile.format) };
  byId("tiles").append(element("div", { className: "panel", id: tile.id }, element("h3", {}, tile.title), parts.figure, parts.remark, parts.chart.node));
  return { ...tile, ...parts };
}

const valuesOf = status => Object.fromEntries(tiles.map(tile => [tile.id, tile.value(status)]));

// recallPast asks the gateways for the time before this page was opened, once.
export async function recallPast() {
  if (past) return;
  const points = await (await call("/api/v1/past")).json();
  past = points.map(point => [Date.parse(point.time), valuesOf(point)]);
}

export function showTiles(status, now) {
  const values = valuesOf(status);
  past = [...past.filter(([time]) => time > now - spanMs && time < now), [now, values]];
  for (const tile of tiles) {
    const value = values[tile.id];
    tile.figure.textContent = value === null ? "–" : tile.format(value);
    tile.figure.className = `value ${value && tile.tone || ""}`;
    tile.remark.textContent = tile.note?.(status) ?? "";
    tile.chart.draw(past.map(([time, then]) => [time, then[tile.id] ?? null]), now, tile.top?.(status) ?? 2);
  }
}
