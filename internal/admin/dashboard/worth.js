// What the store has gained over plain S3, and what that cost: the figures of `mayfly report`.
import { byId, bytes, call, count, element } from "./dom.js";

const periodMs = 10 * 1000;
const sources = { agents: "agents", gateways: "gateways", instances: "instances", bucket: "the bucket" };
const items = {
  waiting_tasks: "Their machines meanwhile", store_machines: "Gateways and catalog", functions: "Functions",
  bucket_requests: "Requests to the bucket", storage: "Storage during the run", traffic_between_zones: "Traffic between zones", total: "Whole bill",
};

const seconds = s => `${s < 100 ? s.toFixed(1) : count(Math.round(s))} s`;
const dollars = d => `$${d.toFixed(d >= 1e-7 ? Math.min(7, Math.max(2, 1 - Math.floor(Math.log10(d)))) : 2)}`;
const clock = time => new Date(time).toLocaleTimeString("en-GB");
const row = (...cells) => element("tr", {}, ...cells.map(text => element("td", {}, text)));

function show(r) {
  Object.assign(byId("worth-verdict"), { className: r.paid ? "good" : r.from ? "wary" : "", textContent: r.verdict });
  byId("worth-span").textContent = r.from ? `${clock(r.from)} to ${clock(r.to)} · ${count(r.requests)} requests · ${bytes(r.bytes_written)} written` : "";
  byId("worth-figures").hidden = !r.from;
  byId("worth-sources").replaceChildren(row("Read", bytes(r.bytes_read), ""), ...Object.entries(sources).map(([id, name]) =>
    row(`from ${name}`, bytes(r.bytes_by_source[id]), `${Math.round(100 * r.bytes_by_source[id] / Math.max(1, r.bytes_read))} %`)));
  byId("worth-bills").replaceChildren(row("Tasks waited", seconds(r.seconds_waited), seconds(r.estimated_seconds_on_s3)),
    ...Object.entries(items).map(([id, name]) => row(name, dollars(r.dollars[id]), dollars(r.estimated_dollars_on_s3[id]))));
  const bucket = r.estimate_rests_on, how = measured => measured ? "measured" : "assumed";
  byId("worth-notes").textContent = [
    `The estimate is for a bucket that answers in ${Math.round(bucket.latency_ms)} ms (${how(bucket.latency_measured)}) and sends ` +
    `${bytes(bucket.bytes_per_second)}/s a connection (${how(bucket.speed_measured)}).`,
    `The bills are at list prices, and ${dollars(r.prices_per_hour.task)} for an hour of a task's machine.`, ...r.gaps,
  ].join(" ");
}

let query = "", timer;

async function refresh() {
  const asked = query;
  clearTimeout(timer);
  try {
    const response = await call(`/api/v1/report?${asked}`, { signal: AbortSignal.timeout(periodMs) });
    if (!response.ok) throw new Error(await response.text());
    const report = await response.json();
    if (asked === query) show(report);
  } catch (error) {
    Object.assign(byId("worth-verdict"), { className: "bad", textContent: `No report: ${error.message}` });
  }
  clearTimeout(timer);
  timer = setTimeout(refresh, periodMs);
}

export function followWorth() {
  byId("worth-form").onsubmit = event => {
    event.preventDefault();
    const target = /** @type {HTMLInputElement} */ (byId("worth-target")).value;
    const [bucket, ...prefix] = target.replace(/^s3:\/\//, "").split("/");
    query = new URLSearchParams({ bucket, prefix: prefix.join("/") }).toString();
    byId("worth-title").textContent = bucket ? "This run" : "The last hour";
    refresh();
  };
  refresh();
}
