// A line chart of the last hour, or of as much as is known, with a scale on each axis.
import { element } from "./dom.js";

export const spanMs = 60 * 60 * 1000;
const leastSpanMs = 5 * 60 * 1000;
const gapMs = 15 * 1000; // points further apart than this are not joined

function svg(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

// roundUp returns a round number, whose half is round too, that is no less than n.
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 4, 6, 8, 10].find(step => step * power >= n);
}

const labels = texts => texts.map(text => element("span", {}, text));

// newChart takes the function that labels a value. Its draw takes a list of [time, value],
// in which a null value leaves a gap, and the least value that the scale must reach.
export function newChart(format) {
  const grid = svg("path", { class: "grid", d: "M0 0H100 M0 50H100 M0 100H100 M0 0V100 M50 0V100 M100 0V100" });
  const line = svg("path", { class: "line" });
  const plot = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, grid, line);
  const yAxis = element("div", { className: "y-axis" }), xAxis = element("div", { className: "x-axis" });

  function draw(points, now, least) {
    const shownMs = Math.max(leastSpanMs, now - points[0][0]);
    const known = points.filter(([, value]) => value !== null);
    const top = roundUp(Math.max(least, ...known.map(([, value]) => value)) || 1);
    const steps = points.map(([time, value], i) => {
      if (value === null) return "";
      const joined = i > 0 && points[i - 1][1] !== null && time - points[i - 1][0] < gapMs;
      return `${joined ? "L" : "M"}${100 - 100 * (now - time) / shownMs} ${100 - 100 * value / top}h0`;
    });
    line.setAttribute("d", steps.join(""));
    yAxis.replaceChildren(...labels([format(top), format(top / 2), "0"]));
    xAxis.replaceChildren(...labels([shownMs, shownMs / 2, 0].map(ago => new Date(now - ago).toLocaleTimeString("en-GB"))));
  }
  return { node: element("div", { className: "chart" }, yAxis, plot, xAxis), draw };
}
