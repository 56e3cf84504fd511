// Polls the serving node. While it has no current status, the page shows the last one and its age.

import { renderCards } from "./cards.js";
import { createElement, createRow, formatBytes, formatDuration, getElement, setContent } from "./dom.js";
import { renderDrives, renderNodes } from "./nodes.js";

const STATUS_INTERVAL_MS = 2000;
const ZONE_INTERVAL_MS = 5000;
const AGE_INTERVAL_MS = 500;
// One missed refresh.
const MAX_STATUS_AGE_MS = 2 * STATUS_INTERVAL_MS;
// Above the timeouts of the node's own requests.
const REQUEST_TIMEOUT_MS = 15000;
const MAX_LISTED_HOST_COUNT = 5;

// The last status that the cluster map has answered, and the time of its arrival.
let latest = { status: null, time: Date.now() };
// The last reply of the serving node, or the error of the last request.
let reply = { time: Date.now() };

const getSelectedNode = () => Number(location.hash.match(/^#node-(\d+)$/)?.[1] ?? latest.status.serving_node);

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error((await response.text()) || response.statusText);
  return response.json();
}

function describeSilence() {
  const { nodes = [], serving_node: servingNode } = latest.status ?? {};
  const others = nodes.filter((node) => node.node !== servingNode && node.liveness === "up");
  // The port in a node's address serves no page.
  const hosts = [...new Set(others.map((node) => node.address.replace(/:\d+$/, "")))].slice(0, MAX_LISTED_HOST_COUNT);
  const description = reply.error
    ? `The node that serves this page does not answer: ${reply.error.message}`
    : "The status is late. The cluster map or the node that serves this page may be unavailable.";
  return {
    health: "unknown",
    problems: [{ description }],
    actions: others.length ? [`Open the page of another node, at its status_listen address. Those on ${hosts.join(", ")} were up.`] : [],
  };
}

function renderHealth() {
  // Without a quorum, each reply takes the node's whole timeout.
  const maxAgeMs = reply.status?.health === "unavailable" ? REQUEST_TIMEOUT_MS : MAX_STATUS_AGE_MS;
  const status = reply.error || Date.now() - reply.time > maxAgeMs ? describeSilence() : reply.status;
  if (!status) return;
  getElement("health").className = status.health;
  setContent("health", status.health);
  setContent("problems", ...status.problems.map((problem) => createElement("li", {}, problem.description)));
  setContent("actions", ...status.actions.map((action) => createElement("li", {}, action)));
  getElement("findings").hidden = status.problems.length === 0;
  const isOutdated = latest.status !== null && status !== latest.status;
  setContent("age", isOutdated ? `The data below is ${formatDuration((Date.now() - latest.time) / 1000)} old.` : "");
  getElement("cluster").classList.toggle("outdated", isOutdated);
}

function renderBursts(bursts) {
  const rows = bursts.map((burst) =>
    createRow({}, [
      `${formatDuration(burst.age_seconds)} ago`,
      burst.directory,
      formatBytes(burst.size_bytes),
      `${burst.duration_seconds.toFixed(2)} s`,
      burst.slowest_part ?? "",
    ]),
  );
  setContent("bursts", ...rows);
  getElement("bursts-section").hidden = rows.length === 0;
}

async function refreshStatus() {
  const result = await fetchJson("status.json").then(
    (status) => ({ status }),
    (error) => ({ error }),
  );
  reply = { ...result, time: Date.now() };
  const { status } = reply;
  if (status?.nodes) {
    const isFirst = latest.status === null;
    latest = reply;
    getElement("cluster").hidden = false;
    setContent("identity", `cluster ${status.cluster}, seen from node ${status.serving_node}`);
    renderCards(status);
    renderBursts(status.bursts);
    renderNodes(status, getSelectedNode());
    if (isFirst) repeatRefresh(refreshDrives, ZONE_INTERVAL_MS);
  }
  renderHealth();
}

async function refreshDrives() {
  const node = getSelectedNode();
  const title = `Drives of node ${node}`;
  const isShown = getElement("zones-title").textContent === title;
  setContent("zones-title", title);
  if (!isShown) setContent("zones", "Loading…");
  const result = await fetchJson(`zones/${node}`).catch((error) => error);
  if (node !== getSelectedNode()) return;
  const isKept = isShown && getElement("cluster").classList.contains("outdated");
  if (Array.isArray(result)) renderDrives(latest.status, node, result);
  else if (!isKept) setContent("zones", result.message);
}

async function repeatRefresh(refresh, intervalMs) {
  try {
    await refresh();
  } finally {
    setTimeout(repeatRefresh, intervalMs, refresh, intervalMs);
  }
}

addEventListener("hashchange", async () => {
  if (!latest.status) return;
  renderNodes(latest.status, getSelectedNode());
  await refreshDrives();
});
getElement("nodes").addEventListener("click", (event) => {
  if (event.target.closest("a")) getElement("zones-title").scrollIntoView({ block: "center" });
});
repeatRefresh(renderHealth, AGE_INTERVAL_MS);
repeatRefresh(refreshStatus, STATUS_INTERVAL_MS);
