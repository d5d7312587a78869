// Polls the cluster's status once a second and redraws the page.
import { byId, bytes, call, element } from "./dom.js";
import { showFleet } from "./fleet.js";
import { recallPast, showTiles } from "./tiles.js";
import { followWorth } from "./worth.js";

let instances = 0;

const tones = { critical: "bad", warning: "wary", notice: "wary" };

// The gateways decide what is a problem, and send the gravest first.
function verdict(problems) {
  if (!problems.length) return { tone: "good", text: "Healthy" };
  const grave = problems.filter(p => p.severity !== "notice").length;
  if (!grave) return { tone: "wary", text: "Recovering; no requests failing" };
  return { tone: tones[problems[0].severity], text: grave === 1 ? "1 problem" : `${grave} problems` };
}

function showProblems(problems) {
  const grave = problems.filter(p => p.severity !== "notice");
  const list = byId("problems"), signature = JSON.stringify(grave);
  if (list.dataset.shown === signature) return; // redrawing would undo a selection of its text
  list.dataset.shown = signature;
  list.hidden = !grave.length;
  list.replaceChildren(...grave.map(p => element("li", {},
    element("b", { className: tones[p.severity] }, p.what), element("span", { className: "note" }, p.gateways.join(", ")), element("p", {}, p.fix))));
}

function showCatalog({ members, silent_members, fullness }) {
  byId("catalog-summary").textContent = `${members - silent_members} of ${members} members answer · ${Math.round(100 * fullness)} % full`;
}

function showVerdict({ tone, text }) {
  Object.assign(byId("verdict"), { className: tone, textContent: text });
}

function showGateways(gateways) {
  byId("gateways").replaceChildren(...gateways.map(g => {
    const rest = [`${Math.round(100 * g.utilisation)} %`, g.shards, `${bytes(g.read_bytes_per_second)}/s`, `${bytes(g.write_bytes_per_second)}/s`, bytes(g.memory_bytes), g.version];
    const state = element("td", { className: g.state === "ready" ? "good" : "wary" }, g.state);
    return element("tr", {}, element("td", {}, g.name), state, ...rest.map(text => element("td", {}, text)));
  }));
}

async function poll() {
  try {
    const status = await (await call("/api/v1/status")).json();
    await recallPast();
    instances = status.fleet.instances.length;
    byId("lab").hidden = !status.lab;
    showVerdict(verdict(status.problems));
    showProblems(status.problems);
    showCatalog(status.catalog);
    showTiles(status, Date.now());
    showFleet(status.fleet, performance.now());
    showGateways(status.gateways);
  } catch (error) {
    showVerdict({ tone: "bad", text: `No news from this gateway: ${error.message}` });
  }
  setTimeout(poll, 1000);
}

async function lab(method, fault) {
  const response = await call("/lab/faults", { method, body: JSON.stringify(fault) });
  if (!response.ok) throw new Error(await response.text());
  return fault && (await response.json()).victims.length;
}

const hit = (action, share, timing) => lab("POST", { role: "instance", action, count: Math.ceil(instances * share), ...timing });

const buttons = {
  storm: async () => `Killing ${await hit("kill", 0.25, { over_s: 3 })} instances`,
  zombies: async () => `Duplicated ${await hit("duplicate", 0.1, { for_s: 10 })}, froze ${await hit("pause", 0.1, { for_s: 10 })}`,
  outage: () => lab("POST", { role: "backing", action: "cut", for_s: 20 }).then(() => "Bucket cut off for 20 s"),
  heal: () => lab("DELETE").then(() => "All faults undone"),
};
for (const [id, press] of Object.entries(buttons)) {
  byId(id).onclick = async () => { byId("lab-result").textContent = await press().catch(error => error.message); };
}

poll();
followWorth();
