// Small helpers for building the page. Text is never parsed as HTML.

export const byId = id => document.getElementById(id);

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

// Without the origin, a page opened as http://user:password@host could not fetch.
export const call = (path, options) => fetch(location.origin + path, { signal: AbortSignal.timeout(5000), ...options });

export const count = n => n.toLocaleString("en-US");

export function bytes(n) {
  const power = n < 1000 ? 0 : Math.min(5, Math.floor(Math.log10(n) / 3));
  const scaled = n / 1000 ** power;
  return `${scaled.toFixed(power && scaled < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}
