// Renders capacity, throughput, the cleaner and rebuilds.

import { createSvgElement, formatBytes, formatDuration, getElement, setContent, sumValues } from "./dom.js";

const CHART_SECONDS = 120;
const RATE_WINDOW_SAMPLE_COUNT = 5;
// In units of the chart's viewBox.
const PLOT = { left: 66, right: 298, top: 6, bottom: 62 };

// The increase of each counter between two consecutive statuses, oldest first.
let samples = [];
let previous = null;

function recordSample(status) {
  const time = performance.now() / 1000;
  if (previous) {
    // A drive's counters restart with its node, and are zero until it has reported.
    const getIncrease = (before, after, key) => (before?.[key] ? Math.max(after[key] - before[key], 0) : 0);
    const drives = new Map(previous.status.drives.map((drive) => [drive.drive, drive]));
    const sumDrives = (key) => sumValues(status.drives, (drive) => getIncrease(drives.get(drive.drive), drive, key));
    const isKnown = previous.status.unknown_shards.length === 0;
    const sumShards = (key) => (isKnown ? Math.max(status[key] - previous.status[key], 0) : 0);
    samples.push({
      time,
      seconds: time - previous.time,
      read: sumDrives("read_bytes"),
      written: sumDrives("written_bytes"),
      user: sumShards("user_bytes_written"),
      cleaner: sumShards("cleaner_bytes_written"),
      repair: sumShards("repair_bytes_written"),
    });
    samples = samples.filter((sample) => time - sample.time <= CHART_SECONDS);
  }
  previous = { time, status };
}

// Returns bytes per second.
function getRate(key) {
  const recent = samples.slice(-RATE_WINDOW_SAMPLE_COUNT);
  return sumValues(recent, (sample) => sample[key]) / (sumValues(recent, (sample) => sample.seconds) || 1);
}

const formatRate = (key) => (samples.length ? `${formatBytes(getRate(key))}/s` : "…");

// The card's bar is hidden unless `fraction` is given.
function renderCard(name, value, detail, fraction) {
  setContent(`${name}-value`, value);
  setContent(`${name}-detail`, detail);
  Object.assign(getElement(`${name}-bar`), { hidden: fraction === undefined, value: fraction || 0 });
}

function renderThroughput() {
  setContent("throughput-value", `${formatRate("user")} saved`);
  setContent("read-legend", `Drives read ${formatRate("read")}`);
  setContent("written-legend", `Drives write ${formatRate("written")}`);
  const peakRate = Math.max(1024, ...samples.map((sample) => Math.max(sample.read, sample.written) / sample.seconds));
  const maxRate = 2 ** Math.ceil(Math.log2(peakRate));
  const { left, right, top, bottom } = PLOT;
  const createLine = (key) => {
    const points = samples.map((sample) => [
      right - ((previous.time - sample.time) / CHART_SECONDS) * (right - left),
      bottom - (sample[key] / sample.seconds / maxRate) * (bottom - top),
    ]);
    return createSvgElement("polyline", { class: key, points: points.join(" ") });
  };
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  setContent(
    "throughput-chart",
    createSvgElement("rect", { x: left, y: top, width: right - left, height: bottom - top }),
    createLabel(left - 4, top + 6, "end", `${formatBytes(maxRate)}/s`),
    createLabel(left - 4, bottom, "end", "0"),
    createLabel(left, bottom + 12, "start", `${formatDuration(CHART_SECONDS)} ago`),
    createLabel(right, bottom + 12, "end", "now"),
    createLine("read"),
    createLine("written"),
  );
}

function renderRebuild(status) {
  const { pending_repair_bytes: pending, last_rebuild: rebuild } = status;
  const degraded = `${status.degraded_segment_count} degraded segments`;
  if (pending > 0) {
    const done = rebuild?.rebuilt_bytes ?? 0;
    const remainder = getRate("repair") > 0 ? `, about ${formatDuration(pending / getRate("repair"))} remaining` : "";
    const detail = `${formatBytes(done)} done, ${formatRate("repair")}${remainder}\n${degraded}`;
    return renderCard("repair", `${formatBytes(pending)} pending`, detail, done / (done + pending));
  }
  const history = rebuild?.rebuilt_bytes
    ? `\nRebuilt or moved ${formatBytes(rebuild.rebuilt_bytes)} in ${formatDuration(rebuild.duration_seconds)}, ` +
      `${formatDuration(rebuild.age_seconds)} ago`
    : "";
  if (status.degraded_segment_count > 0) return renderCard("repair", "Waiting", `${degraded} wait for their drives or for a rebuild${history}`);
  renderCard("repair", "Nothing pending", degraded + history);
}

export function renderCards(status) {
  recordSample(status);
  renderThroughput();
  if (status.unknown_shards.length > 0) {
    for (const name of ["capacity", "cleaner", "repair"]) renderCard(name, "Unknown", "A shard has no leader");
    return;
  }
  const { live_bytes: used, available_bytes: available } = status;
  renderCard(
    "capacity",
    `${formatBytes(used)} of ${formatBytes(used + available)}`,
    `${formatBytes(available)} available, ${formatBytes(status.trash.bytes)} in the trash\n` +
      `${status.inode_count.toLocaleString("en")} inodes in ${status.shards.length} shards`,
    used / (used + available),
  );
  const { writable_segment_count: writable, target_writable_segment_count: target } = status;
  renderCard(
    "cleaner",
    getRate("cleaner") > 0 ? `Copying ${formatRate("cleaner")}` : "Idle",
    `${writable} segments writable, target ${target}\n` +
      `${formatBytes(status.cleaner_bytes_written)} copied for ${formatBytes(status.user_bytes_written)} saved`,
    writable < target ? writable / target : undefined,
  );
  renderRebuild(status);
}
