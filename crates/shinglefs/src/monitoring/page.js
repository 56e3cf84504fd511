// Renders status.json and zones/NODE. Text enters the page only as text nodes, never as markup.

const STATUS_INTERVAL_MS = 2000;
const ZONE_INTERVAL_MS = 5000;
const MAX_SAMPLE_COUNT = 60;
const RATE_WINDOW_SAMPLE_COUNT = 5;
const ZONE_STATES = { ".": "empty", o: "open", "#": "finished", X: "offline" };
const ZONE_MAP_WIDTH_PIXELS = 640;

// The increase of each counter between two consecutive statuses, oldest first.
const samples = [];
let previous = null;
let latestStatus = null;
let maxPendingRepairBytes = 0;

const getElement = (id) => document.getElementById(id);
const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const getSelectedNode = () => Number(location.hash.match(/^#node-(\d+)$/)?.[1] ?? latestStatus.serving_node);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 5);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(15000) });
  if (!response.ok) throw new Error((await response.text()) || response.statusText);
  return response.json();
}

function recordSample(status) {
  const current = { time: performance.now(), status };
  if (previous) {
    // A drive's counters restart with its node, and are zero until it has reported.
    const getIncrease = (before, after, key) => (before?.[key] ? Math.max(after[key] - before[key], 0) : 0);
    const drives = new Map(previous.status.drives.map((drive) => [drive.drive, drive]));
    const sumDrives = (key) => sumValues(status.drives, (drive) => getIncrease(drives.get(drive.drive), drive, key));
    samples.push({
      seconds: (current.time - previous.time) / 1000,
      read: sumDrives("read_bytes"),
      written: sumDrives("written_bytes"),
      user: getIncrease(previous.status, status, "user_bytes_written"),
      cleaner: getIncrease(previous.status, status, "cleaner_bytes_written"),
      repair: getIncrease(previous.status, status, "repair_bytes_written"),
    });
    if (samples.length > MAX_SAMPLE_COUNT) samples.shift();
  }
  previous = current;
}

// Returns bytes per second.
function getRate(key) {
  const recent = samples.slice(-RATE_WINDOW_SAMPLE_COUNT);
  return sumValues(recent, (sample) => sample[key]) / (sumValues(recent, (sample) => sample.seconds) || 1);
}

const formatRate = (key) => (samples.length ? `${formatBytes(getRate(key))}/s` : "…");

function renderCard(name, value, detail, fraction) {
  getElement(`${name}-value`).textContent = value;
  getElement(`${name}-detail`).textContent = detail;
  if (fraction !== undefined) getElement(`${name}-bar`).value = fraction || 0;
}

function renderChart() {
  const canvas = getElement("throughput-chart");
  const context = canvas.getContext("2d");
  const maxRate = Math.max(1, ...samples.map((sample) => (sample.read + sample.written) / sample.seconds));
  const width = canvas.width / Math.max(samples.length, MAX_SAMPLE_COUNT / 4);
  context.clearRect(0, 0, canvas.width, canvas.height);
  samples.forEach((sample, index) => {
    const height = Math.max(((sample.read + sample.written) / sample.seconds / maxRate) * canvas.height, 2);
    context.fillStyle = getColor("finished");
    context.fillRect(index * width, canvas.height - height, width - 2, height);
  });
}

function renderCards(status) {
  const { live_bytes: used, available_bytes: available, pending_repair_bytes: pending } = status;
  renderCard(
    "capacity",
    `${formatBytes(used)} of ${formatBytes(used + available)}`,
    `${formatBytes(available)} available\n${status.inode_count.toLocaleString("en")} inodes in ${status.shards.length} shards`,
    used / (used + available),
  );
  renderCard(
    "throughput",
    `${formatRate("user")} saved`,
    `Drives read ${formatRate("read")}\nDrives write ${formatRate("written")}`,
  );
  renderChart();
  const { writable_segment_count: writable, target_writable_segment_count: target } = status;
  renderCard(
    "cleaner",
    getRate("cleaner") > 0 ? `Copying ${formatRate("cleaner")}` : "Idle",
    `${writable} segments writable, target ${target}\n` +
      `${formatBytes(status.cleaner_bytes_written)} copied for ${formatBytes(status.user_bytes_written)} saved`,
    Math.min(writable / target, 1),
  );
  maxPendingRepairBytes = pending > 0 ? Math.max(maxPendingRepairBytes, pending) : 0;
  const remainder = pending > 0 && getRate("repair") > 0 ? `, about ${formatDuration(pending / getRate("repair"))} remaining` : "";
  renderCard(
    "repair",
    pending > 0 ? `${formatBytes(pending)} pending` : "Nothing pending",
    `${formatRate("repair")}${remainder}\n${status.degraded_segment_count} degraded segments`,
    pending > 0 ? 1 - pending / maxPendingRepairBytes : 1,
  );
  if (status.unknown_shards.length === 0) return;
  for (const name of ["capacity", "cleaner", "repair"]) renderCard(name, "Unknown", "A shard has no leader", 0);
}

function renderNodes(status) {
  const rows = status.nodes.map((node) => {
    const drives = status.drives.filter((drive) => drive.node === node.node);
    const readable = drives.filter((drive) => ["healthy", "draining"].includes(drive.health));
    const zoneCount = sumValues(readable, (drive) => drive.zone_count);
    const usedCount = zoneCount - sumValues(readable, (drive) => drive.empty_zone_count);
    const cells = [
      createElement("a", { href: `#node-${node.node}` }, `node ${node.node}`),
      node.address,
      node.rack ?? "",
      node.mode === "active" ? node.liveness : `${node.liveness}, ${node.mode}`,
      `${readable.length} of ${drives.length}`,
      zoneCount ? `${Math.round((100 * usedCount) / zoneCount)}%` : "",
      [status.cluster_map, ...status.shards].filter((group) => group.leader === node.node).length,
    ];
    const className = `${node.liveness} ${node.node === getSelectedNode() ? "selected" : ""}`;
    return createElement("tr", { className }, ...cells.map((cell) => createElement("td", {}, cell)));
  });
  getElement("nodes").replaceChildren(...rows);
}

function renderHealth(health, problems, actions) {
  Object.assign(getElement("health"), { textContent: health, className: health });
  const createItems = (texts) => texts.map((text) => createElement("li", {}, text));
  getElement("problems").replaceChildren(...createItems(problems));
  getElement("actions").replaceChildren(...createItems(actions));
  getElement("findings").hidden = problems.length + actions.length === 0;
}

async function refreshStatus() {
  let status = {};
  try {
    status = await fetchJson("status.json");
    renderHealth(status.health, status.problems.map((problem) => problem.description), status.actions ?? []);
  } catch (error) {
    renderHealth("unknown", [`The node that serves this page does not answer: ${error.message}`], []);
  }
  getElement("cluster").hidden = !status.nodes;
  if (!status.nodes) return;
  latestStatus = status;
  getElement("identity").textContent = `cluster ${status.cluster}, seen from node ${status.serving_node}`;
  recordSample(status);
  renderCards(status);
  renderNodes(status);
}

function drawZoneMap(zones) {
  const cellPixels = [10, 5, 2].find((size) => zones.length * size ** 2 <= 120 * ZONE_MAP_WIDTH_PIXELS) ?? 1;
  const columnCount = ZONE_MAP_WIDTH_PIXELS / cellPixels;
  const height = Math.ceil(zones.length / columnCount) * cellPixels;
  const canvas = createElement("canvas", { width: ZONE_MAP_WIDTH_PIXELS, height });
  const context = canvas.getContext("2d");
  const size = cellPixels > 2 ? cellPixels - 1 : cellPixels;
  const counts = Object.entries(ZONE_STATES).map(([symbol, state]) => {
    context.fillStyle = getColor(state);
    let count = 0;
    for (let index = zones.indexOf(symbol); index >= 0; index = zones.indexOf(symbol, index + 1)) {
      context.fillRect((index % columnCount) * cellPixels, Math.floor(index / columnCount) * cellPixels, size, size);
      count += 1;
    }
    return `${count} ${state}`;
  });
  return { canvas, summary: counts.join(", ") };
}

function createDriveFigure(drive) {
  const { canvas, summary } = drawZoneMap(drive.zones);
  const health = latestStatus.drives.find((other) => other.drive === drive.drive)?.health ?? "joining";
  const detail = drive.error ?? `${drive.drive}, ${health}: ${summary}`;
  const caption = createElement("figcaption", {}, drive.path, createElement("div", { className: "detail" }, detail));
  return createElement("figure", {}, caption, canvas);
}

async function refreshZones() {
  if (!latestStatus) return;
  const node = getSelectedNode();
  const figures = await fetchJson(`zones/${node}`).then(
    (drives) => drives.map(createDriveFigure),
    (error) => [error.message],
  );
  if (node !== getSelectedNode()) return;
  getElement("zones-title").textContent = `Zones of node ${node}`;
  getElement("zones").replaceChildren(...figures);
}

async function repeatRefresh(refresh, intervalMs) {
  await refresh();
  setTimeout(repeatRefresh, intervalMs, refresh, intervalMs);
}

addEventListener("hashchange", () => {
  if (latestStatus) renderNodes(latestStatus);
  refreshZones();
});
await repeatRefresh(refreshStatus, STATUS_INTERVAL_MS);
await repeatRefresh(refreshZones, ZONE_INTERVAL_MS);
